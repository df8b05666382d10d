package metadata

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// DeleteVersionAndTags deletes each tag that still names version, and then version. It is not atomic. It fails
// with protocol.CodeConflict if such a tag has a staged rollout or pinned sites, or is set during the call.
func (s *Store) DeleteVersionAndTags(ctx context.Context, version protocol.Reference) error {
	if err := s.checkVersionOwner(ctx, version); err != nil {
		return err
	}
	tags, err := s.ListTags(ctx, version.Repository)
	if err != nil {
		return err
	}
	tags = slices.DeleteFunc(tags, func(tag protocol.TagEvent) bool { return !slices.Contains(tag.ListVersions(), version) })
	if slices.ContainsFunc(tags, func(tag protocol.TagEvent) bool { return !tag.Rollout.IsZero() }) {
		tags = nil // DeleteVersion reports the conflict.
	}
	for _, tag := range tags {
		if _, err := RetryOnConflict(func() (int64, error) { return s.deleteTagAtSequence(ctx, tag.TagRecord) }); err != nil {
			return err
		}
	}
	return s.DeleteVersion(ctx, protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: version})
}

// deleteTagAtSequence does nothing unless record is the tag's current record.
func (s *Store) deleteTagAtSequence(ctx context.Context, record protocol.TagRecord) (int64, error) {
	var transaction Transaction
	current, err := getForUpdate(ctx, &transaction, s.tags, record.Reference().String())
	if err != nil || !current.Value.isLive() || current.Value.Event.Sequence != record.Sequence {
		return 0, err
	}
	if err := checkOwner(ctx, record.Reference(), current.Value.Owner); err != nil {
		return 0, err
	}
	s.appendTagWrites(ctx, &transaction, tagState{Event: protocol.TagEvent{TagRecord: record, IsDeletion: true}})
	return s.Commit(ctx, transaction)
}
