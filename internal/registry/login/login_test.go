package login

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/login/logintest"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestNewKeyWithTheFormerIDIsAccepted(t *testing.T) {
	t.Parallel()
	provider := logintest.Start(t)
	keyID, err := provider.Keypair.KeyID()
	require.NoError(t, err)
	issuers := newIssuerSet()
	defer issuers.transport.CloseIdleConnections()
	cached := issuers.getIssuer(provider.Issuer())
	_, err = cached.verifyIDToken(t.Context(), provider.SignIDToken(nil), keyID, time.Now)
	require.NoError(t, err)

	provider.RotateKey(true)
	idToken, aged := provider.SignIDToken(nil), *cached.latest.Load()
	aged.fetchTime = time.Now().Add(-2 * minFetchInterval)
	aged.endTime = aged.fetchTime
	cached.latest.Store(&aged)
	_, err = cached.verifyIDToken(t.Context(), idToken, keyID, time.Now)
	require.NoError(t, err)
}

func TestWidestRuleOfAScopeApplies(t *testing.T) {
	t.Parallel()
	service := &Service{store: metadatatest.NewStore(t).Logins}
	selected, err := service.selectRule(t.Context(), []metadata.LoginRule{
		{LoginRule: protocol.LoginRule{Name: "depot-viewers", Scope: protocol.ScopeStatus, VisibleSite: "depot"}},
		{LoginRule: protocol.LoginRule{Name: "viewers", Scope: protocol.ScopeStatus}},
	}, protocol.ScopePublic)
	require.NoError(t, err)
	require.Equal(t, "viewers", selected.Name)

	selected, err = service.selectRule(t.Context(), []metadata.LoginRule{
		{LoginRule: protocol.LoginRule{Name: "a", Scope: protocol.ScopePush, Repositories: []string{"acme/app"}}},
		{LoginRule: protocol.LoginRule{Name: "b", Scope: protocol.ScopePush, Repositories: []string{"acme/*"}}},
		{LoginRule: protocol.LoginRule{Name: "c", Scope: protocol.ScopePush, Repositories: []string{"other/*"}}},
	}, protocol.ScopePublic)
	require.NoError(t, err)
	require.Equal(t, "b", selected.Name)
}

func TestRuleCountsAsNarrowedOnlyIfItLosesARepository(t *testing.T) {
	t.Parallel()
	isKept := func(scope protocol.Scope, previous, current []string) bool {
		return protocol.LoginRule{Scope: scope, Repositories: current}.Includes(protocol.LoginRule{Scope: scope, Repositories: previous})
	}
	siteData, all := []string{"wisp-site/depot/*"}, []string{"*"}
	require.True(t, isKept(protocol.ScopePush, nil, all))
	require.True(t, isKept(protocol.ScopePush, siteData, all))
	require.False(t, isKept(protocol.ScopePush, all, []string{"acme/*"}))
	require.False(t, isKept(protocol.ScopePush, all, siteData))
	require.True(t, isKept(protocol.ScopePull, nil, all))
	require.False(t, isKept(protocol.ScopePull, siteData, all))
}
