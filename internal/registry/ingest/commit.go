package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

// CommitVersion implements protocol.CommitVersion. It commits only if every manifest of the version is valid
// and every page and file is durable in a live pack, at a collection generation that is still current.
func (s *Service) CommitVersion(ctx context.Context, request protocol.CommitRequest) (protocol.CommitResponse, error) {
	record, err := s.validateAndCommit(ctx, request)
	if missing, found := errors.AsType[missingObjectsError](err); found {
		// The objects of a repeated request may have been collected since its commit.
		if record, found, err = kv.FindRequestResult[protocol.TagRecord](ctx, s.metadata.KV, request.RequestID); err == nil && !found {
			return protocol.CommitResponse{Missing: missing[:min(len(missing), protocol.MaxDigestCount)]}, nil
		}
	}
	s.pending.releaseWriters(ctx)
	if errors.Is(err, manifest.ErrInvalid) {
		err = protocol.Errorf(protocol.CodeInvalid, "version %s: %w", request.Version, err)
	}
	if err == nil && record.Version != request.Version {
		err = protocol.Errorf(protocol.CodeConflict, "an earlier attempt of this request has committed a version other than %s", request.Version)
	}
	return protocol.CommitResponse{Sequence: record.Sequence}, err
}

// missingObjectsError names objects that the client must upload.
type missingObjectsError []object.Digest

func (e missingObjectsError) Error() string { return fmt.Sprintf("%d objects are missing", len(e)) }

func (s *Service) validateAndCommit(ctx context.Context, request protocol.CommitRequest) (record protocol.TagRecord, err error) {
	if !request.Target.IsTag() && request.Target.Digest != request.Version {
		return record, protocol.Errorf(protocol.CodeInvalid, "reference %q does not name version %s", request.Target, request.Version)
	}
	if len(request.Members) > manifest.MaxMemberCount {
		return record, protocol.Errorf(protocol.CodeInvalid, "member count %d exceeds the limit of %d", len(request.Members), manifest.MaxMemberCount)
	}
	version, err := s.listObjects(ctx, request)
	if err != nil {
		return record, err
	}
	confirm := s.confirmObjects
	if len(request.Members) > 0 {
		confirm = s.confirmRelease
	}

	commit := metadata.VersionCommit{RequestID: request.RequestID, Repository: request.Target.Repository, Tag: request.Target.Tag, Layers: request.Layers}
	commit.Guards = s.FollowerGuard.SelectGuards(request.IsForced)
	// The validation and the encoders run beside the confirmation. A wait for a sync.Once would stop a simulation's clock.
	var content []byte
	var validationErr error
	validated := make(chan struct{})
	go func() {
		content, validationErr = s.validateVersion(ctx, request)
		close(validated)
		if validationErr == nil {
			s.announceUpload(ctx, request.Target, content, version.digests)
		}
	}()
	for {
		confirmation, confirmationErr := confirm(replica.WithRequestID(ctx, formatCheckID(request)), version)
		<-validated
		if err := cmp.Or(validationErr, confirmationErr); err != nil {
			return record, err
		}
		commit.Content = content
		err = s.packs.CommitConfirmed(ctx, confirmation, func(generation metadata.Generation) (err error) {
			commit.Generation = generation
			record, err = s.metadata.Versions.CommitVersion(ctx, commit)
			return err
		})
		if !errors.Is(err, metadata.ErrGenerationChanged) {
			return record, err
		}
	}
}

// formatCheckID returns the ID under which holders remember the replicas that they have read for request.
func formatCheckID(request protocol.CommitRequest) string {
	if request.CheckNumber == 0 {
		return request.RequestID
	}
	return fmt.Sprintf("%s/%d", request.RequestID, request.CheckNumber)
}

// versionObjects lists what a version references. Its manifests may be invalid, and its files missing.
type versionObjects struct {
	// pages lists the version object and all pages, parents first. digests adds all files and attachments.
	pages, digests []object.Digest
	// statedSizes has the size that the version states for each file and attachment.
	statedSizes map[object.Digest]int64
}

// listObjects fails unless the caller of ctx may use every object of the version.
func (s *Service) listObjects(ctx context.Context, request protocol.CommitRequest) (*versionObjects, error) {
	if err := s.validations.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.validations.Release(1)

	listed, walkErr := walkVersion(ctx, pageSource{s.packs}, request.Version) // It may describe a hidden page.
	if err := cmp.Or(s.checkVisibility(ctx, request, listed), walkErr); err != nil {
		return nil, err
	}
	return listed, nil
}

