package workload

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

const (
	extentSize = 64 << 10
	// gzipExtentSize is small, because no codec compresses new hexadecimal text to exactly its entropy.
	gzipExtentSize = 8 << 10
	// renamedPrefix starts a name that is new in each build, so only the content identifies that file's base.
	renamedPrefix = "renamed-"
)

// editFiles changes the files that need deltas, or creates them in a first build. Each keeps more than a
// download window of its content, so sending one of them whole exceeds the allowance of a fault.
func (i image) editFiles(random *rand.Rand) {
	names := slices.Collect(maps.Keys(i))
	nameIndex := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, renamedPrefix) })
	if nameIndex < 0 {
		i["database"] = file{extents: drawExtents(random, 64, extentSize)}
		i[renamedPrefix] = file{extents: drawExtents(random, 24, extentSize)}
		i["map.gz"] = file{extents: drawExtents(random, 160, gzipExtentSize), isGzip: true}
		return // The registry does not look for shared content within a site's first image.
	}
	i["database"] = i["database"].replaceExtents(random, drawExtents(random, 24, extentSize))
	i["map.gz"] = i["map.gz"].replaceExtents(random, drawExtents(random, 2, gzipExtentSize))

	added := drawExtents(random, 2, extentSize)
	i[renamedPrefix+strconv.FormatUint(added[0].seed, 36)] = i[names[nameIndex]].replaceExtents(random, added)
	delete(i, names[nameIndex])

	i["original"] = file{extents: drawExtents(random, 22, extentSize)}
	i["variant"] = i["original"].replaceExtents(random, drawExtents(random, 1, extentSize))
}

// replaceExtents returns a copy of f that lacks len(added) random extents, and has added at random offsets.
func (f file) replaceExtents(random *rand.Rand, added []extent) file {
	f.extents = slices.Clone(f.extents)
	for range added {
		index := random.IntN(len(f.extents))
		f.extents = slices.Delete(f.extents, index, index+1)
	}
	for _, part := range added {
		f.extents = slices.Insert(f.extents, random.IntN(len(f.extents)+1), part)
	}
	return f
}
