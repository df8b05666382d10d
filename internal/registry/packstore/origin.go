package packstore

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/packstore/index"
)

// Origin describes the copies of a stored object.
type Origin struct {
	Size int64
	// IsOwn is set if a Writer of the given uploader stored a copy, which proves that the uploader had the content.
	IsOwn bool
}

// FindOrigins returns the origins of those digests that a readable pack lists. It does not check that a node holds the pack.
func (s *Store) FindOrigins(ctx context.Context, digests []object.Digest, uploader string) (map[object.Digest]Origin, error) {
	return retryWhileUnavailable(ctx, func() (map[object.Digest]Origin, error) {
		locations, err := s.locateCurrent(ctx, digests, func(digests []object.Digest) ([]index.Location, error) { return s.findLocations(digests...) })
		origins := make(map[object.Digest]Origin, len(locations))
		for _, location := range locations {
			if listed := s.catalog.GetPack(location.PackID).Value; listed.State.IsReadable() {
				origins[location.Digest] = Origin{Size: location.Size, IsOwn: origins[location.Digest].IsOwn || uploader != "" && listed.Uploader == uploader}
			}
		}
		return origins, err
	})
}
