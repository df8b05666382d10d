package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	// These limit what one collection merges, so that the packs of an earlier release are converted over many runs.
	maxMergedBytes, maxMergedEntryCount = 64 << 30, 2 << 20
	// mergeBatchLength is the number of large packs whose sources are condemned together.
	mergeBatchLength = 8
)

var errTooFewWritableNodes = errors.New("too few nodes can store the replicas of a merged pack")

// isSmall reports whether a pack is below half of both limits of a large one. So a merged pack is not merged again.
func (c candidate) isSmall(largePackSize int64) bool {
	return c.liveBytes < largePackSize/2 && c.entryCount < packstore.MaxRepackedEntryCount/2
}

// selectMerges returns groups of small packs that each become one. It leaves the keptCount newest, whose objects are the
// most likely to expire. Packs of a similar age stay together for the same reason.
func selectMerges(small []candidate, keptCount int, largePackSize int64) (groups [][]candidate) {
	slices.SortStableFunc(small, func(left, right candidate) int { return cmp.Compare(left.record.Revision, right.record.Revision) })
	var total candidate
	for _, group := range splitIntoGroups(small[:max(0, len(small)-keptCount)], largePackSize, packstore.MaxRepackedEntryCount) {
		for _, next := range group {
			total.liveBytes += next.liveBytes
			total.entryCount += next.entryCount
		}
		if len(group) > 1 && total.liveBytes <= maxMergedBytes && total.entryCount <= maxMergedEntryCount {
			groups = append(groups, group)
		}
	}
	return groups
}

// mergePacks replaces small packs with large ones, because each pack costs a record in etcd and in every node's memory.
//
// It copies their objects before it condemns them, so no push finds those missing. Safety does not depend on the copies:
// removePacks verifies them as it does any duplicate.
func (c *collection) mergePacks(ctx context.Context, small []candidate) error {
	groups := selectMerges(small, c.Limits.UnmergedPackCount, c.space.GetLargePackSize())
	if len(groups) == 0 {
		return nil
	}
	// Release 3 cannot repair a large pack.
	if isUpgraded, err := c.metadata.Format.HasRelease4Format(ctx); err != nil || !isUpgraded {
		return err
	}

	for start := 0; start < len(groups); start += mergeBatchLength {
		jobs.SetProgress(ctx, "writing large packs", start, len(groups))
		copied, err := c.copyGroups(ctx, groups[start:min(start+mergeBatchLength, len(groups))])
		lacksNodes := errors.Is(err, errTooFewWritableNodes) || protocol.HasCode(err, protocol.CodeNoSpace)
		if err != nil && !lacksNodes {
			return fmt.Errorf("merge packs: %w", err)
		}
		if len(copied) > 0 {
			c.report.MergedPackCount += len(copied)
			if err := c.removePacks(ctx, copied); err != nil {
				return err
			}
		}
		if lacksNodes {
			c.logger.Warn("small packs stay unmerged until enough nodes run and have space", "error", err)
			break
		}
	}
	return nil
}

// copyGroups returns the packs whose objects it has copied, also on failure.
func (c *collection) copyGroups(ctx context.Context, groups [][]candidate) (copied []candidate, err error) {
	for _, group := range groups {
		if !c.packs.MeasureSpace(ctx).CanMerge(sumLiveBytes(group)) {
			return copied, errTooFewWritableNodes
		}
		marked, err := c.listMarkedEntries(ctx, listRecords(group))
		if err != nil {
			return copied, err
		}
		result, err := c.packs.MergeObjects(ctx, marked.digests)
		if err != nil {
			return copied, err
		}
		c.countRemoval(result.CopiedBytes)
		copied = append(copied, group...)
	}
	return copied, nil
}
