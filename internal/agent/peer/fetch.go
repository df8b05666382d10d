package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	fetchConcurrency = 8
	maxBatchBytes    = 2 << 20
	maxBatchCount    = 256
	// maxUnknownSize limits an object whose size the caller does not know.
	maxUnknownSize = 64 << 20
	// maxAttempts is the number of failed requests for one batch to one member.
	maxAttempts = 2
	// maxSlowCancellations is how often one batch may move away from a slow member.
	maxSlowCancellations = 8
)

// FetchObjects copies verified objects from several members at once into sink, and returns those that no
// member supplied, in their original order. A Size of 0 means unknown and at most 64 MiB. The error is that
// of ctx or sink.
func (m *Mesh) FetchObjects(ctx context.Context, objects []object.Info, sink object.Sink) (missing []object.Info, err error) {
	fetch := &objectFetch{
		mesh: m, sink: sink, referenceRate: initialReferenceRate,
		requestCounts: map[string]int{}, excluded: map[string]bool{}, missing: map[object.Digest]bool{},
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchConcurrency)
	batches := splitIntoBatches(objects)
	// In a random order, robots that fetch the same objects at the same time can supply each other.
	for _, index := range rand.Perm(len(batches)) {
		group.Go(func() error {
			pending := batch{}
			for _, info := range batches[index] {
				pending[info.Digest] = info.Size
			}
			return fetch.fetchBatch(ctx, pending, map[string]int{})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, info := range objects {
		if fetch.missing[info.Digest] {
			missing = append(missing, info)
		}
	}
	return missing, nil
}

func splitIntoBatches(objects []object.Info) (batches [][]object.Info) {
	start, byteCount := 0, int64(0)
	for index, info := range objects {
		byteCount += info.Size
		if end := index + 1; byteCount >= maxBatchBytes || end-start == maxBatchCount || end == len(objects) {
			batches = append(batches, objects[start:end])
			start, byteCount = end, 0
		}
	}
	return batches
}

// batch maps the digests of objects that have not arrived to their expected sizes.
type batch map[object.Digest]int64

// objectFetch is the state of one FetchObjects call.
type objectFetch struct {
	mesh *Mesh
	sink object.Sink

	mutex         sync.Mutex
	requestCounts map[string]int  // requests in progress, by member
	excluded      map[string]bool // members that sent invalid data or stalled
	missing       map[object.Digest]bool
	referenceRate float64 // bytes per second of recent fast requests
}

// sinkError distinguishes a local failure, which ends the fetch, from the failure of a member.
type sinkError struct{ error }

func (e sinkError) Unwrap() error { return e.error }

// fetchBatch requests pending from one member after another until it is empty or no member is left.
// attempts counts the failed requests by member.
func (f *objectFetch) fetchBatch(ctx context.Context, pending batch, attempts map[string]int) error {
	busyDeadline := time.Now().Add(maxBusyDuration)
	for cancellationCount, isHolderBusy := 0, false; len(pending) > 0 && ctx.Err() == nil; {
		member := f.acquireMember(attempts)
		if member == "" && isHolderBusy {
			// Members that lacked the objects may receive them meanwhile.
			clear(attempts)
			isHolderBusy, _ = false, notify.Sleep(ctx, busyRetryDelay+rand.N(busyRetryDelay)) // The loop tests ctx.
			continue
		}
		if member == "" {
			f.recordMissing(pending)
			break
		}
		var minimumRate func() float64
		if cancellationCount < maxSlowCancellations {
			minimumRate = f.newRateThreshold(member, maps.Clone(attempts))
		}
		interrupted, err := f.requestBatch(ctx, member, pending, minimumRate)
		if errors.As(err, new(sinkError)) {
			return err
		}
		if ctx.Err() != nil {
			break
		}
		if protocol.HasCode(err, protocol.CodeOverloaded) {
			isHolderBusy, err = time.Now().Before(busyDeadline), nil
		}
		f.releaseMember(member, err)
		switch {
		case err == nil:
			attempts[member] = maxAttempts // The member lacks the remaining objects.
		case errors.Is(err, ErrSlowMember):
			cancellationCount++
		case len(pending) > 1 && !interrupted.IsZero():
			// One corrupt object must not make the member's other objects unavailable.
			single := batch{interrupted: pending[interrupted]}
			delete(pending, interrupted)
			if err := f.fetchBatch(ctx, single, maps.Clone(attempts)); err != nil {
				return err
			}
		default:
			attempts[member]++
		}
	}
	return ctx.Err()
}

func (f *objectFetch) recordMissing(pending batch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for digest := range pending {
		f.missing[digest] = true
	}
}

// requestBatch stores the objects that member sends and deletes them from pending. interrupted is the
// object within which the response failed, if any.
func (f *objectFetch) requestBatch(ctx context.Context, member string, pending batch, minimumRate func() float64) (interrupted object.Digest, err error) {
	start := time.Now()
	response, err := f.mesh.openMonitoredStream(ctx, member, readObjectsRoute.Path, slices.Collect(maps.Keys(pending)), minimumRate)
	if err != nil {
		return interrupted, err
	}
	defer response.Close()
	// The reference rate counts compressed bytes and the stream's monitor counts content, so that no compression
	// ratio makes a member seem slow.
	input := &decompressingReader{input: response, reportSaving: func(byteCount int64) { response.byteCount.Add(byteCount) }}
	err = object.ReadStream(input, func(info object.Info, content io.Reader) error {
		expectedSize, isRequested := pending[info.Digest]
		if !isRequested {
			return fmt.Errorf("%w: %s was not requested", object.ErrCorrupt, info.Digest)
		}
		if err := f.storeObject(ctx, info, expectedSize, content); err != nil {
			interrupted = info.Digest
			return err
		}
		delete(pending, info.Digest)
		return nil
	})
	if err == nil && f.recordRate(input.inputSize, time.Since(start)) {
		f.mesh.setDemotion(member, time.Time{})
	}
	return interrupted, err
}

func (f *objectFetch) storeObject(ctx context.Context, info object.Info, expectedSize int64, content io.Reader) error {
	if info.Size != expectedSize && (expectedSize != 0 || info.Size > maxUnknownSize) {
		return fmt.Errorf("object %s: expected size %d, actual size %d", info.Digest, expectedSize, info.Size)
	}
	input := &errorRecordingReader{Reader: content}
	_, err := f.sink.PutObject(ctx, input)
	if err != nil && input.err == nil {
		return sinkError{fmt.Errorf("store object %s: %w", info.Digest, err)}
	}
	return input.err
}

// errorRecordingReader keeps the last error other than io.EOF.
type errorRecordingReader struct {
	io.Reader
	err error
}

func (r *errorRecordingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}
