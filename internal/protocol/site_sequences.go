package protocol

import "slices"

// SiteSequences are the sequences of the latest changes of a tag that concerned one site.
type SiteSequences struct {
	// Change gave the site another version. An earlier report does not show that a robot has the site's version.
	Change uint64 `cbor:"1,keyasint,omitempty"`
	// Rollback is the site's TagRecord.RollbackSequence.
	Rollback uint64 `cbor:"2,keyasint,omitempty"`
	// Retry is the site's TagRecord.RetrySequence for the tag's version, and OverrideRetry that for a candidate or pin.
	Retry         uint64 `cbor:"3,keyasint,omitempty"`
	OverrideRetry uint64 `cbor:"4,keyasint,omitempty"`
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
