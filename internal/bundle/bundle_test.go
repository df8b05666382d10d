package bundle_test

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
)

// newSpec returns a spec of whole files and a store that holds them.
func newSpec(files ...[]byte) (spec bundle.Spec, store *object.MemoryStore) {
	store = &object.MemoryStore{}
	for _, file := range files {
		spec.Items = append(spec.Items, bundle.NewItem(store.Add(file), object.Info{}))
	}
	return spec, store
}

func encodeFiles(t testing.TB, files ...[]byte) (bundle.Spec, []byte) {
	spec, store := newSpec(files...)
	var encoded bytes.Buffer
	_, err := bundle.Encode(t.Context(), &encoded, spec, store, bundle.SupportedCodecs())
	require.NoError(t, err)
	return spec, encoded.Bytes()
}

func TestRangesRoundTrip(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		files := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 50), 1, 10).Draw(t, "files")
		for index, file := range files {
			files[index] = bytes.Repeat(file, rapid.IntRange(1, 5000).Draw(t, "repeatCount"))
		}
		spec, store := newSpec(files...)
		var expected []byte
		for index, file := range files {
			target := &spec.Items[index].Target
			target.Offset = rapid.Int64Range(0, target.Length-1).Draw(t, "offset")
			target.Length = rapid.Int64Range(1, target.Length-target.Offset).Draw(t, "length")
			expected = append(expected, file[target.Offset:][:target.Length]...)
		}
		codecs := rapid.SliceOf(rapid.SampledFrom(append(bundle.SupportedCodecs(), 99))).Draw(t, "codecs")
		var encoded, actual bytes.Buffer
		_, err := bundle.Encode(t.Context(), &encoded, spec, store, codecs)
		require.NoError(t, err)
		require.Contains(t, append(codecs, bundle.CodecStored), bundle.Codec(encoded.Bytes()[1]))
		require.NoError(t, bundle.Decode(t.Context(), &actual, iotest.OneByteReader(&encoded), spec, nil, os.TempDir()))
		require.Equal(t, expected, actual.Bytes())
	})
}

func TestEncodedSize(t *testing.T) {
	t.Parallel()
	random := archivetest.GenerateNoise(0, 16<<20)
	for name, testCase := range map[string]struct {
		files   [][]byte
		maxSize int
	}{
		"incompressible": {[][]byte{random}, len(random) + 7},
		"zeros":          {[][]byte{make([]byte, 16<<20)}, 2000},
		"similar files":  {[][]byte{random[:4000], random[1:4000], random[2:4000]}, 4100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, encoded := encodeFiles(t, testCase.files...)
			t.Logf("encoded size: %d bytes", len(encoded))
			require.LessOrEqual(t, len(encoded), testCase.maxSize)
			actual := object.NewHasher()
			require.NoError(t, bundle.Decode(t.Context(), actual, bytes.NewReader(encoded), spec, nil, t.TempDir()))
			require.Equal(t, object.ComputeInfo(slices.Concat(testCase.files...)), actual.Info())
		})
	}
}

func TestDecodeSections(t *testing.T) {
	t.Parallel()
	spec, _ := newSpec([]byte("ab"), []byte("c"), []byte("zzzzz"))
	const storedSection = "\x00\x02\x03abc"
	const zstdSection = "\x01\x01\x0a\x28\xb5\x2f\xfd\x20\x05\x2b\x00\x00z"
	var actual bytes.Buffer
	require.NoError(t, bundle.Decode(t.Context(), &actual, bytes.NewBufferString("\x01"+storedSection+zstdSection), spec, nil, t.TempDir()))
	require.Equal(t, "abczzzzz", actual.String())

	for expectedMessage, encoded := range map[string]string{
		"format version 2":     "\x02" + storedSection + zstdSection,
		"unsupported codec 99": "\x01\x63\x03\x00",
		"item count 2":         "\x01" + storedSection + storedSection,
		"trailing bytes":       "\x01" + storedSection + zstdSection + "x",
	} {
		require.ErrorContains(t, bundle.Decode(t.Context(), io.Discard, bytes.NewBufferString(encoded), spec, nil, t.TempDir()), expectedMessage)
	}
}

