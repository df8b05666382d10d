package distribution

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

const maxListingSize = 2 << 30

// importSession converts one pushed document to a version. It is the importer's BlobStore and ListingCache.
type importSession struct {
	*Service
	*documentTree
	sink *deduplicatingSink
	// pages has the manifest pages, the version object and document.
	pages object.MemoryStore
	// layers is keyed by the listing key.
	layers map[object.Digest]*ociimage.BlobLayer

	// imported is empty for an artifact.
	imported   ociimage.Result
	layerSizes []object.Info
	// limitation states why a Linux image was stored as an artifact.
	limitation string
}

// buildVersion returns the encoded version, whose pages are then in i.pages.
func (i *importSession) buildVersion(ctx context.Context) ([]byte, error) {
	version, err := i.importImages(ctx)
	if errors.Is(err, ociimage.ErrUnsupported) {
		i.limitation, err = err.Error(), nil
	}
	if err == nil && version == nil {
		version, err = i.buildArtifactVersion(ctx)
	}
	if err != nil {
		return nil, err
	}
	version.Attachments = []manifest.Attachment{{Name: attachmentPrefix + i.document.digest.Algorithm().String(), Object: i.pages.Add(i.document.content)}}
	encoded, err := version.Encode()
	i.pages.Add(encoded)
	return encoded, err
}

func (i *importSession) resolveImages(ctx context.Context) ([]ociimage.Image, error) {
	return ociimage.ResolveImages(ctx, i, v1.Descriptor{Digest: i.document.digest, Size: int64(len(i.document.content))})
}

func getLayerKey(layer *ociimage.BlobLayer) string { return blobPrefix + layer.Blob.Digest.String() }

func newExternalLayerError(layer fmt.Stringer) error {
	return fmt.Errorf("%w: external layer %s was not pushed", ociimage.ErrUnsupported, layer)
}

// importImages returns nil if the document has no Linux image.
func (i *importSession) importImages(ctx context.Context) (*manifest.Version, error) {
	images, err := i.resolveImages(ctx)
	if err != nil || len(images) == 0 {
		return nil, err
	}
	i.layers = map[object.Digest]*ociimage.BlobLayer{}
	for _, image := range images {
		for _, layer := range image.Layers {
			blob := layer.(*ociimage.BlobLayer)
			// The node may have scanned a layer that is hidden from the caller.
			if _, found := i.children[getLayerKey(blob)]; !found {
				return nil, newExternalLayerError(blob.Blob.Digest)
			}
			blob.LimitsExpansion, i.layers[blob.GetListingKey()] = true, blob
			if i.waitForScan(ctx, blob.Blob.Digest).hasTooManyMembers {
				return nil, fmt.Errorf("layer %s: %w", blob.Blob.Digest, ociimage.ErrTooManyMembers)
			}
		}
	}
	imported, err := ociimage.Importer{Files: i.sink, Cache: i, RefusesLargeXattrs: true}.Import(ctx, images, &i.pages)
	if err != nil {
		return nil, err
	}
	i.imported, i.layerSizes = *imported, images[0].ListLayerSizes()
	return manifest.LoadVersion(ctx, &i.pages, imported.Version)
}

func (i *importSession) buildArtifactVersion(ctx context.Context) (*manifest.Version, error) {
	rootDirectory := manifest.Entry{Path: manifest.RootPath, Type: manifest.TypeDirectory, ModTime: time.Unix(0, 0).UTC()}
	root, err := manifest.Store(ctx, &i.pages, &manifest.Manifest{Config: []byte("{}"), Entries: []manifest.Entry{rootDirectory}})
	return &manifest.Version{Platforms: []manifest.PlatformManifest{{Platform: manifest.ArtifactPlatform, Manifest: root}}}, err
}

// IsRemote implements ociimage.BlobStore. Blobs were verified when they were uploaded.
func (*importSession) IsRemote() bool { return true }

// OpenBlob implements ociimage.BlobStore.
func (i *importSession) OpenBlob(ctx context.Context, descriptor v1.Descriptor) (io.ReadCloser, error) {
	if descriptor.Digest == i.document.digest {
		return object.NewBytesReader(i.document.content), nil
	}
	for _, key := range []string{getBlobKey(descriptor.Digest), getManifestKey(descriptor.Digest)} {
		if child, found := i.children[key]; found {
			return i.openContent(ctx, key, child), nil
		}
	}
	return nil, newExternalLayerError(descriptor.Digest)
}

// GetListing implements ociimage.ListingCache.
func (i *importSession) GetListing(ctx context.Context, key object.Digest) *ociimage.Listing {
	blob := i.layers[key].Blob.Digest
	scan := i.children[getLayerKey(i.layers[key])].Scan
	if scan.Listing.IsZero() {
		scan = i.waitForScan(ctx, blob).result
		i.recordScan(ctx, blob, scan)
	}
	if scan.Listing.IsZero() || scan.DiffID != i.layers[key].DiffID {
		return nil
	}
	encoded, err := object.ReadAll(ctx, i.Packs, scan.Listing, maxListingSize)
	if err != nil {
		return nil
	}
	listing, _ := ociimage.DecodeListing(encoded) // A listing of another format version is a miss.
	return listing
}

// PutListing implements ociimage.ListingCache.
func (i *importSession) PutListing(ctx context.Context, key object.Digest, listing *ociimage.Listing) {
	// The commit of the sink reports a storage error.
	if scan, err := storeListing(ctx, listing, i.layers[key].DiffID, i.sink); err == nil {
		i.recordScan(ctx, i.layers[key].Blob.Digest, scan)
	}
}
