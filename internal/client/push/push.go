// Package push uploads images to a Wisp registry. See docs/push.md.
package push

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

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
	// BeginPhase is called when "scan" or "upload" starts, and returns the receiver of that phase's progress.
	// totalSize is zero if it is unknown. Upload sizes are uncompressed.
	BeginPhase func(name string, totalSize int64) ociimage.Meter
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
	// A wrong token or an unreachable registry must not wait for the scan, nor a short scan for a distant registry.
	scanContext, cancelScan := context.WithCancel(ctx)
	defer cancelScan()
	checkErrors := make(chan error, 1)
	go func() {
		_, err := client.Call(scanContext, registry, protocol.FindMissing, protocol.MissingRequest{})
		if checkErrors <- err; err != nil {
			cancelScan()
		}
	}()
	session := &session{registry: registry, options: options}
	importer := ociimage.Importer{Cache: options.Cache, Meter: options.BeginPhase("scan", ociimage.MeasureLayers(images))}
	importer.RefusesLargeXattrs = !options.AllowsLargeXattrs // The registry would refuse them only after the upload, and release 3 not at all.
	var err error
	if session.imported, err = importer.Import(scanContext, images, &session.pages); err != nil {
		return Result{}, cmp.Or(<-checkErrors, err)
	}
	if !target.IsTag() && target.Digest != session.imported.Version {
		return Result{}, fmt.Errorf("expected version digest %s, actual digest %s", target.Digest, session.imported.Version)
	}
	return session.uploadAndCommit(ctx, protocol.CommitRequest{
		RequestID: protocol.GenerateRequestID(), Target: target, Version: session.imported.Version, Layers: images[0].ListLayerSizes(),
		IsForced: options.IsForced, AllowsLargeXattrs: options.AllowsLargeXattrs,
	})
}

type session struct {
	registry      *client.Client
	options       Options
	imported      *ociimage.Result
	pages         pageStore
	uploadedBytes atomic.Int64
}

func (s *session) uploadAndCommit(ctx context.Context, request protocol.CommitRequest) (Result, error) {
	var response protocol.CommitResponse
	for range maxCommitAttempts {
		missing, err := s.findMissing(ctx, request.Target)
		if err != nil {
			return Result{}, fmt.Errorf("find missing objects: %w", err)
		}
		if err := s.uploadObjects(ctx, append(missing, response.Missing...)); err != nil {
			return Result{}, err
		}
		if response, err = client.Call(ctx, s.registry, protocol.CommitVersion, request); err != nil {
			return Result{}, fmt.Errorf("commit version %s: %w", request.Version, err)
		}
		if len(response.Missing) == 0 {
			return Result{request.Version, response.Sequence, s.uploadedBytes.Load()}, nil
		}
	}
	return Result{}, fmt.Errorf("commit version %s: object %s is still missing after %d attempts", request.Version, response.Missing[0], maxCommitAttempts)
}

func (s *session) findMissing(ctx context.Context, target protocol.Reference) ([]object.Digest, error) {
	const minStatedSize = 128 << 10 // A smaller file hardly extends the registry's search.
	digests := object.ListDigests(slices.Concat(s.imported.Files, s.pages.infos))
	chunks := slices.Collect(slices.Chunk(digests, protocol.MaxDigestCount))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for index, chunk := range chunks {
		request := protocol.MissingRequest{Digests: chunk, Target: target, Sizes: map[int]int64{}}
		files := s.imported.Files[min(index*protocol.MaxDigestCount, len(s.imported.Files)):]
		for offset, file := range files[:min(len(files), len(chunk))] {
			if file.Size >= minStatedSize && len(request.Sizes) < protocol.MaxStatedSizeCount {
				request.Sizes[offset] = file.Size
			}
		}
		group.Go(func() error {
			response, err := client.Call(ctx, s.registry, protocol.FindMissing, request)
			chunks[index] = response.Digests
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(chunks...), err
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
	uploader := newUploader(ctx, s.registry, fileSize+pageSize, s.options.BeginPhase("upload", fileSize+pageSize), &s.uploadedBytes)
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
