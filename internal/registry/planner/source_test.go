package planner

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// failingSource fails to open the zero digest, and to read any other object.
type failingSource struct{ err error }

func (s failingSource) OpenObject(_ context.Context, digest object.Digest) (object.Reader, error) {
	if digest.IsZero() {
		return nil, s.err
	}
	return s, nil
}

func (s failingSource) Read([]byte) (int, error)          { return 0, s.err }
func (s failingSource) ReadAt([]byte, int64) (int, error) { return 0, s.err }
func (failingSource) Size() int64                         { return 1 }
func (failingSource) Close() error                        { return nil }

func TestEncoderMayIgnoreOnlyALostBase(t *testing.T) {
	t.Parallel()
	unavailable := protocol.Errorf(protocol.CodeUnavailable, "no quorum")
	for cause, expected := range map[error]error{object.ErrNotFound: nil, object.ErrCorrupt: nil, unavailable: unavailable} {
		for _, digest := range []object.Digest{{}, {1}} {
			readErr, actual := encodeFromSource(t.Context(), failingSource{cause}, func(ctx context.Context, source object.Source) (ignored, _ error) {
				_, ignored = bundle.ReadBase(ctx, source, bundle.Base{Digest: digest, Extents: []bundle.Extent{{Length: 1}}})
				return ignored, nil
			})
			require.ErrorIs(t, readErr, cause)
			require.Equal(t, expected, actual)
		}
	}
}
