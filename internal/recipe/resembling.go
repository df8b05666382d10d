package recipe

import (
	"math/big"
	"path"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
)

// A site may have many builds that resemble the target more than the one image with an earlier version of a file at a new path. So that
// image is selected by the names and sizes of its files.

// The ways in which a file of a base resembles a new file, from the strongest.
const (
	byNameAndSize = iota
	byName
	bySize
	resemblanceCount
)

// resemblances has, for each way, a bit for each target file at a new path that a removed file of the base resembles.
type resemblances [resemblanceCount]big.Int

// markFiles takes the new files by their indexes in the target, and the files of the base whose paths the target lacks.
func (r *resemblances) markFiles(added map[int]*manifest.Entry, removed []*manifest.Entry) {
	if len(added) == 0 {
		return
	}
	getName := func(entry *manifest.Entry) string { return removeVersions(path.Base(entry.Path)) }
	sizesByName, sizes := map[string][]int64{}, []int64(nil)
	for _, entry := range added {
		sizesByName[getName(entry)] = nil
	}
	slices.SortFunc(removed, func(left, right *manifest.Entry) int { return compareBySize(left.Object(), right.Object()) })
	for _, entry := range removed {
		name := getName(entry)
		if named, found := sizesByName[name]; found {
			sizesByName[name] = append(named, entry.Size)
		}
		sizes = append(sizes, entry.Size)
	}

	for index, entry := range added {
		named, size := sizesByName[getName(entry)], entry.Size
		for way, isResembled := range [...]bool{
			byNameAndSize: hasSizeWithin(named, size-size/8, size+size/8),
			byName:        hasSizeWithin(named, size/maxVersionSizeRatio, size*maxVersionSizeRatio),
			bySize:        size >= minCheckedSize && hasSizeWithin(sizes, size-size/64, size+size/64),
		} {
			if isResembled {
				r[way].SetBit(&r[way], index, 1)
			}
		}
	}
}

// hasSizeWithin requires ascending sizes.
func hasSizeWithin(sizes []int64, minSize, maxSize int64) bool {
	index, _ := slices.BinarySearch(sizes, minSize)
	return index < len(sizes) && sizes[index] <= maxSize
}

// selectResemblingBases adds to isSelected, for each way, the first of ranked with a file that resembles one of unmatched.
func selectResemblingBases(comparisons []*Comparison, ranked []int, isSelected map[int]bool, unmatched *big.Int) {
	unmatched = new(big.Int).Set(unmatched)
	for way := range resemblanceCount {
		remaining := new(big.Int).Set(unmatched)
		for index := range isSelected {
			remaining.AndNot(remaining, &comparisons[index].resemblances[way])
		}
		for _, index := range ranked {
			if current := comparisons[index]; !current.isOtherPlatform && intersectBits(remaining, new(big.Int).Not(&current.resemblances[way])) {
				isSelected[index] = true
			}
		}
		if way == byNameAndSize {
			unmatched = remaining
		}
	}
}
