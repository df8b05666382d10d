package recipe

import (
	"context"
	"maps"
	"math/big"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// The selection from manifests keeps each base that might have a better base for a file. This file and related.go decide
// from the contents whether it has, so that sites share a plan. See journal/planning-many-bases.md.

// maxRatedSize limits the files and versions that FindBetterVersions reads, because it delays the lookup of a plan.
const maxRatedSize = 1 << 30

// ComputeVersionsKey returns a digest of all that HasReplacedFile and FindBetterVersions use of comparisons. It is equal
// for bases that differ only in files which the target lacks.
func ComputeVersionsKey(comparisons []*Comparison) object.Digest {
	var digests []byte
	for _, current := range comparisons {
		digest := current.getVersionsDigest()
		digests = append(digests, digest[:]...)
	}
	return object.ComputeDigest(digests)
}

func (c *Comparison) computeVersionsDigest() object.Digest {
	var output wire.Writer
	output.WriteString(string(c.missingContent.Bytes()))
	for _, entryIndex := range slices.Sorted(maps.Keys(c.versions)) {
		version := c.versions[entryIndex]
		output.WriteCount(entryIndex)
		output.WriteRaw(version.target.Digest[:])
		output.WriteRaw(version.base.Digest[:])
	}
	return object.ComputeDigest(output)
}

// FindRequiredBases marks the first of comparisons, and each that has a content of the target which those before it lack.
func FindRequiredBases(comparisons []*Comparison) []bool {
	isRequired, _ := findRequiredBases(comparisons)
	return isRequired
}

// findRequiredBases also returns a bit for each file of the target that all bases lack.
func findRequiredBases(comparisons []*Comparison) (isRequired []bool, missing *big.Int) {
	isRequired, missing = []bool{true}, new(big.Int).Set(&comparisons[0].missingContent)
	for _, current := range comparisons[1:] {
		isRequired = append(isRequired, intersectBits(missing, &current.missingContent))
	}
	return isRequired, missing
}

// FindBetterVersions marks the bases of FindRequiredBases, and each other one whose version of a missing file may be a better
// base than those in the marked ones. It marks all if the versions are too large to compare.
func FindBetterVersions(ctx context.Context, source object.Source, comparisons []*Comparison) []bool {
	isUseful, missing := findRequiredBases(comparisons)
	files := listVersionedFiles(comparisons, isUseful, missing)
	var readCost int64
	for _, current := range files {
		for _, info := range current.objects {
			readCost += max(info.Size, minReadCost)
		}
	}
	if readCost > maxRatedSize {
		return slices.Repeat([]bool{true}, len(comparisons))
	}

	slices.SortFunc(files, func(left, right *versionedFile) int { return compareBySize(right.target, left.target) })
	var group parallel.Group
	group.SetLimit(readConcurrency)
	for _, current := range files {
		group.Go(func() error {
			current.readSummaries(ctx, source)
			return nil
		})
	}
	_ = group.Wait() // No read returns an error.

	for index := range comparisons {
		isUseful[index] = isUseful[index] || slices.ContainsFunc(files, func(current *versionedFile) bool { return current.hasBetterVersion(index, isUseful) })
	}
	return isUseful
}

// versionedFile is a missing file with the contents at its path.
type versionedFile struct {
	target object.Info
	// versions has the content in each base, or zero. objects has target and the distinct ones.
	versions, objects []object.Info
	chunks            map[object.Info]*chunkList
	// scores has the result of rateVersions for each version.
	scores   map[object.Info]int
	sketches *sketchSet
	isModel  bool
}

// listVersionedFiles returns the files in missing of which another base has a version that the required ones lack.
func listVersionedFiles(comparisons []*Comparison, isRequired []bool, missing *big.Int) (files []*versionedFile) {
	byIndex := map[int]*versionedFile{}
	for index, current := range comparisons {
		for entryIndex, version := range current.versions {
			if missing.Bit(entryIndex) == 0 {
				continue
			}
			if byIndex[entryIndex] == nil {
				byIndex[entryIndex] = &versionedFile{target: version.target, versions: make([]object.Info, len(comparisons))}
			}
			byIndex[entryIndex].versions[index] = version.base
		}
	}

	for _, current := range byIndex {
		held := current.listVersions(isRequired)
		if all := current.listVersions(slices.Repeat([]bool{true}, len(comparisons))); len(all) > len(held) {
			current.objects, files = slices.Concat(all, []object.Info{current.target}), append(files, current)
		}
	}
	return files
}

// listVersions returns the distinct versions in the selected bases.
func (f *versionedFile) listVersions(isSelected []bool) (versions []object.Info) {
	for index, version := range f.versions {
		if isSelected[index] && version.Size > 0 && !slices.Contains(versions, version) {
			versions = append(versions, version)
		}
	}
	return versions
}

func (f *versionedFile) readSummaries(ctx context.Context, source object.Source) {
	f.chunks, f.sketches = map[object.Info]*chunkList{}, newSketchSet(source)
	lists := readVersionChunks(ctx, source, f.objects, f.target.Size)
	for index, list := range lists {
		f.sketches.addObject(ctx, f.objects[index])
		f.chunks[f.objects[index]] = list
	}
	_ = f.sketches.reads.Wait() // No read returns an error.
	f.isModel, f.scores = isModel(ctx, source, f.target), map[object.Info]int{}
	if last := len(lists) - 1; lists[last] != nil {
		for index, score := range rateVersions(ctx, source, f.target, lists[last], f.objects[:last], lists[:last]) {
			f.scores[f.objects[index]] = score
		}
	}
}

// hasBetterVersion reports whether one of the searches of buildBundles may prefer the version in the base at index to those in the
// selected bases.
func (f *versionedFile) hasBetterVersion(index int, isSelected []bool) bool {
	version, held := f.versions[index], f.listVersions(isSelected)
	if version.Size == 0 || slices.Contains(held, version) {
		return false
	}
	target, candidate := f.chunks[f.target], f.chunks[version]
	if held = slices.DeleteFunc(held, func(info object.Info) bool { return f.chunks[info] == nil }); len(held) == 0 || target == nil || candidate == nil {
		return true
	}

	var bestCount, bestSimilarity, lackedCount, addedCount int
	for _, info := range held {
		bestCount = max(bestCount, f.scores[info])
		bestSimilarity = max(bestSimilarity, f.sketches.measureSimilarity(f.target, info))
	}
	for _, current := range target.chunks {
		if !slices.ContainsFunc(held, func(info object.Info) bool { return f.chunks[info].hasAnchor(current.anchor) }) {
			if lackedCount++; candidate.hasAnchor(current.anchor) {
				addedCount++
			}
		}
	}

	isCloser := f.scores[version] > bestCount || f.sketches.measureSimilarity(f.target, version) >= bestSimilarity+minSimilarity
	hasRegion := addedCount >= minRegionAnchorCount && minMovedShare*addedCount >= lackedCount
	needsModelSearch := f.isModel && lackedCount >= minRegionAnchorCount
	return isCloser || hasRegion || needsModelSearch
}
