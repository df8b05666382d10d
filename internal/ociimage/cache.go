package ociimage

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"log/slog"
	"os"

	"github.com/rogpeppe/go-internal/cache"

	"github.com/wisp-registry/wisp/internal/object"
)

type diskCache struct {
	entries *cache.Cache
	secret  []byte
}

// OpenDiskCache returns a ListingCache in directory, which processes may share. It returns only listings that
// were stored with the same secret, because nothing compares them with their layers. They expire after five days without use.
func OpenDiskCache(directory, secret string) (ListingCache, error) {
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
	return diskCache{entries, []byte(secret)}, nil
}

func (c diskCache) computeMAC(key object.Digest, data []byte) []byte {
	mac := hmac.New(sha256.New, c.secret)
	mac.Write(key[:])
	mac.Write(data)
	return mac.Sum(nil)
}

// getEntryID depends on the secret, so that the users of a directory do not replace each other's entries.
func (c diskCache) getEntryID(key object.Digest) cache.ActionID {
	return cache.ActionID(c.computeMAC(key, nil))
}

func (c diskCache) GetListing(_ context.Context, key object.Digest) *Listing {
	entry, _, err := c.entries.GetBytes(c.getEntryID(key))
	if err != nil || len(entry) < sha256.Size || !hmac.Equal(entry[:sha256.Size], c.computeMAC(key, entry[sha256.Size:])) {
		return nil
	}
	listing, _ := DecodeListing(entry[sha256.Size:]) // An undecodable entry is a miss.
	return listing
}

func (c diskCache) PutListing(ctx context.Context, key object.Digest, listing *Listing) {
	data, err := listing.Encode()
	if err == nil {
		err = c.entries.PutBytes(c.getEntryID(key), append(c.computeMAC(key, data), data...))
	}
	if err != nil {
		slog.WarnContext(ctx, "cannot cache a layer listing", "error", err)
	}
}
