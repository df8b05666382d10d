package packstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"github.com/google/uuid"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

const (
	// targetPackSize is the size at which a Writer uploads its pack and starts another.
	targetPackSize = 16 << 20
	// maxConcurrentChunks limits the chunks that one Writer hashes and compresses at a time.
	maxConcurrentChunks = 8
	// maxConcurrentUploads limits the full packs of all Writers that are waiting for their write quorum.
	maxConcurrentUploads = 8
)

var (
	errWriterClosed = errors.New("the pack writer is closed")
	chunkBuffers    = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// Writer is an object.Sink whose objects are durable and readable once Commit returns. It compresses and
// uploads in the background; once an upload has failed, every later call fails. It stores objects that the
// cluster already has, so filter them with FindMissing. It is safe for concurrent use.
type Writer struct {
	// Uploader and IsUpdate are as in catalog.Pack. Set them before the first call.
	Uploader string
	IsUpdate bool
	// SkipsStoredChunks omits the chunks of large objects that live packs have. The Writer does not protect those from
	// collection, and its speed shows what the cluster stores.
	SkipsStoredChunks bool

	store *Store
	// lifetime ends, with the reason as its cause, on Close and when an upload fails.
	lifetime   context.Context
	fail       context.CancelCauseFunc
	chunkSlots *semaphore.Weighted

	mutex   sync.Mutex
	builder pack.Builder
	// uploadsDone closes when all uploads started so far have ended.
	uploadsDone chan struct{}
}

// NewWriter returns an empty Writer. The caller must call Close, preferably after it has committed its references:
// collections that reach this node skip the packs of open Writers.
func (s *Store) NewWriter() *Writer {
	w := &Writer{store: s, chunkSlots: semaphore.NewWeighted(maxConcurrentChunks), uploadsDone: make(chan struct{})}
	w.lifetime, w.fail = context.WithCancelCause(s.lifetime)
	close(w.uploadsDone)
	return w
}

// PutObject implements object.Sink. After a read error the Writer is still usable; chunks of a large object
// that were read before the error remain as garbage.
func (w *Writer) PutObject(ctx context.Context, content io.Reader) (object.Info, error) {
	buffer, err := readChunk(content)
	if err != nil {
		return object.Info{}, err
	}
	if buffer.Len() == pack.ChunkSize {
		return w.putLargeObject(ctx, buffer, content)
	}
	info := object.ComputeInfo(buffer.Bytes())
	return info, w.startChunk(ctx, buffer, func([]byte) (object.Info, bool) { return info, false })
}

// putLargeObject stores an object that consists of the full chunk in buffer and then remainder.
func (w *Writer) putLargeObject(ctx context.Context, buffer *bytes.Buffer, remainder io.Reader) (object.Info, error) {
	hasher := object.NewHasher()
	var pendingDigests []chan object.Digest
	for buffer.Len() > 0 {
		chunkSize, _ := hasher.Write(buffer.Bytes())
		if len(pendingDigests) == object.MaxSize/pack.ChunkSize {
			return object.Info{}, protocol.Errorf(protocol.CodeInvalid, "object exceeds the size limit of %d bytes", object.MaxSize)
		}
		pending := make(chan object.Digest, 1)
		pendingDigests = append(pendingDigests, pending)
		err := w.startChunk(ctx, buffer, func(content []byte) (object.Info, bool) {
			info := object.ComputeInfo(content)
			pending <- info.Digest
			return info, w.SkipsStoredChunks && w.isStored(info.Digest)
		})
		if err != nil {
			return object.Info{}, err
		}
		if chunkSize < pack.ChunkSize {
			break
		}
		if buffer, err = readChunk(remainder); err != nil {
			return object.Info{}, err
		}
	}
	info := hasher.Info()
	if info.Size > pack.ChunkSize {
		w.addChunkList(info, pendingDigests)
	}
	return info, nil
}

// isStored asks other nodes only for a chunk that the local index lists. It is false after any failure.
func (w *Writer) isStored(chunk object.Digest) bool {
	if locations, err := w.store.findLocations(chunk); err != nil || len(locations) == 0 {
		return false
	}
	missing, err := w.store.FindMissing(w.lifetime, []object.Digest{chunk})
	return err == nil && len(missing) == 0
}

func (w *Writer) addChunkList(info object.Info, pendingDigests []chan object.Digest) {
	chunks := make([]object.Digest, len(pendingDigests))
	for index, pending := range pendingDigests {
		chunks[index] = <-pending
	}
	w.updatePack(func(builder *pack.Builder) { builder.AddChunkList(info, chunks) })
}

// readChunk returns a buffer of chunkBuffers, which holds less than pack.ChunkSize bytes only at EOF.
func readChunk(content io.Reader) (*bytes.Buffer, error) {
	buffer := chunkBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	_, err := buffer.ReadFrom(io.LimitReader(content, pack.ChunkSize))
	return buffer, err
}

// startChunk takes ownership of buffer and, in the background, adds it to the pack under the result of identify.
func (w *Writer) startChunk(ctx context.Context, buffer *bytes.Buffer, identify func([]byte) (info object.Info, isSkipped bool)) error {
	if err := context.Cause(w.lifetime); err != nil {
		return err
	}
	if err := w.chunkSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	go func() {
		defer w.chunkSlots.Release(1)
		info, isSkipped := identify(buffer.Bytes())
		if isSkipped {
			chunkBuffers.Put(buffer)
			return
		}
		stored := pack.EncodeChunk(buffer.Bytes())
		chunkBuffers.Put(buffer)
		w.updatePack(func(builder *pack.Builder) { builder.AddChunk(info, stored) })
	}()
	return nil
}

// updatePack applies add to the current pack and uploads the pack if it is full. It waits for an upload slot
// while it holds the mutex, which blocks the Writer's input and so bounds its memory.
func (w *Writer) updatePack(add func(*pack.Builder)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	add(&w.builder)
	if w.builder.Size() >= targetPackSize && w.store.uploadSlots.Acquire(w.lifetime, 1) == nil {
		w.startUpload(func() { w.store.uploadSlots.Release(1) })
	}
}

// startUpload uploads the current pack in the background and then calls release. The caller holds the mutex.
func (w *Writer) startUpload(release func()) {
	builder, previousDone, done := w.builder, w.uploadsDone, make(chan struct{})
	w.builder, w.uploadsDone = pack.Builder{}, done
	created := catalog.Pack{ID: uuid.New(), Uploader: w.Uploader, IsUpdate: w.IsUpdate}
	w.store.heldPacks.Store(created.ID, w)
	context.AfterFunc(w.lifetime, func() { w.store.heldPacks.Delete(created.ID) })
	w.store.startTask(func() {
		defer close(done)
		content := builder.Build()
		builder = pack.Builder{} // Frees the chunks during the upload.
		if err := w.store.uploadPack(w.lifetime, created, content); err != nil {
			w.fail(err)
		}
		release()
		<-previousDone
	})
}

// Commit returns once every object put before the call is in live packs, fsynced on 2 nodes (1 in a one-node
// cluster). The Writer then accepts further objects. Only a committed version protects objects from collection.
func (w *Writer) Commit(ctx context.Context) error {
	if err := w.chunkSlots.Acquire(ctx, maxConcurrentChunks); err != nil {
		return err
	}
	w.mutex.Lock()
	if !w.builder.IsEmpty() {
		// The last pack takes no upload slot, so a small commit does not queue behind large pushes.
		w.startUpload(func() {})
	}
	uploadsDone := w.uploadsDone
	w.mutex.Unlock()
	w.chunkSlots.Release(maxConcurrentChunks)
	select {
	case <-uploadsDone:
		return context.Cause(w.lifetime)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close releases the Writer. Uncommitted objects may or may not be stored.
func (w *Writer) Close() { w.fail(errWriterClosed) }
