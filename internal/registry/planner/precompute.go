package planner

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	typicalBundleMemory = 300 << 20
	// maxConcurrentBundleCount keeps the jobs of several plans well below the length of a queue.
	maxConcurrentBundleCount = 48
	// A short plan has at most maxShortPlanRoundCount bundles for each concurrent job.
	maxShortPlanRoundCount = 4
	// minEarlyWorkSize is the capacity of a bundle of several files.
	minEarlyWorkSize = 16 << 20
	// maxEventBatchLength limits the tag updates that wait for one call of precomputeTags. Later ones wait in their subscription.
	maxEventBatchLength = 256
)

// StartPrecomputation encodes, after each tag update, the plans from the tag's previous version and from the
// histories of sites. Every node does this, so that no failure prevents it, and each job still runs on one node.
func (s *Service) StartPrecomputation(listSiteVersions ListSiteVersionsFunc, listOffers ListOffersFunc) {
	s.precomputation.listSiteVersions, s.precomputation.listOffers = listSiteVersions, listOffers
	waitForTagUpdate := s.config.Metadata.Tags.SubscribeToTags()
	var firstPulls sync.Map
	events := make(chan protocol.TagEvent, maxEventBatchLength)
	s.tasks.startTask(func(ctx context.Context) { s.precomputeFirstPulls(ctx, &firstPulls) })
	s.tasks.startTask(func(ctx context.Context) {
		for {
			event, err := waitForTagUpdate(ctx)
			if err != nil {
				return
			}
			if protocol.IsSiteData(event.Repository) { // One site needs the plan, and requests it at once.
				continue
			}
			if errors.Is(s.config.Metadata.Backups.CheckConfirmed(ctx), metadata.ErrUnconfirmed) { // A restore writes every tag, and releases none.
				continue
			}
			s.updates.recordUpdate()
			firstPulls.Store(event.Repository, protocol.Reference{Repository: event.Repository, Digest: event.Version})
			select {
			case events <- event:
			case <-ctx.Done():
			}
		}
	})
	s.tasks.startTask(func(ctx context.Context) {
		for ctx.Err() == nil { // The sending task may never start, so its end is no signal.
			select {
			case event := <-events:
				s.precomputeTags(ctx, takeLatestEvents(event, events))
			case <-ctx.Done():
			}
		}
	})
}

// takeLatestEvents returns the latest event of each tag among first and those that are queued, in their order.
func takeLatestEvents(first protocol.TagEvent, queue <-chan protocol.TagEvent) []protocol.TagEvent {
	events := []protocol.TagEvent{first}
	for range len(queue) {
		next := <-queue
		events = append(slices.DeleteFunc(events, func(event protocol.TagEvent) bool { return event.Reference() == next.Reference() }), next)
	}
	return events
}

func (s *Service) logPrecomputation(ctx context.Context, reference protocol.Reference, err error) {
	if err != nil && ctx.Err() == nil && !protocol.HasCode(err, protocol.CodeNotFound) {
		s.config.Logger.Warn("precompute plans", "reference", reference, "error", err)
	}
}

// precomputeTags shares the work for events. A release may move dozens of tags to one version, and each listing of histories
// visits all sessions of all nodes.
func (s *Service) precomputeTags(ctx context.Context, events []protocol.TagEvent) {
	batch := eventBatch{histories: map[string][]history{}, isCovered: map[protocol.Reference]bool{}}
	for _, event := range events {
		s.logPrecomputation(ctx, event.Reference(), s.precomputeTag(ctx, event, batch))
		s.recordMove(ctx, event)
	}
}

// eventBatch has the histories of each repository, and the versions whose plans from those have been started.
type eventBatch struct {
	histories map[string][]history
	isCovered map[protocol.Reference]bool
}

