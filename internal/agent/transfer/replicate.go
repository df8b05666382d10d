package transfer

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// stepInterval is the least time between two steps, which lets one announcement cover many changes.
	stepInterval = 5 * time.Millisecond
	// tickInterval is the greatest time between two steps while a transfer is incomplete.
	tickInterval = 250 * time.Millisecond

	// maxSourceFailures is the number of consecutive failed requests after which a peer is ignored.
	maxSourceFailures = 4
	// failurePenalty is how long a slow or failed peer is asked last, or a repeatedly failed one is ignored.
	failurePenalty = 10 * time.Second
	// corruptionPenalty is how long a peer that sent invalid data is ignored.
	corruptionPenalty = time.Minute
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
			requestContext, cancel := context.WithCancel(ctx)
			pending.cancel = cancel
			r.group.Go(func() {
				defer cancel()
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
			if entry.Origin == member.name {
				origins[entry.Plan] = member.name
			}
		}
	}
	maps.DeleteFunc(s.removed, func(planID object.Digest, _ bool) bool { return origins[planID] == "" })
	for planID, origin := range origins {
		if s.transfers[planID] == nil && !s.removed[planID] && !r.adopting[planID] {
			r.adopting[planID] = true
			r.group.Go(func() { r.adoptPlan(ctx, planID, origin) })
		}
	}
}

func (r *replicator) adoptPlan(ctx context.Context, planID object.Digest, origin string) {
	s := r.store
	if s.fetchPlan(ctx, planID, []string{origin}); s.FindTransfer(planID) == nil {
		_ = notify.Sleep(ctx, writeRetryDelay) // No step follows the end of ctx.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(r.adopting, planID)
	s.localChanged.Broadcast()
}

// recordArrival notes that one more item of a request is stored.
func (t *Transfer) recordArrival(pending *request) {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	t.arrivalInterval += (time.Since(pending.lastProgress) - t.arrivalInterval) / 8
	pending.lastProgress = time.Now()
}

// finishRequest updates the health of the request's source.
func (t *Transfer) finishRequest(finished *request, err error) {
	s := t.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.notifyLocalChange()
	delete(t.requests, finished)
	health, now := t.sources[finished.source], time.Now()
	switch {
	case err == nil, t.isRemoved, errors.Is(err, peer.ErrNotMember):
		health.failureCount = 0
	case errors.Is(err, errWrite):
		s.logger.Warn("replicate transfer", "error", err)
	case errors.Is(err, context.Canceled):
		health.demotedUntil = now.Add(failurePenalty)
	case errors.Is(err, object.ErrCorrupt), errors.Is(err, protocol.ErrBadSignature):
		s.logger.Warn("peer sent invalid data", "peer", finished.source, "error", err)
		health.ignoredUntil, health.sentInvalidData = now.Add(corruptionPenalty), true
	default:
		s.logger.Debug("fetch segments from peer", "peer", finished.source, "error", err)
		health.retryTime, health.demotedUntil = now.Add(tickInterval), now.Add(failurePenalty)
		if health.failureCount++; health.failureCount >= maxSourceFailures || errors.Is(err, peer.ErrStalled) {
			health.ignoredUntil, health.sentInvalidData = now.Add(failurePenalty), false
		}
	}
	t.sources[finished.source] = health
}
