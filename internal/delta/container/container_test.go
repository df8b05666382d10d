package container

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"compress/zlib"
	"context"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

const testMaxSize = 1 << 20

var (
	oldText    = archivetest.GenerateText(1, 3000)
	newText    = slices.Concat(oldText[:100], []byte("inserted"), oldText[100:])
	sharedText = archivetest.GenerateText(2, 1000)
)

func newInput(file []byte) Input { return Input{File: bytes.NewReader(file), Length: int64(len(file))} }

// requireDecodes checks that a decoder, which has no index and knows the exact expanded sizes, yields expected.
func requireDecodes(t testing.TB, expansion *Expansion, base Input, expected []byte) {
	t.Helper()
	base.Index = nil
	expandedBase, err := new(Buffers).ExpandBase(base, expansion.Record, len(expansion.Base))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expansion.Base, expandedBase), "expanded base differs")
	actual, err := Buffers{Base: base, ExpandedBaseSize: len(expansion.Base)}.Rebuild(t.Context(), expansion.Target, expansion.Record, len(expected), len(expansion.Target))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "rebuilt target differs")
}

func expandFiles(t testing.TB, base, target []byte) *Expansion {
	t.Helper()
	expansion, err := Expand(t.Context(), newInput(base), newInput(target), Options{MaxSize: testMaxSize, IsExtended: true})
	require.NoError(t, err)
	if expansion != nil {
		require.LessOrEqual(t, max(len(expansion.Base), len(expansion.Target)), testMaxSize)
		requireDecodes(t, expansion, newInput(base), target)
	}
	return expansion
}

