package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxUnknownSize limits an object whose size the caller does not know.
	maxUnknownSize = 64 << 20
	// maxAttempts is the number of failed requests for one object to one member.
	maxAttempts = 2
)

// FetchObjects copies verified objects from several members at once into sink, and returns those that no
// member supplied, in their original order. A Size of 0 means unknown and at most 64 MiB. The error is that
// of ctx or sink.
func (m *Mesh) FetchObjects(ctx context.Context, objects []object.Info, sink object.Sink) (missing []object.Info, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	f := &objectFetch{mesh: m, sink: sink, cancel: cancel, queue: orderObjects(objects), isExcluded: map[string]bool{}, isMissing: map[object.Digest]bool{}}
	defer f.exchangeReceipts(ctx)()
	Fetch(ctx, m, Demand[*pendingObject]{
		Mutex: &f.mutex, ListMissing: f.listMissingLocked, ListSources: f.listSourcesLocked, Receive: f.receiveObjects,
		IsContended: func() bool { return f.isContended }, Changed: &f.changed,
	})
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}

	for _, info := range objects {
		if f.isMissing[info.Digest] {
			missing = append(missing, info)
		}
	}
	return missing, nil
}

// objectFetch is the state of one FetchObjects call. Members announce only the objects that they have just received, so each
// is a source until it has answered.
type objectFetch struct {
	mesh    *Mesh
	sink    object.Sink
	cancel  context.CancelCauseFunc
	changed notify.Signal

	mutex      sync.Mutex
	members    []Member
	pending    []*pendingObject
	queue      []object.Info   // the objects after pending
	isExcluded map[string]bool // members that sent invalid data or stalled
	isMissing  map[object.Digest]bool

	// watched, by name, is nil if the call exchanges no receipts.
	watched map[string]*watchedMember
	// receiverMasks has, for each object, the watched members that have received it.
	receiverMasks map[receipt]uint32
	// isContended is the result of hasConcurrentFetch, and hasUncopiedObject reports a pending object without a receipt.
	isContended, hasUncopiedObject bool
}

type pendingObject struct {
	object.Info
	isRunning, isStored bool
	// attemptCounts has the requests that did not yield the object, by member.
	attemptCounts map[string]int
	// After a busy member has refused the object, all members are asked again at retryTime, up to maxBusyCount times.
	retryTime time.Time
	busyCount int
}

func (f *objectFetch) listMissingLocked() iter.Seq2[*pendingObject, int64] {
	f.members = slices.DeleteFunc(f.mesh.Members(), func(member Member) bool { return f.isExcluded[member.Name] })
	f.isContended = f.hasConcurrentFetch()
	f.hasUncopiedObject = slices.ContainsFunc(f.pending, func(pending *pendingObject) bool { return f.getReceiverMask(pending) == 0 })
	f.pending = slices.DeleteFunc(f.pending, f.updateObjectLocked)
	for ; len(f.queue) > 0 && len(f.pending) < maxScannedSize/minItemSize; f.queue = f.queue[1:] {
		if next := (&pendingObject{Info: f.queue[0]}); !f.updateObjectLocked(next) {
			f.pending = append(f.pending, next)
		}
	}
	if len(f.pending) == 0 {
		return nil
	}

	refusingMask := f.delayRefusingMembersLocked()
	return func(yield func(*pendingObject, int64) bool) {
		// Objects with a receipt come first, so that a robot with one request does not queue at the holder.
		for _, pending := range f.pending {
			mask := f.getReceiverMask(pending)
			mayUseHolder := mask != 0 && !f.hasUncopiedObject
			isDue := mask&^refusingMask != 0 || mayUseHolder
			if isDue && !yield(pending, pending.Size) {
				return
			}
		}
		for _, pending := range f.pending {
			if f.getReceiverMask(pending) == 0 && !yield(pending, pending.Size) {
				return
			}
		}
	}
}

// updateObjectLocked retries an object that has no source left, or records it as missing.
func (f *objectFetch) updateObjectLocked(pending *pendingObject) (isFinished bool) {
	hasUntriedMember := pending.retryTime.IsZero() && len(pending.attemptCounts) < len(f.members)
	switch {
	case pending.isStored:
		return true
	case pending.isRunning || hasUntriedMember || len(f.listSourcesLocked(pending)) > 0:
	case pending.retryTime.IsZero():
		f.isMissing[pending.Digest] = true
		return true
	case time.Now().After(pending.retryTime):
		pending.attemptCounts, pending.retryTime = nil, time.Time{}
	}
	return false
}

