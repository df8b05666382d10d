package push

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxBatchInterruptionCount is the number of interrupted attempts at one batch after which a push sends small pieces.
// A load balancer may limit the duration of a request, and no repetition of a longer one succeeds.
const maxBatchInterruptionCount = 2

// pieceWriter sends objects in requests of about minBatchSize bytes.
type pieceWriter struct {
	uploader *uploader
	stream   bytes.Buffer
}

// sendPieces sends the objects of a compressed batch, and the large ones as chunks that the registry joins.
func (u *uploader) sendPieces(batch io.Reader) error {
	decoder, err := zstd.NewReader(batch, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	writer := &pieceWriter{uploader: u}
	err = object.ReadStream(decoder, func(info object.Info, content io.Reader) error {
		if info.Size <= protocol.UploadChunkSize {
			return writer.addObject(info, content)
		}
		return writer.sendChunks(info, content)
	})
	if err != nil {
		return err
	}
	return writer.flushPiece()
}

func (w *pieceWriter) addObject(info object.Info, content io.Reader) error {
	if err := object.WriteStreamObject(&w.stream, info, content); err != nil || w.stream.Len() < minBatchSize {
		return err
	}
	return w.flushPiece()
}

func (w *pieceWriter) sendChunks(info object.Info, content io.Reader) error {
	request, buffer := protocol.JoinRequest{Object: info}, make([]byte, protocol.UploadChunkSize)
	for remainingSize := info.Size; remainingSize > 0; remainingSize -= protocol.UploadChunkSize {
		chunk := buffer[:min(remainingSize, protocol.UploadChunkSize)]
		if _, err := io.ReadFull(content, chunk); err != nil {
			return err
		}
		chunkInfo := object.ComputeInfo(chunk)
		request.Chunks = append(request.Chunks, chunkInfo.Digest)
		if err := w.addObject(chunkInfo, bytes.NewReader(chunk)); err != nil {
			return err
		}
	}
	if err := w.flushPiece(); err != nil {
		return err
	}
	if _, err := client.Call(w.uploader.ctx, w.uploader.registry, protocol.JoinChunks, request); err != nil {
		return fmt.Errorf("join the chunks of a file of %d bytes, whose upload was interrupted repeatedly (does a load balancer limit the duration of requests?): %w", info.Size, err)
	}
	return nil
}

func (w *pieceWriter) flushPiece() error {
	if w.stream.Len() == 0 {
		return nil
	}
	var body bytes.Buffer
	err := compressStream(&body, 1, func(output io.Writer) error {
		_, err := w.stream.WriteTo(output)
		return err
	})
	if err != nil {
		return err
	}
	return w.uploader.postBatch(w.uploader.ctx, bytes.NewReader(body.Bytes()), int64(body.Len()))
}

// sendBatch returns once the objects of body are durable.
func (u *uploader) sendBatch(body io.ReaderAt, bodySize int64) error {
	if !u.sendsPieces.Load() {
		err := u.postBatch(client.WithInterruptionLimit(u.ctx, maxBatchInterruptionCount), body, bodySize)
		if !errors.Is(err, client.ErrInterrupted) {
			return err
		}
		u.sendsPieces.Store(true)
	}
	return u.sendPieces(io.NewSectionReader(body, 0, bodySize))
}
