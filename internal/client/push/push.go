// Package push uploads images to a Wisp registry. See docs/reference/images.md.
package push

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxCommitAttempts limits how often garbage collection may remove a push's objects before it commits.
const maxCommitAttempts = 50

// Options are optional parameters of a push.
type Options struct {
	// Cache saves scanning the layers of earlier pushes.
	Cache ociimage.ListingCache
	// IsForced and AllowsLargeXattrs are as in protocol.CommitRequest.
	IsForced, AllowsLargeXattrs bool
	// Exclusion and SplitsDebug are as in ociimage.Importer.
	Exclusion   *ociimage.Exclusion
	SplitsDebug bool
	// BeginPhase is called when "scan" or "upload" starts, and returns the receiver of that phase's progress.
	// totalSize is zero if it is unknown. Upload sizes are uncompressed.
	BeginPhase func(name string, totalSize int64) ociimage.Meter

	// maxReadAge, unless zero, replaces defaultMaxReadAge between two attempts of the commit. Only tests set it.
	maxReadAge time.Duration
}

// Result describes a committed push.
type Result struct {
	Digest object.Digest `json:"digest"`
	// Sequence is zero for a reference by digest.
	Sequence uint64 `json:"sequence"`
	// UploadedBytes is the compressed size of the acknowledged batches of files and manifest pages.
	UploadedBytes int64 `json:"uploaded_bytes"`
}

