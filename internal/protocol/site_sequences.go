package protocol

import (
	"encoding/hex"
	"slices"
	"strings"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	versionPrefixLength   = 12
	recentGroupCount      = 8
	maxVersionPrefixCount = 128
	// maxTablePrefixCount is enough for 300 site groups with whole lists.
	maxTablePrefixCount = 40_000
	// maxHistoryPrefixCount replaces it for lists of more than recentGroupCount groups, which every old tag can have.
	maxHistoryPrefixCount = 8000
)

// VersionPrefixes is a comparable list: the first hexadecimal digits of some versions. Spaces separate groups, such as
// the versions of one withdrawal, and commas separate the versions of a group.
type VersionPrefixes string

// FormatVersionPrefix returns the list of one version, of which digest has at least the first 6 bytes.
func FormatVersionPrefix(digest []byte) VersionPrefixes {
	return VersionPrefixes(hex.EncodeToString(digest)[:versionPrefixLength])
}

func (p VersionPrefixes) listGroups() []string { return strings.Fields(string(p)) }

// HasVersion reports whether p has the prefix of version.
func (p VersionPrefixes) HasVersion(version object.Digest) bool {
	return strings.Contains(string(p), string(FormatVersionPrefix(version[:])))
}

// RemovePrefixes returns p without the elements of removed.
func (p VersionPrefixes) RemovePrefixes(removed VersionPrefixes) VersionPrefixes {
	if removed == "" || len(removed) == versionPrefixLength && !strings.Contains(string(p), string(removed)) {
		return p // Each change of a tag has these cases for every site of its rollout.
	}
	isRemoved := func(prefix string) bool { return strings.Contains(string(removed), prefix) }
	groups := p.listGroups()
	for index, group := range groups {
		groups[index] = strings.Join(slices.DeleteFunc(strings.Split(group, ","), isRemoved), ",")
	}
	return VersionPrefixes(strings.Join(slices.DeleteFunc(groups, func(group string) bool { return group == "" }), " "))
}

// ExtendGroup returns one group of the distinct elements of p followed by added. Each must have at most one group.
func (p VersionPrefixes) ExtendGroup(added VersionPrefixes) VersionPrefixes {
	return VersionPrefixes(strings.Trim(string(p.RemovePrefixes(added)+","+added), ","))
}

// AppendPrefixes returns the distinct elements of p followed by the group added. It keeps the last maxVersionPrefixCount.
func (p VersionPrefixes) AppendPrefixes(added VersionPrefixes) (_ VersionPrefixes, isTruncated bool) {
	all := VersionPrefixes(strings.TrimSpace(string(p.RemovePrefixes(added) + " " + added)))
	limited := all.keepLast(maxVersionPrefixCount)
	return limited, limited != all
}

// countRecentPrefixes returns the number of elements in the last recentGroupCount groups of p.
func (p VersionPrefixes) countRecentPrefixes() (prefixCount int) {
	groups := p.listGroups()
	for _, group := range groups[max(0, len(groups)-recentGroupCount):] {
		prefixCount += 1 + strings.Count(group, ",")
	}
	return prefixCount
}

func (p VersionPrefixes) keepLast(count int) VersionPrefixes {
	return p[max(0, len(p)+1-count*(versionPrefixLength+1)):]
}

// SiteSequences are the sequences of the latest changes of a tag that concerned one site.
type SiteSequences struct {
	// Change gave the site another version. An earlier report does not show that a robot has the site's version.
	Change uint64 `cbor:"1,keyasint,omitempty"`
	// Rollback is the site's TagRecord.RollbackSequence.
	Rollback uint64 `cbor:"2,keyasint,omitempty"`
	// Retry is the site's TagRecord.RetrySequence for the tag's version, and OverrideRetry that for a candidate or pin.
	Retry         uint64 `cbor:"3,keyasint,omitempty"`
	OverrideRetry uint64 `cbor:"4,keyasint,omitempty"`
	// Withdrawn is the site's TagRecord.Withdrawn.
	Withdrawn VersionPrefixes `cbor:"9,keyasint,omitempty"`
	// UnlistedWithdrawal is the site's TagRecord.UnlistedWithdrawalSequence.
	UnlistedWithdrawal uint64 `cbor:"10,keyasint,omitempty"`
	// Overrides rank the versions that the site got before the tag named them.
	Overrides OverrideList `cbor:"13,keyasint,omitempty"`
}

