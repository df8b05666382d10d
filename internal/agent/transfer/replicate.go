package transfer

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// stepInterval is the least time between two steps, which lets one announcement cover many changes.
	stepInterval = 5 * time.Millisecond
	// tickInterval is the greatest time between two steps while a transfer is incomplete.
	tickInterval = 250 * time.Millisecond
)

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
		var tick <-chan time.Time
		if r.runStep(ctx) {
			tick = time.After(tickInterval)
		}
		select {
		case <-localChanged:
		case <-membersChanged:
		case <-tick:
		case <-ctx.Done():
		}
		if notify.Sleep(ctx, stepInterval) != nil {
			return
		}
	}
}

func (r *replicator) runStep(ctx context.Context) (needsTick bool) {
	s := r.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshMembersLocked()
	s.announceLocked()
	r.adoptPlansLocked(ctx)
	for _, t := range s.transfers {
		if len(s.members) == 0 || t.isCompleteLocked() {
			continue
		}
		needsTick = true
		for _, pending := range t.scheduleLocked(time.Now(), t.listReplicasLocked()) {
			requestContext, cancel := context.WithCancelCause(ctx)
			pending.cancel = cancel
			r.group.Go(func() {
				defer cancel(nil)
				t.finishRequest(pending, t.receiveItems(requestContext, pending))
			})
		}
	}
	return needsTick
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

// finishRequest updates the health of the request's source, unless the failure is this robot's.
func (t *Transfer) finishRequest(finished *request, err error) {
	s := t.store
	if errors.Is(err, errWrite) {
		s.logger.Warn("replicate transfer", "error", err)
	} else if !errors.Is(err, ErrRemoved) {
		s.mesh.RecordFetch(finished.source, err)
	}
	if err != nil {
		s.logger.Debug("fetch segments from peer", "peer", finished.source, "error", err)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(t.requests, finished)
	s.notifyLocalChange()
}
