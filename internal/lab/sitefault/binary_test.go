package sitefault_test

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/buildoverlay"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// defectVariable lists the defects that a process of buildDefectiveWisp has.
const (
	defectVariable      = "TEST_DEFECTS"
	corruptResponses    = "corrupt-responses"
	olderCodecs         = "older-codecs"
	failingDeltaDecoder = "failing-delta-decoder"
)

// defects inserts each statement after its anchor in the file at path.
var defects = []struct{ name, path, anchor, statement string }{
	{corruptResponses, "../../agent/transfer/exchange.go", "t.servedBytes.Add(int64(len(data)))", "clear(data)"},
	{corruptResponses, "../../agent/peer/objects.go", "count, err := r.verifier.Read(buffer)", "clear(buffer[:count])"},
	{olderCodecs, "../../agent/updater/updater.go", "ListCodecIDs(bundle.SupportedCodecs())", "self.Codecs = protocol.ListCodecIDs([]bundle.Codec{bundle.CodecStored, bundle.CodecZstd})"},
	{failingDeltaDecoder, "../../bundle/codec.go", "payload io.Reader) (err error) {", `if codec > CodecZstd { return fmt.Errorf("defect in %s", codec) }`},
}

var defectiveBuild sync.Once

// buildDefectiveWisp returns a binary with defects that defectVariable enables. The product has no such switch.
func buildDefectiveWisp(t testing.TB) string {
	t.Helper()
	executable := testenv.BuildWisp(t) + "-defective"
	defectiveBuild.Do(func() {
		replacements := map[string]string{}
		for _, defect := range defects {
			source, err := os.ReadFile(defect.path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), defect.anchor), "occurrences of %q in %s", defect.anchor, defect.path)
			replacements[defect.path] = strings.NewReplacer("import (", `import (overlayos "os"; overlaystrings "strings"`, defect.anchor, fmt.Sprintf(
				"%s\nif overlaystrings.Contains(overlayos.Getenv(%q), %q) { %s }", defect.anchor, defectVariable, defect.name, defect.statement,
			)).Replace(string(source))
		}
		overlayPath, err := buildoverlay.WriteFiles(t.TempDir(), replacements)
		require.NoError(t, err)
		build := exec.Command("go", "build", "-overlay", overlayPath, "-o", executable, "github.com/wisp-registry/wisp/cmd/wisp")
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
		testenv.RunCommand(t, build)
	})
	return executable
}

// buildWispWithClockIn1970 returns a binary whose time.Now starts on 2 January 1970. Linux has no namespace for
// the wall clock, so it changes the constant by which that function converts Unix time to the epoch of 1885.
func buildWispWithClockIn1970(t testing.TB) string {
	t.Helper()
	if runtime.GOARCH != "amd64" {
		t.Skip("only amd64 code holds the constant as consecutive bytes")
	}
	content, err := os.ReadFile(testenv.BuildWisp(t))
	require.NoError(t, err)
	file, err := elf.NewFile(bytes.NewReader(content))
	require.NoError(t, err)
	symbols, err := file.Symbols()
	require.NoError(t, err)
	function := symbols[slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "time.Now" })]
	section := file.Sections[function.Section]
	code := content[function.Value-section.Addr+section.Offset:][:function.Size]
	epochSeconds := -time.Date(1885, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	offset := bytes.Index(code, binary.LittleEndian.AppendUint32(nil, uint32(epochSeconds)))
	require.Positive(t, offset, "time.Now does not contain the constant %d", epochSeconds)
	binary.LittleEndian.PutUint32(code[offset:], uint32(epochSeconds-time.Now().AddDate(0, 0, -1).Unix()))
	executable := filepath.Join(t.TempDir(), "wisp")
	// Another goroutine's fork would inherit a descriptor that is open for writing, and make exec fail.
	install := exec.Command("install", "/dev/stdin", executable)
	install.Stdin = bytes.NewReader(content)
	require.NoError(t, install.Run())
	return executable
}
