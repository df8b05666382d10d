package planner

import (
	"context"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/recipe"
)

// firstPullDelay is the time without updates after which a node models a first pull that no site has requested. It lets
// the sites of a release go first, and skips builds that are soon replaced.
const firstPullDelay = 2 * time.Minute

// precomputeFirstPulls prepares, for new sites, the version that pending maps each repository to. Consecutive versions
// share most bundles, so only the first costs much.
func (s *Service) precomputeFirstPulls(ctx context.Context, pending *sync.Map) {
	for notify.Sleep(ctx, updateDuration) == nil && s.waitForFirstPullDelay(ctx) == nil {
		for repository, version := range pending.Range {
			pending.CompareAndDelete(repository, version)
			reference, _ := version.(protocol.Reference)
			s.logPrecomputation(ctx, reference, s.precomputeFirstPull(ctx, reference))
		}
	}
}

func (s *Service) waitForFirstPullDelay(ctx context.Context) error {
	return s.updates.waitUntilIdle(ctx, firstPullDelay)
}

func (s *Service) precomputeFirstPull(ctx context.Context, reference protocol.Reference) error {
	version, err := s.resolveVersion(ctx, reference)
	if err != nil {
		return err
	}

	for _, platform := range version.ListImages() {
		image, err := s.loadManifest(ctx, platform.Manifest)
		if err != nil {
			return err
		}
		if image.TotalSize() <= recipe.MaxModelledFirstPullSize {
			continue
		}

		planJob, err := s.newPlanJob(ctx, newPlanRequest(platform.Manifest, nil))
		if planJob.IsPrecomputed = true; err != nil {
			return err
		}
		_, stored, err := s.computePlan(ctx, planJob, s.findOrAssign)
		if err != nil {
			return err
		}
		s.encodeDeferredBundles(ctx, stored, 0, s.waitForFirstPullDelay)
	}
	return nil
}
