package ingest

import (
	"context"
	"io"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// JoinChunks implements protocol.JoinChunks.
func (s *Service) JoinChunks(ctx context.Context, request protocol.JoinRequest) (protocol.Empty, error) {
	size := request.Object.Size
	if size <= 0 || size > object.MaxSize || int64(len(request.Chunks)) != (size+protocol.UploadChunkSize-1)/protocol.UploadChunkSize {
		return protocol.Empty{}, protocol.Errorf(protocol.CodeInvalid, "%d chunks cannot form an object of %d bytes", len(request.Chunks), size)
	}
	missing, err := s.FindMissing(ctx, protocol.MissingRequest{Digests: request.Chunks})
	if err != nil || len(missing.Digests) > 0 {
		return protocol.Empty{}, err
	}
	if err := s.uploads.Acquire(ctx, 1); err != nil {
		return protocol.Empty{}, err
	}
	defer s.uploads.Release(1)

	writer := s.newWriter(ctx)
	if err := s.storeJoined(ctx, writer, request); err != nil {
		writer.Close()
		if packstore.IsDataLoss(err) { // The commit reports the object as missing.
			err = nil
		}
		return protocol.Empty{}, err
	}
	s.pending.holdWriter(ctx, writer)
	return protocol.Empty{}, nil
}

func (s *Service) storeJoined(ctx context.Context, writer *packstore.Writer, request protocol.JoinRequest) error {
	input, output := io.Pipe()
	defer input.Close()
	go func() { output.CloseWithError(s.copyChunks(ctx, output, request.Chunks)) }()
	actual, err := writer.PutObject(ctx, input)
	switch {
	case err != nil:
		return err
	case actual != request.Object:
		return protocol.Errorf(protocol.CodeInvalid, "the chunks do not form object %s of %d bytes", request.Object.Digest, request.Object.Size)
	}
	return writer.Commit(ctx)
}

func (s *Service) copyChunks(ctx context.Context, output io.Writer, chunks []object.Digest) error {
	for _, chunk := range chunks {
		content, err := s.packs.OpenObject(ctx, chunk)
		if err != nil {
			return err
		}
		if content.Size() > protocol.UploadChunkSize {
			err = protocol.Errorf(protocol.CodeInvalid, "chunk %s exceeds the limit of %d bytes", chunk, protocol.UploadChunkSize)
		} else {
			_, err = io.Copy(output, content)
		}
		if content.Close(); err != nil {
			return err
		}
	}
	return nil
}
