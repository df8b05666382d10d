package distribution

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// readableRepositoryCount limits Service.readableKeys.
const readableRepositoryCount = 16

// authorizeRecord hides the blobs and manifests of other repositories from a token that is limited to some. Digests are
// not secret: build logs and SBOMs have them. The token must allow repository.
func (s *Service) authorizeRecord(ctx context.Context, repository, key string, value record) error {
	caller := access.GetPrincipal(ctx)
	if !caller.IsLimited() || slices.ContainsFunc(value.PushedTo, caller.Repositories.Allows) || s.wasReadable(repository, key) {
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

// getVisibleRecord is getRecord for a key that a client has named in repository.
func (s *Service) getVisibleRecord(ctx context.Context, repository, key string) (metadata.Record[record], error) {
	stored, err := s.getRecord(ctx, key)
	if err == nil {
		err = s.authorizeRecord(ctx, repository, key, stored.Value)
	}
	return stored, err
}

func (s *Service) wasReadable(repository, key string) bool {
	isLive, _ := s.readableKeys.Get(repository)
	return isLive[key]
}
