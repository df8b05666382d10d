// Package ocitest builds small OCI image layouts for tests.
package ocitest

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"
)

// ModTime is the mtime of the members that this package's constructors return.
var ModTime = time.Unix(1_700_000_000, 0).UTC()

// Member is one member of a layer. The size in its header is derived from Content.
type Member struct {
	tar.Header
	Content string
}

// NewFile returns a regular file. A name such as ".wh.x" makes it a whiteout.
func NewFile(name, content string) Member {
	return Member{tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, ModTime: ModTime}, content}
}

// NewDirectory returns a directory.
func NewDirectory(name string) Member {
	return Member{Header: tar.Header{Typeflag: tar.TypeDir, Name: name, Mode: 0o755, ModTime: ModTime}}
}

// NewSymlink returns a symlink.
func NewSymlink(name, target string) Member {
	return Member{Header: tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target, ModTime: ModTime}}
}

// NewHardlink returns a hardlink with the attributes of NewFile.
func NewHardlink(name, target string) Member {
	return Member{Header: tar.Header{Typeflag: tar.TypeLink, Name: name, Linkname: target, Mode: 0o644, ModTime: ModTime}}
}

// Layer is a tar archive and its stored form.
type Layer struct {
	Archive, Blob []byte
	MediaType     string
}

// BuildArchive returns the tar archive of members.
func BuildArchive(t require.TestingT, members ...Member) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, member := range members {
		member.Size = int64(len(member.Content))
		require.NoError(t, writer.WriteHeader(&member.Header))
		_, err := writer.Write([]byte(member.Content))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

// CompressGzip returns data as one gzip member.
func CompressGzip(t require.TestingT, data []byte) []byte {
	var compressed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	require.NoError(t, err)
	_, err = writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.Bytes()
}

// BuildLayer returns a gzip layer of members.
func BuildLayer(t require.TestingT, members ...Member) Layer {
	archive := BuildArchive(t, members...)
	return Layer{archive, CompressGzip(t, archive), v1.MediaTypeImageLayerGzip}
}

// BuildSource writes an image for this machine's architecture and returns its location for `wisp push`.
func BuildSource(t testing.TB, layers ...Layer) string {
	layout := NewLayout(t, t.TempDir())
	return layout.AddTag("latest", layout.AddImage(runtime.GOARCH, layers...))
}

// Layout is an OCI image layout under construction.
type Layout struct {
	Directory string
	// Config is the execution config of the images that are added next.
	Config v1.ImageConfig
	t      require.TestingT
	tagged []v1.Descriptor
}

// NewLayout creates an empty layout in directory.
func NewLayout(t require.TestingT, directory string) *Layout {
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "blobs", "sha256"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, v1.ImageLayoutFile), []byte(`{"imageLayoutVersion":"1.0.0"}`), 0o644))
	return &Layout{Directory: directory, t: t}
}

// GetBlobPath returns the file that holds the blob with the given digest.
func (l *Layout) GetBlobPath(blob digest.Digest) string {
	return filepath.Join(l.Directory, "blobs", "sha256", blob.Encoded())
}

// AddBlob stores content.
func (l *Layout) AddBlob(mediaType string, content []byte) v1.Descriptor {
	descriptor := v1.Descriptor{MediaType: mediaType, Digest: digest.FromBytes(content), Size: int64(len(content))}
	require.NoError(l.t, os.WriteFile(l.GetBlobPath(descriptor.Digest), content, 0o644))
	return descriptor
}

// AddImage stores a Linux image and returns the descriptor of its manifest.
func (l *Layout) AddImage(architecture string, layers ...Layer) v1.Descriptor {
	platform := v1.Platform{OS: "linux", Architecture: architecture}
	config := v1.Image{Platform: platform, Config: l.Config, RootFS: v1.RootFS{Type: "layers"}}
	document := v1.Manifest{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: v1.MediaTypeImageManifest}
	for _, layer := range layers {
		config.RootFS.DiffIDs = append(config.RootFS.DiffIDs, digest.FromBytes(layer.Archive))
		document.Layers = append(document.Layers, l.AddBlob(layer.MediaType, layer.Blob))
	}
	document.Config = l.AddBlob(v1.MediaTypeImageConfig, l.encodeJSON(config))
	descriptor := l.AddBlob(document.MediaType, l.encodeJSON(document))
	descriptor.Platform = &platform
	return descriptor
}

// AddIndex stores an index of manifests and returns its descriptor.
func (l *Layout) AddIndex(manifests ...v1.Descriptor) v1.Descriptor {
	return l.AddBlob(v1.MediaTypeImageIndex, l.encodeIndex(manifests))
}

// AddTag names a manifest or index, and returns its location for `wisp push`.
func (l *Layout) AddTag(tag string, descriptor v1.Descriptor) string {
	descriptor.Annotations = map[string]string{v1.AnnotationRefName: tag}
	l.tagged = append(l.tagged, descriptor)
	require.NoError(l.t, os.WriteFile(filepath.Join(l.Directory, v1.ImageIndexFile), l.encodeIndex(l.tagged), 0o644))
	return "oci:" + l.Directory + ":" + tag
}

func (l *Layout) encodeIndex(manifests []v1.Descriptor) []byte {
	return l.encodeJSON(v1.Index{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: v1.MediaTypeImageIndex, Manifests: manifests})
}

func (l *Layout) encodeJSON(document any) []byte {
	data, err := json.Marshal(document)
	require.NoError(l.t, err)
	return data
}
