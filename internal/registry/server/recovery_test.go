package server_test

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// saveDisk stops a node, copies its data directory and starts it again. rollBack restores the copy.
func saveDisk(t *testing.T, cluster *servertest.Cluster, index int) (rollBack func()) {
	directory, copyPath := cluster.DataDirectories[index], filepath.Join(t.TempDir(), "disk")
	cluster.StopNode(index)
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", "--sparse=always", directory, copyPath).Run())
	cluster.StartStoppedNodes()
	return func() {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(copyPath, directory))
	}
}

func stopNodes(cluster *servertest.Cluster, indexes ...int) {
	for _, index := range indexes {
		cluster.StopNode(index)
	}
}

// terminateNode stops a node that has a quorum as SIGTERM does.
func terminateNode(t *testing.T, cluster *servertest.Cluster, index int) {
	_, err := cluster.Nodes[index].Metadata.KV.ReadRevision(t.Context())
	require.NoError(t, err)
	terminated, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, cluster.Nodes[index].Wait(terminated))
	cluster.StopNode(index)
}

// requireNoResponse fails if the cluster resolves stableTag within several election timeouts.
func requireNoResponse(t *testing.T, registry *client.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		_, err := client.Call(ctx, registry, protocol.Resolve, stableTag)
		require.Error(t, err, "the cluster answered without enough reports")
	}
}

// Nodes 0 and 1 commit. With plain Raft, the rolled-back node 1 and node 2 elect a leader that lacks the commit.
func TestRolledBackDiskDoesNotVote(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	rollBack := saveDisk(t, cluster, 1)
	cluster.StopNode(2)
	require.EqualValues(t, 2, advanceTag(t, registry))
	stopNodes(cluster, 0, 1)
	rollBack()

	waitUntilServing := cluster.LaunchNodes(1, 2)
	requireNoResponse(t, registry)
	cluster.LaunchNodes(0)()
	waitUntilServing()
	require.EqualValues(t, 3, advanceTag(t, registry))
}

func TestFourOfFiveNodesRecoverDespiteRolledBackDisk(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 5)
	registry := createTag(t, cluster)
	rollBack := saveDisk(t, cluster, 2)
	stopNodes(cluster, 0, 1)
	require.EqualValues(t, 2, advanceTag(t, registry))
	stopNodes(cluster, 2, 3, 4)
	rollBack()

	waitUntilServing := cluster.LaunchNodes(0, 1, 2)
	requireNoResponse(t, registry)
	cluster.LaunchNodes(3)()
	waitUntilServing()
	require.EqualValues(t, 3, advanceTag(t, registry))

	// Node 4 returns with the log of the previous generation.
	stopNodes(cluster, 0, 1, 2, 3)
	cluster.LaunchNodes(0, 1, 2, 3, 4)()
	require.EqualValues(t, 4, advanceTag(t, registry))
}

func TestRunningMinorityTakesPartInRecovery(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	rollBack := saveDisk(t, cluster, 1)
	cluster.StopNode(0)
	require.EqualValues(t, 2, advanceTag(t, registry))
	cluster.StopNode(1)
	rollBack()
	cluster.StartStoppedNodes()
	require.EqualValues(t, 3, advanceTag(t, registry))

	cluster.StopNode(0)
	cluster.Endpoints = cluster.Endpoints[2:]
	require.EqualValues(t, 4, advanceTag(t, cluster.NewClient(cluster.CreateToken(protocol.ScopePush, ""))))
}

func TestNodeFormsAPairBeforeItStops(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	cluster.StopNode(2)
	require.EqualValues(t, 2, advanceTag(t, registry))
	terminateNode(t, cluster, 1)
	cluster.LaunchNodes(1)()
	require.EqualValues(t, 3, advanceTag(t, registry))
}

func TestWholeClusterRestarts(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3, 5} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, nodeCount)
			registry := createTag(t, cluster)
			for round := range 3 {
				for index := range nodeCount {
					cluster.StopNode(index)
				}
				cluster.StartStoppedNodes()
				require.EqualValues(t, round+2, advanceTag(t, registry))
			}
		})
	}
}

func TestOperatorOverridesRecoveryRule(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	_, err := server.ForceQuorum(t.Context(), cluster.Configs[0])
	require.ErrorContains(t, err, "no override is needed")
	cluster.StopNode(0)
	lostSequence := advanceTag(t, registry)
	stopNodes(cluster, 1, 2)

	startForced(t, cluster, 0)
	expected := advanceTag(t, registry)
	require.Greater(t, expected, lostSequence)

	cluster.StopNode(0)
	cluster.StartStoppedNodes()
	require.Equal(t, expected+1, advanceTag(t, registry))
}

func corruptDatabase(t *testing.T, dataDirectory string) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "etcd", "*", "member", "snap", "db"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Truncate(paths[0], 8192))
}

func TestCorruptDatabaseIsReplacedButNeverWithAnEmptyOne(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3)
	registry := createTag(t, cluster)
	stopNodes(cluster, 0, 1, 2)
	corruptDatabase(t, cluster.DataDirectories[2])
	cluster.StartStoppedNodes()
	require.EqualValues(t, 2, advanceTag(t, registry))

	single := servertest.Start(t, 1)
	single.StopNode(0)
	corruptDatabase(t, single.DataDirectories[0])
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := server.Start(ctx, single.Configs[0], single.DataDirectories[0], slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "no node has readable metadata")
}
