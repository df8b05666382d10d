package kv

// A linearizable read costs a follower two round trips, and a tag move has ten of them. But once one such read has
// completed that started after a request arrived, this node's own copy has every write that preceded the request.
// A barrier lets the request's further reads use that copy.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// readProgress records how recent this node's copy is known to be. No field falls.
type readProgress struct {
	mutex sync.Mutex
	// startedCount numbers the linearizable reads by their start. lastCompleted is the highest number among those that succeeded.
	startedCount, lastCompleted uint64
	// revision is the highest that any read, commit or watch has reported.
	revision int64
}

func (p *readProgress) getStartedCount() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.startedCount
}

func (p *readProgress) startRead() (number uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startedCount++
	return p.startedCount
}

func (p *readProgress) completeRead(number uint64, revision int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastCompleted, p.revision = max(p.lastCompleted, number), max(p.revision, revision)
}

func (p *readProgress) observeRevision(revision int64) { p.completeRead(0, revision) }

// barrier is passed once a linearizable read completes whose number exceeds startedCount.
type barrier struct {
	store        *Store
	startedCount uint64
	hasEnded     atomic.Bool
}

type barrierKey struct{}

// WithBarrier returns a context for one request, until end is called. Its reads and Mirror.Sync calls include every
// write that completed before this call, and all that this Store has returned since, but maybe no other write.
// So the request must not learn of a later write by other means, such as from another node, and then expect to read it.
func (s *Store) WithBarrier(ctx context.Context) (_ context.Context, end func()) {
	created := &barrier{store: s, startedCount: s.progress.getStartedCount()}
	return context.WithValue(ctx, barrierKey{}, created), func() { created.hasEnded.Store(true) }
}

// HasPassedBarrier reports whether a read in ctx needs no round trip.
func (s *Store) HasPassedBarrier(ctx context.Context) bool { return s.getBarrierRevision(ctx) != 0 }

// getBarrierRevision returns a revision that is recent enough for a read in ctx, or 0 if only the leader knows one.
func (s *Store) getBarrierRevision(ctx context.Context) int64 {
	current, _ := ctx.Value(barrierKey{}).(*barrier)
	if current == nil || current.store != s || current.hasEnded.Load() {
		return 0
	}
	s.progress.mutex.Lock()
	defer s.progress.mutex.Unlock()
	if s.progress.lastCompleted <= current.startedCount {
		return 0
	}
	return s.progress.revision
}

type staleReadsKey struct{}

// WithStaleReads returns a context in which Table.ReadPage reads this node's copy, however old that is, and ignores AtRevision.
// It is for immutable records whose content the caller verifies.
func WithStaleReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, staleReadsKey{}, true)
}

// readRange returns the result of a get operation, and the revision whose state that has.
func (s *Store) readRange(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, int64, error) {
	if ctx.Value(staleReadsKey{}) != nil {
		response, err := s.executeOperation(ctx, clientv3.OpGet(key, append(options, clientv3.WithSerializable())...))
		if err != nil {
			return nil, 0, err
		}
		return response.Get(), response.Get().Header.Revision, nil
	}
	requestedRevision := getReadRevision(ctx)
	revision := s.getBarrierRevision(ctx)
	if requestedRevision != 0 { // This node has had a pinned revision, so that needs no round trip either.
		revision = max(revision, GetPinnedRevision(ctx))
	}
	if revision != 0 && requestedRevision <= revision {
		if requestedRevision != 0 {
			revision = requestedRevision
		}
		response, err := s.executeOperation(ctx, clientv3.OpGet(key, append(options, clientv3.WithRev(revision), clientv3.WithSerializable())...))
		if !isRevisionMissing(err) {
			return response.Get(), revision, err
		}
	}
	return s.readLinearizably(ctx, requestedRevision, key, options...)
}

// isRevisionMissing reports whether a local read must be repeated. A member that has just rejoined may not have the revision yet.
func isRevisionMissing(err error) bool {
	return errors.Is(err, rpctypes.ErrFutureRev) || errors.Is(err, rpctypes.ErrCompacted)
}

// readLinearizably reads the current revision if revision is 0.
func (s *Store) readLinearizably(ctx context.Context, revision int64, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, int64, error) {
	number := s.progress.startRead()
	response, err := s.executeOperation(ctx, clientv3.OpGet(key, append(options, clientv3.WithRev(revision))...))
	if err != nil {
		return nil, 0, err
	}
	s.progress.completeRead(number, response.Get().Header.Revision)
	if revision == 0 {
		revision = response.Get().Header.Revision
	}
	return response.Get(), revision, nil
}
