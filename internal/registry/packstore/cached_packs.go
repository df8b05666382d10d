package packstore

import (
	"context"

	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// flagCachedPack sets IsCached for a pack of the planner, unless a node of release 3, which would not clear it, may run.
func (s *Store) flagCachedPack(ctx context.Context, created *catalog.Pack) (err error) {
	if created.IsUpdate {
		created.IsCached, err = s.metadata.Format.HasRelease4Format(ctx)
	}
	return err
}

// promoteCachedPacks clears IsCached of the packs of confirmation, before a reference that cannot be recomputed relies on them.
func (s *Store) promoteCachedPacks(ctx context.Context, confirmation Confirmation) error {
	for _, packID := range confirmation.packIDs {
		if record := s.catalog.GetPack(packID); record.Value.IsCached {
			if err := s.catalog.Promote(ctx, record); err != nil {
				return err
			}
		}
	}
	return nil
}
