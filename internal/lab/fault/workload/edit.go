package workload

import (
	"math/rand/v2"
	"slices"
)

const (
	extentSize = 64 << 10
	// gzipExtentSize is small, because no codec compresses new hexadecimal text to exactly its entropy.
	gzipExtentSize = 8 << 10
)

// renamedFileNames are the successive names of one file. Only its content identifies its base.
var renamedFileNames = []string{"planner", "navigator", "localizer"}

// editFiles changes the files that need deltas, or creates them in a first build. Each keeps more than a
// download window of its content, so sending one of them whole exceeds the allowance of a fault.
func (i image) editFiles(random *rand.Rand) {
	nameIndex := slices.IndexFunc(renamedFileNames, func(name string) bool { return i[name].extents != nil })
	if nameIndex < 0 {
		i["database"] = file{extents: drawExtents(random, 64, extentSize)}
		i[renamedFileNames[0]] = file{extents: drawExtents(random, 24, extentSize)}
		i["map.gz"] = file{extents: drawExtents(random, 160, gzipExtentSize), isGzip: true}
		return // The registry does not look for shared content within a site's first image.
	}
	i["database"] = i["database"].replaceExtents(random, drawExtents(random, 24, extentSize))
	i["map.gz"] = i["map.gz"].replaceExtents(random, drawExtents(random, 2, gzipExtentSize))

	previousName, nextName := renamedFileNames[nameIndex], renamedFileNames[(nameIndex+1)%len(renamedFileNames)]
	i[nextName] = i[previousName].replaceExtents(random, drawExtents(random, 2, extentSize))
	delete(i, previousName)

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
