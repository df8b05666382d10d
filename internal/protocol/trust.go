package protocol

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

var (
	// RenewIdentity gives an enrolled robot a certificate from the newest robot CA. It also registers a robot that
	// was removed, or that a restored backup lacks. The robot's key authenticates it, and the response holds no secret.
	RenewIdentity = NewRoute[Signed[RenewalRequest], Renewal]("identity/renew", ScopePublic).WithRequestLimit(128 << 10).WithRequestIDHeader()
	// ReturnRevocations is the part of RenewIdentity that takes the robot's lists. It has no secret and no result, so a robot can
	// send it to a node whose key it knows as revoked, and which a restore may have given that key.
	ReturnRevocations = NewRoute[[]Signed[RevocationList], Empty]("trust/return", ScopePublic).WithRequestLimit(128 << 10)
	// ListRelatedRobots returns the unrevoked enrollments that have a name, an address or hardware in common with a robot.
	// The likeliest disks of its machine come first.
	ListRelatedRobots = NewRoute[RobotRequest, []RelatedRobot]("robots/related", ScopeAdmin)
	// RevokeRobot revokes a robot, the earlier disks of its machine, and the site tokens of its site, because its disk holds
	// one. It returns all of their tokens.
	RevokeRobot = NewRoute[RobotRequest, []TokenInfo]("robots/revoke", ScopeAdmin).WithRequestIDHeader()
	// RemoveRobot excludes a robot from fleet status and rollouts until it returns.
	RemoveRobot = NewRoute[RobotRequest, Empty]("robots/remove", ScopeAdmin).WithRequestIDHeader()
)

// TrustSource returns the Trust that currently applies.
type TrustSource interface{ GetTrust() Trust }

// GetTrust makes a Trust a constant TrustSource.
func (t Trust) GetTrust() Trust { return t }

// SignatureDomain implements Signable.
func (Trust) SignatureDomain() string { return "wisp.trust.v1" }

// WithRetiredKeys returns the Trust for records that were verified before they were stored.
func (t Trust) WithRetiredKeys() Trust {
	return Trust{ClusterID: t.ClusterID, SigningKeys: slices.Concat(t.SigningKeys, t.RetiredSigningKeys)}
}

// TrustChain lists a cluster's Trust values from Number 1. Each is signed by the UpdateKey of its predecessor.
type TrustChain []Signed[Trust]

// ApplyChain returns the last Trust of chain that is reachable from t by valid signatures, or else t.
func (t Trust) ApplyChain(chain TrustChain) Trust {
	for t.Number < len(chain) {
		next, err := chain[t.Number].Verify(Trust{ClusterID: t.ClusterID, SigningKeys: []ed25519.PublicKey{t.UpdateKey}})
		if err != nil || next.Number != t.Number+1 {
			break
		}
		t = next
	}
	return t
}

// RevocationList names the revoked robots of a site. A robot adds them to those that it knows, so neither an
// outdated list nor a restored registry readmits one. After a restore, robots return their lists to the registry.
type RevocationList struct {
	Site string `cbor:"1,keyasint"`
	// Keys are the digests of public keys in PKIX DER form.
	Keys []object.Digest `cbor:"2,keyasint"`
	// CounterFloor increases whenever the cluster has lost writes. Each robot then renews its identity.
	CounterFloor uint64 `cbor:"3,keyasint,omitempty"`
	// Revision orders the lists of one CounterFloor.
	Revision int64 `cbor:"4,keyasint,omitempty"`
	// TokenIDs are the binary IDs of the cluster's most recently revoked tokens, which a backup may lack.
	TokenIDs [][TokenIDLength / 2]byte `cbor:"5,keyasint,omitempty"`
	// Names covers robots whose keys the registry may have lost. A certificate for such a name is revoked if the serial
	// number of its subject is below the value.
	Names map[string]uint64 `cbor:"6,keyasint,omitempty"`
	// Access is set once an operator has stated the site's patterns, which a backup may lack.
	Access SiteAccess `cbor:"12,keyasint,omitzero"`
	// NodeKeys are the keys of removed and replaced nodes, until they are retired.
	NodeKeys []NodeKey `cbor:"20,keyasint,omitempty"`
	// EnrolledKeys comes with NodeKeys. It has the site's robots, whose certificates a removed node may have endorsed.
	EnrolledKeys []RobotKeyPrefix `cbor:"21,keyasint,omitempty"`
	// RotationID identifies the rotation that created the signing node's key. With it, a robot's TrustVersion is outdated
	// exactly when its list needs a newer signature.
	RotationID [4]byte `cbor:"22,keyasint,omitzero"`
	// CertificateNumbers has the ComputeCertificateNumber of removed and replaced nodes that sign with the shared key, until that is retired.
	CertificateNumbers []int `cbor:"24,keyasint,omitempty"`
}

// IsNewerThan reports whether the registry issued l after other.
func (l RevocationList) IsNewerThan(other RevocationList) bool {
	return cmp.Or(cmp.Compare(l.CounterFloor, other.CounterFloor), cmp.Compare(l.Revision, other.Revision)) > 0
}

// SignatureDomain implements Signable.
func (RevocationList) SignatureDomain() string { return "wisp.revocations.v1" }

// TrustUpdate is what the registry sends to a site, and robots relay to each other.
type TrustUpdate struct {
	Chain       TrustChain             `cbor:"1,keyasint,omitempty"`
	Revocations Signed[RevocationList] `cbor:"2,keyasint,omitzero"`
	// RevokedNodes comes from an archive. Only robots send it, and TrustVersion does not cover it.
	RevokedNodes Signed[RevokedNodes] `cbor:"3,keyasint,omitzero"`
}

