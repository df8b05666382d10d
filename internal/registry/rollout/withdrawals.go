package rollout

import (
	"maps"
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

// extendRanks ranks a candidate that ends at a site without becoming the tag's version, and then a new pin.
func (t *transition) extendRanks() {
	var endedSites IndexSet[SiteIndex]
	pinnedSites := map[VersionIndex]IndexSet[SiteIndex]{}
	for _, site := range t.effects {
		if site.before.source == sourceCandidate && site.changesVersion() {
			endedSites.addIndex(site.index)
		}
		pinned := &t.state.versions[site.after.version]
		isReleasedByTag := pinned.rank != 0 && !pinned.isWithdrawn
		if site.after.source == sourcePin && site.changesPin() && !isReleasedByTag {
			addToGroup(pinnedSites, site.after.version, site.index)
		}
	}

	t.state.appendRank(t.state.stage.candidate, endedSites)
	for _, version := range slices.Sorted(maps.Keys(pinnedSites)) {
		t.state.appendRank(version, pinnedSites[version])
	}
}

// listWithdrawals returns Change.Withdrawals.
func (t *transition) listWithdrawals() (withdrawals []Withdrawal) {
	tagVersions := t.findWithdrawnVersions(t.describeSite(noSite))
	if !tagVersions.IsZero() {
		withdrawals = append(withdrawals, Withdrawal{Versions: tagVersions})
	}

	sites := t.listAffectedSites()
	if t.movesTag() {
		sites = sites.computeUnion(t.state.listRankedSites())
	}

	// The sites that lose the same versions share a Withdrawal.
	indexesByVersions := map[string]int{}
	for site := range sites.listIndexes() {
		versions := t.findWithdrawnVersions(t.describeSite(site)).computeDifference(tagVersions)
		if versions.IsZero() {
			continue
		}
		key := string(protocol.Marshal(versions))
		if _, found := indexesByVersions[key]; !found {
			indexesByVersions[key], withdrawals = len(withdrawals), append(withdrawals, Withdrawal{Versions: versions})
		}
		withdrawals[indexesByVersions[key]].Scope.Sites.addIndex(site)
	}
	return withdrawals
}

// findWithdrawnVersions returns the versions that the move of one site withdraws.
func (t *transition) findWithdrawnVersions(site siteTransition) (withdrawn IndexSet[VersionIndex]) {
	action := t.change.Action
	receivesCandidate := site.after.source == sourceCandidate
	if !site.changesVersion() || (receivesCandidate && action != protocol.RolloutUnpin) {
		return withdrawn
	}

	for _, version := range t.listPassedVersions(site) {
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

// siteOrder orders the versions of one site for one move.
type siteOrder struct {
	*transition
	site SiteIndex
	// usesTagOrder is set for a move between two versions of the tag. The site's first ranks of such versions do not count then.
	usesTagOrder bool
}

// includesRank reports whether the site has the element index of State.ranks, and that counts.
func (o siteOrder) includesRank(index int) bool {
	rank := &o.state.ranks[index]
	isIgnored := o.usesTagOrder && !rank.isRepeated && o.isNamed(rank.version)
	return !isIgnored && rank.sites.hasIndex(o.site)
}

// findFirstRank returns the position of the site's rank of version that is not repeated.
func (o siteOrder) findFirstRank(version VersionIndex) (_ position, found bool) {
	for _, index := range o.state.versions[version].rankIndexes {
		if !o.state.ranks[index].isRepeated && o.includesRank(index) {
			return o.state.getRankPosition(index), true
		}
	}
	return position{}, false
}

func (o siteOrder) findPosition(version VersionIndex) (_ position, found bool) {
	if first, found := o.findFirstRank(version); found {
		return first, true
	}
	rank := o.state.versions[version].rank
	return position{namedCount: rank}, rank != 0
}

// listPassedVersions returns the versions that follow the site's next one, up to its previous one.
func (t *transition) listPassedVersions(site siteTransition) (passed []VersionIndex) {
	s, order := t.state, siteOrder{t, site.index, t.isNamed(site.before.version) && t.isNamed(site.after.version)}
	start, hasStart := order.findPosition(site.after.version)
	end, hasEnd := order.findPosition(site.before.version)
	if !hasStart || !hasEnd || !end.isAfter(start) {
		return nil
	}

	passesTagVersions := t.change.Action != protocol.RolloutRollBack
	for _, version := range s.namedVersions[start.namedCount:end.namedCount] {
		if _, hasFirstRank := order.findFirstRank(version); passesTagVersions && !hasFirstRank {
			passed = append(passed, version)
		}
	}
	for index, endIndex := s.countRanksUpTo(start), s.countRanksUpTo(end); index < endIndex; index++ {
		rank := &s.ranks[index]
		isExempt := !passesTagVersions && t.isNamed(rank.version)
		if version := &s.versions[rank.version]; rank.isRepeated {
			isExempt = !version.isWithdrawn && !(position{namedCount: version.rank}).isAfter(start)
		}
		if !isExempt && order.includesRank(index) {
			passed = append(passed, rank.version)
		}
	}
	return passed
}
