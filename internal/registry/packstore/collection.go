package packstore

import (
	"context"
	"os"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// Catalog returns the catalog, through which a collector condemns and removes packs.
func (s *Store) Catalog() *catalog.Catalog { return s.catalog }

// ListPacks returns, in key order, the records of a catalog at least as new as the call.
func (s *Store) ListPacks(ctx context.Context) ([]catalog.Record, error) {
	if err := s.catalog.Sync(ctx); err != nil {
		return nil, err
	}
	return s.catalog.List(), nil
}

// ListHeldPacks returns the packs of the open Writers of reachable nodes. Collecting them would be safe, but
// would make their writers start again.
func (s *Store) ListHeldPacks(ctx context.Context) map[uuid.UUID]bool {
	isHeld := map[uuid.UUID]bool{}
	for _, packIDs := range s.calls.listHeldPacks.invokeOnAllNodes(ctx, s.cluster, protocol.Empty{}) {
		for _, packID := range packIDs {
			isHeld[packID] = true
		}
	}
	return isHeld
}

func (s *Store) listLocalHeldPacks(context.Context, protocol.Empty) (packIDs []uuid.UUID, err error) {
	for packID, writer := range s.heldPacks.Range {
		if writer.(*Writer).lifetime.Err() == nil {
			packIDs = append(packIDs, packID.(uuid.UUID))
		}
	}
	return packIDs, nil
}

// ListEntries returns the entries of a pack that ListPacks returned as readable, or none if it has been removed.
func (s *Store) ListEntries(ctx context.Context, packID uuid.UUID) ([]pack.Entry, error) {
	if entries, err := s.readTable(ctx, s.catalog.GetPack(packID)); err == nil {
		return entries, nil
	}
	return retryWhileUnavailable(ctx, func() ([]pack.Entry, error) {
		err := s.catalog.Sync(ctx)
		if record := s.catalog.GetPack(packID); err == nil && record.Exists() {
			return s.readTable(ctx, record)
		}
		return nil, err
	})
}

// ListChunks returns the chunks of an object, or none if it has at most pack.ChunkSize bytes. It fails like OpenObject.
func (s *Store) ListChunks(ctx context.Context, digest object.Digest) ([]object.Digest, error) {
	entry, err := s.FindEntry(ctx, digest)
	return entry.Chunks, err
}

// FindEntry returns an entry with the size and the chunks of an object. It fails like OpenObject.
func (s *Store) FindEntry(ctx context.Context, digest object.Digest) (pack.Entry, error) {
	// The content determines both, so an entry of any pack, even a removed one, is correct.
	if locations, err := s.findLocations(digest); err == nil && len(locations) > 0 {
		return locations[0].Entry, nil
	}
	loaded, err := s.loadObject(ctx, digest)
	return loaded.Entry, err
}

// IsUnlisted reports whether the table of every readable pack is known, and none lists digest. It is false after any failure.
func (s *Store) IsUnlisted(ctx context.Context, digest object.Digest) bool {
	countChanges := func() uint64 { return s.indexer.resetCount.Load() + s.indexer.removalCount.Load() }
	changeCount := countChanges()
	status, statusErr := s.indexer.catchUp(ctx)
	locations, err := s.findLocations(digest)
	return statusErr == nil && err == nil && status.isComplete && len(locations) == 0 && countChanges() == changeCount
}

// CreateTemporaryFile is replica.Directory.CreateTemporaryFile on this node.
func (s *Store) CreateTemporaryFile(size int64) (*os.File, error) {
	return s.cluster.local.CreateTemporaryFile(size)
}
