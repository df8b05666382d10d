// Package login exchanges the identities of OpenID Connect issuers for tokens. See docs/single-sign-on.md.
//
// Its routes are public. A request can select only an issuer that a rule names, and issuer limits the requests to that.
package login

import (
	"cmp"
	"context"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	maxRedirectURLLength = 512
	maxRefusalLength     = 600
)

// Service is safe for concurrent use. It keeps no state of a login, so any node can serve each of its steps.
type Service struct {
	store   *metadata.LoginStore
	issuers *issuerSet
	// getTime is the clock by which ID tokens expire.
	getTime    func() time.Time
	logger     *slog.Logger
	refusalLog *rate.Limiter
}

// NewService returns a Service, which the caller closes.
func NewService(store *metadata.LoginStore, getTime func() time.Time, logger *slog.Logger) *Service {
	return &Service{store: store, issuers: newIssuerSet(), getTime: getTime, logger: logger, refusalLog: rate.NewLimiter(1, 60)}
}

// Close closes the connections to issuers.
func (s *Service) Close() { s.issuers.transport.CloseIdleConnections() }

// RegisterRoutes serves the routes of rules and logins.
func (s *Service) RegisterRoutes(router *access.Router) {
	access.Register(router, protocol.SetLoginRule, s.store.SetRule)
	access.Register(router, protocol.DeleteLoginRule, s.store.DeleteRule)
	access.Register(router, protocol.ListLoginRules, s.store.ListRuleStatuses)
	access.Register(router, protocol.BeginLogin, s.BeginLogin)
	access.Register(router, protocol.ExchangeLogin, s.ExchangeLogin)
	access.Register(router, protocol.RenewLogin, s.store.RenewToken)
	access.Register(router, protocol.GetLayerCacheSecret, s.store.GetLayerCacheSecret)
}

// EndLogin is metadata.LoginStore.EndLogin.
func (s *Service) EndLogin(ctx context.Context, token string) error {
	return s.store.EndLogin(ctx, token)
}

// ListCachedClientRules is listClientRules on this node's possibly stale state.
func (s *Service) ListCachedClientRules() []string { return listClientRules(s.store.ListCachedRules()) }

// listClientRules returns the name of the first rule of each client with which people can log in.
func listClientRules(rules []metadata.LoginRule) (names []string) {
	for _, rule := range rules {
		if rule.AllowsBrowser && selectClientRules(rules, rule)[0].Name == rule.Name {
			names = append(names, rule.Name)
		}
	}
	return names
}

// selectClientRules returns the rules that have the issuer and the client of client.
func selectClientRules(rules []metadata.LoginRule, client metadata.LoginRule) []metadata.LoginRule {
	return slices.DeleteFunc(slices.Clone(rules), func(rule metadata.LoginRule) bool {
		return !rule.AllowsBrowser || rule.Issuer != client.Issuer || rule.Audience != client.Audience
	})
}

// findClientRule returns the rule with name or, if name is empty, one of the only client.
func findClientRule(rules []metadata.LoginRule, name string) (metadata.LoginRule, error) {
	switch names := listClientRules(rules); {
	case len(names) == 0:
		return metadata.LoginRule{}, protocol.Errorf(protocol.CodeNotFound, "no OIDC rule has a client ID, which a login with a browser needs")
	case name == "" && len(names) > 1:
		return metadata.LoginRule{}, protocol.Errorf(protocol.CodeInvalid, "the OIDC rules have several clients: state a rule, such as %s", strings.Join(names, " or "))
	default:
		name = cmp.Or(name, names[0])
	}
	index := slices.IndexFunc(rules, func(rule metadata.LoginRule) bool { return rule.Name == name && rule.AllowsBrowser })
	if index < 0 {
		return metadata.LoginRule{}, protocol.Errorf(protocol.CodeNotFound, "OIDC rule %.64q with a client ID not found", name)
	}
	return rules[index], nil
}

// validateRedirectURL checks only the form. The issuer decides which URLs its client has.
func validateRedirectURL(text string) error {
	if location, err := url.Parse(text); err != nil || len(text) > maxRedirectURLLength || !protocol.IsSecureURL(location) {
		return protocol.Errorf(protocol.CodeInvalid, "invalid redirect URL %.100q: expected https, or http on a loopback address", text)
	}
	return nil
}

// BeginLogin implements protocol.BeginLogin.
func (s *Service) BeginLogin(ctx context.Context, request protocol.BeginLoginRequest) (response protocol.BeginLoginResponse, err error) {
	if expected := len(protocol.CodeVerifier("").ComputeChallenge()); len(request.Challenge) != expected {
		return response, protocol.Errorf(protocol.CodeInvalid, "the code challenge has %d bytes, expected %d", len(request.Challenge), expected)
	}
	if err := validateRedirectURL(request.RedirectURL); err != nil {
		return response, err
	}
	rules, err := s.store.ListRules(ctx)
	if err != nil {
		return response, err
	}
	client, err := findClientRule(rules, request.Rule)
	if err != nil {
		return response, err
	}
	response.ClientRule = client.Name
	response.URL, err = s.issuers.getIssuer(client.Issuer).buildAuthorizationURL(ctx, selectClientRules(rules, client), request)
	return response, err
}

// ExchangeLogin implements protocol.ExchangeLogin.
func (s *Service) ExchangeLogin(ctx context.Context, request protocol.ExchangeLoginRequest) (protocol.TokenInfo, error) {
	return s.ExchangeLoginForScope(ctx, request, protocol.ScopePublic)
}