// precomputeTag covers the tag's version, and the candidate and the pins of its rollout.
func (s *Service) precomputeTag(ctx context.Context, event protocol.TagEvent, batch eventBatch) (err error) {
	histories, found := batch.histories[event.Repository]
	if !found {
		if histories, err = s.precomputation.listHistories(ctx, event.Repository); err != nil {
			return err
		}
		batch.histories[event.Repository] = histories
	}
	previous, err := s.config.Metadata.Tags.GetPreviousVersion(ctx, event.TagRecord)
	if err != nil {
		return err
	}
	for _, target := range event.ListVersions() {
		base := protocol.Reference{Repository: event.Repository, Digest: event.Version}
		if target == base {
			base.Digest = previous
		}
		version, err := s.resolveVersion(ctx, target)
		if err != nil {
			return err
		}
		if !batch.isCovered[target] {
			batch.isCovered[target] = true
			s.logPrecomputation(ctx, target, s.precomputeCommonPlans(ctx, version, histories))
			s.startRarePlans(target, version, histories)
		}
		s.logPrecomputation(ctx, target, s.precomputeFromBase(ctx, version, base))
	}
	return nil
}

// precomputeFromBase computes the plans for a site that holds only base, unless that is zero. No known site may need them,
// so callers compute those of histories first.
func (s *Service) precomputeFromBase(ctx context.Context, version *manifest.Version, base protocol.Reference) error {
	if base.Digest.IsZero() {
		return nil
	}
	return s.precomputeCommonPlans(ctx, version, []history{{versions: []protocol.Reference{base}}})
}

// precomputeCommonPlans computes the first distinct plans of histories. Their bundles start in the order of the plans, so that the most
// frequent is ready first, and the next plan is built meanwhile. It continues after a failure that may concern only one site's
// bases, and returns the first.
func (s *Service) precomputeCommonPlans(ctx context.Context, version *manifest.Version, histories []history) error {
	var planning, encoding errgroup.Group
	plans := make(chan *storedPlan)
	planning.Go(func() (err error) {
		defer close(plans)
		defer bundle.RecoverPanic(&err)
		return s.buildCommonPlans(ctx, version, histories, plans)
	})

	concurrency, isStarted := s.countConcurrentBundles(ctx), map[object.Digest]bool{}
	encoding.SetLimit(concurrency)
	for stored := range plans {
		for bundleJob := range s.listBundleJobs(stored, concurrency, true) {
			if !isStarted[bundleJob.Key] && ctx.Err() == nil {
				isStarted[bundleJob.Key] = true
				encoding.Go(func() error {
					_, err := s.findOrAssign(ctx, bundleJob)
					return err
				})
			}
		}
	}
	return cmp.Or(planning.Wait(), encoding.Wait())
}

func (s *Service) buildCommonPlans(ctx context.Context, version *manifest.Version, histories []history, plans chan<- *storedPlan) (firstErr error) {
	for _, platform := range version.ListImages() {
		planCount := 0
		for planJob, err := range s.listPlanJobs(ctx, version, platform, histories[:min(len(histories), maxCommonHistoryCount)]) {
			var stored *storedPlan
			if err == nil {
				// findOrAssign bypasses the shared load of getArtifact, which must send a client's job with its priority.
				_, stored, err = s.computePlan(ctx, planJob, s.findOrAssign)
			}
			if err == nil {
				plans <- stored
			}
			if firstErr = cmp.Or(firstErr, err); ctx.Err() != nil {
				return firstErr
			}
			if planCount++; planCount == maxCommonPlanCount {
				break
			}
		}
	}
	return firstErr
}

// listPlanJobs yields the distinct jobs, with IsPrecomputed, for the plans from histories to platform.
func (s *Service) listPlanJobs(ctx context.Context, version *manifest.Version, platform manifest.PlatformManifest, histories []history) iter.Seq2[job, error] {
	return func(yield func(job, error) bool) {
		isListed := map[object.Digest]bool{}
		for _, current := range histories {
			request := s.predictRequest(ctx, current, version, platform)
			if len(request.Bases) == 0 || slices.Contains(request.Bases, platform.Manifest) {
				continue
			}
			planJob, err := s.newPlanJob(ctx, request)
			planJob.IsPrecomputed = true
			if err == nil && isListed[planJob.Key] {
				continue
			}
			if isListed[planJob.Key] = true; !yield(planJob, err) {
				return
			}
		}
	}
}

