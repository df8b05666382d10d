package planner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// encodeFromSource runs encode, and cancels and fails it after a read error that a retry may not repeat. The
// encoders treat an unreadable base as absent, and their larger output would be cached for every site.
// A panic, and an error that only the content can have caused, wrap errEncoderDefect.
func encodeFromSource[T any](ctx context.Context, source object.Source, encode func(context.Context, object.Source) (T, error)) (result T, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err = scratch.Guard(func() (err error) {
		result, err = encode(ctx, cancelingSource{source, cancel})
		return err
	})
	if err != nil && !hasExternalCause(err) {
		err = fmt.Errorf("%w: %w", errEncoderDefect, err)
	}
	return result, cmp.Or(context.Cause(ctx), err)
}

// hasExternalCause reports whether err is due to the storage, the request or the node's resources.
func hasExternalCause(err error) bool {
	return packstore.IsDataLoss(err) || errors.As(err, new(*protocol.Error)) || errors.Is(err, scratch.ErrTemporaryFile) ||
		errors.Is(err, errMemoryLimit) || errors.Is(err, errMemoryInUse)
}

type cancelingSource struct {
	source object.Source
	cancel context.CancelCauseFunc
}

func (s cancelingSource) cancelIfTransient(err error) error {
	if err != nil && !errors.Is(err, io.EOF) && !packstore.IsDataLoss(err) {
		s.cancel(err)
	}
	return err
}

func (s cancelingSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.source.OpenObject(ctx, digest)
	if err != nil {
		return nil, s.cancelIfTransient(err)
	}
	return cancelingReader{reader, s}, nil
}

type cancelingReader struct {
	object.Reader
	source cancelingSource
}

func (r cancelingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	return count, r.source.cancelIfTransient(err)
}

func (r cancelingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 0 { // Parsers take offsets from the content, so this is no failure of the storage.
		return 0, io.EOF
	}
	count, err := r.Reader.ReadAt(buffer, offset)
	return count, r.source.cancelIfTransient(err)
}
