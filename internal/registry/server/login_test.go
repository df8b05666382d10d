package server_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/login/logintest"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// loginFixture has a cluster with the rule ci, which accepts the issuer's jobs.
type loginFixture struct {
	*servertest.Cluster
	t                *testing.T
	issuer           *logintest.Issuer
	rule             protocol.LoginRule
	admin, anonymous *client.Client
	// clockOffset is added to the time by which the nodes' tokens expire.
	clockOffset atomic.Int64
}

func startLoginFixture(t *testing.T, nodeCount int, scope protocol.Scope) *loginFixture {
	t.Parallel()
	f := &loginFixture{Cluster: servertest.Start(t, nodeCount), t: t, issuer: logintest.Start(t)}
	f.admin, f.anonymous, f.rule = f.NewClient(f.AdminToken), f.NewClient(""), f.issuer.NewJobRule("ci", scope)
	for _, node := range f.Nodes {
		node.Metadata.Clock.SetClock(func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) })
	}
	require.NoError(t, f.setRule(f.rule))
	return f
}

func (f *loginFixture) setRule(rule protocol.LoginRule) error {
	_, err := client.Call(f.t.Context(), f.admin, protocol.SetLoginRule, protocol.SetLoginRuleRequest{Rule: rule})
	return err
}

func newExchangeRequest(renewalSecret, idToken string) protocol.ExchangeLoginRequest {
	return protocol.ExchangeLoginRequest{Hash: protocol.HashToken(protocol.DeriveLoginToken(renewalSecret)), IDToken: idToken, Lifetime: time.Hour}
}

// exchangeOnce does not repeat a request that the node could not serve.
func (f *loginFixture) exchangeOnce(idToken string) error {
	config := f.NewClientConfig("")
	config.RetryTimeout = -time.Second
	registry, err := client.New(config)
	require.NoError(f.t, err)
	defer registry.Close()
	_, err = client.Call(f.t.Context(), registry, protocol.ExchangeLogin, newExchangeRequest(rand.Text(), idToken))
	return err
}

func (f *loginFixture) logIn(changes logintest.Claims) (token string, info protocol.TokenInfo) {
	secret := rand.Text()
	return protocol.DeriveLoginToken(secret), servertest.CallRoute(f.t, f.anonymous, protocol.ExchangeLogin, newExchangeRequest(secret, f.issuer.SignIDToken(changes)))
}

func (f *loginFixture) renewToken(secret string, expiryTime int64) (protocol.LoginExpiry, error) {
	return client.Call(f.t.Context(), f.anonymous, protocol.RenewLogin, protocol.RenewLoginRequest{RenewalSecret: secret, ExpiryTime: expiryTime})
}

