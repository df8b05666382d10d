// Package ingest is the registry's side of a push: it reports missing objects, stores uploads, and commits
// versions whose objects are all durable.
package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
)

// These limits bound a node's memory: an upload buffers packs, and a commit holds a whole manifest.
const (
	maxConcurrentUploads      = 32
	maxConcurrentValidations  = 4
	maxConcurrentPreparations = 4
)

// Service is safe for concurrent use.
type Service struct {
	// FollowerGuard is optional.
	FollowerGuard *FollowerGuard
	// Visibility is required for callers with repository patterns.
	Visibility *visibility.Index
	// ObserveUpload is optional, and must not block. It receives a version whose objects are all stored, before the
	// commit that may move tag to it.
	ObserveUpload func(tag protocol.Reference, version *manifest.Version)
	// ObserveManifests is like ObserveUpload, but receives a valid version whose files may still be missing.
	ObserveManifests func(tag protocol.Reference, version *manifest.Version)

	metadata     *metadata.Store
	packs        *packstore.Store
	uploads      *semaphore.Weighted
	validations  *semaphore.Weighted
	preparations *semaphore.Weighted
	uploadWaits  *semaphore.Weighted
	pending      pendingUploads
}

// New returns the Service of one node.
func New(metadataStore *metadata.Store, packs *packstore.Store) *Service {
	return &Service{
		metadata:     metadataStore,
		packs:        packs,
		uploads:      semaphore.NewWeighted(maxConcurrentUploads),
		validations:  semaphore.NewWeighted(maxConcurrentValidations),
		preparations: semaphore.NewWeighted(maxConcurrentPreparations),
		uploadWaits:  semaphore.NewWeighted(maxConcurrentPreparations),
		pending:      pendingUploads{pushes: map[context.Context]*pendingPush{}},
	}
}

// RegisterRoutes serves the routes of a push.
func (s *Service) RegisterRoutes(router *access.Router) {
	access.Register(router, protocol.FindMissing, s.FindMissing)
	access.Register(router, protocol.BuildRelease, s.BuildRelease)
	access.Register(router, protocol.JoinChunks, s.JoinChunks)
	access.Register(router, protocol.PrepareCommit, s.PrepareCommit)
	access.Register(router, protocol.CommitVersion, s.CommitVersion)
	router.Handle(protocol.UploadObjects.Pattern(), protocol.UploadObjects.Scope,
		protocol.NewRawHandler(func(ctx context.Context, input io.Reader, output *protocol.ResponseStream) error {
			if err := s.UploadObjects(ctx, input); err != nil {
				return err
			}
			_, err := output.Write(protocol.Marshal(protocol.Empty{}))
			return err
		}))
}

// FindMissing implements protocol.FindMissing.
func (s *Service) FindMissing(ctx context.Context, request protocol.MissingRequest) (protocol.DigestList, error) {
	if len(request.Digests) > protocol.MaxDigestCount {
		return protocol.DigestList{}, protocol.Errorf(protocol.CodeInvalid, "digest count %d exceeds the limit of %d", len(request.Digests), protocol.MaxDigestCount)
	}
	statedSizes := map[object.Digest]int64{}
	for index, digest := range request.Digests {
		if size, isStated := request.Sizes[index]; isStated {
			statedSizes[digest] = size
		}
	}
	isHidden, err := s.Visibility.FindHiddenObjects(ctx, request.Digests, statedSizes, request.Target)
	if err != nil {
		return protocol.DigestList{}, err
	}
	missing, err := s.findUnusable(ctx, request.Digests, isHidden)
	return protocol.DigestList{Digests: missing}, err
}

// findUnusable returns, in order, those of digests that are in isUnusable, after it has added those that are not stored.
func (s *Service) findUnusable(ctx context.Context, digests []object.Digest, isUnusable map[object.Digest]bool) ([]object.Digest, error) {
	// The time for checking the replicas of a hidden object would show that it is stored.
	missing, err := s.packs.FindMissing(ctx, slices.DeleteFunc(slices.Clone(digests), func(digest object.Digest) bool { return isUnusable[digest] }))
	for _, digest := range missing {
		isUnusable[digest] = true
	}
	return selectMembers(digests, isUnusable), err
}

func selectMembers(digests []object.Digest, isMember map[object.Digest]bool) []object.Digest {
	return slices.DeleteFunc(slices.Clone(digests), func(digest object.Digest) bool { return !isMember[digest] })
}

// newWriter returns a Writer for content that the caller of ctx has supplied or may read.
func (s *Service) newWriter(ctx context.Context) *packstore.Writer {
	writer := s.packs.NewWriter()
	if caller := access.GetPrincipal(ctx); caller.IsLimited() {
		writer.Uploader = caller.GetOwnerID()
	} else {
		writer.SkipsStoredChunks = true
	}
	return writer
}

// UploadObjects implements protocol.UploadObjects.
func (s *Service) UploadObjects(ctx context.Context, input io.Reader) error {
	// Waiting could deadlock: the unread body would fill the HTTP/2 window that admitted uploads share.
	if !s.uploads.TryAcquire(1) {
		return &protocol.Error{Code: protocol.CodeOverloaded, Message: fmt.Sprintf("node is at its limit of %d uploads", maxConcurrentUploads), RetryAfter: time.Second}
	}
	defer s.uploads.Release(1)
	decoder, err := zstd.NewReader(input, zstd.WithDecoderMaxWindow(protocol.MaxUploadWindow), zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false))
	if err != nil {
		return err
	}
	defer decoder.Close()
	writer := s.newWriter(ctx)
	if err := storeObjects(ctx, decoder, writer); err != nil {
		writer.Close()
		return err
	}
	s.pending.holdWriter(ctx, writer)
	return nil
}

func storeObjects(ctx context.Context, stream io.Reader, writer *packstore.Writer) error {
	var storageErr error
	err := object.ReadStream(stream, func(_ object.Info, content io.Reader) error {
		_, storageErr = writer.PutObject(ctx, uploadReader{content})
		return storageErr
	})
	switch {
	case storageErr != nil:
		return storageErr
	case err != nil:
		return newUploadError(err)
	}
	return writer.Commit(ctx)
}

func newUploadError(cause error) error {
	return protocol.Errorf(protocol.CodeInvalid, "invalid upload: %w", cause)
}

// uploadReader distinguishes errors in an upload from errors in storing it, which the client retries.
type uploadReader struct{ content io.Reader }

func (r uploadReader) Read(buffer []byte) (int, error) {
	count, err := r.content.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = newUploadError(err)
	}
	return count, err
}
