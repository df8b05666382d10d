package distribution

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
)

const (
	// maxAdmissionDelay prevents a deadlock: an unread body fills the HTTP/2 window that admitted uploads share.
	maxAdmissionDelay = time.Minute
	scanBufferSize    = 1 << 20
	// Every 1<<mergeShift parts of one rank are rewritten as one, so a record grows with the logarithm of its chunks.
	mergeShift = 5
)

// appendChunk commits the body of request to sink, and returns state with that chunk added.
func (s *Service) appendChunk(ctx context.Context, request *http.Request, state record, sink *deduplicatingSink) (record, error) {
	body, err := newChunkReader(request, state.Content.Size)
	if err != nil {
		return state, err
	}
	chunk := bufio.NewReader(body)
	if _, err := chunk.Peek(1); errors.Is(err, io.EOF) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	admission, cancel := context.WithTimeout(ctx, maxAdmissionDelay)
	defer cancel()
	if s.uploads.Acquire(admission, 1) != nil {
		return state, ocihttp.Errorf(ocihttp.TooManyRequests, "node is at its limit of %d uploads", maxConcurrentUploads)
	}
	defer s.uploads.Release(1)

	state.ChunkCount, state.Scan = state.ChunkCount+1, layerScan{}
	keptCount := len(state.Parts) - bits.TrailingZeros(uint(state.ChunkCount))/mergeShift*(1<<mergeShift-1)
	merged := s.openParts(ctx, state.Parts[keptCount:])
	defer merged.Close()
	var part object.Info
	if state.ChunkCount == 1 && s.scans.TryAcquire(1) {
		defer s.scans.Release(1)
		part, state.Scan, err = storeAndScan(ctx, chunk, sink)
	} else {
		part, err = sink.writer.PutObject(ctx, io.MultiReader(merged, chunk))
	}
	if err != nil {
		return state, err
	}
	state.Parts, state.Content.Size = append(slices.Clone(state.Parts[:keptCount]), part), body.offset
	return state, sink.commitObjects(ctx)
}

// storeAndScan unpacks a first chunk while it arrives, because it is usually a whole layer. If it is not a valid
// one, scan is zero, and the manifest that lists the blob as a layer reports the error.
func storeAndScan(ctx context.Context, chunk io.Reader, sink *deduplicatingSink) (part object.Info, scan layerScan, err error) {
	reader, writer := io.Pipe()
	var scanner sync.WaitGroup
	scanner.Go(func() {
		if listing, diffID, err := ociimage.ScanStream(ctx, reader, sink); err == nil {
			scan, _ = storeListing(ctx, listing, diffID, sink) // The commit of sink reports a storage error.
		}
		_, _ = io.Copy(io.Discard, reader) // The error is that of chunk.
	})
	buffered := bufio.NewWriterSize(writer, scanBufferSize)
	if part, err = sink.writer.PutObject(ctx, io.TeeReader(chunk, buffered)); err == nil {
		err = buffered.Flush()
	}
	writer.CloseWithError(err)
	scanner.Wait()
	return part, scan, err
}

// storeListing returns a zero layerScan if it fails.
func storeListing(ctx context.Context, listing *ociimage.Listing, diffID object.Digest, sink object.Sink) (layerScan, error) {
	encoded, err := listing.Encode()
	if err != nil {
		return layerScan{}, err
	}
	stored, err := sink.PutObject(ctx, bytes.NewReader(encoded))
	if err != nil {
		return layerScan{}, err
	}
	return layerScan{DiffID: diffID, Listing: stored.Digest}, nil
}

// chunkReader checks a request body against its Content-Range and the size limit of a blob.
type chunkReader struct {
	body io.Reader
	// offset is relative to the blob. At the end of body, it must be from minEnd to maxEnd.
	offset, minEnd, maxEnd int64
}

func newChunkReader(request *http.Request, offset int64) (*chunkReader, error) {
	if request.ContentLength > object.MaxSize-offset {
		return nil, ocihttp.Errorf(ocihttp.SizeInvalid, "blob size exceeds the limit of %d bytes", int64(object.MaxSize))
	}
	header := request.Header.Get("Content-Range")
	if header == "" {
		return &chunkReader{request.Body, offset, offset, object.MaxSize}, nil
	}
	var first, last int64
	if _, err := fmt.Sscanf(strings.TrimPrefix(header, "bytes "), "%d-%d", &first, &last); err != nil || first != offset || last < first-1 || last >= object.MaxSize {
		return nil, ocihttp.Errorf(ocihttp.RangeInvalid, "Content-Range is %q: expected a range that starts at offset %d", header, offset)
	}
	return &chunkReader{request.Body, offset, last + 1, last + 1}, nil
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	switch r.offset += int64(count); {
	case r.offset > r.maxEnd || errors.Is(err, io.EOF) && r.offset < r.minEnd:
		return 0, ocihttp.Errorf(ocihttp.SizeInvalid, "expected the chunk to end at offset %d, actual offset %d", r.maxEnd, r.offset)
	case err != nil && !errors.Is(err, io.EOF):
		return 0, ocihttp.Errorf(ocihttp.BlobUploadInvalid, "read chunk at offset %d: %v", r.offset, err)
	}
	return count, err
}