// PublishImages uploads what the registry lacks of images, and commits them as one version at target. The tag
// moves at most once. It does not move if the source is invalid; after a failure of the commit request itself
// the outcome is unknown. A later call does not upload the batches that a failed call finished.
func PublishImages(ctx context.Context, registry *client.Client, images []ociimage.Image, target protocol.Reference, options Options) (Result, error) {
	if options.BeginPhase == nil {
		options.BeginPhase = func(string, int64) ociimage.Meter { return func(int64) {} }
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A wrong token or an unreachable registry must not wait for the scan, nor a short scan for a distant registry.
	checkErrors := make(chan error, 1)
	go func() {
		_, err := client.Call(ctx, registry, protocol.FindMissing, protocol.MissingRequest{})
		if checkErrors <- err; err != nil {
			cancel()
		}
	}()
	session := &session{registry: registry, options: options, target: target, preparation: startPreparation(ctx, registry, target)}
	result, err := session.publishImages(ctx, images)
	if err != nil {
		err = cmp.Or(<-checkErrors, err)
	}
	cancel()
	_ = session.verifications.Wait() // They read the source, which the caller closes.
	return result, err
}

type session struct {
	registry    *client.Client
	options     Options
	target      protocol.Reference
	preparation *preparation
	// verifications checks the layers whose listings are cached.
	verifications errgroup.Group
	imported      *ociimage.Result
	pages         pageStore
	uploadedBytes atomic.Int64
}

// publishImages overlaps three activities: the scan and upload, the verification of cached layers, and the preparation.
func (s *session) publishImages(ctx context.Context, images []ociimage.Image) (result Result, err error) {
	importer := ociimage.Importer{Cache: s.options.Cache, Meter: s.options.BeginPhase("scan", ociimage.MeasureLayers(images)), Verifications: &s.verifications}
	importer.RefusesLargeXattrs = !s.options.AllowsLargeXattrs // The registry would refuse them only after the upload, and release 3 not at all.
	importer.Exclusion, importer.SplitsDebug = s.options.Exclusion, s.options.SplitsDebug
	if s.imported, err = importer.Import(ctx, images, &s.pages); err != nil {
		return result, err
	}
	s.warnOfIneffectiveOptions(ctx)
	if !s.target.IsTag() && s.target.Digest != s.imported.Version {
		return result, fmt.Errorf("expected version digest %s, actual digest %s", s.target.Digest, s.imported.Version)
	}

	missing, err := s.findMissingByPage(ctx)
	if err != nil {
		return result, fmt.Errorf("find missing objects: %w", err)
	}
	if err := s.uploadObjects(ctx, missing); err != nil {
		return result, err
	}
	if err := s.verifications.Wait(); err != nil {
		return result, err
	}
	return s.commitVersion(ctx, protocol.CommitRequest{
		RequestID: s.preparation.selectRequestID(), Target: s.target, Version: s.imported.Version, Layers: images[0].ListLayerSizes(),
		IsForced: s.options.IsForced, AllowsLargeXattrs: s.options.AllowsLargeXattrs,
	})
}

func (s *session) warnOfIneffectiveOptions(ctx context.Context) {
	if s.options.Exclusion != nil && s.imported.ExcludedCount == 0 {
		slog.WarnContext(ctx, `no path matches the excluded patterns: they start at the image's root, and "**/" matches any directories`)
	}
	if paths := s.imported.PathsWithoutBuildID; len(paths) > 0 {
		slog.WarnContext(ctx, "files without a build ID keep their debug sections: link them with -Wl,--build-id", "count", len(paths), "first", "/"+paths[0])
	}
}

// commitVersion uploads what the commit finds missing: the rest of an interrupted push, or what was collected or damaged.
func (s *session) commitVersion(ctx context.Context, request protocol.CommitRequest) (Result, error) {
	for attemptCount := 1; ; attemptCount++ {
		response, err := client.Call(ctx, s.registry, protocol.CommitVersion, request)
		switch {
		case err != nil:
			return Result{}, fmt.Errorf("commit version %s: %w", request.Version, err)
		case len(response.Missing) == 0:
			return Result{request.Version, response.Sequence, s.uploadedBytes.Load()}, nil
		case attemptCount == maxCommitAttempts:
			return Result{}, fmt.Errorf("commit version %s: object %s is still missing after %d attempts", request.Version, response.Missing[0], maxCommitAttempts)
		}

		responseTime := time.Now()
		missing, err := s.findMissing(ctx, slices.Concat(s.imported.Files, s.pages.infos))
		if err != nil {
			return Result{}, fmt.Errorf("find missing objects: %w", err)
		}
		if err := s.uploadObjects(ctx, append(missing, response.Missing...)); err != nil {
			return Result{}, err
		}
		// The request ID must not change, because a delayed duplicate of an earlier attempt may still commit.
		if time.Since(responseTime) > cmp.Or(s.options.maxReadAge, defaultMaxReadAge) {
			request.CheckNumber++
		}
	}
}

// uploadObjects uploads each distinct file and page among digests once.
func (s *session) uploadObjects(ctx context.Context, digests []object.Digest) error {
	if len(digests) == 0 {
		return nil
	}
	isPending := make(map[object.Digest]bool, len(digests))
	for _, digest := range digests {
		isPending[digest] = true
	}
	files, fileSize := takePendingObjects(s.imported.Files, isPending)
	pages, pageSize := takePendingObjects(s.pages.infos, isPending)
	isUpdate := 2*fileSize <= measureObjects(s.imported.Files)
	if !isUpdate {
		s.preparation.cancel() // The registry is reading an unrelated version.
	}
	meter := s.options.BeginPhase("upload", fileSize+pageSize)
	group, uploadContext := errgroup.WithContext(ctx)
	if isUpdate && len(pages) > 0 && fileSize >= minAnnouncedSize {
		earlyPages := pages
		pages = nil
		group.Go(func() error {
			err := s.sendObjects(newUploader(uploadContext, s.registry, pageSize, meter, &s.uploadedBytes), earlyPages, nil)
			if err == nil {
				s.announceVersion(ctx)
			}
			return err
		})
	}
	group.Go(func() error {
		return s.sendObjects(newUploader(uploadContext, s.registry, fileSize+pageSize, meter, &s.uploadedBytes), pages, files)
	})
	return group.Wait()
}

func (s *session) sendObjects(uploader *uploader, pages, files []object.Digest) error {
	return uploader.runProducer(func(ctx context.Context) error {
		for _, digest := range pages {
			page, err := s.pages.OpenObject(ctx, digest)
			if err != nil {
				return err
			}
			if err := uploader.addObject(object.Info{Digest: digest, Size: page.Size()}, page); err != nil {
				return err
			}
		}
		if len(files) == 0 {
			return nil
		}
		return s.imported.ReadFiles(ctx, files, uploader.addObject)
	})
}

// takePendingObjects removes the pending objects among candidates from isPending, and returns them with their total size.
func takePendingObjects(candidates []object.Info, isPending map[object.Digest]bool) (digests []object.Digest, size int64) {
	for _, info := range candidates {
		if isPending[info.Digest] {
			delete(isPending, info.Digest)
			digests, size = append(digests, info.Digest), size+info.Size
		}
	}
	return digests, size
}

func measureObjects(infos []object.Info) (size int64) {
	for _, info := range infos {
		size += info.Size
	}
	return size
}

// pageStore is a MemoryStore that lists its objects.
type pageStore struct {
	object.MemoryStore
	mutex sync.Mutex
	infos []object.Info
}

func (s *pageStore) PutObject(ctx context.Context, content io.Reader) (object.Info, error) {
	info, err := s.MemoryStore.PutObject(ctx, content)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.infos = append(s.infos, info)
	}
	return info, err
}
