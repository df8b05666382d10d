// Package ociimage converts container images to manifests. Each layer is scanned once into a Listing of its
// headers and file digests, and the listings of an image are flattened. File content is not retained: it goes to
// an object.Sink during the scan, or is read again from the layers that hold it. See docs/reference/images.md.
package ociimage

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Limits of a source, in addition to those of package manifest.
const (
	// maxDocumentSize limits an index, an OCI manifest and a config.
	maxDocumentSize = manifest.MaxConfigSize
	// maxDocumentCount limits the indexes and OCI manifests below one reference.
	maxDocumentCount = 256
	maxLayerCount    = 1024
	// maxLayerSize limits a layer's tar stream, and separately the sum of its file sizes, holes included.
	maxLayerSize = object.MaxSize
	// With BlobLayer.LimitsExpansion, both sizes are also limited to expansionAllowance plus maxExpansionRatio
	// times the blob's size. The allowance admits files such as /var/log/lastlog.
	expansionAllowance = 4 << 30
	maxExpansionRatio  = 100
	// maxChangeCount and maxMetadataSize limit a metadataBudget.
	maxChangeCount  = 2 * manifest.MaxEntryCount
	maxMetadataSize = 1 << 30
	// Below maxMetadataSize, the size is also limited to metadataAllowance plus maxMetadataPerEntry for each entry, and
	// the directories that no member describes to implicitAllowance plus maxImplicitPerMember for each member. One
	// member with a deep path would otherwise claim megabytes.
	metadataAllowance    = 64 << 20
	maxMetadataPerEntry  = 256
	implicitAllowance    = 1 << 16
	maxImplicitPerMember = 4
	// maxSymlinkCount limits the symlinks followed for one path, as Linux does.
	maxSymlinkCount = 40
)

// ErrInvalid reports a source that is truncated, corrupt, malformed or past a limit.
var ErrInvalid = errors.New("invalid image")

// ErrUnsupported wraps ErrInvalid. It reports an image that OCI allows, but that cannot become a version.
var ErrUnsupported = fmt.Errorf("%w", ErrInvalid)

// ErrTooManyMembers wraps ErrInvalid. Unlike other failures of ScanStream, it is certain to recur in an Importer.
var ErrTooManyMembers = newInvalidError("the layer exceeds the limit of %d members", manifest.MaxEntryCount)

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalid, fmt.Errorf(format, arguments...))
}

// Image is the image of one platform.
type Image struct {
	// Platform is "linux/architecture" or "linux/architecture/variant".
	Platform string
	Config   []byte
	// Layers is in order of application, the base layer first.
	Layers []Layer
}

// Layer is a tar blob or a directory. It can be read repeatedly and concurrently.
type Layer interface {
	// getKey identifies the layer's listing. It is zero if nothing identifies the layer's content in advance.
	getKey() object.Digest
	// getSize returns the bytes that scan reports to its Meter, or zero if that is unknown.
	getSize() int64
	// scanEntries lists the layer and puts the content of each non-empty file into sink.
	scanEntries(ctx context.Context, sink object.Sink, budget *metadataBudget, meter Meter) (*Listing, error)
	// verifyContent detects damage to a layer whose listing is cached.
	verifyContent(ctx context.Context, meter Meter) error
	// readFiles visits the content of listing.Changes[index] for each of the ascending indexes.
	readFiles(ctx context.Context, listing *Listing, indexes []int, visit FileVisitor) error
}

// FileVisitor receives one file. content is valid until the call returns, and ends with an error instead of
// io.EOF unless it matches info.
type FileVisitor func(info object.Info, content io.Reader) error

// Meter receives the number of bytes processed since its last call. It must be safe for concurrent use.
type Meter func(byteCount int64)

func discardProgress(int64) {}

// meteredReader reports the bytes read from input, and fails once ctx has ended.
type meteredReader struct {
	ctx   context.Context
	input io.Reader
	meter Meter
}

func (r meteredReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	count, err := r.input.Read(buffer)
	r.meter(int64(count))
	return count, err
}

// visitFile passes content to visit, with verification against expected.
func visitFile(ctx context.Context, expected object.Info, content io.Reader, visit FileVisitor) error {
	return visit(expected, object.NewVerifyingReader(meteredReader{ctx, content, discardProgress}, expected))
}
