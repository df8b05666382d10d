package batch

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// MapChunks returns, in order, the result of convert for each chunk of chunkSize elements. The calls are concurrent,
// and leave one core for other work.
func MapChunks[Element, Result any](elements []Element, chunkSize int, convert func([]Element) (Result, error)) ([]Result, error) {
	chunks := slices.Collect(slices.Chunk(elements, chunkSize))
	results := make([]Result, len(chunks))

	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
	for index, chunk := range chunks {
		group.Go(func() (err error) {
			results[index], err = convert(chunk)
			return err
		})
	}
	return results, group.Wait()
}
