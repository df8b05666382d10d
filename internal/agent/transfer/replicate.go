package transfer

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

// stepInterval is the least time between two steps, which lets one announcement cover many changes.
const stepInterval = 5 * time.Millisecond

// replicator is the state of Store.replicate. Store.mutex guards adopting.
type replicator struct {
	store    *Store
	group    sync.WaitGroup
	adopting map[object.Digest]bool
}

// runReplication announces this robot's transfers and copies what peers announce, until ctx ends.
func (s *Store) runReplication(ctx context.Context) {
	r := &replicator{store: s, adopting: map[object.Digest]bool{}}
	defer r.group.Wait()
	for {
		localChanged, membersChanged := s.localChanged.Wait(), s.mesh.Changed(stateTopic)
		r.runStep(ctx)
		select {
		case <-localChanged:
		case <-membersChanged:
		case <-ctx.Done():
		}
		if notify.Sleep(ctx, stepInterval) != nil {
			return
		}
	}
}

func (r *replicator) runStep(ctx context.Context) {
	s, trust := r.store, r.store.trust.GetTrust()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.markRetiredLocked(trust)
	s.refreshMembersLocked()
	s.announceLocked()
	r.adoptPlansLocked(ctx)
	for _, t := range s.transfers {
		if t.cancelFetch == nil && !r.adopting[t.ID()] && !t.isCompleteLocked() {
			r.startFetchLocked(ctx, t)
		}
	}
	s.announced.Broadcast()
}

func (r *replicator) startFetchLocked(ctx context.Context, t *Transfer) {
	ctx, cancel := context.WithCancel(ctx)
	t.cancelFetch = cancel
	r.group.Go(func() {
		defer cancel()
		t.fetchItems(ctx)

		r.store.mutex.Lock()
		defer r.store.mutex.Unlock()
		t.cancelFetch = nil
		r.store.localChanged.Broadcast() // A segment may have been discarded meanwhile.
	})
}

// adoptPlansLocked fetches each plan that a member announces as its origin, unless it was removed here.
func (r *replicator) adoptPlansLocked(ctx context.Context) {
	s := r.store
	origins := map[object.Digest]string{}
	for _, member := range s.members {
		for _, entry := range member.announcements {
			if entry.Origin == member.Name {
				origins[entry.Plan] = member.Name
			}
		}
	}
	maps.DeleteFunc(s.removed, func(planID object.Digest, _ bool) bool { return origins[planID] == "" })
	for planID := range origins {
		if s.transfers[planID] == nil && !s.removed[planID] && !r.adopting[planID] {
			r.adopting[planID] = true
			r.group.Go(func() { r.adoptPlan(ctx, planID) })
		}
	}
}

func (r *replicator) adoptPlan(ctx context.Context, planID object.Digest) {
	s := r.store
	if s.fetchPlan(ctx, planID); s.FindTransfer(planID) == nil {
		_ = notify.Sleep(ctx, writeRetryDelay) // No step follows the end of ctx.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(r.adopting, planID)
	s.localChanged.Broadcast()
}
