package metadata

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// PruneHistories deletes the events that name only deleted versions, except the latest event of each tag. It keeps the logs, and so
// all withdrawals. It skips the tags of earlier releases, whose state is derived from their histories.
func (s *TagStore) PruneHistories(ctx context.Context) error {
	// The versions are read later, so they include those of every event up to the tags' sequences.
	tags, _, err := s.tags.List(ctx, "")
	if err != nil {
		return err
	}
	isStored, err := s.store.Versions.ListStoredKeys(ctx)
	if err != nil {
		return err
	}
	lastEvents := map[protocol.Reference]protocol.TagEvent{}
	for _, tag := range tags {
		if tag.Value.hasLog() {
			lastEvents[tag.Value.Event.Reference()] = tag.Value.Event
		}
	}

	return kv.DeleteMatching(ctx, s.history, historyPageSize, func(record kv.Record[historyEntry]) bool {
		event := record.Value.TagEvent
		last, hasLog := lastEvents[event.Reference()]
		precedesLast := event.Sequence < last.Sequence || (event.Sequence == last.Sequence && last.IsDeletion && !event.IsDeletion)
		return hasLog && precedesLast && !slices.ContainsFunc([]object.Digest{event.Version, event.Rollout.Candidate}, func(version object.Digest) bool {
			return isStored[protocol.Reference{Repository: event.Repository, Digest: version}.String()]
		})
	})
}

// ListStoredKeys returns the set of the references by digest of all versions.
func (s *VersionStore) ListStoredKeys(ctx context.Context) (map[string]bool, error) {
	versions, _, err := s.versions.List(ctx, "")
	isStored := make(map[string]bool, len(versions))
	for _, version := range versions {
		isStored[version.Key] = true
	}
	return isStored, err
}
