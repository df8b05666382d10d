package recipe

import (
	"bytes"
	"context"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	sketchBits       = 7
	sketchSampleSize = 256 << 10
	// maxExpansionFactor limits the plain bytes that a sketch reads for each compressed one.
	maxExpansionFactor = 16
)

// sketch is a one-permutation MinHash of the 16-byte substrings of samples of a file. Zero is an empty bucket.
type sketch [1 << sketchBits]uint32

func (s *sketch) measureSimilarity(other *sketch) (count int) {
	for index := 0; s != nil && other != nil && index < len(s); index++ {
		if s[index] != 0 && s[index] == other[index] {
			count++
		}
	}
	return count
}

// readSketch leaves s empty if info is unreadable, so that it is similar to nothing.
func (s *sketch) readSketch(ctx context.Context, source object.Source, info object.Info) {
	result, err := loadSummary(ctx, source, summaryKey{info.Digest, kindSketch}, func() (summary, error) {
		computed, err := computeSketch(ctx, source, info)
		return summary{sketch: computed}, err
	})
	if err == nil {
		*s = *result.sketch
	}
}

func computeSketch(ctx context.Context, source object.Source, info object.Info) (*sketch, error) {
	extents := []bundle.Extent{{Length: info.Size}}
	if last := info.Size - sketchSampleSize; last > 2*sketchSampleSize {
		extents = []bundle.Extent{{Length: sketchSampleSize}, {Offset: last / 2, Length: sketchSampleSize}, {Offset: last, Length: sketchSampleSize}}
	}
	content, err := bundle.ReadBase(ctx, source, bundle.Base{Digest: info.Digest, Extents: extents})
	if err != nil {
		return nil, err
	}
	if plain := decompressSample(content); len(plain) >= minSearchedSize {
		content = plain
	}

	var s sketch
	var hash uint64
	for _, value := range content {
		hash = hash<<4 + gearTable[value]
		bucket := &s[hash>>(64-sketchBits)]
		*bucket = max(*bucket, uint32(hash>>(32-sketchBits)))
	}
	return &s, nil
}

// decompressSample returns the first plain bytes of a gzip or zstd file that starts with sample, or nil. One changed
// byte changes all compressed bytes after it.
func decompressSample(sample []byte) []byte {
	const maxWindowSize = 16 << 20
	var plain io.Reader
	input := bytes.NewReader(sample)
	switch {
	case bytes.HasPrefix(sample, []byte("\x1f\x8b\x08")):
		reader, err := gzip.NewReader(input)
		if err != nil {
			return nil
		}
		plain = reader
	case bytes.HasPrefix(sample, []byte("\x28\xb5\x2f\xfd")):
		reader, err := zstd.NewReader(io.LimitReader(input, input.Size()), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowSize))
		if err != nil {
			return nil
		}
		defer reader.Close()
		plain = reader
	default:
		return nil
	}

	// The limit follows the sample, and stays within the part of it that is contiguous in the file.
	content, _ := io.ReadAll(io.LimitReader(plain, min(maxExpansionFactor*int64(len(sample)), sketchSampleSize))) // The sample is truncated.
	return content
}

// sketchSet reads sketches concurrently, within a budget. They are valid after reads.Wait.
type sketchSet struct {
	source   object.Source
	sketches map[object.Digest]*sketch
	budget   int64
	reads    parallel.Group
}

// addObject reports whether info is new to s and within its budget.
func (s *sketchSet) addObject(ctx context.Context, info object.Info) bool {
	if info.Size == 0 || s.budget <= 0 || s.sketches[info.Digest] != nil {
		return false
	}
	s.budget -= min(max(info.Size, minReadCost), maxReadCost)
	result := new(sketch)
	s.sketches[info.Digest] = result
	s.reads.Go(func() error {
		result.readSketch(ctx, s.source, info)
		return nil
	})
	return true
}

func newSketchSet(source object.Source) *sketchSet {
	set := &sketchSet{source: source, sketches: map[object.Digest]*sketch{}, budget: maxReadBudget}
	set.reads.SetLimit(readConcurrency)
	return set
}

func (s *sketchSet) measureSimilarity(left, right object.Info) int {
	return s.sketches[left.Digest].measureSimilarity(s.sketches[right.Digest])
}

// estimateSharedSize returns how many bytes two objects have in common, or an upper bound if one has no sketch.
func (s *sketchSet) estimateSharedSize(left, right object.Info) int64 {
	maxSize := min(left.Size, right.Size)
	if s.sketches[left.Digest] == nil || s.sketches[right.Digest] == nil {
		return maxSize
	}
	similarity := int64(s.measureSimilarity(left, right))
	return min(maxSize, (left.Size+right.Size)*similarity/(int64(len(sketch{}))+similarity))
}
