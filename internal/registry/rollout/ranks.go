package rollout

import (
	"cmp"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"
)

// The ranks of a site are the versions that it got apart from the tag, oldest first. State.ranks stores each rank once, with
// the set of its sites, so that the cost of a change does not depend on the number of earlier ones.

type siteRank struct {
	version VersionIndex
	// namedCount is the number of versions that the tag had named before.
	namedCount int
	// isRepeated is set if version was one of them.
	isRepeated bool
}

// sharedRank is an element of State.ranks.
type sharedRank struct {
	siteRank
	sites IndexSet[SiteIndex]
}

// appendRank makes version the newest rank of sites. A first rank of version stays where it is, and a repeated one moves.
func (s *State) appendRank(version VersionIndex, sites IndexSet[SiteIndex]) {
	state := &s.versions[version]
	added := siteRank{version: version, namedCount: len(s.namedVersions), isRepeated: state.rank != 0}
	for _, index := range state.rankIndexes {
		switch rank := &s.ranks[index]; {
		case !rank.sites.intersects(sites):
		case !added.isRepeated:
			sites = sites.computeDifference(rank.sites)
		case rank.isRepeated:
			rank.sites = rank.sites.computeDifference(sites)
		}
	}

	switch last := len(s.ranks) - 1; {
	case sites.IsZero():
	case last >= 0 && s.ranks[last].siteRank == added:
		s.ranks[last].sites = s.ranks[last].sites.computeUnion(sites)
	default:
		s.ranks, state.rankIndexes = append(s.ranks, sharedRank{added, sites}), append(slices.Clip(state.rankIndexes), last+1)
	}
}

// removeRanks removes the ranks of version at sites.
func (s *State) removeRanks(version VersionIndex, sites IndexSet[SiteIndex]) {
	for _, index := range s.versions[version].rankIndexes {
		if rank := &s.ranks[index]; rank.sites.intersects(sites) {
			rank.sites = rank.sites.computeDifference(sites)
		}
	}
}

// hasRank reports whether site has a rank of version.
func (s *State) hasRank(site SiteIndex, version VersionIndex) bool {
	return slices.ContainsFunc(s.versions[version].rankIndexes, func(index int) bool { return s.ranks[index].sites.hasIndex(site) })
}

// listRanks returns the ranks of site, oldest first.
func (s *State) listRanks(site SiteIndex) (ranks []siteRank) {
	for _, rank := range s.ranks {
		if rank.sites.hasIndex(site) {
			ranks = append(ranks, rank.siteRank)
		}
	}
	return ranks
}

// listRankedSites returns the sites that have any rank.
func (s *State) listRankedSites() IndexSet[SiteIndex] {
	bitmaps := make([]*roaring.Bitmap, len(s.ranks))
	for index, rank := range s.ranks {
		bitmaps[index] = rank.sites.getBitmap()
	}
	return IndexSet[SiteIndex]{roaring.FastOr(bitmaps...)}
}

// position orders the versions of a site. The tag's version of rank n has {n, 0}. Versions of the site alone follow it.
type position struct{ namedCount, siteRank int }

func (p position) isAfter(other position) bool {
	return cmp.Or(cmp.Compare(p.namedCount, other.namedCount), cmp.Compare(p.siteRank, other.siteRank)) > 0
}

// getRankPosition returns the position of s.ranks[index]. It increases with index.
func (s *State) getRankPosition(index int) position {
	return position{s.ranks[index].namedCount, 1 + index}
}

// countRanksUpTo returns the number of elements of s.ranks that are not after end.
func (s *State) countRanksUpTo(end position) int {
	return sort.Search(len(s.ranks), func(index int) bool { return s.getRankPosition(index).isAfter(end) })
}
