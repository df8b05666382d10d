package server_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// requireForcedQuorum repeats force-quorum until the node at index accepts it.
func requireForcedQuorum(t *testing.T, cluster *servertest.Cluster, index int) {
	require.Eventually(t, func() bool {
		_, err := server.ForceQuorum(t.Context(), cluster.Configs[index])
		return err == nil
	}, time.Minute, 50*time.Millisecond)
}

// startForced starts the stopped node at index alone.
func startForced(t *testing.T, cluster *servertest.Cluster, index int) {
	waitUntilServing := cluster.LaunchNodes(index)
	requireForcedQuorum(t, cluster, index)
	waitUntilServing()
}

func TestDiskOfAnotherHistoryNeitherReplacesNorIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	for range 2 { // The earlier history has the higher generation.
		stopNodes(cluster, 0, 1, 2)
		cluster.StartStoppedNodes()
	}
	stopNodes(cluster, 0, 1, 2)
	earlier := cluster.DataDirectories
	cluster.DataDirectories = []string{t.TempDir(), t.TempDir(), t.TempDir()}
	defer stopNodes(cluster, 0, 1, 2)
	cluster.StartEmpty()
	createTag(t, cluster)
	require.EqualValues(t, 2, advanceTag(t, registry))
	stopNodes(cluster, 0, 1, 2)

	ctx, cancel := context.WithCancel(t.Context())
	var foreignStart sync.WaitGroup
	foreignStart.Go(func() {
		if node, err := server.Start(ctx, cluster.Configs[2], earlier[2], slog.New(slog.DiscardHandler)); err == nil {
			<-ctx.Done()
			t.Error("a node of another history served", node.Close())
		}
	})
	t.Cleanup(foreignStart.Wait)
	cluster.LaunchNodes(0, 1)()
	require.EqualValues(t, 3, advanceTag(t, registry))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := client.Call(ctx, registry, protocol.GetClusterStatus, protocol.Empty{})
		require.NoError(collect, err)
		require.Contains(collect, status.Nodes[2].Error, "another history")
	}, time.Minute, 50*time.Millisecond)
	cancel()
	foreignStart.Wait()

	stopNodes(cluster, 0, 1)
	cluster.DataDirectories = earlier
	require.NoError(t, os.RemoveAll(earlier[0]))
	cluster.StartStoppedNodes()
	require.EqualValues(t, 2, advanceTag(t, registry))
}

func TestLaterForcedQuorumWins(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	servertest.CallRoute(t, registry, protocol.CheckMetadata, protocol.Empty{})
	stopNodes(cluster, 0, 1, 2)
	for range 2 {
		startForced(t, cluster, 0)
		cluster.StopNode(0)
	}
	startForced(t, cluster, 1)
	laterTag := protocol.Reference{Repository: "app", Tag: "later"}
	servertest.CallRoute(t, registry, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: stableTag, Target: laterTag})
	cluster.StopNode(1)

	cluster.StartStoppedNodes()
	servertest.CallRoute(t, registry, protocol.Resolve, laterTag)
	kept, err := filepath.Glob(filepath.Join(cluster.DataDirectories[0], "etcd", "replaced", "*", "member", "snap", "db"))
	require.NoError(t, err)
	require.Len(t, kept, 1)
}

func TestForcedNodeServesOnlyAdvancedSequences(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	for index := range 50 { // These tags are advanced before stableTag.
		target := protocol.Reference{Repository: "app", Tag: "build-" + strconv.Itoa(index)}
		servertest.CallRoute(t, registry, protocol.SetTag, protocol.SetTagRequest{RequestID: protocol.GenerateRequestID(), Source: stableTag, Target: target})
	}
	cluster.StopNode(0)
	lostSequence := advanceTag(t, registry)
	stopNodes(cluster, 1, 2)

	waitUntilServing := cluster.LaunchNodes(0)
	var forcedQuorum sync.WaitGroup
	forcedQuorum.Go(func() { requireForcedQuorum(t, cluster, 0) })
	defer forcedQuorum.Wait()
	waitUntilServing()
	tags, err := cluster.Nodes[0].Metadata.Tags.ListTags(t.Context(), "app")
	require.NoError(t, err)
	require.NotEmpty(t, tags)
	for _, tag := range tags {
		require.Greater(t, tag.Sequence, lostSequence, tag.Tag)
	}
}

func TestRunningNodeAdvancesSequencesOncePerForcedQuorum(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	stopNodes(cluster, 1, 2)
	requireForcedQuorum(t, cluster, 0)
	sequence := advanceTag(t, registry)
	require.Greater(t, sequence, uint64(1e15))

	cluster.StopNode(0)
	cluster.StartStoppedNodes()
	require.Equal(t, sequence+1, advanceTag(t, registry))
}

func TestForcedQuorumEndsDuringAnUnfinishedRestore(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := cluster.NewClient(cluster.AdminToken)
	servertest.CallRoute(t, registry, protocol.ApplyRestoreStep, protocol.RestoreStep{RestoreID: "id", CallerKey: metadata.GetTokenRecordKey(cluster.AdminToken)})
	_, err := cluster.Nodes[0].Metadata.KV.ReadRevision(t.Context())
	require.NoError(t, err)
	stopNodes(cluster, 0, 1, 2)

	startForced(t, cluster, 0)
	require.True(t, servertest.CallRoute(t, registry, protocol.GetClusterStatus, protocol.Empty{}).IsRestoring)
}

func TestRemovedPairLearnsOfForcedQuorum(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	createTag(t, cluster)
	cluster.StopNode(0)
	terminateNode(t, cluster, 1)
	cluster.StopNode(2)
	startForced(t, cluster, 0)
	require.NoError(t, cluster.Nodes[0].Metadata.Nodes.UpdateNodes(t.Context(), func(nodes []metadata.Node) ([]metadata.Node, error) { return nodes[:1], nil }))
	cluster.StopNode(0) // After a restart, the node has certainly applied the removal.
	cluster.LaunchNodes(0)()

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var starts sync.WaitGroup
	for _, index := range []int{1, 2} {
		starts.Go(func() {
			var err error
			cluster.Nodes[index], err = server.Start(ctx, cluster.Configs[index], cluster.DataDirectories[index], slog.New(slog.DiscardHandler))
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
	}
	starts.Wait()
}

func TestLostNodesOfRelease3CanBeReplacedAfterAForcedQuorum(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	require.NoError(t, cluster.Nodes[0].Metadata.Nodes.UpdateNodes(t.Context(), func(nodes []metadata.Node) ([]metadata.Node, error) {
		nodes[1].FormatVersion, nodes[2].FormatVersion = metadata.Release3FormatVersion, metadata.Release3FormatVersion
		return nodes, nil
	}))
	stopNodes(cluster, 0, 1, 2)
	startForced(t, cluster, 0)

	require.NoError(t, replaceNode(t, cluster, "node2"))
}
