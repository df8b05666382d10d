package layerrecipe

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/object"
)

// maxReadAhead is the number of segments that a sequential reader rebuilds in parallel.
const maxReadAhead = 8

// rebuildSlots bounds the CPU and memory of all readers of the process.
var rebuildSlots = semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)-1, 1)))

// readAheadBudget bounds the bytes of the segments that all readers of the process hold besides their current ones.
var readAheadBudget = semaphore.NewWeighted(256 << 20)

// rebuild is a segment that is being rebuilt, or has been.
type rebuild struct {
	getOutput func() ([]byte, error)
	// reservedSize is its share of readAheadBudget.
	reservedSize int64
}

func (b *rebuild) releaseBudget() {
	readAheadBudget.Release(b.reservedSize)
	b.reservedSize = 0
}

// layerReader rebuilds a layer. Only its methods of io.ReadSeekCloser modify it.
type layerReader struct {
	io.ReadSeekCloser
	*recipe
	ctx                          context.Context
	cancel                       context.CancelFunc
	source                       object.Source
	framingReader, recordsReader object.Reader
	files                        []object.Digest
	// Part 2i of archiveExtents is part i of framingExtents, and part 2i+1 is files[i].
	archiveExtents, framingExtents object.Extents
	// These have one part for each segment.
	plainExtents, recordExtents, outputExtents object.Extents

	rebuilds   map[int]*rebuild
	background sync.WaitGroup
}

// Open returns a reader of the layer that the recipe root describes. ctx bounds its reads. It verifies each
// rebuilt segment before it returns any of its bytes.
func Open(ctx context.Context, source object.Source, root object.Digest) (io.ReadSeekCloser, error) {
	loaded, err := loadRecipe(ctx, source, root)
	if err != nil {
		return nil, err
	}
	r := &layerReader{recipe: loaded, source: source, rebuilds: map[int]*rebuild{}}
	if err := r.loadExtents(ctx); err != nil {
		return nil, err
	}
	if r.framingReader, err = source.OpenObject(ctx, r.framing.Digest); err != nil {
		return nil, err
	}
	if r.recordsReader, err = source.OpenObject(ctx, r.records.Digest); err != nil {
		return nil, errors.Join(err, r.framingReader.Close())
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	if r.ReadSeekCloser = r.openArchive(); len(r.segments) > 0 {
		r.ReadSeekCloser = object.Concatenate(r.outputExtents, r.openSegment)
	}
	return r, nil
}

// Verify rebuilds the whole layer. The error wraps ErrUnsuitable if the result differs from expected.
func Verify(ctx context.Context, source object.Source, root object.Digest, expected object.Info) error {
	layer, err := Open(ctx, source, root)
	if err != nil {
		return err
	}
	defer layer.Close()
	hasher := object.NewHasher()
	if _, err := io.Copy(hasher, layer); err != nil {
		return err
	}
	return compareOutput(expected, hasher.Info())
}

func compareOutput(expected, actual object.Info) error {
	if actual != expected {
		return fmt.Errorf("%w: expected digest %s, actual digest of the rebuilt bytes %s", ErrUnsuitable, expected.Digest, actual.Digest)
	}
	return nil
}

func (r *layerReader) loadExtents(ctx context.Context) error {
	addMember := func(current member) {
		r.files = append(r.files, current.file.Digest)
		r.framingExtents.AddPart(current.framingSize)
		r.archiveExtents.AddPart(current.framingSize)
		r.archiveExtents.AddPart(current.file.Size)
	}
	for _, page := range r.pages {
		if err := visitPage(ctx, r.source, page, addMember); err != nil {
			return err
		}
	}
	addMember(member{framingSize: max(r.framing.Size-r.framingExtents.GetStart(len(r.files)), 0)})
	for _, current := range r.segments {
		r.plainExtents.AddPart(int64(current.plainSize))
		r.recordExtents.AddPart(int64(current.recordSize))
		r.outputExtents.AddPart(current.output.Size)
	}
	return nil
}

func (r *layerReader) openArchive() io.ReadSeekCloser {
	return object.Concatenate(r.archiveExtents, func(index int) (io.ReaderAt, error) {
		if index%2 == 1 {
			return r.source.OpenObject(r.ctx, r.files[index/2])
		}
		return io.NewSectionReader(r.framingReader, r.framingExtents.GetStart(index/2), object.MaxSize), nil
	})
}

// openSegment doubles the read-ahead with each sequential call, so a short range rebuilds few segments.
func (r *layerReader) openSegment(index int) (io.ReaderAt, error) {
	r.retainRebuilds(index-1, index+maxReadAhead)
	endIndex := min(index+2*len(r.rebuilds), index+maxReadAhead, len(r.segments))
	if r.retainRebuilds(index, index+maxReadAhead); r.rebuilds[index] == nil {
		r.startRebuild(index, 0)
	}
	r.rebuilds[index].releaseBudget()
	for next := index + 1; next < endIndex; next++ {
		if size := r.segments[next].output.Size; r.rebuilds[next] == nil && readAheadBudget.TryAcquire(size) {
			r.startRebuild(next, size)
		}
	}
	output, err := r.rebuilds[index].getOutput()
	if err != nil {
		return nil, fmt.Errorf("rebuild segment %d of a layer: %w", index, err)
	}
	return bytes.NewReader(output), nil
}

func (r *layerReader) startRebuild(index int, reservedSize int64) {
	getOutput := sync.OnceValues(func() ([]byte, error) { return r.rebuildSegment(index) })
	r.rebuilds[index] = &rebuild{getOutput, reservedSize}
	r.background.Go(func() { _, _ = getOutput() }) // The call for that segment receives the result.
}

// retainRebuilds discards the rebuilds before startIndex and from endIndex on.
func (r *layerReader) retainRebuilds(startIndex, endIndex int) {
	for index, discarded := range r.rebuilds {
		if index < startIndex || index >= endIndex {
			discarded.releaseBudget()
			delete(r.rebuilds, index)
		}
	}
}

func (r *layerReader) rebuildSegment(index int) ([]byte, error) {
	if err := rebuildSlots.Acquire(r.ctx, 1); err != nil {
		return nil, err
	}
	defer rebuildSlots.Release(1)
	current := r.segments[index]
	record := make([]byte, current.recordSize)
	if _, err := io.ReadFull(io.NewSectionReader(r.recordsReader, r.recordExtents.GetStart(index), maxSegmentSize), record); err != nil || current.isLiteral {
		return record, err
	}
	archive := r.openArchive()
	defer archive.Close()
	if _, err := archive.Seek(r.plainExtents.GetStart(index)-int64(current.historySize), io.SeekStart); err != nil {
		return nil, err
	}
	plain := make([]byte, current.historySize+current.plainSize)
	if _, err := io.ReadFull(archive, plain); err != nil {
		return nil, err
	}
	// The last byte may belong to the next segment.
	maxSize := int(current.output.Size) + 1
	output, err := deflate.Rebuild(make([]byte, 0, maxSize), plain, current.historySize, record, maxSize)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsuitable, err)
	}
	output = output[:min(len(output), maxSize-1)]
	return output, compareOutput(current.output, object.ComputeInfo(output))
}

func (r *layerReader) Close() error {
	r.cancel()
	r.background.Wait()
	r.retainRebuilds(0, 0)
	return errors.Join(r.ReadSeekCloser.Close(), r.framingReader.Close(), r.recordsReader.Close())
}
