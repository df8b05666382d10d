package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// collection is the state of one run.
type collection struct {
	*Service
	request protocol.CollectionRequest
	marker  *marker
	report  protocol.CollectionReport
}

// CollectGarbage implements protocol.CollectGarbage. If it fails or is canceled, it may leave condemned packs,
// which stay readable and replicated until a later collection removes them.
func (s *Service) CollectGarbage(ctx context.Context, request protocol.CollectionRequest) (protocol.CollectionReport, error) {
	if request.MinGarbagePercent < 0 || request.MinGarbagePercent > 100 {
		return protocol.CollectionReport{}, protocol.Errorf(protocol.CodeInvalid, "invalid minimum garbage percentage %d: expected 0 to 100", request.MinGarbagePercent)
	}
	ctx, restoreErr := s.metadata.Backups.ExcludeRestore(ctx)
	if restoreErr != nil {
		return protocol.CollectionReport{}, restoreErr
	}
	if err := s.collectionSlot.Acquire(ctx, 1); err != nil {
		return protocol.CollectionReport{}, err
	}
	defer s.collectionSlot.Release(1)
	startTime := time.Now()
	c := &collection{Service: s, request: request, marker: newMarker(s, request.IsDryRun)}
	c.report = protocol.CollectionReport{IsDryRun: request.IsDryRun, DeletedVersions: []protocol.Reference{}}
	err := c.expireRoots(ctx)
	if err == nil {
		err = c.collectPacks(ctx)
	}
	if err != nil {
		return c.report, fmt.Errorf("collect garbage: %w", err)
	}
	c.report.KeptVersionCount, c.report.KeptObjectCount = len(c.marker.keptVersions), len(c.marker.marks)
	s.logger.Info("collection is complete", "is_dry_run", request.IsDryRun, "deleted_version_count", len(c.report.DeletedVersions),
		"freed_bytes", c.report.FreedBytes, "copied_bytes", c.report.CopiedBytes, "duration", time.Since(startTime))
	return c.report, nil
}

func (c *collection) expireRoots(ctx context.Context) error {
	if err := c.applyRetention(ctx); err != nil || c.request.IsDryRun {
		return err
	}
	for _, provider := range c.providers {
		if err := provider.ExpireRoots(ctx); err != nil {
			return err
		}
	}
	if err := c.deleteLayerListings(ctx); err != nil {
		return err
	}
	return c.expireDeletedVersions(ctx)
}

// deleteLayerListings deletes a cache that release 1 kept for push clients.
func (c *collection) deleteLayerListings(ctx context.Context) error {
	table := kv.NewTable[cbor.RawMessage](c.metadata.KV, "listings")
	records, _, err := table.List(ctx, "")
	if err == nil {
		_, err = DeleteUnchanged(ctx, c.metadata, table, records)
	}
	return err
}

func (c *collection) collectPacks(ctx context.Context) error {
	// Packs are listed before the first mark, so that the packs of later pushes are not taken for garbage.
	uploading, readable, err := c.listUnheldPacks(ctx)
	if err != nil {
		return err
	}
	if err := c.marker.markRoots(ctx); err != nil {
		return err
	}
	candidates, err := c.selectCandidates(ctx, readable)
	if err != nil {
		return err
	}
	c.logger.Info("collection is planned", "object_count", len(c.marker.marks), "pack_count", len(readable), "candidate_count", len(candidates))
	if c.request.IsDryRun {
		for _, selected := range candidates {
			c.countRemoval(selected.liveBytes, selected.record)
		}
		return nil
	}
	if err := c.packs.Catalog().AbortUploads(ctx, catalog.ListIDs(uploading)); err != nil {
		return err
	}
	c.packs.DeleteOrphans(ctx)
	for _, batch := range splitIntoBatches(candidates) {
		if err := c.removePacks(ctx, batch); err != nil {
			return err
		}
		c.packs.DeleteOrphans(ctx)
	}
	return ctx.Err()
}

