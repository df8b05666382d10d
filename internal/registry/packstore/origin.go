package packstore

import (
	"context"
	"crypto/sha512"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

// FindSizes returns the sizes of those digests that a readable pack lists. It does not check that a node holds the pack.
func (s *Store) FindSizes(ctx context.Context, digests []object.Digest) (map[object.Digest]int64, error) {
	return retryWhileUnavailable(ctx, func() (map[object.Digest]int64, error) {
		locations, err := s.locateCurrent(ctx, digests, func(digests []object.Digest) ([]index.Location, error) { return s.findLocations(digests...) })
		sizes := make(map[object.Digest]int64, len(locations))
		for _, location := range locations {
			if s.catalog.GetPack(location.PackID).Value.State.IsReadable() {
				sizes[location.Digest] = location.Size
			}
		}
		return sizes, err
	})
}

// FindUploads returns the set of those digests that a Writer of uploader has stored in a readable pack, which proves that
// uploader had the content. It reads no entry of another uploader, so its duration does not show what those have stored.
func (s *Store) FindUploads(ctx context.Context, digests []object.Digest, uploader string) (map[object.Digest]bool, error) {
	keys := make([]object.Digest, len(digests))
	for position, digest := range digests {
		keys[position] = computeUploadKey(uploader, digest)
	}
	listedKeys, err := s.FindSizes(ctx, keys)
	isUploaded := map[object.Digest]bool{}
	for position, key := range keys {
		if _, isListed := listedKeys[key]; isListed {
			isUploaded[digests[position]] = true
		}
	}
	return isUploaded, err
}

// computeUploadKey uses another hash function than objects do, so that no content has the result as its digest.
func computeUploadKey(uploader string, digest object.Digest) object.Digest {
	return sha512.Sum512_256(append(digest[:], uploader...))
}

// addUploadEntries returns entries and, if the pack has an uploader, an empty entry under the computeUploadKey of each.
func addUploadEntries(listed catalog.Pack, entries []pack.Entry) []pack.Entry {
	if listed.Uploader == "" {
		return entries
	}
	for _, entry := range entries {
		entries = append(entries, pack.Entry{Digest: computeUploadKey(listed.Uploader, entry.Digest)})
	}
	return entries
}
