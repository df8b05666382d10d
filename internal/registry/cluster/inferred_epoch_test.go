package cluster

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

const counterFloorKey = "/wisp/v1/cluster/tables/counters/floor"

// runWithEachFloor runs test on a new cluster and on a restored one, in which member a is stopped.
func runWithEachFloor(t *testing.T, test func(*testing.T, *testCluster)) {
	for _, name := range []string{"new", "restored"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			c.execute(0, clientv3.OpPut(historyIDKey, "id"))
			if name == "restored" {
				c.execute(0, clientv3.OpPut(counterFloorKey, "restore"))
			}
			c.waitForStoredChecksums()
			c.stopMembers(0)
			test(t, c)
		})
	}
}

// stageRelease2ForcedQuorum prepares a forced generation of member a that records no lineage.
func (c *testCluster) stageRelease2ForcedQuorum() raftlog.StagedMember {
	directory := raftlog.Directory(c.configs[0].Directory)
	log, err := directory.ReadLog()
	require.NoError(c.t, err)
	lineage := log.Lineage.AdvanceTo(log.Position.Generation + raftlog.ForcedGenerationStep)
	memberID := generateMemberID()
	_, err = directory.StageGeneration(log, lineage, raftlog.Pair{}, newRaftMember(c.configs[0].Self, memberID, false))
	require.NoError(c.t, err)

	path := c.findFile(0, "staging/member/snap/db")
	database, err := bbolt.Open(path, 0, nil)
	require.NoError(c.t, err)
	require.NoError(c.t, database.Update(func(transaction *bbolt.Tx) error {
		return transaction.Bucket(schema.Meta.Name()).Delete([]byte("wispLineage"))
	}))
	require.NoError(c.t, database.Close())
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	staged, err := directory.StageCopy(bytes.NewReader(content), lineage.Generation, memberID)
	require.NoError(c.t, err)
	return staged
}

// installRelease2ForcedQuorum keeps no previous log, although no other node of the forced quorum has joined.
func (c *testCluster) installRelease2ForcedQuorum() {
	c.stageRelease2ForcedQuorum()
	_, err := raftlog.Directory(c.configs[0].Directory).InstallStaged(false)
	require.NoError(c.t, err)
}

// runRelease2ForcedQuorum returns member a with an established forced generation.
func (c *testCluster) runRelease2ForcedQuorum() *Member {
	member, err := NewMember(c.configs[0])
	require.NoError(c.t, err)
	member.forcedNodeNames, member.stop = []string{"a", "b", "c"}, func() {}
	require.NoError(c.t, member.startStagedInstance(c.stageRelease2ForcedQuorum(), generationStatus{isEstablished: true, isForcedMinority: true}))
	c.members[0] = member
	return member
}

func (c *testCluster) waitForReason(index int, expected string) {
	require.Eventually(c.t, func() bool { return strings.Contains(fmt.Sprint(c.members[index].GetWaitReason()), expected) }, testTimeout, stepInterval)
}

func TestFailedOverrideOfRelease2ReplacesNothing(t *testing.T) {
	t.Parallel()
	runWithEachFloor(t, func(t *testing.T, c *testCluster) {
		c.installRelease2ForcedQuorum()
		c.execute(1, clientv3.OpPut("key", "value"))
		c.stopAll()
		c.startStopped()
		require.Equal(t, "value", c.readAll(0)["key"])
	})
}

func TestNodeWithAFailedOverrideOfRelease2JoinsTheServingNodes(t *testing.T) {
	t.Parallel()
	runWithEachFloor(t, func(t *testing.T, c *testCluster) {
		c.installRelease2ForcedQuorum()
		c.execute(1, clientv3.OpPut("key", "value"))
		c.startStopped()
		require.Equal(t, "value", c.readAll(0)["key"])
		require.DirExists(t, c.findFile(0, "replaced/*"))
	})
}

func TestFinishedOverrideOfRelease2SupersedesTheOtherNodes(t *testing.T) {
	t.Parallel()
	runWithEachFloor(t, func(t *testing.T, c *testCluster) {
		c.runRelease2ForcedQuorum()
		c.execute(0, clientv3.OpPut(counterFloorKey, "override"))
		c.stopMembers(0)
		c.execute(1, clientv3.OpPut("key", "value"))
		c.startStopped()
		c.waitUntilEqual()
		require.Equal(t, map[string]string{historyIDKey: "id", counterFloorKey: "override"}, c.readAll(1))
	})
}

func TestFailedOverrideOfRelease2KeepsWritesThatOtherLogsLack(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut(historyIDKey, "id"))
	c.waitForStoredChecksums()
	c.stopMembers(2)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopAll()
	c.installRelease2ForcedQuorum()
	c.configs[1].Directory = t.TempDir()
	t.Cleanup(c.stopAll)
	for index, member := range c.serveIdleMembers(0, 1, 2) {
		member.startBackgroundTasks(t.Context())
		c.members[index] = member
	}
	c.waitForReason(0, "no other can replace it")

	_, err := c.members[0].ForceQuorum(t.Context())
	require.NoError(t, err)
	require.Equal(t, "value", c.readAll(2)["key"])
}
