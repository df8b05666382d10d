package recipe

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

// openCounter yields 1,000 bytes for any digest, unless isFailing.
type openCounter struct {
	openCount atomic.Int32
	isFailing bool
}

type memoryReader struct{ *bytes.Reader }

func (memoryReader) Close() error { return nil }

func (s *openCounter) OpenObject(context.Context, object.Digest) (object.Reader, error) {
	if s.openCount.Add(1); s.isFailing {
		return nil, object.ErrNotFound
	}
	return memoryReader{bytes.NewReader(make([]byte, 1000))}, nil
}

func TestSummaryCacheReadsOnceAndKeepsNoFailure(t *testing.T) {
	t.Parallel()
	cache, source, info := NewSummaryCache(1<<20), &openCounter{}, object.Info{Digest: object.Digest{1}, Size: 1000}
	failing := Resources{Summaries: cache}.WrapSource(&openCounter{isFailing: true})
	_, err := readChunks(t.Context(), failing, info.Digest, minMeanChunkSize)
	require.ErrorIs(t, err, object.ErrNotFound)
	new(sketch).readSketch(t.Context(), failing, info)

	_, err = readFormat(t.Context(), failing, info.Digest)
	require.ErrorIs(t, err, object.ErrNotFound)

	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			var actual sketch
			actual.readSketch(t.Context(), Resources{Summaries: cache}.WrapSource(source), info)
			assert.NotZero(t, actual)
			_, err := readFormat(t.Context(), Resources{Summaries: cache}.WrapSource(source), info.Digest)
			assert.NoError(t, err)
			for _, meanSize := range []int{minMeanChunkSize, 2 * minMeanChunkSize} {
				_, err := readChunks(t.Context(), Resources{Summaries: cache}.WrapSource(source), info.Digest, meanSize)
				assert.NoError(t, err)
			}
		})
	}
	readers.Wait()
	require.EqualValues(t, 4, source.openCount.Load())
}

func TestSummaryCacheStaysWithinItsCapacity(t *testing.T) {
	t.Parallel()
	cache := NewSummaryCache(10 * summaryOverhead)
	for index := range byte(50) {
		new(sketch).readSketch(t.Context(), Resources{Summaries: cache}.WrapSource(&openCounter{}), object.Info{Digest: object.Digest{index}, Size: 1000})
	}
	require.Equal(t, 10, cache.summaries.Len())
}