// predictRequest returns the request for platform, an image of version, from a site with held. It has no bases if none is expected.
func (s *Service) predictRequest(ctx context.Context, held history, version *manifest.Version, platform manifest.PlatformManifest) protocol.PlanRequest {
	if held.offer == nil {
		return newPlanRequest(platform.Manifest, s.listManifests(ctx, held.versions, platform.Platform))
	}
	isSelected := slices.ContainsFunc(held.offer.Platforms, func(name string) bool {
		root, err := version.SelectPlatform(name)
		return err == nil && root == platform.Manifest
	})
	if !isSelected || !slices.Contains(held.offer.Codecs, uint8(bundle.CodecZstd)) {
		return protocol.PlanRequest{}
	}
	// A site with unknown bases gets other plans, but those share most bundles with this one.
	unknown, err := s.config.Visibility.FindUnknownManifests(ctx, held.offer.Bases...)
	if err != nil {
		return protocol.PlanRequest{}
	}
	bases := slices.DeleteFunc(slices.Clone(held.offer.Bases), func(base object.Digest) bool { return slices.Contains(unknown, base) })
	return protocol.PlanRequest{Manifest: platform.Manifest, Bases: bases, Codecs: held.offer.Codecs}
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

// countConcurrentBundles returns the number of one plan's jobs that fills the workers of all nodes, if they are like this one.
func (s *Service) countConcurrentBundles(ctx context.Context) int {
	nodes, _ := s.config.Metadata.Nodes.ListNodes(ctx) // The jobs report the error.
	nodeCapacity := min(s.workers.workerCount, int(s.workers.memoryBudget/typicalBundleMemory))
	return min(max(len(nodes.ListCoreNodes())*nodeCapacity, encodeAheadCount), maxConcurrentBundleCount)
}

// orderParts returns the part indexes of bundles in the order in which their jobs start.
func orderParts(bundles []bundle.Spec, concurrency int) []int {
	early := listEarlyParts(bundles, concurrency)
	indexes := slices.Clone(early)
	for index := 1; index <= len(bundles); index++ {
		if !slices.Contains(early, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listEarlyParts returns the part indexes of the bundles that start before their turn. A short plan is ready when its slowest bundle
// is, so its largest deltas take up to a third of the first concurrency jobs. A long one must stay ahead of the uplink.
func listEarlyParts(bundles []bundle.Spec, concurrency int) (early []int) {
	if len(bundles) > maxShortPlanRoundCount*concurrency {
		return nil
	}
	for index, spec := range bundles {
		if spec.WorkSize > minEarlyWorkSize && spec.Items[0].HasBase() {
			early = append(early, index+1)
		}
	}
	slices.SortStableFunc(early, func(left, right int) int { return cmp.Compare(bundles[right-1].WorkSize, bundles[left-1].WorkSize) })
	return early[:min(len(early), concurrency/3)]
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
	concurrency := s.countConcurrentBundles(ctx)
	group.SetLimit(concurrency)
	for bundleJob := range s.listBundleJobs(stored, concurrency, planJob.IsPrecomputed) {
		group.Go(func() (err error) {
			parts[bundleJob.Index], err = compute(ctx, bundleJob)
			return err
		})
	}
	return stored, parts, group.Wait()
}

// listBundleJobs yields the jobs of stored in the order of orderParts. With isPrecomputed, it starts the deferred bundles in the
// background instead of yielding them.
func (s *Service) listBundleJobs(stored *storedPlan, concurrency int, isPrecomputed bool) iter.Seq[job] {
	return func(yield func(job) bool) {
		for _, index := range orderParts(stored.Bundles, concurrency) {
			bundleJob := stored.newBundleJob(index)
			if bundleJob.IsPrecomputed = isPrecomputed; isPrecomputed && stored.Bundles[index-1].IsDeferred() {
				s.startDeferredBundles(stored, 0)
			} else if !yield(bundleJob) {
				return
			}
		}
	}
}
