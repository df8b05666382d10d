package protocol

import "github.com/wisp-registry/wisp/internal/object"

// Scope is a token's authority, or the authority that a route requires.
type Scope string

// Admin includes push, and push includes pull. Site includes pull, but gets plans and parts only while it
// holds the site lease. No other scope includes site or node.
const (
	ScopePublic Scope = "public"
	ScopePull   Scope = "pull"
	ScopePush   Scope = "push"
	ScopeAdmin  Scope = "admin"
	ScopeSite   Scope = "site"
	// ScopeFleet is not a token's scope. It marks routes that describe all sites: pull includes it, site does not.
	ScopeFleet Scope = "pull, push or admin"
	// ScopeNode is proven by a registry node's TLS client certificate, never by a token.
	ScopeNode Scope = "node"
)

// Includes reports whether s may call a route that requires the given scope.
func (s Scope) Includes(required Scope) bool {
	switch required {
	case ScopePublic:
		return true
	case ScopePull:
		return s == ScopeSite || s.Includes(ScopeFleet)
	case ScopeFleet:
		return s == ScopePull || s.Includes(ScopePush)
	case ScopePush:
		return s == ScopePush || s == ScopeAdmin
	default:
		return s != "" && s == required
	}
}

// Routes that establish a robot's identity and trust.
var (
	// Enroll takes a site token. Repeating it with the same public key is safe.
	Enroll   = NewRoute[EnrollRequest, Enrollment]("enroll", ScopeSite)
	GetTrust = NewRoute[Empty, Trust]("trust", ScopePull)
)

// EnrollRequest registers a robot at the site of the caller's token.
type EnrollRequest struct {
	Robot string `cbor:"1,keyasint"`
	// PublicKey is in PKIX DER form.
	PublicKey []byte `cbor:"2,keyasint"`
	// Address is the host:port at which peers reach the robot.
	Address string `cbor:"3,keyasint,omitempty"`
	// TokenSeed is a secret of the robot, without which a leaked signing key would reveal its token.
	TokenSeed object.Digest `cbor:"4,keyasint,omitzero"`
	// StoreLocation identifies the machine and the data directory, and outlives the directory's content.
	StoreLocation object.Digest `cbor:"5,keyasint,omitzero"`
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
	// FormerNames are the site's other enrollments with the same StoreLocation. Their stores no longer exist.
	FormerNames []string `cbor:"8,keyasint,omitempty"`
}