func (f *objectFetch) receiveObjects(ctx context.Context, request *Request[*pendingObject]) error {
	expectedSizes := map[object.Digest]int64{}
	f.mutex.Lock()
	for _, pending := range request.Keys {
		pending.isRunning, expectedSizes[pending.Digest] = true, pending.Size
	}
	limits := f.selectLimitsLocked(request)
	f.mutex.Unlock()

	interrupted, err := f.readObjects(ctx, request, limits, expectedSizes)
	isRefused := limits.MaxCount > 0 && protocol.HasCode(err, protocol.CodeUnavailable)
	isBusy := protocol.HasCode(err, protocol.CodeOverloaded)
	if isBusy {
		err = nil
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isRefused {
		f.watched[request.Source].recordRefusal(f.mesh.estimateRoundTrip())
		for _, pending := range request.Keys {
			pending.isRunning = false
		}
		return nil
	}
	if errors.Is(err, object.ErrCorrupt) || errors.Is(err, ErrStalled) {
		f.isExcluded[request.Source] = true
	}
	retryTime := time.Now().Add(busyRetryDelay + rand.N(busyRetryDelay))
	hasLargeObject := slices.ContainsFunc(request.Keys, (*pendingObject).isLarge)
	for _, pending := range request.Keys {
		if isBusy && hasLargeObject && !pending.isLarge() { // The refusal concerns another object.
			pending.isRunning = false
			continue
		}
		_, isAbsent := expectedSizes[pending.Digest]
		switch pending.isRunning, pending.isStored = false, !isAbsent; {
		case pending.isStored || errors.Is(err, errSlowMember):
		case err == nil:
			pending.addAttempts(request.Source, maxAttempts)
		case interrupted.IsZero() || interrupted == pending.Digest: // One corrupt object must not make the others unavailable.
			pending.addAttempts(request.Source, 1)
		}
		if isBusy {
			pending.retryTime = time.Time{}
			if pending.busyCount++; pending.busyCount < maxBusyCount {
				pending.retryTime = retryTime
			}
		}
	}
	f.recordResponseLocked(request, err == nil && !isBusy)
	return err
}

func (p *pendingObject) isLarge() bool { return p.Size >= minExclusiveSize }

func (p *pendingObject) addAttempts(member string, count int) {
	if p.attemptCounts == nil {
		p.attemptCounts = map[string]int{}
	}
	p.attemptCounts[member] += count
}

func openObjects(ctx context.Context, request *Request[*pendingObject], message readRequest) (io.ReadCloser, error) {
	if message.Limits.MaxCount == 0 {
		return request.Open(ctx, readObjectsRoute.Path, message.Digests)
	}
	return request.Open(ctx, readObjectsIfIdleRoute.Path, message)
}

// readObjects stores the objects that the source sends and deletes them from expectedSizes. interrupted is the
// object within which the response failed, if any.
func (f *objectFetch) readObjects(ctx context.Context, request *Request[*pendingObject], limits uploadLimits, expectedSizes map[object.Digest]int64) (interrupted object.Digest, err error) {
	response, err := openObjects(ctx, request, readRequest{Digests: slices.Collect(maps.Keys(expectedSizes)), Limits: limits})
	if err != nil {
		return interrupted, err
	}
	defer response.Close()

	// The reference rate counts compressed bytes and the stream's monitor counts content, so that no compression
	// ratio makes a member seem slow.
	input := &decompressingReader{input: response, reportSaving: func(byteCount int64) { request.response.byteCount.Add(byteCount) }}
	err = object.ReadStream(input, func(info object.Info, content io.Reader) error {
		expectedSize, isRequested := expectedSizes[info.Digest]
		if !isRequested {
			return fmt.Errorf("%w: %s was not requested", object.ErrCorrupt, info.Digest)
		}
		if err := f.storeObject(ctx, info, expectedSize, content); err != nil {
			interrupted = info.Digest
			return err
		}
		delete(expectedSizes, info.Digest)
		return nil
	})
	return interrupted, err
}

// storeObject ends the fetch if the sink fails.
func (f *objectFetch) storeObject(ctx context.Context, info object.Info, expectedSize int64, content io.Reader) error {
	if info.Size != expectedSize && (expectedSize != 0 || info.Size > maxUnknownSize) {
		return fmt.Errorf("object %s: expected size %d, actual size %d", info.Digest, expectedSize, info.Size)
	}
	input := &errorRecordingReader{HashingReader: object.NewHashingReader(content)}
	_, err := f.sink.PutObject(ctx, input)
	if err != nil && input.err == nil {
		f.cancel(fmt.Errorf("store object %s: %w", info.Digest, err))
	}
	return cmp.Or(input.err, err)
}

// errorRecordingReader keeps the last error other than io.EOF.
type errorRecordingReader struct {
	object.HashingReader
	err error
}

func (r *errorRecordingReader) Read(buffer []byte) (int, error) {
	count, err := r.HashingReader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}
