package webhook

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	leadershipCheckInterval      = time.Second
	minRetryDelay, maxRetryDelay = time.Second, 5 * time.Minute
	maxFailureLength             = 300
)

// sender delivers the events of one revision of a webhook's settings.
type sender struct {
	revision int64
	stop     context.CancelFunc
}

// eventQueue has the first of the events that are pending after position. It avoids sorting the whole log for each event of a backlog.
type eventQueue struct {
	position metadata.EventPosition
	events   []kv.Record[protocol.Event]
}

// Start delivers and prunes events while isLeader returns true, until stop is called. getTime dates the signatures.
func (s *Service) Start(isLeader func() bool, getTime func() time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		senders := map[string]sender{}
		for notify.Sleep(ctx, leadershipCheckInterval) == nil {
			isSending := isLeader() && s.store.Backups.CheckConfirmedInCache() == nil // The snapshot may have a URL that was replaced.
			for name, current := range senders {
				if !isSending || s.mirror.Get(name).Revision != current.revision {
					current.stop()
					delete(senders, name)
				}
			}
			if !isSending {
				continue
			}
			for _, webhook := range s.mirror.List() {
				if _, isRunning := senders[webhook.Key]; !isRunning {
					senderContext, stopSender := context.WithCancel(ctx)
					senders[webhook.Key] = sender{webhook.Revision, stopSender}
					running.Go(func() { s.runSender(senderContext, webhook, getTime) })
				}
			}
			if err := s.store.Events.PruneEvents(ctx, metadata.EventLimit); err != nil && ctx.Err() == nil {
				s.logger.Warn("prune the events", "error", err)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (s *Service) runSender(ctx context.Context, webhook kv.Record[settings], getTime func() time.Time) {
	var queue eventQueue
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		changed := s.store.Events.Changed()
		isIdle, err := s.deliverNextEvent(ctx, webhook, &queue, getTime)
		switch {
		case err != nil:
			if ctx.Err() == nil {
				s.logger.Warn("an event was not delivered", "webhook", webhook.Key, "retry_delay", retryDelay, "error", err)
			}
			_ = notify.Sleep(ctx, retryDelay)
			retryDelay = min(2*retryDelay, maxRetryDelay)
		case isIdle:
			select {
			case <-changed:
			case <-ctx.Done():
			}
		default:
			retryDelay = minRetryDelay
		}
	}
}

func (s *Service) deliverNextEvent(ctx context.Context, webhook kv.Record[settings], queue *eventQueue, getTime func() time.Time) (isIdle bool, err error) {
	var transaction kv.Transaction
	stored, err := kv.GetForUpdate(ctx, &transaction, s.progress, webhook.Key)
	if err != nil {
		return false, err
	}
	// Only a success refills queue, so an event that is pruned during the receiver's outage is not sent.
	pending, isCurrent := queue.events, queue.position == getPosition(webhook, stored)
	*queue = eventQueue{}
	if len(pending) == 0 || !isCurrent {
		pending = s.listPendingEvents(webhook, stored)
	}
	if len(pending) == 0 {
		return true, nil
	}
	// This read follows the event's commit, so no event goes to a URL that was deleted or replaced before it.
	if current, err := kv.GetForUpdate(ctx, &transaction, s.webhooks, webhook.Key); err != nil || current.Revision != webhook.Revision {
		return err == nil, err
	}

	next := progress{Position: metadata.GetEventPosition(pending[0])}
	failure := sendEvent(ctx, webhook.Value, pending[0].Value, getTime())
	if failure == nil {
		*queue = eventQueue{position: next.Position, events: pending[1:]}
	} else {
		next = progress{Position: getPosition(webhook, stored), Failure: protocol.TruncateText(failure.Error(), maxFailureLength)}
	}
	if next.Position != stored.Value.Position || next.Failure != stored.Value.Failure {
		next.SkippedRevisions = stored.Value.SkippedRevisions
		transaction.Then = []kv.Operation{s.progress.Put(webhook.Key, next)}
		_, err = s.store.KV.Commit(ctx, transaction)
	}
	return false, errors.Join(failure, err)
}
