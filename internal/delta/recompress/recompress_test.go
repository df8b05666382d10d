package recompress_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/recompress"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const tableSize = 1 << 18

// frame is a compressed stream with its content.
type frame struct {
	format      lz.Format
	data, plain []byte
}

// openFrame decompresses the frame at the start of data.
func openFrame(data []byte, maxPlainSize int) (result frame, err error) {
	if bytes.HasPrefix(data, []byte(lz.LZ4Signature)) {
		result.format = lz.FormatLZ4Frame
	}
	size, plainSize, err := lz.MeasureFrame(result.format, data, maxPlainSize)
	if err != nil {
		return result, err
	}
	result.data, result.plain = data[:size], make([]byte, plainSize)
	return result, lz.Decompress(result.format, result.plain, result.data)
}

// runCompressor passes plain to command, by name if that ends with FILE.
func runCompressor(t testing.TB, command string, plain []byte) frame {
	path := filepath.Join(t.TempDir(), "plain")
	require.NoError(t, os.WriteFile(path, plain, 0o600))
	fields := strings.Fields(strings.Replace(command, "FILE", "-c "+path, 1))
	process := exec.Command(testenv.RequireProgram(t, fields[0]), fields[1:]...)
	process.Stdin = bytes.NewReader(plain)
	data, err := process.Output()
	require.NoError(t, err)

	result, err := openFrame(data, len(plain))
	require.NoError(t, err)
	return result
}

// describe returns f as a decoder knows it. base may be nil.
func (f frame) describe(t testing.TB, base *frame) recompress.Stream {
	stream := recompress.Stream{Format: f.format, Plain: f.plain, Arena: &scratch.Arena{}}
	if t.Cleanup(stream.Arena.Close); base != nil {
		stream.LoadBases = func() ([]recompress.Base, error) {
			parsed, err := lz.Parse(base.format, base.data, stream.Arena)
			require.NoError(t, err)
			anchors, err := recompress.FindAnchors(base.plain, f.plain, stream.Arena)
			return []recompress.Base{{Frame: parsed, Anchors: anchors}}, err
		}
	}
	return stream
}

func (f frame) encode(t testing.TB, base *frame) (record []byte, isKnown bool, err error) {
	output := arith.NewEncoder()
	coder, stream := recompress.NewCoder(output, tableSize), f.describe(t, base)
	analysis, err := coder.Analyze(stream, f.data)
	if err != nil {
		return nil, false, err
	}
	require.NoError(t, coder.Encode(t.Context(), stream, analysis))
	return output.Finish(), analysis.IsCompressorKnown(), nil
}

func (f frame) decode(t testing.TB, base *frame, record []byte) ([]byte, error) {
	return recompress.NewCoder(arith.NewDecoder(bytes.NewReader(record)), tableSize).Decode(t.Context(), f.describe(t, base), make([]byte, 0, len(f.data)))
}

func (f frame) requireDecodes(t testing.TB, base *frame, record []byte) {
	t.Helper()
	actual, err := f.decode(t, base, record)
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.data, actual))
}

// generateContent has compressible, incompressible and constant blocks.
func generateContent(size int) []byte {
	return slices.Concat(archivetest.GenerateText(1, size/2), archivetest.GenerateNoise(1, size/16), make([]byte, size/16), archivetest.GenerateText(2, size/8*3))
}

