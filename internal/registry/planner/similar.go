package planner

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// Only the maxSimilarFileCount largest files of at least minSimilarFileSize are compared, each with the
	// similarCandidateCount files that are nearest in size.
	minSimilarFileSize, maxSimilarFileCount, similarCandidateCount = 128 << 10, 16, 2
	sampleCount, sampleSize                                        = 4, 64
	// Further shards of those files and candidates are compared until maxSampleReadCount samples have been read.
	maxSampleReadCount = 8192
)

// listLargeOutputs returns the files that p yields and that are not in excluded, largest first.
func (p *storedPlan) listLargeOutputs(excluded map[object.Digest][]int) (files []object.Info) {
	for _, spec := range p.Bundles {
		for _, item := range spec.Items {
			if item.TargetSize >= minSimilarFileSize && item.IsFinal() && excluded[item.Target.Digest] == nil {
				files = append(files, object.Info{Digest: item.Target.Digest, Size: item.TargetSize})
			}
		}
	}
	slices.SortStableFunc(files, func(left, right object.Info) int { return cmp.Compare(right.Size, left.Size) })
	return files
}

// fileMatch is a candidate that would be a good base for a file if isSimilar, and otherwise may be one although the
// samples differ, as they do after an edit of a compressed file.
type fileMatch struct {
	file      object.Info
	candidate object.Digest
	isSimilar bool
}

// findSimilarFiles returns the matches of large files among candidates. A similar one is the last for its file.
func findSimilarFiles(ctx context.Context, source object.Source, files, candidates []object.Info) (matches []fileMatch) {
	samples := sampleCache{source, map[sampleKey][]byte{}}
	for fileIndex, file := range files {
		if fileIndex >= maxSimilarFileCount && (!areShards(file, files[maxSimilarFileCount-1]) || samples.isFull()) {
			break
		}
		measureDistance := func(other object.Info) int64 { return max(other.Size-file.Size, file.Size-other.Size) }
		slices.SortStableFunc(candidates, func(left, right object.Info) int { return cmp.Compare(measureDistance(left), measureDistance(right)) })

		for rank, candidate := range candidates {
			isNearest := rank < similarCandidateCount
			if measureDistance(candidate) > file.Size/2 || (!isNearest && (!areShards(file, candidate) || samples.isFull())) {
				break
			}
			if samples.areEqual(ctx, file, candidate) {
				matches = append(matches, fileMatch{file, candidate.Digest, true})
				break
			}
			if isNearest && measureDistance(candidate) <= file.Size/8 {
				matches = append(matches, fileMatch{file, candidate.Digest, false})
			}
		}
	}
	return matches
}

// areShards reports whether the sizes of two files are too close to identify either, as those of a model's shards are.
func areShards(first, second object.Info) bool {
	return max(first.Size-second.Size, second.Size-first.Size) <= first.Size/256
}

type sampleKey struct {
	digest object.Digest
	offset int64
}

// sampleCache reads each sample once, so the reads for files of equal sizes grow linearly with their number.
type sampleCache struct {
	source  object.Source
	samples map[sampleKey][]byte
}

func (c sampleCache) isFull() bool { return len(c.samples) >= maxSampleReadCount }

// areEqual reports whether half of the samples of two files are equal, at the same distance from their starts
// or their ends. An unreadable file is similar to none: that costs only bytes.
func (c sampleCache) areEqual(ctx context.Context, first, second object.Info) bool {
	equalCount := 0
	for index := range int64(sampleCount) {
		offset := first.Size * (2*index + 1) / (2 * sampleCount)
		expected := c.getSample(ctx, first, offset)
		if expected != nil && (bytes.Equal(expected, c.getSample(ctx, second, offset)) || bytes.Equal(expected, c.getSample(ctx, second, offset+second.Size-first.Size))) {
			equalCount++
		}
	}
	return 2*equalCount >= sampleCount
}

func (c sampleCache) getSample(ctx context.Context, file object.Info, offset int64) []byte {
	key := sampleKey{file.Digest, offset}
	sample, found := c.samples[key]
	if !found && offset >= 0 && offset+sampleSize <= file.Size {
		// A failed read returns nil.
		sample, _ = bundle.ReadBase(ctx, c.source, bundle.Base{Digest: file.Digest, Extents: []bundle.Extent{{Offset: offset, Length: sampleSize}}})
		c.samples[key] = sample
	}
	return sample
}
