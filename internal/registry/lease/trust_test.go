package lease_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestUnprovenTrustNumberBlocksNoRotation(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	robot := enrollRobot(cluster, "picker")
	_, err := robot.OpenSession(t.Context(), protocol.LeaseRequest{TrustVersion: protocol.TrustVersion{ChainLength: 1}})
	require.NoError(t, err)
	forged := servertest.CallRoute(t, robot, protocol.GetTrust, protocol.Empty{})
	forged.Number++
	signer := protocol.Signer{ClusterID: forged.ClusterID, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	servertest.CallRoute(t, robot, protocol.CheckLeaseService, protocol.LeaseCheckRequest{Chain: protocol.TrustChain{protocol.Sign(signer, forged)}})
	require.NoError(t, cluster.Directory.RotateKeys(servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.GetClusterStatus, protocol.Empty{}), nil))
}

// startClusterWithUnprovenReport returns a cluster that has lost writes, and a function that rotates its keys.
func startClusterWithUnprovenReport(t *testing.T) (_ *servertest.Cluster, rotateKeys func() error) {
	cluster := servertest.Start(t, 1)
	require.NoError(t, cluster.Nodes[0].Metadata.Counters.AdvanceCounters(t.Context(), 1000))
	_, err := enrollRobot(cluster, "picker").OpenSession(t.Context(), protocol.LeaseRequest{TrustVersion: protocol.TrustVersion{ChainLength: 1}})
	require.NoError(t, err)
	return cluster, func() error {
		return cluster.Directory.RotateKeys(servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.GetClusterStatus, protocol.Empty{}), nil)
	}
}

func TestUnprovenTrustNumberBlocksARotationAfterARestore(t *testing.T) {
	t.Parallel()
	cluster, rotateKeys := startClusterWithUnprovenReport(t)
	require.ErrorContains(t, rotateKeys(), "/picker ")

	removal := protocol.RobotRequest{Site: cluster.Nodes[0].Metadata.Robots.ListSites()[0], Robot: "picker"}
	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RemoveRobot, removal)
	require.NoError(t, rotateKeys())
}

func TestRobotRemovalKeepsTheUnprovenTrustNumberOfAnotherRobot(t *testing.T) {
	t.Parallel()
	cluster, rotateKeys := startClusterWithUnprovenReport(t)
	lastReporter := cluster.NewClient(cluster.EnrollRobot("depot", "retired").Token)
	_, err := lastReporter.OpenSession(t.Context(), protocol.LeaseRequest{TrustVersion: protocol.TrustVersion{ChainLength: 1}})
	require.NoError(t, err)

	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RemoveRobot, protocol.RobotRequest{Site: "depot", Robot: "retired"})
	require.ErrorContains(t, rotateKeys(), "/picker ")
}

func TestReplacementRobotInheritsNoUnprovenTrustNumber(t *testing.T) {
	t.Parallel()
	cluster, rotateKeys := startClusterWithUnprovenReport(t)
	site := cluster.Nodes[0].Metadata.Robots.ListSites()[0]
	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.RevokeRobot, protocol.RobotRequest{Site: site, Robot: "picker"})
	cluster.EnrollRobot(site, "picker")
	require.NoError(t, rotateKeys())
}
