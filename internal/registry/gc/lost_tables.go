package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/gc/markset"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// removePacksWithoutTables removes condemned packs only if every required object has a copy in another pack, because their
// disks may yet be restored. The marks cannot be listed, so it walks all roots again.
func (c *collection) removePacksWithoutTables(ctx context.Context, records []catalog.Record) error {
	sink := &repackSink{service: c.Service, pending: map[object.Digest]markset.Flags{}}
	if err := newMarker(c.Service, sink).markAllRoots(ctx); err != nil {
		return fmt.Errorf("mark after condemning packs: %w", err)
	}
	if err := sink.repackPending(ctx); err != nil {
		return fmt.Errorf("repack objects: %w", err)
	}
	if sink.hasLostObject {
		return c.removeRepackedPacks(ctx, repackResult{damaged: records, copiedBytes: sink.copiedBytes})
	}
	return c.removeRepackedPacks(ctx, repackResult{removable: records, copiedBytes: sink.copiedBytes})
}

// repackSink is the markSink that gives each object a copy in a live pack.
type repackSink struct {
	service     *Service
	pending     map[object.Digest]markset.Flags
	copiedBytes int64
	// hasLostObject reports that an object with flagRequired has no intact copy, or that a marked one may be only temporarily unreadable.
	hasLostObject bool
}

func (s *repackSink) addMark(digest object.Digest, flag markset.Flags) { s.pending[digest] |= flag }

func (s *repackSink) flushMarks(ctx context.Context) error {
	if len(s.pending) < s.service.Limits.RepackLength {
		return nil
	}
	return s.repackPending(ctx)
}

func (s *repackSink) repackPending(ctx context.Context) error {
	result, err := s.service.packs.RepackObjects(ctx, slices.SortedFunc(maps.Keys(s.pending), object.Digest.Compare))
	if err != nil {
		return err
	}
	s.copiedBytes += result.CopiedBytes
	for _, digest := range result.Lost {
		s.hasLostObject = s.hasLostObject || result.HasDiskError || s.pending[digest]&flagRequired != 0
	}
	clear(s.pending)
	return nil
}
