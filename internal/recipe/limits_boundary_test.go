package recipe_test

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

var (
	limitDivisor = flag.Int64("limit-divisor", 64, "divide the size limits by this number; 1 also checks the decoder's heap")
	boundarySeed = flag.Uint64("boundary-seed", 1, "seed of the edits of TestEditsAtEverySizeLimit")
)

const belowLimitFactor, aboveLimitFactor = 0.97, 1.03

// fileKind is a format that the codecs expand.
type fileKind struct {
	path string
	// isOneFrame means that the planner cannot divide the plain bytes.
	isOneFrame bool
	build      func(t *testing.T, plain []byte, limits bundle.Limits) []byte
}

var fileKinds = []fileKind{
	{path: "plain.bin", build: func(_ *testing.T, plain []byte, _ bundle.Limits) []byte { return plain }},
	{path: "stream.gz", build: buildGzip},
	{path: "installer", build: func(t *testing.T, plain []byte, limits bundle.Limits) []byte {
		return append([]byte("#!/bin/sh\n"), buildGzip(t, plain, limits)...)
	}},
	{path: "map.png", build: buildPNG},
	{path: "members.zip", build: func(t *testing.T, plain []byte, limits bundle.Limits) []byte {
		return archivetest.BuildZip(t, zip.Deflate, slices.Collect(slices.Chunk(plain, int(limits.WindowSize/2)))...)
	}},
	{path: "frame.zst", isOneFrame: true, build: buildZstd},
	{path: "frame.lz4", isOneFrame: true, build: buildLZ4},
	{path: "frames.zst", build: func(t *testing.T, plain []byte, limits bundle.Limits) (file []byte) {
		for part := range slices.Chunk(plain, int(limits.MaxWholeSize*3/4)) {
			file = append(file, buildZstd(t, part, limits)...)
		}
		return file
	}},
	{path: "blocks.xz", build: func(t *testing.T, plain []byte, limits bundle.Limits) []byte {
		return archivetest.BuildXZ(t, plain, "-0", fmt.Sprint("--block-size=", limits.MaxWholeSize*3/4))
	}},
	{path: "large-blocks.xz", build: func(t *testing.T, plain []byte, limits bundle.Limits) []byte {
		return archivetest.BuildXZ(t, plain, "-0", fmt.Sprint("--block-size=", limits.MaxWholeArchiveSize*33/32))
	}},
	{path: "initramfs", isOneFrame: true, build: func(t *testing.T, plain []byte, limits bundle.Limits) []byte {
		return append(archivetest.GenerateNoise(1, int(limits.MaxWholeSize)), buildZstd(t, plain, limits)...)
	}},
	{path: "nested.tar.zst", isOneFrame: true, build: func(t *testing.T, plain []byte, limits bundle.Limits) []byte {
		return buildZstd(t, archivetest.BuildTar(t, buildGzip(t, plain[:len(plain)/8], limits), plain[len(plain)/8:]), limits)
	}},
}

func buildGzip(t *testing.T, plain []byte, _ bundle.Limits) []byte {
	return archivetest.Compress(t, gzip.NewWriterLevel, 4, plain)
}

func buildZstd(t *testing.T, plain []byte, _ bundle.Limits) []byte {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	defer encoder.Close()
	return encoder.EncodeAll(plain, nil)
}

func buildLZ4(t *testing.T, plain []byte, _ bundle.Limits) []byte {
	const blockSize = 4 << 20
	writer := lz.NewWriter(lz.FormatLZ4Frame, nil, []byte(lz.LZ4Signature+"\x60\x70\x73"), plain)
	writer.Compressor = 1
	for start := 0; start < len(plain); start += blockSize {
		end := min(start+blockSize, len(plain))
		require.NoError(t, writer.WriteBlock(&lz.Block{Kind: lz.BlockCompressed, Start: start, End: end}, end == len(plain), nil))
	}
	return writer.Output
}

func buildPNG(t *testing.T, plain []byte, _ bundle.Limits) []byte {
	return buildChunkedPNG(t, plain, 8<<10)
}

