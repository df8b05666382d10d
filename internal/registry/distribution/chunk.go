package distribution

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	// maxAdmissionDelay prevents a deadlock: an unread body fills the HTTP/2 window that admitted uploads share.
	maxAdmissionDelay = time.Minute
	// Every 1<<mergeShift parts of one rank are rewritten as one, so a record grows with the logarithm of its chunks.
	mergeShift = 5
)

// appendChunk commits the body of e to writer, and returns state with that chunk added.
func (s *Service) appendChunk(ctx context.Context, e exchange, state record, writer *packstore.Writer) (record, error) {
	body, err := newChunkReader(e.request, state.Content.Size)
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

	state.ChunkCount++
	keptCount := len(state.Parts) - bits.TrailingZeros(uint(state.ChunkCount))/mergeShift*(1<<mergeShift-1)
	merged := s.openParts(ctx, state.Parts[keptCount:])
	defer merged.Close()
	part, err := s.storePart(ctx, e.Repository, io.MultiReader(merged, chunk), writer, state.ChunkCount == 1)
	state.Parts, state.Content.Size = append(slices.Clone(state.Parts[:keptCount]), part), body.offset
	return state, err
}

func (s *Service) storePart(ctx context.Context, repository string, content io.Reader, writer *packstore.Writer, isFirstChunk bool) (part object.Info, err error) {
	if isFirstChunk {
		scan := s.startScan(access.GetPrincipal(ctx).Repositories, repository)
		defer func() { s.finishScanInput(ctx, scan, part) }()
		content = io.TeeReader(content, scan)
	}
	if part, err = writer.PutObject(ctx, content); err == nil {
		err = writer.Commit(ctx)
	}
	if err != nil {
		return object.Info{}, err
	}
	return part, nil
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
	case r.offset > r.maxEnd || (errors.Is(err, io.EOF) && r.offset < r.minEnd):
		return 0, ocihttp.Errorf(ocihttp.SizeInvalid, "expected the chunk to end at offset %d, actual offset %d", r.maxEnd, r.offset)
	case err != nil && !errors.Is(err, io.EOF):
		return 0, ocihttp.Errorf(ocihttp.BlobUploadInvalid, "read chunk at offset %d: %v", r.offset, err)
	}
	return count, err
}
