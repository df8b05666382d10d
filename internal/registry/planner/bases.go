package planner

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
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

		lost, err := s.selectLostObjects(ctx, object.ListDigests(base.Objects()))
		if err != nil {
			return err
		}
		for _, digest := range lost {
			isLost[digest] = true
		}
	}
	return nil
}

// selectLostObjects returns those of digests that are in no live pack, and cannot be read from another either.
func (s *Service) selectLostObjects(ctx context.Context, digests []object.Digest) (lost []object.Digest, err error) {
	missing, err := s.config.Packs.FindMissing(ctx, digests)
	if err != nil {
		return nil, err
	}
	for _, digest := range missing {
		if err := s.config.Packs.VerifyObject(ctx, digest); packstore.IsDataLoss(err) {
			lost = append(lost, digest)
		} else if err != nil {
			return nil, err
		}
	}
	return lost, nil
}

// requireTargets fails with object.ErrNotFound if a file that bundles yield is lost, as after the collection of an interrupted
// push. The search for bases has then found none for it, and the repeated push would get that larger plan.
func (s *Service) requireTargets(ctx context.Context, bundles []bundle.Spec) error {
	var targets []object.Digest
	for _, spec := range bundles {
		for _, item := range spec.Items {
			targets = append(targets, item.Target.Digest)
		}
	}
	if len(targets) == 0 {
		return nil
	}
	lost, err := s.selectLostObjects(ctx, slices.Compact(targets))
	if len(lost) > 0 {
		return fmt.Errorf("file %s: %w", lost[0], object.ErrNotFound)
	}
	return err
}
