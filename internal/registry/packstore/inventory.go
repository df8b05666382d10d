package packstore

import (
	"context"
	"slices"

	"github.com/google/uuid"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
)

// inventory has the copies of some objects and of their chunks, and the nodes that hold those in live packs.
type inventory struct {
	presence
	locations []index.Location
	records   map[uuid.UUID]catalog.Record
}

// selection is a choice of one copy for each requested object that is complete.
type selection struct {
	// entries has the chosen copies, by pack. They may repeat.
	entries map[uuid.UUID][]*index.Location
	missing []object.Digest
	sizes   []int64
}

func (s *selection) addEntry(location *index.Location) {
	s.entries[location.PackID] = append(s.entries[location.PackID], location)
}

// locator returns the locations that an inventory of digests needs.
type locator func(digests []object.Digest) ([]index.Location, error)

// locateCurrent locates digests in a catalog at least as new as the call.
func (s *Store) locateCurrent(ctx context.Context, digests []object.Digest, locate locator) ([]index.Location, error) {
	resetCount := s.indexer.resetCount.Load()
	// A pack that cannot be indexed is ignored, which at worst makes the caller write its objects again.
	if _, err := s.indexer.catchUp(ctx); err != nil {
		return nil, err
	}
	locations, err := locate(digests)
	if err != nil {
		return nil, err
	}
	if s.indexer.resetCount.Load() != resetCount {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "the pack index was rebuilt during the lookup")
	}
	return locations, nil
}

// buildInventory calls checkPresence for the live packs among the results of locateCurrent.
func (s *Store) buildInventory(ctx context.Context, digests []object.Digest, locate locator, sufficientCount int) (*inventory, error) {
	locations, err := s.locateCurrent(ctx, digests, locate)
	if err != nil {
		return nil, err
	}
	found := &inventory{locations: locations, records: map[uuid.UUID]catalog.Record{}}
	var liveRecords []catalog.Record
	for _, location := range locations {
		if _, isKnown := found.records[location.PackID]; !isKnown {
			record := s.catalog.GetPack(location.PackID)
			found.records[location.PackID] = record
			if record.Value.State == catalog.Live {
				liveRecords = append(liveRecords, record)
			}
		}
	}
	found.presence, err = s.checkPresence(ctx, liveRecords, sufficientCount)
	return found, err
}

func (s *Store) findLocationsWithChunks(digests []object.Digest) ([]index.Location, error) {
	locations, err := s.findLocations(digests...)
	if err != nil {
		return nil, err
	}
	var chunks []object.Digest
	for _, location := range locations {
		chunks = append(chunks, location.Chunks...)
	}
	chunkLocations, err := s.findLocations(chunks...)
	return append(locations, chunkLocations...), err
}

// selectCopies chooses the copy with most holders of each of digests and of each of their chunks.
func (v *inventory) selectCopies(digests []object.Digest) selection {
	best := v.findBestCopies()
	selected := selection{entries: map[uuid.UUID][]*index.Location{}, sizes: make([]int64, 0, len(digests))}
	chunkLists := map[*index.Location]struct{}{}
	for _, digest := range digests {
		location := best[digest]
		if location == nil {
			selected.missing, selected.sizes = append(selected.missing, digest), append(selected.sizes, -1)
			continue
		}
		selected.sizes = append(selected.sizes, location.Size)
		selected.addEntry(location)
		if location.Chunks != nil {
			chunkLists[location] = struct{}{}
		}
	}
	for location := range chunkLists {
		for _, chunk := range location.Chunks {
			selected.addEntry(best[chunk])
		}
	}
	return selected
}

// findBestCopies omits objects that have no holder, and large objects with a chunk that has none.
func (v *inventory) findBestCopies() map[object.Digest]*index.Location {
	best := make(map[object.Digest]*index.Location, len(v.locations))
	for locationIndex := range v.locations {
		location, bestHolderCount := &v.locations[locationIndex], 0
		if previous := best[location.Digest]; previous != nil {
			bestHolderCount = len(v.holders[previous.PackID])
		}
		if len(v.holders[location.PackID]) > bestHolderCount {
			best[location.Digest] = location
		}
	}
	for digest, location := range best {
		if slices.ContainsFunc(location.Chunks, func(chunk object.Digest) bool { return best[chunk] == nil }) {
			delete(best, digest)
		}
	}
	return best
}
