package kv

// etcd's reads take the locks that its apply loop needs, so thousands of concurrent ones stall the replication. Beyond
// maxDirectReadCount, reads of single keys therefore share one linearizable read, and use this node's copy at its revision.

import (
	"context"
	"runtime"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/base/batch"
)

const maxDirectReadCount = 32

// sharedReads is safe for concurrent use.
type sharedReads struct {
	directSlots, localSlots *semaphore.Weighted
	rounds                  *batch.Reader[struct{}, *readRound]
}

// readRound is the result of a linearizable read that started after each of its callers arrived.
type readRound struct {
	revision int64
	// reads maps a key to the function that reads it at revision once.
	reads sync.Map
}

func newSharedReads(store *Store) sharedReads {
	return sharedReads{
		directSlots: semaphore.NewWeighted(maxDirectReadCount), localSlots: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 2))),
		rounds: batch.NewReader(func(ctx context.Context, _ struct{}) (*readRound, error) {
			revision, err := store.ReadRevision(ctx)
			return &readRound{revision: revision}, err
		}),
	}
}

// readKey is readRange for one key. The caller must not modify the result.
func (s *Store) readKey(ctx context.Context, key string) (response *clientv3.GetResponse, err error) {
	if needsLeader := getReadRevision(ctx) == 0 && !s.HasPassedBarrier(ctx); needsLeader {
		if s.sharedReads.directSlots.TryAcquire(1) {
			defer s.sharedReads.directSlots.Release(1)
		} else if response, err = s.readKeyInRound(ctx, key); !isRevisionMissing(err) {
			return response, err
		}
	}
	response, _, err = s.readRange(ctx, key)
	return response, err
}

func (s *Store) readKeyInRound(ctx context.Context, key string) (*clientv3.GetResponse, error) {
	round, err := s.sharedReads.rounds.Read(ctx, struct{}{})
	if err != nil {
		return nil, err
	}
	read, _ := round.reads.LoadOrStore(key, sync.OnceValues(func() (*clientv3.GetResponse, error) {
		ctx, cancel := context.WithTimeout(s.lifetime, operationTimeout) // The result serves other callers too.
		defer cancel()
		if s.sharedReads.localSlots.Acquire(ctx, 1) != nil {
			return nil, ErrUnavailable
		}
		defer s.sharedReads.localSlots.Release(1)
		response, err := s.executeOperation(context.WithoutCancel(ctx), clientv3.OpGet(key, clientv3.WithRev(round.revision), clientv3.WithSerializable()))
		return response.Get(), err
	}))
	return read.(func() (*clientv3.GetResponse, error))()
}