// ExchangeLoginForScope is ExchangeLogin, but prefers the rules whose tokens may call the routes with routeScope.
func (s *Service) ExchangeLoginForScope(ctx context.Context, request protocol.ExchangeLoginRequest, routeScope protocol.Scope) (protocol.TokenInfo, error) {
	switch {
	case request.Hash.IsZero() || request.Hash == protocol.HashToken(""):
		return protocol.TokenInfo{}, protocol.Errorf(protocol.CodeInvalid, "token is empty")
	case (request.IDToken == "") == (request.Code == nil):
		return protocol.TokenInfo{}, protocol.Errorf(protocol.CodeInvalid, "expected either an ID token or an authorization code")
	case request.Lifetime < protocol.MinLoginLifetime || request.Lifetime > protocol.MaxLoginLifetime:
		return protocol.TokenInfo{}, protocol.Errorf(protocol.CodeInvalid, "invalid token lifetime %s: expected %s to %s", request.Lifetime, protocol.MinLoginLifetime, protocol.MaxLoginLifetime)
	}
	// The issuer would refuse the code of a repeated request.
	if info, found, err := s.store.FindToken(ctx, request.Hash); found || err != nil {
		return info, err
	}

	info, err := s.createToken(ctx, request, routeScope)
	if err == nil {
		s.logger.Info("accepted a login", "rule", info.Identity.Rule, "subject", info.Identity.Subject, "name", info.Identity.Name, "token_id", info.ID)
	} else if s.refusalLog.Allow() {
		s.logger.Warn("refused a login", "error", err)
	}
	return info, err
}

func (s *Service) createToken(ctx context.Context, request protocol.ExchangeLoginRequest, routeScope protocol.Scope) (info protocol.TokenInfo, err error) {
	rules, err := s.store.ListRules(ctx)
	if err != nil {
		return info, err
	}
	var verified claims
	if request.Code == nil {
		verified, err = s.verifyIDToken(ctx, rules, request.IDToken)
	} else {
		verified, rules, err = s.redeemCode(ctx, rules, *request.Code)
	}
	if err != nil {
		return info, err
	}
	if rules, err = verified.selectAcceptingRules(rules, request.Rule); err != nil {
		return info, err
	}
	rule, err := s.selectRule(ctx, rules, routeScope)
	if err != nil {
		return info, err
	}
	return s.store.CreateToken(ctx, request, rule, verified.getText("sub"), verified.getDisplayName())
}

// selectRule returns the first of rules with the widest rights. It prefers those that are not suspended, and among them those
// that allow routeScope. rules is not empty.
func (s *Service) selectRule(ctx context.Context, rules []metadata.LoginRule, routeScope protocol.Scope) (metadata.LoginRule, error) {
	unsuspended, err := s.store.SelectUnsuspendedRules(ctx, rules)
	if len(unsuspended) > 0 {
		rules = unsuspended
	}
	sufficient := slices.DeleteFunc(slices.Clone(rules), func(rule metadata.LoginRule) bool {
		principal := access.Principal{Scope: rule.Scope, Repositories: rule.Repositories, VisibleSite: rule.VisibleSite}
		return routeScope != protocol.ScopePublic && principal.CheckScope(routeScope) != nil
	})
	if len(sufficient) > 0 {
		rules = sufficient
	}
	return slices.MaxFunc(rules, func(left, right metadata.LoginRule) int { return left.CompareRights(right.LoginRule) }), err
}

// redeemCode returns the claims of the person who has logged in, and those of rules that have the client of code.
func (s *Service) redeemCode(ctx context.Context, rules []metadata.LoginRule, code protocol.AuthorizationCode) (claims, []metadata.LoginRule, error) {
	client, err := findClientRule(rules, code.ClientRule)
	if err = cmp.Or(err, validateRedirectURL(code.RedirectURL)); err != nil {
		return nil, nil, err
	}
	// All issuers share the redirect URL, so one could send the browser to another, and would then receive that one's code and verifier.
	if code.Issuer != "" && code.Issuer != client.Issuer {
		return nil, nil, newRefusal("the authorization code is of the issuer %.200q, expected %s", code.Issuer, client.Issuer)
	}
	rules = selectClientRules(rules, client)
	idToken, err := s.issuers.getIssuer(client.Issuer).redeemCode(ctx, rules, code)
	if err != nil {
		return nil, nil, err
	}
	verified, err := s.verifyIDToken(ctx, rules, idToken)
	// The nonce ties the code to its verifier even if the issuer ignores PKCE.
	if err == nil && verified.getText("nonce") != code.Verifier.ComputeChallenge() {
		err = newRefusal("the ID token has the nonce of another login")
	}
	return verified, rules, err
}

// verifyIDToken checks all but the audience of idToken, whose issuer must be that of one of rules.
func (s *Service) verifyIDToken(ctx context.Context, rules []metadata.LoginRule, idToken string) (claims, error) {
	unverified, keyID, err := parseIDToken(idToken)
	if err != nil {
		return nil, err
	}
	issuerURL := unverified.getText("iss")
	if !slices.ContainsFunc(rules, func(rule metadata.LoginRule) bool { return rule.Issuer == issuerURL }) {
		return nil, newRefusal("no OIDC rule has the issuer %.200q", issuerURL)
	}
	return s.issuers.getIssuer(issuerURL).verifyIDToken(ctx, idToken, keyID, s.getTime)
}

func newRefusal(format string, arguments ...any) error {
	refusal := protocol.Errorf(protocol.CodeUnauthenticated, "login refused: "+format, arguments...)
	return protocol.Errorf(protocol.CodeUnauthenticated, "%s", protocol.TruncateText(refusal.Error(), maxRefusalLength))
}
