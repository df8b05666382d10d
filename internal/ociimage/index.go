package ociimage

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"

	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/object"
)

// BlobStore holds the indexes, manifests, configs and layers of images. Callers verify what it returns.
type BlobStore interface {
	// OpenBlob opens the blob of a descriptor whose digest is a valid SHA-256.
	OpenBlob(ctx context.Context, descriptor v1.Descriptor) (io.ReadCloser, error)
	// IsRemote returns the value for BlobLayer.IsRemote.
	IsRemote() bool
}

// ResolveImages returns the Linux images below root, which describes an index or a manifest in OCI or Docker
// format. It skips attestations, other artifacts and other operating systems. Of several images for one
// platform it returns the first, as the OCI specification advises. It reads no layer.
func ResolveImages(ctx context.Context, store BlobStore, root v1.Descriptor) ([]Image, error) {
	return indexWalker{store: store}.resolveImages(ctx, root)
}

func (w indexWalker) resolveImages(ctx context.Context, root v1.Descriptor) ([]Image, error) {
	err := w.visitDescriptor(ctx, root)
	return w.images, err
}

type indexWalker struct {
	store BlobStore
	// mayBeAbsent, unless nil, selects the platforms that are skipped if one of their blobs does not exist.
	mayBeAbsent   func(platform string) bool
	documentCount int
	images        []Image
}

func (w *indexWalker) visitDescriptor(ctx context.Context, descriptor v1.Descriptor) error {
	platform := cmp.Or(descriptor.Platform, &v1.Platform{})
	if cmp.Or(platform.OS, "linux") != "linux" || descriptor.Annotations["vnd.docker.reference.type"] == "attestation-manifest" {
		return nil
	}
	if w.documentCount++; w.documentCount > maxDocumentCount {
		return newInvalidError("indexes and manifests exceed the limit of %d", maxDocumentCount)
	}
	var document struct {
		v1.Manifest
		Manifests []v1.Descriptor `json:"manifests"`
	}
	if _, err := w.readBlobDocument(ctx, descriptor, &document); err != nil {
		return fmt.Errorf("manifest %s: %w", descriptor.Digest, err)
	}
	if document.SchemaVersion != 2 {
		return newInvalidError("manifest %s: expected schema version 2, actual version %d", descriptor.Digest, document.SchemaVersion)
	}
	if isImageConfig(document.Config) && document.ArtifactType == "" && !slices.ContainsFunc(document.Layers, isArtifactLayer) {
		return w.visitManifest(ctx, &document.Manifest, *platform)
	}
	for _, child := range document.Manifests {
		if !IsManifest(child) {
			continue
		}
		if err := w.visitChild(ctx, child); err != nil {
			return err
		}
	}
	return nil
}

// visitChild tolerates an archive that has a whole index, but the blobs of only some platforms.
func (w *indexWalker) visitChild(ctx context.Context, child v1.Descriptor) error {
	imageCount := len(w.images)
	err := w.visitDescriptor(ctx, child)
	if w.mayBeAbsent == nil || child.Platform == nil || !w.mayBeAbsent(formatPlatform(*child.Platform)) {
		return err
	}

	if err == nil {
		err = checkLocalLayers(ctx, w.images[imageCount:])
	}
	if errors.Is(err, fs.ErrNotExist) {
		slog.Warn("skipping a platform whose blobs are not in the source", "platform", formatPlatform(*child.Platform))
		w.images, err = w.images[:imageCount], nil
	}
	return err
}

// legacyConfigTypes are what old registries and builders wrote for an image config. Docker still accepts them.
var legacyConfigTypes = []string{"application/octet-stream", "application/json", "text/html", ""}

func isImageConfig(config v1.Descriptor) bool {
	isLegacyConfig := config.Digest != "" && slices.Contains(legacyConfigTypes, config.MediaType)
	return types.MediaType(config.MediaType).IsConfig() || isLegacyConfig
}

// IsManifest reports whether a child of an index is a manifest or an index. BuildKit's cache indexes list blobs.
func IsManifest(child v1.Descriptor) bool {
	mediaType := types.MediaType(child.MediaType)
	return mediaType == "" || mediaType.IsImage() || mediaType.IsIndex() || mediaType.IsSchema1()
}

// isArtifactLayer detects artifacts that have an image config, such as the signatures of cosign, and layers that
// are no tar archives, such as those of Nydus.
func isArtifactLayer(layer v1.Descriptor) bool {
	isOCIArchive := strings.HasPrefix(layer.MediaType, "application/vnd.oci.image.layer.") && strings.Contains(layer.MediaType, ".tar")
	isArchive := isOCIArchive || strings.HasPrefix(layer.MediaType, "application/vnd.docker.image.rootfs.")
	hasOtherType := layer.MediaType != "" && !isArchive
	return hasOtherType || strings.HasSuffix(layer.MediaType, "+encrypted")
}