func TestDecodeReportsTruncationAndReadErrors(t *testing.T) {
	t.Parallel()
	for _, file := range [][]byte{archivetest.GenerateNoise(0, 50), bytes.Repeat([]byte("text"), 100)} {
		spec, encoded := encodeFiles(t, file)
		for length := range encoded {
			require.ErrorIs(t, bundle.Decode(t.Context(), io.Discard, bytes.NewReader(encoded[:length]), spec, nil, t.TempDir()), io.ErrUnexpectedEOF)
			input := io.MultiReader(bytes.NewReader(encoded[:length]), iotest.ErrReader(iotest.ErrTimeout))
			require.ErrorIs(t, bundle.Decode(t.Context(), io.Discard, input, spec, nil, t.TempDir()), iotest.ErrTimeout)
		}
	}
}

func TestEncodeRejectsInvalidInput(t *testing.T) {
	t.Parallel()
	for expectedMessage, corruptInput := range map[string]func(item *bundle.Item, content []byte){
		"object not found":  func(item *bundle.Item, _ []byte) { item.Target.Digest[0]++ },
		"actual digest":     func(_ *bundle.Item, content []byte) { content[0]++ },
		"actual size":       func(item *bundle.Item, _ []byte) { item.TargetSize++ },
		"out-of-bounds":     func(item *bundle.Item, _ []byte) { item.Target.Offset++ },
		"exceeds the limit": func(item *bundle.Item, _ []byte) { item.Target.Length, item.TargetSize = 1<<30, 1<<30 },
	} {
		content := []byte("content")
		spec, store := newSpec(content)
		corruptInput(&spec.Items[0], content)
		var output bytes.Buffer
		_, err := bundle.Encode(t.Context(), &output, spec, store, nil)
		require.ErrorContains(t, err, expectedMessage)
		require.Zero(t, output.Len())
	}
}

func TestKeyCoversEveryInput(t *testing.T) {
	t.Parallel()
	items := []bundle.Item{{}, {TargetSize: 1}, {Kind: bundle.KindCopied}}
	for _, byteRange := range []bundle.Range{{Digest: object.Digest{1}}, {Offset: 1}, {Length: 1}} {
		base := bundle.Base{Digest: byteRange.Digest, Extents: []bundle.Extent{{Offset: byteRange.Offset, Length: byteRange.Length}}}
		items = append(items, bundle.Item{Target: byteRange}, bundle.Item{Base: base})
	}
	keys := map[object.Digest]bool{}
	for _, item := range items {
		spec := bundle.Spec{Items: []bundle.Item{item}}
		zstdKey := spec.Key([]bundle.Codec{bundle.CodecZstd})
		require.Equal(t, zstdKey, spec.Key([]bundle.Codec{bundle.CodecZstd, bundle.CodecStored}))
		// A node that lacks codec 99 must derive the key that a node with it derives.
		require.NotEqual(t, zstdKey, spec.Key([]bundle.Codec{99, bundle.CodecZstd}))
		keys[zstdKey], keys[spec.Key(nil)] = true, true
	}
	require.Len(t, keys, 2*len(items))
}

func BenchmarkBundle(b *testing.B) {
	executablePath, err := os.Executable()
	require.NoError(b, err)
	executable, err := os.ReadFile(executablePath)
	require.NoError(b, err)
	for name, file := range map[string][]byte{"executable": executable, "random": archivetest.GenerateNoise(0, 16<<20), "zeros": make([]byte, 16<<20)} {
		spec, store := newSpec(file)
		_, encoded := encodeFiles(b, file)
		b.Run("Encode/"+name, func(b *testing.B) {
			b.SetBytes(spec.DecodedSize())
			for b.Loop() {
				_, err := bundle.Encode(b.Context(), io.Discard, spec, store, bundle.SupportedCodecs())
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(encoded)), "encoded-bytes")
		})
		b.Run("Decode/"+name, func(b *testing.B) {
			b.SetBytes(spec.DecodedSize())
			for b.Loop() {
				require.NoError(b, bundle.Decode(b.Context(), io.Discard, bytes.NewReader(encoded), spec, nil, b.TempDir()))
			}
		})
	}
}
