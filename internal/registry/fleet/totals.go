package fleet

// Running totals. A node keeps the summary of each site and their sums, and describes a site again only after one of its inputs
// has changed. Nothing is computed until somebody asks.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// tagTotals has the counts of each tag with a follower.
type tagTotals map[protocol.Reference]protocol.TagCounts

// addSite adds the counts of site if factor is 1, and subtracts them if it is -1.
func (t tagTotals) addSite(site *siteSummary, factor int) {
	for index := range site.Progress {
		tag := site.Progress[index].Tag
		counts := t[tag]
		counts.AddCounts(site.Progress[index].TagCounts, factor)
		if t[tag] = counts; counts.FollowerCount == 0 {
			delete(t, tag)
		}
	}
}

// fleetSummary is immutable. Its totals are the sums of its sites, which are sorted by name, and assessed by the tags of assessor.
type fleetSummary struct {
	sites    []*siteSummary
	totals   tagTotals
	assessor *tagAssessor
	// isPartial is set if sites may lack some robots of the fleet.
	isPartial bool
}

func findSite(sites []*siteSummary, name string) (index int, found bool) {
	return slices.BinarySearchFunc(sites, name, func(site *siteSummary, name string) int { return cmp.Compare(site.name, name) })
}

func (f fleetSummary) selectSites(names []string) (fleetSummary, error) {
	selected := fleetSummary{totals: tagTotals{}, assessor: f.assessor, isPartial: true}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		index, found := findSite(f.sites, name)
		if !found {
			return selected, newSiteNotFoundError(name)
		}
		selected.sites = append(selected.sites, f.sites[index])
		selected.totals.addSite(f.sites[index], 1)
	}
	return selected, nil
}

// replaceSites returns f with later summaries of the sites from index start on.
func (f fleetSummary) replaceSites(start int, summaries []*siteSummary) fleetSummary {
	f.sites, f.totals = slices.Clone(f.sites), maps.Clone(f.totals)
	for offset, summary := range summaries {
		f.replaceSite(start+offset, summary)
	}
	return f
}

// replaceSite modifies the slice and the map of f, which must be its own.
func (f fleetSummary) replaceSite(index int, summary *siteSummary) {
	f.totals.addSite(f.sites[index], -1)
	f.totals.addSite(summary, 1)
	f.sites[index] = summary
}

func (f fleetSummary) describeTag(tag protocol.Reference) protocol.TagStatus {
	assessed := f.assessor.getTag(tag)
	status := assessed.TagStatus
	status.TagCounts = f.totals[tag]
	if unlistedCount := len(assessed.failures) - status.FailedCount; unlistedCount > 0 && !f.isPartial { // They were removed, or follow other tags.
		status.FailedCount += unlistedCount
		status.UncountedFailureCount += unlistedCount
		status.FailedFollowerCount += unlistedCount
	}
	return status
}

// listTags returns the tags with the most followers first.
func (f fleetSummary) listTags() (tags []protocol.TagStatus) {
	for _, tag := range f.totals.selectListedTags() {
		tags = append(tags, f.describeTag(tag))
	}
	slices.SortFunc(tags, func(left, right protocol.TagStatus) int {
		return cmp.Or(right.FollowerCount-left.FollowerCount, cmp.Compare(left.Tag.String(), right.Tag.String()))
	})
	return tags
}

// siteChanges lists the inputs that have changed since a summary.
type siteChanges struct {
	sites map[string]bool
	// includesAll stands for every site, and includesNames for the list of sites.
	includesAll, includesNames bool
}

// summaryTable is safe for concurrent use.
type summaryTable struct {
	// changeMutex is taken by the observers of mirrors, so no mirror is called under it.
	changeMutex sync.Mutex
	changes     siteChanges

	// updateMutex guards latest. Each of its sites is current unless changes has it, or it follows a tag that has changed.
	updateMutex sync.Mutex
	latest      fleetSummary
}

func (t *summaryTable) recordChange(site string, includesNames bool) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	if t.changes.sites == nil {
		t.changes.sites = map[string]bool{}
	}
	t.changes.sites[site] = true
	t.changes.includesAll = t.changes.includesAll || site == ""
	t.changes.includesNames = t.changes.includesNames || includesNames
}