// walkVersion also returns, with an error, the objects that it has listed until then.
func walkVersion(ctx context.Context, pages object.Source, version object.Digest) (*versionObjects, error) {
	listed := &versionObjects{statedSizes: map[object.Digest]int64{}}
	walker := manifest.Walker{Source: pages, VisitPages: listed.addPages, VisitObjects: listed.addObjects}
	return listed, walker.Walk(ctx, version)
}

// validateVersion returns the encoded version if all its manifests are valid. It must follow listObjects.
func (s *Service) validateVersion(ctx context.Context, request protocol.CommitRequest) (content []byte, err error) {
	defer bundle.RecoverPanic(&err)
	if err := s.validations.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.validations.Release(1)

	pages := pageSource{s.packs}
	version, err := manifest.LoadVersion(ctx, pages, request.Version)
	if err != nil {
		return nil, err
	}
	// An attachment makes a version an OCI image, whose blobs only the OCI API checks.
	if len(version.Attachments) > 0 {
		return nil, fmt.Errorf("%w: it has the attachment %.100q, and can be pushed only with an OCI client", manifest.ErrInvalid, version.Attachments[0].Name)
	}
	if len(version.ListImages()) == 0 {
		return nil, fmt.Errorf("%w: it has only debug files", manifest.ErrInvalid)
	}
	allowsLargeXattrs := request.AllowsLargeXattrs || len(request.Members) > 0 // The members of a release have been accepted.
	for _, platform := range version.Platforms {
		image, err := manifest.Load(ctx, pages, platform.Manifest)
		if err != nil {
			return nil, fmt.Errorf("platform %s: %w", platform.Platform, err)
		}
		if err := ociimage.CheckXattrSizes(image); err != nil && !allowsLargeXattrs {
			return nil, protocol.Errorf(protocol.CodeInvalid, "platform %s: %w", platform.Platform, err)
		}
	}
	return object.ReadAll(ctx, pages, request.Version, manifest.MaxVersionSize)
}

// checkVisibility reports the objects that are hidden from the caller of ctx as missing. Of hidden pages it names only the
// first, because the digests after it may be its content.
func (s *Service) checkVisibility(ctx context.Context, request protocol.CommitRequest, version *versionObjects) error {
	isHidden, err := s.Visibility.FindHiddenObjects(ctx, version.digests, version.statedSizes, append(request.Members, request.Target)...)
	if err != nil || len(isHidden) == 0 {
		return err
	}
	if pages := selectMembers(version.pages, isHidden); len(pages) > 0 {
		return missingObjectsError(pages[:1])
	}
	return missingObjectsError(selectMembers(version.digests, isHidden))
}

func (v *versionObjects) addPages(_ context.Context, pages []object.Digest) error {
	v.pages, v.digests = append(v.pages, pages...), append(v.digests, pages...)
	return nil
}

func (v *versionObjects) addObjects(_ context.Context, objects []object.Info) error {
	for _, info := range objects {
		if size, found := v.statedSizes[info.Digest]; !found {
			v.statedSizes[info.Digest] = info.Size
			v.digests = append(v.digests, info.Digest)
		} else if size != info.Size {
			return fmt.Errorf("%w: object %s is listed with sizes %d and %d", manifest.ErrInvalid, info.Digest, size, info.Size)
		}
	}
	return nil
}

// confirmObjects confirms that all objects of version are durable and have their stated sizes.
func (s *Service) confirmObjects(ctx context.Context, version *versionObjects) (packstore.Confirmation, error) {
	confirmation, err := s.packs.Confirm(ctx, version.digests)
	if err != nil {
		return confirmation, err
	}
	if len(confirmation.Missing) > 0 {
		return confirmation, missingObjectsError(confirmation.Missing)
	}
	for index, digest := range version.digests {
		if size, isStated := version.statedSizes[digest]; isStated && size != confirmation.Sizes[index] {
			return confirmation, fmt.Errorf("%w: object %s: stated size %d, actual size %d", manifest.ErrInvalid, digest, size, confirmation.Sizes[index])
		}
	}
	return confirmation, nil
}

// pageSource reports a page that cannot be opened as missing, if uploading it again would help.
type pageSource struct{ packs *packstore.Store }

func (s pageSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.packs.OpenObject(ctx, digest)
	if err == nil {
		return reader, nil
	}
	if errors.Is(err, object.ErrNotFound) || errors.Is(err, object.ErrCorrupt) {
		return nil, missingObjectsError{digest}
	}
	// With a node down, OpenObject cannot always distinguish an absent object from an unreachable one.
	if missing, findErr := s.packs.FindMissing(ctx, []object.Digest{digest}); findErr == nil && len(missing) > 0 {
		return nil, missingObjectsError(missing)
	}
	return nil, err
}
