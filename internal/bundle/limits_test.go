package bundle_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

func compressRepeatedText(t *testing.T, text string, size int) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(bytes.Repeat([]byte(text), size/len(text)))
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.Bytes()
}

func TestEncoderReservesMemoryBeforeItInflates(t *testing.T) {
	t.Parallel()
	const expandedSize = 32 << 20
	source := &object.MemoryStore{}
	item := bundle.NewItem(source.Add(compressRepeatedText(t, "new", expandedSize)), source.Add(compressRepeatedText(t, "old", expandedSize)))
	spec, errRefused := bundle.Spec{Items: []bundle.Item{item}}, errors.New("refused")

	_, err := bundle.EncodeWithin(t.Context(), io.Discard, spec, source, bundle.SupportedCodecs(), bundle.Resources{ReserveMemory: func(size int64) error {
		require.Greater(t, size, spec.EstimateEncoderMemory()+2*expandedSize)
		return errRefused
	}})
	require.ErrorIs(t, err, errRefused)
}

// blockingSource opens no object until the context of the call ends.
type blockingSource struct{}

func (blockingSource) OpenObject(ctx context.Context, _ object.Digest) (object.Reader, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCanceledCallerDoesNotFailASharedIndex(t *testing.T) {
	t.Parallel()
	source := &object.MemoryStore{}
	digest := source.Add(compressRepeatedText(t, t.TempDir(), 1<<20)).Digest
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		go bundle.LoadContainerIndex(ctx, blockingSource{}, digest, "") //nolint:errcheck // It is canceled.
		synctest.Wait()
		go func() {
			synctest.Wait()
			cancel()
		}()

		index, err := bundle.LoadContainerIndex(t.Context(), source, digest, "")
		require.NoError(t, err)
		require.True(t, index.HasStreams())
	})
}

func TestMismatchNamesItsCost(t *testing.T) {
	t.Parallel()
	const otherVersion = 200
	var supported []uint8
	for _, codec := range bundle.SupportedCodecs() {
		supported = append(supported, uint8(codec))
	}
	require.Empty(t, bundle.DescribeMismatch(supported))
	require.Contains(t, bundle.DescribeMismatch([]uint8{uint8(bundle.CodecZstd), uint8(bundle.CodecDelta), otherVersion}), "codecs container, weights")
	require.Contains(t, bundle.DescribeMismatch([]uint8{otherVersion}), "cannot decode")
}
