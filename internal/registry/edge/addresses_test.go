package edge_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// stopEdgeAndChangeAddress returns a new address, which the configuration of the stopped edge has for its node name.
func stopEdgeAndChangeAddress(t *testing.T, edge *servertest.Edge, name string) server.NodeAddress {
	edge.Stop()
	index := slices.IndexFunc(edge.Config.Nodes, func(node server.NodeAddress) bool { return node.Name == name })
	require.GreaterOrEqual(t, index, 0)
	edge.Config.Nodes[index].Address = servertest.FindFreeAddress(t)
	return edge.Config.Nodes[index]
}

// waitForServingEdge reports whether the cluster's status lists edge as serving within waitTimeout.
func waitForServingEdge(t *testing.T, cluster *servertest.Cluster, edge *servertest.Edge) (isServing bool, actual protocol.NodeStatus) {
	admin := cluster.NewClient(cluster.AdminToken)
	for deadline := time.Now().Add(waitTimeout); !isServing && time.Now().Before(deadline); time.Sleep(pollInterval) {
		nodes := servertest.CallRoute(t, admin, protocol.GetClusterStatus, protocol.Empty{}).Nodes
		index := slices.IndexFunc(nodes, func(node protocol.NodeStatus) bool { return node.Name == edge.Config.Name })
		require.GreaterOrEqual(t, index, 0)
		actual = nodes[index]
		isServing = actual.State == protocol.NodeServingEdge && actual.Endpoint == edge.Endpoint
	}
	return isServing, actual
}

func TestEdgeWithoutItsDataFindsReplacedCoreNodes(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	edge := cluster.AddEdge("edge")
	stopEdgeAndChangeAddress(t, edge, edge.Config.Nodes[0].Name) // The configuration names only a machine that no longer exists.

	node, err := server.StartEdge(t.Context(), edge.Config, t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, node.Close()) }()
	isServing, actual := waitForServingEdge(t, cluster, edge)
	require.True(t, isServing, actual.Error)
}

func TestMovedEdgeIsListedAtItsNewAddress(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	edge := cluster.AddEdge("edge")
	moved := stopEdgeAndChangeAddress(t, edge, "edge")
	edge.Config.Listen, edge.Endpoint = moved.Address, moved.Endpoint()

	edge.Start()
	isServing, actual := waitForServingEdge(t, cluster, edge)
	require.True(t, isServing, "%s at %s", actual.State, actual.Endpoint)
}