// TrustVersion identifies a TrustUpdate in a few bytes. It is zero until the first rotation, revocation or restore.
type TrustVersion struct {
	ChainLength int `cbor:"1,keyasint,omitempty"`
	// RevocationID is a prefix of the digest of the list, which is the same whichever node has signed it. An agent of
	// release 3 sends a prefix of the signature.
	RevocationID [8]byte `cbor:"2,keyasint,omitzero"`
}

// Version returns the identifier of u.
func (u TrustUpdate) Version() TrustVersion {
	version := TrustVersion{ChainLength: len(u.Chain)}
	if !u.Revocations.IsZero() {
		digest := object.ComputeDigest(u.Revocations.Payload)
		copy(version.RevocationID[:], digest[:])
	}
	return version
}

// Subtract returns the parts of u that a robot at the known version lacks, or nil if there are none.
func (u TrustUpdate) Subtract(known TrustVersion) *TrustUpdate {
	if u.Version().RevocationID == known.RevocationID || bytes.HasPrefix(u.Revocations.Signature, known.RevocationID[:]) {
		u.Revocations = Signed[RevocationList]{}
	}
	if len(u.Chain) <= known.ChainLength {
		u.Chain = nil
	} else {
		// Empty elements keep the indexes of the others.
		u.Chain = slices.Clone(u.Chain)
		clear(u.Chain[:max(0, known.ChainLength)])
	}
	if u.Chain == nil && u.Revocations.IsZero() {
		return nil
	}
	return &u
}

// MaxRevocationListCount is the limit on RenewalRequest.Revocations.
const MaxRevocationListCount = 4

// RenewalRequest is signed with the Ed25519 key of Certificate.
type RenewalRequest struct {
	// Certificate is the robot's current one, in DER form.
	Certificate []byte        `cbor:"1,keyasint"`
	TokenHash   object.Digest `cbor:"2,keyasint"`
	// StoreLocation and FollowedTags are as in EnrollRequest.
	StoreLocation object.Digest `cbor:"3,keyasint,omitzero"`
	FollowedTags  []Reference   `cbor:"4,keyasint,omitempty"`
	// Revocations are the lists that the robot holds.
	Revocations []Signed[RevocationList] `cbor:"5,keyasint,omitempty"`
	// AcceptsChanges is always set, because a node of release 3 otherwise takes the robot for one of release 2.
	AcceptsChanges bool `cbor:"10,keyasint,omitempty"`
	// ConfirmedFloor is the CounterFloor of the robot's latest enrollment or renewal.
	ConfirmedFloor uint64 `cbor:"11,keyasint,omitempty"`
	// IsFirstOfProcess is false once the process has enrolled or renewed. A robot that has replaced it since then runs at
	// the same time, so it is not the same machine with another disk.
	IsFirstOfProcess bool `cbor:"12,keyasint,omitempty"`
	// Machine is as in EnrollRequest. Zero keeps the stored one.
	Machine Machine `cbor:"13,keyasint,omitzero"`
	// ReturnedRecord is one that ReturnWithdrawals has refused. The registry accepts that of a removed node only from an enrolled robot,
	// and only if that has named it in the HeldRecordIDs of its first renewal after a loss of writes.
	ReturnedRecord Signed[TagRecord] `cbor:"20,keyasint,omitzero"`
	// HeldRecordIDs names the robot's records with withdrawals. The registry ignores those beyond MaxHeldRecordCount.
	HeldRecordIDs []RecordID `cbor:"21,keyasint,omitempty"`
}

// MaxHeldRecordCount allows for the current record of each tag, and that from before a loss of writes.
const MaxHeldRecordCount = 2 * MaxRobotImageCount

// RecordID identifies the payload of a signed tag record.
type RecordID [16]byte

// ComputeRecordID returns the RecordID of record.
func ComputeRecordID(record Signed[TagRecord]) RecordID {
	digest := object.ComputeDigest(record.Payload)
	return RecordID(digest[:len(RecordID{})])
}

// SignatureDomain implements Signable.
func (RenewalRequest) SignatureDomain() string { return "wisp.renewal.v1" }

// Renewal answers a RenewalRequest.
type Renewal struct {
	Certificate []byte `cbor:"1,keyasint"`
	// CounterFloor is the RevocationList.CounterFloor at which the registry has confirmed the robot.
	CounterFloor uint64 `cbor:"2,keyasint,omitempty"`
	// Robot is the name in Certificate, which changes if another robot has taken it.
	Robot string `cbor:"10,keyasint,omitempty"`
	// IsEnrolledElsewhere replaces Certificate if a later enrollment has given the key another site or name.
	IsEnrolledElsewhere bool `cbor:"11,keyasint,omitempty"`
	// HasStoredMachine is as in Enrollment.
	HasStoredMachine bool `cbor:"12,keyasint,omitempty"`
	// IsKeyOfOtherMachine is as in Enrollment.
	IsKeyOfOtherMachine bool `cbor:"13,keyasint,omitempty"`
}

// RobotRequest names a robot.
type RobotRequest struct {
	Site  string `cbor:"1,keyasint"`
	Robot string `cbor:"2,keyasint"`
	// RequiresAbsence makes RemoveRobot fail with CodeConflict if a leader of Site reaches the robot. Release 3 ignores it.
	RequiresAbsence bool `cbor:"3,keyasint,omitempty"`
}
