package protocol

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"net/url"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// Routes that manage the rules of single sign-on. See docs/single-sign-on.md.
var (
	// SetLoginRule creates or replaces a rule. Unless the new rule only widens the old, it disables the old one's tokens.
	SetLoginRule    = NewRoute[SetLoginRuleRequest, Empty]("oidc/set", ScopeAdmin).WithRequestIDHeader()
	DeleteLoginRule = NewRoute[string, Empty]("oidc/delete", ScopeAdmin).WithRequestIDHeader()
	ListLoginRules  = NewRoute[Empty, []LoginRuleStatus]("oidc/list", ScopeAdmin)
)

// Routes of a login. They have no request ID, because the registry would record the refusals of anonymous callers.
var (
	// BeginLogin returns the issuer's page at which a person logs in. It stores nothing.
	BeginLogin = NewRoute[BeginLoginRequest, BeginLoginResponse]("login/begin", ScopePublic)
	// ExchangeLogin registers a token for an identity. A repetition returns the same token. An ID token can list many groups.
	ExchangeLogin = NewRoute[ExchangeLoginRequest, TokenInfo]("login/exchange", ScopePublic).WithRequestLimit(32 << 10)
	// RenewLogin extends a token that has not expired, up to LoginRule.MaxDuration after its login.
	RenewLogin = NewRoute[RenewLoginRequest, LoginExpiry]("login/renew", ScopePublic)
	// GetLayerCacheSecret returns a secret that all tokens of the caller's Identity share.
	GetLayerCacheSecret = NewRoute[Empty, string]("login/cache-secret", ScopePush)
)

// Limits of ExchangeLoginRequest.Lifetime and LoginRule.MaxDuration.
const (
	MinLoginLifetime     = 5 * time.Second
	MaxLoginLifetime     = time.Hour
	DefaultLoginDuration = 12 * time.Hour
	MaxLoginDuration     = 7 * 24 * time.Hour
)

const loginTokenPrefix = TokenPrefix + "login_"

// DeriveLoginToken returns the token that renewalSecret can renew. The token does not reveal the secret, and so cannot renew itself.
func DeriveLoginToken(renewalSecret string) string {
	return loginTokenPrefix + object.ComputeDigest([]byte("wisp.login-token.v1 " + renewalSecret)).Hex()[:32]
}

// IsLoginToken reports whether token is a result of DeriveLoginToken.
func IsLoginToken(token string) bool { return strings.HasPrefix(token, loginTokenPrefix) }

// LoginRule gives rights to the identities of one issuer whose ID tokens have Audience and all of Claims.
type LoginRule struct {
	Name     string `cbor:"1,keyasint" json:"name"`
	Issuer   string `cbor:"2,keyasint" json:"issuer"`
	Audience string `cbor:"3,keyasint" json:"audience"`
	// AllowsBrowser means that Audience is the ID of a client with which people log in.
	AllowsBrowser bool `cbor:"4,keyasint,omitempty" json:"allows_browser"`
	// Claims have the form NAME=VALUE.
	Claims []string `cbor:"5,keyasint" json:"claims"`
	// Scope, Repositories and VisibleSite are as in TokenInfo.
	Scope        Scope              `cbor:"6,keyasint" json:"scope"`
	Repositories RepositoryPatterns `cbor:"7,keyasint,omitempty" json:"repositories,omitempty"`
	VisibleSite  string             `cbor:"8,keyasint,omitempty" json:"visible_site,omitempty"`
	// MaxDuration is the time after a login beyond which no renewal extends its token.
	MaxDuration time.Duration `cbor:"9,keyasint" json:"max_duration_nanoseconds"`
}

// SetLoginRuleRequest has a ClientSecret only if the rule allows a browser, and the issuer requires one.
type SetLoginRuleRequest struct {
	Rule         LoginRule `cbor:"1,keyasint"`
	ClientSecret string    `cbor:"2,keyasint,omitempty"`
}

// LoginRuleStatus describes a rule without its secrets.
type LoginRuleStatus struct {
	LoginRule `cbor:"1,keyasint"`
	// IsSuspended disables a rule from before a loss of writes until it is set again, because its deletion may be among them.
	IsSuspended bool `cbor:"2,keyasint,omitempty" json:"is_suspended"`
}

