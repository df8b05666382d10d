package push

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/base/spool"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// requestConcurrency limits the requests that send their body at once.
	requestConcurrency = 6
	// A busy registry takes longer to sync a batch than to receive it. So up to maxActiveBatchCount batches, of maxActiveSize
	// uncompressed bytes together, are being compressed, sent or synced.
	maxActiveBatchCount, maxActiveSize = 24, 432 << 20
	// A batch is the unit of resumption, which favors small ones, and costs the registry at least one pack
	// record, which favors large ones. A push aims at targetBatchCount batches within these uncompressed sizes.
	targetBatchCount = 32
	minBatchSize     = 2 << 20
	maxBatchSize     = 32 << 20
)

// uploader groups objects into batches, and compresses and sends them concurrently.
type uploader struct {
	// ctx ends at the first failure of the producer or of a request.
	ctx   context.Context
	group *errgroup.Group
	// activeSize admits batches by computeBatchWeight, and senders admits their bodies to the connection.
	activeSize, senders *semaphore.Weighted
	registry            *client.Client
	batchSize           int64
	meter               ociimage.Meter
	uploadedBytes       *atomic.Int64
	// sendsPieces is set once a batch has reached maxBatchInterruptionCount.
	sendsPieces atomic.Bool
	// hasRepeatedRequest keeps each later batch among the senders until its response, and defers its body until the node
	// admits it. A node refuses the uploads beyond its limit, which two pushes with maxActiveBatchCount batches exceed, and the
	// bytes that were sent before a refusal are wasted.
	hasRepeatedRequest atomic.Bool

	mutex sync.Mutex
	// pending is the object stream of the next batch, and pendingSize is the size of its objects.
	pending     net.Buffers
	pendingSize int64
}

func newUploader(ctx context.Context, registry *client.Client, totalSize int64, meter ociimage.Meter, uploadedBytes *atomic.Int64) *uploader {
	group, ctx := errgroup.WithContext(ctx)
	return &uploader{
		ctx: ctx, group: group, activeSize: semaphore.NewWeighted(maxActiveSize), senders: semaphore.NewWeighted(requestConcurrency), registry: registry,
		batchSize: min(max(totalSize/targetBatchCount, minBatchSize), maxBatchSize), meter: meter, uploadedBytes: uploadedBytes,
	}
}

// runProducer calls produce, which calls addObject, and returns once all its objects are durable.
func (u *uploader) runProducer(produce func(context.Context) error) error {
	u.group.Go(func() error {
		if err := produce(u.ctx); err != nil || len(u.pending) == 0 {
			return err
		}
		return u.flushBatch()
	})
	return u.group.Wait()
}

// addObject consumes content. It is safe for concurrent use, and blocks while no further batch is admitted.
func (u *uploader) addObject(info object.Info, content io.Reader) error {
	if info.Size > maxBatchSize {
		return u.addLargeObject(info, content)
	}
	// The spare capacity holds the stream header and keeps ReadFrom from reallocating.
	record := bytes.NewBuffer(make([]byte, 0, info.Size+64+bytes.MinRead))
	if err := object.WriteStreamObject(record, info, content); err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.pending, u.pendingSize = append(u.pending, record.Bytes()), u.pendingSize+info.Size
	if u.pendingSize < u.batchSize && len(u.pending) < maxBatchSize/bytes.MinRead {
		return nil
	}
	return u.flushBatch()
}

// computeBatchWeight returns the share of maxActiveSize that a batch of size bytes takes. It always admits requestConcurrency batches.
func computeBatchWeight(size int64) int64 {
	return min(max(size, maxActiveSize/maxActiveBatchCount), maxActiveSize/requestConcurrency)
}

