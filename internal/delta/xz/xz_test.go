package xz

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/wire"
)

// maxExactRecordSize is that of a block with a few chunks and no corrections.
const maxExactRecordSize = 32

func generatePlain(t testing.TB) []byte {
	return slices.Concat(archivetest.ReadExecutable(t, "amd64.base")[:20_000], archivetest.GenerateText(1, 8000), archivetest.ReadExecutable(t, "arm64.base")[:12_000])
}

// requireRebuilds returns the size of the largest record for the blocks of file, which must yield plain.
func requireRebuilds(t testing.TB, file, plain []byte) (maxRecordSize int) {
	t.Helper()
	var actual []byte
	for _, current := range analyzeBlocks(t, file) {
		current.checkRebuild(t)
		actual, maxRecordSize = append(actual, current.plain...), max(maxRecordSize, len(current.record))
	}
	require.True(t, bytes.Equal(plain, actual), "plain bytes differ")
	return maxRecordSize
}

func TestPresetsNeedNoCorrections(t *testing.T) {
	t.Parallel()
	plain := generatePlain(t)
	for _, arguments := range []string{
		"-0", "-1", "-2", "-3", "-4", "-5", "-6", "-3e", "-6e", "--check=none", "--check=crc32 --lzma2=dict=4KiB", "--check=sha256 --lzma2=lc=1,lp=2,pb=0",
		"--threads=2 --block-size=15000", "--x86 --lzma2", "--arm --lzma2", "--arm64 --lzma2",
	} {
		require.LessOrEqual(t, requireRebuilds(t, archivetest.BuildXZ(t, plain, strings.Fields(arguments)...), plain), maxExactRecordSize, arguments)
	}
}

func TestStoredChunksAndStateResetsNeedNoCorrections(t *testing.T) {
	t.Parallel()
	plain := slices.Concat(archivetest.GenerateText(1, 5000), archivetest.GenerateNoise(1, 140_001), archivetest.GenerateText(2, 9000))
	file := archivetest.BuildXZ(t, plain)
	parsed, err := parseBlock(file[StreamHeaderSize:], MaxPlainSize)
	require.NoError(t, err)
	require.True(t, parsed.chunks[1].isStored())
	require.LessOrEqual(t, requireRebuilds(t, file, plain), maxExactRecordSize)
}

func TestUnknownSettingsCostAFractionOfTheBlock(t *testing.T) {
	t.Parallel()
	plain := generatePlain(t)
	for _, arguments := range []string{"--lzma2=mf=bt2,nice=40", "--lzma2=mode=normal,mf=hc4,depth=2", "--lzma2=mode=fast,mf=bt4,nice=8"} {
		file := archivetest.BuildXZ(t, plain, arguments)
		size := requireRebuilds(t, file, plain)
		require.Greater(t, size, maxExactRecordSize, arguments)
		require.Less(t, size, len(file)/4, arguments)
	}
}

func TestUnknownFilterYieldsItsOutputAsPlainBytes(t *testing.T) {
	t.Parallel()
	plain := generatePlain(t)
	differences := slices.Clone(plain)
	for index := 1; index < len(plain); index++ {
		differences[index] -= plain[index-1]
	}
	blocks := analyzeBlocks(t, archivetest.BuildXZ(t, plain, "--delta", "--lzma2"))
	require.Equal(t, differences, blocks[0].plain)
	blocks[0].checkRebuild(t)
}

func TestX86FilterHandlesOverlappingOpcodes(t *testing.T) {
	t.Parallel()
	random, plain := rand.New(rand.NewPCG(1, 1)), make([]byte, 20_000)
	for index := range plain {
		plain[index] = []byte{0xe8, 0xe9, 0x00, 0xff, 0xfe, 0x01, 0xc0}[random.IntN(7)]
	}
	requireRebuilds(t, archivetest.BuildXZ(t, plain, "--x86", "--lzma2=preset=0"), plain)
}

// buildRandomBlock returns a block whose tokens and chunks follow no parser, and its plain bytes.
func buildRandomBlock(seed uint64) (data, plain []byte) {
	random, coder := rand.New(rand.NewPCG(seed, 0)), &tokenCoder{plain: make([]byte, 1<<15)}
	blockHeader := header{filters: []byte{filterLZMA2, 1, 0}, size: 12}
	data = blockHeader.encodeHeader(0, 0)
	for _, control := range []byte{controlResetDictionary, controlCompressed, controlStored, controlCompressed, controlResetState, controlStoredReset, controlResetProperties} {
		current := chunk{control: control, properties: byte(random.IntN(5) + 45*random.IntN(5)), plainSize: 1 + random.IntN(3000)}
		if current.resetsDictionary() {
			plain, coder.position = append(plain, coder.plain[:coder.position]...), 0
		}
		for index := range current.plainSize {
			coder.plain[coder.position+index] = byte(random.IntN(3))
		}
		if current.isStored() {
			data, coder.position = current.appendChunk(data, coder.plain[coder.position:][:current.plainSize]), coder.position+current.plainSize
			continue
		}
		for coder.startChunk(current); coder.position < coder.chunkEnd; {
			_, _ = coder.codeToken(generateToken(random, coder)) // The token is valid.
		}
		data = current.appendChunk(data, coder.finishEncoding())
	}
	return append(data, controlEnd), append(plain, coder.plain[:coder.position]...)
}

