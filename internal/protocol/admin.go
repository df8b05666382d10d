package protocol

import (
	"crypto/rand"
	"math"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// Routes that manage tags and versions. A push token deletes only what it has created and no other token has changed.
var (
	SetTag        = NewRoute[SetTagRequest, TagRecord]("tags/set", ScopePush)
	DeleteTag     = NewRoute[DeleteRequest, Empty]("tags/delete", ScopePush)
	ListTags      = NewRoute[ListRequest, []TagEvent]("tags/list", ScopeInspect).WithResponseLimit(math.MaxInt32)
	GetTagHistory = NewRoute[Reference, []TagEvent]("tags/history", ScopeInspect).WithResponseLimit(math.MaxInt32)
	ListImages    = NewRoute[ListRequest, []ImageInfo]("images/list", ScopeInspect)
	// DeleteImage fails with CodeConflict while a tag names the version.
	DeleteImage = NewRoute[DeleteRequest, Empty]("images/delete", ScopePush)
)

// Routes that manage tokens.
var (
	CreateToken = NewRoute[CreateTokenRequest, TokenInfo]("tokens/create", ScopeAdmin).WithRequestIDHeader()
	ListTokens  = NewRoute[Empty, []TokenInfo]("tokens/list", ScopeAdmin)
	RevokeToken = NewRoute[RevokeTokenRequest, Empty]("tokens/revoke", ScopeAdmin).WithRequestIDHeader()
	// ClassifyCredential tells a client whether an edge may see its credential, without revealing that.
	ClassifyCredential = NewRoute[CredentialQuery, CredentialClass]("tokens/classify", ScopePublic)
)

// CredentialQuery describes a token by its Hash or, without one, a login.
type CredentialQuery struct {
	Hash object.Digest `cbor:"1,keyasint,omitzero"`
	// Issuer is that of the login's ID token, or empty for any issuer.
	Issuer string `cbor:"2,keyasint,omitempty"`
}

// CredentialClass repeats its Query, which an attestation does not cover otherwise.
type CredentialClass struct {
	Query CredentialQuery `cbor:"1,keyasint"`
	// IsAdmin is set for a token with ScopeAdmin, valid or not, and for a login whose issuer has a rule with that scope.
	IsAdmin bool `cbor:"2,keyasint,omitempty"`
	// IsUnknown means that the registry has no token with the hash.
	IsUnknown bool `cbor:"3,keyasint,omitempty"`
	// RevokedNumbers are those of RevokedNodesHeader, in a form that an edge can relay but not forge.
	RevokedNumbers []int `cbor:"4,keyasint,omitempty"`
	// HasRevokedNumbers is false if the node would omit that header.
	HasRevokedNumbers bool `cbor:"5,keyasint,omitempty"`
}

// ErrUnknownToken refuses a token of which the registry has no record.
var ErrUnknownToken = Errorf(CodeUnauthenticated, "authentication failed: the token is not valid for this registry")

// TokenPrefix starts every token, so that secret scanners can recognize one.
const TokenPrefix = "wisp_"

// GenerateToken returns a token with at least 128 random bits.
func GenerateToken() string { return TokenPrefix + rand.Text() }

const adminTokenPrefix = TokenPrefix + "admin_"

// GenerateAdminToken is GenerateToken for ScopeAdmin. A client can recognize the result before it has sent it anywhere.
func GenerateAdminToken() string { return adminTokenPrefix + rand.Text() }

// IsAdminToken reports whether token is a result of GenerateAdminToken. Those of logins and of release 4 are not.
func IsAdminToken(token string) bool { return strings.HasPrefix(token, adminTokenPrefix) }

// HashToken returns the form in which the registry stores token.
func HashToken(token string) object.Digest { return object.ComputeDigest([]byte(token)) }

// TokenIDLength is the number of hexadecimal digits of a TokenInfo.ID.
const TokenIDLength = 16

// ComputeTokenID returns the TokenInfo.ID of the token with the given hash.
func ComputeTokenID(hash object.Digest) string { return hash.Hex()[:TokenIDLength] }

// SetTagRequest atomically points Target at the version that Source names, in any repository.
type SetTagRequest struct {
	RequestID string    `cbor:"1,keyasint"`
	Source    Reference `cbor:"2,keyasint"`
	Target    Reference `cbor:"3,keyasint"`
	// IfSequence, unless nil, is the sequence that Target must have; 0 requires that Target does not exist.
	// A mismatch fails with CodeConflict.
	IfSequence *uint64 `cbor:"4,keyasint"`
	// IsForced is as in CommitRequest.
	IsForced bool `cbor:"5,keyasint,omitempty"`
}

// DeleteRequest deletes a tag or a version.
type DeleteRequest struct {
	RequestID string    `cbor:"1,keyasint"`
	Reference Reference `cbor:"2,keyasint"`
}

// ListRequest selects one repository, or all if Repository is empty.
type ListRequest struct {
	Repository string `cbor:"1,keyasint,omitempty" json:"repository,omitempty"`
}

// TagEvent is one change of a tag. A deletion repeats the record that it deleted.
type TagEvent struct {
	TagRecord  `cbor:"1,keyasint"`
	UnixTime   int64   `cbor:"2,keyasint" json:"unix_time"`
	IsDeletion bool    `cbor:"3,keyasint,omitempty" json:"is_deletion,omitempty"`
	Rollout    Rollout `cbor:"4,keyasint,omitzero" json:"rollout,omitzero"`
	// ReleaseSequence is the sequence at which GetNewestVersion last changed.
	ReleaseSequence uint64 `cbor:"5,keyasint,omitempty" json:"-"`
	// ReleaseTime is the UnixTime of that change, or zero if release 1 made it.
	ReleaseTime int64 `cbor:"20,keyasint,omitempty" json:"release_unix_time,omitempty"`
	Actor       Actor `cbor:"21,keyasint,omitzero" json:"actor,omitzero"`
	// IsExplicitMove marks a push, a SetTag or the completion of a rollout. Only the histories in the format
	// of release 3 have it.
	IsExplicitMove bool `cbor:"23,keyasint,omitempty" json:"-"`
	// StagePlan is nil for a manual rollout. It is replaced, never modified.
	StagePlan *StagePlan `cbor:"90,keyasint,omitempty" json:"stage_plan,omitempty"`
	// SiteRecords is set only within a node, for a tag's latest event.
	SiteRecords SiteRecordSource `cbor:"-" json:"-"`
}

// ImageInfo describes a committed version.
type ImageInfo struct {
	Repository string        `cbor:"1,keyasint" json:"repository"`
	Digest     object.Digest `cbor:"2,keyasint" json:"digest"`
	UnixTime   int64         `cbor:"3,keyasint" json:"unix_time"`
	Tags       []string      `cbor:"4,keyasint" json:"tags"`
}

// CreateTokenRequest registers a token that the client generated. ScopeSite requires Site, and ScopeStatus allows it.
type CreateTokenRequest struct {
	Hash        object.Digest `cbor:"1,keyasint"`
	Scope       Scope         `cbor:"2,keyasint"`
	Site        string        `cbor:"3,keyasint,omitempty"`
	Description string        `cbor:"4,keyasint,omitempty"`
	// Repositories limits the token, and the robots that it enrolls.
	Repositories RepositoryPatterns `cbor:"5,keyasint,omitempty"`
	// Lifetime, unless zero, makes the token expire. The robots that it has enrolled do not.
	Lifetime time.Duration `cbor:"6,keyasint,omitempty"`
}

// RevokeTokenRequest names a token by TokenInfo.ID.
type RevokeTokenRequest struct {
	ID string `cbor:"1,keyasint"`
}

// TokenInfo describes a token without revealing it.
type TokenInfo struct {
	// ID is the first 16 hexadecimal digits of the token's SHA-256.
	ID           string             `cbor:"1,keyasint" json:"id"`
	Scope        Scope              `cbor:"2,keyasint" json:"scope"`
	Site         string             `cbor:"3,keyasint,omitempty" json:"site,omitempty"`
	Robot        string             `cbor:"4,keyasint,omitempty" json:"robot,omitempty"`
	Description  string             `cbor:"5,keyasint,omitempty" json:"description,omitempty"`
	UnixTime     int64              `cbor:"6,keyasint" json:"unix_time"`
	IsRevoked    bool               `cbor:"7,keyasint,omitempty" json:"is_revoked"`
	Repositories RepositoryPatterns `cbor:"8,keyasint,omitempty" json:"repositories,omitempty"`
	// ExpiryTime is zero for a token that does not expire.
	ExpiryTime int64 `cbor:"9,keyasint,omitempty" json:"expiry_unix_time,omitempty"`
	// IsSuspended disables a restored token until ConfirmTokens, because it may have been revoked after the snapshot.
	IsSuspended bool `cbor:"15,keyasint,omitempty" json:"is_suspended,omitempty"`
	// RobotKey is the digest of the robot's public key. Only RevokeRobot sets it.
	RobotKey object.Digest `cbor:"16,keyasint,omitzero" json:"robot_key,omitzero"`
	// VisibleSite limits a status token. Unlike Site, it does not make the caller a member of that site.
	VisibleSite string `cbor:"30,keyasint,omitempty" json:"visible_site,omitempty"`
	// Identity is set for the token of a login.
	Identity Identity `cbor:"110,keyasint,omitzero" json:"identity,omitzero"`
}
