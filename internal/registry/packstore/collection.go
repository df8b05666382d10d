package packstore

import (
	"cmp"
	"context"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	// RepackObjects reads repackBatchLength objects, maxConcurrentRepackReads at a time, and writes them in order.
	repackBatchLength        = 64
	maxConcurrentRepackReads = 4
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
	// The content determines the chunks, so an entry of any pack, even a removed one, is correct.
	if locations, err := s.findLocations(digest); err == nil && len(locations) > 0 {
		return locations[0].Chunks, nil
	}
	loaded, err := s.loadObject(ctx, digest)
	return loaded.Chunks, err
}

// RepackResult is the result of RepackObjects.
type RepackResult struct {
	CopiedBytes int64
	// Lost lists the objects of which no node has an intact copy.
	Lost []object.Digest
}

// RepackObjects ensures that each of digests, unless it is lost, has a durable copy in a pack that was live at
// some time during the call. It copies the entry of a large object, but its chunks only if they are among digests.
func (s *Store) RepackObjects(ctx context.Context, digests []object.Digest) (result RepackResult, err error) {
	if len(digests) == 0 {
		return result, nil
	}
	confirmation, err := retryWhileUnavailable(ctx, func() (Confirmation, error) { return s.confirmOnce(ctx, digests, s.findLocationsWithoutChunks) })
	if err != nil {
		return result, err
	}
	writer := s.NewWriter()
	writer.mayUseReserve = true
	defer writer.Close()
	for start := 0; start < len(digests); start += repackBatchLength {
		batch := digests[start:min(start+repackBatchLength, len(digests))]
		copies, failures := make([]*loadedObject, len(batch)), make([]error, len(batch))
		var reads errgroup.Group
		reads.SetLimit(maxConcurrentRepackReads)
		for index, digest := range batch {
			reads.Go(func() error {
				copies[index], failures[index] = s.loadUnlessDuplicated(ctx, digest, confirmation.Sizes[start+index] >= 0)
				return ignoreDataLoss(failures[index])
			})
		}
		if err := cmp.Or(reads.Wait(), context.Cause(writer.lifetime)); err != nil {
			return result, err
		}
		for index, loaded := range copies {
			if failures[index] != nil {
				result.Lost = append(result.Lost, batch[index])
			} else if loaded != nil {
				writer.updatePack(loaded.addToPack)
				result.CopiedBytes += loaded.PackedSize()
			}
		}
	}
	return result, writer.Commit(ctx)
}

// loadUnlessDuplicated returns nil if the object is confirmed and intact in a live pack. Confirm reads no content.
func (s *Store) loadUnlessDuplicated(ctx context.Context, digest object.Digest, isConfirmed bool) (*loadedObject, error) {
	if isConfirmed {
		if _, err := s.loadIndexedObject(ctx, digest, func(state catalog.State) bool { return state == catalog.Live }); err == nil {
			return nil, nil
		}
	}
	loaded, err := s.loadObject(ctx, digest)
	return &loaded, err
}

func ignoreDataLoss(err error) error {
	if IsDataLoss(err) {
		return nil
	}
	return err
}
