// Package webhook sends the events of metadata.EventLog to HTTP receivers, in order and at least once. See docs/api.md.
//
// Only the Raft leader sends, with one goroutine for each webhook, so no request of a client or of another webhook waits for a
// receiver. It stores a webhook's position after each accepted event. Two leaders can only repeat events.
package webhook

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/url"
	"path"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	maxWebhookCount = 32
	maxPatternCount = 32
	maxURLLength    = 2048
	// The sizes of a secret are those that the Standard Webhooks specification allows.
	minSecretSize, maxSecretSize = 24, 64
)

// settings is the record of a webhook. The audit log shows it as JSON.
type settings struct {
	URL      string                 `cbor:"1,keyasint" json:"-"`
	Secret   []byte                 `cbor:"2,keyasint" json:"-"`
	Patterns []string               `cbor:"3,keyasint,omitempty" json:"events"`
	Format   protocol.WebhookFormat `cbor:"4,keyasint" json:"format"`
}

func (s settings) matchesType(eventType protocol.EventType) bool {
	return len(s.Patterns) == 0 || slices.ContainsFunc(s.Patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, string(eventType)) // A malformed pattern matches nothing.
		return isMatch
	})
}

// progress is absent until a webhook's first attempt or change, and after a restore.
type progress struct {
	// Position is that of the last event that needs no delivery.
	Position metadata.EventPosition `cbor:"1,keyasint"`
	Failure  string                 `cbor:"2,keyasint,omitempty"`
	// SkippedRevisions has, for each type that was added to the webhook, the revision of the last event before that.
	SkippedRevisions map[protocol.EventType]int64 `cbor:"3,keyasint,omitempty"`
}

// getPosition starts a webhook without progress at the write of its settings.
func getPosition(webhook kv.Record[settings], stored kv.Record[progress]) metadata.EventPosition {
	if stored.Exists() {
		return stored.Value.Position
	}
	return metadata.EventPosition{Revision: webhook.Revision}
}

// Service is safe for concurrent use.
type Service struct {
	store    *metadata.Store
	logger   *slog.Logger
	webhooks *kv.Table[settings]
	mirror   *kv.Mirror[settings]
	progress *kv.Table[progress]
}

// NewService returns the Service of one node. ctx bounds only the call.
func NewService(ctx context.Context, store *metadata.Store, logger *slog.Logger) (_ *Service, err error) {
	s := &Service{store: store, logger: logger, webhooks: kv.NewTable[settings](store.KV, "webhooks"), progress: kv.NewTable[progress](store.KV, metadata.WebhookProgressTableName)}
	s.mirror, err = kv.NewMirror(ctx, s.webhooks)
	return s, err
}

// RegisterRoutes serves the events, and the settings of webhooks.
func (s *Service) RegisterRoutes(router *access.Router) {
	access.Register(router, protocol.ListEvents, s.store.Events.ListEvents)
	access.Register(router, protocol.SetWebhook, s.setWebhook)
	access.Register(router, protocol.DeleteWebhook, s.deleteWebhook)
	access.Register(router, protocol.ListWebhooks, s.listWebhooks)
}

func validateRequest(request protocol.SetWebhookRequest) error {
	parsed, err := url.Parse(request.URL)
	switch {
	case err != nil || len(request.URL) > maxURLLength || parsed.Hostname() == "" || !slices.Contains([]string{"http", "https"}, parsed.Scheme):
		return protocol.Errorf(protocol.CodeInvalid, "invalid webhook URL: expected https://HOST/PATH, in at most %d bytes", maxURLLength)
	case request.Format != protocol.WebhookJSON && request.Format != protocol.WebhookSlack:
		return protocol.Errorf(protocol.CodeInvalid, "invalid webhook format %.40q: expected json or slack", request.Format)
	case len(request.Secret) < minSecretSize || len(request.Secret) > maxSecretSize:
		return protocol.Errorf(protocol.CodeInvalid, "invalid webhook secret of %d bytes: expected %d to %d", len(request.Secret), minSecretSize, maxSecretSize)
	case len(request.Patterns) > maxPatternCount:
		return protocol.Errorf(protocol.CodeInvalid, "%d event patterns exceed the limit of %d", len(request.Patterns), maxPatternCount)
	}
	for _, pattern := range request.Patterns {
		if !slices.ContainsFunc(protocol.ListEventTypes(), settings{Patterns: []string{pattern}}.matchesType) {
			return protocol.Errorf(protocol.CodeInvalid, "the pattern %.40q matches none of the events %v", pattern, protocol.ListEventTypes())
		}
	}
	return protocol.ValidateName("webhook", request.Name)
}

