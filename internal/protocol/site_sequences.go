package protocol

import "github.com/wisp-registry/wisp/internal/object"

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

// SiteRecordSource has what the earlier changes of a tag contribute to each site's record. The empty site stands for
// those that were never selected or pinned. A robot's ID can take the place of a site.
type SiteRecordSource interface {
	GetSiteSequences(site string) SiteSequences
	ListWithdrawals(site string) WithdrawalList
	IsWithdrawn(site string, version object.Digest) bool
	// HasRobotOverride reports whether a single robot of site gets a candidate or pin.
	HasRobotOverride(site string) bool
}

// GetSiteSequences returns the sequences of site, which are zero without e.SiteRecords.
func (e TagEvent) GetSiteSequences(site string) SiteSequences {
	if e.SiteRecords == nil {
		return SiteSequences{}
	}
	return e.SiteRecords.GetSiteSequences(site)
}

// IsWithdrawn reports whether version is withdrawn from site. None is without e.SiteRecords.
func (e TagEvent) IsWithdrawn(site string, version object.Digest) bool {
	return e.SiteRecords != nil && e.SiteRecords.IsWithdrawn(site, version)
}
