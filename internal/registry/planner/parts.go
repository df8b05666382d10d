package planner

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// A block of a part is one of its stored chunks.
var _ = [1]struct{}{}[delivery.BlockSize-pack.ChunkSize]

// OpenPart returns a part that the caller of ctx may read.
func (s *Service) OpenPart(ctx context.Context, request protocol.PartRequest) (delivery.Part, error) {
	return addRepair(s, s.openPart)(ctx, request)
}

func (s *Service) openPart(ctx context.Context, request protocol.PartRequest) (delivery.Part, error) {
	if err := s.authorizePart(ctx, request); err != nil {
		return delivery.Part{}, err
	}
	if content, found := s.objects.findValue(request.Part); found && len(content) <= delivery.BlockSize {
		return delivery.NewBytesPart(content), nil
	}

	list, err := s.chunkLists.getValue(ctx, request.Part, func(ctx context.Context) (pack.Entry, error) {
		entry, err := s.config.Packs.FindEntry(ctx, request.Part)
		return entry, convertLoss(request.Part, err)
	})
	if err != nil {
		return delivery.Part{}, err
	}
	if list.Size > maxArtifactSize {
		return delivery.Part{}, protocol.Errorf(protocol.CodeInvalid, "object %s has %d bytes, and a part at most %d", request.Part, list.Size, maxArtifactSize)
	}
	chunks := list.Chunks
	if chunks == nil {
		chunks = []object.Digest{request.Part}
	}
	return delivery.Part{Size: list.Size, ReadBlock: addRepair(s, func(ctx context.Context, index int64) ([]byte, error) {
		content, err := s.loadObject(ctx, chunks[index])
		if lost, isLost := errors.AsType[lostObjectError](err); isLost {
			return nil, lostObjectError{request.Part, lost.error}
		}
		return content, err
	})}, nil
}

// loadObject returns the verified content of an artifact's object.
func (s *Service) loadObject(ctx context.Context, digest object.Digest) ([]byte, error) {
	return s.objects.getValue(ctx, digest, func(ctx context.Context) ([]byte, error) {
		content, err := object.ReadAll(ctx, s.config.Packs, digest, maxArtifactSize)
		return content, convertLoss(digest, err)
	})
}

// convertLoss returns err, as a lostObjectError if no node has an intact copy of digest.
func convertLoss(digest object.Digest, err error) error {
	if packstore.IsDataLoss(err) {
		return lostObjectError{digest, protocol.Errorf(protocol.CodeNotFound, "plan has expired: %w", err)}
	}
	return err
}
