package server_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestRobotOfRelease3CannotMoveOnceTheRegistryHasSiteData(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	admin := cluster.NewClient(cluster.AdminToken)
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	enrollRobot := func(site string, request protocol.EnrollRequest) error {
		token := cluster.CreateToken(protocol.ScopeSite, site)
		_, err := client.Call(t.Context(), cluster.NewClient(token), protocol.Enroll, request.Sign(key, token))
		return err
	}
	release3 := protocol.EnrollRequest{Robot: "robot"}
	require.NoError(t, enrollRobot("harbor", release3))
	require.NoError(t, enrollRobot("depot", release3))

	servertest.CallRoute(t, admin, protocol.PrepareSiteData, protocol.SiteDataRequest{Repository: protocol.SiteDataPrefix + "depot/maps"})
	require.ErrorContains(t, enrollRobot("harbor", release3), "runs release 3")
	require.NoError(t, enrollRobot("depot", release3))
	servertest.CallRoute(t, admin, protocol.RemoveRobot, protocol.RobotRequest{Site: "depot", Robot: "robot"})
	require.ErrorContains(t, enrollRobot("harbor", release3), "runs release 3")

	require.NoError(t, enrollRobot("harbor", protocol.EnrollRequest{Robot: "robot", FeatureLevel: protocol.CurrentFeatureLevel}))
	cluster.EnrollRobot("harbor", "new-robot-of-release-3")
}