func (w *indexWalker) visitManifest(ctx context.Context, document *v1.Manifest, platform v1.Platform) error {
	var config imageConfig
	rawConfig, err := w.readBlobDocument(ctx, document.Config, &config)
	if slices.Contains(legacyConfigTypes, document.Config.MediaType) && len(config.RootFS.DiffIDs) == 0 && (err == nil || errors.Is(err, ErrInvalid)) {
		return nil // Artifacts use these types too.
	}
	if err != nil {
		return fmt.Errorf("config %s: %w", document.Config.Digest, err)
	}
	if platform.OS != "" && platform.Architecture != "" {
		config.Platform = platform // Runtimes select by the index.
	}
	isOtherOS := config.OS != "" && config.OS != "linux"
	if isOtherOS || hasPlatform(w.images, formatPlatform(config.Platform)) {
		return nil
	}
	image, err := config.newImage(rawConfig, len(document.Layers), func(index int, layer *BlobLayer) (err error) {
		layer.Open = func(ctx context.Context) (io.ReadCloser, error) { return w.store.OpenBlob(ctx, document.Layers[index]) }
		layer.IsRemote = w.store.IsRemote()
		layer.Blob, err = parseDescriptor(document.Layers[index])
		return err
	})
	w.images = append(w.images, image)
	return err
}

func (w *indexWalker) readBlobDocument(ctx context.Context, descriptor v1.Descriptor, document any) ([]byte, error) {
	info, err := parseDescriptor(descriptor)
	if err != nil {
		return nil, err
	}
	blob, err := w.store.OpenBlob(ctx, descriptor)
	if err != nil {
		return nil, err
	}
	defer blob.Close()
	return readDocument(newBlobVerifier(blob, info), document)
}

// readDocument decodes the JSON in input into document and returns its bytes.
func readDocument(input io.Reader, document any) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(input, maxDocumentSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxDocumentSize {
		return nil, newInvalidError("size exceeds the limit of %d bytes", maxDocumentSize)
	}
	return data, classifyDecodingError(json.Unmarshal(data, document))
}

func parseDescriptor(descriptor v1.Descriptor) (object.Info, error) {
	parsed, err := object.ParseDigest(string(descriptor.Digest))
	if err != nil && descriptor.Digest.Validate() == nil {
		return object.Info{}, fmt.Errorf("%w: expected a SHA-256, actual algorithm %s", ErrUnsupported, descriptor.Digest.Algorithm())
	}
	if err != nil || parsed.IsZero() || descriptor.Size < 0 || descriptor.Size > maxLayerSize {
		return object.Info{}, newInvalidError("descriptor with digest %q and size %d: expected a SHA-256 and at most %d bytes",
			descriptor.Digest, descriptor.Size, int64(maxLayerSize))
	}
	return object.Info{Digest: parsed, Size: descriptor.Size}, nil
}

// imageConfig is the part of an OCI config that the importer interprets.
type imageConfig struct {
	v1.Platform
	RootFS struct {
		Type    string          `json:"type"`
		DiffIDs []digest.Digest `json:"diff_ids"`
	} `json:"rootfs"`
}

// newImage returns the image that c describes. locateLayer completes each layer, whose DiffID is already set.
func (c *imageConfig) newImage(rawConfig []byte, layerCount int, locateLayer func(index int, layer *BlobLayer) error) (Image, error) {
	image := Image{Platform: formatPlatform(c.Platform), Config: rawConfig}
	switch _, err := parsePlatform(image.Platform); {
	case err != nil:
		return image, fmt.Errorf("%w: config: %w", ErrUnsupported, err)
	case c.RootFS.Type != "" && c.RootFS.Type != "layers":
		return image, fmt.Errorf("%w: config: expected rootfs type \"layers\", actual type %.100q", ErrUnsupported, c.RootFS.Type)
	case layerCount > maxLayerCount:
		return image, newInvalidError("layer count %d exceeds the limit of %d", layerCount, maxLayerCount)
	case layerCount != len(c.RootFS.DiffIDs):
		return image, newInvalidError("the manifest has %d layers, but the config has %d diff IDs", layerCount, len(c.RootFS.DiffIDs))
	}
	for index, diffID := range c.RootFS.DiffIDs {
		archive, err := parseDescriptor(v1.Descriptor{Digest: diffID})
		if err != nil {
			return image, fmt.Errorf("diff ID %d of %d: %w", index+1, layerCount, err)
		}
		layer := &BlobLayer{DiffID: archive.Digest}
		if err := locateLayer(index, layer); err != nil {
			return image, fmt.Errorf("layer %d of %d: %w", index+1, layerCount, err)
		}
		image.Layers = append(image.Layers, layer)
	}
	return image, nil
}

func parsePlatform(text string) (v1.Platform, error) {
	parts := strings.Split(text, "/")
	if len(parts) < 2 || len(parts) > 3 || parts[0] != "linux" || slices.Contains(parts, "") {
		return v1.Platform{}, fmt.Errorf("unsupported platform %q: expected linux/ARCHITECTURE or linux/ARCHITECTURE/VARIANT", text)
	}
	return v1.Platform{OS: parts[0], Architecture: parts[1], Variant: path.Join(parts[2:]...)}, nil
}

func formatPlatform(platform v1.Platform) string {
	return strings.TrimSuffix(platform.OS+"/"+platform.Architecture+"/"+platform.Variant, "/")
}

func hasPlatform(images []Image, platform string) bool {
	return slices.ContainsFunc(images, func(image Image) bool { return image.Platform == platform })
}