// Override is a candidate or pinned version of a site. Predecessor is the tag's newest version when the site got it.
type Override struct{ Predecessor, Version VersionPrefixes }

// OverrideList is a VersionPrefixes with a group of two for each Override, oldest first.
type OverrideList VersionPrefixes

// EncodeOverrides keeps the last maxVersionPrefixCount of overrides.
func EncodeOverrides(overrides []Override) OverrideList {
	groups := make([]string, len(overrides))
	for index, override := range overrides {
		groups[index] = string(override.Predecessor + "," + override.Version)
	}
	return OverrideList(strings.Join(groups, " ")).keepLast(maxVersionPrefixCount)
}

// Decode reverses EncodeOverrides.
func (l OverrideList) Decode() (overrides []Override) {
	for _, group := range VersionPrefixes(l).listGroups() {
		predecessor, version, _ := strings.Cut(group, ",")
		overrides = append(overrides, Override{VersionPrefixes(predecessor), VersionPrefixes(version)})
	}
	return overrides
}

func (l OverrideList) keepLast(count int) OverrideList {
	return OverrideList(VersionPrefixes(l).keepLast(2 * count))
}

// WithdrawVersions adds the group versions to s.Withdrawn for the change with the given sequence.
func (s *SiteSequences) WithdrawVersions(versions VersionPrefixes, sequence uint64) {
	var isTruncated bool
	if s.Withdrawn, isTruncated = s.Withdrawn.AppendPrefixes(versions); isTruncated {
		s.UnlistedWithdrawal = sequence
	}
}

// SiteSequenceTable has the SiteSequences of every site.
type SiteSequenceTable struct {
	// Default applies to the sites that are in no group.
	Default SiteSequences       `cbor:"1,keyasint"`
	Groups  []SiteSequenceGroup `cbor:"2,keyasint,omitempty"`
	// groupIndexes is built by the first lookup, after which the sites of Groups must not change.
	groupIndexes map[string]int
	indexOnce    sync.Once
}

func (t *SiteSequenceTable) findSequences(site string) SiteSequences {
	t.indexOnce.Do(func() {
		t.groupIndexes = map[string]int{}
		for index, group := range t.Groups {
			for _, member := range group.Sites {
				t.groupIndexes[member] = index
			}
		}
	})
	if index, found := t.groupIndexes[site]; found {
		return t.Groups[index].Sequences
	}
	return t.Default
}

// ShortenLists divides maxTablePrefixCount and maxHistoryPrefixCount among the groups of t, so that t fits in one metadata record.
func (t *SiteSequenceTable) ShortenLists(sequence uint64) {
	// The other fields of a group are as large as about five elements. Shorter lists also merge groups at the next change.
	const groupCost = 5
	for index := range t.Groups {
		sequences, count := &t.Groups[index].Sequences, max(1, maxTablePrefixCount/len(t.Groups)-groupCost)
		historyCount := max(sequences.Withdrawn.countRecentPrefixes(), maxHistoryPrefixCount/len(t.Groups))
		if kept := sequences.Withdrawn.keepLast(min(count, historyCount)); kept != sequences.Withdrawn {
			sequences.Withdrawn, sequences.UnlistedWithdrawal = kept, sequence
		}
		sequences.Overrides = sequences.Overrides.keepLast(max(1, maxHistoryPrefixCount/2/len(t.Groups)))
	}
}

// SiteSequenceGroup lists, in sorted order, the sites that have the same Sequences.
type SiteSequenceGroup struct {
	Sequences SiteSequences `cbor:"1,keyasint"`
	Sites     []string      `cbor:"2,keyasint"`
}

// GetSiteSequences returns the sequences of site. Without e.SiteSequences, those of e stand for every site.
func (e TagEvent) GetSiteSequences(site string) SiteSequences {
	if e.SiteSequences == nil {
		return SiteSequences{
			Change: e.RollbackSequence, Rollback: e.RollbackSequence, UnlistedWithdrawal: e.RollbackSequence,
			Retry: e.RetrySequence, OverrideRetry: e.RetrySequence,
		}
	}
	return e.SiteSequences.findSequences(site)
}
