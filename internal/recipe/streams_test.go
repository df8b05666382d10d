package recipe_test

import (
	"archive/zip"
	"compress/gzip"
	"compress/zlib"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/gpu/gputest"
	"github.com/wisp-registry/wisp/internal/object"
)

func planUpdate(t *testing.T, target, base fileContents) []bundle.Spec {
	registry := &object.MemoryStore{}
	return buildRecipe(t, registry, target.storeImage(t, registry), base.storeImage(t, registry)).Bundles
}

func measureUpdate(t *testing.T, target, base fileContents) int {
	registry := &object.MemoryStore{}
	return measureDownload(t, buildRecipe(t, registry, target.storeImage(t, registry), base.storeImage(t, registry)), registry)
}

func TestReorderedMembersOfLargeArchiveAreNotSent(t *testing.T) {
	t.Parallel()
	var members [][]byte
	for seed := range byte(24) {
		members = append(members, append(archivetest.GenerateNoise(seed, 100_000), make([]byte, 4<<20)...))
	}
	base := archivetest.BuildZip(t, zip.Deflate, members...)
	slices.Reverse(members)
	require.Less(t, measureUpdate(t, fileContents{"a.zip": archivetest.BuildZip(t, zip.Deflate, members...)}, fileContents{"a.zip": base}), 10_000)
}

func TestChangedStreamInLargeFileIsExpanded(t *testing.T) {
	t.Parallel()
	text, noise := archivetest.GenerateText(1, 4<<20), archivetest.GenerateNoise(1, 33<<20)
	buildFile := func(plain []byte) fileContents {
		return fileContents{"firmware": slices.Concat(noise[1<<20:], archivetest.BuildGzip(t, plain), noise[:1<<20])}
	}
	require.Less(t, measureUpdate(t, buildFile(editContent(text)), buildFile(text)), 10_000)
}

func TestCompressedSectionsAfterGPUCodeAreExpanded(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 1<<20)
	buildFile := func(version int, names []byte) fileContents {
		file := gputest.BuildELF(
			gputest.Section{Name: ".nv_fatbin", Data: gputest.GenerateFatbins(2000, version)},
			gputest.Section{Name: ".debug_str", Data: archivetest.Compress(t, zlib.NewWriterLevel, 6, names)})
		const sectionHeaderSize, flagsOffset = 64, 8 // The file ends with the headers of .debug_str and .shstrtab.
		binary.LittleEndian.PutUint64(file[len(file)-2*sectionHeaderSize+flagsOffset:], uint64(elf.SHF_COMPRESSED))
		return fileContents{"libkernels.so": file}
	}
	kernelCost := measureUpdate(t, buildFile(1, text), buildFile(0, text))
	require.Less(t, measureUpdate(t, buildFile(1, editContent(text)), buildFile(0, text)), kernelCost+2000)
}

func TestBundleOfWellCompressedFilesFitsTheExpansionBudget(t *testing.T) {
	t.Parallel()
	const plainSize = 16 << 20
	shared, base, target := archivetest.BuildGzip(t, make([]byte, plainSize)), fileContents{}, fileContents{}
	for index := range 12 {
		name := fmt.Sprint("map-", index, ".gz")
		base[name] = slices.Concat(shared, archivetest.BuildGzip(t, []byte(name)))
		target[name] = slices.Concat(shared, archivetest.BuildGzip(t, []byte("edited "+name)))
	}
	for _, spec := range planUpdate(t, target, base) {
		require.Less(t, len(spec.Items)*plainSize, bundle.MaxExpandedSize)
	}
}

func TestChangedStreamFindsItsBaseAfterARemovedOne(t *testing.T) {
	t.Parallel()
	text, noise := archivetest.GenerateText(1, 4<<20), archivetest.GenerateNoise(1, 33<<20)
	base := fileContents{"firmware": slices.Concat(noise, archivetest.BuildGzip(t, archivetest.GenerateText(2, 3<<20), text))}
	for name, edited := range map[string][]byte{"start": append([]byte("edit"), text...), "end": slices.Concat(text, text[:300_000])} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Less(t, measureUpdate(t, fileContents{"firmware": slices.Concat(noise, archivetest.BuildGzip(t, edited))}, base), 100_000)
		})
	}
}

func TestResizedStreamIsNotPairedWithAnotherOfItsSize(t *testing.T) {
	t.Parallel()
	text, noise := archivetest.GenerateText(1, 4<<20), archivetest.GenerateNoise(1, 33<<20)
	other := archivetest.BuildGzip(t, archivetest.GenerateText(2, 4<<20-400_000))
	buildFile := func(plain []byte) fileContents {
		return fileContents{"firmware": slices.Concat(other, noise, archivetest.BuildGzip(t, plain))}
	}
	require.Less(t, measureUpdate(t, buildFile(append([]byte("edit"), text[:len(text)-400_000]...)), buildFile(text)), 100_000)
}

// measureStreamUpdate returns the cost of replacing one stream of a large file, in which another stream has the size of target.
func measureStreamUpdate(t *testing.T, target, base []byte) int {
	prefix := slices.Concat(archivetest.BuildGzip(t, archivetest.GenerateText(2, len(target))), archivetest.GenerateNoise(1, 33<<20))
	buildFile := func(plain []byte) fileContents {
		return fileContents{"firmware": slices.Concat(prefix, archivetest.BuildGzip(t, plain))}
	}
	return measureUpdate(t, buildFile(target), buildFile(base))
}

func TestStreamWithAnotherStartFindsItsBase(t *testing.T) {
	t.Parallel()
	const startSize = 1_100_000
	text := archivetest.GenerateText(1, 2<<20)
	for name, target := range map[string][]byte{"removed": text[startSize:], "added": append(make([]byte, startSize), text...)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Less(t, measureStreamUpdate(t, target, text), 100_000)
		})
	}
}

func TestShortSuffixOfAStreamFindsItsBase(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 4<<20)
	require.Less(t, measureStreamUpdate(t, text[len(text)-300_000:], text), 50_000)
}

func TestBaseRangeFollowsContentThatMovedWithinALongStream(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 1<<20)
	base := fileContents{"map.zip": archivetest.BuildZip(t, zip.Deflate, slices.Concat(archivetest.GenerateText(2, 8<<20), make([]byte, 72<<20), text))}
	require.Less(t, measureUpdate(t, fileContents{"map.zip": archivetest.BuildZip(t, zip.Deflate, slices.Concat(text, make([]byte, 1<<20)))}, base), 50_000)
}

func TestStreamThatLosesItsLongMiddleIsNotSentAgain(t *testing.T) {
	t.Parallel()
	start, end := archivetest.GenerateText(1, 6<<20), archivetest.GenerateText(2, 1<<20)
	base := archivetest.Compress(t, gzip.NewWriterLevel, gzip.BestSpeed, slices.Concat(start, make([]byte, 66<<20), end))
	target := archivetest.BuildGzip(t, slices.Concat(start, end))
	require.Less(t, measureUpdate(t, fileContents{"map.gz": target}, fileContents{"map.gz": base}), 100_000)
}
