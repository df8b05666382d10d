package protocol

import (
	"cmp"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/publisher"
)

// Routes that read tags and versions. Reads are linearizable; without quorum they fail with CodeUnavailable.
var (
	// Resolve fails with CodeNotFound if the tag or version does not exist.
	Resolve = NewRoute[Reference, Resolution]("resolve", ScopePull)
)

// TagRecord states that a tag named a version at one sequence. Sequences of a tag only increase, also across
// deletion; a rollback is a higher sequence that names older content.
type TagRecord struct {
	Repository string        `cbor:"1,keyasint" json:"repository"`
	Tag        string        `cbor:"2,keyasint" json:"tag"`
	Sequence   uint64        `cbor:"3,keyasint" json:"sequence"`
	Version    object.Digest `cbor:"4,keyasint" json:"digest"`
	// Site is set if a rollout or pin gives that site, or one of its robots, its own version. Robots of other sites refuse the record.
	Site string `cbor:"5,keyasint,omitempty" json:"site,omitempty"`
	// RollbackSequence is the latest sequence that withdrew a version from the site. Robots cancel updates to earlier sequences.
	RollbackSequence uint64 `cbor:"6,keyasint,omitempty" json:"-"`
	// RetrySequence is the latest sequence that released Version to the site, which a pause, a resume or the withdrawal of
	// a candidate does not. Robots on which Version failed at an earlier sequence try it again.
	RetrySequence uint64 `cbor:"9,keyasint,omitempty" json:"-"`
	// Withdrawn has the versions of the latest withdrawals from the site, unless it got them since. Its robots do not start them.
	Withdrawn VersionPrefixes `cbor:"23,keyasint,omitempty" json:"-"`
	// UnlistedWithdrawalSequence is zero if Withdrawn is complete, and otherwise that of the latest withdrawal.
	UnlistedWithdrawalSequence uint64 `cbor:"24,keyasint,omitempty" json:"-"`
	// OmittedWithdrawalSequence is a closer bound for GetOmittedWithdrawalSequence. It is zero in a record of release 3.
	OmittedWithdrawalSequence uint64 `cbor:"25,keyasint,omitempty" json:"-"`
	// CounterFloor is zero unless the registry has lost writes, as in a restore. Changes of the tag up to that sequence may be
	// lost, and with them their withdrawals. A site's RollbackSequence is at least CounterFloor.
	CounterFloor uint64 `cbor:"26,keyasint,omitempty" json:"-"`
	// Soaking names the candidate of a running StagePlan. A robot returns from it if its repeated health check fails.
	Soaking VersionPrefixes `cbor:"90,keyasint,omitempty" json:"-"`
	// SoakSeconds is the sum of that plan's soaks. A robot that has been healthy for so long first confirms Soaking.
	SoakSeconds int64 `cbor:"91,keyasint,omitempty" json:"-"`
	// StageSoakSeconds is one soak of that plan. A robot's failed checks add up until it has been healthy for so long.
	StageSoakSeconds int64 `cbor:"92,keyasint,omitempty" json:"-"`
	// UrgentSequence is that of the latest rollback that ignores activation windows. It applies to the robots whose active
	// version is withdrawn, and has a lower sequence.
	UrgentSequence uint64 `cbor:"40,keyasint,omitempty" json:"-"`
	// UrgentVersions, unless empty, limits UrgentSequence to the versions from which such rollbacks have returned. Release 4 drops it.
	UrgentVersions VersionPrefixes `cbor:"42,keyasint,omitempty" json:"-"`
	// PolicyRevision is that of the site's ActivationPolicy, if it is restrictive. A robot that has an earlier one does not
	// activate Version. It is never stored in the registry.
	PolicyRevision uint64 `cbor:"41,keyasint,omitempty" json:"-"`
	// Recipient is the site for which the registry read a record without Site. It proves that this site has no override.
	// It is never stored in the registry.
	Recipient string `cbor:"22,keyasint,omitempty" json:"-"`
	// Robots, unless nil, describes single robots of the site: see ApplyOverride. The other fields describe all other robots,
	// so an agent of release 3 is right to ignore it. It is never stored in the registry.
	Robots *RobotOverrides `cbor:"60,keyasint,omitempty" json:"-"`
	// IsTagVersion marks a record with Site whose Version is the tag's own. Releases 3 and 4 omit it. It is never stored in the registry.
	IsTagVersion bool `cbor:"61,keyasint,omitempty" json:"-"`
}

// GetEventSequence returns the sequence of the change that produced r, which is comparable between sites.
func (r TagRecord) GetEventSequence() uint64 {
	if r.Site != "" {
		return r.Sequence - 1
	}
	return r.Sequence
}

// GetOmittedWithdrawalSequence returns the latest sequence that may have withdrawn a version which Withdrawn lacks, or zero.
func (r TagRecord) GetOmittedWithdrawalSequence() uint64 {
	return cmp.Or(r.OmittedWithdrawalSequence, r.UnlistedWithdrawalSequence)
}

// MayWithdraw reports whether a change up to r may have withdrawn the version of earlier. A record without Recipient
// lacks the withdrawals from single sites.
func (r TagRecord) MayWithdraw(earlier TagRecord) bool {
	isListIncomplete := r.Recipient == "" || r.GetOmittedWithdrawalSequence() > earlier.Sequence
	return r.Withdrawn.HasVersion(earlier.Version) || (isListIncomplete && r.RollbackSequence > earlier.Sequence)
}

// SignatureDomain implements Signable.
func (TagRecord) SignatureDomain() string { return "wisp.tag.v1" }

// Reference returns the tag that r describes.
func (r TagRecord) Reference() Reference { return Reference{Repository: r.Repository, Tag: r.Tag} }

// CheckFollows fails if r, which a linearizable read returned after known was issued, contradicts known. The
// registry has then lost writes, as when the disks of all its nodes return to an older copy.
func (r TagRecord) CheckFollows(known TagRecord) error {
	if r.Sequence > known.Sequence || (r.Sequence == known.Sequence && r.Version == known.Version) {
		return nil
	}
	return Errorf(CodeConflict, "the registry has lost moves of %s: it has version %s at sequence %d, but signed version %s at sequence %d earlier; push or set the tag again",
		r.Reference(), r.Version, r.Sequence, known.Version, known.Sequence)
}

// Resolution is what a reference currently names.
type Resolution struct {
	// Record is zero for a reference by digest.
	Record Signed[TagRecord] `cbor:"1,keyasint,omitzero"`
	// Version is the encoded version object. Receivers check it against the digest in Record or the reference.
	Version []byte `cbor:"2,keyasint"`
	// Signatures are publishers' signatures of Version in the reference's repository. Nothing has verified them. The list
	// is complete only for a reference by digest.
	Signatures []publisher.Signature `cbor:"3,keyasint,omitempty"`
	// PolicyRevision is TagRecord.PolicyRevision for the record of an archive, which was read for no site. The robot that loads the
	// archive sets it. It needs no signature, because it can only delay a restart.
	PolicyRevision uint64 `cbor:"4,keyasint,omitempty"`
}
