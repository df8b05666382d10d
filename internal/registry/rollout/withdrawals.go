package rollout

import (
	"cmp"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// This file decides what a change withdraws.
//
// A site's versions are ordered by when the tag first named them or the site first got them. A withdrawn candidate or pin
// loses its rank at the site, and between two versions of the tag, the tag's order applies. A move to an earlier version
// withdraws those that it passes, unless it is to a candidate. Completing a rollout is the same move as "tag set".
// A rollback, and the return from a candidate to the tag's
// version, withdraw the site's previous version in any case. A rollback undoes one move, so it passes no other version of
// the tag. An unpin to a candidate does not withdraw the tag's version, which is that candidate's fallback.
//
// A site can get a version of the tag again: as a candidate, or by a pin after the tag has withdrawn it. That adds a second
// rank, which does not reorder the site's versions. A move back passes it, unless the tag's order puts the version before the
// move's target and the tag has not withdrawn it: such a version remains a fallback.

// siteRanks has the versions that a site got apart from the tag, oldest first. It is immutable, and nil is empty.
type siteRanks []siteRank

type siteRank struct {
	version VersionIndex
	// namedCount is the number of versions that the tag had named before.
	namedCount int
	// isRepeated is set if version was one of them.
	isRepeated bool
}

func (r *siteRanks) listRanks() []siteRank {
	if r == nil {
		return nil
	}
	return *r
}

// findFirstRank returns the index of the rank of version that is not repeated, or -1.
func findFirstRank(ranks []siteRank, version VersionIndex) int {
	return slices.IndexFunc(ranks, func(rank siteRank) bool { return rank.version == version && !rank.isRepeated })
}

type rankExtension struct {
	ranks   *siteRanks
	version VersionIndex
}

// extendRanks ranks a candidate that ends at the site without becoming the tag's version, and then a new pin.
func (t *transition) extendRanks(ranks *siteRanks, site siteTransition) *siteRanks {
	if site.before.source == sourceCandidate && site.changesVersion() {
		ranks = t.appendRank(ranks, site.before.version)
	}
	pinned := &t.state.versions[site.after.version]
	isReleasedByTag := pinned.rank != 0 && !pinned.isWithdrawn
	if site.after.source == sourcePin && site.changesPin() && !isReleasedByTag {
		ranks = t.appendRank(ranks, site.after.version)
	}
	return ranks
}

func (t *transition) appendRank(ranks *siteRanks, version VersionIndex) *siteRanks {
	added := siteRank{version: version, namedCount: len(t.state.namedVersions), isRepeated: t.state.versions[version].rank != 0}
	if !added.isRepeated && findFirstRank(ranks.listRanks(), version) >= 0 {
		return ranks
	}
	key := rankExtension{ranks, version}
	if t.extendedRanks[key] == nil {
		isReplaced := func(rank siteRank) bool { return rank.version == version && rank.isRepeated }
		t.extendedRanks[key] = new(siteRanks(append(slices.DeleteFunc(slices.Clone(ranks.listRanks()), isReplaced), added)))
	}
	return t.extendedRanks[key]
}

// removeRanks removes the ranks of withdrawn at sites, except that of a site's own version.
func (s *State) removeRanks(sites IndexSet[SiteIndex], withdrawn IndexSet[VersionIndex]) {
	remainingRanks := map[rankExtension]*siteRanks{}
	for site := range sites.listIndexes() {
		key := rankExtension{s.getSite(site).ranks, s.getAssignment(site).version}
		if key.ranks == nil {
			continue
		}
		remaining, found := remainingRanks[key]
		if !found {
			isRemoved := func(rank siteRank) bool { return withdrawn.hasIndex(rank.version) && rank.version != key.version }
			if ranks := slices.DeleteFunc(slices.Clone(*key.ranks), isRemoved); len(ranks) > 0 {
				remaining = &ranks
			}
			remainingRanks[key] = remaining
		}
		s.updateSite(site).ranks = remaining
	}
}

// position orders the versions of a site. The tag's version of rank n has {n, 0}. Versions of the site alone follow it.
type position struct{ namedCount, siteRank int }

func (p position) isAfter(other position) bool {
	return cmp.Or(cmp.Compare(p.namedCount, other.namedCount), cmp.Compare(p.siteRank, other.siteRank)) > 0
}

func (s *State) findPosition(version VersionIndex, ranks []siteRank) (_ position, found bool) {
	if index := findFirstRank(ranks, version); index >= 0 {
		return position{ranks[index].namedCount, 1 + index}, true
	}
	return position{namedCount: s.versions[version].rank}, s.versions[version].rank != 0
}

// listWithdrawals returns Change.Withdrawals.
func (t *transition) listWithdrawals() (withdrawals []Withdrawal) {
	s, tagVersions := t.state, t.findWithdrawnVersions(t.describeSite(noSite), nil)
	if !tagVersions.IsZero() {
		withdrawals = append(withdrawals, Withdrawal{Versions: tagVersions})
	}

	sites := t.listAffectedSites()
	for site, state := range s.sites {
		if state.ranks != nil && t.movesTag() {
			sites.addIndex(SiteIndex(site))
		}
	}

	// Most sites have one of a few histories, and the sites that lose the same versions share a Withdrawal.
	type siteHistory struct {
		effect siteTransition
		ranks  *siteRanks
	}
	const noWithdrawal = -1
	indexesByHistory, indexesByVersions := map[siteHistory]int{}, map[string]int{}
	findWithdrawal := func(history siteHistory) int {
		versions := t.findWithdrawnVersions(history.effect, t.extendRanks(history.ranks, history.effect).listRanks()).computeDifference(tagVersions)
		if versions.IsZero() {
			return noWithdrawal
		}
		key := string(protocol.Marshal(versions))
		if _, found := indexesByVersions[key]; !found {
			indexesByVersions[key], withdrawals = len(withdrawals), append(withdrawals, Withdrawal{Versions: versions})
		}
		return indexesByVersions[key]
	}
	for site := range sites.listIndexes() {
		history := siteHistory{t.describeSite(site), s.getSite(site).ranks}
		index, found := indexesByHistory[history]
		if !found {
			index = findWithdrawal(history)
			indexesByHistory[history] = index
		}
		if index != noWithdrawal {
			withdrawals[index].Scope.Sites.addIndex(site)
		}
	}
	return withdrawals
}

// findWithdrawnVersions returns the versions that the move of one site withdraws.
func (t *transition) findWithdrawnVersions(site siteTransition, ranks []siteRank) (withdrawn IndexSet[VersionIndex]) {
	action := t.change.Action
	receivesCandidate := site.after.source == sourceCandidate
	if !site.changesVersion() || (receivesCandidate && action != protocol.RolloutUnpin) {
		return withdrawn
	}

	for _, version := range t.listPassedVersions(site, ranks) {
		isFallback := receivesCandidate && version == t.next.version
		if !isFallback && version != site.after.version {
			withdrawn.addIndex(version)
		}
	}
	returnsFromCandidate := site.before.source == sourceCandidate && site.after.version == t.state.stage.version
	if action == protocol.RolloutRollBack || returnsFromCandidate {
		withdrawn.addIndex(site.before.version)
	}
	return withdrawn
}

// isNamed reports whether the tag has named version by the end of the change.
func (t *transition) isNamed(version VersionIndex) bool {
	return t.state.versions[version].rank != 0 || version == t.next.version
}

// listPassedVersions returns the versions that follow the site's next one, up to its previous one.
func (t *transition) listPassedVersions(site siteTransition, ranks []siteRank) (passed []VersionIndex) {
	s := t.state
	if t.isNamed(site.before.version) && t.isNamed(site.after.version) {
		ranks = slices.DeleteFunc(slices.Clone(ranks), func(rank siteRank) bool { return !rank.isRepeated && t.isNamed(rank.version) })
	}
	start, hasStart := s.findPosition(site.after.version, ranks)
	end, hasEnd := s.findPosition(site.before.version, ranks)
	if !hasStart || !hasEnd || !end.isAfter(start) {
		return nil
	}

	passesTagVersions := t.change.Action != protocol.RolloutRollBack
	for _, version := range s.namedVersions[start.namedCount:end.namedCount] {
		if passesTagVersions && findFirstRank(ranks, version) < 0 {
			passed = append(passed, version)
		}
	}
	for index, rank := range ranks {
		current := position{rank.namedCount, 1 + index}
		isExempt := !passesTagVersions && t.isNamed(rank.version)
		if version := &s.versions[rank.version]; rank.isRepeated {
			isExempt = !version.isWithdrawn && !(position{namedCount: version.rank}).isAfter(start)
		}
		if current.isAfter(start) && !current.isAfter(end) && !isExempt {
			passed = append(passed, rank.version)
		}
	}
	return passed
}
