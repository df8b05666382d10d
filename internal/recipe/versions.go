package recipe

import (
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// The image with the most equal files may be many builds old, so a file may have a better base in another.

const (
	// maxVersionCount limits the contents at one path that Build adds bases for, and compares.
	maxVersionCount = 4
	// maxVersionSizeRatio excludes a placeholder, such as a pointer file of Git LFS.
	maxVersionSizeRatio = 16
	// maxSmallFileReadCost limits the files after the largest ones that HasReplacedFile reads, because it delays the lookup of a plan.
	maxSmallFileReadCost = 64 << 20
	// largestFileCount is the number of files that HasReplacedFile compares first, and whatever their size.
	largestFileCount = 64
	// minConcurrentVersionSize is the size from which the versions of one file are read at once, so that it does not delay the plan.
	minConcurrentVersionSize = 16 << 20
)

func canBeVersions(target, base *manifest.Entry) bool {
	return target.Size >= minSearchedSize && base.Size >= target.Size/maxVersionSizeRatio
}

// fileVersion is the content at one path of a target and of a base.
type fileVersion struct{ target, base object.Info }

// isSampled selects a small file with a probability in proportion to its size, and equally for all bases.
func isSampled(entry *manifest.Entry) bool {
	const bytesPerSample = 16 << 10
	return int64(binary.BigEndian.Uint16(entry.Digest[:])%bytesPerSample) < entry.Size
}

// SelectNearestBases is SelectBases for comparisons that are ordered by the distance of their builds from the target's.
// It adds the first base with a version of each missing file, and the first among the most similar bases.
func SelectNearestBases(comparisons []*Comparison) []int {
	selected := addVersions(SelectBases(comparisons), comparisons, 1, 0)
	if len(selected) == 0 {
		return nil
	}
	return addVersions(selected, comparisons, 1, comparisons[selected[0]].score)
}

// AddEarlierVersions adds bases with further versions of the missing files to selected. They help if HasReplacedFile.
func AddEarlierVersions(selected []int, comparisons []*Comparison) []int {
	return addVersions(slices.Clone(selected), comparisons, maxVersionCount, 0)
}

// HasReplacedFile reports whether a missing file resembles none of its versions in the selected bases.
// It assumes so if the files are too many to compare.
func HasReplacedFile(ctx context.Context, source object.Source, selected []int, comparisons []*Comparison) bool {
	const minLargeSize = 1 << 20 // From this size, a replaced part costs more than a plan that fewer sites share.
	bases := map[object.Info][]object.Info{}
	for _, index := range selected {
		for entryIndex, version := range comparisons[index].versions {
			if !slices.ContainsFunc(selected, func(other int) bool { return comparisons[other].missingContent.Bit(entryIndex) == 0 }) {
				bases[version.target] = append(bases[version.target], version.base)
			}
		}
	}

	targets, set := slices.SortedFunc(maps.Keys(bases), func(left, right object.Info) int { return compareBySize(right, left) }), newSketchSet(source)
	if exceedsComparisonLimit(targets) {
		return true
	}
	set.budget = math.MaxInt64
	resemblesSketch := func(target, base object.Info) bool {
		if target.Size < minLargeSize {
			return set.measureSimilarity(target, base) >= minStrongSimilarity
		}
		return set.measureSimilarity(target, base) >= len(sketch{})*7/8
	}
	// The sketches of the largest files often decide, which spares reading thousands of others.
	largestCount := min(len(targets), largestFileCount)
	for _, batch := range [][]object.Info{targets[:largestCount], targets[largestCount:]} {
		for _, target := range batch {
			for _, info := range append(bases[target], target) {
				set.addObject(ctx, info)
			}
		}
		_ = set.reads.Wait() // No read returns an error.
		if hasUnmatchedTarget(batch, bases, resemblesSketch) {
			return true
		}
	}

	var hasReplacedPart atomic.Bool
	var group parallel.Group
	group.SetLimit(splitConcurrency)
	for _, target := range targets {
		if target.Size < minLargeSize {
			break
		}
		group.Go(func() error {
			if !hasReplacedPart.Load() && !slices.ContainsFunc(bases[target], func(base object.Info) bool {
				return resemblesSketch(target, base) && !hasReplacedChunks(ctx, source, target, base)
			}) {
				hasReplacedPart.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // No comparison returns an error.
	return hasReplacedPart.Load()
}

// hasUnmatchedTarget reports whether isMatch accepts none of the bases of one of targets.
func hasUnmatchedTarget(targets []object.Info, bases map[object.Info][]object.Info, isMatch func(target, base object.Info) bool) bool {
	return slices.ContainsFunc(targets, func(target object.Info) bool {
		return !slices.ContainsFunc(bases[target], func(base object.Info) bool { return isMatch(target, base) })
	})
}

// exceedsComparisonLimit reports whether the targets after the largest ones, which come first, exceed maxSmallFileReadCost.
func exceedsComparisonLimit(targets []object.Info) bool {
	var readCost int64
	for _, target := range targets[min(len(targets), largestFileCount):] {
		readCost += max(target.Size, minReadCost)
	}
	return readCost > maxSmallFileReadCost
}

// hasReplacedChunks reports whether base lacks minCheckedSize consecutive bytes of target. It returns false if either is unreadable.
func hasReplacedChunks(ctx context.Context, source object.Source, target, base object.Info) bool {
	baseList, targetList, err := splitter{source: source}.loadChunks(ctx, &file{Entry: &manifest.Entry{Digest: target.Digest, Size: target.Size}, base: base})
	if err != nil {
		return false
	}

	var matchedEnd int64
	return slices.ContainsFunc(targetList.chunks, func(current chunk) bool {
		if baseList.hasAnchor(current.anchor) {
			matchedEnd = current.End()
		}
		return current.End()-matchedEnd >= minCheckedSize
	})
}

// addVersions adds to selected the bases with the first versionCount versions of each missing file, among those with minScore.
func addVersions(selected []int, comparisons []*Comparison, versionCount, minScore int) []int {
	seen := map[int][]fileVersion{}
	for index, current := range comparisons {
		if current.isOtherPlatform || current.score < minScore {
			continue
		}
		for _, entryIndex := range slices.Sorted(maps.Keys(current.versions)) {
			version := current.versions[entryIndex]
			if len(seen[entryIndex]) == versionCount || slices.Contains(seen[entryIndex], version) {
				continue
			}
			seen[entryIndex] = append(seen[entryIndex], version)
			if !slices.ContainsFunc(selected, func(other int) bool {
				return comparisons[other].missingContent.Bit(entryIndex) == 0 || comparisons[other].versions[entryIndex] == version
			}) {
				selected = append(selected, index)
			}
		}
	}
	return selected
}

// selectBestVersions replaces the base of each file if another of bases has a closer content at its path.
func selectBestVersions(ctx context.Context, source object.Source, files []*file, bases []*manifest.Manifest) {
	var group parallel.Group
	group.SetLimit(readConcurrency)
	for _, current := range sortLargestFirst(files) {
		var versions []object.Info
		for _, base := range slices.Backward(bases) { // addVersions appends the nearest builds.
			if entry := base.FindEntry(current.Path); entry != nil && entry.HasObject() && canBeVersions(current.Entry, entry) &&
				entry.Object() != current.base && !slices.Contains(versions, entry.Object()) && len(versions) < maxVersionCount {
				versions = append(versions, entry.Object())
			}
		}
		if len(versions) > 0 {
			group.Go(func() error {
				current.selectBestVersion(ctx, source, versions)
				return nil
			})
		}
	}
	_ = group.Wait() // No selection returns an error.
}

func (f *file) selectBestVersion(ctx context.Context, source object.Source, versions []object.Info) {
	versions = slices.DeleteFunc(slices.Insert(versions, 0, f.base), func(version object.Info) bool { return version.Size > maxVersionSizeRatio*f.Size })
	lists := readVersionChunks(ctx, source, append(versions, f.Object()), f.Size)
	target := lists[len(versions)]
	if target == nil { // An unreadable file fails the encoding of its bundle.
		return
	}

	bestCount := 0
	for index, count := range rateVersions(ctx, source, f.Object(), target, versions, lists[:len(versions)]) {
		if count > bestCount {
			f.base, bestCount = versions[index], count
		}
	}
}

// readVersionChunks is readChunkLists for a file of size bytes and its versions.
func readVersionChunks(ctx context.Context, source object.Source, objects []object.Info, size int64) []*chunkList {
	concurrency := 1
	if size >= minConcurrentVersionSize {
		concurrency = maxVersionCount
	}
	return readChunkLists(ctx, source, objects, selectVersionChunkSize(size), concurrency)
}

// selectVersionChunkSize returns the mean size of the chunks by which the versions of a file of size bytes are compared.
func selectVersionChunkSize(size int64) int {
	if size < minCheckedSize {
		return minExcerptChunkSize
	}
	return selectMeanChunkSize(size)
}

// countMatches returns how many digests and anchors of chunks l has.
func (l *chunkList) countMatches(chunks []chunk) (count int) {
	byDigest, _ := l.getIndexes()
	for _, current := range chunks {
		if _, found := byDigest[current.digest]; found {
			count++
		}
		if l.hasAnchor(current.anchor) {
			count++
		}
	}
	return count
}
