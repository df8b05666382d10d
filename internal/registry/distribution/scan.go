package distribution

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

const (
	// A scan may lag scanQueueLength blocks behind its upload.
	scanBlockSize   = 1 << 20
	scanQueueLength = 32
	recentScanCount = 1024
)

var errUploadFailed = errors.New("the upload failed")

// uploadScan unpacks the first chunk of an upload in the background, because that is usually a whole layer. It
// never delays the upload: once its queue overflows, it reads the remainder from the stored chunk. It only fills
// the listing cache. If it fails, a manifest that lists the blob as a layer scans it again and reports the error.
type uploadScan struct {
	// The request uses block and hasOverflowed. It sets chunk before it closes queue.
	block         []byte
	hasOverflowed bool
	queue         chan []byte
	chunk         object.Info
	*scanOutcome
}

// scanOutcome has a result once done is closed. The result of a failed scan is zero.
type scanOutcome struct {
	result layerScan
	// hasTooManyMembers spares a manifest the second scan, which would take as long to fail.
	hasTooManyMembers bool
	done              chan struct{}
}

// startScan returns a scan whose caller must call finishScanInput. At the node's limit, that scan fails at once.
func (s *Service) startScan(patterns protocol.RepositoryPatterns, repository string) *uploadScan {
	u := &uploadScan{queue: make(chan []byte, scanQueueLength), scanOutcome: &scanOutcome{done: make(chan struct{})}}
	if !s.scans.TryAcquire(1) {
		u.hasOverflowed = true
		close(u.done)
		return u
	}
	s.background.Go(func() {
		defer close(u.done)
		defer s.scans.Release(1)
		result, err := s.scanUpload(s.lifetime, u, patterns, repository)
		if u.hasTooManyMembers = errors.Is(err, ociimage.ErrTooManyMembers); err == nil {
			u.result = result
			s.recordScan(s.lifetime, u.chunk.Digest, result)
		}
	})
	return u
}

// Write queues data, and neither blocks nor fails.
func (u *uploadScan) Write(data []byte) (int, error) {
	if u.hasOverflowed {
		return len(data), nil
	}
	if len(u.block)+len(data) > scanBlockSize {
		select {
		case u.queue <- u.block:
			u.block = make([]byte, 0, scanBlockSize)
		default:
			u.hasOverflowed = true
		}
	}
	u.block = append(u.block, data...)
	return len(data), nil
}

// finishScanInput ends the writes to u. chunk is durable, or zero if the upload failed.
func (s *Service) finishScanInput(ctx context.Context, u *uploadScan, chunk object.Info) {
	u.chunk, u.block = chunk, nil
	close(u.queue)
	// The entry does not reference the queue, which a failed scan leaves full.
	s.recentScans.Add(getScanKey(ctx, chunk.Digest), u.scanOutcome)
}

// getScanKey keeps the scan of another token's upload from shortening a push of the caller of ctx.
func getScanKey(ctx context.Context, blob object.Digest) accessKey {
	return newAccessKey(access.GetPrincipal(ctx).Repositories, blob.String())
}

func (s *Service) scanUpload(ctx context.Context, u *uploadScan, patterns protocol.RepositoryPatterns, repository string) (layerScan, error) {
	sink, input := s.newPushSink(ctx, patterns, repository), &scanInput{ctx: ctx, packs: s.Packs, scan: u, current: bytes.NewReader(nil)}
	defer sink.Close()
	defer input.Close()
	listing, diffID, err := ociimage.ScanStream(ctx, input, sink)
	if err != nil {
		return layerScan{}, err
	}
	result, err := storeListing(ctx, listing, diffID, sink)
	return result, errors.Join(err, sink.commitObjects(ctx))
}

// scanInput reads the queued blocks of a scan, and then the remainder of its stored chunk.
type scanInput struct {
	ctx        context.Context
	packs      object.Source
	scan       *uploadScan
	current    io.Reader
	queuedSize int64
	stored     object.Reader
}

func (r *scanInput) Read(buffer []byte) (int, error) {
	for {
		count, err := r.current.Read(buffer)
		if r.stored != nil || !errors.Is(err, io.EOF) {
			return count, err
		}
		if block, isOpen := <-r.scan.queue; isOpen {
			r.current, r.queuedSize = bytes.NewReader(block), r.queuedSize+int64(len(block))
			continue
		}
		if r.scan.chunk.Digest.IsZero() {
			return 0, errUploadFailed
		}
		if r.stored, err = r.packs.OpenObject(r.ctx, r.scan.chunk.Digest); err != nil {
			return 0, err
		}
		r.current = io.NewSectionReader(r.stored, r.queuedSize, r.stored.Size()-r.queuedSize)
	}
}

func (r *scanInput) Close() error {
	if r.stored == nil {
		return nil
	}
	return r.stored.Close()
}

// waitForScan returns the outcome of this node's recent scan of blob, or zero.
func (s *Service) waitForScan(ctx context.Context, blob object.Digest) scanOutcome {
	if outcome, found := s.recentScans.Get(getScanKey(ctx, blob)); found {
		select {
		case <-outcome.done:
			return *outcome
		case <-ctx.Done():
		}
	}
	return scanOutcome{}
}

// recordScan shares a result with all nodes, unless it is zero or the upload of blob is not finished yet.
func (s *Service) recordScan(ctx context.Context, blob object.Digest, result layerScan) {
	if result.Listing.IsZero() {
		return
	}
	if _, err := s.rewriteRecord(ctx, blobPrefix+blob.String(), func(value *record) { value.Scan = result }); err != nil && !isUnknown(err) {
		s.Logger.Warn("cannot cache a layer listing", "layer", blob, "error", err)
	}
}

func storeListing(ctx context.Context, listing *ociimage.Listing, diffID object.Digest, sink object.Sink) (layerScan, error) {
	encoded, err := listing.Encode()
	if err != nil {
		return layerScan{}, err
	}
	stored, err := sink.PutObject(ctx, bytes.NewReader(encoded))
	return layerScan{DiffID: diffID, Listing: stored.Digest}, err
}
