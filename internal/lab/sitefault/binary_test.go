package sitefault_test

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

var defectiveBuild sync.Once

// buildDefectiveWisp returns a binary in which defect.Variable has an effect.
func buildDefectiveWisp(t testing.TB) string {
	t.Helper()
	executable := testenv.BuildWisp(t) + "-defective"
	defectiveBuild.Do(func() {
		build := exec.Command("go", "build", "-tags", "defects", "-o", executable, "github.com/wisp-registry/wisp/cmd/wisp")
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
