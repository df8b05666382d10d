package recipe

import (
	"cmp"
	"path"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/gpu"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// minHashLength is the length from which a run of hexadecimal digits in a name is taken for a hash.
const minHashLength = 7

// file is a missing content of the target, at its first path.
type file struct {
	*manifest.Entry
	// fileType is the result of getFileType. Bundles list files by type, and then by path.
	fileType string
	// base is the content to encode the file against, or zero.
	base object.Info
	// isBaseUnique means that the path of the file identifies base and no other content.
	isBaseUnique bool
	// isBaseStale means that only a less similar image has the path, so a file of the most similar one may be newer.
	isBaseStale bool
	// isBaseWeak means that neither path nor samples suggest that base predicts most of the file.
	isBaseWeak bool
	// isBaseDissimilar means that only the name suggested the base, and that the sketches are unrelated.
	isBaseDissimilar bool
	// isPredicted means that size and samples suggest that base has nearly all content of the file, and no other.
	isPredicted bool
	// newSize estimates from samples how many bytes of the file its first base lacks.
	newSize int64
	// regions covers the file if findMovedContent found content of it outside its first base.
	regions []region
	// fixedPieces covers the file if selectModelBases found a base for its weights, or selectTarMembers found its members.
	fixedPieces []piece
	// gpuUnits is set if the file has GPU code that bundle.CodecGPU should encode.
	gpuUnits []gpu.Unit
	// nameMatches lists the base files that its name matches equally well.
	nameMatches sizeIndex
}

// sizeIndex lists distinct contents in order of size.
type sizeIndex []object.Info

func compareBySize(left, right object.Info) int {
	return cmp.Or(cmp.Compare(left.Size, right.Size), left.Digest.Compare(right.Digest))
}

// newSizeIndex takes ownership of objects.
func newSizeIndex(objects []object.Info) sizeIndex {
	slices.SortFunc(objects, compareBySize)
	return slices.Compact(objects)
}

// findNearest returns the content with the given zero-based rank of distance from size, or zero.
func (s sizeIndex) findNearest(size int64, rank int) (nearest object.Info) {
	if rank >= len(s) {
		return nearest
	}
	above, _ := slices.BinarySearchFunc(s, object.Info{Size: size}, compareBySize)
	below := above - 1
	for range rank + 1 {
		if below < 0 || (above < len(s) && s[above].Size-size <= size-s[below].Size) {
			nearest, above = s[above], above+1
		} else {
			nearest, below = s[below], below-1
		}
	}
	return nearest
}

// indexByKey groups entries by the key of their path. It retains only the keys of files.
func indexByKey(files []*file, entries []*manifest.Entry, computeKey func(path string) string) map[string]sizeIndex {
	indexes := map[string]sizeIndex{}
	for _, current := range files {
		indexes[computeKey(current.Path)] = nil
	}
	for _, entry := range entries {
		key := computeKey(entry.Path)
		if objects, found := indexes[key]; found {
			indexes[key] = append(objects, entry.Object())
		}
	}
	for key, objects := range indexes {
		indexes[key] = newSizeIndex(objects)
	}
	return indexes
}

// matchPaths gives each file the content at its path in the first base that has one, and returns the others.
func matchPaths(files []*file, bases []*manifest.Manifest) []*file {
	return slices.DeleteFunc(slices.Clone(files), func(current *file) bool {
		for index, base := range bases {
			if entry := base.FindEntry(current.Path); entry != nil && entry.HasObject() {
				current.base, current.isBaseUnique, current.isBaseStale = entry.Object(), true, index > 0
				return true
			}
		}
		return false
	})
}

// nameKeys lists the relations between an old and a new path, from the most specific.
var nameKeys = [...]func(string) string{
	func(name string) string { return removeVersions(path.Dir(name)) + "/" + path.Base(name) },
	removeVersions,
	func(name string) string { return path.Base(path.Dir(name)) + "/" + path.Base(name) },
	func(name string) string { return removeVersions(path.Base(name)) },
}

// matchNames gives each file the content of the closest size among the entries with the most similar path.
func matchNames(files []*file, entries []*manifest.Entry) {
	const leastSpecific = len(nameKeys) - 1
	isName := map[string]bool{}
	for _, current := range files {
		isName[nameKeys[leastSpecific](current.Path)] = true
	}
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *manifest.Entry) bool { return !isName[nameKeys[leastSpecific](entry.Path)] })
	files = slices.Clone(files)
	for index, computeKey := range nameKeys {
		indexes := indexByKey(files, entries, computeKey)
		files = slices.DeleteFunc(files, func(current *file) bool {
			current.nameMatches = indexes[computeKey(current.Path)]
			current.base = current.nameMatches.findNearest(current.Size, 0)
			current.isBaseUnique = len(current.nameMatches) == 1 && index < leastSpecific
			return len(current.nameMatches) > 0
		})
	}
}

// removeVersions removes the digits, dots and hexadecimal hashes from name.
func removeVersions(name string) string {
	result := make([]byte, 0, len(name))
	// The current run of hexadecimal digits has runLength bytes in name, and starts at runStart in result.
	runStart, runLength := 0, 0
	for _, character := range []byte(name) {
		isDigit := character >= '0' && character <= '9'
		if !isDigit && character != '.' {
			result = append(result, character)
		}
		if !isDigit && (character < 'a' || character > 'f') {
			runStart, runLength = len(result), 0
		} else if runLength++; runLength >= minHashLength {
			result = result[:runStart]
		}
	}
	return string(result)
}
