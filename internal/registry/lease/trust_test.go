package lease_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestRotationIsRefusedOnceARobotReportsNewerKeys(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	robot := enrollRobot(cluster, "picker")
	rotateAfterReport := func(chainLength int) error {
		_, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{TrustVersion: protocol.TrustVersion{ChainLength: chainLength}})
		require.NoError(t, err)
		return cluster.Directory.RotateKeys(servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.GetClusterStatus, protocol.Empty{}))
	}
	require.NoError(t, rotateAfterReport(0))
	require.NoError(t, rotateAfterReport(1))
	require.ErrorContains(t, rotateAfterReport(3), "it has trust number 2, but a robot has reported 3")
}
