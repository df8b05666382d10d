package server_test

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/testenv"
	"github.com/wisp-registry/wisp/internal/transport"
)

func TestNodeRefusesMetadataOfLaterVersion(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	_, err := metadata.NewTable[int](cluster.Nodes[0].Metadata, "format").Update(t.Context(), "version", func(int) int { return metadata.FormatVersion + 1 })
	require.NoError(t, err)
	cluster.StopNode(0)
	_, err = server.Start(t.Context(), cluster.Configs[0], cluster.DataDirectories[0], slog.Default())
	require.ErrorContains(t, err, "expected format version 3, actual format version 4")
}

func TestUnreachableNodeCountsAsUpgradedOnlyOnceItRecordsThat(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	store := cluster.Nodes[0].Metadata
	cluster.StopNode(2)
	// Release 1 may have replaced the node while no format version is recorded.
	_, err := metadata.NewTable[int](store, "format").Update(t.Context(), "version", func(int) int { return 0 })
	require.NoError(t, err)
	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.DrainNode, protocol.DrainNodeRequest{Name: cluster.Configs[2].Name})
	require.ErrorContains(t, store.RequireUpgradedNodes(t.Context(), metadata.Release2FormatVersion), cluster.Configs[2].Name)

	cluster.StartStoppedNodes()
	require.NoError(t, store.UpdateNodes(t.Context(), func(nodes []metadata.Node) ([]metadata.Node, error) {
		nodes[1].FormatVersion = 0 // A running node has missed a query.
		return nodes, nil
	}))
	testenv.WaitUntil(t, func() bool { return store.RequireUpgradedNodes(t.Context(), metadata.FormatVersion) == nil })
}

// serveRelease2Status answers for the stopped node at index as release 2 does, which reports no format version.
func serveRelease2Status(t *testing.T, cluster *servertest.Cluster, index int) {
	config := cluster.Configs[index]
	nodeCredentials, err := credentials.LoadNode(filepath.Dir(cluster.Directory.ConfigPath(config.Name)), config.ClusterID)
	require.NoError(t, err)
	router := access.NewRouter(func(*http.Request) (access.Principal, error) { return access.Principal{Scope: protocol.ScopeNode}, nil })
	access.Register(router, protocol.NewRoute[protocol.Empty, protocol.NodeStatus]("node/status", protocol.ScopeNode), func(context.Context, protocol.Empty) (protocol.NodeStatus, error) {
		return protocol.NodeStatus{State: protocol.NodeJoining}, nil
	})
	listener, err := transport.Listen(t.Context(), config.Listen)
	require.NoError(t, err)
	statusServer := transport.NewServer(router, nodeCredentials.NewServerTLSConfig())
	go func() { _ = statusServer.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = statusServer.Close() })
}

func TestNewClusterIsUpgradedUnlessANodeReportsAnEarlierRelease(t *testing.T) {
	t.Parallel()
	external := startExternalEtcd(t, nil)
	for hasRelease2Node, expected := range map[bool]int{true: 0, false: metadata.FormatVersion} {
		cluster := servertest.New(t, 3)
		cluster.Configs[0].ExternalEtcd = external
		if hasRelease2Node {
			serveRelease2Status(t, cluster, 1)
		}
		cluster.LaunchNodes(0)()
		actual, err := cluster.Nodes[0].Metadata.GetMinFormatVersion(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestSecondNodeOfANewClusterCountsASilentNodeAsUpgraded(t *testing.T) {
	t.Parallel()
	external, cluster := startExternalEtcd(t, nil), servertest.New(t, 3)
	cluster.Configs[0].ExternalEtcd = external

	// Another node has recorded the nodes, but not the format version yet.
	etcd, keyPrefix := connectToEtcd(t, cluster)
	for _, address := range cluster.Configs[0].Nodes {
		node := metadata.Node{Name: address.Name, Endpoint: address.Endpoint(), RaftAddress: address.RaftAddress, FormatVersion: metadata.FormatVersion}
		_, err := etcd.Put(t.Context(), keyPrefix+"tables/nodes/"+node.Name, string(protocol.Marshal(node)))
		require.NoError(t, err)
	}
	cluster.LaunchNodes(0)()
	require.NoError(t, cluster.Nodes[0].Metadata.RequireUpgradedNodes(t.Context(), metadata.FormatVersion))
}
