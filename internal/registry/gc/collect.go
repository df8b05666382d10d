package gc

import (
	"context"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/markset"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// collection is the state of one run.
type collection struct {
	*Service
	request protocol.CollectionRequest
	marker  *marker
	marks   *markset.Set
	report  protocol.CollectionReport
	// space is measured before the candidates are selected. It determines the sizes of packs and groups.
	space packstore.Space
}

// setSink is the markSink that fills a markset.Set.
type setSink struct{ marks *markset.Set }

func (s setSink) addMark(digest object.Digest, flag markset.Flags) { s.marks.Add(digest, flag) }

func (setSink) flushMarks(ctx context.Context) error { return ctx.Err() }

// CollectGarbage implements protocol.CollectionJob. If it fails or is canceled, it may leave condemned packs,
// which stay readable and replicated until a later collection removes them. Its checkpoint is only the report so far:
// the catalog records the finished work, and marks are never taken from another attempt.
func (s *Service) CollectGarbage(ctx context.Context, request protocol.CollectionRequest) (protocol.CollectionReport, error) {
	if request.MinGarbagePercent < 0 || request.MinGarbagePercent > 100 {
		return protocol.CollectionReport{}, protocol.Errorf(protocol.CodeInvalid, "invalid minimum garbage percentage %d: expected 0 to 100", request.MinGarbagePercent)
	}
	ctx, restoreErr := s.metadata.Backups.ExcludeRestore(ctx)
	if restoreErr == nil && !request.IsDryRun { // The operator may still need any version of the snapshot.
		restoreErr = s.metadata.Backups.CheckConfirmed(ctx)
	}
	if restoreErr != nil {
		return protocol.CollectionReport{}, restoreErr
	}
	jobs.SetProgress(ctx, "waiting for another collection", 0, 0)
	if err := s.collectionSlot.Acquire(ctx, 1); err != nil {
		return protocol.CollectionReport{}, err
	}
	defer s.collectionSlot.Release(1)
	startTime := time.Now()
	c := newCollection(s, request)
	defer c.marks.Close()
	for _, runStep := range []func(context.Context) error{c.loadCheckpoint, c.expireRoots, c.collectPacks} {
		if err := runStep(ctx); err != nil {
			return c.report, fmt.Errorf("collect garbage: %w", err)
		}
	}
	s.logger.Info("collection is complete", "is_dry_run", request.IsDryRun, "deleted_version_count", len(c.report.DeletedVersions),
		"freed_bytes", c.report.FreedBytes, "copied_bytes", c.report.CopiedBytes, "duration", time.Since(startTime))
	return c.report, nil
}

func newCollection(service *Service, request protocol.CollectionRequest) *collection {
	c := &collection{Service: service, request: request}
	c.marks = markset.New(markset.Config{CreateFile: service.packs.CreateTemporaryFile, BufferLength: service.Limits.BufferedMarkCount})
	c.marker = newMarker(service, setSink{c.marks})
	if request.IsDryRun {
		c.marker.isExcluded = map[string]bool{}
	}
	c.report = protocol.CollectionReport{IsDryRun: request.IsDryRun, DeletedVersions: []protocol.Reference{}}
	return c
}

func (c *collection) loadCheckpoint(ctx context.Context) error {
	err := jobs.LoadCheckpoint(ctx, &c.report)
	c.report.RemainingGarbageBytes, c.report.DamagedPackCount = 0, 0 // Each attempt finds these again.
	return err
}

func (c *collection) saveCheckpoint(ctx context.Context) {
	if !c.request.IsDryRun {
		jobs.SaveCheckpoint(ctx, c.report)
	}
}

func (c *collection) expireRoots(ctx context.Context) error {
	jobs.SetProgress(ctx, "expiring versions and converting layers", 0, 0)
	if err := c.applyRetention(ctx); err != nil || c.request.IsDryRun {
		return err
	}
	ctx, endBarrier := c.metadata.KV.WithBarrier(ctx)
	defer endBarrier()
	for _, provider := range c.providers {
		if err := provider.ExpireRoots(ctx); err != nil {
			return err
		}
	}
	if err := c.deleteLayerListings(ctx); err != nil {
		return err
	}
	if c.metadata.KV.IsFull() {
		jobs.SetProgress(ctx, "deleting the history of deleted versions", 0, 0)
		if err := c.metadata.Tags.PruneHistories(ctx); err != nil {
			return err
		}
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
	if err := c.marker.markAllRoots(ctx); err != nil {
		return err
	}
	c.report.KeptVersionCount = c.marker.keptVersionCount
	c.space = c.packs.MeasureSpace(ctx)
	candidates, small, err := c.selectCandidates(ctx, readable)
	if err != nil {
		return err
	}
	c.logger.Info("collection is planned", "object_count", c.report.KeptObjectCount, "pack_count", len(readable), "candidate_count", len(candidates))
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
	if err := c.removeCandidates(ctx, candidates); err != nil {
		return err
	}
	return c.mergePacks(ctx, small)
}

func (c *collection) listUnheldPacks(ctx context.Context) (uploading, readable []catalog.Record, err error) {
	records, err := c.packs.ListPacks(ctx)
	if err != nil {
		return nil, nil, err
	}
	// Pins are read after the packs, so they include each pin that precedes one of those.
	pinnedRevision, err := c.getPinnedRevision(ctx)
	if err != nil {
		return nil, nil, err
	}
	isHeld := c.packs.ListHeldPacks(ctx)
	for _, record := range records {
		switch {
		case isHeld[record.Value.ID], record.Revision > pinnedRevision:
		case record.Value.State.IsReadable():
			readable = append(readable, record)
		default:
			uploading = append(uploading, record)
		}
	}
	return uploading, readable, nil
}

func (c *collection) countRemoval(copiedBytes int64, records ...catalog.Record) {
	c.report.RemovedPackCount += len(records)
	c.report.CopiedBytes += copiedBytes
	c.report.FreedBytes -= copiedBytes
	for _, record := range records {
		c.report.FreedBytes += record.Value.Summary.Size
	}
}
