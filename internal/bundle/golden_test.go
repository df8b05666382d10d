package bundle_test

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the golden bundles; a released codec must never need this")

// readGoldenBundle returns the committed inputs and bundle of codec.
func readGoldenBundle(t testing.TB, codec bundle.Codec) (filePair, []byte) {
	var contents [3][]byte
	for index, extension := range [...]string{".base", ".target", ".bundle"} {
		var err error
		contents[index], err = os.ReadFile(filepath.Join("testdata", codec.String()+extension))
		require.NoError(t, err)
	}
	return filePair{contents[0], contents[1]}, contents[2]
}

func writeGoldenBundle(t *testing.T, codec bundle.Codec) {
	pair := generatePair(t, codec, 16<<10)
	spec, store := newDeltaSpec(pair)
	encoded, _ := checkRoundTrip(t, spec, store, bundle.SupportedCodecs()[:codec+1], pair.target)
	for extension, content := range map[string][]byte{".base": pair.base, ".target": pair.target, ".bundle": encoded} {
		require.NoError(t, os.WriteFile(filepath.Join("testdata", codec.String()+extension), content, 0o644))
	}
}

func TestGoldenBundlesDecode(t *testing.T) {
	for _, codec := range bundle.SupportedCodecs() {
		if *shouldUpdate {
			writeGoldenBundle(t, codec)
		}
		pair, encoded := readGoldenBundle(t, codec)
		require.Equal(t, codec, bundle.Codec(encoded[1]))
		spec, store := newDeltaSpec(pair)
		var actual bytes.Buffer
		require.NoError(t, bundle.Decode(t.Context(), &actual, bytes.NewReader(encoded), spec, store), codec)
		require.True(t, bytes.Equal(pair.target, actual.Bytes()), codec)
	}
}

func FuzzDecode(f *testing.F) {
	var pairs []filePair
	for _, codec := range bundle.SupportedCodecs() {
		pair, encoded := readGoldenBundle(f, codec)
		pairs = append(pairs, pair)
		f.Add(uint8(codec), encoded)
	}
	f.Fuzz(func(t *testing.T, pairIndex uint8, data []byte) {
		spec, store := newDeltaSpec(pairs[int(pairIndex)%len(pairs)])
		var output bytes.Buffer
		if err := bundle.Decode(t.Context(), &output, bytes.NewReader(data), spec, store); err == nil {
			require.EqualValues(t, spec.DecodedSize(), output.Len())
		} else {
			require.NotContains(t, err.Error(), "panic")
		}
		require.LessOrEqual(t, int64(output.Len()), spec.DecodedSize())
	})
}