func buildChunkedPNG(t *testing.T, plain []byte, chunkSize int) []byte {
	file := []byte("\x89PNG\r\n\x1a\n")
	appendChunk := func(chunkType string, content []byte) {
		file = append(append(binary.BigEndian.AppendUint32(file, uint32(len(content))), chunkType...), content...)
		file = binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE(file[len(file)-len(content)-len(chunkType):]))
	}
	appendChunk("IHDR", make([]byte, 13))
	for content := range slices.Chunk(archivetest.Compress(t, zlib.NewWriterLevel, 4, plain), chunkSize) {
		appendChunk("IDAT", content)
	}
	appendChunk("IEND", nil)
	return file
}

// listBoundarySizes returns plain sizes just below and above each limit. ratio converts a limit of the compressed size.
func listBoundarySizes(limits bundle.Limits, ratio float64) (sizes []int) {
	maxExpandedSize := limits.GetMaxExpandedSize(0, true)
	for _, limit := range []float64{
		ratio * float64(limits.MinMeasuredSize), ratio * float64(limits.MinIndexedSize), ratio * float64(limits.MaxWholeSize),
		float64(limits.WindowSize), float64(limits.MaxWholeSize), float64(limits.MaxWholeArchiveSize), float64(maxExpandedSize),
		float64(limits.GetMaxSharedExpandedSize(int64(float64(limits.MaxWholeArchiveSize)/ratio), true)),
	} {
		sizes = append(sizes, int(limit*belowLimitFactor), int(limit*aboveLimitFactor))
	}
	slices.Sort(sizes)
	return slices.Compact(sizes)
}

// editPlain deletes 1% of plain near its start, which shifts all later frames, and inserts a few bytes elsewhere.
func editPlain(random *rand.Rand, plain []byte) []byte {
	start := random.IntN(len(plain) / 16)
	edited := slices.Delete(slices.Clone(plain), start, start+len(plain)/100)
	for range 3 {
		edited = slices.Insert(edited, random.IntN(len(edited)), []byte("inserted")...)
	}
	return edited
}

// limitedUpdate is an update of one file beside a small one, within limits.
type limitedUpdate struct {
	registry     object.MemoryStore
	specs        []bundle.Spec
	bundles      [][]byte
	downloadSize int
	fallbacks    []error
}

func encodeLimitedUpdate(t *testing.T, path string, target, base []byte, limits bundle.Limits, codecs []bundle.Codec) *limitedUpdate {
	u, directory := &limitedUpdate{}, t.TempDir()
	var mutex sync.Mutex
	source := recipe.Resources{Limits: limits, SpoolDirectory: directory, ReportFallback: func(cause error) {
		mutex.Lock()
		defer mutex.Unlock()
		u.fallbacks = append(u.fallbacks, cause)
	}}.WrapSource(&u.registry)
	storeImage := func(content []byte, version string) *manifest.Manifest {
		return fileContents{path: content, "version": []byte(version)}.storeImage(t, &u.registry)
	}
	built, err := recipe.Build(t.Context(), source, storeImage(target, "version 2"), []*manifest.Manifest{storeImage(base, "version 1")}, nil, codecs)
	require.NoError(t, err)

	for _, spec := range built.Bundles {
		var encoded bytes.Buffer
		resources := bundle.Resources{ReserveMemory: func(int64) error { return nil }, SpoolDirectory: directory, Limits: limits}
		report, err := bundle.EncodeWithin(t.Context(), &encoded, spec, &u.registry, codecs, resources) // It verifies the decoded bytes.
		require.NoError(t, err)
		u.specs, u.bundles, u.fallbacks = append(u.specs, spec), append(u.bundles, encoded.Bytes()), append(u.fallbacks, report.Fallbacks...)
		u.downloadSize += encoded.Len()
	}
	return u
}