// flushBatch starts the upload of the pending objects. The caller has exclusive access to them.
func (u *uploader) flushBatch() error {
	weight := computeBatchWeight(u.pendingSize)
	if err := u.activeSize.Acquire(u.ctx, weight); err != nil {
		return err
	}
	stream, size := u.pending, u.pendingSize
	u.pending, u.pendingSize = nil, 0
	u.group.Go(func() error {
		defer u.activeSize.Release(weight)
		var body bytes.Buffer
		err := compressStream(&body, 1, func(output io.Writer) error {
			_, err := stream.WriteTo(output)
			return err
		})
		if err != nil {
			return err
		}
		if err := u.sendBatch(bytes.NewReader(body.Bytes()), int64(body.Len())); err != nil {
			return err
		}
		u.meter(size)
		return nil
	})
	return nil
}

// addLargeObject sends one object as a batch. A retry cannot read content again, so the compressed batch is
// kept in a temporary file.
func (u *uploader) addLargeObject(info object.Info, content io.Reader) error {
	const compressionConcurrency = 4
	weight := computeBatchWeight(info.Size)
	if err := u.activeSize.Acquire(u.ctx, weight); err != nil {
		return err
	}
	body, err := spool.Create(func(file io.Writer) error {
		return compressStream(file, compressionConcurrency, func(output io.Writer) error { return object.WriteStreamObject(output, info, content) })
	})
	if err != nil {
		u.activeSize.Release(weight)
		return err
	}
	u.group.Go(func() error {
		defer u.activeSize.Release(weight)
		defer body.Close()
		status, err := body.Stat()
		if err != nil {
			return err
		}
		return u.sendBatch(&meteredBody{body: body, bodySize: status.Size(), contentSize: info.Size, meter: u.meter}, status.Size())
	})
	return nil
}

func compressStream(output io.Writer, concurrency int, write func(io.Writer) error) error {
	encoder, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20),
		zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(concurrency), zstd.WithConcurrentBlocks(true))
	if err != nil {
		return err
	}
	return errors.Join(write(encoder), encoder.Close())
}

func (u *uploader) postBatch(ctx context.Context, body io.ReaderAt, bodySize int64) error {
	if err := u.senders.Acquire(ctx, 1); err != nil {
		return err
	}
	releaseSender := sync.OnceFunc(func() { u.senders.Release(1) })
	defer releaseSender()
	reportEnd := func() {
		if !u.hasRepeatedRequest.Load() {
			releaseSender()
		}
	}
	attemptCount := 0
	openBody := func() io.Reader {
		if attemptCount++; attemptCount > 1 {
			u.hasRepeatedRequest.Store(true)
		}
		reader := io.NewSectionReader(observedBody{body, bodySize, reportEnd}, 0, bodySize)
		if u.hasRepeatedRequest.Load() {
			return protocol.DeferredBody{Reader: reader}
		}
		return reader
	}

	err := u.registry.Do(ctx, protocol.UploadObjects.Path, openBody,
		func(response io.Reader) error { return protocol.ReadMessage(response, &protocol.Empty{}) })
	if err != nil {
		return fmt.Errorf("upload batch of %d bytes: %w", bodySize, err)
	}
	u.uploadedBytes.Add(bodySize)
	return nil
}

// observedBody calls reportEnd whenever its last byte is read.
type observedBody struct {
	body      io.ReaderAt
	size      int64
	reportEnd func()
}

func (b observedBody) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := b.body.ReadAt(buffer, offset)
	if offset+int64(count) == b.size {
		b.reportEnd()
	}
	return count, err
}

// meteredBody reports progress within one request, scaled to contentSize. A retry adds only what it sends
// beyond earlier attempts.
type meteredBody struct {
	body                  io.ReaderAt
	bodySize, contentSize int64
	meter                 ociimage.Meter

	mutex        sync.Mutex
	reportedSize int64
}

func (b *meteredBody) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := b.body.ReadAt(buffer, offset)
	sentSize := int64(float64(offset+int64(count)) / float64(b.bodySize) * float64(b.contentSize))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if sentSize > b.reportedSize {
		b.meter(sentSize - b.reportedSize)
		b.reportedSize = sentSize
	}
	return count, err
}
