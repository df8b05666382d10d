package server_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestNodeRefusesMetadataOfLaterVersion(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	_, err := kv.NewTable[int](cluster.Nodes[0].Metadata.KV, "format").Update(t.Context(), "version", func(int) int { return metadata.FormatVersion + 1 })
	require.NoError(t, err)
	cluster.StopNode(0)
	_, err = server.Start(t.Context(), cluster.Configs[0], cluster.DataDirectories[0], slog.Default())
	require.ErrorContains(t, err, "expected format version 4, actual format version 5")
}

func TestUnreachableNodeCountsAsUpgradedOnlyOnceItRecordsThat(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	store := cluster.Nodes[0].Metadata
	cluster.StopNode(2)
	// Release 1 may have replaced the node while no format version is recorded.
	_, err := kv.NewTable[int](store.KV, "format").Update(t.Context(), "version", func(int) int { return 0 })
	require.NoError(t, err)
	servertest.CallRoute(t, cluster.NewClient(cluster.AdminToken), protocol.DrainNode, protocol.DrainNodeRequest{Name: cluster.Configs[2].Name})
	require.ErrorContains(t, store.Format.RequireUpgradedNodes(t.Context(), metadata.Release2FormatVersion), cluster.Configs[2].Name)

	cluster.StartStoppedNodes()
	require.NoError(t, store.Nodes.UpdateNodes(t.Context(), func(nodes []metadata.Node) ([]metadata.Node, error) {
		nodes[1].FormatVersion = 0 // A running node has missed a query.
		return nodes, nil
	}))
	testenv.WaitUntil(t, func() bool { return store.Format.RequireUpgradedNodes(t.Context(), metadata.FormatVersion) == nil })
}
