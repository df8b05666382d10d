package recipe

import (
	"cmp"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// maxSearchedBaseCount limits the manifests that are selected only to be searched for similar files.
const maxSearchedBaseCount = 4

// Comparison summarizes a base manifest relative to a target, in two bits for each target entry. It is immutable.
type Comparison struct {
	// isOtherPlatform means that the executables of the base are useless, however many other files it shares.
	isOtherPlatform bool
	// score counts the common paths, and the equal contents and mtimes among them.
	score int
	// sizeDistance is the sum of the size differences at the common paths.
	sizeDistance int64
	// missingContent and missingPaths have a bit for each target file whose content or path the base lacks.
	missingContent, missingPaths big.Int
	// otherPaths is the digest of the base's file paths that the target lacks, or zero if there are none.
	otherPaths object.Digest
}

// Compare returns the input of SelectBases for one base.
func Compare(target, base *manifest.Manifest) *Comparison {
	return compareEntries(target, base, func(index int) int { return index })
}

// CompareChunks is Compare, in time that follows the chunks that differ.
func CompareChunks(target, base *manifest.Chunked) *Comparison {
	const equalEntryScore = 3
	changes := manifest.SelectChanges(target, base)
	c := compareEntries(changes.Target, changes.Bases[0], func(index int) int { return changes.TargetIndexes[index] })
	c.score += equalEntryScore * (target.EntryCount() - len(changes.Target.Entries))
	return c
}

// compareEntries uses getBit for the position of a target entry in the bit sets.
func compareEntries(target, base *manifest.Manifest, getBit func(index int) int) *Comparison {
	c, otherPaths := &Comparison{isOtherPlatform: readArchitecture(target) != readArchitecture(base)}, object.NewHasher()
	changed := map[object.Digest][]int{}
	for index, remaining := 0, base.Entries; index < len(target.Entries) || len(remaining) > 0; {
		if index == len(target.Entries) || len(remaining) > 0 && manifest.ComparePaths(remaining[0].Path, target.Entries[index].Path) < 0 {
			if remaining[0].HasObject() {
				_, _ = otherPaths.Write([]byte(remaining[0].Path)) // Hasher.Write never fails.
			}
			remaining = remaining[1:]
			continue
		}
		entry, previous := &target.Entries[index], &manifest.Entry{}
		if len(remaining) > 0 && remaining[0].Path == entry.Path {
			previous, remaining = &remaining[0], remaining[1:]
			c.addCommonPath(entry, previous)
		}
		if entry.HasObject() && entry.Digest != previous.Digest {
			changed[entry.Digest] = append(changed[entry.Digest], getBit(index))
			if !previous.HasObject() {
				c.missingPaths.SetBit(&c.missingPaths, getBit(index), 1)
			}
		}
		index++
	}
	if info := otherPaths.Info(); info.Size > 0 {
		c.otherPaths = info.Digest
	}
	c.markMissingContent(changed, base)
	return c
}

// readArchitecture returns "" if the config of image names none.
func readArchitecture(image *manifest.Manifest) string {
	var config struct{ Architecture string }
	_ = json.Unmarshal(image.Config, &config)
	return config.Architecture
}

func (c *Comparison) addCommonPath(entry, previous *manifest.Entry) {
	c.score++
	if entry.Digest == previous.Digest {
		c.score++
	}
	if entry.ModTime.Equal(previous.ModTime) {
		c.score++
	}
	c.sizeDistance += max(entry.Size-previous.Size, previous.Size-entry.Size)
}

// markMissingContent consumes changed, which maps contents to the indexes of their target entries.
func (c *Comparison) markMissingContent(changed map[object.Digest][]int, base *manifest.Manifest) {
	for index := range base.Entries {
		delete(changed, base.Entries[index].Digest)
	}
	for _, indexes := range changed {
		for _, index := range indexes {
			c.missingContent.SetBit(&c.missingContent, index, 1)
		}
	}
}

// MeasureSize returns the bytes that the bit sets of c occupy.
func (c *Comparison) MeasureSize() int {
	return (c.missingContent.BitLen() + c.missingPaths.BitLen()) / 8
}

// SelectBases returns the indexes of the bases that affect a recipe: the most similar one, each that adds a
// content of the target, and a few that may have a file similar to one at a new path. Build gives the same
// result for these bases as for all, so sites with different histories can share a recipe.
func SelectBases(comparisons []*Comparison) []int {
	ranked := make([]int, len(comparisons))
	for index := range ranked {
		ranked[index] = index
	}
	if len(ranked) <= 1 {
		return ranked
	}
	slices.SortStableFunc(ranked, func(left, right int) int {
		if isLast := comparisons[left].isOtherPlatform; isLast != comparisons[right].isOtherPlatform {
			return map[bool]int{false: -1, true: 1}[isLast]
		}
		return cmp.Or(cmp.Compare(comparisons[right].score, comparisons[left].score),
			cmp.Compare(comparisons[left].sizeDistance, comparisons[right].sizeDistance))
	})
	first := comparisons[ranked[0]]
	missing := new(big.Int).Set(&first.missingContent)
	unmatched := new(big.Int).And(missing, &first.missingPaths)
	isSelected, isSearched := map[int]bool{ranked[0]: true}, map[object.Digest]bool{{}: true, first.otherPaths: true}
	for _, index := range ranked[1:] {
		if current := comparisons[index]; intersectBits(missing, &current.missingContent) {
			isSelected[index], isSearched[current.otherPaths] = true, true
			unmatched.And(unmatched, missing).And(unmatched, &current.missingPaths)
		}
	}
	maxCount := len(isSelected) + maxSearchedBaseCount
	for _, index := range ranked[1:] {
		if unmatched.Sign() == 0 || len(isSelected) == maxCount {
			break
		}
		if current := comparisons[index]; intersectBits(unmatched, &current.missingPaths) || !isSearched[current.otherPaths] {
			isSelected[index], isSearched[current.otherPaths] = true, true
		}
	}
	return slices.DeleteFunc(ranked, func(index int) bool { return !isSelected[index] })
}

// intersectBits clears the bits of set that other lacks, and reports whether there were any.
func intersectBits(set, other *big.Int) bool {
	previous := new(big.Int).Set(set)
	return set.And(set, other).Cmp(previous) != 0
}
