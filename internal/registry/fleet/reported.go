package fleet

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// ListReportedVersions is the gc.VersionProtector of the versions that robots hold, which are their delta bases.
func (s *Service) ListReportedVersions(ctx context.Context) (digests []object.Digest, err error) {
	status, err := s.getStatus(ctx, protocol.Empty{})
	for _, robot := range status.Robots {
		for _, image := range robot.Images {
			digests = append(digests, image.Digest)
		}
	}
	return digests, err
}
