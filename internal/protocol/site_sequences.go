package protocol

import (
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	versionPrefixLength   = 12
	maxVersionPrefixCount = 8
)

// VersionPrefixes is a comparable list: the first hexadecimal digits of some versions, separated by spaces.
type VersionPrefixes string

// ListPrefixes returns the elements of p.
func (p VersionPrefixes) ListPrefixes() []string { return strings.Fields(string(p)) }

// AppendVersion returns the last maxVersionPrefixCount elements of p followed by version.
func (p VersionPrefixes) AppendVersion(version object.Digest) VersionPrefixes {
	prefixes := append(p.ListPrefixes(), version.Hex()[:versionPrefixLength])
	return VersionPrefixes(strings.Join(prefixes[max(0, len(prefixes)-maxVersionPrefixCount):], " "))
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
}

// SiteSequenceTable has the SiteSequences of every site.
type SiteSequenceTable struct {
	// Default applies to the sites that are in no group.
	Default SiteSequences       `cbor:"1,keyasint"`
	Groups  []SiteSequenceGroup `cbor:"2,keyasint,omitempty"`
}

// SiteSequenceGroup lists, in sorted order, the sites that have the same Sequences.
type SiteSequenceGroup struct {
	Sequences SiteSequences `cbor:"1,keyasint"`
	Sites     []string      `cbor:"2,keyasint"`
}

// GetSiteSequences returns the sequences of site. Without e.SiteSequences, those of e stand for every site.
func (e TagEvent) GetSiteSequences(site string) SiteSequences {
	if e.SiteSequences == nil {
		return SiteSequences{Change: e.RollbackSequence, Rollback: e.RollbackSequence, Retry: e.RetrySequence, OverrideRetry: e.RetrySequence}
	}
	for _, group := range e.SiteSequences.Groups {
		if _, found := slices.BinarySearch(group.Sites, site); found {
			return group.Sequences
		}
	}
	return e.SiteSequences.Default
}
