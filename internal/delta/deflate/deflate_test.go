package deflate

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	klauspost "github.com/klauspost/compress/flate"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/wire"
)

const testMaxSize = 1 << 20

// mixedPlain makes compressors write stored blocks, blocks without matches and matches of the maximum length.
var mixedPlain = slices.Concat(archivetest.GenerateText(1, 150_000), archivetest.GenerateNoise(1, 140_000), make([]byte, 5000), archivetest.GenerateText(2, 50_000))

func inflateBlocks(stream []byte) (inflater Inflater, err error) {
	for err == nil && !inflater.IsFinished {
		err = inflater.ReadBlock(stream, testMaxSize)
	}
	return inflater, err
}

// requireRoundTrip checks the blocks that inflater has read since startBit, and returns their record.
func requireRoundTrip(t testing.TB, stream []byte, startBit int, inflater Inflater) []byte {
	t.Helper()
	record, err := (&Analyzer{IsImage: true}).Analyze(stream, startBit, inflater.BitOffset, inflater.Plain[:inflater.HistorySize], testMaxSize)
	require.NoError(t, err)
	expected := stream[startBit/8 : (inflater.BitOffset+7)/8]
	actual, err := Rebuild(nil, inflater.Plain, inflater.HistorySize, record, len(expected))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "rebuilt stream differs")
	return record
}

func analyzeStream(t testing.TB, stream, expectedPlain []byte) []byte {
	t.Helper()
	inflater, err := inflateBlocks(stream)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expectedPlain, inflater.Plain), "plain bytes differ")
	return requireRoundTrip(t, stream, 0, inflater)
}

func TestRebuildsEveryLevelOfGoLibraries(t *testing.T) {
	t.Parallel()
	for level := flate.HuffmanOnly; level <= flate.BestCompression; level++ {
		for _, size := range []int{0, 1, 100, len(mixedPlain)} {
			plain := mixedPlain[:size]
			analyzeStream(t, archivetest.Compress(t, flate.NewWriter, level, plain), plain)
			analyzeStream(t, archivetest.Compress(t, klauspost.NewWriter, level, plain), plain)
		}
	}
}

func TestPredictsEveryLevelOfGzip(t *testing.T) {
	t.Parallel()
	for level := 1; level <= 9; level++ {
		command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "gzip"), "-n", fmt.Sprint(-level))
		command.Stdin = bytes.NewReader(mixedPlain)
		file, err := command.Output()
		require.NoError(t, err)
		require.Less(t, len(analyzeStream(t, file[10:], mixedPlain)), 40, "level %d", level)
	}
}

// Each file NAME.deflate in testdata is what the named compressor and level wrote for this text.
var goldenPlain = archivetest.GenerateText(3, 36_000)

// visitGoldenStreams calls visit with each stream of testdata and its record.
func visitGoldenStreams(t testing.TB, visit func(name string, stream, record []byte)) {
	paths, err := filepath.Glob("testdata/*.deflate")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		stream, err := os.ReadFile(path)
		require.NoError(t, err)
		name := strings.TrimSuffix(filepath.Base(path), ".deflate")
		visit(name, stream, archivetest.ReadGolden(t, name+".record", func() []byte { return analyzeStream(t, stream, goldenPlain) }))
	}
}

func TestGoldenStreams(t *testing.T) {
	t.Parallel()
	visitGoldenStreams(t, func(name string, expected, record []byte) {
		actual, err := Rebuild(nil, goldenPlain, 0, record, len(expected))
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
		if record = analyzeStream(t, expected, goldenPlain); !strings.HasPrefix(name, "libdeflate") {
			require.Less(t, len(record), len(expected)/100, name)
		}
	})
}

