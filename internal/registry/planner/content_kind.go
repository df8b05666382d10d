package planner

import (
	"bytes"
	"context"
	"path"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

// contentKind is a format whose updates tend to be expensive. docs/building-images.md has a rule for each.
type contentKind struct {
	name string
	// A file is of this kind if it has one of extensions, or signature at signatureOffset.
	extensions      []string
	signature       string
	signatureOffset int
	// advice is empty for a compressed format.
	advice string
}

const (
	filesystemAdvice = "ship its files instead, or build it reproducibly"
	pointCloudAdvice = "moving its points changes all of it, so divide it into tiles, or store integers"
)

var contentKinds = []contentKind{
	{name: "gzip", signature: "\x1f\x8b"},
	{name: "zip", signature: "PK\x03\x04"},
	{name: "zstd", signature: "\x28\xb5\x2f\xfd"},
	{name: "LZ4", signature: "\x04\x22\x4d\x18"},
	{name: "xz", signature: "\xfd7zXZ\x00"},
	{name: "bzip2", signature: "BZh"},
	{name: "7z", signature: "7z\xbc\xaf"},
	{name: "brotli", extensions: []string{".br"}},
	{name: "PNG", signature: "\x89PNG"},
	{name: "JPEG", signature: "\xff\xd8\xff"},
	{name: "squashfs", signature: "hsqs"},
	{name: "deb", signature: "!<arch>\ndebian"},
	{name: "rpm", signature: "\xed\xab\xee\xdb"},
	{name: "Python bytecode", extensions: []string{".pyc"}, advice: "it repeats the change of its source, so exclude __pycache__"},
	{name: "source map", extensions: []string{".map"}, signature: "{", advice: "only debuggers read it, so exclude it"},
	{name: "Java class data archive", extensions: []string{".jsa"}, advice: "it is a cache, so exclude it, or create it on the robot"},
	{name: "static library", signature: "!<arch>\n", advice: "only linkers read it, so exclude it"},
	{name: "ext4 image", signature: "\x53\xef", signatureOffset: 1080, advice: filesystemAdvice},
	{name: "EROFS image", signature: "\xe2\xe1\xf5\xe0", signatureOffset: 1024, advice: filesystemAdvice},
	{name: "point cloud", extensions: []string{".pcd", ".ply", ".las", ".laz"}, advice: pointCloudAdvice},
	{name: "SQLite database", signature: "SQLite format 3\x00", advice: "its pages divide compressed values, so ship those as files"},
	{name: "model weights", extensions: []string{".safetensors", ".onnx", ".pt", ".pth", ".gguf", ".tflite"}, advice: "freeze layers, or use 16 bits or fewer"},
	{name: "TensorRT engine", extensions: []string{".engine", ".plan", ".trt"}, advice: "each build differs throughout, so ship the model and build it on the robot"},
}

// matchesFile requires both the extension and the signature if k has both.
func (k contentKind) matchesFile(name string, header []byte) bool {
	hasSignature := bytes.HasPrefix(header[min(k.signatureOffset, len(header)):], []byte(k.signature))
	return hasSignature && (k.extensions == nil || slices.Contains(k.extensions, path.Ext(name)))
}

// findContentKind returns the first of contentKinds that matches a file, or the zero value.
func (s *Service) findContentKind(ctx context.Context, digest object.Digest, name string, size int64) contentKind {
	const headerSize = 2 << 10
	header, _ := bundle.ReadBase(ctx, s.config.Packs, bundle.Base{Digest: digest, Extents: []bundle.Extent{{Length: min(size, headerSize)}}})
	for _, kind := range contentKinds {
		if kind.matchesFile(name, header) {
			return kind
		}
	}
	return contentKind{}
}
