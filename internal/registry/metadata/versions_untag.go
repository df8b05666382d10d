package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// deletionBatchSize is the number of tags and versions that one transaction deletes. Each takes up to three writes.
const deletionBatchSize = kv.MaxTransactionSize / 3

// DeleteVersionsAndTags deletes the versions that selectVersions returns, and their tags. selectVersions may be called
// several times, and may add a few conditions. Nothing is deleted unless the caller of ctx may delete everything.
//
// Up to deletionBatchSize tags and versions are deleted atomically. More take several transactions, and if a concurrent
// write makes a later one impossible, the error says that tags were deleted.
func (s *VersionStore) DeleteVersionsAndTags(ctx context.Context, selectVersions func(*kv.Transaction) ([]Version, error)) error {
	for deletedCount := 0; ; deletedCount += deletionBatchSize {
		isComplete, err := kv.RetryOnConflict(func() (bool, error) { return s.deleteBatch(ctx, selectVersions) })
		if err != nil && deletedCount > 0 {
			return protocol.Errorf(protocol.CodeUnavailable, "the deletion stopped after %d tags and versions: %v", deletedCount, err)
		}
		if err != nil || isComplete {
			return err
		}
	}
}

func (s *VersionStore) deleteBatch(ctx context.Context, selectVersions func(*kv.Transaction) ([]Version, error)) (isComplete bool, err error) {
	var transaction kv.Transaction
	selected, err := selectVersions(&transaction)
	if err != nil || len(selected) == 0 {
		return true, err
	}
	var versions []protocol.Reference
	for _, version := range selected {
		versions = append(versions, version.Reference())
	}
	// Versions are read first: a tag that the later read misses has changed its version's revision.
	versionDeletions, err := s.prepareVersionDeletions(ctx, versions)
	if err != nil {
		return false, err
	}
	deletions, err := s.prepareTagDeletions(ctx, versions)
	if err != nil {
		return false, err
	}
	deletions = append(deletions, versionDeletions...)
	for _, deletion := range deletions[:min(len(deletions), deletionBatchSize)] {
		transaction.If, transaction.Then = append(transaction.If, deletion.If...), append(transaction.Then, deletion.Then...)
	}
	_, err = s.db.Commit(ctx, transaction)
	return len(deletions) <= deletionBatchSize, err
}

func (s *VersionStore) prepareVersionDeletions(ctx context.Context, versions []protocol.Reference) ([]kv.Transaction, error) {
	deletions := make([]kv.Transaction, len(versions))
	for index, reference := range versions {
		stored, err := kv.GetForUpdate(ctx, &deletions[index], s.versions, reference.String())
		if err == nil && !stored.Exists() {
			err = kv.ErrConflict
		}
		if err = cmp.Or(err, checkOwner(ctx, reference, stored.Value.Owner)); err != nil {
			return nil, err
		}
		s.appendVersionDeletion(&deletions[index], stored.Value)
	}
	return deletions, nil
}

// prepareTagDeletions returns the deletion of each tag that names one of versions, which are of one repository.
func (s *VersionStore) prepareTagDeletions(ctx context.Context, versions []protocol.Reference) (deletions []kv.Transaction, err error) {
	tags, _, err := s.store.Tags.listLiveTags(ctx, versions[0].Repository+":")
	isDeleted := func(version protocol.Reference) bool { return slices.Contains(versions, version) }
	for _, tag := range tags {
		event := tag.Value.Event
		if !slices.ContainsFunc(event.ListVersions(), isDeleted) {
			continue
		}
		if !event.Rollout.IsZero() {
			return nil, protocol.Errorf(protocol.CodeConflict, "the image is tagged as %s, which has a staged rollout or pinned sites: roll back and unpin first", event.Tag)
		}
		if err := checkOwner(ctx, event.Reference(), tag.Value.Owner); err != nil {
			return nil, err
		}
		deletion := kv.Transaction{If: []kv.Condition{s.store.Tags.tags.IfUnchanged(tag)}}
		if err := s.store.Tags.appendTagDeletion(ctx, &deletion, tag.Value); err != nil {
			return nil, err
		}
		deletions = append(deletions, deletion)
	}
	return deletions, err
}
