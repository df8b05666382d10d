package fleet

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// ListSiteVersions returns, for each site, references by digest to the images that its robots report. They may repeat.
func (s *Service) ListSiteVersions(ctx context.Context) ([][]protocol.Reference, error) {
	records, _, err := s.table.List(ctx, "")
	sites := make([][]protocol.Reference, len(records))
	for index, record := range records {
		for _, state := range record.Value.Robots {
			for _, image := range state.Images {
				sites[index] = append(sites[index], protocol.Reference{Repository: image.Reference.Repository, Digest: image.Digest})
			}
		}
	}
	return sites, err
}