func (c *collection) listUnheldPacks(ctx context.Context) (uploading, readable []catalog.Record, err error) {
	records, err := c.packs.ListPacks(ctx)
	if err != nil {
		return nil, nil, err
	}
	isHeld := c.packs.ListHeldPacks(ctx)
	for _, record := range records {
		switch {
		case isHeld[record.Value.ID]:
		case record.Value.State.IsReadable():
			readable = append(readable, record)
		default:
			uploading = append(uploading, record)
		}
	}
	return uploading, readable, nil
}

// removePacks is the safety-critical sequence. After Condemn, no new reference can depend on records. The mark
// that follows finds every older reference, and those objects are in other packs before records are removed.
func (c *collection) removePacks(ctx context.Context, records []catalog.Record) error {
	if err := c.packs.Catalog().Condemn(ctx, catalog.ListIDs(records)); err != nil {
		return fmt.Errorf("condemn packs: %w", err)
	}
	if err := c.marker.markRoots(ctx); err != nil {
		return fmt.Errorf("mark after condemning packs: %w", err)
	}
	removable, copiedBytes, err := c.repackMarkedObjects(ctx, records)
	if err != nil {
		return fmt.Errorf("repack objects: %w", err)
	}
	c.countRemoval(copiedBytes, removable...)
	if err := c.packs.Catalog().RemoveCondemned(ctx, catalog.ListIDs(removable)); err != nil || len(removable) == len(records) {
		return err
	}
	return c.countDamagedPacks(ctx, records)
}

// countDamagedPacks counts those of records that remain. Another collection may have removed a pack, with marked objects
// of a version that was deleted since.
func (c *collection) countDamagedPacks(ctx context.Context, records []catalog.Record) error {
	err := c.packs.Catalog().Sync(ctx)
	for _, record := range records {
		if c.packs.Catalog().GetPack(record.Value.ID).Exists() {
			c.report.DamagedPackCount++
		}
	}
	return err
}

// repackMarkedObjects returns the records whose required objects now all have a copy in another pack.
func (c *collection) repackMarkedObjects(ctx context.Context, records []catalog.Record) (removable []catalog.Record, copiedBytes int64, err error) {
	var marked []object.Digest
	markedByPack, isTableLost := map[string][]object.Digest{}, map[string]bool{}
	err = c.visitTables(ctx, records, func(record catalog.Record, table packTable) {
		for _, entry := range table.entries {
			if c.marker.marks[entry.Digest] != 0 {
				markedByPack[record.Key] = append(markedByPack[record.Key], entry.Digest)
			}
		}
		marked = append(marked, markedByPack[record.Key]...)
		if table.isLost {
			isTableLost[record.Key] = true
		}
	})
	if err != nil {
		return nil, 0, err
	}
	// A pack whose table is lost may contain any object, and its disk may yet be restored.
	if len(isTableLost) > 0 {
		marked = slices.SortedFunc(maps.Keys(c.marker.marks), object.Digest.Compare)
	}
	result, err := c.packs.RepackObjects(ctx, marked)
	isLost := map[object.Digest]bool{}
	for _, digest := range result.Lost {
		if c.marker.marks[digest]&flagRequired != 0 {
			isLost[digest] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(records), func(record catalog.Record) bool {
		return isTableLost[record.Key] && len(isLost) > 0 ||
			slices.ContainsFunc(markedByPack[record.Key], func(digest object.Digest) bool { return isLost[digest] })
	}), result.CopiedBytes, err
}

func (c *collection) countRemoval(copiedBytes int64, records ...catalog.Record) {
	c.report.RemovedPackCount += len(records)
	c.report.CopiedBytes += copiedBytes
	c.report.FreedBytes -= copiedBytes
	for _, record := range records {
		c.report.FreedBytes += record.Value.Summary.Size
	}
}
