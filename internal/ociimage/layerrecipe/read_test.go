package layerrecipe

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func measureHeap() int64 {
	var statistics runtime.MemStats
	for range 2 { // The second collection empties the pools.
		runtime.GC()
	}
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test is not parallel, because it replaces readAheadBudget and measures the heap.
func TestIdleReadersShareOneReadAheadBudget(t *testing.T) {
	const readerCount, budgetedSegmentCount = 4, 2
	defer func(original *semaphore.Weighted) { readAheadBudget = original }(readAheadBudget)
	readAheadBudget = semaphore.NewWeighted(budgetedSegmentCount * targetSegmentSize)
	archive := ocitest.BuildArchive(t, ocitest.NewFile("file", string(make([]byte, 7*targetSegmentSize))))
	layer := compressWith(t, archive, func(output io.Writer) io.WriteCloser {
		writer, _ := gzip.NewWriterLevel(output, gzip.NoCompression) // The level is valid.
		return writer
	})
	var store object.MemoryStore
	root, err := buildRecipe(t, layer, &store)
	require.NoError(t, err)

	initialSize, readers := measureHeap(), make([]io.ReadSeekCloser, readerCount)
	const offset = 5 * targetSegmentSize / 2
	for index := range readers {
		readers[index], err = Open(t.Context(), &store, root)
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, readers[index], offset)
		require.NoError(t, err)
		readers[index].(*layerReader).background.Wait()
	}
	require.Less(t, measureHeap()-initialSize, int64(readerCount+budgetedSegmentCount+1)*targetSegmentSize)

	for _, reader := range readers {
		actual, err := io.ReadAll(io.LimitReader(reader, targetSegmentSize))
		require.NoError(t, errors.Join(err, reader.Close()))
		require.True(t, bytes.Equal(layer[offset:offset+targetSegmentSize], actual))
	}
	require.True(t, readAheadBudget.TryAcquire(budgetedSegmentCount*targetSegmentSize), "closed readers must return their shares")
}
