package packstore

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/google/uuid"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
)

const (
	// repackLookupLength is small enough for the index to use one goroutine.
	repackLookupLength = 2048
	// maxUnindexedCopies limits the copied objects whose indexing a concurrent push must wait for.
	maxUnindexedCopies = 16_384

	readAheadSize        = 256 << 10
	readAheadBufferCount = 16
)

// RepackResult is the result of RepackObjects.
type RepackResult struct {
	CopiedBytes int64
	// Lost lists the objects of which no node has an intact copy.
	Lost []object.Digest
}

// repacker is the state of one RepackObjects call. It reads on one goroutine, which limits its CPU use.
type repacker struct {
	store     *Store
	writer    *Writer
	copyCount int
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
func (s *Store) RepackObjects(ctx context.Context, digests []object.Digest) (result RepackResult, err error) {
	if len(digests) == 0 {
		return result, nil
	}
	r := &repacker{store: s, writer: s.NewWriter()}
	defer r.writer.Close()
	r.writer.mayUseReserve = true
	r.buffers, _ = lru.New[uuid.UUID, readAheadBuffer](readAheadBufferCount) // Fails only if the size is not positive.
	confirmation, err := s.confirmObjects(ctx, digests, confirmationMethod{locate: r.locateObjects, readsContent: true})
	if err != nil {
		return result, err
	}
	for digestIndex, digest := range digests {
		loaded, err := r.loadUnlessDuplicated(ctx, digest, confirmation.Sizes[digestIndex] >= 0)
		if IsDataLoss(err) {
			result.Lost, err = append(result.Lost, digest), nil
		} else if err == nil && loaded != nil {
			result.CopiedBytes += loaded.PackedSize()
			err = r.writeCopy(ctx, loaded)
		}
		if err := cmp.Or(err, context.Cause(ctx), context.Cause(r.writer.lifetime)); err != nil {
			return result, err
		}
	}
	return result, r.writer.Commit(ctx)
}

// locateObjects is a locator that also sets r.locations.
func (r *repacker) locateObjects(digests []object.Digest) (all []index.Location, err error) {
	all, r.locations = make([]index.Location, 0, len(digests)), make([]index.Location, 0, len(digests))
	for batch := range slices.Chunk(slices.SortedFunc(slices.Values(digests), object.Digest.Compare), repackLookupLength) {
		locations, err := r.store.findLocations(batch...)
		if err != nil {
			return nil, err
		}
		for _, location := range locations {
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
		content, err := readPackRange(ctx, r.store, record, location.Offset, length, func(content []byte) ([]byte, error) { return content, nil })
		if err != nil {
			return nil
		}
		buffer = readAheadBuffer{location.Offset, content}
		r.buffers.Add(location.PackID, buffer)
	}
	// Without the clone, the new pack would retain the whole buffer.
	stored := bytes.Clone(buffer.content[location.Offset-buffer.offset:][:location.StoredSize])
	content, err := location.DecodeChunk(stored)
	if err != nil {
		return nil
	}
	return &loadedObject{Entry: location.Entry, content: content, stored: stored}
}

func (r *repacker) writeCopy(ctx context.Context, loaded *loadedObject) error {
	r.writer.updatePack(loaded.addToPack)
	if r.copyCount++; r.copyCount%maxUnindexedCopies != 0 {
		return nil
	}
	if err := r.writer.Commit(ctx); err != nil {
		return err
	}
	_, err := r.store.indexer.catchUp(ctx)
	return err
}
