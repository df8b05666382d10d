package planner

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// Only the maxSimilarFileCount largest files of at least minSimilarFileSize are compared, each with the
	// similarCandidateCount files that are nearest in size.
	minSimilarFileSize, maxSimilarFileCount, similarCandidateCount = 128 << 10, 16, 2
	sampleCount, sampleSize                                        = 4, 64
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
	for _, file := range files[:min(len(files), maxSimilarFileCount)] {
		measureDistance := func(other object.Info) int64 { return max(other.Size-file.Size, file.Size-other.Size) }
		slices.SortStableFunc(candidates, func(left, right object.Info) int { return cmp.Compare(measureDistance(left), measureDistance(right)) })

		for _, candidate := range candidates[:min(len(candidates), similarCandidateCount)] {
			if measureDistance(candidate) > file.Size/2 {
				break
			}
			if haveEqualSamples(ctx, source, file, candidate) {
				matches = append(matches, fileMatch{file, candidate.Digest, true})
				break
			}
			if measureDistance(candidate) <= file.Size/8 {
				matches = append(matches, fileMatch{file, candidate.Digest, false})
			}
		}
	}
	return matches
}

// haveEqualSamples reports whether half of the samples of two files are equal, at the same distance from their starts
// or their ends. An unreadable file is similar to none: that costs only bytes.
func haveEqualSamples(ctx context.Context, source object.Source, first, second object.Info) bool {
	firstReader, err := source.OpenObject(ctx, first.Digest)
	if err != nil {
		return false
	}
	defer firstReader.Close()
	secondReader, err := source.OpenObject(ctx, second.Digest)
	if err != nil {
		return false
	}
	defer secondReader.Close()

	equalCount := 0
	for index := range int64(sampleCount) {
		offset := first.Size * (2*index + 1) / (2 * sampleCount)
		expected := readSample(firstReader, offset)
		if expected != nil && (bytes.Equal(expected, readSample(secondReader, offset)) || bytes.Equal(expected, readSample(secondReader, offset+second.Size-first.Size))) {
			equalCount++
		}
	}
	return 2*equalCount >= sampleCount
}

func readSample(reader object.Reader, offset int64) []byte {
	sample := make([]byte, sampleSize)
	if offset < 0 {
		return nil
	}
	if _, err := reader.ReadAt(sample, offset); err != nil {
		return nil
	}
	return sample
}
