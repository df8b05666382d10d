package fleet

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// ListSiteVersions returns, for each site, references by digest to the images that its robots report. They may repeat.
func (s *Service) ListSiteVersions(ctx context.Context) ([][]protocol.Reference, error) {
	err := s.sites.mirror.Sync(ctx)
	records := s.sites.mirror.List()
	sites := make([][]protocol.Reference, len(records))
	for index, record := range records {
		for _, robot := range record.Value.Robots {
			sites[index] = append(sites[index], listVersions(robot.State)...)
		}
	}
	return sites, err
}

// ListReportedVersions is the gc.VersionProtector of the robots' versions, which are their delta bases, and of the
// previous ones, which a rollback needs.
func (s *Service) ListReportedVersions(ctx context.Context) (digests []object.Digest, err error) {
	err = s.sites.mirror.Sync(ctx)
	for _, record := range s.sites.mirror.List() {
		for _, robot := range record.Value.Robots {
			for _, version := range slices.Concat(listVersions(robot.State), robot.PreviousVersions) {
				digests = append(digests, version.Digest)
			}
		}
	}
	return digests, err
}
