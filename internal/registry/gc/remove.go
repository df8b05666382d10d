package gc

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/gc/markset"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

const (
	// A batch is condemned together. The first is small enough to be repacked within a full disk's reserve. Each later one
	// may have twice as many live bytes, up to maxBatchBytes, which bounds what a concurrent push finds missing and uploads again.
	firstBatchBytes = 8 << 20
	maxBatchBytes   = 1 << 30
	// maxGroupBytes limits the live bytes that are copied before their packs are deleted, and so the free space that a batch needs.
	maxGroupBytes = 256 << 20
)

// splitIntoBatches orders candidates by the space that they free per copied byte. Packs without live objects
// form a batch of their own, which needs no free space.
func splitIntoBatches(candidates []candidate) (batches [][]candidate) {
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.getLiveFraction(), right.getLiveFraction()) })
	var batchBytes, batchLimit int64
	for _, next := range candidates {
		if batchBytes += next.liveBytes; batchBytes > batchLimit {
			batches, batchBytes, batchLimit = append(batches, nil), next.liveBytes, min(max(2*batchLimit, firstBatchBytes), maxBatchBytes)
		} else if len(batches) == 0 {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], next)
	}
	return batches
}

// splitIntoGroups returns consecutive packs with at most maxBytes live bytes and maxEntryCount entries, or single larger ones.
func splitIntoGroups(candidates []candidate, maxBytes int64, maxEntryCount int) (groups [][]candidate) {
	var total candidate
	for _, next := range candidates {
		total.liveBytes += next.liveBytes
		total.entryCount += next.entryCount
		if len(groups) == 0 || total.liveBytes > maxBytes || total.entryCount > maxEntryCount {
			groups, total = append(groups, nil), next
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], next)
	}
	return groups
}

func listRecords(candidates []candidate) (records []catalog.Record) {
	for _, next := range candidates {
		records = append(records, next.record)
	}
	return records
}

func sumLiveBytes(candidates []candidate) (byteCount int64) {
	for _, next := range candidates {
		byteCount += next.liveBytes
	}
	return byteCount
}

// removeCandidates condemns no pack whose live objects do not fit on the disks, because pushes would then find those missing. It
// defers such a pack until the others have freed their space, and fails with protocol.CodeNoSpace if one remains.
func (c *collection) removeCandidates(ctx context.Context, candidates []candidate) error {
	doneCount, totalCount := 0, len(candidates)
	for len(candidates) > 0 {
		var deferred []candidate
		var spaceErr error
		for _, batch := range splitIntoBatches(candidates) {
			jobs.SetProgress(ctx, "removing packs", doneCount, totalCount)
			space := c.packs.MeasureSpace(ctx)
			batch = slices.DeleteFunc(batch, func(next candidate) bool {
				err := space.CheckRepack(next.liveBytes)
				if err != nil {
					deferred, spaceErr = append(deferred, next), err
				}
				return err != nil
			})
			if len(batch) == 0 {
				continue
			}
			if err := c.removePacks(ctx, batch); err != nil {
				return err
			}
			doneCount += len(batch)
		}
		if len(deferred) == len(candidates) {
			return spaceErr
		}
		candidates = deferred
	}
	return ctx.Err()
}

// removePacks is the safety-critical sequence. After Condemn, no new reference can depend on batch. The mark
// that follows finds every older reference, and those objects are in other packs before theirs are removed.
func (c *collection) removePacks(ctx context.Context, batch []candidate) error {
	if err := c.packs.Catalog().Condemn(ctx, catalog.ListIDs(listRecords(batch))); err != nil {
		return fmt.Errorf("condemn packs: %w", err)
	}
	if err := c.marker.markNewRoots(ctx); err != nil {
		return fmt.Errorf("mark after condemning packs: %w", err)
	}

	var lostTables []catalog.Record
	groups := splitIntoGroups(batch, min(maxGroupBytes, c.space.GetMaxRepackBytes()), c.Limits.RepackLength)
	for index, group := range groups {
		result, err := c.repackMarkedObjects(ctx, listRecords(group))
		if err != nil {
			return fmt.Errorf("repack objects: %w", err)
		}
		if err := c.removeRepackedPacks(ctx, result); err != nil {
			return err
		}
		lostTables = append(lostTables, result.lostTables...)
		if needsSpace := result.copiedBytes > 0 && index+1 < len(groups); needsSpace {
			c.packs.DeleteOrphans(ctx)
		}
	}
	if len(lostTables) > 0 {
		if err := c.removePacksWithoutTables(ctx, lostTables); err != nil {
			return err
		}
	}
	c.packs.DeleteOrphans(ctx)
	return nil
}

