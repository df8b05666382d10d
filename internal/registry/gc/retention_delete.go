package gc

import (
	"context"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// maxComparedNewerCount is the number of expiredVersion.newerVersions that a transaction compares one by one.
	maxComparedNewerCount = 64
	// reservedConditionCount leaves room for the conditions that commitDeletions adds.
	reservedConditionCount = 8
	// downloadAttemptCount is the number of attempts of a transaction that compare the records of a DownloadLister.
	downloadAttemptCount = 2
	// maxRangeAttemptCount limits the attempts of a transaction with buildRangeConditions while its repository receives pushes.
	maxRangeAttemptCount = 20
)

// applyRetention decides again after each conflict, with smaller transactions, so that a version whose records keep
// changing delays no other. Such a version stays until the next collection.
func (c *collection) applyRetention(ctx context.Context) error {
	for _, maxBatchLength := range []int{kv.MaxTransactionSize, kv.MaxTransactionSize, 16, 1} {
		if err := c.deleteExpiredVersions(ctx, maxBatchLength); !errors.Is(err, kv.ErrConflict) && !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
	}
	c.logger.Warn("retention keeps some expired versions until the next collection, because their records keep changing")
	return nil
}

// deleteExpiredVersions returns kv.ErrConflict, after all other deletions, if the reasons for one have changed.
func (c *collection) deleteExpiredVersions(ctx context.Context, maxBatchLength int) (conflict error) {
	input, err := c.readRetentionInput(ctx)
	if err != nil {
		return err
	}
	expired, err := input.selectExpired()
	if err != nil || len(expired) == 0 {
		return err
	}

	defer c.saveCheckpoint(ctx)
	downloads := &downloadGuard{Service: c.Service, revision: input.revision}
	for _, batch := range c.buildDeletionBatches(input, expired, maxBatchLength) {
		if err := c.commitDeletions(ctx, batch, downloads); errors.Is(err, kv.ErrConflict) {
			conflict = err
			continue
		} else if err != nil {
			return err
		}
		for _, version := range batch.versions {
			c.report.DeletedVersions = append(c.report.DeletedVersions, version.Value.Reference())
			if c.request.IsDryRun {
				c.marker.isExcluded[version.Key] = true
			}
		}
	}
	return conflict
}

// deletionBatch is one transaction of retention.
type deletionBatch struct {
	versions   []versionRecord
	conditions map[kv.Condition]bool
	// uncomparedVersions are of one repository and must be unchanged too, but are too many for conditions.
	uncomparedVersions []versionRecord
}

// addVersion reports false, and changes nothing, if the transaction has no room for added.
func (b *deletionBatch) addVersion(added versionRecord, conditions []kv.Condition, uncomparedVersions []versionRecord) bool {
	conditions = slices.DeleteFunc(slices.Clone(conditions), func(condition kv.Condition) bool { return b.conditions[condition] })
	isSameRecord := func(left, right versionRecord) bool { return left.Key == right.Key }
	hasRoom := len(b.conditions)+len(conditions)+reservedConditionCount <= kv.MaxTransactionSize
	if len(b.versions) > 0 && (!hasRoom || !slices.EqualFunc(b.uncomparedVersions, uncomparedVersions, isSameRecord)) {
		return false
	}
	for _, condition := range conditions {
		b.conditions[condition] = true
	}
	b.versions, b.uncomparedVersions = append(b.versions, added), uncomparedVersions
	return true
}

func (c *collection) buildDeletionBatches(input retentionInput, expired []expiredVersion, maxBatchLength int) (batches []*deletionBatch) {
	table, batchByRepository := c.metadata.Versions.Table(), map[string]*deletionBatch{}
	var latest *deletionBatch
	for _, version := range expired {
		conditions, uncomparedVersions := slices.Concat(input.conditions, []kv.Condition{table.IfUnchanged(version.versionRecord)}), version.newerVersions
		for _, dependencies := range input.dependencies {
			conditions = append(conditions, dependencies.ListDeletionConditions(version.Value.Reference(), input.revision)...)
		}
		if len(version.newerVersions) <= maxComparedNewerCount {
			for _, newer := range version.newerVersions {
				conditions = append(conditions, table.IfUnchanged(newer))
			}
			uncomparedVersions = nil
		}

		// The versions of one repository share most conditions.
		candidates := []*deletionBatch{batchByRepository[version.Value.Repository], latest, {conditions: map[kv.Condition]bool{}}}
		batch := candidates[slices.IndexFunc(candidates, func(batch *deletionBatch) bool {
			return batch != nil && len(batch.versions) < maxBatchLength && batch.addVersion(version.versionRecord, conditions, uncomparedVersions)
		})]
		if batchByRepository[version.Value.Repository] = batch; len(batch.versions) == 1 {
			batches, latest = append(batches, batch), batch
		}
	}
	return batches
}

// commitDeletions does nothing in a dry run. A large fleet changes its downloads all the time, so the later attempts only
// read those just before the commit.
func (c *collection) commitDeletions(ctx context.Context, batch *deletionBatch, downloads *downloadGuard) error {
	if c.request.IsDryRun {
		return nil
	}
	var deletions []kv.Operation
	for _, version := range batch.versions {
		deletions = append(deletions, c.metadata.Versions.Table().Delete(version.Key))
	}
	for attemptCount := 1; ; attemptCount++ {
		conditions, err := c.buildRangeConditions(ctx, batch.uncomparedVersions)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(batch.versions, downloads.includesVersion) {
			return kv.ErrConflict
		}
		if attemptCount <= downloadAttemptCount {
			conditions = append(conditions, downloads.listConditions()...)
		}
		_, err = c.metadata.KV.Commit(ctx, kv.Transaction{If: slices.AppendSeq(conditions, maps.Keys(batch.conditions)), Then: deletions})
		isLastAttempt := attemptCount == maxRangeAttemptCount || (attemptCount > downloadAttemptCount && len(batch.uncomparedVersions) == 0)
		if !errors.Is(err, kv.ErrConflict) || isLastAttempt {
			return err
		}
		if err := downloads.reloadImages(ctx); err != nil {
			return err
		}
	}
}

// buildRangeConditions returns kv.ErrConflict if one of versions has changed. Otherwise its conditions hold until the next
// write or deletion of any version of their repository.
func (c *collection) buildRangeConditions(ctx context.Context, versions []versionRecord) ([]kv.Condition, error) {
	if len(versions) == 0 {
		return nil, nil
	}
	store, prefix := c.metadata.Versions, versions[0].Value.Repository+"@"
	generation, generationErr := store.GetGeneration(ctx)
	revision, revisionErr := c.metadata.KV.ReadRevision(ctx)
	if err := errors.Join(generationErr, revisionErr); err != nil {
		return nil, err
	}
	ctx, endBarrier := c.metadata.KV.WithBarrier(ctx)
	defer endBarrier()
	for _, version := range versions {
		if current, err := store.Table().Get(ctx, version.Key); err != nil {
			return nil, err
		} else if current.Revision != version.Revision {
			return nil, kv.ErrConflict
		}
	}
	// A record of DeletedVersions stays until the pack of its manifest is removed, which ends the generation.
	return []kv.Condition{
		store.Table().IfNoPutAfter(prefix, revision), store.DeletedVersions().IfNoPutAfter(prefix, revision), store.IfGeneration(generation),
	}, nil
}