// buildWheel returns a zip file whose local headers have the checksums and sizes.
func buildWheel(t testing.TB, modifiedDate uint16, members ...[]byte) []byte {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for index, member := range members {
		stream := archivetest.Compress(t, flate.NewWriter, 6, member)
		writer, err := archive.CreateRaw(&zip.FileHeader{
			Name: fmt.Sprint("member-", index), Method: zip.Deflate, ModifiedDate: modifiedDate, //nolint:staticcheck // CreateRaw ignores Modified.
			CRC32: crc32.ChecksumIEEE(member), CompressedSize64: uint64(len(stream)), UncompressedSize64: uint64(len(member)),
		})
		require.NoError(t, err)
		_, err = writer.Write(stream)
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return output.Bytes()
}

// buildELF returns a file whose section 1 is the compressed debugInfo, and whose section 2 is sharedText.
func buildELF(t testing.TB, debugInfo []byte) (file []byte) {
	compressed := archivetest.Compress(t, zlib.NewWriterLevel, 1, debugInfo)
	size := uint64(24 + len(compressed))
	header := elf.Header64{Version: 1, Shoff: elfHeaderSize + size + uint64(len(sharedText)), Shentsize: elfSectionHeaderSize, Shnum: 3}
	copy(header.Ident[:], elfSignature+"\x01")
	sections := []elf.Section64{
		{}, {Type: 1, Flags: elfCompressedFlag, Off: elfHeaderSize, Size: size}, {Type: 1, Off: elfHeaderSize + size, Size: uint64(len(sharedText))},
	}
	for _, part := range []any{header, elf.Chdr64{Type: 1, Size: uint64(len(debugInfo))}, compressed, sharedText, sections} {
		var err error
		file, err = binary.Append(file, binary.LittleEndian, part)
		require.NoError(t, err)
	}
	return file
}

// buildNested returns a file with every framing, at depths 1 to 3.
func buildNested(t testing.TB, text []byte) []byte {
	jar := archivetest.BuildZip(t, zip.Deflate, sharedText, buildELF(t, text), text)
	return buildWheel(t, 1, jar, archivetest.BuildGzip(t, text, text))
}

func TestExposesChangedStreams(t *testing.T) {
	t.Parallel()
	for name, build := range map[string]func(text []byte) []byte{
		"gzip members": func(text []byte) []byte { return archivetest.BuildGzip(t, sharedText, text) },
		"jar":          func(text []byte) []byte { return archivetest.BuildZip(t, zip.Deflate, text, sharedText) },
		"wheel":        func(text []byte) []byte { return buildWheel(t, 1, sharedText, text) },
		"stored wheel": func(text []byte) []byte {
			return archivetest.BuildZip(t, zip.Store, buildWheel(t, 1, sharedText, text))
		},
		"wheel in a tarball": func(text []byte) []byte {
			return archivetest.BuildGzip(t, append(make([]byte, 512), buildWheel(t, 1, sharedText, text)...))
		},
	} {
		expansion := expandFiles(t, build(oldText), build(newText))
		require.True(t, bytes.Contains(expansion.Base, oldText) && bytes.Contains(expansion.Target, newText), name)
		require.False(t, bytes.Contains(expansion.Target, sharedText), "%s: an unchanged stream was expanded", name)
		require.Positive(t, expansion.DecodeTime, name)
		require.True(t, bytes.Contains(expandFiles(t, nil, build(newText)).Target, sharedText), name)
	}
}

func TestMasksZipMetadata(t *testing.T) {
	t.Parallel()
	unchanged := slices.Repeat([][]byte{sharedText}, 50)
	expansion := expandFiles(t, buildWheel(t, 1, append([][]byte{oldText}, unchanged...)...), buildWheel(t, 2, append([][]byte{newText}, unchanged...)...))
	_, expected, _ := bytes.Cut(expansion.Base[:len(expansion.Base)-zipEndSize], oldText)
	_, actual, isFound := bytes.Cut(expansion.Target[:len(expansion.Target)-zipEndSize], newText)
	require.True(t, isFound)
	require.Equal(t, expected, actual, "times, offsets, sizes and checksums after the changed member")
}

func TestExpandedELFIsValid(t *testing.T) {
	t.Parallel()
	file, err := elf.NewFile(bytes.NewReader(expandFiles(t, buildELF(t, oldText), buildELF(t, newText)).Target))
	require.NoError(t, err)
	for index, expected := range [][]byte{newText, sharedText} {
		section := file.Sections[index+1]
		require.Zero(t, section.Flags)
		actual, err := section.Data()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestKeepsWrongChecksumAndTruncatedStream(t *testing.T) {
	t.Parallel()
	file := archivetest.BuildGzip(t, archivetest.GenerateText(3, 300_000))
	file[len(file)-6]++
	require.NotNil(t, expandFiles(t, nil, file))
	require.NotNil(t, expandFiles(t, nil, file[:len(file)-1000]))
}

func TestLeavesBombsAndOtherDataUnexpanded(t *testing.T) {
	t.Parallel()
	bomb := archivetest.BuildGzip(t, make([]byte, 8*testMaxSize))
	for _, file := range [][]byte{nil, oldText, archivetest.GenerateNoise(1, testMaxSize), bomb} {
		require.Nil(t, expandFiles(t, nil, file))
	}
	expansion := expandFiles(t, nil, append(bomb, archivetest.BuildGzip(t, newText)...))
	require.True(t, bytes.HasPrefix(expansion.Target, bomb) && bytes.Contains(expansion.Target, newText))
}

func TestDecodersRejectOversizedAndUnknownInput(t *testing.T) {
	t.Parallel()
	base, target := buildNested(t, oldText), buildNested(t, newText)
	expansion := expandFiles(t, base, target)
	_, err := new(Buffers).ExpandBase(newInput(base), expansion.Record, len(expansion.Base)-1)
	require.ErrorContains(t, err, "size limit")
	_, err = new(Buffers).Rebuild(t.Context(), expansion.Target, expansion.Record, len(target)-1, testMaxSize)
	require.ErrorContains(t, err, "expected size")
	_, err = new(Buffers).ExpandBase(newInput(base), []byte{FormatVersion + 1}, testMaxSize)
	require.ErrorContains(t, err, "version")
}

// expandPieces splits target and checks that each piece decodes by itself.
func expandPieces(t *testing.T, base, target []byte, limit int) (pieces []Piece, expansions []*Expansion) {
	baseInput, targetInput := newInput(base), newInput(target)
	for _, input := range []*Input{&baseInput, &targetInput} {
		var err error
		input.Index, err = BuildIndex(t.Context(), input.File, input.Length, t.TempDir())
		require.NoError(t, err)
	}
	pieces = Split(baseInput.Index, targetInput.Index, int64(limit), int64(2*limit))
	for _, piece := range pieces {
		baseInput.Offset, baseInput.Length, targetInput.Offset, targetInput.Length = piece.BaseOffset, piece.BaseLength, piece.TargetOffset, piece.TargetLength
		expansion, err := Expand(t.Context(), baseInput, targetInput, Options{MaxSize: 2 * limit, IsExtended: true})
		require.NoError(t, err)
		if expansion != nil {
			requireDecodes(t, expansion, baseInput, target[:piece.TargetLength])
		}
		target, expansions = target[piece.TargetLength:], append(expansions, expansion)
	}
	require.Empty(t, target)
	return pieces, expansions
}

func TestSplitsWithinAndBetweenStreams(t *testing.T) {
	t.Parallel()
	const limit = 400_000
	var oldMembers, newMembers [][]byte
	for member := range slices.Chunk(archivetest.GenerateText(4, 2_000_000), 20_000) {
		oldMembers, newMembers = append(oldMembers, member[5:]), append(newMembers, member)
	}
	for _, build := range []func(members [][]byte) []byte{
		func(members [][]byte) []byte { return archivetest.BuildGzip(t, slices.Concat(members...)) },
		func(members [][]byte) []byte { return buildWheel(t, 1, members...) },
	} {
		_, expansions := expandPieces(t, build(oldMembers), build(newMembers), limit)
		expandedSize := 0
		for _, expansion := range expansions {
			require.LessOrEqual(t, len(expansion.Target), limit)
			// At most one of the two samples contains an edit.
			require.True(t, bytes.Contains(expansion.Base, expansion.Target[1000:2000]) || bytes.Contains(expansion.Base, expansion.Target[3000:4000]))
			expandedSize += len(expansion.Target)
		}
		require.Greater(t, expandedSize, 2_000_000)
	}
}

func TestBuildIndexReportsErrors(t *testing.T) {
	t.Parallel()
	_, err := BuildIndex(t.Context(), bytes.NewReader(oldText), int64(len(oldText)+1), t.TempDir())
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = BuildIndex(ctx, bytes.NewReader(oldText), int64(len(oldText)), t.TempDir())
	require.ErrorIs(t, err, context.Canceled)
}

// readGoldenExpansion returns the stored form of current.
func readGoldenExpansion(t *testing.T, name string, current *Expansion) *Expansion {
	readCompressed := func(suffix string, content []byte) []byte {
		stored := archivetest.ReadGolden(t, name+suffix, func() []byte { return archivetest.Compress(t, flate.NewWriter, 9, content) })
		content, err := io.ReadAll(flate.NewReader(bytes.NewReader(stored)))
		require.NoError(t, err)
		return content
	}
	return &Expansion{
		Base: readCompressed(".expanded-base", current.Base), Target: readCompressed(".expanded-target", current.Target),
		Record: readCompressed(".record", current.Record),
	}
}

func TestGoldenNestedArchive(t *testing.T) {
	t.Parallel()
	base := archivetest.ReadGolden(t, "nested.base", func() []byte { return buildNested(t, oldText) })
	target := archivetest.ReadGolden(t, "nested.target", func() []byte { return buildNested(t, newText) })
	requireDecodes(t, readGoldenExpansion(t, "nested", expandFiles(t, base, target)), newInput(base), target)
}

func FuzzExpand(f *testing.F) {
	f.Add(buildNested(f, oldText), buildNested(f, newText))
	f.Add(buildELF(f, oldText[:300]), buildELF(f, newText[:300]))
	f.Add(archivetest.BuildGzip(f, oldText[:300]), archivetest.BuildZip(f, zip.Deflate, newText[:300], oldText[:200]))
	f.Add(buildPNG(f, oldText[:300], 50), buildPNG(f, newText[:300], 64))
	f.Add(buildZstd(f, oldText[:300]), slices.Concat(buildZstd(f, newText[:300]), buildLZ4(f, oldText[:300])))
	f.Add(archivetest.BuildXZ(f, oldText[:600]), archivetest.BuildXZ(f, newText[:1200], "--block-size=600"))
	f.Add([]byte{}, buildWheel(f, 1, newText[:300], oldText[:200]))
	f.Fuzz(func(t *testing.T, base, target []byte) { expandPieces(t, base, target, 200_000) })
}

func FuzzDecode(f *testing.F) {
	for _, build := range []func(testing.TB, []byte) []byte{buildNested, buildELF, buildZstd, buildLZ4, func(t testing.TB, text []byte) []byte { return buildPNG(t, text, 50) }} {
		base, target := build(f, oldText[:300]), build(f, newText[:300])
		expansion := expandFiles(f, base, target)
		f.Add(base, uint8(0), expansion.Target, expansion.Record, len(target))
	}
	for _, files := range [][2][]byte{
		{archivetest.BuildXZ(f, oldText[:600]), archivetest.BuildXZ(f, newText[:600])},
		{archivetest.GenerateSourceMap(1000, false), archivetest.GenerateSourceMap(1000, true)},
	} {
		expansion := expandFiles(f, files[0], files[1])
		f.Add(files[0], uint8(0), expansion.Target, expansion.Record, len(files[1]))
	}
	baseImage, image := buildPNG(f, oldText[:300], 50), buildPNG(f, newText[:300], 40)
	imageExpansion := expandImageRange(f, baseImage, image)
	f.Add(baseImage, uint8(0), imageExpansion.Target, imageExpansion.Record, len(image))
	f.Fuzz(func(t *testing.T, base []byte, offset uint8, expanded, record []byte, size int) {
		const maxSize = 1 << 16
		input := Input{File: bytes.NewReader(base), Offset: int64(offset), Length: int64(len(base) - int(offset))}
		if expandedBase, err := new(Buffers).ExpandBase(input, record, maxSize); err == nil {
			require.LessOrEqual(t, len(expandedBase), maxSize)
		}
		if target, err := (Buffers{Base: input, ExpandedBaseSize: maxSize}).Rebuild(t.Context(), expanded, record, size, maxSize); err == nil {
			require.Len(t, target, size)
		}
	})
}

func TestExpandsUnchangedAbbreviations(t *testing.T) {
	t.Parallel()
	const name = ".debug_abbrev\x00"
	unchanged := buildELF(t, sharedText[:len(sharedText)/2])
	copy(unchanged[len(unchanged)-3*elfSectionHeaderSize-len(sharedText):], name)
	unchanged[elfHeaderSize-2] = 2 // Section 2 holds the section names.
	build := func(text []byte) []byte { return slices.Concat(unchanged, archivetest.BuildGzip(t, text)) }
	expansion := expandFiles(t, build(oldText), build(newText))
	require.NotNil(t, expansion)
	start, end := executable.LocateSection(expansion.Base, ".debug_abbrev")
	require.Equal(t, sharedText[:len(sharedText)/2], expansion.Base[start:end])
}