// repackResult divides condemned packs.
type repackResult struct {
	// The required objects of removable all have a copy in another pack. Each of damaged has one that is lost, or a marked object
	// that may be only temporarily unreadable.
	removable, damaged []catalog.Record
	// lostTables may contain any object.
	lostTables  []catalog.Record
	copiedBytes int64
}

func (c *collection) removeRepackedPacks(ctx context.Context, result repackResult) error {
	if err := c.packs.Catalog().RemoveCondemned(ctx, catalog.ListIDs(result.removable)); err != nil {
		return err
	}
	c.countRemoval(result.copiedBytes, result.removable...)
	if len(result.removable) > 0 {
		c.saveCheckpoint(ctx)
	}
	return c.countDamagedPacks(ctx, result.damaged)
}

// countDamagedPacks counts those of records that remain. Another collection may have removed a pack, with marked objects
// of a version that was deleted since.
func (c *collection) countDamagedPacks(ctx context.Context, records []catalog.Record) error {
	if len(records) == 0 {
		return nil
	}
	err := c.packs.Catalog().Sync(ctx)
	for _, record := range records {
		if c.packs.Catalog().GetPack(record.Value.ID).Exists() {
			c.report.DamagedPackCount++
		}
	}
	return err
}

// markedEntries has the marked objects of some packs, in the order of their tables.
type markedEntries struct {
	digests []object.Digest
	// byPack has the digests for the key of each pack, unless its table is lost.
	byPack map[string][]object.Digest
	// isRequired reports whether a digest has flagRequired.
	isRequired map[object.Digest]bool
}

func (c *collection) listMarkedEntries(ctx context.Context, records []catalog.Record) (markedEntries, error) {
	marked := markedEntries{byPack: map[string][]object.Digest{}, isRequired: map[object.Digest]bool{}}
	var digests []object.Digest
	var keys []markset.Key
	var packKeys []string
	err := c.visitTables(ctx, records, func(record catalog.Record, table packTable) error {
		if !table.isLost {
			marked.byPack[record.Key] = nil
		}
		for _, entry := range table.entries {
			digests, keys, packKeys = append(digests, entry.Digest), append(keys, c.marks.ComputeKey(entry.Digest)), append(packKeys, record.Key)
		}
		return nil
	})
	flags, lookupErr := c.marks.FindFlags(keys)
	for index, digest := range digests {
		if flags[index] != 0 {
			marked.digests = append(marked.digests, digest)
			marked.byPack[packKeys[index]] = append(marked.byPack[packKeys[index]], digest)
			marked.isRequired[digest] = flags[index]&flagRequired != 0
		}
	}
	return marked, cmp.Or(err, lookupErr)
}

func (c *collection) repackMarkedObjects(ctx context.Context, records []catalog.Record) (result repackResult, err error) {
	marked, err := c.listMarkedEntries(ctx, records)
	if err != nil {
		return result, err
	}
	repacked, err := c.packs.RepackObjects(ctx, marked.digests)
	keepsPack := map[object.Digest]bool{}
	for _, digest := range repacked.Lost {
		keepsPack[digest] = repacked.HasDiskError || marked.isRequired[digest]
	}

	result.copiedBytes = repacked.CopiedBytes
	for _, record := range records {
		switch digests, hasTable := marked.byPack[record.Key]; {
		case !hasTable:
			result.lostTables = append(result.lostTables, record)
		case slices.ContainsFunc(digests, func(digest object.Digest) bool { return keepsPack[digest] }):
			result.damaged = append(result.damaged, record)
		default:
			result.removable = append(result.removable, record)
		}
	}
	return result, err
}
