package protocol

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/binary"

	"github.com/wisp-registry/wisp/internal/object"
)

// Scope is a token's authority, or the authority that a route requires.
type Scope string

// Admin includes push, and push includes pull. Site includes pull, but gets plans and parts only while it
// holds the site lease. No other scope includes site, node or edge.
const (
	ScopePublic Scope = "public"
	ScopePull   Scope = "pull"
	ScopePush   Scope = "push"
	ScopeAdmin  Scope = "admin"
	ScopeSite   Scope = "site"
	// ScopeStatus reads no image and changes nothing. As the scope of a route, only admin includes it.
	ScopeStatus Scope = "status"
	// ScopeInspect is not a token's scope. It marks routes that robots do not need: pull includes it, site does not.
	ScopeInspect Scope = "pull, push or admin"
	// ScopeProgress is ScopeInspect for routes that a status token can call too.
	ScopeProgress Scope = "status, pull, push or admin"
	// ScopeFleet is ScopeProgress for routes that describe all repositories, which a token with patterns cannot call.
	ScopeFleet Scope = "status, pull, push or admin for all repositories"
	// ScopeSiteStatus is ScopeFleet for routes whose handlers apply TokenInfo.VisibleSite. A token with one can call no other route.
	ScopeSiteStatus Scope = "status, pull, push or admin for all repositories of a site"
	// ScopeNode is proven by a registry node's TLS client certificate, never by a token.
	ScopeNode Scope = "node"
	// ScopeEdge is proven by the certificate of an edge, on a request that it does not forward for a client.
	ScopeEdge Scope = "edge"
)

// Includes reports whether s may call a route that requires the given scope.
func (s Scope) Includes(required Scope) bool {
	switch required {
	case ScopePublic:
		return true
	case ScopePull:
		return s == ScopeSite || s.Includes(ScopeInspect)
	case ScopeProgress, ScopeFleet, ScopeSiteStatus:
		return s == ScopeStatus || s.Includes(ScopeInspect)
	case ScopeStatus:
		return s == ScopeStatus || s == ScopeAdmin
	case ScopeInspect:
		return s == ScopePull || s.Includes(ScopePush)
	case ScopePush:
		return s == ScopePush || s == ScopeAdmin
	default:
		return s != "" && s == required
	}
}

// IsReadOnly reports whether a token with scope s neither belongs to a site nor changes anything.
func (s Scope) IsReadOnly() bool { return s == ScopePull || s == ScopeStatus }

// Routes that establish a robot's identity and trust.
var (
	// Enroll takes a site token. A key has one enrollment, so a request with another name or site replaces the last.
	Enroll   = NewRoute[EnrollRequest, Enrollment]("enroll", ScopeSite).WithRequestIDHeader()
	GetTrust = NewRoute[Empty, Trust]("trust", ScopePull)
	// GetTrustChain supplies the rotations that an archive carries to robots without an uplink.
	GetTrustChain = NewRoute[Empty, TrustChain]("trust/chain", ScopePull)
	// GetRevokedNodes supplies the removals of nodes for the same purpose. The result is zero if there are none.
	GetRevokedNodes = NewRoute[Empty, Signed[RevokedNodes]]("trust/revoked-nodes", ScopePull)
)

// EnrollRequest registers a robot at the site of the caller's token.
type EnrollRequest struct {
	Robot string `cbor:"1,keyasint"`
	// PublicKey is an Ed25519 key in PKIX DER form.
	PublicKey []byte `cbor:"2,keyasint"`
	// Address is the host:port at which peers reach the robot.
	Address string `cbor:"3,keyasint,omitempty"`
	// TokenSeed is a secret of the robot, without which a leaked signing key would reveal its token.
	TokenSeed object.Digest `cbor:"4,keyasint,omitzero"`
	// StoreLocation identifies the machine and the data directory, and outlives the directory's content.
	StoreLocation object.Digest `cbor:"5,keyasint,omitzero"`
	// IsNewStore reports that the data directory has never been enrolled, so that it supersedes the other robots with
	// the same StoreLocation.
	IsNewStore bool `cbor:"6,keyasint,omitempty"`
	// FollowedTags count the robot in rollouts until its first status report.
	FollowedTags []Reference `cbor:"7,keyasint,omitempty"`
	// Machine is zero in a request of release 3.
	Machine Machine `cbor:"9,keyasint,omitzero"`
	// Signature proves that the sender holds the private key. Sign sets it.
	Signature []byte `cbor:"8,keyasint,omitempty"`
	// Holdings is zero from an agent of release 3.
	Holdings Holdings `cbor:"16,keyasint,omitzero"`
	// FeatureLevel is as in AgentInfo. It applies until the robot's first status report.
	FeatureLevel int `cbor:"60,keyasint,omitempty"`
}

