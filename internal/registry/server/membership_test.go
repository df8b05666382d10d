package server_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

// moveNode gives a stopped node new ports, in the configurations of the nodes in informedIndexes.
func moveNode(t *testing.T, cluster *servertest.Cluster, index int, informedIndexes ...int) {
	addresses, err := server.FindFreeAddresses(2)
	require.NoError(t, err)
	cluster.Configs[index].Listen, cluster.Configs[index].RaftListen, cluster.Endpoints[index] = addresses[0], addresses[1], "https://"+addresses[0]
	for _, informed := range informedIndexes {
		cluster.Configs[informed].Nodes[index].Address, cluster.Configs[informed].Nodes[index].RaftAddress = addresses[0], addresses[1]
	}
}

func newAddRequest(node server.NodeAddress, keyNumber int) protocol.AddNodeRequest {
	return protocol.AddNodeRequest{Name: node.Name, Address: node.Address, RaftAddress: node.RaftAddress, KeyNumber: keyNumber}
}

func TestNodesMoveToNewAddresses(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	createTag(t, cluster)
	requireSequence := func(expected int) {
		cluster.StartStoppedNodes()
		registry := cluster.NewClient(cluster.AdminToken)
		require.EqualValues(t, expected, advanceTag(t, registry))
		for index, node := range servertest.CallRoute(t, registry, protocol.GetClusterStatus, protocol.Empty{}).Nodes {
			require.Equal(t, cluster.Endpoints[index], node.Endpoint)
		}
	}

	stopNodes(cluster, 0, 1, 2)
	for index := range 3 {
		moveNode(t, cluster, index, 0, 1, 2)
	}
	requireSequence(2)

	// The other configurations keep the previous address, also across a restart of all nodes.
	cluster.StopNode(1)
	moveNode(t, cluster, 1, 1)
	requireSequence(3)
	stopNodes(cluster, 0, 1, 2)
	requireSequence(4)
}

func TestNodeAtAnotherNodesAddressCountsOnce(t *testing.T) {
	t.Parallel()
	for name, stoppedIndexes := range map[string][]int{"all nodes restart": {4, 3, 2, 1, 0}, "one node moves": {4, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, 5)
			registry := createTag(t, cluster)
			stopNodes(cluster, stoppedIndexes...)
			moved, former := &cluster.Configs[3], cluster.Configs[4]
			moved.Listen, moved.RaftListen = former.Listen, former.RaftListen
			for _, index := range stoppedIndexes {
				nodes := cluster.Configs[index].Nodes
				nodes[3].Address, nodes[3].RaftAddress = nodes[4].Address, nodes[4].RaftAddress
			}
			cluster.LaunchNodes(stoppedIndexes[1:]...)()

			status := servertest.CallRoute(t, registry, protocol.GetClusterStatus, protocol.Empty{})
			require.Equal(t, protocol.NodeUnreachable, status.Nodes[4].State)
			require.Empty(t, status.Nodes[4].Metadata.Checksum)
		})
	}
}

func TestNodeRemovesItself(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	cluster.Endpoints = cluster.Endpoints[:1]
	registry := cluster.NewClient(cluster.AdminToken)
	servertest.CallRoute(t, registry, protocol.DrainNode, protocol.DrainNodeRequest{Name: "node1", IsDraining: true})
	servertest.CallRoute(t, registry, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: "node1"})
}

func TestRemovedNodeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 4)
	removed, err := credentials.LoadNode(filepath.Dir(cluster.Directory.ConfigPath("node4")), cluster.Configs[3].ClusterID)
	require.NoError(t, err)
	removedTransport := transport.NewTransport(removed.NewClientTLSConfig())
	defer removedTransport.CloseIdleConnections()
	raftClient := http.Client{Transport: &http.Transport{TLSClientConfig: removed.NewClientTLSConfig(), DisableKeepAlives: true}}
	getNodeStatus := protocol.NewRoute[protocol.Empty, protocol.NodeStatus]("node/status", protocol.ScopeNode)
	isRefused := func() (onNodePort, onRaftPort bool) {
		_, err := getNodeStatus.Invoke(t.Context(), removedTransport, cluster.Endpoints[0], protocol.Empty{})
		response, raftErr := raftClient.Get("https://" + cluster.Configs[0].RaftListen + "/members")
		require.NoError(t, raftErr)
		defer response.Body.Close()
		return protocol.HasCode(err, protocol.CodeForbidden), response.StatusCode == http.StatusUnauthorized
	}
	onNodePort, onRaftPort := isRefused()
	require.False(t, onNodePort || onRaftPort)

	cluster.StopNode(3)
	registry := cluster.NewClient(cluster.AdminToken)
	servertest.CallRoute(t, registry, protocol.DrainNode, protocol.DrainNodeRequest{Name: "node4", IsDraining: true})
	_, err = client.Call(t.Context(), registry, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: "node4"})
	require.NoError(t, err)
	require.Eventually(t, func() bool { onNodePort, onRaftPort := isRefused(); return onNodePort && onRaftPort }, time.Minute, 10*time.Millisecond)

	// A node that waits for a quorum knows of the removal from its disk.
	stopNodes(cluster, 0, 1, 2)
	waitUntilServing := cluster.LaunchNodes(0)
	require.Eventually(t, func() bool {
		_, err := getNodeStatus.Invoke(t.Context(), removedTransport, cluster.Endpoints[0], protocol.Empty{})
		return protocol.HasCode(err, protocol.CodeForbidden)
	}, time.Minute, 10*time.Millisecond)
	cluster.LaunchNodes(1, 2)()
	waitUntilServing()
}

func TestDamagedIdentityFileIsRewritten(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	cluster.StopNode(0)
	path := filepath.Join(cluster.DataDirectories[0], "node-identity")
	intact, err := os.ReadFile(path)
	require.NoError(t, err)

	for _, damaged := range []string{"", string(intact[:len(intact)-1]) + "3"} {
		require.NoError(t, os.WriteFile(path, []byte(damaged), 0o644))
		cluster.StartStoppedNodes()
		cluster.StopNode(0)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, intact, actual)
	}

	other := servertest.New(t, 1)
	_, err = server.Start(t.Context(), other.Configs[0], cluster.DataDirectories[0], slog.Default())
	require.ErrorContains(t, err, "expected identity")
}

func TestAddedNodeCountsFromItsFirstStart(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 6)
	addresses := cluster.Configs[0].Nodes
	for index := range 3 {
		cluster.Configs[index].Nodes = addresses[:3]
	}
	cluster.Endpoints = cluster.Endpoints[:3]
	cluster.LaunchNodes(0, 1, 2)()
	registry := createTag(t, cluster)
	for index, address := range addresses[3:] {
		servertest.CallRoute(t, registry, protocol.AddNode, newAddRequest(address, 4+index))
	}

	for round, indexes := range [][]int{{0, 1, 2}, {1, 2}} {
		stopNodes(cluster, indexes...)
		cluster.LaunchNodes(indexes...)()
		require.EqualValues(t, round+2, advanceTag(t, registry))
	}

	// The last write is only on the added nodes and on a disk that is rolled back.
	rollBack := saveDisk(t, cluster, 2)
	stopNodes(cluster, 0, 1)
	require.EqualValues(t, 4, advanceTag(t, registry))
	stopNodes(cluster, 2, 3, 4, 5)
	rollBack()
	waitUntilServing := cluster.LaunchNodes(0, 1, 2)
	requireNoResponse(t, registry)
	cluster.LaunchNodes(3, 4, 5)()
	waitUntilServing()
	require.EqualValues(t, 5, advanceTag(t, registry))
}

func TestAddedNodeJoinsWithOutdatedAddresses(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 4)
	added := cluster.Configs[0].Nodes[3]
	for index := range 3 {
		cluster.Configs[index].Nodes = cluster.Configs[index].Nodes[:3]
		moveNode(t, cluster, index, 0, 1, 2)
	}
	cluster.LaunchNodes(0, 1, 2)()
	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.AddNode, newAddRequest(added, 4))

	cluster.StartStoppedNodes()
	_, err := cluster.Nodes[3].Metadata.KV.ReadRevision(t.Context())
	require.NoError(t, err)
}

