package recipe

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// The image with the most equal files may be many builds old, so a large file may have a better base in another.

const (
	// maxVersionCount limits the contents at one path that Build adds bases for, and compares.
	maxVersionCount = 4
	// maxVersionSizeRatio excludes a placeholder, such as a pointer file of Git LFS.
	maxVersionSizeRatio = 16
)

func canBeVersions(target, base *manifest.Entry) bool {
	return target.Size >= minCheckedSize && base.Size >= target.Size/maxVersionSizeRatio
}

// SelectNearestBases is SelectBases for comparisons that are ordered by the distance of their builds from the target's.
// It adds the first base with a version of each large missing file, and the first among the most similar bases.
func SelectNearestBases(comparisons []*Comparison) []int {
	selected := addVersions(SelectBases(comparisons), comparisons, 1, 0)
	if len(selected) == 0 {
		return nil
	}
	return addVersions(selected, comparisons, 1, comparisons[selected[0]].score)
}

// addVersions adds to selected the bases with the first versionCount versions of each missing file, among those with minScore.
func addVersions(selected []int, comparisons []*Comparison, versionCount, minScore int) []int {
	seen := map[int][]object.Digest{}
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

// selectBestVersions replaces the base of each large file if another of bases has a closer content at its path.
func selectBestVersions(ctx context.Context, source object.Source, files []*file, bases []*manifest.Manifest) {
	var group parallel.Group
	group.SetLimit(splitConcurrency)
	for _, current := range files {
		var versions []object.Info
		for _, base := range slices.Backward(bases) { // addVersions appends the nearest builds.
			if entry := base.FindEntry(current.Path); entry != nil && entry.HasObject() && canBeVersions(current.Entry, entry) &&
				entry.Object() != current.base && !slices.Contains(versions, entry.Object()) && len(versions) < maxVersionCount {
				versions = append(versions, entry.Object())
			}
		}
		if len(versions) > 0 {
			group.Go(func() error { return current.selectBestVersion(ctx, source, versions) })
		}
	}
	_ = group.Wait() // An unreadable file fails the encoding of its bundle.
}

func (f *file) selectBestVersion(ctx context.Context, source object.Source, versions []object.Info) error {
	meanSize := selectMeanChunkSize(f.Size)
	target, err := readChunks(ctx, source, f.Digest, meanSize)
	if err != nil {
		return err
	}

	bestCount := 0
	for _, version := range slices.Insert(versions, 0, f.base) {
		if version.Size > maxVersionSizeRatio*f.Size {
			continue
		}
		if list, err := readChunks(ctx, source, version.Digest, meanSize); err == nil { // An unreadable version matches nothing.
			if count := list.countMatches(target.chunks); count > bestCount {
				f.base, bestCount = version, count
			}
		}
	}
	return nil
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
