package lease

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// ListPinnedPlans returns, by a linearizable read, the IDs of the plans that sites are downloading.
func (s *Service) ListPinnedPlans(ctx context.Context) ([]object.Digest, error) {
	return s.listTransferFields(ctx, func(transfer protocol.Transfer) object.Digest { return transfer.Plan })
}

// ListTransferredManifests is the gc.ImageLister of the manifests that sites are downloading or have downloaded
// last. A lease does not expire, so it includes those of a site that is paused or off.
func (s *Service) ListTransferredManifests(ctx context.Context) ([]object.Digest, error) {
	return s.listTransferFields(ctx, func(transfer protocol.Transfer) object.Digest { return transfer.Manifest })
}

// IfNoTransferAfter holds if no lease was written after revision.
func (s *Service) IfNoTransferAfter(revision int64) kv.Condition {
	return s.table.IfNoPutAfter("", revision)
}

// listTransferFields returns the distinct nonzero results of getField for the transfers of all leases.
func (s *Service) listTransferFields(ctx context.Context, getField func(protocol.Transfer) object.Digest) ([]object.Digest, error) {
	records, _, err := s.table.List(ctx, "")
	isListed := map[object.Digest]bool{}
	for _, record := range records {
		for _, transfer := range record.Value.Transfers {
			isListed[getField(transfer)] = true
		}
	}

	delete(isListed, object.Digest{})
	return slices.Collect(maps.Keys(isListed)), err
}