// Identity is a person or CI job that a LoginRule has accepted. It is zero for a token that an admin has created.
type Identity struct {
	// ID is the same for all logins with one rule's name, issuer and subject. It differs from every TokenInfo.ID.
	ID      string `cbor:"1,keyasint" json:"id"`
	Rule    string `cbor:"2,keyasint" json:"rule"`
	Subject string `cbor:"3,keyasint" json:"subject"`
	// Name is an email address or a user name, if the ID token has one. It grants nothing.
	Name string `cbor:"4,keyasint,omitempty" json:"name,omitempty"`
	// GrantID is that of the rule at the login. The identity has rights only while the rule still has it.
	GrantID string `cbor:"5,keyasint" json:"-"`
	// Scope is that of the rule at the login. Release 4 omits it.
	Scope Scope `cbor:"6,keyasint,omitempty" json:"-"`
}

// IsZero reports whether i is no identity.
func (i Identity) IsZero() bool { return i.ID == "" }

// String returns RULE:SUBJECT.
func (i Identity) String() string { return i.Rule + ":" + i.Subject }

// CodeVerifier is the secret of one login with a browser (RFC 7636). Only its holder can redeem the issuer's code.
type CodeVerifier string

// GenerateCodeVerifier returns 256 random bits in 52 characters.
func GenerateCodeVerifier() CodeVerifier { return CodeVerifier(rand.Text() + rand.Text()) }

// ComputeChallenge returns the S256 challenge of v, which is also the login's state and nonce.
func (v CodeVerifier) ComputeChallenge() string {
	hash := sha256.Sum256([]byte(v))
	return base64.RawURLEncoding.EncodeToString(hash[:])
}

// BeginLoginRequest needs a Rule only if the rules have several clients.
type BeginLoginRequest struct {
	Rule        string `cbor:"1,keyasint,omitempty"`
	RedirectURL string `cbor:"2,keyasint"`
	Challenge   string `cbor:"3,keyasint"`
}

// BeginLoginResponse has the URL to open, and the AuthorizationCode.ClientRule of its result.
type BeginLoginResponse struct {
	URL        string `cbor:"1,keyasint"`
	ClientRule string `cbor:"2,keyasint"`
}

// AuthorizationCode is the result of a login with a browser.
type AuthorizationCode struct {
	// ClientRule names a rule with the issuer and the client of Code.
	ClientRule  string       `cbor:"1,keyasint"`
	Code        string       `cbor:"2,keyasint"`
	Verifier    CodeVerifier `cbor:"3,keyasint"`
	RedirectURL string       `cbor:"4,keyasint"`
	// Issuer is the parameter iss of the redirect (RFC 9207), or empty.
	Issuer string `cbor:"5,keyasint,omitempty"`
}

// ParseResult sets Code and Issuer from the query with which an issuer has redirected a browser.
func (c *AuthorizationCode) ParseResult(query url.Values) error {
	if c.Code, c.Issuer = query.Get("code"), query.Get("iss"); c.Code == "" {
		return Errorf(CodeForbidden, "the issuer has refused the login with %.100q: %.300q", query.Get("error"), query.Get("error_description"))
	}
	return nil
}

// ExchangeLoginRequest has either an IDToken or a Code.
type ExchangeLoginRequest struct {
	// Hash is that of a token which the client has generated.
	Hash    object.Digest      `cbor:"1,keyasint"`
	IDToken string             `cbor:"2,keyasint,omitempty"`
	Code    *AuthorizationCode `cbor:"3,keyasint,omitempty"`
	// Rule, unless empty, excludes all other rules. Of several that match, that with the widest scope applies.
	Rule     string        `cbor:"4,keyasint,omitempty"`
	Lifetime time.Duration `cbor:"5,keyasint"`
}

// RenewLoginRequest changes nothing unless ExpiryTime is the token's current one, so a delayed duplicate has no effect.
type RenewLoginRequest struct {
	RenewalSecret string `cbor:"1,keyasint"`
	ExpiryTime    int64  `cbor:"2,keyasint,omitempty"`
}

// LoginExpiry tells a client when to renew its token, without relying on the client's clock.
type LoginExpiry struct {
	ExpiryTime   int64         `cbor:"1,keyasint"`
	RenewalDelay time.Duration `cbor:"2,keyasint"`
	// IsFinal means that the token has reached LoginRule.MaxDuration.
	IsFinal bool `cbor:"3,keyasint,omitempty"`
}
