package container

import (
	"bytes"
	"context"
	"debug/elf"
	"encoding/binary"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// buildZstd uses a compressor that no matcher predicts, and states no plain size.
func buildZstd(t testing.TB, plain []byte) []byte {
	var output bytes.Buffer
	writer, err := zstd.NewWriter(&output, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	_, err = writer.Write(plain)
	require.NoError(t, err)
	require.NoError(t, writer.Flush())
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func buildLZ4(t testing.TB, plain []byte) []byte {
	writer := lz.NewWriter(lz.FormatLZ4Frame, nil, []byte(lz.LZ4Signature+"\x60\x70\x73"), plain)
	writer.Compressor = 4
	require.NoError(t, writer.WriteBlock(&lz.Block{Kind: lz.BlockCompressed, End: len(plain)}, true, nil))
	return writer.Output
}

func TestExpandsFrames(t *testing.T) {
	t.Parallel()
	before := archivetest.GenerateText(3, 300_000)
	after := slices.Concat(before[:1000], []byte("inserted"), before[1000:])
	for name, build := range map[string]func([]byte) []byte{
		"zstd":         func(text []byte) []byte { return buildZstd(t, text) },
		"LZ4":          func(text []byte) []byte { return buildLZ4(t, text) },
		"zstd in LZ4":  func(text []byte) []byte { return buildLZ4(t, append(buildZstd(t, text[:9000]), text...)) },
		"gzip in zstd": func(text []byte) []byte { return buildZstd(t, append(archivetest.BuildGzip(t, text[:9000]), text...)) },
		"within other data": func(text []byte) []byte {
			return slices.Concat([]byte(lz.ZstdSignature), sharedText, buildZstd(t, text), sharedText)
		},
	} {
		target := build(after)
		expansion := expandFiles(t, build(before), target)
		require.NotNil(t, expansion, name)
		require.True(t, bytes.Contains(expansion.Base, before) && bytes.Contains(expansion.Target, after), name)
		require.Less(t, len(expansion.Record), len(target)/40, name)

		index, err := BuildIndex(t.Context(), bytes.NewReader(target), int64(len(target)), t.TempDir())
		require.NoError(t, err)
		require.GreaterOrEqual(t, index.MaxFrameSize(), int64(len(after)), name)
	}
}

func TestLeavesUselessFramesCompressed(t *testing.T) {
	t.Parallel()
	frame := buildZstd(t, newText)
	require.Nil(t, expandFiles(t, frame, append(frame, 1)), "unchanged")
	require.Nil(t, expandFiles(t, nil, frame), "unknown compressor without a base")
	require.Nil(t, expandFiles(t, buildZstd(t, oldText), frame[:len(frame)-1]), "truncated")
	require.Nil(t, expandFiles(t, frame, buildZstd(t, make([]byte, 2*testMaxSize))), "decompression bomb")
}

func TestZstdSectionsBecomePlainSections(t *testing.T) {
	t.Parallel()
	build := func(text []byte) (file []byte) {
		frames := append(buildZstd(t, text[:1500]), buildZstd(t, text[1500:])...)
		size := uint64(elfCompressionHeaderSize + len(frames))
		header := elf.Header64{Version: 1, Shoff: elfHeaderSize + size, Shentsize: elfSectionHeaderSize, Shnum: 2}
		copy(header.Ident[:], elfSignature+"\x01")
		sections := []elf.Section64{{}, {Type: 1, Flags: elfCompressedFlag, Off: elfHeaderSize, Size: size}}
		for _, part := range []any{header, elf.Chdr64{Type: uint32(elf.COMPRESS_ZSTD), Size: uint64(len(text))}, frames, sections} {
			file, _ = binary.Append(file, binary.LittleEndian, part) // All parts have a fixed size.
		}
		return file
	}

	expanded, err := elf.NewFile(bytes.NewReader(expandFiles(t, build(oldText), build(newText)).Target))
	require.NoError(t, err)
	require.Zero(t, expanded.Sections[1].Flags)
	actual, err := expanded.Sections[1].Data()
	require.NoError(t, err)
	require.Equal(t, newText, actual)
}

func TestGoldenFrames(t *testing.T) {
	t.Parallel()
	build := func(text []byte) []byte { return append(buildZstd(t, text), buildLZ4(t, text)...) }
	base := archivetest.ReadGolden(t, "frames.base", func() []byte { return build(oldText) })
	target := archivetest.ReadGolden(t, "frames.target", func() []byte { return build(newText) })
	requireDecodes(t, readGoldenExpansion(t, "frames", expandFiles(t, base, target)), newInput(base), target)
}

// expiringContext is canceled after remainingCount calls of Err.
type expiringContext struct {
	context.Context
	remainingCount atomic.Int64
}

func (c *expiringContext) Err() error {
	if c.remainingCount.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

// The test is not parallel, because it measures the allocations of the process.
func TestWorkForManySmallFramesIsBoundedAndCancelable(t *testing.T) {
	const frameCount, plainSize = 2500, 300
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	frame, base := encoder.EncodeAll(oldText[:plainSize], nil), newInput(buildZstd(t, sharedText))
	measureAllocation := func(ctx context.Context, count int) (uint64, error) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Expand(ctx, base, newInput(bytes.Repeat(frame, count)), Options{MaxSize: testMaxSize, IsExtended: true})
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(count), err
	}

	firstBytes, err := measureAllocation(t.Context(), 10)
	require.NoError(t, err)
	averageBytes, err := measureAllocation(t.Context(), frameCount)
	require.NoError(t, err)
	require.Less(t, averageBytes, firstBytes/4)

	ctx := &expiringContext{Context: t.Context()}
	ctx.remainingCount.Store(10)
	canceledBytes, err := measureAllocation(ctx, frameCount)
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, canceledBytes, averageBytes/10)
}

func TestDecodeTimeIncludesTheSetupOfEachFrame(t *testing.T) {
	t.Parallel()
	const frameCount, minSetupTime = 10, 100 * time.Microsecond
	expansion := expandFiles(t, buildZstd(t, sharedText), bytes.Repeat(buildZstd(t, oldText[:300]), frameCount))
	require.NotNil(t, expansion)
	require.GreaterOrEqual(t, expansion.DecodeTime, frameCount*minSetupTime)
}

// The test is not parallel, because it measures the allocations of the process.
func TestSmallFramesAreRebuiltFasterThanTheyAreDownloaded(t *testing.T) {
	const frameCount, plainSize, linkTimePerByte, maxBytesPerFrame = 50, 300, 1600 * time.Nanosecond, 256 << 10
	var base, target []byte
	for plain := range slices.Chunk(archivetest.GenerateText(1, frameCount*plainSize), plainSize) {
		base, target = append(base, buildZstd(t, plain)...), append(target, buildZstd(t, plain[1:])...)
	}
	expansion := expandFiles(t, base, target)
	require.NotNil(t, expansion)
	assert.Less(t, expansion.DecodeTime, linkTimePerByte*time.Duration(len(target)))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	requireDecodes(t, expansion, newInput(base), target)
	runtime.ReadMemStats(&after)
	assert.Less(t, (after.TotalAlloc-before.TotalAlloc)/frameCount, uint64(maxBytesPerFrame))
}

func TestLargeFrameUsesOnlyTheGivenDirectory(t *testing.T) {
	plain := slices.Concat(archivetest.GenerateText(1, 64<<10), archivetest.GenerateNoise(1, 3*maxBlockSize))
	base, target := buildZstd(t, plain), buildZstd(t, slices.Concat([]byte("edit"), plain))
	options := Options{MaxSize: 2 * len(plain), IsExtended: true, Directory: t.TempDir()}
	absentDirectory := filepath.Join(options.Directory, "absent")
	t.Setenv("TMPDIR", absentDirectory)

	expansion, err := Expand(t.Context(), newInput(base), newInput(target), options)
	require.NoError(t, err)
	require.NotNil(t, expansion)
	index, err := BuildIndex(t.Context(), bytes.NewReader(target), int64(len(target)), options.Directory)
	require.NoError(t, err)
	expandedSize, err := MeasureExpandedSize(t.Context(), target)
	require.NoError(t, err)
	require.Greater(t, expandedSize, int64(len(plain)))
	require.Equal(t, expandedSize, index.ExpandedSize())

	options.Directory = absentDirectory
	_, err = Expand(t.Context(), newInput(base), newInput(target), options)
	require.ErrorIs(t, err, scratch.ErrTemporaryFile)
}
