package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestEachSiteHasItsOwnRepository(t *testing.T) {
	sitesByRepository := map[string]string{}
	for _, site := range []string{"depot", "Depot", "depot-2", "depot.", "a..b", "a__b", "a_b", "hex__41", "A", "41"} {
		reference, err := protocol.Reference{Repository: "acme/maps", Tag: "current"}.SelectSiteData(site)
		require.NoError(t, err)
		require.NotContains(t, sitesByRepository, reference.Repository)
		sitesByRepository[reference.Repository] = site

		actualSite, actualName, found := protocol.SplitSiteData(reference.Repository)
		assert.Equal(t, []any{site, "acme/maps", true}, []any{actualSite, actualName, found})
	}
	for repository, owner := range sitesByRepository {
		for _, site := range sitesByRepository {
			assert.Equal(t, site == owner, protocol.RepositoryPatterns{}.ApplySiteData(protocol.ScopeSite, site).Allows(repository), "%s reads %s", site, repository)
		}
	}
	for _, repository := range []string{"depot/maps", "wisp-site/depot", "wisp-site/hex__6465706f74/maps", "wisp-site/hex__zz/maps", "wisp-site/a/wisp-site/b/maps"} {
		_, _, found := protocol.SplitSiteData(repository)
		assert.False(t, found, repository)
	}
}

func TestPatternsAllowSiteDataByScope(t *testing.T) {
	repositories := []string{"app", "wisp-site/depot/maps", "wisp-site/depot/settings", "wisp-site/harbor/maps"}
	for _, test := range []struct {
		scope    protocol.Scope
		site     string
		stated   protocol.RepositoryPatterns
		expected [4]bool
	}{
		{protocol.ScopeSite, "depot", nil, [4]bool{true, true, true, false}},
		{protocol.ScopeSite, "depot", []string{"maps"}, [4]bool{false, true, false, false}},
		{protocol.ScopeSite, "depot", []string{"w*"}, [4]bool{}},
		{protocol.ScopeSite, "depot", []string{"wisp-site/*"}, [4]bool{}},
		{protocol.ScopeSite, "depot", []string{"app", "wisp-site/harbor/maps"}, [4]bool{true, false, false, false}},
		{protocol.ScopePull, "", nil, [4]bool{true, false, false, false}},
		{protocol.ScopePull, "", []string{"maps"}, [4]bool{}},
		{protocol.ScopePull, "", []string{"wisp-site/depot/*"}, [4]bool{false, true, true, false}},
		{protocol.ScopePush, "", nil, [4]bool{true, true, true, true}},
		{protocol.ScopePush, "", []string{"maps"}, [4]bool{false, true, false, true}},
		{protocol.ScopePush, "", []string{"wisp-site/depot/*"}, [4]bool{false, true, true, false}},
	} {
		var actual [4]bool
		for index, repository := range repositories {
			actual[index] = test.stated.ApplySiteData(test.scope, test.site).Allows(repository)
		}
		assert.Equal(t, test.expected, actual, "scope %s with %s", test.scope, test.stated)
	}
	assert.False(t, protocol.RepositoryPatterns{"*", "wisp-site/depot/*"}.Includes([]string{"*", "wisp-site/harbor/*"}))
}
