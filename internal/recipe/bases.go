package recipe

import (
	"cmp"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// maxSearchedBaseCount limits the manifests that are selected only to be searched for similar files.
const maxSearchedBaseCount = 4

// Comparison summarizes a base manifest relative to a target, in a few bits for each target entry. It is immutable.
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
	otherPaths   object.Digest
	resemblances resemblances
	// versions has, by index, the changed target files that isSampled selects, unless the base has only a placeholder.
	versions map[int]fileVersion
	// getVersionsDigest caches computeVersionsDigest.
	getVersionsDigest func() object.Digest
}

// Compare returns the input of SelectBases for one base.
func Compare(target, base *manifest.Manifest) *Comparison {
	c := newComparison(target.Config, base.Config)
	changed := c.compareEntries([]manifest.Run{{Entries: target.Entries}}, []manifest.Run{{Entries: base.Entries}})
	for index := range base.Entries {
		delete(changed, base.Entries[index].Digest)
	}
	for _, indexes := range changed {
		c.markMissingContent(indexes)
	}
	return c
}

// CompareChunks is Compare, in time that follows the chunks that differ.
func CompareChunks(target, base *manifest.Chunked) *Comparison {
	const equalEntryScore = 3
	c, runs := newComparison(target.Config(), base.Config()), target.ListUnsharedRuns(base)
	c.score = equalEntryScore * target.EntryCount()
	for _, run := range runs {
		c.score -= equalEntryScore * len(run.Entries)
	}

	changed := c.compareEntries(runs, base.ListUnsharedRuns(target))
	for digest := range base.FindMissing(maps.Keys(changed)) {
		c.markMissingContent(changed[digest])
	}
	return c
}

func newComparison(targetConfig, baseConfig []byte) *Comparison {
	c := &Comparison{isOtherPlatform: readArchitecture(targetConfig) != readArchitecture(baseConfig), versions: map[int]fileVersion{}}
	c.getVersionsDigest = sync.OnceValue(c.computeVersionsDigest)
	return c
}

// compareEntries returns the indexes of the target entries for each content that differs from that at its path in base.
func (c *Comparison) compareEntries(target, base []manifest.Run) map[object.Digest][]int {
	changed, cursor := map[object.Digest][]int{}, pathCursor{runs: base, keepsSkipped: true}
	added := map[int]*manifest.Entry{}
	for _, run := range target {
		for index := range run.Entries {
			entry := &run.Entries[index]
			previous := cursor.advanceTo(entry)
			if previous != nil {
				c.addCommonPath(entry, previous)
			}
			if entry.HasObject() && (previous == nil || entry.Digest != previous.Digest) {
				changed[entry.Digest] = append(changed[entry.Digest], run.Start+index)
				if previous == nil || !previous.HasObject() {
					c.missingPaths.SetBit(&c.missingPaths, run.Start+index, 1)
					if isSampled(entry) {
						added[run.Start+index] = entry
					}
				} else if isSampled(entry) && canBeVersions(entry, previous) {
					c.versions[run.Start+index] = fileVersion{target: entry.Object(), base: previous.Object()}
				}
			}
		}
	}

	cursor.advanceTo(nil)
	if len(cursor.skipped) > 0 {
		paths := object.NewHasher()
		for _, entry := range cursor.skipped {
			_, _ = paths.Write([]byte(entry.Path)) // Hasher.Write never fails.
		}
		c.otherPaths = paths.Info().Digest
	}
	c.resemblances.markFiles(added, cursor.skipped)
	return changed
}

// pathCursor consumes runs in the order of their paths.
type pathCursor struct {
	runs []manifest.Run
	// With keepsSkipped, skipped has the files that advanceTo did not return.
	keepsSkipped bool
	skipped      []*manifest.Entry
}

// advanceTo returns the entry with the path of target, or nil. A nil target consumes all entries.
func (c *pathCursor) advanceTo(target *manifest.Entry) *manifest.Entry {
	for ; len(c.runs) > 0; c.runs = c.runs[1:] {
		for run := &c.runs[0]; len(run.Entries) > 0; run.Entries = run.Entries[1:] {
			switch next := &run.Entries[0]; {
			case target != nil && next.Path == target.Path:
				run.Entries = run.Entries[1:]
				return next
			case target != nil && manifest.ComparePaths(next.Path, target.Path) > 0:
				return nil
			case next.HasObject() && c.keepsSkipped:
				c.skipped = append(c.skipped, next)
			}
		}
	}
	return nil
}

// readArchitecture returns "" if an image config names none.
func readArchitecture(content []byte) string {
	var config struct{ Architecture string }
	_ = json.Unmarshal(content, &config)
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

func (c *Comparison) markMissingContent(indexes []int) {
	for _, index := range indexes {
		c.missingContent.SetBit(&c.missingContent, index, 1)
	}
}

// MeasureSize returns about the bytes that c occupies.
func (c *Comparison) MeasureSize() int {
	const versionSize = 128
	return (c.missingContent.BitLen()+(1+resemblanceCount)*c.missingPaths.BitLen())/8 + versionSize*len(c.versions)
}

// SelectBases returns the indexes of the bases that affect a recipe: the most similar one, each that adds a
// content of the target or a file that resembles one at a new path, and a few that may have a similar content. Sites with different
// histories can therefore share a recipe. Of equally similar bases, it takes the first.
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
	maxCount, newFiles := len(isSelected)+maxSearchedBaseCount, new(big.Int).Set(unmatched)
	for _, index := range ranked[1:] {
		if unmatched.Sign() == 0 || len(isSelected) == maxCount {
			break
		}
		if current := comparisons[index]; intersectBits(unmatched, &current.missingPaths) || !isSearched[current.otherPaths] {
			isSelected[index], isSearched[current.otherPaths] = true, true
		}
	}
	selectResemblingBases(comparisons, ranked, isSelected, newFiles)
	return slices.DeleteFunc(ranked, func(index int) bool { return !isSelected[index] })
}

// intersectBits clears the bits of set that other lacks, and reports whether there were any.
func intersectBits(set, other *big.Int) bool {
	previous := new(big.Int).Set(set)
	return set.And(set, other).Cmp(previous) != 0
}
