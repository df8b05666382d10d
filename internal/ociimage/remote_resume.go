package ociimage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
)

// maxFailedDownloadCount limits the consecutive requests for one blob that yield no byte.
const maxFailedDownloadCount = 3

// resumingReader continues a download after an error. A registry may end a response that is read slowly, and a push
// reads a layer only as fast as it uploads its files. The caller verifies the content.
type resumingReader struct {
	ctx context.Context
	// open requests the blob through a rangeTransport.
	open   func(context.Context) (io.ReadCloser, error)
	blob   v1.Descriptor
	body   io.ReadCloser
	offset int64
}

func (r *resumingReader) Read(buffer []byte) (int, error) {
	// The registry client's own verification fails at the end of a resumed download, so that end is not read.
	if r.offset == r.blob.Size {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), r.blob.Size-r.offset)]
	for failureCount := 1; ; failureCount++ {
		count, err := r.body.Read(buffer)
		if r.offset += int64(count); count > 0 || err == nil {
			return count, nil
		}
		if failureCount == maxFailedDownloadCount || r.ctx.Err() != nil {
			return 0, err
		}
		r.body.Close()
		body, openErr := r.open(context.WithValue(r.ctx, blobPositionKey{}, blobPosition{r.blob.Digest.String(), r.offset}))
		if openErr != nil {
			return 0, fmt.Errorf("%w; resume at offset %d: %w", err, r.offset, openErr)
		}
		r.body = body
	}
}

func (r *resumingReader) Close() error { return r.body.Close() }

type blobPositionKey struct{}

type blobPosition struct {
	digest string
	offset int64
}

// rangeTransport makes the response for a blob start at the blobPosition in the request's context, because the
// registry client has no such option.
type rangeTransport struct{ http.RoundTripper }

func (t rangeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	position, _ := request.Context().Value(blobPositionKey{}).(blobPosition)
	original := request
	for original.Response != nil { // A redirect has led to request.
		original = original.Response.Request
	}
	if position.offset == 0 || path.Base(original.URL.Path) != position.digest {
		return t.RoundTripper.RoundTrip(request)
	}

	request = request.Clone(request.Context())
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", position.offset))
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	switch response.StatusCode {
	case http.StatusPartialContent:
		response.StatusCode = http.StatusOK
	case http.StatusOK: // Support for ranges is optional.
		if _, err := io.CopyN(io.Discard, timeoutReader{response.Body}, position.offset); err != nil {
			return nil, errors.Join(err, response.Body.Close())
		}
	}
	response.ContentLength = -1
	return response, nil
}
