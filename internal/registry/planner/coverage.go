package planner

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// The plans of the most frequent histories are common, and come first.
// Rare plans follow in the background until coveredSitePercent of the sites have theirs. See journal/precomputation.md.
const (
	// maxCommonPlanCount limits the common plans for one platform, which are among those of maxCommonHistoryCount histories.
	maxCommonPlanCount    = 8
	maxCommonHistoryCount = 32

	coveredSitePercent = 99
	maxHistoryCount    = 4096
	// maxCoveredVersionCount is the number of the most recently tagged versions whose rare plans are computed.
	maxCoveredVersionCount = 4
	// maxRareJobCount is the number of rare jobs that one node requests at a time. It fills the workers of several nodes.
	maxRareJobCount = 48
	// A rare bundle with more input than maxUnpreemptedSize could keep a worker from an update for over a second.
	maxUnpreemptedSize = 4 << 20
	// maxUploadCount limits the concurrent calls of PrecomputeUpload, and those of CompareUpload.
	maxUploadCount = 2
)

// ListSiteVersionsFunc returns the versions that each site reports, except for the sites in isExcluded.
type ListSiteVersionsFunc func(ctx context.Context, isExcluded map[string]bool) ([][]protocol.Reference, error)

// ListOffersFunc returns the standing offers of the connected sites that follow a tag of repository.
type ListOffersFunc func(ctx context.Context, repository string) ([]protocol.OfferGroup, error)

// history is the images that siteCount sites hold. Exactly one of offer and versions is set. An offer has the bases of the sites'
// next request, whereas the versions that they report lack the earlier images that robots retain.
type history struct {
	offer     *protocol.OfferGroup
	versions  []protocol.Reference
	siteCount int
}

// precomputation is the state of StartPrecomputation.
type precomputation struct {
	listSiteVersions                        ListSiteVersionsFunc
	listOffers                              ListOffersFunc
	uploadSlots, comparisonSlots, rareSlots *semaphore.Weighted
	// runs has the latest computation of each version's rare plans. Only the loop over tag updates uses it.
	runs *simplelru.LRU[protocol.Reference, coverageRun]
}

// coverageRun is the computation of one version's rare plans. ctx ends with it.
type coverageRun struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newPrecomputation() *precomputation {
	runs, _ := simplelru.NewLRU(maxCoveredVersionCount, func(_ protocol.Reference, run coverageRun) { run.cancel() }) // Only a count below 1 is an error.
	return &precomputation{
		uploadSlots: semaphore.NewWeighted(maxUploadCount), comparisonSlots: semaphore.NewWeighted(maxUploadCount),
		rareSlots: semaphore.NewWeighted(maxRareJobCount), runs: runs,
	}
}

// listHistories uses the reports only of sites without an offer.
func (p *precomputation) listHistories(ctx context.Context, repository string) ([]history, error) {
	offers, err := p.listOffers(ctx, repository)
	if err != nil {
		return nil, err
	}
	var histories []history
	hasOffer := map[string]bool{}
	for index, offer := range offers {
		histories = append(histories, history{offer: &offers[index], siteCount: len(offer.Sites)})
		for _, site := range offer.Sites {
			hasOffer[site] = true
		}
	}
	sites, err := p.listSiteVersions(ctx, hasOffer)
	return rankHistories(append(histories, groupReports(sites, repository)...)), err
}

// groupReports returns the distinct histories of the sites that use repository, in the same order on every node.
func groupReports(sites [][]protocol.Reference, repository string) (histories []history) {
	groups := map[string]history{}
	for _, versions := range sites {
		if slices.ContainsFunc(versions, func(version protocol.Reference) bool { return version.Repository == repository }) {
			versions = slices.DeleteFunc(slices.Clone(versions), isSiteDataVersion) // It would make every history distinct.
			versions = slices.Compact(slices.SortedFunc(slices.Values(versions), func(left, right protocol.Reference) int { return left.Digest.Compare(right.Digest) }))
			key := string(protocol.Marshal(versions))
			groups[key] = history{versions: versions, siteCount: groups[key].siteCount + 1}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		histories = append(histories, groups[key])
	}
	return histories
}

// rankHistories sorts histories, the most frequent first, and returns those of coveredSitePercent of the sites.
func rankHistories(histories []history) (ranked []history) {
	slices.SortStableFunc(histories, func(left, right history) int { return cmp.Compare(right.siteCount, left.siteCount) })
	var coveredCount, totalCount int
	for _, current := range histories {
		totalCount += current.siteCount
	}
	for _, current := range histories[:min(len(histories), maxHistoryCount)] {
		if len(ranked) >= maxCommonPlanCount && 100*coveredCount >= coveredSitePercent*totalCount {
			break
		}
		ranked, coveredCount = append(ranked, current), coveredCount+current.siteCount
	}
	return ranked
}

// startRarePlans computes the plans from histories to target in the background, unless this node is doing so.
func (s *Service) startRarePlans(target protocol.Reference, version *manifest.Version, histories []history) {
	if len(histories) <= maxCommonPlanCount { // They are all common.
		return
	}
	if run, found := s.precomputation.runs.Get(target); found && run.ctx.Err() == nil {
		return
	}
	ctx, cancel := context.WithCancel(s.tasks.lifetime)
	s.precomputation.runs.Add(target, coverageRun{ctx, cancel})
	s.tasks.startTask(func(context.Context) {
		defer cancel()
		s.logPrecomputation(ctx, target, s.computeRarePlans(ctx, version, histories))
	})
}

// computeRarePlans continues after a failure, which may concern only one base, and returns the first.
func (s *Service) computeRarePlans(ctx context.Context, version *manifest.Version, histories []history) error {
	var group errgroup.Group
	group.SetLimit(maxRareJobCount)
	for _, platform := range version.ListImages() {
		for planJob, err := range s.listPlanJobs(ctx, version, platform, histories) {
			if ctx.Err() != nil {
				break
			}
			group.Go(func() error {
				if err != nil {
					return err
				}
				return s.computeRarePlan(ctx, planJob)
			})
		}
	}
	return group.Wait()
}

// computeRarePlan gives deferred bundles only their quick encoding. The best one starts when a site requests the plan.
func (s *Service) computeRarePlan(ctx context.Context, planJob job) error {
	if err := s.computeRareJob(ctx, planJob); err != nil {
		return err
	}
	_, stored, err := s.computePlan(ctx, planJob, s.findOrAssign)
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(encodeAheadCount)
	for index, spec := range stored.Bundles {
		bundleJob := stored.newBundleJob(index + 1)
		if spec.IsDeferred() {
			if best, err := s.artifactTable.Get(ctx, bundleJob.Key.Hex()); err == nil && best.Exists() {
				continue
			}
			bundleJob = stored.newQuickJob(index + 1)
		}
		bundleJob.IsDeferred = spec.MeasureInput() > maxUnpreemptedSize
		group.Go(func() error { return s.computeRareJob(ctx, bundleJob) })
	}
	return group.Wait()
}

func (s *Service) computeRareJob(ctx context.Context, rareJob job) error {
	rareJob.IsPrecomputed, rareJob.IsRare = true, true
	return s.computeInBackground(ctx, rareJob, s.precomputation.rareSlots, context.Cause)
}
