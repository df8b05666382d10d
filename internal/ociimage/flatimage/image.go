// Package flatimage converts a manifest to a single-layer OCI image whose bytes depend only on the manifest and
// its platform. See docs/reference/oci.md.
package flatimage

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// Document is an encoded config, manifest or index.
type Document struct {
	v1.Descriptor
	Content []byte
}

// Image has the documents of an image.
type Image struct {
	Manifest, Config Document
	// Layer is the topmost layer.
	Layer v1.Descriptor
}

// NewImage returns the image for platform, which is "os/architecture[/variant]". layers are uncompressed, such as
// the result of Layer.ComputeInfo. Of originalConfig, it replaces rootfs, removes history, and keeps all other fields.
func NewImage(platform string, originalConfig []byte, layers ...object.Info) (image Image, err error) {
	var descriptors []v1.Descriptor
	var diffIDs []digest.Digest
	for _, layer := range layers {
		image.Layer = v1.Descriptor{MediaType: v1.MediaTypeImageLayer, Digest: digest.Digest(layer.Digest.String()), Size: layer.Size}
		descriptors, diffIDs = append(descriptors, image.Layer), append(diffIDs, image.Layer.Digest)
	}

	var fields map[string]json.RawMessage
	if err := json.Unmarshal(originalConfig, &fields); err != nil && len(originalConfig) > 0 {
		return image, fmt.Errorf("%w: config: %w", ociimage.ErrInvalid, err)
	}
	parts := append(strings.Split(platform, "/"), "", "")
	config := map[string]any{"os": parts[0], "architecture": parts[1]}
	for name, value := range fields {
		config[name] = value
	}
	delete(config, "history")
	config["rootfs"] = v1.RootFS{Type: "layers", DiffIDs: diffIDs}
	if image.Config, err = encodeDocument(v1.MediaTypeImageConfig, config); err != nil {
		return image, err
	}
	image.Manifest, err = encodeDocument(v1.MediaTypeImageManifest, v1.Manifest{
		Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: v1.MediaTypeImageManifest,
		Config: image.Config.Descriptor, Layers: descriptors,
	})
	image.Manifest.Platform = &v1.Platform{OS: parts[0], Architecture: parts[1], Variant: parts[2]}
	return image, err
}

// NewRoot returns what a tag of images names: the manifest of a single image, and otherwise an index.
func NewRoot(images []Image) (Document, error) {
	if len(images) == 1 {
		return images[0].Manifest, nil
	}
	index := v1.Index{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: v1.MediaTypeImageIndex}
	for _, image := range images {
		index.Manifests = append(index.Manifests, image.Manifest.Descriptor)
	}
	return encodeDocument(index.MediaType, index)
}

func encodeDocument(mediaType string, value any) (Document, error) {
	content, err := json.Marshal(value)
	return Document{v1.Descriptor{MediaType: mediaType, Digest: digest.FromBytes(content), Size: int64(len(content))}, content}, err
}
