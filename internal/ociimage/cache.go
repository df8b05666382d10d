package ociimage

import (
	"context"
	"log/slog"
	"os"

	"github.com/rogpeppe/go-internal/cache"

	"github.com/wisp-registry/wisp/internal/object"
)

type diskCache struct{ entries *cache.Cache }

// OpenDiskCache returns a ListingCache in directory, which processes may share. Entries have checksums, and
// are removed after five days without use.
func OpenDiskCache(directory string) (ListingCache, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := cache.Open(directory)
	if err == nil {
		err = entries.Trim()
	}
	if err != nil {
		return nil, err
	}
	return diskCache{entries}, nil
}

func (c diskCache) GetListing(_ context.Context, key object.Digest) *Listing {
	data, _, err := c.entries.GetBytes(cache.ActionID(key))
	if err != nil {
		return nil
	}
	listing, _ := DecodeListing(data) // An undecodable entry is a miss.
	return listing
}

func (c diskCache) PutListing(ctx context.Context, key object.Digest, listing *Listing) {
	data, err := listing.Encode()
	if err == nil {
		err = c.entries.PutBytes(cache.ActionID(key), data)
	}
	if err != nil {
		slog.WarnContext(ctx, "cannot cache a layer listing", "error", err)
	}
}
