package push

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"log/slog"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// minSharedLayerSize is the blob size from which a scan takes longer than a request.
	minSharedLayerSize = 8 << 20
	// minLayerToListingRatio excludes layers of very small files, whose listing is not much smaller than the layer.
	minLayerToListingRatio = 20
	// minUploadToListingRatio limits what a push spends on layers that may never recur, such as a squashed image.
	minUploadToListingRatio = 20
)

// sharedCache is an ociimage.ListingCache in the registry, behind an optional local one. The name and the
// encryption key of a listing derive from the token and the layer, so no other token can read or forge it.
type sharedCache struct {
	registry *client.Client
	local    ociimage.ListingCache
	// layers is not modified. The importer uses each element from one goroutine.
	layers map[object.Digest]*sharedLayer
	// hasFailed keeps each layer from waiting for the same timeout.
	hasFailed atomic.Bool
}

type sharedLayer struct {
	blobSize int64
	// wasRequested means that an earlier push also lacked the listing.
	wasRequested bool
	// scanned is the listing if this push computed it.
	scanned *ociimage.Listing
}

func newSharedCache(registry *client.Client, local ociimage.ListingCache, images []ociimage.Image) *sharedCache {
	cache := &sharedCache{registry: registry, local: local, layers: map[object.Digest]*sharedLayer{}}
	for _, image := range images {
		for _, layer := range image.Layers {
			if blob, isBlob := layer.(*ociimage.BlobLayer); isBlob && blob.Blob.Size >= minSharedLayerSize {
				cache.layers[blob.GetListingKey()] = &sharedLayer{blobSize: blob.Blob.Size}
			}
		}
	}
	return cache
}

func (c *sharedCache) GetListing(ctx context.Context, key object.Digest) *ociimage.Listing {
	if c.local != nil {
		for _, localKey := range []object.Digest{key, c.deriveName(key)} {
			if listing := c.local.GetListing(ctx, localKey); listing != nil {
				return listing
			}
		}
	}
	if c.layers[key] == nil || c.hasFailed.Load() {
		return nil
	}
	response, err := client.Call(ctx, c.registry, protocol.GetListing, protocol.GetListingRequest{Name: c.deriveName(key)})
	c.layers[key].wasRequested = response.WasRequested
	if err != nil {
		c.hasFailed.Store(true)
	}
	if len(response.Content) == 0 {
		return nil
	}
	listing, err := c.openListing(key, response.Content)
	if err != nil {
		slog.WarnContext(ctx, "ignoring an invalid layer listing from the registry", "error", err)
	} else if c.local != nil {
		// Any holder of the token may have written the listing, so a push with another token must not find it.
		c.local.PutListing(ctx, c.deriveName(key), listing)
	}
	return listing
}

func (c *sharedCache) PutListing(ctx context.Context, key object.Digest, listing *ociimage.Listing) {
	if c.local != nil {
		c.local.PutListing(ctx, key, listing)
	}
	if layer := c.layers[key]; layer != nil {
		layer.scanned = listing
	}
}

// uploadListings follows a push that uploaded pushedBytes, and returns the size of the listings that it stored.
func (c *sharedCache) uploadListings(ctx context.Context, pushedBytes int64) (totalSize int64, err error) {
	var request protocol.PutListingsRequest
	for key, layer := range c.layers {
		if !layer.shouldShareListing(pushedBytes/minUploadToListingRatio-totalSize) || len(request.Listings) == protocol.MaxListingCount {
			continue
		}
		content, err := c.sealListing(key, layer.scanned)
		if err != nil {
			return 0, err
		}
		if size := totalSize + int64(len(content)); size <= protocol.MaxListingBytes {
			request.Listings, totalSize = append(request.Listings, protocol.NamedListing{Name: c.deriveName(key), Content: content}), size
		}
	}
	if len(request.Listings) == 0 {
		return 0, nil
	}
	if _, err := client.Call(ctx, c.registry, protocol.PutListings, request); err != nil {
		return 0, err
	}
	return totalSize, nil
}

func (l *sharedLayer) shouldShareListing(budgetBytes int64) bool {
	if l.scanned == nil {
		return false
	}
	estimatedSize := int64(len(l.scanned.Changes)) * sha256.Size * 3 / 2
	return estimatedSize*minLayerToListingRatio <= l.blobSize && (l.wasRequested || estimatedSize <= budgetBytes)
}

func (c *sharedCache) deriveName(key object.Digest) object.Digest {
	return c.registry.DeriveKey("listing name 1 " + key.Hex())
}

func (c *sharedCache) newCipher(key object.Digest) (cipher.AEAD, error) {
	secret := c.registry.DeriveKey("listing cipher 1 " + key.Hex())
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (c *sharedCache) sealListing(key object.Digest, listing *ociimage.Listing) ([]byte, error) {
	sealer, err := c.newCipher(key)
	if err != nil {
		return nil, err
	}
	encoded, err := listing.Encode()
	return sealer.Seal(nil, nil, zstd.EncodeTo(nil, encoded), nil), err
}

func (c *sharedCache) openListing(key object.Digest, content []byte) (*ociimage.Listing, error) {
	opener, err := c.newCipher(key)
	if err == nil {
		content, err = opener.Open(nil, nil, content, nil)
	}
	if err == nil {
		content, err = zstd.DecodeTo(nil, content)
	}
	if err != nil {
		return nil, err
	}
	return ociimage.DecodeListing(content)
}
