package planner

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/delta/weights"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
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

// contentSource has the same content for every digest.
type contentSource []byte

func (s contentSource) OpenObject(context.Context, object.Digest) (object.Reader, error) {
	return object.NewBytesReader(s), nil
}

func TestArchiveWithMissingBytesIsNoStorageFailure(t *testing.T) {
	t.Parallel()
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	member, err := writer.CreateHeader(&zip.FileHeader{Name: "arr_0.npy"})
	require.NoError(t, err)
	_, err = member.Write(testenv.GenerateContent(1, 200))
	require.NoError(t, errors.Join(err, writer.Close()))

	for offset := range archive.Len() {
		shortened := slices.Delete(bytes.Clone(archive.Bytes()), offset, offset+1)
		_, err := encodeFromSource(t.Context(), contentSource(shortened), func(ctx context.Context, source object.Source) ([]weights.Tensor, error) {
			file, err := source.OpenObject(ctx, object.Digest{})
			return weights.ListTensors(file, file.Size()), err
		})
		require.NoError(t, err, "without the byte at offset %d", offset)
	}
}

func TestEncoderDefectLowersTheTier(t *testing.T) {
	t.Parallel()
	s := newBoundedService(metadatatest.NewStore(t), "node1", map[string]string{})
	for name, failEncoding := range map[string]func() error{
		"error": func() error { return errors.New("invalid table") },
		"panic": func() error { panic("index out of range") },
		"panic in a goroutine": func() error {
			var group parallel.Group
			group.Go(func() error { panic("index out of range") })
			_ = group.Wait() // The recipe's searches ignore errors.
			return nil
		},
	} {
		tiers := listTiers(t, s, boundedTask{timeLimit: time.Hour}, func(ctx context.Context, tier encodingTier, _ func(int64) error) error {
			_, err := encodeFromSource(ctx, contentSource{}, func(context.Context, object.Source) (bool, error) {
				if tier == tierPlain {
					return true, nil
				}
				return false, failEncoding()
			})
			return err
		})
		require.Equal(t, []encodingTier{tierFull, tierReduced, tierUnexpanded, tierPlain}, tiers, name)
	}
}
