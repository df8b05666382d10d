package gpu_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/gpu"
	"github.com/wisp-registry/wisp/internal/delta/gpu/gputest"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

func scanLibrary(t testing.TB, content []byte) *gpu.Library {
	library, err := gpu.Scan(t.Context(), bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	return library
}

func encodeUnit(t testing.TB, base, target []byte) (stream []byte) {
	source := gpu.Base{File: bytes.NewReader(base), Size: int64(len(base)), Library: scanLibrary(t, base)}
	require.NoError(t, gpu.Encode(t.Context(), func(data []byte) { stream = append(stream, data...) }, source, target, ""))
	return stream
}

func decodeUnit(ctx context.Context, base, stream []byte, size int) (output []byte, unreadSize int, err error) {
	var buffer bytes.Buffer
	input := bytes.NewReader(stream)
	err = gpu.Decode(ctx, &buffer, input, gpu.Base{File: bytes.NewReader(base), Size: int64(len(base))}, size, "")
	return buffer.Bytes(), input.Len(), err
}

// checkRoundTrip returns the size of the stream.
func checkRoundTrip(t testing.TB, base, target []byte) int {
	t.Helper()
	stream := encodeUnit(t, base, target)
	actual, unreadSize, err := decodeUnit(t.Context(), base, stream, len(target))
	require.NoError(t, err)
	require.True(t, bytes.Equal(target, actual))
	require.Zero(t, unreadSize)
	return len(stream)
}

func TestRecompiledCodeCostsAFractionOfNewCode(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		generate     func(version int) []byte
		compression  gputest.Compression
		architecture int
		divisor      int
	}{
		"renamed registers, stored": {func(version int) []byte { return gputest.GenerateCubin(1, 4, 2000, version) }, gputest.Stored, 80, 5},
		"renamed registers, LZ4":    {func(version int) []byte { return gputest.GenerateCubin(1, 4, 2000, version) }, gputest.LZ4, 86, 5},
		"unknown zstd compressor":   {func(version int) []byte { return gputest.GenerateCubin(1, 4, 2000, version) }, gputest.Zstd, 80, 2},
		"bare frame":                {func(version int) []byte { return gputest.GeneratePTX(1, 4000, 0)[version:] }, gputest.Bare, 0, 2},
		"renumbered PTX":            {func(version int) []byte { return gputest.GeneratePTX(1, 4000, version) }, gputest.LZ4, 90, 10},
	} {
		t.Run(name, func(t *testing.T) {
			base := gputest.BuildFatbin(gputest.BuildEntry(test.generate(0), test.architecture, test.compression))
			target := gputest.BuildFatbin(gputest.BuildEntry(test.generate(1), test.architecture, test.compression))
			sizeWithoutBase := checkRoundTrip(t, nil, target)
			require.Less(t, sizeWithoutBase, len(target))
			require.Less(t, checkRoundTrip(t, base, target), sizeWithoutBase/test.divisor)
		})
	}
}

func TestAKernelPredictsItsMercurySection(t *testing.T) {
	t.Parallel()
	kernel := gputest.Section{Name: ".text.kernel", Data: gputest.GenerateKernel(1, 10_000, 0)}
	measureSize := func(sections ...gputest.Section) int {
		return checkRoundTrip(t, nil, gputest.BuildEntry(gputest.BuildELF(sections...), 100, gputest.Stored))
	}
	kernelSize := measureSize(kernel)
	for _, hasLongHeader := range []bool{false, true} {
		data := gputest.GenerateMercury(kernel.Data, hasLongHeader)
		unpredictedSize := measureSize(kernel, gputest.Section{Name: ".nv.capmerc.text.absent", Data: data}) - kernelSize
		require.Less(t, measureSize(kernel, gputest.Section{Name: ".nv.capmerc.text.kernel", Data: data})-kernelSize, unpredictedSize/4)
	}
}

