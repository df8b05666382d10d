package protocol

import (
	"github.com/wisp-registry/wisp/internal/object"
)

// Routes of events and webhooks.
var (
	// ListEvents omits the events of repositories that the caller may not use.
	ListEvents    = NewRoute[EventQuery, EventPage]("events", ScopeProgress)
	SetWebhook    = NewRoute[SetWebhookRequest, SetWebhookResult]("webhooks/set", ScopeAdmin).WithRequestIDHeader()
	DeleteWebhook = NewRoute[string, Empty]("webhooks/delete", ScopeAdmin).WithRequestIDHeader()
	ListWebhooks  = NewRoute[Empty, []WebhookStatus]("webhooks/list", ScopeAdmin)
)

// EventType is the kind of an Event.
type EventType string

// The values of EventType.
const (
	EventTagMoved          EventType = "tag.moved"
	EventTagDeleted        EventType = "tag.deleted"
	EventRolloutStarted    EventType = "rollout.started"
	EventRolloutExpanded   EventType = "rollout.expanded"
	EventStagesPassed      EventType = "rollout.stages_passed"
	EventRolloutCompleted  EventType = "rollout.completed"
	EventRolloutPaused     EventType = "rollout.paused"
	EventRolloutResumed    EventType = "rollout.resumed"
	EventRolloutRolledBack EventType = "rollout.rolled_back"
	EventRolloutPinned     EventType = "rollout.pinned"
	EventRolloutUnpinned   EventType = "rollout.unpinned"
	EventRobotFailed       EventType = "robot.failed"
)

// ListEventTypes returns every EventType.
func ListEventTypes() []EventType {
	return []EventType{
		EventTagMoved, EventTagDeleted, EventRolloutStarted, EventRolloutExpanded, EventStagesPassed, EventRolloutCompleted, EventRolloutPaused,
		EventRolloutResumed, EventRolloutRolledBack, EventRolloutPinned, EventRolloutUnpinned, EventRobotFailed,
	}
}

// Event is one change of a tag, or the failures of its followers. Its size does not depend on the fleet.
type Event struct {
	// ID is unique, and has no order.
	ID       string    `cbor:"1,keyasint" json:"id"`
	Type     EventType `cbor:"2,keyasint" json:"type"`
	UnixTime int64     `cbor:"3,keyasint" json:"unix_time"`
	Actor    Actor     `cbor:"4,keyasint,omitzero" json:"actor,omitzero"`
	// Sequence, Version and Candidate are those of Tag after the change.
	Tag       Reference     `cbor:"5,keyasint" json:"tag"`
	Sequence  uint64        `cbor:"6,keyasint" json:"sequence"`
	Version   object.Digest `cbor:"7,keyasint" json:"digest"`
	Candidate object.Digest `cbor:"8,keyasint,omitzero" json:"candidate,omitzero"`
	// Stage counts from 1, and is 0 for a rollout without stages.
	Stage int `cbor:"9,keyasint,omitempty" json:"stage,omitempty"`
	// Reason is why the registry has paused or rolled back by itself, or describes failures. It can have the output of a robot.
	Reason string `cbor:"10,keyasint,omitempty" json:"reason,omitempty"`
	// FailedCount is set for EventRobotFailed. It counts the robots on which FailedVersion has failed since its release.
	FailedCount   int           `cbor:"11,keyasint,omitempty" json:"failed_count,omitempty"`
	FailedVersion object.Digest `cbor:"12,keyasint,omitzero" json:"failed_digest,omitzero"`
}

// MaxEventPageSize is the default and the limit of EventQuery.PageSize.
const MaxEventPageSize = 1000

// EventQuery selects the events after the one with the ID After, or from the oldest on if that is empty.
type EventQuery struct {
	After    string `cbor:"1,keyasint,omitempty" json:"after,omitempty"`
	PageSize int    `cbor:"2,keyasint,omitempty" json:"limit,omitempty"`
}

// EventPage lists events in the order of their commits.
type EventPage struct {
	Events []Event `cbor:"1,keyasint" json:"events"`
	// HasGap reports that EventQuery.After is unknown, as after pruning or a restore. Events then starts with the oldest.
	HasGap bool `cbor:"2,keyasint,omitempty" json:"has_gap"`
}

// WebhookFormat is the body that a webhook sends.
type WebhookFormat string

// The values of WebhookFormat.
const (
	WebhookJSON  WebhookFormat = "json"
	WebhookSlack WebhookFormat = "slack"
)

// SetWebhookRequest creates or replaces a webhook.
type SetWebhookRequest struct {
	Name string `cbor:"1,keyasint"`
	URL  string `cbor:"2,keyasint"`
	// Patterns are those of path.Match, for EventType. Without any, all events are sent.
	Patterns []string      `cbor:"3,keyasint,omitempty"`
	Format   WebhookFormat `cbor:"4,keyasint"`
	// Secret signs the requests of a new webhook. An existing one keeps its own, unless ReplacesSecret is set.
	Secret         []byte `cbor:"5,keyasint"`
	ReplacesSecret bool   `cbor:"6,keyasint,omitempty"`
}

// SetWebhookResult reports whether the webhook uses the request's secret.
type SetWebhookResult struct {
	IsSecretNew bool `cbor:"1,keyasint,omitempty"`
}

// WebhookStatus omits the URL, which is often a secret.
type WebhookStatus struct {
	Name     string        `cbor:"1,keyasint" json:"name"`
	Patterns []string      `cbor:"2,keyasint" json:"events"`
	Format   WebhookFormat `cbor:"3,keyasint" json:"format"`
	// PendingCount counts the events that the receiver has not accepted, and Failure is why the first of them was refused.
	PendingCount int    `cbor:"4,keyasint,omitempty" json:"pending_count"`
	Failure      string `cbor:"5,keyasint,omitempty" json:"failure,omitempty"`
}
