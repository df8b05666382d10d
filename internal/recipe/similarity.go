package recipe

import (
	"context"
	"path"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// minSimilarity is the number of equal buckets from which two sketches count as related.
	minSimilarity = 6
	// minStrongSimilarity is the number from which a base is expected to predict most of a file.
	minStrongSimilarity = 32
	// A base predicts a file from minPredictedSimilarity, if their sizes differ by at most an eighth and maxPredictedSizeChange.
	minPredictedSimilarity = 48
	maxPredictedSizeChange = 1 << 20
	// minCommonNameCount is the number of base files from which a name gives no information about content.
	minCommonNameCount = 4
	// maxPostingCount limits the contents that one bucket value nominates.
	maxPostingCount = 8

	// minSearchedSize is the size below which a base saves less than its reference costs.
	minSearchedSize = 256
	// minCheckedSize is the size from which a base that the path identifies is always compared by content too.
	minCheckedSize   = 64 << 10
	maxCandidateRank = 64

	// A search reads at most minReadBudget plus readBudgetFactor times the size of its files, up to maxReadBudget.
	minReadBudget    = 8 << 20
	readBudgetFactor = 16
	maxReadBudget    = 384 << 20
	// One sketch counts as its object's size, within these bounds.
	minReadCost, maxReadCost = 16 << 10, 4 << 20

	readConcurrency = 16
)

// selectFileBases sets the base of each file for which bases has a related content.
// It returns the result of findMovedContent.
func selectFileBases(ctx context.Context, source object.Source, files []*file, target *manifest.Manifest, bases []*manifest.Manifest) map[object.Digest]*chunkList {
	var entries []*manifest.Entry
	for _, base := range bases {
		for index := range base.Entries {
			if base.Entries[index].HasObject() {
				entries = append(entries, &base.Entries[index])
			}
		}
	}
	if len(entries) == 0 {
		return nil
	}
	if unmatched := matchPaths(files, bases); len(unmatched) > 0 {
		matchNames(unmatched, entries)
	}
	selectBestVersions(ctx, source, files, bases)
	set := newSketchSet(source)
	listRemoved := sync.OnceValue(func() sizeIndex { return listRemovedContents(target, bases...) })
	if searched := set.findUncertainFiles(ctx, files); len(searched) > 0 {
		set.matchContents(searched, set.addCandidates(ctx, searched, listRemoved(), entries))
		matchCompressedFiles(searched, target, entries)
	}
	for _, current := range files {
		sizeChange := max(current.Size-current.base.Size, current.base.Size-current.Size)
		current.isPredicted = !current.isBaseStale && sizeChange <= min(current.base.Size/8, maxPredictedSizeChange) &&
			((set.sketches[current.Digest] == nil && current.isBaseUnique) || set.measureSimilarity(current.Object(), current.base) >= minPredictedSimilarity)
		current.newSize = current.Size - set.estimateSharedSize(current.Object(), current.base)
	}
	return findMovedContent(ctx, source, files, listRemoved)
}

// listRemovedContents returns the contents of bases that target deletes or replaces.
func listRemovedContents(target *manifest.Manifest, bases ...*manifest.Manifest) (removed sizeIndex) {
	for _, base := range bases {
		for _, entry := range listChangedEntries(base, target) {
			removed = append(removed, entry.Object())
		}
	}
	return newSizeIndex(removed)
}

// sortLargestFirst returns a sorted copy of files.
func sortLargestFirst(files []*file) []*file {
	return slices.SortedFunc(slices.Values(files), func(left, right *file) int { return compareBySize(right.Object(), left.Object()) })
}

// findUncertainFiles sketches and returns the files whose base is absent, ambiguous or dissimilar, largest first.
func (s *sketchSet) findUncertainFiles(ctx context.Context, files []*file) []*file {
	files = sortLargestFirst(files)
	var ambiguous, large, small []*file
	for _, current := range files {
		switch {
		case current.Size < minSearchedSize:
		case !current.isBaseUnique:
			ambiguous = append(ambiguous, current)
		case current.Size >= minCheckedSize:
			large = append(large, current)
		default:
			small = append(small, current)
		}
	}
	s.addFiles(ctx, slices.Concat(ambiguous, large))

	if sample := sampleSmallFiles(small); len(sample) > 0 {
		if s.addFiles(ctx, sample); slices.ContainsFunc(sample, s.isUncertain) {
			s.addFiles(ctx, small)
		}
	}
	return slices.DeleteFunc(files, func(current *file) bool { return !s.isUncertain(current) })
}

