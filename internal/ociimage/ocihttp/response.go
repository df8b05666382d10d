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
// seek may be expensive. A read error truncates the response, which the client detects by its Content-Length.
func ServeContent(writer http.ResponseWriter, request *http.Request, descriptor v1.Descriptor, content io.ReadSeeker) {
	if strings.Contains(request.Header.Get("Range"), ",") {
		request = request.Clone(request.Context())
		request.Header.Del("Range")
	}
	writer.Header().Set("Content-Type", descriptor.MediaType)
	writer.Header().Set(DigestHeader, descriptor.Digest.String())
	writer.Header().Set("ETag", strconv.Quote(descriptor.Digest.String()))
	http.ServeContent(writer, request, "", time.Time{}, content)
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