// generateToken returns a valid token, and writes its bytes to coder.plain.
func generateToken(random *rand.Rand, coder *tokenCoder) token {
	length := min(1+random.IntN(1<<random.IntN(9)), coder.chunkEnd-coder.position)
	if coder.position == 0 || random.IntN(3) == 0 {
		return literalToken
	}
	next := newMatch(length, 1+random.IntN(coder.position))
	if length == 1 {
		next = shortRepeatToken
	} else if random.IntN(2) == 0 {
		next.source = random.Uint32N(repeatCount)
	}
	distances := coder.distances
	distances.useSource(next.source)
	for index := coder.position; index < coder.position+length; index++ {
		coder.plain[index] = coder.plain[index-distances.getDistance(0)]
	}
	return next
}

func addStreamHeader(data []byte) []byte {
	return slices.Concat([]byte(Signature), make([]byte, StreamHeaderSize-len(Signature)), data)
}

func TestAnyTokensAndChunksAreReproduced(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		data, plain := buildRandomBlock(seed)
		requireRebuilds(t, addStreamHeader(data), plain)
	}
}

func TestLimitsAndCancellation(t *testing.T) {
	t.Parallel()
	data, plain := buildRandomBlock(1)
	_, _, err := MeasureBlock(data[:len(data)-1], MaxPlainSize)
	require.ErrorIs(t, err, ErrTruncated)
	_, _, err = MeasureBlock(data, len(plain)-1)
	require.ErrorIs(t, err, ErrInvalid)

	record := analyzeBlocks(t, addStreamHeader(data))[0].record
	_, err = Rebuild(t.Context(), nil, plain, record, len(data)-1, "")
	require.ErrorIs(t, err, ErrInvalid)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Rebuild(ctx, nil, plain, record, len(data), "")
	require.ErrorIs(t, err, context.Canceled)
}

// readGoldenBlocks returns one committed block for each preset and filter, and two with corrections.
func readGoldenBlocks(t testing.TB) (blocks []analyzedBlock) {
	file := archivetest.ReadGolden(t, "streams.xz", func() (file []byte) {
		plain := slices.Concat(archivetest.ReadExecutable(t, "amd64.base")[4000:9000], archivetest.ReadExecutable(t, "arm64.base")[4000:9000], archivetest.GenerateText(1, 4000))
		for _, arguments := range []string{
			"-0", "-1", "-2", "-3", "-4", "-5", "-3e", "-6e", "--x86 --lzma2", "--arm --lzma2=nice=273", "--arm64 --lzma2=nice=128", "--lzma2=mf=bt2,nice=40",
		} {
			file = append(file, archivetest.BuildXZ(t, plain, strings.Fields(arguments)...)...)
		}
		data, _ := buildRandomBlock(0)
		return append(file, addStreamHeader(data)...)
	})
	blocks = analyzeBlocks(t, file)
	records := wire.NewReader(archivetest.ReadGolden(t, "streams.records", func() []byte {
		var records wire.Writer
		for _, current := range blocks {
			records.WriteString(string(current.record))
		}
		return records
	}))
	for index := range blocks {
		blocks[index].record = records.ReadRaw(records.ReadCount(records.Len()))
	}
	require.NoError(t, records.CheckEnd())
	return blocks
}

func TestGoldenRecordsRebuild(t *testing.T) {
	t.Parallel()
	for _, current := range readGoldenBlocks(t) {
		current.checkRebuild(t)
	}
}

func FuzzRebuild(f *testing.F) {
	for _, current := range readGoldenBlocks(f)[8:] {
		f.Add(current.plain, current.record)
	}
	f.Fuzz(func(t *testing.T, plain, record []byte) {
		if rebuilt, err := Rebuild(t.Context(), nil, plain, record, 1<<16, ""); err == nil {
			require.LessOrEqual(t, len(rebuilt), 1<<16)
		}
	})
}

func FuzzAnalyze(f *testing.F) {
	data, _ := buildRandomBlock(2)
	f.Add(data)
	f.Add(archivetest.BuildXZ(f, archivetest.GenerateText(1, 500), "--x86", "--lzma2")[StreamHeaderSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		_, plainSize, err := MeasureBlock(data, 1<<16)
		if err != nil {
			return
		}
		current := analyzedBlock{plain: make([]byte, plainSize)}
		size, err := Decompress(current.plain, data)
		if current.data = data[:size]; err == nil {
			current.record, err = Analyze(t.Context(), current.data, current.plain, "")
		}
		if err == nil {
			current.checkRebuild(t)
		}
	})
}