func (s *Service) setWebhook(ctx context.Context, request protocol.SetWebhookRequest) (protocol.SetWebhookResult, error) {
	if err := validateRequest(request); err != nil {
		return protocol.SetWebhookResult{}, err
	}
	return kv.ApplyRequest(ctx, s.store.KV, func(transaction *kv.Transaction) (result protocol.SetWebhookResult, err error) {
		if err := s.store.Format.RequireUpgradedNodes(ctx, metadata.Release4FormatVersion); err != nil {
			return result, err
		}
		previous, webhookErr := kv.GetForUpdate(ctx, transaction, s.webhooks, request.Name)
		stored, progressErr := kv.GetForUpdate(ctx, transaction, s.progress, request.Name)
		if err := errors.Join(webhookErr, progressErr, s.mirror.Sync(ctx), s.store.Events.SyncEvents(ctx)); err != nil {
			return result, err
		}
		if !previous.Exists() && s.mirror.CountRecords() >= maxWebhookCount {
			return result, protocol.Errorf(protocol.CodeConflict, "the registry has reached its limit of %d webhooks", maxWebhookCount)
		}

		next := settings{URL: request.URL, Secret: previous.Value.Secret, Patterns: request.Patterns, Format: request.Format}
		if result.IsSecretNew = !previous.Exists() || request.ReplacesSecret; result.IsSecretNew {
			next.Secret = request.Secret
		}
		transaction.Then = append(transaction.Then, s.webhooks.Put(request.Name, next))
		if previous.Exists() { // Its pending events go to the new URL.
			transaction.Then = append(transaction.Then, s.progress.Put(request.Name, s.skipAddedTypes(previous, stored, next)))
		}
		return result, nil
	})
}

// skipAddedTypes returns the progress for the settings next, in which no earlier event of an added type is pending.
func (s *Service) skipAddedTypes(previous kv.Record[settings], stored kv.Record[progress], next settings) progress {
	result := progress{Position: getPosition(previous, stored), SkippedRevisions: map[protocol.EventType]int64{}}
	maps.Copy(result.SkippedRevisions, stored.Value.SkippedRevisions)
	for _, event := range s.store.Events.ListCachedEvents(result.Position) {
		if eventType := event.Value.Type; next.matchesType(eventType) && !previous.Value.matchesType(eventType) {
			result.SkippedRevisions[eventType] = max(result.SkippedRevisions[eventType], event.Revision)
		}
	}
	return result
}

func (s *Service) deleteWebhook(ctx context.Context, name string) (protocol.Empty, error) {
	return kv.ApplyRequest(ctx, s.store.KV, func(transaction *kv.Transaction) (protocol.Empty, error) {
		webhook, err := kv.GetForUpdate(ctx, transaction, s.webhooks, name)
		if err == nil && !webhook.Exists() {
			err = protocol.Errorf(protocol.CodeNotFound, "webhook %.64q not found", name)
		}
		transaction.Then = append(transaction.Then, s.webhooks.Delete(name), s.progress.Delete(name))
		return protocol.Empty{}, err
	})
}

func (s *Service) listPendingEvents(webhook kv.Record[settings], stored kv.Record[progress]) []kv.Record[protocol.Event] {
	events := s.store.Events.ListCachedEvents(getPosition(webhook, stored))
	return slices.DeleteFunc(events, func(event kv.Record[protocol.Event]) bool {
		return !webhook.Value.matchesType(event.Value.Type) || event.Revision <= stored.Value.SkippedRevisions[event.Value.Type]
	})
}

func (s *Service) listWebhooks(ctx context.Context, _ protocol.Empty) ([]protocol.WebhookStatus, error) {
	if err := errors.Join(s.mirror.Sync(ctx), s.store.Events.SyncEvents(ctx)); err != nil {
		return nil, err
	}
	statuses := []protocol.WebhookStatus{}
	for _, webhook := range s.mirror.List() {
		stored, err := s.progress.Get(ctx, webhook.Key)
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, protocol.WebhookStatus{
			Name: webhook.Key, Patterns: append([]string{}, webhook.Value.Patterns...), Format: webhook.Value.Format,
			PendingCount: len(s.listPendingEvents(webhook, stored)), Failure: stored.Value.Failure,
		})
	}
	return statuses, nil
}

// ReadGauges adds nothing without a quorum.
func (s *Service) ReadGauges(ctx context.Context, gauges *telemetry.Gauges) {
	statuses, _ := s.listWebhooks(ctx, protocol.Empty{})
	for _, status := range statuses {
		gauges.Add("wisp_webhook_pending_events", "Events that a webhook's receiver has not accepted.", int64(status.PendingCount), prometheus.Labels{"webhook": status.Name})
	}
}
