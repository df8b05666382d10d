package lease

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
)

// ListPinnedPlans returns, by a linearizable read, the IDs of the plans that sites are downloading.
func (s *Service) ListPinnedPlans(ctx context.Context) (map[object.Digest]bool, error) {
	records, _, err := s.table.List(ctx, "")
	planIDs := map[object.Digest]bool{}
	for _, record := range records {
		for _, transfer := range record.Value.Transfers {
			if !transfer.Plan.IsZero() {
				planIDs[transfer.Plan] = true
			}
		}
	}
	return planIDs, err
}