func TestLoginAcceptsOnlyAValidIDTokenWithAllClaims(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	otherIssuer, mailRule := logintest.Start(t), f.issuer.NewJobRule("mail", protocol.ScopeAdmin)
	mailRule.Claims = []string{"email=operator@example.com", "account=9007199254740993"}
	require.NoError(t, f.setRule(mailRule))

	_, info := f.logIn(logintest.Claims{"aud": []string{"other", "wisp"}, "repository_id": "42"})
	require.Equal(t, []any{protocol.ScopePush, "ci:" + logintest.Subject}, []any{info.Scope, info.Identity.String()})
	require.InDelta(t, time.Hour.Seconds(), info.ExpiryTime-info.UnixTime, 60)
	operator := logintest.Claims{"email": "operator@example.com", "email_verified": true, "account": 9007199254740993}
	_, info = f.logIn(operator)
	require.Equal(t, []any{protocol.ScopeAdmin, "operator@example.com"}, []any{info.Scope, info.Identity.Name}, "the widest scope applies")
	request := newExchangeRequest(rand.Text(), f.issuer.SignIDToken(operator))
	request.Rule = "ci"
	require.Equal(t, protocol.ScopePush, servertest.CallRoute(t, f.anonymous, protocol.ExchangeLogin, request).Scope)

	for expected, changes := range map[string]logintest.Claims{
		"ci needs another value of the claim aud":           {"aud": "other"},
		"ci needs another value of the claim ref":           {"ref": "refs/heads/main2"},
		"ci needs another value of the claim repository_id": {"repository_id": nil},
		"claim email_verified":                              {"ref": "other", "email": "operator@example.com", "account": 9007199254740993},
		"claim account":                                     {"ref": "other", "email": "operator@example.com", "email_verified": true, "account": 9007199254740992},
		"token is expired":                                  {"exp": time.Now().Add(-time.Minute).Unix()},
		"before the nbf":                                    {"nbf": time.Now().Add(time.Hour).Unix()},
		"the claim sub has 0 bytes":                         {"sub": ""},
		"no OIDC rule has the issuer":                       {"iss": otherIssuer.Issuer()},
		"limit":                                             {"padding": strings.Repeat("x", 32<<10)},
	} {
		assert.ErrorContains(t, f.exchangeOnce(f.issuer.SignIDToken(changes)), expected)
	}
	payload := strings.Split(f.issuer.SignIDToken(nil), ".")[1]
	for _, algorithm := range []string{"none", "HS256"} {
		header := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"` + algorithm + `"}`))
		assert.ErrorContains(t, f.exchangeOnce(header+"."+payload+"."), "expected a JWT with a public-key signature")
	}
	otherIssuer.RotateKey(true)
	assert.ErrorContains(t, f.exchangeOnce(otherIssuer.SignIDToken(logintest.Claims{"iss": f.issuer.Issuer()})), "failed to verify signature")
	require.Zero(t, otherIssuer.RequestCount.Load())

	request.Hash = protocol.HashToken(f.AdminToken)
	_, err := client.Call(t.Context(), f.anonymous, protocol.ExchangeLogin, request)
	require.ErrorContains(t, err, "not valid for this registry", "a login must not describe or replace another token")
}

func TestLoginRuleNeedsAnAudienceAndASelectiveClaim(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	for expected, change := range map[string]func(*protocol.LoginRule){
		"needs an audience":               func(rule *protocol.LoginRule) { rule.Audience = "" },
		"needs a claim":                   func(rule *protocol.LoginRule) { rule.Claims = nil },
		"other than iss, aud":             func(rule *protocol.LoginRule) { rule.Claims = []string{"aud=wisp"} },
		"invalid claim":                   func(rule *protocol.LoginRule) { rule.Claims = []string{"ref="} },
		"invalid issuer":                  func(rule *protocol.LoginRule) { rule.Issuer = "http://issuer.invalid" },
		"invalid scope":                   func(rule *protocol.LoginRule) { rule.Scope = protocol.ScopeSite },
		"cannot have a site":              func(rule *protocol.LoginRule) { rule.VisibleSite = "depot" },
		"cannot have repository patterns": func(rule *protocol.LoginRule) { rule.Scope, rule.Repositories = protocol.ScopeAdmin, []string{"app"} },
	} {
		rule := f.rule
		change(&rule)
		assert.ErrorContains(t, f.setRule(rule), expected)
	}
	require.Equal(t, []protocol.LoginRuleStatus{{LoginRule: f.rule}}, servertest.CallRoute(t, f.admin, protocol.ListLoginRules, protocol.Empty{}))
}

func TestNarrowingOrDeletingARuleDisablesItsTokens(t *testing.T) {
	f := startLoginFixture(t, 3, protocol.ScopePush)
	for name, change := range map[string]func(*protocol.LoginRule){
		"claim":        func(rule *protocol.LoginRule) { rule.Claims = append(slices.Clone(rule.Claims), "environment=release") },
		"audience":     func(rule *protocol.LoginRule) { rule.Audience = "other" },
		"issuer":       func(rule *protocol.LoginRule) { rule.Issuer += "/other" },
		"scope":        func(rule *protocol.LoginRule) { rule.Scope = protocol.ScopePull },
		"repositories": func(rule *protocol.LoginRule) { rule.Repositories = []string{"acme/*"} },
		"duration":     func(rule *protocol.LoginRule) { rule.MaxDuration = time.Hour },
		"deletion":     nil,
	} {
		token, _ := f.logIn(nil)
		rule := f.rule
		rule.Claims = rule.Claims[:1]
		require.NoError(t, f.setRule(rule))
		require.NoError(t, f.setRule(rule))
		require.NoError(t, checkToken(t, f.Cluster, token), "a wider or equal rule keeps its tokens")
		runningRequest, cancel := context.WithCancelCause(t.Context())
		notify.StartWatcher(runningRequest, cancel, f.Nodes[2].Metadata.Tokens.NewRevocationCheck(token))

		if change == nil {
			servertest.CallRoute(t, f.admin, protocol.DeleteLoginRule, "ci")
		} else {
			change(&rule)
			require.NoError(t, f.setRule(rule))
		}
		require.NoError(t, f.setRule(f.rule), "the former rule must not enable them again")
		for _, node := range f.Nodes {
			_, err := node.Metadata.Tokens.AuthenticateToken(t.Context(), token)
			require.ErrorContains(t, err, "OIDC rule ci was deleted or narrowed", name)
		}
		<-runningRequest.Done()
	}
}

func TestNoWriteCommitsAfterDeletionOfItsRule(t *testing.T) {
	logins := startLoginFixture(t, 3, protocol.ScopeAdmin)
	for _, name := range slices.Sorted(maps.Keys(writeCases)) {
		if strings.Contains(name, " ") || slices.Contains([]string{"identity/renew", "enroll", "tokens/create"}, name) { // A login cannot make these writes.
			continue
		}
		t.Run(name, func(t *testing.T) {
			require.NoError(t, logins.setRule(logins.rule))
			f := newWriteFixture(t, logins.Cluster)
			f.token, _ = logins.logIn(nil)
			write, expected := writeCases[name](f), make(chan map[string]string, 1)
			f.afterAuthentication.Store(new(func() {
				_, err := f.Nodes[1].Metadata.Logins.DeleteRule(t.Context(), "ci")
				assert.NoError(t, err)
				expected <- f.readState()
			}))
			require.ErrorContains(t, write.send(), "was deleted or narrowed")
			require.Equal(t, <-expected, f.readState())
		})
	}
}

func TestLoginCannotOutliveItself(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopeAdmin)
	f.rule.MaxDuration = 2 * time.Hour
	require.NoError(t, f.setRule(f.rule))
	secret := rand.Text()
	token, info := protocol.DeriveLoginToken(secret), servertest.CallRoute(t, f.anonymous, protocol.ExchangeLogin, newExchangeRequest(secret, f.issuer.SignIDToken(nil)))

	_, err := client.Call(t.Context(), f.NewClient(token), protocol.RevokeToken, newRevokeRequest(f.AdminToken))
	require.ErrorContains(t, err, "last admin token that does not expire")
	creation := protocol.CreateTokenRequest{Hash: protocol.HashToken(protocol.GenerateToken()), Scope: protocol.ScopeAdmin}
	_, err = client.Call(t.Context(), f.NewClient(token), protocol.CreateToken, creation)
	require.ErrorContains(t, err, "needs --expires")
	creation.Lifetime = 24 * time.Hour
	servertest.CallRoute(t, f.NewClient(token), protocol.CreateToken, creation)
	_, err = f.renewToken(token, info.ExpiryTime)
	require.ErrorContains(t, err, "not valid for this registry", "the token is not its own renewal secret")

	expiry := protocol.LoginExpiry{ExpiryTime: info.ExpiryTime}
	for index, expectedExtension := range []time.Duration{50 * time.Minute, time.Hour} {
		expiry, err = f.renewAfter(50*time.Minute, secret, expiry)
		require.NoError(t, err)
		require.NoError(t, checkToken(t, f.Cluster, token))
		require.InDelta(t, expectedExtension.Seconds(), expiry.ExpiryTime-info.ExpiryTime, 120)
		require.Equal(t, index == 1, expiry.IsFinal)
	}
	_, err = f.renewAfter(50*time.Minute, secret, expiry)
	require.ErrorContains(t, err, "expired at")
	require.ErrorContains(t, checkToken(t, f.Cluster, token), "expired at")
}

func (f *loginFixture) renewAfter(delay time.Duration, secret string, previous protocol.LoginExpiry) (protocol.LoginExpiry, error) {
	f.clockOffset.Add(int64(delay))
	return f.renewToken(secret, previous.ExpiryTime)
}

func TestDelayedDuplicatesOfALoginHaveNoEffect(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	secret := rand.Text()
	request := newExchangeRequest(secret, f.issuer.SignIDToken(nil))
	info := servertest.CallRoute(t, f.anonymous, protocol.ExchangeLogin, request)
	initial := protocol.LoginExpiry{ExpiryTime: info.ExpiryTime}
	renewed, err := f.renewAfter(30*time.Minute, secret, initial)
	require.NoError(t, err)
	require.Greater(t, renewed.ExpiryTime, info.ExpiryTime)

	repeated, err := f.renewAfter(30*time.Minute, secret, initial)
	require.NoError(t, err)
	require.Equal(t, renewed.ExpiryTime, repeated.ExpiryTime)
	require.Equal(t, renewed.ExpiryTime, servertest.CallRoute(t, f.anonymous, protocol.ExchangeLogin, request).ExpiryTime)

	servertest.CallRoute(t, f.admin, protocol.RevokeToken, protocol.RevokeTokenRequest{ID: info.ID})
	_, err = client.Call(t.Context(), f.anonymous, protocol.ExchangeLogin, request)
	require.ErrorContains(t, err, "is revoked")
	_, err = f.renewToken(secret, renewed.ExpiryTime)
	require.ErrorContains(t, err, "is revoked")
}

func TestIdentityKeepsItsRightsAfterExpiryButNotAfterRevocation(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	tokens := f.Nodes[0].Metadata.Tokens
	_, expired := f.logIn(nil)
	_, revoked := f.logIn(nil)
	servertest.CallRoute(t, f.admin, protocol.RevokeToken, protocol.RevokeTokenRequest{ID: revoked.ID})
	f.clockOffset.Add(int64(2 * time.Hour))
	_, err := tokens.GetPrincipal(t.Context(), revoked.ID, revoked.Identity)
	require.ErrorContains(t, err, "is revoked")

	require.NoError(t, tokens.PruneTokens(t.Context(), 2*time.Hour))
	principal, err := tokens.GetPrincipal(t.Context(), expired.ID, expired.Identity)
	require.NoError(t, err)
	require.Equal(t, protocol.ScopePush, principal.Scope)
	_, err = tokens.GetPrincipal(t.Context(), revoked.ID, revoked.Identity)
	require.ErrorContains(t, err, "is revoked")
}

func TestManyLoginsLeaveNoRecordsAndReachTheIssuerRarely(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	store := f.Nodes[0].Metadata
	countRecords := func() (count int) {
		records, _, err := store.KV.AllTables().List(t.Context(), "")
		require.NoError(t, err)
		for _, record := range records {
			if table, _, _ := strings.Cut(record.Key, "/"); slices.Contains([]string{"tokens", "audit", "requests"}, table) {
				count++
			}
		}
		return count
	}
	const identityLimit = 2000
	expectedCount, idToken, startTime := countRecords(), f.issuer.SignIDToken(nil), time.Now()
	var logins errgroup.Group
	logins.SetLimit(32)
	for range identityLimit {
		logins.Go(func() error {
			_, err := client.Call(t.Context(), f.anonymous, protocol.ExchangeLogin, newExchangeRequest(rand.Text(), idToken))
			return err
		})
	}
	require.NoError(t, logins.Wait())
	require.ErrorContains(t, f.exchangeOnce(idToken), "too many recent logins")
	token, _ := f.logIn(logintest.Claims{"sub": "another job"})
	require.Equal(t, expectedCount+identityLimit+1, countRecords())
	require.LessOrEqual(t, f.issuer.RequestCount.Load(), 2*(1+int64(time.Since(startTime)/(5*time.Minute))))
	records, err := store.Backups.ExportRecords(t.Context())
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(records, func(record protocol.MetadataRecord) bool { return record.Key == metadata.GetTokenRecordKey(token) }))

	f.clockOffset.Add(int64(2 * time.Hour))
	require.Len(t, servertest.CallRoute(t, f.admin, protocol.ListTokens, protocol.Empty{}), 1)
	require.NoError(t, store.Tokens.PruneTokens(t.Context(), 2*time.Hour))
	require.Equal(t, expectedCount, countRecords())
	f.logIn(nil)
}

func TestUnknownKeysCauseFewRequestsAndARotationIsFollowed(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	forger, startTime := logintest.Start(t), time.Now()
	forger.RotateKey(false)
	forged := forger.SignIDToken(logintest.Claims{"iss": f.issuer.Issuer()})
	for range 50 {
		require.ErrorContains(t, f.exchangeOnce(forged), "no key")
	}
	require.LessOrEqual(t, f.issuer.RequestCount.Load(), 2*(1+int64(time.Since(startTime)/(5*time.Second))))

	f.issuer.RotateKey(false)
	f.logIn(nil)
	f.issuer.Override.Store(new(http.HandlerFunc(http.NotFoundHandler().ServeHTTP)))
	f.logIn(nil)
}

func TestLoginFollowsNoRedirectAndReadsNoLargeResponse(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	for expected, respond := range map[string]http.HandlerFunc{
		"302 Found": func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, f.issuer.DiscoveryEndpoint(), http.StatusFound)
		},
		"too large": func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, strings.Repeat(" ", 1<<20)) },
	} {
		issuer := logintest.Start(t)
		issuer.Override.Store(&respond)
		require.NoError(t, f.setRule(issuer.NewJobRule("broken", protocol.ScopePush)))
		require.ErrorContains(t, f.exchangeOnce(issuer.SignIDToken(nil)), expected)
	}
	require.Zero(t, f.issuer.RequestCount.Load())
}

func TestRuleWithoutItsSiteDataPatternIsNarrower(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePull)
	withSiteData := f.rule
	withSiteData.Repositories = []string{"*", protocol.SiteDataPrefix + "depot/*"}
	token, _ := f.logIn(nil)
	require.NoError(t, f.setRule(withSiteData))
	require.NoError(t, checkToken(t, f.Cluster, token))

	token, _ = f.logIn(nil)
	require.NoError(t, f.setRule(f.rule))
	require.ErrorContains(t, checkToken(t, f.Cluster, token), "narrowed")
}

// requestCode logs in at the issuer, after removing the parameters omitted from the URL of the login.
func (f *loginFixture) requestCode(omitted ...string) protocol.ExchangeLoginRequest {
	code := &protocol.AuthorizationCode{Verifier: protocol.GenerateCodeVerifier(), RedirectURL: "http://127.0.0.1/callback"}
	begun := servertest.CallRoute(f.t, f.anonymous, protocol.BeginLogin, protocol.BeginLoginRequest{RedirectURL: code.RedirectURL, Challenge: code.Verifier.ComputeChallenge()})
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, begun.URL, nil)
	require.NoError(f.t, err)
	query := request.URL.Query()
	for _, name := range omitted {
		query.Del(name)
	}
	request.URL.RawQuery = query.Encode()
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	location, err := url.Parse(response.Header.Get("Location"))
	require.NoError(f.t, err)

	code.ClientRule, code.Code = begun.ClientRule, location.Query().Get("code")
	exchange := newExchangeRequest(rand.Text(), "")
	exchange.Code = code
	return exchange
}

func TestAuthorizationCodeNeedsItsVerifierAndCountsOnce(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	rule := f.issuer.NewJobRule("people", protocol.ScopeStatus)
	rule.Audience, rule.AllowsBrowser, rule.Claims, rule.VisibleSite = f.issuer.ClientID, true, []string{"groups=design"}, "depot"
	servertest.CallRoute(t, f.admin, protocol.SetLoginRule, protocol.SetLoginRuleRequest{Rule: rule, ClientSecret: f.issuer.ClientSecret})
	exchange := func(request protocol.ExchangeLoginRequest) (protocol.TokenInfo, error) {
		return client.Call(t.Context(), f.anonymous, protocol.ExchangeLogin, request)
	}

	request := f.requestCode()
	for range 2 { // The first response may be lost.
		info, err := exchange(request)
		require.NoError(t, err)
		require.Equal(t, "depot", info.VisibleSite)
	}
	request.Hash = protocol.HashToken("another token")
	_, err := exchange(request)
	require.ErrorContains(t, err, "login refused")

	for expected, request := range map[string]protocol.ExchangeLoginRequest{
		"has answered the authorization code": f.requestCode(), "nonce of another login": f.requestCode("code_challenge", "code_challenge_method"),
	} {
		request.Code.Verifier = protocol.GenerateCodeVerifier()
		_, err = exchange(request)
		require.ErrorContains(t, err, expected)
	}

	// mockoidc has no client without a secret, so the test adds it to the request.
	require.NoError(t, f.setRule(rule))
	request = f.requestCode()
	f.issuer.Override.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Empty(t, request.FormValue("client_secret")+request.Header.Get("Authorization"))
		request.Form.Set("client_secret", f.issuer.ClientSecret)
		f.issuer.Token(writer, request)
	})))
	_, err = exchange(request)
	require.NoError(t, err)
}

func TestBrowserRuleAcceptsOnlyTokensOfItsClient(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	require.NoError(t, f.exchangeOnce(f.issuer.SignIDToken(logintest.Claims{"azp": "service-account"})), "the audience of a CI rule is no client")
	f.rule.AllowsBrowser = true
	require.NoError(t, f.setRule(f.rule))

	audiences := []string{"account", "wisp"}
	for _, changes := range []logintest.Claims{nil, {"aud": []string{"wisp"}}, {"azp": "wisp"}, {"aud": audiences, "azp": "wisp"}} {
		assert.NoError(t, f.exchangeOnce(f.issuer.SignIDToken(changes)), changes)
	}
	for _, changes := range []logintest.Claims{
		{"aud": audiences, "azp": "wiki"}, {"aud": audiences}, {"azp": "wiki"}, {"azp": []string{"wisp"}},
		{"client_id": "wiki"}, {"cid": "wiki"}, {"appid": "wiki"}, {"events": map[string]any{}},
	} {
		assert.ErrorContains(t, f.exchangeOnce(f.issuer.SignIDToken(changes)), "needs another value of the claim", changes)
	}
}

func TestCodeOfAnotherIssuerIsNotRedeemed(t *testing.T) {
	f := startLoginFixture(t, 1, protocol.ScopePush)
	f.rule.Audience, f.rule.AllowsBrowser, f.rule.Claims = f.issuer.ClientID, true, []string{"groups=design"}
	servertest.CallRoute(t, f.admin, protocol.SetLoginRule, protocol.SetLoginRuleRequest{Rule: f.rule, ClientSecret: f.issuer.ClientSecret})
	request := f.requestCode()
	requestCount := f.issuer.RequestCount.Load()

	require.NoError(t, request.Code.ParseResult(url.Values{"code": {request.Code.Code}, "iss": {"https://other.example"}}))
	_, err := client.Call(t.Context(), f.anonymous, protocol.ExchangeLogin, request)
	require.ErrorContains(t, err, "is of the issuer")
	require.Equal(t, requestCount, f.issuer.RequestCount.Load())

	request.Code.Issuer = f.issuer.Issuer()
	servertest.CallRoute(t, f.anonymous, protocol.ExchangeLogin, request)
}
