package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	extentSize = 64 << 10
	// gzipExtentSize is small, because no codec compresses new hexadecimal text to exactly its entropy.
	gzipExtentSize = 8 << 10
)

// editFiles changes the files that need deltas, or creates them if buildIndex is zero. Each keeps more than a
// download window of its content, so sending one of them whole exceeds the allowance of a fault.
func (i image) editFiles(random *rand.Rand, buildIndex int) {
	if buildIndex == 0 {
		i["database"] = file{extents: drawExtents(random, 64, extentSize)}
		i[getRenamedFileName(0)] = file{extents: drawExtents(random, 24, extentSize)}
		i["map.gz"] = file{extents: drawExtents(random, 160, gzipExtentSize), isGzip: true}
		return // The registry does not look for shared content within a site's first image.
	}
	i["database"] = i["database"].replaceExtents(random, drawExtents(random, 24, extentSize))
	i["map.gz"] = i["map.gz"].replaceExtents(random, drawExtents(random, 2, gzipExtentSize))

	previousName := getRenamedFileName(buildIndex - 1)
	renamed := i[previousName].replaceExtents(random, drawExtents(random, 2, extentSize))
	delete(i, previousName)
	i[getRenamedFileName(buildIndex)] = renamed

	i["original"] = file{extents: drawExtents(random, 22, extentSize)}
	i["variant"] = i["original"].replaceExtents(random, drawExtents(random, 1, extentSize))
}

// getRenamedFileName returns a name that has no stem in common with that of the previous build.
func getRenamedFileName(buildIndex int) string {
	return fmt.Sprintf("%s%d", [...]string{"planner", "navigator", "localizer"}[buildIndex%3], buildIndex)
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