// measureDecoderHeap returns the largest growth of the live heap while the bundles of u are decoded.
func (u *limitedUpdate) measureDecoderHeap(t *testing.T) (growthBytes int64) {
	defer debug.SetGCPercent(debug.SetGCPercent(1))
	for index, spec := range u.specs {
		runtime.GC()
		runtime.GC() // The second collection empties the pools of the encoder.
		initialBytes, result := int64(telemetry.ReadHeapBytes()), make(chan error, 1)
		go func() {
			result <- bundle.Decode(t.Context(), io.Discard, bytes.NewReader(u.bundles[index]), spec, &u.registry, t.TempDir())
		}()
		for ; len(result) == 0; time.Sleep(time.Millisecond) {
			growthBytes = max(growthBytes, int64(telemetry.ReadHeapBytes())-initialBytes)
		}
		require.NoError(t, <-result)
	}
	return growthBytes
}

func hasRaceDetector() bool {
	info, found := debug.ReadBuildInfo()
	return found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// For the real sizes, run: go test ./internal/recipe -run EverySizeLimit -timeout 2h -limit-divisor 1.
func TestEditsAtEverySizeLimit(t *testing.T) {
	limits, hasRealSizes := bundle.ScaleLimits(*limitDivisor), *limitDivisor == 1
	if !hasRealSizes {
		t.Parallel()
	}
	maxExpandedSize := int(limits.GetMaxExpandedSize(0, true))
	text := archivetest.GenerateText(*boundarySeed, 2*maxExpandedSize)
	for kindIndex, kind := range fileKinds {
		// The race detector is ten times slower, and needs only one divided file of some kinds.
		if hasRaceDetector() && kindIndex%3 != 0 {
			continue
		}
		t.Run(kind.path, func(t *testing.T) {
			sample := text[:limits.WindowSize]
			ratio := float64(len(sample)/2) / float64(len(kind.build(t, sample, limits))-len(kind.build(t, sample[:len(sample)/2], limits)))
			for _, size := range listBoundarySizes(limits, ratio) {
				isRaceCase := size == int(float64(limits.MaxWholeArchiveSize)*aboveLimitFactor)
				if size > len(text) || (hasRaceDetector() && !isRaceCase) {
					continue
				}
				t.Run(fmt.Sprint(size), func(t *testing.T) {
					if !hasRealSizes {
						t.Parallel()
					}
					base := kind.build(t, text[:size], limits)
					target := kind.build(t, editPlain(rand.New(rand.NewPCG(*boundarySeed, uint64(size))), text[:size]), limits)
					update := encodeLimitedUpdate(t, kind.path, target, base, limits, bundle.SupportedCodecs())
					t.Logf("%d of %d bytes in %d bundles", update.downloadSize, len(target), len(update.bundles))
					if kind.isOneFrame && size > maxExpandedSize && len(update.fallbacks) > 0 {
						return // The frame exceeds the limit, and that is reported.
					}
					require.Empty(t, update.fallbacks)
					require.Less(t, update.downloadSize, 1000+int(float64(size)/ratio)/25)
					if hasRealSizes {
						growthBytes := update.measureDecoderHeap(t)
						t.Logf("decoder heap: %d MiB", growthBytes>>20)
						require.LessOrEqual(t, growthBytes, int64(bundle.DecoderMemory))
					}
				})
			}
		})
	}
}

// The ranges of a PNG file with one IDAT chunk have no separators, so they need no bundle.OptionLargeStreams.
func TestSingleChunkPNGIsDividedWithPortableCodecs(t *testing.T) {
	t.Parallel()
	limits := bundle.ScaleLimits(64)
	plain := archivetest.GenerateText(1, 2*int(limits.GetMaxExpandedSize(0, false)))
	base, target := buildChunkedPNG(t, plain, len(plain)), buildChunkedPNG(t, editPlain(rand.New(rand.NewPCG(1, 1)), plain), len(plain))
	require.Greater(t, int64(len(target)), limits.MaxWholeSize)

	update := encodeLimitedUpdate(t, "map.png", target, base, limits, bundle.ListPortableCodecs())
	require.Less(t, update.downloadSize, len(target)/25)
	require.Empty(t, update.fallbacks)
}
