package packstore

import (
	"cmp"
	"context"
	"slices"

	"github.com/google/uuid"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

const (
	// repackLookupLength is small enough for the index to use one goroutine.
	repackLookupLength = 2048
	// LargePackSize is the target size of a repacked pack, unless a disk is small. See Space.GetLargePackSize.
	LargePackSize = 128 << 20
	// MaxRepackedEntryCount limits the objects of a repacked pack, whose indexing a concurrent push must wait for.
	MaxRepackedEntryCount = 16_384

	// maxRepackedTableSize is what a node reads at once. Only the chunk lists of terabytes of files reach it.
	maxRepackedTableSize = replica.MaxRangeLength

	// packOverheadSize exceeds a header and a trailer.
	packOverheadSize = 1 << 10

	readAheadSize        = 256 << 10
	readAheadBufferCount = 16
)

// RepackResult is the result of RepackObjects.
type RepackResult struct {
	CopiedBytes int64
	// Lost lists the objects of which no node has an intact copy.
	Lost []object.Digest
	// HasDiskError reports that a replica was unreadable, so any of Lost may become readable again.
	HasDiskError bool
}

// repacker is the state of one RepackObjects call. It reads on one goroutine and writes one pack at a time, which limits
// its CPU and memory use.
type repacker struct {
	store *Store
	// holder keeps collections from choosing the new packs. It writes nothing.
	holder *Writer
	// output is nil between packs.
	output     *pack.Assembler
	targetSize int64
	// remainingBytes estimates what is still to be copied.
	remainingBytes int64
	// isMerge is set by MergeObjects.
	isMerge bool
	// locations is sorted by digest. It omits chunk lists.
	locations []index.Location
	buffers   *lru.Cache[uuid.UUID, readAheadBuffer]
}

// readAheadBuffer has unverified bytes of a pack, starting at offset.
type readAheadBuffer struct {
	offset  int64
	content []byte
}

// RepackObjects ensures that each of digests, unless it is lost, has a durable copy in a pack that was live at
// some time during the call. It copies the entry of a large object, but its chunks only if they are among digests.
// It is fastest if digests are in the order of their packs' tables.
func (s *Store) RepackObjects(ctx context.Context, digests []object.Digest) (RepackResult, error) {
	if len(digests) == 0 {
		return RepackResult{}, nil
	}
	r := s.newRepacker()
	defer r.holder.Close()
	ctx = AcceptDiskErrors(ctx)
	confirmContext, endBarrier := s.metadata.KV.WithBarrier(ctx)
	confirmation, err := s.confirmObjects(confirmContext, digests, confirmationMethod{locate: r.locateObjects, readsContent: true})
	endBarrier()
	if err != nil {
		return RepackResult{}, err
	}
	return r.copyObjects(ctx, digests, func(digestIndex int) bool { return confirmation.Sizes[digestIndex] >= 0 })
}

// MergeObjects is RepackObjects that also copies the objects of live packs. It does not use the disks' reserve, and fails
// unless each new pack gets all its replicas, because the packs that it replaces may have them.
func (s *Store) MergeObjects(ctx context.Context, digests []object.Digest) (RepackResult, error) {
	r := s.newRepacker()
	defer r.holder.Close()
	ctx, r.isMerge = AcceptDiskErrors(ctx), true
	if _, err := s.locateCurrent(ctx, digests, r.locateObjects); err != nil {
		return RepackResult{}, err
	}
	return r.copyObjects(ctx, digests, func(int) bool { return false })
}

func (s *Store) newRepacker() *repacker {
	r := &repacker{store: s, holder: s.NewWriter(), targetSize: targetPackSize}
	r.buffers, _ = lru.New[uuid.UUID, readAheadBuffer](readAheadBufferCount) // Fails only if the size is not positive.
	return r
}

func (r *repacker) copyObjects(ctx context.Context, digests []object.Digest, isConfirmed func(digestIndex int) bool) (result RepackResult, err error) {
	// Release 3 cannot repair a large pack.
	if isUpgraded, err := r.store.metadata.Format.HasRelease4Format(ctx); err != nil {
		return result, err
	} else if isUpgraded {
		r.targetSize = r.store.MeasureSpace(ctx).GetLargePackSize()
	}

	for digestIndex, digest := range digests {
		loaded, err := r.loadUnlessDuplicated(ctx, digest, isConfirmed(digestIndex))
		if IsDataLoss(err) {
			result.Lost, err = append(result.Lost, digest), nil
		} else if err == nil && loaded != nil {
			result.CopiedBytes += loaded.PackedSize()
			err = r.writeCopy(ctx, loaded)
		}
		if err := cmp.Or(err, context.Cause(ctx), context.Cause(r.holder.lifetime)); err != nil {
			return result, err
		}
	}
	result.HasDiskError = hasAcceptedDiskError(ctx)
	return result, r.uploadOutput(ctx)
}

// locateObjects is a locator that also sets r.locations.
func (r *repacker) locateObjects(digests []object.Digest) (all []index.Location, err error) {
	all, r.locations = make([]index.Location, 0, len(digests)), make([]index.Location, 0, len(digests))
	r.remainingBytes = 0
	for batch := range slices.Chunk(slices.SortedFunc(slices.Values(digests), object.Digest.Compare), repackLookupLength) {
		locations, err := r.store.findLocations(batch...)
		if err != nil {
			return nil, err
		}
		for _, location := range locations {
			r.remainingBytes += location.PackedSize()
			if location.Chunks == nil {
				r.locations = append(r.locations, location)
			}
			// The entry of a large object counts without its chunks.
			location.Chunks = nil
			all = append(all, location)
		}
	}
	return all, nil
}

// loadUnlessDuplicated returns nil if the object is confirmed and intact in a live pack.
func (r *repacker) loadUnlessDuplicated(ctx context.Context, digest object.Digest, isConfirmed bool) (*loadedObject, error) {
	if isConfirmed {
		isLive := func(state catalog.State) bool { return state == catalog.Live }
		if r.loadBufferedObject(ctx, digest, isLive) != nil {
			return nil, nil
		}
		if _, err := r.store.loadIndexedObject(ctx, digest, isLive); err == nil {
			return nil, nil
		}
	}
	if loaded := r.loadBufferedObject(ctx, digest, catalog.State.IsReadable); loaded != nil {
		return loaded, nil
	}
	loaded, err := r.store.loadObject(ctx, digest)
	return &loaded, err
}

// loadBufferedObject returns the verified object at the first usable one of r.locations. It returns nil after any
// failure: the caller's unbuffered read then tries every copy, reports corruption and classifies the error.
func (r *repacker) loadBufferedObject(ctx context.Context, digest object.Digest, isUsable func(catalog.State) bool) *loadedObject {
	start, _ := slices.BinarySearchFunc(r.locations, digest, func(location index.Location, target object.Digest) int { return location.Digest.Compare(target) })
	for _, location := range r.locations[start:] {
		if location.Digest != digest {
			break
		}
		if record := r.store.catalog.GetPack(location.PackID); isUsable(record.Value.State) {
			return r.readBufferedChunk(ctx, record, location)
		}
	}
	return nil
}

func (r *repacker) readBufferedChunk(ctx context.Context, record catalog.Record, location index.Location) *loadedObject {
	buffer, isCached := r.buffers.Get(location.PackID)
	if !isCached || location.Offset < buffer.offset || location.Offset+location.StoredSize > buffer.offset+int64(len(buffer.content)) {
		length := max(location.StoredSize, min(readAheadSize, record.Value.Summary.TableOffset-location.Offset))
		content, err := readPackRange(ctx, r.store, record, location.Offset, length, skipVerification)
		if err != nil {
			return nil
		}
		buffer = readAheadBuffer{location.Offset, content}
		r.buffers.Add(location.PackID, buffer)
	}
	stored := buffer.content[location.Offset-buffer.offset:][:location.StoredSize]
	content, err := location.DecodeChunk(stored)
	if err != nil {
		return nil
	}
	return &loadedObject{Entry: location.Entry, content: content, stored: stored}
}

func (r *repacker) writeCopy(ctx context.Context, loaded *loadedObject) error {
	// The margin keeps a merge of nearly targetSize in one pack.
	maxSize := r.targetSize + 2*pack.ChunkSize
	if r.output != nil && (r.output.GetSize()+loaded.PackedSize() > maxSize || r.output.GetEntryCount() == MaxRepackedEntryCount ||
		r.output.GetTableSize()+loaded.PackedSize()-loaded.StoredSize > maxRepackedTableSize) {
		if err := r.uploadOutput(ctx); err != nil {
			return err
		}
		if _, err := r.store.indexer.catchUp(ctx); err != nil {
			return err
		}
	}
	if r.output == nil {
		r.output = pack.NewAssembler(min(max(r.remainingBytes, 0)*101/100+packOverheadSize, maxSize))
	}
	r.output.AddEntry(loaded.Entry, loaded.stored)
	r.remainingBytes -= loaded.PackedSize()
	return nil
}

func (r *repacker) uploadOutput(ctx context.Context) error {
	if r.output == nil {
		return nil
	}
	created, content := catalog.Pack{ID: uuid.New(), MayUseReserve: !r.isMerge}, r.output.Finish()
	r.output = nil
	r.store.heldPacks.Store(created.ID, r.holder)
	context.AfterFunc(r.holder.lifetime, func() { r.store.heldPacks.Delete(created.ID) })
	if r.isMerge {
		return r.store.uploadToDomains(ctx, created, content, func(current *layout) int { return max(current.writeQuorum, current.replicationFactor) })
	}
	return r.store.uploadPack(ctx, created, content)
}
