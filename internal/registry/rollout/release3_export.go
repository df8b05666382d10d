package rollout

import (
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// This file is needed only while nodes of release 3 are in the cluster. It writes a State in their format.

const (
	// release3VersionCount is the number of earlier versions, and of a site's ranks, that release 3 keeps.
	release3VersionCount = 128
	// release3MoveCount of those versions are the latest.
	release3MoveCount = 100
	// The groups of a table share these numbers of withdrawn versions and ranks, so that the table fits in one record.
	release3WithdrawalBudget = 40_000
	release3RankBudget       = 4000
	// release3GroupCost is the size of a group's other fields, in withdrawn versions.
	release3GroupCost = 5
)

// Release3Prefix is the start of a version's digest.
type Release3Prefix [6]byte

// ListRelease3Versions returns the latest versions that the tag has named and some pinned older ones, ordered by the first time.
func (s *State) ListRelease3Versions() (prefixes []Release3Prefix) {
	var pinned IndexSet[VersionIndex]
	for _, site := range s.sites {
		pinned.addIndex(site.pin)
	}
	latest := keepLast(s.namedVersions, release3MoveCount)
	older := slices.Clone(s.namedVersions[:len(s.namedVersions)-len(latest)])
	older = slices.DeleteFunc(older, func(version VersionIndex) bool { return !pinned.hasIndex(version) })
	for _, version := range keepLast(append(older, latest...), release3VersionCount) {
		prefixes = append(prefixes, Release3Prefix(s.versions[version].digest[:]))
	}
	return prefixes
}

func keepLast[Element any](elements []Element, count int) []Element {
	return elements[max(0, len(elements)-count):]
}

// BuildRelease3Table returns the table for the change with the given sequence, which s has applied last.
func (s *State) BuildRelease3Table(sequence uint64) *Release3Table {
	table := &Release3Table{Default: s.exportSite("")}
	sites := make([]release3Site, len(s.directory.names))
	for index, name := range s.directory.names {
		sites[index] = s.exportSite(name)
	}
	s.groupSites(table, sites)

	groupCount := max(1, len(table.Groups))
	for index := range sites {
		site := &sites[index]
		if *site == table.Default {
			continue
		}
		if kept := site.Withdrawn.KeepLast(max(1, release3WithdrawalBudget/groupCount-release3GroupCost)); kept != site.Withdrawn {
			site.Withdrawn, site.UnlistedWithdrawal = kept, sequence
		}
		site.Ranks = site.Ranks.KeepLast(2 * max(1, release3RankBudget/groupCount))
	}
	s.groupSites(table, sites)
	return table
}

func (s *State) exportSite(name string) release3Site {
	var ranks []string
	for _, rank := range keepLast(s.listRanks(s.findSite(name)), release3VersionCount) {
		if rank.isRepeated {
			continue
		}
		predecessor := s.versions[s.namedVersions[max(0, rank.namedCount-1)]].digest
		ranks = append(ranks, string(protocol.FormatVersionPrefix(predecessor)+","+protocol.FormatVersionPrefix(s.versions[rank.version].digest)))
	}
	withdrawals := s.ListWithdrawals(name)
	return release3Site{
		SiteSequences: s.GetSiteSequences(name), Withdrawn: withdrawals.Versions, UnlistedWithdrawal: withdrawals.TruncationSequence,
		Ranks: protocol.VersionPrefixes(strings.Join(ranks, " ")),
	}
}

// groupSites sets table.Groups. sites is indexed by SiteIndex.
func (s *State) groupSites(table *Release3Table, sites []release3Site) {
	table.Groups = nil
	groupIndexes := map[release3Site]int{}
	for index, site := range sites {
		if site == table.Default {
			continue
		}
		if _, found := groupIndexes[site]; !found {
			groupIndexes[site], table.Groups = len(table.Groups), append(table.Groups, release3Group{State: site})
		}
		group := &table.Groups[groupIndexes[site]]
		group.Sites = append(group.Sites, s.directory.names[index])
	}
}
