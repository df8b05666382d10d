package login

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/login/logintest"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestKnownIssueNewKeyWithTheFormerIDIsRefused(t *testing.T) {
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
	testenv.ExpectFailure(t, err == nil, err)
}

func TestKnownIssueRuleOfOneSitePrecedesThatOfTheFleet(t *testing.T) {
	t.Parallel()
	service := &Service{store: metadatatest.NewStore(t).Logins}
	selected, err := service.selectRule(t.Context(), []metadata.LoginRule{
		{LoginRule: protocol.LoginRule{Name: "depot-viewers", Scope: protocol.ScopeStatus, VisibleSite: "depot"}},
		{LoginRule: protocol.LoginRule{Name: "viewers", Scope: protocol.ScopeStatus}},
	}, protocol.ScopePublic)
	require.NoError(t, err)
	testenv.ExpectFailure(t, selected.Name == "viewers", "the login gets the rule", selected.Name)
}

func TestKnownIssueRuleForAllRepositoriesCountsAsNarrowed(t *testing.T) {
	t.Parallel()
	previous := protocol.LoginRule{Scope: protocol.ScopePush}
	require.True(t, previous.Includes(previous))
	current := previous
	current.Repositories = []string{"*"}
	testenv.ExpectFailure(t, current.Includes(previous), `the pattern "*" ends the logins of a push rule without patterns`)
}
