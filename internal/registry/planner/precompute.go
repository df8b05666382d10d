package planner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxPrecomputedPlanCount limits the plans for one platform of one tag update.
	maxPrecomputedPlanCount = 8
	// maxExaminedHistoryCount limits the distinct sets of versions that are compared with a tag's new version.
	maxExaminedHistoryCount = 32
)

// StartPrecomputation encodes, after each tag update, the plans from the tag's previous version and from the
// versions that sites hold. listSiteVersions returns the latter for each site. Every node does this, so that
// no failure prevents it, and each job still runs on one node.
func (s *Service) StartPrecomputation(listSiteVersions func(context.Context) ([][]protocol.Reference, error)) {
	waitForTagUpdate := s.config.Metadata.Tags.SubscribeToTags()
	var firstPulls sync.Map
	go s.tasks.runTask(func(ctx context.Context) (any, error) { //nolint:errcheck // It ends only with the service.
		s.precomputeFirstPulls(ctx, &firstPulls)
		return nil, ctx.Err()
	})
	go s.tasks.runTask(func(ctx context.Context) (any, error) { //nolint:errcheck // It ends only with the service.
		for {
			event, err := waitForTagUpdate(ctx)
			if err != nil {
				return nil, err
			}
			s.updates.recordUpdate()
			firstPulls.Store(event.Repository, protocol.Reference{Repository: event.Repository, Digest: event.Version})
			if err := s.precomputeTag(ctx, event, listSiteVersions); err != nil && ctx.Err() == nil && !protocol.HasCode(err, protocol.CodeNotFound) {
				s.config.Logger.Warn("precompute plans", "reference", event.Reference(), "error", err)
			}
			s.recordMove(ctx, event)
		}
	})
}

// precomputeTag covers the tag's version, and the candidate and the pins of its rollout.
func (s *Service) precomputeTag(ctx context.Context, event protocol.TagEvent, listSiteVersions func(context.Context) ([][]protocol.Reference, error)) error {
	sites, err := listSiteVersions(ctx)
	if err != nil {
		return err
	}
	previous, err := s.config.Metadata.Tags.GetPreviousVersion(ctx, event.TagRecord)
	if err != nil {
		return err
	}
	for _, target := range event.ListVersions() {
		histories, base := rankHistories(sites, event.Repository), protocol.Reference{Repository: event.Repository, Digest: event.Version}
		if target == base {
			base.Digest = previous
		}
		if !base.Digest.IsZero() {
			histories = slices.Insert(histories, min(len(histories), 1), []protocol.Reference{base})
		}
		if err := s.precomputeVersion(ctx, target, histories); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) precomputeVersion(ctx context.Context, target protocol.Reference, histories [][]protocol.Reference) error {
	version, err := s.resolveVersion(ctx, target)
	if err != nil {
		return err
	}
	for _, platform := range version.Platforms {
		if err := s.precomputePlatform(ctx, platform, histories); err != nil {
			return err
		}
	}
	return nil
}

// rankHistories returns the distinct version lists of the sites that use repository, the most frequent first.
func rankHistories(sites [][]protocol.Reference, repository string) (ranked [][]protocol.Reference) {
	histories, siteCounts := map[string][]protocol.Reference{}, map[string]int{}
	for _, versions := range sites {
		if slices.ContainsFunc(versions, func(version protocol.Reference) bool { return version.Repository == repository }) {
			versions = slices.Compact(slices.SortedFunc(slices.Values(versions), func(left, right protocol.Reference) int { return left.Digest.Compare(right.Digest) }))
			key := string(protocol.Marshal(versions))
			histories[key] = versions
			siteCounts[key]++
		}
	}
	keys := slices.SortedFunc(maps.Keys(histories), func(left, right string) int {
		return cmp.Or(cmp.Compare(siteCounts[right], siteCounts[left]), cmp.Compare(left, right))
	})
	for _, key := range keys[:min(len(keys), maxExaminedHistoryCount)] {
		ranked = append(ranked, histories[key])
	}
	return ranked
}

func (s *Service) precomputePlatform(ctx context.Context, platform manifest.PlatformManifest, histories [][]protocol.Reference) error {
	isComputed := map[object.Digest]bool{}
	for _, history := range histories {
		bases := s.listManifests(ctx, history, platform.Platform)
		if len(bases) == 0 || slices.Contains(bases, platform.Manifest) {
			continue
		}
		planJob, err := s.newPlanJob(ctx, newPlanRequest(platform.Manifest, bases))
		if err != nil {
			return err
		}
		if planJob.IsPrecomputed = true; !isComputed[planJob.Key] {
			// findOrAssign bypasses the shared load of getArtifact, which must send a client's job with its priority.
			if _, _, err := s.computeAllParts(ctx, planJob, s.findOrAssign); err != nil {
				return err
			}
		}
		if isComputed[planJob.Key] = true; len(isComputed) == maxPrecomputedPlanCount {
			break
		}
	}
	return nil
}

// listManifests returns the manifests for platform of those versions that resolve.
func (s *Service) listManifests(ctx context.Context, versions []protocol.Reference, platform string) (roots []object.Digest) {
	for _, reference := range versions[:min(len(versions), protocol.MaxPlanBases)] {
		if version, err := s.resolveVersion(ctx, reference); err == nil {
			if root, err := version.SelectPlatform(platform); err == nil {
				roots = append(roots, root)
			}
		}
	}
	return roots
}

// newPlanRequest returns the request of a site whose agents have this build's codecs.
func newPlanRequest(target object.Digest, bases []object.Digest) protocol.PlanRequest {
	return protocol.PlanRequest{Manifest: target, Bases: bases, Codecs: protocol.ListCodecIDs(bundle.SupportedCodecs())}
}

// computePlan returns the artifact and the plan of planJob.
func (s *Service) computePlan(ctx context.Context, planJob job, compute func(context.Context, job) (artifact, error)) (artifact, *storedPlan, error) {
	result, err := compute(ctx, planJob)
	if err != nil {
		return result, nil, err
	}
	stored, err := s.loadPlan(ctx, result.Plan)
	return result, stored, err
}

// computeAllParts returns the plan of planJob and the artifact of each of its parts. If no client waits for them, it
// leaves the deferred bundles to the background.
func (s *Service) computeAllParts(ctx context.Context, planJob job, compute func(context.Context, job) (artifact, error)) (*storedPlan, []artifact, error) {
	result, stored, err := s.computePlan(ctx, planJob, compute)
	if err != nil {
		return nil, nil, err
	}
	parts := make([]artifact, stored.Plan.PartCount)
	parts[0] = result
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(encodeAheadCount)
	for index := 1; index < len(parts); index++ {
		if planJob.IsPrecomputed && stored.Bundles[index-1].IsDeferred() {
			s.startDeferredBundles(stored, 0)
			continue
		}
		group.Go(func() (err error) {
			bundleJob := stored.newBundleJob(index)
			bundleJob.IsPrecomputed = planJob.IsPrecomputed
			parts[index], err = compute(ctx, bundleJob)
			return err
		})
	}
	return stored, parts, group.Wait()
}
