package ocihttp

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
)

const (
	// DigestHeader names the digest of the blob or manifest that a response concerns.
	DigestHeader = "Docker-Content-Digest"
	// BlobMediaType is the content type of every blob.
	BlobMediaType = "application/octet-stream"
)

// SetCommonHeaders sets the headers of every response.
func SetCommonHeaders(writer http.ResponseWriter) {
	writer.Header().Set("Docker-Distribution-API-Version", "registry/2.0")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
}

// ServeContent answers GET or HEAD for a blob or manifest. It ignores a request for several ranges, because each
// seek may be expensive. If the first read fails, it sends nothing and returns the error. A later one truncates the
// response, which the client detects by its Content-Length.
func ServeContent(writer http.ResponseWriter, request *http.Request, descriptor v1.Descriptor, content io.ReadSeeker) error {
	if strings.Contains(request.Header.Get("Range"), ",") {
		request = request.Clone(request.Context())
		request.Header.Del("Range")
	}
	writer.Header().Set("Content-Type", descriptor.MediaType)
	writer.Header().Set(DigestHeader, descriptor.Digest.String())
	writer.Header().Set("ETag", strconv.Quote(descriptor.Digest.String()))
	response := &contentResponse{ResponseWriter: writer, ReadSeeker: content, status: http.StatusOK}
	http.ServeContent(response, request, "", time.Time{}, response)
	if response.isStarted || response.readErr == nil {
		response.sendHeader()
		return nil
	}
	for _, name := range []string{"Content-Length", "Content-Range", "ETag", DigestHeader} {
		writer.Header().Del(name)
	}
	return response.readErr
}

// contentResponse is the output and the input of http.ServeContent. It delays the status until the first byte of the body.
type contentResponse struct {
	http.ResponseWriter
	io.ReadSeeker
	status    int
	isStarted bool
	readErr   error
}

func (r *contentResponse) Read(buffer []byte) (count int, _ error) {
	count, r.readErr = r.ReadSeeker.Read(buffer)
	return count, r.readErr
}

func (r *contentResponse) WriteHeader(status int) { r.status = status }

func (r *contentResponse) Write(data []byte) (int, error) {
	r.sendHeader()
	return r.ResponseWriter.Write(data)
}

func (r *contentResponse) sendHeader() {
	if !r.isStarted {
		r.isStarted = true
		r.ResponseWriter.WriteHeader(r.status)
	}
}

// WriteJSON sends value with status 200.
func WriteJSON(writer http.ResponseWriter, mediaType string, value any) {
	writer.Header().Set("Content-Type", mediaType)
	_ = json.NewEncoder(writer).Encode(value) // A failure means that the client has disconnected.
}

// ServeNames answers EndpointTags or EndpointCatalog with the page of names that the parameters n and last select.
// names may be unsorted and have duplicates.
func ServeNames(writer http.ResponseWriter, request *http.Request, route Route, names []string) error {
	query := request.URL.Query()
	page := slices.DeleteFunc(append([]string{}, names...), func(name string) bool { return name <= query.Get("last") })
	slices.Sort(page)
	page = slices.Compact(page)
	if query.Has("n") {
		limit, err := strconv.Atoi(query.Get("n"))
		if err != nil || limit < 0 {
			return Errorf(ParameterInvalid, "parameter n is %q: expected a non-negative integer", query.Get("n"))
		}
		if 0 < limit && limit < len(page) {
			SetNextPage(writer, request, page[limit-1])
		}
		page = page[:min(limit, len(page))]
	}
	if route.Endpoint == EndpointCatalog {
		WriteJSON(writer, "application/json", map[string]any{"repositories": page})
	} else {
		WriteJSON(writer, "application/json", map[string]any{"name": route.Repository, "tags": page})
	}
	return nil
}

// SetNextPage links the response to the page that follows the element last.
func SetNextPage(writer http.ResponseWriter, request *http.Request, last string) {
	query := request.URL.Query()
	query.Set("last", last)
	next := url.URL{Path: request.URL.Path, RawQuery: query.Encode()}
	writer.Header().Set("Link", "<"+next.String()+`>; rel="next"`)
}
