package delta_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/wire"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the golden streams")

type pair struct{ base, target []byte }

func readPair(t testing.TB, name string) pair {
	t.Helper()
	base, err := os.ReadFile(filepath.Join("testdata", name+".base"))
	require.NoError(t, err)
	target, err := os.ReadFile(filepath.Join("testdata", name+".target"))
	require.NoError(t, err)
	return pair{base, target}
}

func generateRandom(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func generateText(seed byte, lineCount int) (text []byte) {
	words := []string{"robot", "site", "uplink", "image", "version", "bundle", "lease", "registry"}
	for index, value := range generateRandom(seed, lineCount) {
		text = fmt.Appendf(text, "%d: the %s of the %s has state %d\n", index, words[value&7], words[value>>3&7], value>>6)
	}
	return text
}

func encodePairs(t testing.TB, level delta.Level, pairs ...pair) []byte {
	t.Helper()
	encoder := delta.NewEncoder(level)
	for _, p := range pairs {
		alignment, err := delta.Align(t.Context(), p.base, p.target)
		require.NoError(t, err)
		require.NoError(t, encoder.Encode(t.Context(), alignment))
	}
	expectedSize := encoder.Len()
	stream := encoder.Finish()
	require.Len(t, stream, expectedSize)
	return stream
}

func requireDecodes(t testing.TB, stream []byte, pairs ...pair) {
	t.Helper()
	input := bytes.NewReader(append(slices.Clip(stream), 0))
	decoder, err := delta.NewDecoder(input)
	require.NoError(t, err)
	for index, p := range pairs {
		var actual bytes.Buffer
		require.NoError(t, decoder.Decode(t.Context(), &actual, p.base, len(p.target)))
		require.True(t, bytes.Equal(p.target, actual.Bytes()), "target %d differs", index)
	}
	require.Equal(t, 1, input.Len(), "bytes left after the stream")
}

func TestRoundTripWithinSize(t *testing.T) {
	t.Parallel()
	random, text := generateRandom(1, 100_000), generateText(2, 2000)
	blocks := slices.Collect(slices.Chunk(random[:16_000], 16))
	slices.SortFunc(blocks, bytes.Compare)
	for name, test := range map[string]struct {
		pair
		maxSize int
	}{
		"empty":              {pair{nil, nil}, 8},
		"emptied":            {pair{text, nil}, 8},
		"identical":          {pair{random, random}, 16},
		"incompressible":     {pair{text, random}, len(random) + 32},
		"repeated":           {pair{nil, bytes.Repeat(random, 3)}, len(random) * 101 / 100},
		"zeros":              {pair{nil, make([]byte, 1<<20)}, 64},
		"insertion":          {pair{random, slices.Concat(random[:5000], []byte("inserted"), random[5000:])}, 40},
		"permuted blocks":    {pair{random, slices.Concat(blocks...)}, 2500},
		"renamed identifier": {pair{text, bytes.ReplaceAll(text, []byte("lease"), []byte("token"))}, 800},
		"text without base":  {pair{nil, text}, 5500},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for level := range delta.LevelSparse + 1 {
				stream := encodePairs(t, level, test.pair)
				requireDecodes(t, stream, test.pair)
				require.LessOrEqual(t, len(stream), test.maxSize, "level %d", level)
			}
		})
	}
}

func TestExecutableDeltaIsSmallerThanDictionaryCompression(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"amd64", "arm64"} {
		p := readPair(t, name)
		stream := encodePairs(t, delta.LevelDefault, p)
		requireDecodes(t, stream, p)
		require.Less(t, len(stream), len(wire.NewCompressor(zstd.SpeedBestCompression, p.base).Compress(p.target))*3/5, name)
	}
}

func TestFilesShareModelState(t *testing.T) {
	t.Parallel()
	p := pair{nil, generateText(1, 200)}
	single, double := encodePairs(t, delta.LevelFast, p), encodePairs(t, delta.LevelFast, p, p)
	requireDecodes(t, double, p, p)
	require.Less(t, len(double), len(single)*5/4)
}

// The golden streams pin the format on every architecture. They cover each model, the growth of the
// tables, and the wraparound of the history.
func TestGoldenStreams(t *testing.T) {
	t.Parallel()
	amd64, arm64, text, large := readPair(t, "amd64"), readPair(t, "arm64"), generateText(1, 300), generateRandom(2, 17<<20)
	editedAMD64, _ := editSparsely(amd64.base)
	editedARM64, _ := editSparsely(arm64.base)
	pairs := []pair{
		{text, slices.Concat(bytes.ReplaceAll(text, []byte("state 1"), []byte("state 7")), generateText(3, 40))},
		amd64, arm64, editedAMD64, editedARM64, {nil, amd64.target[:8<<10]}, {nil, arm64.target[:6<<10]},
		{large, slices.Concat(large[1000:], generateRandom(4, 600), large[:1000], text, bytes.Repeat([]byte("abc"), 1000))},
	}
	for level := range delta.LevelSparse + 1 {
		path := fmt.Sprintf("testdata/level%d.golden", level)
		if *shouldUpdate {
			require.NoError(t, os.WriteFile(path, encodePairs(t, level, pairs...), 0o644))
		}
		stream, err := os.ReadFile(path)
		require.NoError(t, err)
		requireDecodes(t, stream, pairs...)
	}
}

