package distribution

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	// A batch is flushed at batchSize bytes or batchLength objects.
	batchSize   = 8 << 20
	batchLength = 1 << 14
	// An object that overflows a buffer of batchCapacity bytes goes to a temporary file.
	batchCapacity = 24 << 20
)

var batchBuffers = sync.Pool{New: func() any { return new([batchCapacity]byte) }}

// deduplicatingSink is an object.Sink that writes only the objects that its filter selects.
type deduplicatingSink struct {
	// lifetime bounds flushes, which outlive the calls that start them.
	lifetime context.Context
	filter   *writeFilter
	writer   *packstore.Writer
	// writesStoredObjects also writes what the cluster has, because a collection may remove that before it is referenced.
	writesStoredObjects bool

	mutex    sync.Mutex
	isSeen   map[object.Digest]bool
	buffer   *[batchCapacity]byte
	usedSize int
	batch    map[object.Digest]io.Reader
	// background runs one flush at a time, which sets flushErr.
	background sync.WaitGroup
	flushErr   error
}

func newDeduplicatingSink(lifetime context.Context, packs *packstore.Store) *deduplicatingSink {
	return &deduplicatingSink{
		lifetime: lifetime, filter: &writeFilter{findMissing: packs.FindMissing}, writer: packs.NewWriter(),
		isSeen: map[object.Digest]bool{}, batch: map[object.Digest]io.Reader{},
	}
}

// skipObjects excludes objects from all later writes.
func (d *deduplicatingSink) skipObjects(objects []object.Info) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, info := range objects {
		d.isSeen[info.Digest] = true
	}
}

// PutObject implements object.Sink. The object is durable after commitObjects.
func (d *deduplicatingSink) PutObject(_ context.Context, content io.Reader) (object.Info, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.buffer == nil {
		d.buffer = batchBuffers.Get().(*[batchCapacity]byte)
	}
	// The limit keeps ReadFrom from growing the buffer.
	buffered, limit := bytes.NewBuffer(d.buffer[d.usedSize:d.usedSize]), batchCapacity-bytes.MinRead-d.usedSize
	if _, err := buffered.ReadFrom(io.LimitReader(content, int64(limit))); err != nil {
		return object.Info{}, err
	}
	if buffered.Len() == limit {
		return d.putLargeObject(io.MultiReader(buffered, content))
	}
	info := object.ComputeInfo(buffered.Bytes())
	if !d.isSeen[info.Digest] {
		d.isSeen[info.Digest], d.batch[info.Digest], d.usedSize = true, buffered, d.usedSize+buffered.Len()
	}
	if d.usedSize < batchSize && len(d.batch) < batchLength {
		return info, nil
	}
	return info, d.flushBatch()
}

func (d *deduplicatingSink) putLargeObject(content io.Reader) (object.Info, error) {
	hasher := object.NewHasher()
	spooled, err := spool.CreateCompressed(func(output io.Writer) error {
		_, err := io.Copy(io.MultiWriter(hasher, output), content)
		return err
	})
	if err != nil {
		return object.Info{}, err
	}
	info := hasher.Info()
	if d.isSeen[info.Digest] {
		return info, spooled.Close()
	}
	d.isSeen[info.Digest] = true
	return info, d.startFlush(map[object.Digest]io.Reader{info.Digest: spooled}, info.Size, func() { spooled.Close() })
}

func (d *deduplicatingSink) flushBatch() error {
	if d.buffer == nil {
		return nil
	}
	buffer, batch, byteCount := d.buffer, d.batch, int64(d.usedSize)
	d.buffer, d.usedSize, d.batch = nil, 0, map[object.Digest]io.Reader{}
	return d.startFlush(batch, byteCount, func() { batchBuffers.Put(buffer) })
}

// startFlush writes the selected objects among contents, which have byteCount bytes, in the background, and then calls release.
func (d *deduplicatingSink) startFlush(contents map[object.Digest]io.Reader, byteCount int64, release func()) error {
	if d.background.Wait(); d.flushErr != nil || len(contents) == 0 {
		release()
		return d.flushErr
	}
	d.background.Go(func() {
		defer release()
		missing := slices.Collect(maps.Keys(contents))
		if !d.writesStoredObjects {
			missing, d.flushErr = d.filter.selectWrites(d.lifetime, missing, byteCount)
		}
		for ; d.flushErr == nil && len(missing) > 0; missing = missing[1:] {
			_, d.flushErr = d.writer.PutObject(d.lifetime, contents[missing[0]])
		}
	})
	return nil
}

func (d *deduplicatingSink) commitObjects(ctx context.Context) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.flushBatch()
	if d.background.Wait(); err != nil || d.flushErr != nil {
		return errors.Join(err, d.flushErr)
	}
	return d.writer.Commit(ctx)
}

// Close ends the protection of the written packs from collection.
func (d *deduplicatingSink) Close() {
	d.writer.Close()
	d.background.Wait()
}
