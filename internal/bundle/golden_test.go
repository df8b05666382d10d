package bundle_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

// readGoldenBundle returns the committed inputs and bundle of codec.
func readGoldenBundle(t testing.TB, codec bundle.Codec) (filePair, []byte) {
	const size = 16 << 10
	pair := filePair{
		base:   archivetest.ReadGolden(t, codec.String()+".base", func() []byte { return generatePair(t, codec, size).base }),
		target: archivetest.ReadGolden(t, codec.String()+".target", func() []byte { return generatePair(t, codec, size).target }),
	}
	return pair, archivetest.ReadGolden(t, codec.String()+".bundle", func() []byte {
		spec, store := newDeltaSpec(pair)
		spec.Items[0].Kind = map[bundle.Codec]bundle.Kind{bundle.CodecExecutable: bundle.KindExecutable, bundle.CodecGPU: bundle.KindGPU}[codec]
		encoded, _ := checkRoundTrip(t, spec, store, bundle.SupportedCodecs()[:slices.Index(bundle.SupportedCodecs(), codec)+1], pair.target)
		return encoded
	})
}

func TestGoldenBundlesDecode(t *testing.T) {
	for _, codec := range bundle.ListSectionCodecs() {
		pair, encoded := readGoldenBundle(t, codec)
		require.Equal(t, codec, bundle.Codec(encoded[1]))
		spec, store := newDeltaSpec(pair)
		var actual bytes.Buffer
		require.NoError(t, bundle.Decode(t.Context(), &actual, bytes.NewReader(encoded), spec, store, t.TempDir()), codec)
		require.True(t, bytes.Equal(pair.target, actual.Bytes()), codec)
	}
}

// Seed archives of release 1 contain these versions.
func TestGoldenBundlesOfRelease1Decode(t *testing.T) {
	for _, codec := range []bundle.Codec{bundle.CodecContainer, bundle.CodecWeights} {
		pair, _ := readGoldenBundle(t, codec)
		spec, store := newDeltaSpec(pair)
		var actual bytes.Buffer
		encoded := archivetest.ReadGolden(t, codec.String()+"-release1.bundle", nil)
		require.NoError(t, bundle.Decode(t.Context(), &actual, bytes.NewReader(encoded), spec, store, t.TempDir()), codec)
		require.True(t, bytes.Equal(pair.target, actual.Bytes()), codec)
	}
}

func FuzzDecode(f *testing.F) {
	var pairs []filePair
	for _, codec := range bundle.ListSectionCodecs() {
		pair, encoded := readGoldenBundle(f, codec)
		pairs = append(pairs, pair)
		f.Add(uint8(len(pairs)-1), encoded)
	}
	f.Fuzz(func(t *testing.T, pairIndex uint8, data []byte) {
		spec, store := newDeltaSpec(pairs[int(pairIndex)%len(pairs)])
		var output bytes.Buffer
		if err := bundle.Decode(t.Context(), &output, bytes.NewReader(data), spec, store, t.TempDir()); err == nil {
			require.EqualValues(t, spec.DecodedSize(), output.Len())
		} else {
			require.NotContains(t, err.Error(), "panic")
		}
		require.LessOrEqual(t, int64(output.Len()), spec.DecodedSize())
	})
}
