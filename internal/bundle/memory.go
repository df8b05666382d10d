package bundle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/delta"
)

const (
	// DecoderMemory bounds the memory of all Decode calls of a process that are receiving input.
	DecoderMemory = 256 << 20
	// inputStallTimeout is how long a decoder keeps its reservation without input. The download of one image
	// may be suspended until another image is ready.
	inputStallTimeout = time.Minute
)

var decoderBudget = semaphore.NewWeighted(DecoderMemory)

// reservation is one decoder's share of budget. The decoder reads its input through it.
type reservation struct {
	budget *semaphore.Weighted
	input  io.Reader
	// inputErr is the error of input, other than io.EOF.
	inputErr error
	size     atomic.Int64
}

func checkDecoderMemory(_ context.Context, size int64) error {
	if size > DecoderMemory {
		return fmt.Errorf("decoder memory of %d bytes exceeds the limit of %d bytes", size, DecoderMemory)
	}
	return nil
}

func (r *reservation) acquireMemory(ctx context.Context, size int64) error {
	if err := checkDecoderMemory(ctx, size); err != nil {
		return err
	}
	if err := r.budget.Acquire(ctx, size); err != nil {
		return err
	}
	r.size.Add(size)
	return nil
}

// releaseMemory collects large buffers before another decoder may allocate. The runtime would let the heap double.
func (r *reservation) releaseMemory() {
	size := r.size.Swap(0)
	if size > zstdDecoderMemory {
		runtime.GC()
	}
	r.budget.Release(size)
}

func (r *reservation) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(inputStallTimeout, r.releaseMemory).Stop()
	count, err := r.input.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.inputErr = err
	}
	return count, err
}

// EstimateEncoderMemory returns the peak memory of Encode, in bytes, to within a small factor.
func (s Spec) EstimateEncoderMemory() int64 {
	// The factor covers the inputs, their expansions, the match index and the verifying decoder's copies.
	const inputFactor = 4
	inputSize := measureContent(s.Items)
	for _, item := range s.listEncodedItems() {
		inputSize += item.Base.Size()
	}
	return 2*delta.DecoderMemory + inputFactor*(inputSize+2*max(s.WorkSize-measureContent(s.Items), 0))
}
