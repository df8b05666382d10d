package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func createSiteToken(t *testing.T, store *metadata.Store, site string, patterns ...string) (protocol.TokenInfo, error) {
	return store.Tokens.CreateToken(t.Context(), protocol.CreateTokenRequest{
		Hash: protocol.HashToken(protocol.GenerateToken()), Scope: protocol.ScopeSite, Site: site, Repositories: patterns,
	})
}

func requireSiteAccess(t *testing.T, store *metadata.Store, site, expected string) {
	t.Helper()
	actual, err := store.Sites.ChangeAccess(t.Context(), protocol.SiteAccessChange{Site: site})
	require.NoError(t, err)
	require.Equal(t, expected, actual.Repositories.String())
}

func TestSiteTokenSetsNarrowsOrInheritsThePatternsOfItsSite(t *testing.T) {
	t.Parallel()
	for _, isUpgraded := range []bool{true, false} {
		store := metadatatest.NewStore(t)
		if isUpgraded {
			require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
		}
		_, err := createSiteToken(t, store, "depot", "acme/*")
		require.NoError(t, err)
		_, err = createSiteToken(t, store, "depot")
		require.NoError(t, err)
		requireSiteAccess(t, store, "depot", "acme/*")
		_, err = createSiteToken(t, store, "depot", "acme/app", "secret")
		require.ErrorContains(t, err, "allows only the repositories acme/*")

		if isUpgraded {
			_, err = createSiteToken(t, store, "depot", "acme/app")
			require.NoError(t, err)
			tokens, err := store.Tokens.ListTokens(t.Context())
			require.NoError(t, err)
			for _, token := range tokens {
				require.Equal(t, "acme/app", token.Repositories.String())
			}
		}
	}
}

func TestUpgradeGivesASiteWhatItsRobotsCouldRead(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	putRecord(t, store, "nodes", "old", metadata.Node{Name: "old", FormatVersion: metadata.Release3FormatVersion})
	for site, patterns := range map[string][]string{"depot": nil, "empty": {"acme/*"}, "open": nil} {
		_, err := createSiteToken(t, store, site, patterns...)
		require.NoError(t, err)
	}
	for index, pattern := range []string{"app", "maps"} {
		_, _, err := store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot", Repositories: []string{pattern}}, protocol.EnrollRequest{Robot: pattern, PublicKey: []byte{byte(index)}})
		require.NoError(t, err)
	}
	_, err := store.Sites.ChangeAccess(t.Context(), protocol.SiteAccessChange{Site: "depot", Repositories: []string{"app"}})
	require.ErrorContains(t, err, "upgrade or remove old")

	putRecord(t, store, "nodes", "old", metadata.Node{Name: "old", FormatVersion: metadata.FormatVersion})
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	_, _, err = store.Robots.EnrollRobot(t.Context(), protocol.TokenInfo{Site: "depot"}, protocol.EnrollRequest{Robot: "unlimited", PublicKey: []byte{9}})
	require.NoError(t, err)
	requireSiteAccess(t, store, "depot", "app, maps")
	requireSiteAccess(t, store, "empty", "acme/*")
	requireSiteAccess(t, store, "open", "*")
	_, err = store.Sites.ChangeAccess(t.Context(), protocol.SiteAccessChange{Site: "unknown"})
	require.ErrorContains(t, err, "not found")
}

func TestUpgradeWidensNoLimitedToken(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	var tokens []protocol.TokenInfo
	for _, patterns := range [][]string{nil, {"app"}} {
		token, err := createSiteToken(t, store, "depot", patterns...)
		require.NoError(t, err)
		tokens = append(tokens, token)
	}
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	require.NoError(t, store.Robots.SyncRobots(t.Context()))
	for index, expected := range []string{"*", "app"} {
		actual, err := store.Sites.GetRepositories(t.Context(), tokens[index])
		require.NoError(t, err)
		require.Equal(t, expected, actual.String())
	}
}
