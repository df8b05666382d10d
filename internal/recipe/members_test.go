package recipe_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// extendExecutable appends noise as a section of the arm64 test program of version.
func extendExecutable(t *testing.T, version string, noise []byte) []byte {
	const tableOffsetField, headerSize, offsetField = 0x28, 64, 24
	file := archivetest.ReadExecutable(t, "arm64."+version)
	section := file[binary.LittleEndian.Uint64(file[tableOffsetField:])+headerSize:]
	binary.LittleEndian.PutUint64(section[offsetField:], uint64(len(file)))
	binary.LittleEndian.PutUint64(section[offsetField+8:], uint64(len(noise)))
	return append(file, noise...)
}

func TestChangedExecutableInLargeArchiveStaysInOneWindow(t *testing.T) {
	t.Parallel()
	noise, registry := archivetest.GenerateNoise(1, 33<<20), &object.MemoryStore{}
	program := extendExecutable(t, "target", noise[:1<<20])
	base := fileContents{"root.tar": archivetest.BuildTar(t, noise[1<<20:], extendExecutable(t, "base", noise[:1<<20]))}.storeImage(t, registry)
	target := fileContents{"root.tar": archivetest.BuildTar(t, noise[1<<20:], program)}.storeImage(t, registry)
	findWindow := func(codecs []bundle.Codec) bundle.Item {
		update, err := recipe.Build(t.Context(), registry, target, []*manifest.Manifest{base}, nil, codecs)
		require.NoError(t, err)
		return update.Bundles[0].RemoveCopies().Items[0]
	}

	window := findWindow(bundle.SupportedCodecs())
	require.Greater(t, min(window.Target.Length, window.Base.Size()), int64(len(program)-10_000))
	require.Less(t, window.Target.Length, int64(2*len(program)))
	codecsOfRelease3 := slices.DeleteFunc(bundle.SupportedCodecs(), func(codec bundle.Codec) bool { return codec == bundle.CodecArchive })
	require.Less(t, findWindow(codecsOfRelease3).Target.Length, int64(len(program)/4))
}

func TestXZPackageCostsAboutAsMuchAsItsFiles(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 50_000)
	buildPackage := func(version string) fileContents {
		return fileContents{"a.tar.xz": archivetest.BuildXZ(t, archivetest.BuildPackage(t, version, text))}
	}
	buildFiles := func(version string) fileContents {
		return fileContents{"a": archivetest.ReadExecutable(t, "arm64."+version)}
	}
	require.Less(t, measureUpdate(t, buildPackage("target"), buildPackage("base")), measureUpdate(t, buildFiles("target"), buildFiles("base"))+300)
}

func TestRenumberedNamesOfASourceMapAreNotSent(t *testing.T) {
	t.Parallel()
	base, target := archivetest.GenerateSourceMap(10_000, false), archivetest.GenerateSourceMap(10_000, true)
	require.Less(t, measureUpdate(t, fileContents{"a.js.map": target}, fileContents{"a.js.map": base}), 1000)
}