func (t *summaryTable) observeRecord(record kv.Record[siteRecord]) { t.recordChange(record.Key, false) }

// observeListing serves metadata.RobotStore.ObserveListings.
func (t *summaryTable) observeListing(site string) { t.recordChange(site, true) }

func (t *summaryTable) takeChanges() (changes siteChanges) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	changes, t.changes = t.changes, siteChanges{}
	return changes
}

// summarizeFleet returns the state at the call, or a later one. The caller checks the assessor's error after using it for further tags.
func (s *Service) summarizeFleet(ctx context.Context) (fleetSummary, error) {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err = errors.Join(err, s.store.Robots.SyncRobots(ctx), s.sites.mirror.Sync(ctx), s.failures.mirror.Sync(ctx), s.store.Tags.SyncTags(ctx)); err != nil {
		return fleetSummary{}, err
	}

	table := &s.summaries
	table.updateMutex.Lock()
	defer table.updateMutex.Unlock()
	if err := context.Cause(ctx); err != nil {
		return fleetSummary{}, err
	}
	// The result serves later callers too, so it must not be discarded when this one cancels.
	next := s.updateSummary(table.latest, table.takeChanges(), s.newAssessor(context.WithoutCancel(ctx), counterFloor))
	if err := next.assessor.getError(); err != nil {
		table.observeListing("")
		return fleetSummary{}, err
	}
	table.latest = next
	return next, nil
}

// updateSummary returns the successor of previous, which may be zero.
func (s *Service) updateSummary(previous fleetSummary, changes siteChanges, assessor *tagAssessor) fleetSummary {
	if previous.assessor == nil || previous.assessor.counterFloor != assessor.counterFloor || changes.includesAll {
		previous, changes.includesNames = fleetSummary{totals: tagTotals{}}, true
	}
	next := fleetSummary{sites: slices.Clone(previous.sites), totals: maps.Clone(previous.totals), assessor: assessor}
	if changes.includesNames {
		next.setSiteNames(s.store.Robots.ListSites())
	}

	changedTags, failedSites := map[protocol.Reference]bool{}, map[string]bool{}
	for tag := range previous.totals {
		before := previous.assessor.getTag(tag)
		if protocol.IsSiteData(tag.Repository) && before.Event.Rollout.Candidate.IsZero() && s.store.Tags.IsCachedRecord(before.Event.TagRecord) { // No cache holds the states of all sites.
			assessor.setTag(before)
			continue
		}
		after := assessor.getTag(tag)
		if before.IsMissing != after.IsMissing || before.Event.TagRecord != after.Event.TagRecord {
			changedTags[tag] = true
		}
		for key, failure := range after.failures {
			if before.failures[key] != failure {
				failedSites[protocol.GetScopeSite(failure.Scope)] = true
			}
		}
	}
	followsChangedTag := func(progress protocol.SiteProgress) bool { return changedTags[progress.Tag] }

	var outdated []*siteSummary
	var indexes []int
	for index, site := range next.sites {
		hasChangedTag := len(changedTags) > 0 && slices.ContainsFunc(site.Progress, followsChangedTag)
		if site.isVolatile || changes.sites[site.name] || failedSites[site.name] || hasChangedTag {
			outdated, indexes = append(outdated, site), append(indexes, index)
		}
	}
	summaries, _ := s.describeSites(outdated, assessor, false)
	for position, summary := range summaries {
		next.replaceSite(indexes[position], summary)
	}
	return next
}

// setSiteNames removes the sites that names lacks, and adds an empty, volatile summary for each new one.
func (f *fleetSummary) setSiteNames(names []string) {
	sites := make([]*siteSummary, len(names))
	for _, site := range f.sites {
		if index, found := slices.BinarySearch(names, site.name); found {
			sites[index] = site
		} else {
			f.totals.addSite(site, -1)
		}
	}
	for index, site := range sites {
		if site == nil {
			sites[index] = &siteSummary{name: names[index], isVolatile: true}
		}
	}
	f.sites = sites
}
