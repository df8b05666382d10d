package planner

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// maxPlanAttempts limits how often a plan is built while collections remove its bases.
const maxPlanAttempts = 4

var errBaseLost = protocol.Errorf(protocol.CodeUnavailable, "an object that the plan needs is no longer stored")

// rescueBases copies bases out of condemned packs, or fails with errBaseLost.
func (s *Service) rescueBases(ctx context.Context, bases []object.Digest) error {
	lost, err := s.config.Packs.RepackWithChunks(ctx, bases)
	if err == nil && len(lost) > 0 {
		return errBaseLost
	}
	return err
}

// findLostObjects adds to isLost the files of the manifests roots that can no longer be read completely. A collection
// frees whole packs, so it often leaves the pages of a deleted version but not all its files.
func (s *Service) findLostObjects(ctx context.Context, roots []object.Digest, isLost map[object.Digest]bool) error {
	for _, root := range roots {
		base, err := s.loadManifest(ctx, root)
		if errors.Is(err, object.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}

		missing, err := s.config.Packs.FindMissing(ctx, object.ListDigests(base.Objects()))
		if err != nil {
			return err
		}
		for _, digest := range missing {
			if err := s.config.Packs.VerifyObject(ctx, digest); packstore.IsDataLoss(err) {
				isLost[digest] = true
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