func TestEncryptedEntriesCostOnlyTheirPayloads(t *testing.T) {
	t.Parallel()
	const entryCount, payloadSize = 50, 2001
	var target []byte
	for seed := range byte(entryCount) {
		target = append(target, gputest.BuildFatbin(gputest.BuildEntry(archivetest.GenerateNoise(seed, payloadSize), 75, gputest.Encrypted))...)
	}
	require.Less(t, checkRoundTrip(t, nil, target), entryCount*(payloadSize+8))
}

func TestUnchangedAndMovedEntriesAreCopied(t *testing.T) {
	t.Parallel()
	first, second := gputest.GenerateFatbins(400, 0), gputest.GenerateFatbins(600, 1)
	require.Less(t, checkRoundTrip(t, slices.Concat(first, second), slices.Concat(first, second)), 16)
	require.Less(t, checkRoundTrip(t, slices.Concat(first, second), slices.Concat(second, first)), 128)
}

func TestAKernelThatRepeatsInALaterEntryIsSentOnce(t *testing.T) {
	t.Parallel()
	cubin := gputest.GenerateCubin(1, 2, 2000, 0)
	first := gputest.BuildFatbin(gputest.BuildEntry(cubin, 80, gputest.LZ4))
	// The entries in between evict the first from the cache, and one of them is a temporary file.
	var between []byte
	for index, size := range []int{3 << 20, 3 << 20, 5 << 20, 3 << 20, 3 << 20, 3 << 20} {
		between = append(between, gputest.BuildFatbin(gputest.BuildEntry(bytes.Repeat([]byte{'a', byte(index)}, size/2), 80, gputest.LZ4))...)
	}
	last := gputest.BuildFatbin(gputest.BuildEntry(cubin, 86, gputest.Stored))
	require.Less(t, checkRoundTrip(t, nil, slices.Concat(first, between, last)), checkRoundTrip(t, nil, slices.Concat(first, between))+100)
}

func TestDamagedEntriesAreCodedAsBytes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		pair := [2][]byte{gputest.GenerateFatbins(60, 0), gputest.GenerateFatbins(60, 1)}
		for range 1 + random.IntN(8) {
			side := pair[random.IntN(2)]
			side[random.IntN(len(side))] = byte(random.IntN(256))
		}
		checkRoundTrip(t, pair[0], pair[1][:len(pair[1])-random.IntN(40)])
	}
}

func TestDecodeWritesEntriesBeforeTheStreamEnds(t *testing.T) {
	t.Parallel()
	target := gputest.GenerateFatbins(400, 1)
	stream := encodeUnit(t, nil, target)
	actual, _, err := decodeUnit(t.Context(), nil, stream[:len(stream)*3/4], len(target))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Greater(t, len(actual), len(target)/4)
	require.True(t, bytes.HasPrefix(target, actual))
}

func TestDecodeDistinguishesItsFailures(t *testing.T) {
	t.Parallel()
	base, target := gputest.GenerateFatbins(100, 0), gputest.GenerateFatbins(100, 1)
	stream := encodeUnit(t, base, target)

	_, _, err := decodeUnit(t.Context(), base[:10], stream, len(target))
	require.ErrorIs(t, err, gpu.ErrCorrupt)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err = decodeUnit(ctx, base, stream, len(target))
	require.ErrorIs(t, err, context.Canceled)

	err = gpu.Decode(t.Context(), io.Discard, bytes.NewReader(stream), gpu.Base{}, 2*scratch.MaxHeapSize, filepath.Join(t.TempDir(), "absent"))
	require.ErrorIs(t, err, scratch.ErrTemporaryFile)
}

func TestSplitCoversRunsOfEntries(t *testing.T) {
	t.Parallel()
	const fatbinHeaderSize = 16
	host, run, isolated := make([]byte, 300<<10), gputest.GenerateFatbins(2000, 0), gputest.BuildFatbin(gputest.BuildEntry([]byte("small"), 80, gputest.Stored))
	library := scanLibrary(t, slices.Concat(host, run, host, isolated, host, run))

	units := gpu.Split(nil, library)
	require.Len(t, units, 2)
	require.EqualValues(t, len(host)+fatbinHeaderSize, units[0].Offset)
	require.EqualValues(t, len(run)-fatbinHeaderSize, units[0].Length)
	require.Greater(t, units[1].WorkSize, units[1].Length)
	require.Zero(t, gpu.Split(library, library)[0].WorkSize)
}