func decodeStream(ctx context.Context, output io.Writer, stream, base []byte, size int) error {
	decoder, err := delta.NewDecoder(bytes.NewReader(stream))
	if err != nil {
		return err
	}
	return decoder.Decode(ctx, output, base, size)
}

func TestDecodeErrors(t *testing.T) {
	t.Parallel()
	p := readPair(t, "amd64")
	stream, size := encodePairs(t, delta.LevelFast, p), len(p.target)
	for _, length := range []int{0, 3, 40, len(stream) / 2, len(stream) - 1} {
		require.ErrorIs(t, decodeStream(t.Context(), io.Discard, stream[:length], p.base, size), io.ErrUnexpectedEOF)
	}
	require.ErrorContains(t, decodeStream(t.Context(), io.Discard, []byte{0xF0, 0, 0, 0, 0}, nil, 0), "format version 15")
	require.ErrorIs(t, decodeStream(t.Context(), io.Discard, stream, p.base[:100], size), delta.ErrCorrupt)
	require.ErrorIs(t, decodeStream(t.Context(), io.Discard, stream, p.base, 100), delta.ErrCorrupt)
	for _, size := range []int{-1, delta.MaxSize + 1} {
		require.ErrorContains(t, decodeStream(t.Context(), io.Discard, stream, p.base, size), "outside the supported range")
	}
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	require.ErrorIs(t, decodeStream(t.Context(), writer, stream, p.base, size), io.ErrClosedPipe)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, decodeStream(ctx, io.Discard, stream, p.base, size), context.Canceled)
	_, err := delta.Align(ctx, p.base, p.target)
	require.ErrorIs(t, err, context.Canceled)
}

// This test is not parallel, because it reads the allocation counter of the process.
func TestDecoderStaysWithinMemoryLimit(t *testing.T) {
	base := generateRandom(1, 1<<20)
	target := append(bytes.Repeat(base, 128), generateRandom(2, 3<<20)...)
	for _, level := range []delta.Level{delta.LevelBest, delta.LevelSparse} {
		stream := encodePairs(t, level, pair{base, target})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		decoder, err := delta.NewDecoder(bytes.NewReader(stream))
		require.NoError(t, err)
		require.NoError(t, decoder.Decode(t.Context(), io.Discard, base, len(target)))
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(decoder.MeasureMemory(0, 0)), "level %d", level)
		require.LessOrEqual(t, decoder.MeasureMemory(delta.MaxSize, delta.MaxSize), delta.DecoderMemory)
	}
}

// editSparsely returns a pair whose edits are too close for copied ranges, and far enough apart that each is
// the miss of a run. A replaced range in the middle divides it into two matches.
func editSparsely(base []byte) (_ pair, editCount int) {
	target := bytes.Clone(base)
	for offset := 4 << 10; offset < len(target); offset += 1500 + editCount*337%9000 {
		target[offset]++
		editCount++
	}
	copy(target[len(target)/2:], generateRandom(1, 500))
	return pair{base, target}, editCount
}

func TestSparseEditsOfExecutableRoundTrip(t *testing.T) {
	t.Parallel()
	base, err := os.ReadFile(os.Args[0])
	require.NoError(t, err)
	p, editCount := editSparsely(base)
	stream := encodePairs(t, delta.LevelSparse, p)
	requireDecodes(t, stream, p)
	require.Less(t, len(stream), 12*editCount)
}

func TestEstimateCostClassifiesBytes(t *testing.T) {
	t.Parallel()
	base := generateRandom(1, 50_000)
	alignment, err := delta.Align(t.Context(), base, slices.Concat(generateRandom(2, 30_000), base, generateText(3, 500)))
	require.NoError(t, err)
	cost := alignment.EstimateCost(delta.LevelFast)
	require.InDelta(t, 50_000, cost.MatchedBytes, 16)
	require.InDelta(t, 30_000, cost.IncompressibleBytes, 16)
	require.Less(t, cost.Time, alignment.EstimateCost(delta.LevelBest).Time)
}

func TestRealignedSectionRoundTrips(t *testing.T) {
	t.Parallel()
	renameSection := func(content []byte) []byte {
		return bytes.Replace(content, []byte("\x00.dynamic\x00."), []byte("\x00.typelink\x00"), 1)
	}
	p := readPair(t, "amd64")
	p = pair{renameSection(p.base), renameSection(p.target)}
	require.Contains(t, string(p.target), ".typelink")
	requireDecodes(t, encodePairs(t, delta.LevelFast, p), p)
}
