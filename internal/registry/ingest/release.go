package ingest

import (
	"context"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// BuildRelease implements protocol.BuildRelease.
func (s *Service) BuildRelease(ctx context.Context, request protocol.ReleaseRequest) (digest object.Digest, err error) {
	members, err := s.resolveMembers(ctx, request)
	if err != nil {
		return digest, err
	}
	if err := s.validations.Acquire(ctx, 1); err != nil {
		return digest, err
	}
	defer s.validations.Release(1)

	writer := s.newWriter(ctx)
	builder := manifest.ReleaseBuilder{Members: members, LoadManifest: manifest.Loader{Source: s.packs}.Load, Sink: pageSink{writer, s}}
	if digest, err = builder.StoreRelease(ctx); err == nil {
		err = writer.Commit(ctx)
	}
	if err == nil {
		s.pending.holdWriter(ctx, writer)
		return digest, nil
	}

	if writer.Close(); errors.Is(err, manifest.ErrInvalid) {
		err = protocol.Errorf(protocol.CodeInvalid, "release: %w", err)
	}
	return digest, err
}

func (s *Service) resolveMembers(ctx context.Context, request protocol.ReleaseRequest) (map[string]*manifest.Version, error) {
	if count := len(request.Members); count == 0 || count > manifest.MaxMemberCount {
		return nil, protocol.Errorf(protocol.CodeInvalid, "the release has %d members, expected 1 to %d", count, manifest.MaxMemberCount)
	}

	members := map[string]*manifest.Version{}
	for name, source := range request.Members {
		resolution, err := s.metadata.Tags.Resolve(ctx, source)
		if err == nil {
			members[name], err = manifest.DecodeVersion(resolution.Version)
		}
		if err != nil {
			return nil, fmt.Errorf("member %q: %w", name, err)
		}
	}
	return members, nil
}

// pageSink is a manifest.Reserver. A page that is collected before the commit makes the client repeat the request.
type pageSink struct {
	*packstore.Writer
	service *Service
}

// Reserve has a token with repository patterns write each page that it has not written itself. The commit's search
// for the others is bounded, and the versions that have them may be deleted before it.
func (s pageSink) Reserve(ctx context.Context, digests []object.Digest) ([]object.Digest, error) {
	caller, isUnusable := access.GetPrincipal(ctx), map[object.Digest]bool{}
	if caller.IsLimited() {
		isOwn, err := s.service.packs.FindUploads(ctx, digests, caller.GetOwnerID())
		if err != nil {
			return nil, err
		}
		for _, digest := range digests {
			isUnusable[digest] = !isOwn[digest]
		}
	}
	return s.service.findUnusable(ctx, digests, isUnusable)
}

// confirmRelease is confirmObjects, but copies objects out of condemned packs, because the client of a release has no files.
func (s *Service) confirmRelease(ctx context.Context, version *versionObjects) (packstore.Confirmation, error) {
	const maxAttemptCount = 50
	for range maxAttemptCount {
		confirmation, err := s.confirmObjects(ctx, version)
		if len(confirmation.Missing) == 0 {
			return confirmation, err
		}
		if lost, err := s.packs.RepackWithChunks(ctx, confirmation.Missing); err != nil {
			return confirmation, err
		} else if len(lost) > 0 {
			return confirmation, missingObjectsError(lost)
		}
	}
	return packstore.Confirmation{}, protocol.Errorf(protocol.CodeUnavailable, "files of the release are still in condemned packs after %d attempts", maxAttemptCount)
}
