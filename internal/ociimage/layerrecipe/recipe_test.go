package layerrecipe

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	klauspost "github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func generateArchive(t testing.TB, fileCount int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	members := []ocitest.Member{ocitest.NewDirectory("d"), ocitest.NewFile("empty", ""), ocitest.NewSymlink("link", "d")}
	for index := range fileCount {
		var text []byte
		for range random.IntN(1500) {
			text = fmt.Appendln(text, "line", random.IntN(1000))
		}
		members = append(members, ocitest.NewFile(fmt.Sprint("d/", index/2), string(text)))
	}
	return append(ocitest.BuildArchive(t, members...), "bytes after the end marker"...)
}

func compressWith(t testing.TB, data []byte, newWriter func(io.Writer) io.WriteCloser) []byte {
	var output bytes.Buffer
	writer := newWriter(&output)
	_, err := writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func buildRecipe(t testing.TB, layer []byte, store object.Sink) (object.Digest, error) {
	return Build(t.Context(), func() io.ReadCloser { return object.NewBytesReader(layer) }, store)
}

// requireRoundTrip rebuilds layer from only the objects that a Lister reports.
func requireRoundTrip(t *testing.T, layer []byte) {
	var store, listed object.MemoryStore
	root, err := buildRecipe(t, layer, &store)
	require.NoError(t, err)
	lister := Lister{Source: &store}
	require.NoError(t, lister.AddRecipe(t.Context(), root))
	for _, digest := range lister.Objects {
		content, err := object.ReadAll(t.Context(), &store, digest, object.MaxSize)
		require.NoError(t, err)
		listed.Add(content)
	}
	require.NoError(t, Verify(t.Context(), &listed, root, object.ComputeInfo(layer)))

	reader, err := Open(t.Context(), &listed, root)
	require.NoError(t, err)
	defer reader.Close()
	for _, offset := range []int{len(layer) * 3 / 4, 3, len(layer) / 3} {
		actual := make([]byte, len(layer)/4)
		_, err = reader.Seek(int64(offset), io.SeekStart)
		require.NoError(t, err)
		_, err = io.ReadFull(reader, actual)
		require.NoError(t, err)
		require.True(t, bytes.HasPrefix(layer[offset:], actual), "offset %d", offset)
	}
}

func TestRecipeRebuildsExactBytes(t *testing.T) {
	t.Parallel()
	large, small := generateArchive(t, 1300), generateArchive(t, 50)
	for name, layer := range map[string][]byte{
		"uncompressed":    large,
		"compress/gzip":   compressWith(t, large, func(output io.Writer) io.WriteCloser { return gzip.NewWriter(output) }),
		"klauspost":       compressWith(t, large, func(output io.Writer) io.WriteCloser { return klauspost.NewWriter(output) }),
		"several members": slices.Concat(ocitest.CompressGzip(t, small[:70_001]), ocitest.CompressGzip(t, nil), ocitest.CompressGzip(t, small[70_001:])),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRoundTrip(t, layer)
		})
	}
}

func TestRecipeKeepsSparseMembers(t *testing.T) {
	t.Parallel()
	tarProgram, directory := testenv.RequireProgram(t, "tar"), t.TempDir()
	for _, name := range []string{"sparse", "dense"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), generateArchive(t, 10), 0o644))
	}
	require.NoError(t, os.Truncate(filepath.Join(directory, "sparse"), 1<<20))
	for _, format := range []string{"gnu", "posix"} {
		layer, err := exec.CommandContext(t.Context(), tarProgram, "-cz", "--sparse", "--format", format, "-C", directory, "sparse", "dense").Output()
		require.NoError(t, err)
		requireRoundTrip(t, layer)
	}
}

func TestUnsuitableLayers(t *testing.T) {
	t.Parallel()
	archive, store := generateArchive(t, 20), &object.MemoryStore{}
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	_, err = buildRecipe(t, encoder.EncodeAll(archive, nil), store)
	require.ErrorIs(t, err, ErrUnsuitable)
	root, err := buildRecipe(t, archive, store)
	require.NoError(t, err)
	require.ErrorIs(t, Verify(t.Context(), store, root, object.ComputeInfo(archive[1:])), ErrUnsuitable)
}

func FuzzOpen(f *testing.F) {
	store := &object.MemoryStore{}
	root, err := buildRecipe(f, ocitest.CompressGzip(f, generateArchive(f, 5)), store)
	require.NoError(f, err)
	encoded, err := object.ReadAll(f.Context(), store, root, maxRecipeSize)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		require.Error(t, Verify(t.Context(), store, store.Add(data).Digest, object.Info{}))
	})
}

// FuzzBuild requires that every recipe yields its layer, for damaged archives and for damaged gzip streams.
func FuzzBuild(f *testing.F) {
	archive := generateArchive(f, 3)
	f.Add(archive, false)
	f.Add(archive, true)
	f.Add(ocitest.CompressGzip(f, archive), false)
	f.Fuzz(func(t *testing.T, layer []byte, needsCompression bool) {
		if needsCompression {
			layer = ocitest.CompressGzip(t, layer)
		}
		store := &object.MemoryStore{}
		if root, err := buildRecipe(t, layer, store); err == nil {
			require.NoError(t, Verify(t.Context(), store, root, object.ComputeInfo(layer)))
		}
	})
}

func FuzzVisitPage(f *testing.F) {
	f.Add(encodePage([]member{{512, object.ComputeInfo([]byte("content"))}}))
	f.Fuzz(func(t *testing.T, page []byte) {
		var expected, actual []member
		store := &object.MemoryStore{}
		if visitPage(t.Context(), store, store.Add(page).Digest, func(current member) { expected = append(expected, current) }) == nil {
			encoded := store.Add(encodePage(expected))
			require.NoError(t, visitPage(t.Context(), store, encoded.Digest, func(current member) { actual = append(actual, current) }))
			require.Equal(t, expected, actual)
		}
	})
}
