package protocol

import (
	"bytes"
	"errors"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// FindWithdrawals is a linearizable read for the caller's site. A robot needs it if it has missed a withdrawal that
// TagRecord.Withdrawn no longer lists, or that the registry has lost.
var FindWithdrawals = NewRoute[WithdrawalQuery, WithdrawalResult]("tags/withdrawals", ScopePull)

// ReturnWithdrawals takes a record that the registry signed before it lost writes, so that FindWithdrawals includes its
// withdrawals. The signature is the evidence, so the route needs no token, and works before a restore is confirmed.
var ReturnWithdrawals = NewRoute[Signed[TagRecord], Empty]("tags/return-withdrawals", ScopePublic)

// WithdrawalQuery asks which of Versions are withdrawn.
type WithdrawalQuery struct {
	Tag      Reference       `cbor:"1,keyasint"`
	Versions []object.Digest `cbor:"2,keyasint"`
	// RobotKey, unless zero, asks for one robot of the site.
	RobotKey RobotKey `cbor:"60,keyasint,omitempty"`
	// NeedsProof requests WithdrawalResult.Proof, for a query that a site leader relays. Releases 3 and 4 ignore it.
	NeedsProof bool `cbor:"61,keyasint,omitempty"`
}

// WithdrawalResult has those versions of a query that are withdrawn from Site, whose record has Sequence.
type WithdrawalResult struct {
	Site      string                   `cbor:"1,keyasint,omitempty"`
	Sequence  uint64                   `cbor:"2,keyasint"`
	Withdrawn []object.Digest          `cbor:"3,keyasint,omitempty"`
	Proof     *Signed[WithdrawalProof] `cbor:"4,keyasint,omitempty"`
}

// WithdrawalProof is a query with its result, which has no Proof.
type WithdrawalProof struct {
	Query  WithdrawalQuery  `cbor:"1,keyasint"`
	Result WithdrawalResult `cbor:"2,keyasint"`
}

// SignatureDomain implements Signable.
func (WithdrawalProof) SignatureDomain() string { return "wisp.withdrawals.v1" }

// VerifyProof returns the result that the registry has signed for query.
func (r WithdrawalResult) VerifyProof(query WithdrawalQuery, trust TrustSource) (WithdrawalResult, error) {
	if r.Proof == nil {
		return WithdrawalResult{}, errors.New("the result has no proof, as from a node of release 4")
	}
	proof, err := r.Proof.Verify(trust)
	if err == nil && !bytes.Equal(Marshal(proof.Query), Marshal(query)) {
		err = errors.New("the proof is for another query")
	}
	if err != nil {
		return WithdrawalResult{}, err
	}
	return proof.Result, nil
}

const (
	versionPrefixLength = 12
	// MaxListedWithdrawalCount limits TagRecord.Withdrawn.
	MaxListedWithdrawalCount = 128
)

// VersionPrefixes is a comparable list: the first hexadecimal digits of some versions. Spaces separate groups, such as
// the versions of one withdrawal, and commas separate the versions of a group.
type VersionPrefixes string

// FormatVersionPrefix returns the list of one version.
func FormatVersionPrefix(version object.Digest) VersionPrefixes {
	return VersionPrefixes(version.Hex()[:versionPrefixLength])
}

// HasVersion reports whether p has the prefix of version.
func (p VersionPrefixes) HasVersion(version object.Digest) bool {
	return strings.Contains(string(p), string(FormatVersionPrefix(version)))
}

// AppendMissing returns p, followed by the versions of other that it lacks.
func (p VersionPrefixes) AppendMissing(other VersionPrefixes) VersionPrefixes {
	for _, prefix := range strings.Fields(strings.ReplaceAll(string(other), ",", " ")) {
		if !strings.Contains(string(p), prefix) {
			p += VersionPrefixes(" " + prefix)
		}
	}
	return VersionPrefixes(strings.TrimSpace(string(p)))
}

// KeepLast returns the last count elements of p. count must be positive.
func (p VersionPrefixes) KeepLast(count int) VersionPrefixes {
	return p[max(0, len(p)+1-count*(versionPrefixLength+1)):]
}

// WithdrawnVersion is a version that was withdrawn at Sequence, or before.
type WithdrawnVersion struct {
	Version  object.Digest
	Sequence uint64
}

// WithdrawalList has the latest withdrawals from a site. Its fields are TagRecord.Withdrawn, UnlistedWithdrawalSequence and
// OmittedWithdrawalSequence.
type WithdrawalList struct {
	Versions                            VersionPrefixes
	TruncationSequence, OmittedSequence uint64
}

// NewWithdrawalList takes all versions that are withdrawn from a site, ordered by their sequences.
func NewWithdrawalList(withdrawn []WithdrawnVersion) (list WithdrawalList) {
	if omittedCount := len(withdrawn) - MaxListedWithdrawalCount; omittedCount > 0 {
		list.TruncationSequence, list.OmittedSequence = withdrawn[len(withdrawn)-1].Sequence, withdrawn[omittedCount-1].Sequence
		withdrawn = withdrawn[omittedCount:]
	}
	var text strings.Builder
	for index, entry := range withdrawn {
		if index > 0 && entry.Sequence == withdrawn[index-1].Sequence {
			text.WriteByte(',')
		} else if index > 0 {
			text.WriteByte(' ')
		}
		text.WriteString(string(FormatVersionPrefix(entry.Version)))
	}
	list.Versions = VersionPrefixes(text.String())
	return list
}

// WithWithdrawals returns r with list.
func (r TagRecord) WithWithdrawals(list WithdrawalList) TagRecord {
	r.Withdrawn, r.UnlistedWithdrawalSequence, r.OmittedWithdrawalSequence = list.Versions, list.TruncationSequence, list.OmittedSequence
	if list.TruncationSequence != 0 { // Agents of release 3 compare it with RollbackSequence.
		r.UnlistedWithdrawalSequence = max(list.TruncationSequence, r.CounterFloor)
	}
	return r
}
