package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestLatestPatternsOfASiteSurviveLostWrites(t *testing.T) {
	t.Parallel()
	for _, patterns := range [][2][]string{{{"*"}, {"app"}}, {{"app"}, {"a*"}}} {
		cluster, key := servertest.Start(t, 1), generateKey(t)
		admin, store := cluster.NewClient(cluster.AdminToken), cluster.Nodes[0].Metadata
		enrollment := newEnroller(t, cluster, "depot").enrollRobot(key, protocol.EnrollRequest{Robot: "picker"})
		changeAccess := func(repositories []string) protocol.Signed[protocol.RevocationList] {
			servertest.CallRoute(t, admin, protocol.ChangeSiteAccess, protocol.SiteAccessChange{Site: "depot", Repositories: repositories})
			servertest.CallRoute(t, admin, protocol.ListTokens, protocol.Empty{}) // The node's mirror has the change afterwards.
			return store.Trust.GetTrustUpdate("depot").Revocations
		}
		requireAccess := func(returned protocol.Signed[protocol.RevocationList], expected []string) {
			request := protocol.RenewalRequest{Certificate: enrollment.Certificate, TokenHash: protocol.HashToken(enrollment.Token), Revocations: []protocol.Signed[protocol.RevocationList]{returned}, AcceptsChanges: true}
			servertest.CallRoute(t, cluster.NewClient(""), protocol.RenewIdentity, protocol.Sign(protocol.Signer{ClusterID: cluster.Configs[0].ClusterID, Key: key}, request))
			require.Equal(t, expected, servertest.CallRoute(t, admin, protocol.ChangeSiteAccess, protocol.SiteAccessChange{Site: "depot"}).Repositories.List())
		}

		earlier, latest := changeAccess(patterns[0]), protocol.Signed[protocol.RevocationList]{}
		loseEnrollments(t, cluster, func() { latest = changeAccess(patterns[1]) })
		requireAccess(latest, patterns[1])
		requireAccess(earlier, patterns[1])

		changeAccess([]string{"other"})
		requireAccess(latest, []string{"other"})
	}
}

func TestLostLimitOfASiteReturnsWithItsRobot(t *testing.T) {
	t.Parallel()
	for _, isSiteLost := range []bool{false, true} {
		cluster, key := servertest.Start(t, 1), generateKey(t)
		request := protocol.EnrollRequest{Robot: "picker"}
		if !isSiteLost {
			newEnroller(t, cluster, "depot").enrollRobot(key, request)
		}
		var enrollment protocol.Enrollment
		loseEnrollments(t, cluster, func() {
			token := cluster.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: "depot", Repositories: []string{"app"}})
			enrollment = enroller{t, token, cluster.NewClient(token)}.enrollRobot(key, request)
		})
		cluster.CreateToken(protocol.ScopeSite, "depot")

		// The renewal has no revocation list, like that of a robot whose site was limited under release 3.
		require.NoError(t, renewIdentity(t, cluster, key, enrollment))
		_, err := client.Call(t.Context(), cluster.NewClient(enrollment.Token), protocol.Resolve, protocol.Reference{Repository: "secret", Tag: "stable"})
		require.ErrorContains(t, err, "allows only the repositories app")
	}
}