func TestHasFatbinSection(t *testing.T) {
	t.Parallel()
	for content, expected := range map[string]bool{
		string(gputest.BuildELF(gputest.Section{Name: ".nv_fatbin", Data: []byte{1}})):       true,
		string(gputest.BuildELF(gputest.Section{Name: ".text", Data: []byte(".nv_fatbin")})): false,
		"!<arch>\nkernel.o .nv_fatbin": true,
		"\x7fELF":                      false,
	} {
		require.Equal(t, expected, gpu.HasFatbinSection(bytes.NewReader([]byte(content)), int64(len(content))), "%q", content)
	}
}

func readGoldenPair(t testing.TB) (base, target []byte, streams [2][]byte) {
	base = archivetest.ReadGolden(t, "library.base", func() []byte { return gputest.GenerateFatbins(300, 0) })
	target = archivetest.ReadGolden(t, "library.target", func() []byte { return gputest.GenerateFatbins(300, 1) })
	streams[0] = archivetest.ReadGolden(t, "update.stream", func() []byte { return encodeUnit(t, base, target) })
	streams[1] = archivetest.ReadGolden(t, "first_pull.stream", func() []byte { return encodeUnit(t, nil, target) })
	return base, target, streams
}

func TestGoldenStreamsDecode(t *testing.T) {
	t.Parallel()
	base, target, streams := readGoldenPair(t)
	for index, base := range [][]byte{base, nil} {
		actual, _, err := decodeUnit(t.Context(), base, streams[index], len(target))
		require.NoError(t, err)
		require.True(t, bytes.Equal(target, actual))
	}
}

func FuzzDecode(f *testing.F) {
	base, target := gputest.GenerateFatbins(20, 0), gputest.GenerateFatbins(20, 1)
	f.Add(base, encodeUnit(f, base, target))
	f.Add([]byte{}, encodeUnit(f, nil, target))
	f.Fuzz(func(t *testing.T, base, stream []byte) {
		actual, _, err := decodeUnit(t.Context(), base, stream, len(target))
		if err == nil {
			require.Len(t, actual, len(target))
		} else {
			require.NotContains(t, err.Error(), "panic")
		}
		require.LessOrEqual(t, len(actual), len(target))
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(gputest.GenerateFatbins(8, 0), gputest.GenerateFatbins(8, 1))
	for _, architecture := range []int{52, 90} {
		f.Add(gputest.BuildEntry(gputest.GenerateCubin(1, 2, 8, 0), architecture, gputest.Stored), gputest.BuildEntry(gputest.GenerateCubin(1, 2, 8, 1), architecture, gputest.Stored))
	}
	f.Add(gputest.BuildEntry(gputest.GeneratePTX(1, 8, 0), 90, gputest.Stored), gputest.BuildEntry(gputest.GeneratePTX(1, 8, 1), 90, gputest.Stored))
	f.Fuzz(func(t *testing.T, base, target []byte) { checkRoundTrip(t, base, target) })
}

func BenchmarkDecode(b *testing.B) {
	cubins := [2][]byte{gputest.GenerateCubin(1, 20, 4000, 0), gputest.GenerateCubin(1, 20, 4000, 1)}
	target := gputest.BuildEntry(cubins[1], 80, gputest.Zstd)
	for name, base := range map[string][]byte{"update": gputest.BuildFatbin(gputest.BuildEntry(cubins[0], 80, gputest.Zstd)), "first_pull": nil} {
		b.Run(name, func(b *testing.B) {
			stream := encodeUnit(b, base, target)
			b.SetBytes(int64(len(cubins[1])))
			for b.Loop() {
				_, _, err := decodeUnit(b.Context(), base, stream, len(target))
				require.NoError(b, err)
			}
		})
	}
}