// sampleSmallFiles returns evenly spaced elements of files, or none if sending all of them costs little.
func sampleSmallFiles(files []*file) (sample []*file) {
	const sampleCount, minTotalSize = 16, 2 * minCheckedSize
	var totalSize int64
	for index, current := range files {
		if totalSize += current.Size; index%(len(files)/sampleCount+1) == 0 {
			sample = append(sample, current)
		}
	}
	if totalSize < minTotalSize {
		return nil
	}
	return sample
}

// addFiles sketches files and their bases, within the budget, and waits for the reads.
func (s *sketchSet) addFiles(ctx context.Context, files []*file) {
	for _, current := range files {
		if s.addObject(ctx, current.Object()) {
			s.addObject(ctx, current.base)
		}
	}
	_ = s.reads.Wait() // No read returns an error.
}

func (s *sketchSet) isUncertain(current *file) bool {
	return s.sketches[current.Digest] != nil && (!current.isBaseUnique || s.measureSimilarity(current.Object(), current.base) < minSimilarity)
}

// addCandidates sketches and returns the base contents that are closest in size to each file, among those with
// a similar name, at a removed path, in the same directory and with the same extension. The rest of the budget
// goes to the other removed contents, because many files can have the same size.
func (s *sketchSet) addCandidates(ctx context.Context, files []*file, removed sizeIndex, entries []*manifest.Entry) (candidates sizeIndex) {
	addCandidate := func(candidate object.Info) {
		if s.addObject(ctx, candidate) || s.sketches[candidate.Digest] != nil {
			candidates = append(candidates, candidate)
		}
	}
	byDirectory, byType := indexByKey(files, entries, path.Dir), indexByKey(files, entries, getFileType)
	s.budget = minReadBudget
	for _, current := range files {
		s.budget = min(s.budget+readBudgetFactor*current.Size, maxReadBudget)
	}
	for rank := 0; rank < maxCandidateRank && s.budget > 0; rank++ {
		for _, current := range files {
			for _, index := range [...]sizeIndex{current.nameMatches, removed, byDirectory[path.Dir(current.Path)], byType[current.fileType]} {
				addCandidate(index.findNearest(current.Size, rank))
			}
		}
		candidates = newSizeIndex(candidates)
	}
	for _, candidate := range removed {
		addCandidate(candidate)
	}
	_ = s.reads.Wait() // No read returns an error.
	return newSizeIndex(candidates)
}

// matchContents replaces the base of each file by the most similar candidate, if that is clearly better.
func (s *sketchSet) matchContents(files []*file, candidates sizeIndex) {
	postings := map[uint32][]int32{}
	for index, candidate := range candidates {
		for _, value := range s.sketches[candidate.Digest] {
			if value != 0 && len(postings[value]) < maxPostingCount {
				postings[value] = append(postings[value], int32(index))
			}
		}
	}
	for _, current := range files {
		var nominated []int32
		for _, value := range s.sketches[current.Digest] {
			nominated = append(nominated, postings[value]...)
		}
		slices.Sort(nominated)
		required := s.measureSimilarity(current.Object(), current.base) + minSimilarity
		for _, index := range slices.Compact(nominated) {
			if similarity := s.measureSimilarity(current.Object(), candidates[index]); similarity >= required {
				current.base, required = candidates[index], similarity+1
			}
		}
		current.isBaseWeak = !current.isBaseUnique && required < minStrongSimilarity
		current.isBaseDissimilar = !current.isBaseUnique && required == minSimilarity && !slices.Contains(compressedTypes, current.fileType)
		// A name as common as "changelog.gz" is no evidence by itself, and expanding a large file unnecessarily delays its bundle.
		isSizeSimilar := 4*min(current.Size, current.base.Size) >= 3*max(current.Size, current.base.Size)
		if len(current.nameMatches) >= minCommonNameCount && required < 2*minSimilarity && current.Size >= minCheckedSize && !isSizeSimilar {
			current.base = object.Info{}
		}
	}
}
