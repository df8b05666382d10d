package bundle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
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

// encoderInputFactor covers the inputs, their expansions, the match index and the verifying decoder's copies.
const encoderInputFactor = 4

// EstimateEncoderMemory returns the peak memory of Encode, in bytes, to within a small factor, unless deflate streams
// expand by more than WorkSize foresees.
func (s Spec) EstimateEncoderMemory() int64 {
	if s.IsExecutable() && s.Items[0].HasBase() {
		return executableEncoderMemory
	} else if s.IsGPU() && (s.Items[0].HasBase() || s.Effort == EffortFull) {
		return gpuEncoderMemory + s.Items[0].Target.Length
	}
	return s.measureEncoderMemory(2 * max(s.WorkSize-measureContent(s.Items), 0))
}

// measureEncoderMemory takes the bytes by which expansion enlarges targets and bases.
func (s Spec) measureEncoderMemory(growth int64) int64 {
	return 2*delta.DecoderMemory + encoderInputFactor*(s.MeasureInput()+growth)
}

// MeasureInput returns the bytes of targets and bases that codecs process, to encode s and again to decode it.
func (s Spec) MeasureInput() (size int64) {
	for _, item := range s.Items {
		if item.Kind != KindCopied {
			size += item.Target.Length + item.Base.Size()
		}
	}
	for _, base := range s.OtherBases {
		size += base.Size
	}
	return size
}

// RemoveBases returns s without the bases of its encoded items. A decoder of s also decodes the bundle of the result,
// unless that uses CodecExecutable or CodecGPU.
func (s Spec) RemoveBases() Spec {
	s.Items, s.WorkSize, s.OtherBases = slices.Clone(s.Items), 0, nil
	for index, item := range s.Items {
		if item.Kind != KindCopied {
			s.Items[index].Base = Base{}
		}
	}
	return s
}

// SelectPlainDeltas returns s for an encoder that has no other delta codec than CodecDelta. An item keeps its base if a
// decoder can hold that in memory. A decoder of s also decodes the bundle of the result.
func (s Spec) SelectPlainDeltas() Spec {
	s.Items, s.WorkSize, s.OtherBases = slices.Clone(s.Items), 0, nil
	for index, item := range s.Items {
		if item.Kind == KindCopied {
			continue
		}
		if s.Items[index].Kind = KindEncoded; item.Base.Size() > MaxBaseSize {
			s.Items[index].Base = Base{}
		}
	}
	return s
}

// encoderMemory keeps the reservation of one encoding at least as large as its expansions require.
type encoderMemory struct {
	reserve func(size int64) error
	// cancel ends the encoding if reserve fails.
	cancel context.CancelCauseFunc
	// initialSize is the memory without expansions.
	initialSize, growth int64
}

// reserveGrowth reserves the memory for expansions to grow by another size bytes.
func (m *encoderMemory) reserveGrowth(size int) error {
	err := m.reserve(m.initialSize + encoderInputFactor*(m.growth+int64(size)))
	if err != nil {
		m.cancel(err)
	}
	return err
}

func (m *encoderMemory) addGrowth(size int) {
	m.growth += int64(size)
	_ = m.reserveGrowth(0) // A failure cancels the encoding.
}
