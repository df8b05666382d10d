package distribution

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/opencontainers/go-digest"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ExpirePins has the effect of waiting for pinDuration on the records of digests, or on all records if there are none.
func ExpirePins(ctx context.Context, store *metadata.Store, digests ...digest.Digest) error {
	service := NewService(Config{Metadata: store})
	defer service.Close()
	records, _, err := service.records.List(ctx, "")
	for ; err == nil && len(records) > 0; records = records[1:] {
		if len(digests) == 0 || slices.Contains(digests, getKeyDigest(records[0].Key)) {
			_, err = service.rewriteRecord(ctx, records[0].Key, func(value *record) { value.PinUptime = -pinDuration })
		}
	}
	return err
}

// CopyListing replaces the cached listing of the layer target with that of source.
func CopyListing(ctx context.Context, store *metadata.Store, source, target digest.Digest) error {
	service := NewService(Config{Metadata: store})
	defer service.Close()
	stored, err := service.getRecord(ctx, getBlobKey(source))
	if err == nil {
		_, err = service.rewriteRecord(ctx, getBlobKey(target), func(value *record) { value.Scan.Listing = stored.Value.Scan.Listing })
	}
	return err
}

// OpenBlob returns the reader that a download of blob uses.
func (s *Service) OpenBlob(ctx context.Context, blob digest.Digest) (io.ReadCloser, error) {
	stored, err := s.getRecord(ctx, getBlobKey(blob))
	return s.openContent(ctx, stored.Key, stored.Value), err
}

// ForgeFormerExport gives the version target an export of release 2, with the image that was generated from source.
func ForgeFormerExport(ctx context.Context, store *metadata.Store, source, target object.Digest) error {
	service := NewService(Config{Metadata: store})
	defer service.Close()
	export, err := service.getRecord(ctx, exportPrefix+source.String())
	if err != nil {
		return err
	}
	_, rootErr := service.rewriteRecord(ctx, export.Value.References[0], func(value *record) { value.Versions = append(value.Versions, target) })
	_, err = service.records.Update(ctx, exportPrefix+target.String(), func(record) record {
		return record{Versions: []object.Digest{target}, References: export.Value.References}
	})
	return errors.Join(rootErr, err)
}

// ReplaceStoredForm makes the record of target, a blob or manifest, read its content from part.
func ReplaceStoredForm(ctx context.Context, store *metadata.Store, target digest.Digest, part object.Info) error {
	service := NewService(Config{Metadata: store})
	defer service.Close()
	key := getManifestKey(target)
	if _, err := service.getRecord(ctx, key); isUnknown(err) {
		key = getBlobKey(target)
	}
	_, err := service.rewriteRecord(ctx, key, func(value *record) { value.Content.Digest, value.Parts = part.Digest, []object.Info{part} })
	return err
}

// The limits of downloads.
const MaxConcurrentDownloads, MinLimitedDownloadSize = maxConcurrentDownloads, minLimitedDownloadSize

// ServeBlob answers an authorized request for blob.
func (s *Service) ServeBlob(writer http.ResponseWriter, request *http.Request, blob digest.Digest) error {
	return s.serveBlob(request.Context(), exchange{Route: ocihttp.Route{Reference: blob.String()}, request: request, writer: writer})
}
