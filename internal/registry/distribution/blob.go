package distribution

import (
	"context"
	"net/http"
	"slices"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// findBlob returns the blob that e names. A repository has every visible blob except those deleted from it. A deletion
// has no effect while one of its versions needs the blob, so that no race or tag copy can break an image.
func (s *Service) findBlob(ctx context.Context, e exchange) (stored kv.Record[record], err error) {
	blob, err := ocihttp.ParseDigest(e.Reference)
	if err != nil {
		return stored, err
	}
	if stored, err = s.getVisibleRecord(ctx, getBlobKey(blob)); err != nil || !slices.Contains(stored.Value.DeletedFrom, e.Repository) {
		return stored, err
	}
	isUsed, err := s.isUsedInRepository(ctx, e.Repository, stored.Key)
	if err == nil && !isUsed {
		err = newUnknownError(stored.Key)
	}
	return stored, err
}

func (s *Service) isUsedInRepository(ctx context.Context, repository, key string) (bool, error) {
	_, isLive, err := s.markRecords(ctx, repository+"@", func(*record) bool { return false })
	return isLive[key], err
}

// pinBlob is pinRecord for a blob that a client will not upload.
func (s *Service) pinBlob(ctx context.Context, repository, grant, key string) error {
	pinned, err := s.pinRecord(ctx, repository, grant, key)
	if err != nil {
		return err
	}
	return s.checkIntact(ctx, key, closure{key: pinned})
}

// renewBlob is pinBlob for a read request, which must give no further repository access to the blob.
func (s *Service) renewBlob(ctx context.Context, repository string, stored kv.Record[record]) error {
	grant, err := s.authorizeRecord(ctx, stored)
	if err != nil {
		return err
	}
	return s.pinBlob(ctx, repository, grant, stored.Key)
}

func (s *Service) serveBlob(ctx context.Context, e exchange) error {
	stored, err := s.findBlob(ctx, e)
	if err == nil && e.mayPrecedePush() {
		err = s.renewBlob(ctx, e.Repository, stored)
	}
	if err != nil {
		return err
	}
	if e.request.Method == http.MethodGet && stored.Value.Content.Size >= minLimitedDownloadSize {
		if err := s.downloads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.downloads.Release(1)
	}
	return s.serveContent(ctx, e, stored, ocihttp.BlobMediaType)
}

func (s *Service) serveContent(ctx context.Context, e exchange, stored kv.Record[record], mediaType string) error {
	content := s.openContent(ctx, stored.Key, stored.Value)
	defer content.Close()
	return ocihttp.ServeContent(e.writer, e.request, v1.Descriptor{MediaType: mediaType, Digest: getKeyDigest(stored.Key)}, content)
}

func (s *Service) deleteBlob(ctx context.Context, e exchange) error {
	stored, err := s.findBlob(ctx, e)
	if err != nil {
		return err
	}
	if isUsed, err := s.isUsedInRepository(ctx, e.Repository, stored.Key); err != nil {
		return err
	} else if isUsed {
		return ocihttp.Errorf(ocihttp.Unsupported, "a manifest of repository %s references blob %s: delete the manifest first", e.Repository, e.Reference)
	}
	_, err = s.rewriteRecord(ctx, stored.Key, func(blob *record) {
		blob.DeletedFrom = append(blob.DeletedFrom, e.Repository)
		blob.removeGrant(e.Repository)
		blob.releasePin(e.Repository)
	})
	if err == nil {
		e.writer.WriteHeader(http.StatusAccepted)
	}
	return err
}
