package bundle_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestGPUUnitFallsBackWithoutItsBaseOrItsCodec(t *testing.T) {
	t.Parallel()
	pair := generatePair(t, bundle.CodecGPU, 64<<10)
	spec, robot := newDeltaSpec(pair)
	spec.Items[0].Kind = bundle.KindGPU
	withoutBase := &object.MemoryStore{}
	withoutBase.Add(pair.target)

	previousSize := 0
	for _, test := range []struct {
		registry      object.Source
		codecs        []bundle.Codec
		expected      bundle.ItemCost
		fallbackCount int
	}{
		{robot, bundle.SupportedCodecs(), bundle.ItemCost{Codec: bundle.CodecGPU, UsesBase: true}, 0},
		{withoutBase, bundle.SupportedCodecs(), bundle.ItemCost{Codec: bundle.CodecGPU}, 1},
		{robot, []bundle.Codec{bundle.CodecZstd}, bundle.ItemCost{Codec: bundle.CodecZstd}, 0},
	} {
		var encoded, decoded bytes.Buffer
		report, err := bundle.Encode(t.Context(), &encoded, spec, test.registry, test.codecs)
		require.NoError(t, err)
		require.Len(t, report.Fallbacks, test.fallbackCount)
		require.Equal(t, object.ComputeInfo(pair.target), report.Content)
		require.Greater(t, encoded.Len(), previousSize)
		previousSize, report.Costs[0].Size = encoded.Len(), 0
		require.Equal(t, test.expected, report.Costs[0])

		require.NoError(t, bundle.Decode(t.Context(), &decoded, &encoded, spec, robot, t.TempDir()))
		require.True(t, bytes.Equal(pair.target, decoded.Bytes()))
	}
}
