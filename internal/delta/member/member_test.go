package member

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

func encodeArchive(t testing.TB, base, target Archive) (payload, table []byte) {
	t.Helper()
	files, table, err := Align(t.Context(), base, target)
	require.NoError(t, err)
	stream := delta.NewEncoder(delta.LevelSparse)
	for _, file := range files {
		require.NoError(t, stream.Encode(t.Context(), file))
	}
	return stream.Finish(), table
}

func decodeArchive(t testing.TB, base, payload, table []byte, size int) ([]byte, error) {
	stream, err := delta.NewDecoder(bytes.NewReader(payload))
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = Decode(t.Context(), stream, &output, base, size, table, "")
	return output.Bytes(), err
}

// measureRoundTrip returns the size of the update.
func measureRoundTrip(t testing.TB, base, target Archive) int {
	t.Helper()
	payload, table := encodeArchive(t, base, target)
	actual, err := decodeArchive(t, base.Content, payload, table, len(target.Content))
	require.NoError(t, err)
	require.True(t, bytes.Equal(target.Content, actual), "decoded archive differs")
	return len(payload) + len(table)
}

// storeSparsely returns file as a filesystem with blocks of 1 KiB stores it.
func storeSparsely(file []byte) (blocks []byte) {
	for block := range slices.Chunk(append(slices.Clone(file), make([]byte, -len(file)&(minBlockSize-1))...), minBlockSize) {
		if [minBlockSize]byte(block) != [minBlockSize]byte{} {
			blocks = append(blocks, block...)
		}
	}
	return blocks
}

func TestMembersCostAboutAsMuchAsFiles(t *testing.T) {
	t.Parallel()
	text := archivetest.GenerateText(1, 3*minBlockSize)
	for name, build := range map[string]func(files ...[]byte) Archive{
		"tar": func(files ...[]byte) Archive { return Archive{Content: archivetest.BuildTar(t, files...)} },
		"holes": func(files ...[]byte) (archive Archive) {
			for _, file := range files {
				archive.Content = append(archive.Content, storeSparsely(file)...)
			}
			return archive
		},
		"separators": func(files ...[]byte) (archive Archive) {
			for block := range slices.Chunk(slices.Concat(files...), 8<<10) {
				archive.Separators = append(archive.Separators, Extent{len(archive.Content), len(archive.Content) + 6})
				archive.Content = append(append(archive.Content, "frame:"...), block...)
			}
			return archive
		},
	} {
		var bases, targets [][]byte
		var fileCost int
		for _, architecture := range []string{"amd64", "arm64"} {
			base, target := archivetest.ReadExecutable(t, architecture+".base"), archivetest.ReadExecutable(t, architecture+".target")
			bases, targets, fileCost = append(bases, base), append(targets, target), fileCost+measureRoundTrip(t, Archive{Content: base}, Archive{Content: target})
		}
		base, target := build(text, bases[0], bases[1]), build(text, targets[1], text, targets[0])
		require.Len(t, pairMembers(base, target), 2, name)
		require.Less(t, measureRoundTrip(t, base, target), fileCost+fileCost/20+200, name)
	}
}

func TestHolesAreLocated(t *testing.T) {
	t.Parallel()
	file := archivetest.ReadExecutable(t, "amd64.base")
	stored := storeSparsely(file)
	require.Less(t, len(stored), len(file))
	members := Archive{Content: slices.Concat(make([]byte, minBlockSize), stored, stored)}.findMembers()
	require.Len(t, members, 2)
	require.Equal(t, len(file), members[0].measureSize())
}

func TestUnchangedAndUnrelatedMembersStayInTheRemainder(t *testing.T) {
	t.Parallel()
	unchanged, unrelated := archivetest.ReadExecutable(t, "arm64.base"), archivetest.ReadExecutable(t, "amd64.base")
	require.Empty(t, pairMembers(Archive{Content: archivetest.BuildTar(t, unchanged)}, Archive{Content: archivetest.BuildTar(t, unrelated, unchanged)}))
}

