package protocol

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

const (
	maxLoginClaimCount = 16
	maxLoginTextLength = 512
)

// loginScopes are the scopes of rules, from the narrowest to the widest.
var loginScopes = []Scope{ScopeStatus, ScopePull, ScopePush, ScopeAdmin}

// unselectiveClaims can have the same value for every customer of an issuer.
var unselectiveClaims = []string{"iss", "aud", "azp", "email_verified"}

// Validate checks all but the combination of r's rights, whose rules are those of a token.
func (r LoginRule) Validate() error {
	if err := ValidateName("rule", r.Name); err != nil {
		return err
	}
	issuer, err := url.Parse(r.Issuer)
	switch {
	case err != nil || len(r.Issuer) > maxLoginTextLength || !IsSecureURL(issuer) || strings.ContainsAny(r.Issuer, "?# "):
		return Errorf(CodeInvalid, "invalid issuer %.100q: expected the claim iss of its ID tokens, an https URL without a query", r.Issuer)
	case strings.TrimSpace(r.Audience) == "" || len(r.Audience) > maxLoginTextLength:
		return Errorf(CodeInvalid, "a rule needs an audience or a client ID of 1 to %d bytes", maxLoginTextLength)
	case !slices.Contains(loginScopes, r.Scope):
		return Errorf(CodeInvalid, "invalid scope %.100q: expected push, pull, status or admin", r.Scope)
	case r.MaxDuration < MinLoginLifetime || r.MaxDuration > MaxLoginDuration:
		return Errorf(CodeInvalid, "invalid maximum duration %s: expected %s to %s", r.MaxDuration, MinLoginLifetime, MaxLoginDuration)
	case len(r.Claims) > maxLoginClaimCount:
		return Errorf(CodeInvalid, "%d claims exceed the limit of %d", len(r.Claims), maxLoginClaimCount)
	}

	isSelective := false
	for _, claim := range r.Claims {
		name, value, _ := strings.Cut(claim, "=")
		if name == "" || value == "" || len(claim) > maxLoginTextLength {
			return Errorf(CodeInvalid, "invalid claim %.100q: expected NAME=VALUE of at most %d bytes", claim, maxLoginTextLength)
		}
		isSelective = isSelective || !slices.Contains(unselectiveClaims, name)
	}
	if !isSelective {
		return Errorf(CodeInvalid, "a rule needs a claim other than %s, because it would accept every user of the issuer", strings.Join(unselectiveClaims, ", "))
	}
	return nil
}

// Includes reports whether r accepts every identity that other accepts, with at least the same rights.
func (r LoginRule) Includes(other LoginRule) bool {
	hasSameClient := r.Issuer == other.Issuer && r.Audience == other.Audience && (r.AllowsBrowser || !other.AllowsBrowser)
	hasFurtherClaim := slices.ContainsFunc(r.Claims, func(claim string) bool { return !slices.Contains(other.Claims, claim) })
	return hasSameClient && !hasFurtherClaim && r.includesRights(other) && r.MaxDuration >= other.MaxDuration
}

func (r LoginRule) includesRights(other LoginRule) bool {
	includesRepositories := r.listAllowedPatterns().Includes(other.listAllowedPatterns())
	return r.Scope.Includes(other.Scope) && includesRepositories && (r.VisibleSite == "" || r.VisibleSite == other.VisibleSite)
}

// listAllowedPatterns returns the patterns that apply to the tokens of r in a registry with site data.
func (r LoginRule) listAllowedPatterns() RepositoryPatterns {
	if r.Scope == ScopePush {
		return UnitePatterns(r.Repositories).ApplySiteData(r.Scope, "")
	}
	return r.Repositories.ApplySiteData(r.Scope, "")
}

// CompareRights orders rules by their scopes, from the narrowest. Within a scope, a rule follows those whose sites and
// repositories it exceeds.
func (r LoginRule) CompareRights(other LoginRule) int {
	switch isWider, isNarrower := r.includesRights(other), other.includesRights(r); {
	case r.Scope != other.Scope || isWider == isNarrower:
		return slices.Index(loginScopes, r.Scope) - slices.Index(loginScopes, other.Scope)
	case isWider:
		return 1
	default:
		return -1
	}
}

// IsSecureURL reports whether location has no credentials, and either uses TLS or stays on the machine.
func IsSecureURL(location *url.URL) bool {
	usesTLS := location.Scheme == "https" && location.Hostname() != ""
	return location.User == nil && (usesTLS || IsLoopbackURL(location))
}

// IsLoopbackURL reports whether location is a plain HTTP URL of a loopback IP address.
func IsLoopbackURL(location *url.URL) bool {
	address, err := netip.ParseAddr(location.Hostname())
	return location.Scheme == "http" && err == nil && address.IsLoopback()
}