func TestKnownCompressorsCostAFewBytesForEachBlock(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		command string
		size    int
	}{
		{"zstd FILE", 3000}, {"zstd FILE", 100_000}, {"zstd FILE", 200_000}, {"zstd -4 FILE", 1 << 20}, {"zstd", 50_000},
		{"zstd", 10 << 20}, {"zstd --single-thread", 6 << 20},
		{"zstd -5 FILE", 9000}, {"zstd -5 FILE", 200_000}, {"zstd -6 FILE", 100_000}, {"zstd -8 FILE", 600_000}, {"zstd -5", 300_000},
		{"lz4", 30_000}, {"lz4", 5 << 20}, {"lz4 -B4 -BD", 1 << 20}, {"lz4 -3 -B5 --content-size FILE", 1 << 20}, {"lz4 -8", 300_000},
	} {
		target := runCompressor(t, test.command, generateContent(test.size))
		record, isKnown, err := target.encode(t, nil)
		require.NoError(t, err)
		require.True(t, isKnown, "%+v", test)
		require.Less(t, len(record), 200+len(target.data)/500, "%+v", test)
		target.requireDecodes(t, nil, record)
	}
}

func TestABasePredictsAnUnknownCompressor(t *testing.T) {
	t.Parallel()
	before := generateContent(600_000)
	after := slices.Concat(before[:1000], []byte("inserted"), before[1000:200_000], before[200_100:])
	for _, command := range []string{"zstd -1", "zstd -13", "zstd -19", "lz4 -12"} {
		base, target := runCompressor(t, command, before), runCompressor(t, command, after)
		withoutBase, _, err := target.encode(t, nil)
		require.NoError(t, err)
		target.requireDecodes(t, nil, withoutBase)
		require.Less(t, len(withoutBase), len(target.data)/2, command)

		withBase, isKnown, err := target.encode(t, &base)
		require.NoError(t, err)
		require.False(t, isKnown, command)
		target.requireDecodes(t, &base, withBase)
		require.Less(t, len(withBase), len(withoutBase)/3, command)
	}
}

// goldenNames lists the outputs of the compressors that are reproduced or predicted. generate.sh has their commands.
var goldenNames = []string{"zstd1.5.4-3", "zstd1.5.7-3", "zstd1.5.7-5", "zstd1.5.7-19", "lz4-1.9.4-1", "lz4-1.9.4-3", "lz4-1.10-2"}

func readGoldenFrame(t testing.TB, name string) (frame, []byte) {
	data, err := os.ReadFile(filepath.Join("testdata", name+".frame"))
	require.NoError(t, err)
	target, err := openFrame(data, lz.MaxPlainSize)
	require.NoError(t, err)
	return target, archivetest.ReadGolden(t, name+".record", func() []byte {
		record, _, err := target.encode(t, nil)
		require.NoError(t, err)
		return record
	})
}

func TestGoldenRecordsDecode(t *testing.T) {
	t.Parallel()
	for _, name := range goldenNames {
		target, record := readGoldenFrame(t, name)
		target.requireDecodes(t, nil, record)

		_, isKnown, err := target.encode(t, nil)
		require.NoError(t, err)
		require.Equal(t, name != "zstd1.5.7-19", isKnown, name)
	}
}

func FuzzRoundTrip(f *testing.F) {
	for _, name := range goldenNames {
		target, _ := readGoldenFrame(f, name)
		f.Add(target.data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		target, err := openFrame(data, 1<<18)
		if err != nil {
			require.ErrorIs(t, err, lz.ErrInvalid)
			_, _ = lz.Parse(target.format, data, &scratch.Arena{}) // It must not panic.
		} else if record, _, err := target.encode(t, nil); err != nil {
			require.ErrorIs(t, err, lz.ErrInvalid)
		} else {
			target.requireDecodes(t, nil, record)
		}
	})
}

func FuzzDecode(f *testing.F) {
	var targets []frame
	for index, name := range goldenNames {
		target, record := readGoldenFrame(f, name)
		targets = append(targets, target)
		f.Add(uint8(index), false, record)
	}
	f.Fuzz(func(t *testing.T, index uint8, hasBase bool, record []byte) {
		target, base := targets[int(index)%len(targets)], &targets[int(index+1)%len(targets)]
		if !hasBase {
			base = nil
		}
		if actual, err := target.decode(t, base, record); err == nil {
			require.LessOrEqual(t, len(actual), len(target.data))
		}
	})
}