func TestKernelOfAMD64IsNoMember(t *testing.T) {
	t.Parallel()
	const firstAddressOffset = 64 + 16
	file := archivetest.ReadExecutable(t, "amd64.base")
	binary.LittleEndian.PutUint64(file[firstAddressOffset:], 0xffffffff81000000)
	require.Empty(t, Archive{Content: archivetest.BuildTar(t, file)}.findMembers())
}

// buildKernel returns an image with the code of a test program.
func buildKernel(t testing.TB, version string) []byte {
	file, err := elf.NewFile(bytes.NewReader(archivetest.ReadExecutable(t, "arm64."+version)))
	require.NoError(t, err)
	code, err := file.Section(".text").Data()
	require.NoError(t, err)
	image := slices.Concat(make([]byte, 56), []byte("ARM\x64\x00\x00\x00\x00"), code, make([]byte, 2*kernelPageSize))
	return binary.LittleEndian.AppendUint64(image[:len(image)&^7], 0xffff8000_80001000)
}

func TestKernelImageGetsTheModelOfInstructions(t *testing.T) {
	t.Parallel()
	base, target := buildKernel(t, "base"), buildKernel(t, "target")
	require.EqualValues(t, 0x80000000, guessKernelAddress(target))
	measureRoundTrip(t, Archive{Content: base}, Archive{Content: target})
	asCode, _ := encodeArchive(t, Archive{Content: base}, Archive{Content: target})
	base[56], target[56] = 0, 0
	asData, _ := encodeArchive(t, Archive{Content: base}, Archive{Content: target})
	require.Less(t, len(asCode), len(asData)*9/10)
}

func TestTableCannotExceedTheArchives(t *testing.T) {
	t.Parallel()
	valid := member{parts: []part{{0, Extent{10, 100}}}}
	for name, pairs := range map[string][]pair{
		"base beyond its end":    {{member{parts: []part{{0, Extent{10, 101}}}}, valid}},
		"target beyond its end":  {{valid, member{parts: []part{{0, Extent{10, 101}}}}}},
		"overlapping targets":    {{valid, valid}, {valid, valid}},
		"overlapping repeats":    {{valid, member{parts: []part{{0, Extent{10, 20}}}, repeatCount: 2, stride: 9}}},
		"repeats beyond the end": {{member{parts: []part{{0, Extent{10, 20}}}, repeatCount: 9, stride: 9}, valid}},
		"large hole":             {{valid, member{parts: []part{{2 << 20, Extent{10, 100}}}}}},
	} {
		_, err := decodeTable(encodeTable(pairs), 100, 100)
		require.Error(t, err, name)
	}
}

func FuzzDecode(f *testing.F) {
	base, target := storeSparsely(archivetest.BuildPackage(f, "base", nil)), storeSparsely(archivetest.BuildPackage(f, "target", nil))
	payload, table := encodeArchive(f, Archive{Content: base}, Archive{Content: target})
	f.Add(payload, table)
	f.Fuzz(func(t *testing.T, payload, table []byte) {
		output, err := decodeArchive(t, base, payload, table, len(target))
		if require.LessOrEqual(t, len(output), len(target)); err == nil {
			require.Len(t, output, len(target))
		}
	})
}

func FuzzAlign(f *testing.F) {
	file := storeSparsely(archivetest.ReadExecutable(f, "amd64.base"))
	f.Add(uint16(40), []byte{1})
	f.Add(uint16(len(file)-600), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, offset uint16, edit []byte) {
		edited := slices.Clone(file)
		copy(edited[int(offset)%len(file):], edit)
		base, target := Archive{Content: append([]byte{0}, file...)}, Archive{Content: append([]byte{0}, edited...)}
		measureRoundTrip(t, base, target)
		measureRoundTrip(t, target, base)
	})
}
