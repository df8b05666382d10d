package delta_test

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/gpu/gputest"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// windowCase is a window with its inputs.
type windowCase struct {
	delta.Window
	base, target []byte
}

func newWindowCase(target []byte, bases ...[]byte) windowCase {
	c := windowCase{Window: delta.Window{TargetSize: len(target), End: len(target)}, target: target}
	for _, base := range bases {
		c.BaseSizes = append(c.BaseSizes, len(base))
	}

	offsets, size := c.ListBaseOffsets()
	c.base = make([]byte, size)
	for index, base := range bases {
		copy(c.base[offsets[index]:], base)
	}
	return c
}

func (c windowCase) encode(t testing.TB, unitTime time.Duration, level delta.Level) []byte {
	encoded, err := delta.EncodeWindow(t.Context(), c.Window, c.base, c.target, delta.UnitPolicy{MinTime: unitTime, SelectLevel: func(delta.Unit) delta.Level { return level }})
	require.NoError(t, err)
	return encoded
}

func (c windowCase) decode(t testing.TB, encoded []byte, workerCount int) ([]byte, error) {
	var output bytes.Buffer
	decoder, err := delta.NewWindowDecoder(c.Window, bufio.NewReader(bytes.NewReader(encoded)), len(encoded))
	if err == nil {
		err = decoder.Decode(t.Context(), &output, c.base, workerCount)
	}
	return output.Bytes(), err
}

func (c windowCase) requireDecodes(t testing.TB, encoded []byte) {
	for _, workerCount := range []int{1, 3} {
		actual, err := c.decode(t, encoded, workerCount)
		require.NoError(t, err)
		require.True(t, bytes.Equal(c.target[c.Start:c.End], actual), "output with %d workers differs", workerCount)
	}
}

func TestAnyWindowRoundTrips(t *testing.T) {
	t.Parallel()
	amd64, arm64 := readPair(t, "amd64"), readPair(t, "arm64")
	files := rapid.SampledFrom([][]byte{amd64.base, amd64.target, arm64.base, arm64.target, generateText(1, 50)})
	rapid.Check(t, func(draws *rapid.T) {
		c := newWindowCase(files.Draw(draws, "target"), rapid.SliceOfN(files, 0, delta.MaxBaseFileCount).Draw(draws, "bases")...)
		c.Start = rapid.IntRange(0, c.End-1).Draw(draws, "start")
		c.End -= rapid.IntRange(0, c.End-c.Start-1).Draw(draws, "omitted")
		c.requireDecodes(t, c.encode(t, time.Nanosecond, delta.Level(rapid.IntRange(0, int(delta.LevelSparse)).Draw(draws, "level"))))
	})
}

func TestSecondBaseHasItsOwnAddresses(t *testing.T) {
	t.Parallel()
	amd64, unrelated := readPair(t, "amd64"), readPair(t, "arm64").base
	expectedSize := len(encodePairs(t, delta.LevelBest, amd64))
	for _, bases := range [][][]byte{{amd64.base}, {unrelated, amd64.base}} {
		c := newWindowCase(amd64.target, bases...)
		encoded := c.encode(t, time.Hour, delta.LevelBest)
		c.requireDecodes(t, encoded)
		require.Less(t, len(encoded), expectedSize*5/4, "%d bases", len(bases))
	}
}

func TestAWindowBetweenGPUUnitsOmitsTheAddressMap(t *testing.T) {
	t.Parallel()
	const sectionSize = 8 << 20
	code, fatbin := archivetest.GenerateNoise(1, 100_000), gputest.Section{Name: ".nv_fatbin", Data: archivetest.GenerateNoise(2, sectionSize)}
	functions := slices.SortedFunc(slices.Chunk(code, 100), bytes.Compare)
	c := newWindowCase(gputest.BuildELF(gputest.Section{Name: ".text", Data: slices.Concat(functions...)}, fatbin), gputest.BuildELF(gputest.Section{Name: ".text", Data: code}, fatbin))
	for _, bounds := range [][2]int{{sectionSize / 2, sectionSize/2 + 100_000}, {c.TargetSize - 400, c.TargetSize}} {
		c.Start, c.End = bounds[0], bounds[1]
		encoded := c.encode(t, time.Hour, delta.LevelBest)
		c.requireDecodes(t, encoded)
		require.Less(t, len(encoded), 100)
	}
}

func TestConcurrentUnitsNeedNoSpaceForHoles(t *testing.T) {
	t.Parallel()
	holes := make([]byte, 4<<20)
	c := newWindowCase(slices.Concat(holes, archivetest.GenerateText(1, 600<<10), holes))
	encoded := c.encode(t, time.Nanosecond, delta.LevelSparse)
	c.SpoolDirectory = testenv.CreateLoopFilesystem(t, "8M").MountPoint
	c.requireDecodes(t, encoded)
}

func TestFullDiskIsNoCorruptionOfConcurrentUnits(t *testing.T) {
	t.Parallel()
	c, encoded := newGoldenWindow(t)
	filesystem := testenv.CreateLoopFilesystem(t, "8M")
	filesystem.FillSpace()
	c.SpoolDirectory = filesystem.MountPoint
	_, err := c.decode(t, encoded, 2)
	require.ErrorIs(t, err, scratch.ErrTemporaryFile)
}

// newGoldenWindow has two bases and several units.
func newGoldenWindow(t testing.TB) (windowCase, []byte) {
	amd64, text := readPair(t, "amd64"), archivetest.GenerateText(1, 600<<10)
	edited := slices.Clone(text)
	for offset := 0; offset < len(edited); offset += 5000 {
		edited[offset]++
	}

	c := newWindowCase(slices.Concat(amd64.target, edited), amd64.base, text)
	return c, archivetest.ReadGolden(t, "window.golden", func() []byte { return c.encode(t, time.Nanosecond, delta.LevelDefault) })
}

func TestGoldenWindowDecodes(t *testing.T) {
	t.Parallel()
	c, encoded := newGoldenWindow(t)
	c.requireDecodes(t, encoded)

	decoder, err := delta.NewWindowDecoder(c.Window, bufio.NewReader(bytes.NewReader(encoded)), len(encoded))
	require.NoError(t, err)
	require.Greater(t, decoder.CountUnits(), 1)
	require.Equal(t, 1, decoder.CountWorkers(0))
}

func FuzzDecodeWindow(f *testing.F) {
	c, encoded := newGoldenWindow(f)
	f.Add(encoded, false)
	f.Add(encoded[:len(encoded)/2], true)
	f.Fuzz(func(t *testing.T, data []byte, isConcurrent bool) {
		workerCount := map[bool]int{false: 1, true: 2}[isConcurrent]
		if actual, err := c.decode(t, data, workerCount); err != nil {
			require.NotContains(t, err.Error(), "panic")
		} else {
			require.Len(t, actual, len(c.target))
		}
	})
}
