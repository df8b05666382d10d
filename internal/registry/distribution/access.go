package distribution

import (
	"context"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// readableRepositoryCount limits Service.readableKeys.
const readableRepositoryCount = 16

// authorizeBlob hides the blobs of other repositories from a pull token that is limited to some. Digests are not
// secret: build logs and SBOMs have them. A push token could reference any blob in a manifest, so it is not checked.
func (s *Service) authorizeBlob(ctx context.Context, repository, key string) error {
	if caller := access.GetPrincipal(ctx); !caller.IsLimited() || caller.Scope.Includes(protocol.ScopePush) || s.wasReadable(repository, key) {
		return nil
	}

	// Marking reads all records, so the requests for the layers of one image share it.
	if err := s.blobChecks.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.blobChecks.Release(1)
	if s.wasReadable(repository, key) {
		return nil
	}

	_, isLive, err := s.markRecords(ctx, repository+"@", func(*record) bool { return false })
	if err != nil {
		return err
	}
	if s.readableKeys.Add(repository, isLive); !isLive[key] {
		return newUnknownError(key)
	}
	return nil
}

func (s *Service) wasReadable(repository, key string) bool {
	isLive, _ := s.readableKeys.Get(repository)
	return isLive[key]
}