// Sign returns r with the public key of key, and with a signature that is valid only together with siteToken.
func (r EnrollRequest) Sign(key ed25519.PrivateKey, siteToken string) EnrollRequest {
	r.PublicKey = EncodeRobotKey(key)
	r.Signature = ed25519.Sign(key, r.buildMessage(ComputeTokenID(HashToken(siteToken))))
	return r
}

// Verify returns the public key of r if its holder signed r for the site token with the ID siteTokenID.
func (r EnrollRequest) Verify(siteTokenID string) (ed25519.PublicKey, error) {
	parsed, _ := x509.ParsePKIXPublicKey(r.PublicKey) // On failure, parsed is nil.
	key, isEd25519 := parsed.(ed25519.PublicKey)
	switch {
	case !isEd25519:
		return nil, Errorf(CodeInvalid, "invalid robot public key: expected Ed25519 in PKIX DER form")
	case len(r.Signature) == 0:
		return nil, Errorf(CodeInvalid, "the enrollment request has no signature: upgrade the agent to the registry's release")
	case !ed25519.Verify(key, r.buildMessage(siteTokenID), r.Signature):
		return nil, Errorf(CodeInvalid, "the enrollment request is not signed with its key for token %s", siteTokenID)
	}
	return key, nil
}

// buildMessage lists its fields, so that a release that knows more fields verifies the same bytes.
func (r EnrollRequest) buildMessage(siteTokenID string) []byte {
	return Marshal([]any{"wisp.enrollment.v1", siteTokenID, r.Robot, r.PublicKey, r.TokenSeed})
}

// EncodeRobotKey returns the public key of key in PKIX DER form.
func EncodeRobotKey(key ed25519.PrivateKey) []byte {
	encoded, _ := x509.MarshalPKIXPublicKey(key.Public()) // It fails only for an unsupported type of key.
	return encoded
}

// KeyID abbreviates a robot's public key in status reports. It is zero in the reports of release 1.
type KeyID uint32

// ComputeKeyID returns the nonzero ID of a public key in PKIX DER form.
func ComputeKeyID(publicKey []byte) KeyID {
	digest := object.ComputeDigest(publicKey)
	return max(1, KeyID(binary.BigEndian.Uint32(digest[:])))
}

// Enrollment is a robot's identity.
type Enrollment struct {
	Site  string `cbor:"1,keyasint"`
	Robot string `cbor:"2,keyasint"`
	// Token has site scope and identifies this robot, so it can be revoked alone.
	Token string `cbor:"3,keyasint"`
	// Certificate is in DER form, with the robot as common name and the site as organizational unit.
	Certificate []byte `cbor:"4,keyasint"`
	Trust       Trust  `cbor:"5,keyasint"`
	// PeerAddresses are the LAN addresses of other robots of the site.
	PeerAddresses []string `cbor:"6,keyasint,omitempty"`
	// Update has the chain that leads to Trust, and the site's revoked robots.
	Update TrustUpdate `cbor:"7,keyasint,omitzero"`
	// FormerNames are the other names at this site whose enrollments this one has replaced.
	FormerNames []string `cbor:"8,keyasint,omitempty"`
	// HasStoredMachine reports that the registry has stored EnrollRequest.Machine, as it does once all nodes are upgraded.
	HasStoredMachine bool `cbor:"9,keyasint,omitempty"`
	// HasSiteData reports that the registry has site data, so that no site may read all that another holds.
	HasSiteData bool `cbor:"100,keyasint,omitempty"`
	// MinSequences has, by reference, the present sequence of each tag whose pin or selection the robot has taken over from a
	// replaced store. The site's earlier records name only the former key.
	MinSequences map[string]uint64 `cbor:"120,keyasint,omitempty"`
	// IsKeyOfOtherMachine replaces all other fields if the request's hardware IDs contradict those that are stored for its key.
	// The registry has changed nothing, and the sender needs a new key.
	IsKeyOfOtherMachine bool `cbor:"13,keyasint,omitempty"`
}
