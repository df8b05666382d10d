package metadata

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

const (
	// EventLimit is the number of events that pruning keeps.
	EventLimit      = 10_000
	maxReasonLength = 1000

	eventTableName = "events"
	// WebhookProgressTableName holds values with an EventPosition. Like the events, it is not part of a backup.
	WebhookProgressTableName = "webhook-progress"
)

// EventPosition orders events by their commits. It is valid only in the cluster that stores them.
type EventPosition struct {
	Revision int64  `cbor:"1,keyasint"`
	ID       string `cbor:"2,keyasint,omitempty"`
}

func (p EventPosition) compare(other EventPosition) int {
	return cmp.Or(cmp.Compare(p.Revision, other.Revision), cmp.Compare(p.ID, other.ID))
}

// GetEventPosition returns the position of a result of EventLog.ListCachedEvents.
func GetEventPosition(record kv.Record[protocol.Event]) EventPosition {
	return EventPosition{Revision: record.Revision, ID: record.Key}
}

// EventLog holds the latest events. Each is written once, in the transaction of its change. A node of release 3 would put them into
// a backup, so none is written before all nodes are upgraded.
type EventLog struct {
	subject
	events *kv.Table[protocol.Event]
	mirror *kv.Mirror[protocol.Event]
}

// BuildWrite returns the write of event, with the state of tag and the caller of ctx.
func (s *EventLog) BuildWrite(ctx context.Context, event protocol.Event, tag protocol.TagEvent) kv.Operation {
	event.ID, event.UnixTime, event.Actor = "evt_"+rand.Text(), s.store.Clock.getTime().Unix(), s.store.Audit.getActor(ctx)
	event.Tag, event.Sequence, event.Version, event.Candidate = tag.Reference(), tag.Sequence, tag.Version, tag.Rollout.Candidate
	event.Reason = protocol.TruncateText(event.Reason, maxReasonLength)
	return s.events.Put(event.ID, event)
}

var eventTypes = map[protocol.RolloutAction]protocol.EventType{
	rollout.ActionSet:        protocol.EventTagMoved,
	protocol.RolloutStart:    protocol.EventRolloutStarted,
	protocol.RolloutExpand:   protocol.EventRolloutExpanded,
	protocol.RolloutPause:    protocol.EventRolloutPaused,
	protocol.RolloutResume:   protocol.EventRolloutResumed,
	protocol.RolloutRollBack: protocol.EventRolloutRolledBack,
	protocol.RolloutPin:      protocol.EventRolloutPinned,
	protocol.RolloutUnpin:    protocol.EventRolloutUnpinned,
}

// describeTagChange returns the event of action, which turned previous into tag.
func describeTagChange(previous, tag protocol.TagEvent, action protocol.RolloutAction) protocol.Event {
	event, plan := protocol.Event{Type: eventTypes[action]}, tag.StagePlan
	isSelection := action == protocol.RolloutStart || action == protocol.RolloutExpand
	switch {
	case tag.IsDeletion:
		event.Type = protocol.EventTagDeleted
	case isSelection && tag.Rollout.Candidate.IsZero():
		event.Type = protocol.EventRolloutCompleted
		// An operator's expansion completes the plan without beginning a stage.
		if plan != nil && (action == protocol.RolloutStart || (previous.StagePlan.IsRunning() && plan.StageIndex > previous.StagePlan.StageIndex)) {
			event.Stage = plan.StageIndex + 1
		}
	case previous.StagePlan.IsRunning() && plan != nil && plan.State == protocol.StagesExhausted:
		event.Type, event.Stage = protocol.EventStagesPassed, plan.StageIndex+1
	case action == protocol.RolloutPause && !previous.Rollout.IsPaused:
		event.Reason = tag.Rollout.PauseReason
	case action == protocol.RolloutRollBack && plan != nil:
		event.Reason = plan.RollbackReason
	}
	if plan.IsRunning() {
		event.Stage = plan.StageIndex + 1
	}
	return event
}

// appendTagEvent adds the event of action, which turned previous into tag, to transaction.
func (s *EventLog) appendTagEvent(ctx context.Context, transaction *kv.Transaction, previous, tag protocol.TagEvent, action protocol.RolloutAction) error {
	isUpgraded, err := s.store.Format.HasRelease4Format(ctx)
	if isUpgraded {
		transaction.Then = append(transaction.Then, s.BuildWrite(ctx, describeTagChange(previous, tag, action), tag))
	}
	return err
}

// SyncEvents makes ListCachedEvents include every event that was committed before the call.
func (s *EventLog) SyncEvents(ctx context.Context) error { return s.mirror.Sync(ctx) }

// Changed returns a channel that closes after the next event. Call it before ListCachedEvents.
func (s *EventLog) Changed() <-chan struct{} { return s.mirror.Changed() }

// ListCachedEvents returns the events after position, in order.
func (s *EventLog) ListCachedEvents(position EventPosition) []kv.Record[protocol.Event] {
	records := slices.DeleteFunc(s.mirror.ListUnordered(), func(record kv.Record[protocol.Event]) bool { return GetEventPosition(record).compare(position) <= 0 })
	slices.SortFunc(records, func(left, right kv.Record[protocol.Event]) int {
		return GetEventPosition(left).compare(GetEventPosition(right))
	})
	return records
}

// ListEvents implements protocol.ListEvents.
func (s *EventLog) ListEvents(ctx context.Context, query protocol.EventQuery) (protocol.EventPage, error) {
	if query.PageSize < 0 || query.PageSize > protocol.MaxEventPageSize {
		return protocol.EventPage{}, protocol.Errorf(protocol.CodeInvalid, "invalid limit %d: expected 1 to %d", query.PageSize, protocol.MaxEventPageSize)
	}
	if err := s.SyncEvents(ctx); err != nil {
		return protocol.EventPage{}, err
	}
	records := access.SelectAllowed(ctx, s.ListCachedEvents(EventPosition{}), func(record kv.Record[protocol.Event]) string { return record.Value.Tag.Repository })
	previousIndex := slices.IndexFunc(records, func(record kv.Record[protocol.Event]) bool { return record.Key == query.After })
	records = records[previousIndex+1:]

	page := protocol.EventPage{Events: []protocol.Event{}, HasGap: query.After != "" && previousIndex < 0}
	for _, record := range records[:min(len(records), cmp.Or(query.PageSize, protocol.MaxEventPageSize))] {
		page.Events = append(page.Events, record.Value)
	}
	return page, nil
}

// PruneEvents deletes all but the keptCount latest events.
func (s *EventLog) PruneEvents(ctx context.Context, keptCount int) error {
	if s.mirror.CountRecords() <= keptCount {
		return nil
	}
	records := s.ListCachedEvents(EventPosition{})
	for batch := range slices.Chunk(records[:max(0, len(records)-keptCount)], kv.MaxTransactionSize) {
		var transaction kv.Transaction
		for _, record := range batch {
			transaction.Then = append(transaction.Then, s.events.Delete(record.Key))
		}
		if _, err := s.db.Commit(ctx, transaction); err != nil {
			return err
		}
	}
	return nil
}
