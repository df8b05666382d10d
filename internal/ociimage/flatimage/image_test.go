package flatimage

import (
	"archive/tar"
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/manifest/manifesttest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/ociimage/ocitest"
)

func importArchive(t *testing.T, archive io.Reader, files object.Sink) *manifest.Manifest {
	listing, _, err := ociimage.ScanStream(t.Context(), archive, files)
	require.NoError(t, err)
	flattened, err := ociimage.Flatten([]byte(`{"config":{"Cmd":["a<b"]},"history":[{}],"custom":1}`), 1, func(int) (*ociimage.Listing, error) { return listing, nil })
	require.NoError(t, err)
	return flattened
}

func TestImageHasSameTreeAndStableDigest(t *testing.T) {
	t.Parallel()
	program := ocitest.NewFile("bin/caf\xe9", "content")
	program.Format, program.Mode, program.Uid, program.ModTime = tar.FormatPAX, 0o4755, 1<<31, time.Unix(-5, 123)
	program.PAXRecords = map[string]string{"SCHILY.xattr.security.capability": "\x01\x00\xff"}
	link := ocitest.Member{Header: program.Header}
	link.Typeflag, link.Name, link.Linkname = tar.TypeLink, "link", program.Name
	var files object.MemoryStore
	expected := importArchive(t, bytes.NewReader(ocitest.BuildArchive(t,
		program, link, ocitest.NewFile("empty", ""), ocitest.NewFile(strings.Repeat("n", 200), strings.Repeat("x", 512)),
		ocitest.NewSymlink("symlink", strings.Repeat("a//", 50)), ocitest.Member{Header: tar.Header{Name: "null", Typeflag: tar.TypeChar, Devmajor: 1, Devminor: 3}},
	)), &files)

	layer, err := NewLayer(expected)
	require.NoError(t, err)
	require.Equal(t, expected, importArchive(t, layer.Open(t.Context(), &files), &files))
	info, err := layer.ComputeInfo(t.Context(), &files)
	require.NoError(t, err)
	require.Equal(t, layer.Size(), info.Size)
	image, err := NewImage("linux/arm64/v8", expected.Config, info)
	require.NoError(t, err)
	require.JSONEq(t, `{"os":"linux","architecture":"arm64","config":{"Cmd":["a<b"]},"custom":1,"rootfs":{"type":"layers","diff_ids":["`+info.Digest.String()+`"]}}`,
		string(image.Config.Content))
	// Users pin these digests, so neither this package nor a new Go release may change them.
	require.Equal(t, "sha256:e301055e99ce35735416d5dcab6505cd2b0ea2a05556dc121c299e3a1492ea8d", image.Manifest.Digest.String())
}

func TestWhiteoutNameIsRefused(t *testing.T) {
	t.Parallel()
	_, err := NewLayer(manifesttest.NewManifest(t, manifesttest.NewDirectory(".wh.name")))
	require.ErrorIs(t, err, ociimage.ErrInvalid)
}

func TestLayerRemovesInheritedACLs(t *testing.T) {
	t.Parallel()
	directory := tar.Header{Name: "data", Typeflag: tar.TypeDir, PAXRecords: map[string]string{"SCHILY.xattr.system.posix_acl_default": "entries"}}
	var files object.MemoryStore
	expected := importArchive(t, bytes.NewReader(ocitest.BuildArchive(t, ocitest.Member{Header: directory}, ocitest.NewFile("data/key", "key"))), &files)
	layer, err := NewLayer(expected)
	require.NoError(t, err)

	archive, err := io.ReadAll(layer.Open(t.Context(), &files))
	require.NoError(t, err)
	require.Equal(t, 1, bytes.Count(archive, []byte("system.posix_acl_access=\x02\x00\x00\x00\n")))
	require.Equal(t, expected, importArchive(t, bytes.NewReader(archive), &files))
}