func TestAddedNodeGivesItsZoneNoMajorityOfTheStartedNodes(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 6)
	addresses := slices.Clone(cluster.Configs[0].Nodes)
	for index, zone := range []string{"east", "west", "north", "east", "west", "east"} {
		addresses[index].Zone = zone
	}
	for index := range cluster.Configs {
		cluster.Configs[index].Nodes = addresses[:max(3, index+1)]
	}
	cluster.Endpoints = cluster.Endpoints[:3]
	cluster.LaunchNodes(0, 1, 2)()
	registry := cluster.NewClient(cluster.AdminToken)
	for index, address := range addresses[3:] {
		request := newAddRequest(address, 4+index)
		request.Zone = address.Zone
		servertest.CallRoute(t, registry, protocol.AddNode, request)
	}
	_, err := client.Call(t.Context(), registry, protocol.DrainNode, protocol.DrainNodeRequest{Name: addresses[1].Name, IsDraining: true})
	require.ErrorContains(t, err, "add a node first, and start it")

	cluster.LaunchNodes(3)()
	waitUntilServing := cluster.LaunchNodes(5)
	require.Eventually(t, func() bool {
		status, err := client.Call(t.Context(), registry, protocol.GetClusterStatus, protocol.Empty{})
		return err == nil && len(status.Nodes) == 6 && strings.Contains(status.Nodes[5].Error, "zone east would have 3 of the 5 started voters")
	}, 2*time.Minute, 10*time.Millisecond)
	require.Never(t, func() bool {
		nodes, _ := cluster.Nodes[0].Metadata.Nodes.ListNodes(t.Context())
		return len(nodes.ListStartedNodes()) > 4
	}, 3*time.Second, 100*time.Millisecond)

	cluster.LaunchNodes(4)()
	waitUntilServing()
}

func TestRemovalNeedsTheCountOfUndrainedPacks(t *testing.T) {
	t.Parallel()
	// The nodes have answered as voters, but the reads of the node list before and after that have failed.
	status := protocol.ClusterStatus{Nodes: []protocol.NodeStatus{{Name: "drained", IsDraining: true}}}
	for _, name := range []string{"a", "b", "c"} {
		status.Nodes = append(status.Nodes, protocol.NodeStatus{Name: name, State: protocol.NodeVoter})
	}
	request := protocol.RemoveNodeRequest{Name: "drained"}
	require.True(t, protocol.HasCode(server.CheckRemoval(status, request, metadata.Node{}), protocol.CodeUnavailable))

	status.HasQuorum, status.Replication = true, &protocol.ReplicationStatus{}
	require.NoError(t, server.CheckRemoval(status, request, metadata.Node{}))
}

func TestAddedNodesThatCannotJoinAreRemoved(t *testing.T) {
	t.Parallel()
	cluster := servertest.New(t, 7)
	addresses := cluster.Configs[0].Nodes
	for index := range 3 {
		cluster.Configs[index].Nodes = addresses[:3]
	}
	cluster.Endpoints = cluster.Endpoints[:3]
	cluster.LaunchNodes(0, 1, 2)()
	registry := createTag(t, cluster)
	for index, address := range addresses[3:] {
		servertest.CallRoute(t, registry, protocol.AddNode, newAddRequest(address, 4+index))
	}

	removeNode(t, cluster, 6)
	require.EqualValues(t, 2, advanceTag(t, registry))
}

// A node of release 4 ignores IsJoining, finds its record complete, and so does not rewrite it.
func TestVoterThatLeavesItsRecordMarkedAsJoiningCountsForWrites(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	store := cluster.Nodes[0].Metadata.Nodes
	require.NoError(t, store.UpdateNodes(t.Context(), func(nodes []metadata.Node) ([]metadata.Node, error) {
		nodes[2].IsJoining = true
		return nodes, nil
	}))
	testenv.WaitUntil(t, func() bool {
		nodes, err := store.ListNodes(t.Context())
		return err == nil && !nodes[2].IsJoining
	})

	cluster.StopNode(1)
	cluster.CreateToken(protocol.ScopePull, "")
}