// A record without corrections makes Rebuild a compressor, whose output must never change.
func TestModelsAndHeaderStylesAreFrozen(t *testing.T) {
	t.Parallel()
	var actual []byte
	for modelID := range models {
		var record wire.Writer
		record.WriteCount(modelID << recordFlagCount)
		descriptor := blockDescriptor{blockType: blockDynamic, hasMatches: true, sizeRule: sizeExplicitTokenCount}
		for descriptor.style = range predictedStyleCount {
			record = append(record, descriptor.encodeByte())
			record.WriteCount(30_000)
		}
		record = append(record, blockDescriptor{blockType: blockFixed, isFinal: true}.encodeByte())
		stream, err := Rebuild(nil, mixedPlain, 0, record, testMaxSize)
		require.NoError(t, err)
		plain, err := io.ReadAll(flate.NewReader(bytes.NewReader(stream)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(mixedPlain, plain), "model %d", modelID)
		actual = fmt.Appendf(actual, "%d %d %x\n", modelID, len(stream), sha256.Sum256(stream))
	}
	require.Equal(t, string(archivetest.ReadGolden(t, "models.txt", func() []byte { return actual })), string(actual))
}

func TestRebuildsEachBlockByItself(t *testing.T) {
	t.Parallel()
	for _, level := range []int{1, 6} {
		stream := archivetest.Compress(t, flate.NewWriter, level, mixedPlain)
		for inflater := new(Inflater); !inflater.IsFinished; inflater.TrimHistory() {
			require.Less(t, len(inflater.Plain), 2*windowSize)
			startBit := inflater.BitOffset
			require.NoError(t, inflater.ReadBlock(stream, testMaxSize))
			requireRoundTrip(t, stream, startBit, *inflater)
		}
	}
}

// buildIrregularStream returns a valid stream of 260 bytes 'a' with the choices that common compressors never make.
func buildIrregularStream() []byte {
	r := rebuilder{tokens: []token{literalToken, newMatch(maxMatchLength, 1) | irregularFlag}}
	r.output.writeBits(blockStored<<1, 3)
	r.output.alignToByte(0b10101)
	r.output.data = append(r.output.data, 1, 0, 0xfe, 0xff, 'a')
	r.output.writeBits(blockFixed<<1|1, 3)
	r.writeTokens(fixedCodeLengths, []byte("a"))
	r.output.alignToByte(0xff)
	return r.output.data
}

func TestRebuildsPaddingBitsAndIrregularLength(t *testing.T) {
	t.Parallel()
	expected, err := io.ReadAll(flate.NewReader(bytes.NewReader(buildIrregularStream())))
	require.NoError(t, err)
	require.Len(t, expected, 260)
	analyzeStream(t, buildIrregularStream(), expected)
}

func TestReportsInvalidAndOversizedInput(t *testing.T) {
	t.Parallel()
	stream := archivetest.Compress(t, flate.NewWriter, 6, goldenPlain)
	require.ErrorIs(t, new(Inflater).ReadBlock(stream[:100], testMaxSize), ErrTruncated)
	require.ErrorIs(t, new(Inflater).ReadBlock(stream, 1000), ErrTooLarge)
	require.ErrorIs(t, new(Inflater).ReadBlock([]byte{0b111}, testMaxSize), ErrInvalid)

	_, err := Rebuild(nil, goldenPlain, 0, analyzeStream(t, stream, goldenPlain), len(stream)-1)
	require.ErrorContains(t, err, "output exceeds")
	_, err = Rebuild(nil, goldenPlain, 0, []byte{0}, len(stream))
	require.ErrorContains(t, err, "record covers 0 of 36000 plain bytes")
}

func FuzzAnalyze(f *testing.F) {
	f.Add(buildIrregularStream())
	for _, level := range []int{flate.HuffmanOnly, 0, 1, 9} {
		f.Add(archivetest.Compress(f, flate.NewWriter, level, goldenPlain[:600]))
		f.Add(archivetest.Compress(f, klauspost.NewWriter, level, goldenPlain[:150]))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		inflater, err := inflateBlocks(stream)
		expected, expectedErr := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(stream)), testMaxSize))
		if expectedErr == nil && len(expected) < testMaxSize {
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, inflater.Plain), "plain bytes differ")
		}
		requireRoundTrip(t, stream, 0, inflater)
	})
}

func FuzzRebuild(f *testing.F) {
	plain := goldenPlain[:1000]
	for modelID := range models {
		var record wire.Writer
		record.WriteCount(modelID<<recordFlagCount | recordHasCorrections)
		record.WriteRaw([]byte{3, 20, 5, 9, 3, lengthLiteral, 3, 4, 4, 0, 1, 0, 7, 0x8d, 10, 0x82})
		f.Add(plain, uint8(modelID), []byte(record))
	}
	f.Fuzz(func(t *testing.T, plain []byte, historySize uint8, record []byte) {
		if stream, err := Rebuild(nil, plain, int(historySize), record, 4000); err == nil {
			require.LessOrEqual(t, len(stream), 4000)
		}
	})
}

func BenchmarkRebuild(b *testing.B) {
	visitGoldenStreams(b, func(name string, stream, record []byte) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(goldenPlain)))
			for b.Loop() {
				_, err := Rebuild(nil, goldenPlain, 0, record, len(stream))
				require.NoError(b, err)
			}
		})
	})
}
