package cluster

import (
	"context"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// formerPeers have no endpoints, so requests to them fail at once.
var formerPeers = []metadata.Node{{Name: "x"}, {Name: "y"}}

func TestLostNodeListIsReadFromTheLog(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for _, config := range c.configs {
		c.execute(0, clientv3.OpPut("/wisp/v1/cluster/tables/nodes/"+config.Self.Name, string(protocol.Marshal(config.Self))))
	}
	c.stopMembers(2, 1, 0)
	require.NoError(t, os.Remove(c.findFile(0, stateFileName)))
	c.configs[0].Peers = formerPeers

	c.startStopped()
	require.Len(t, c.readAll(0), 3)
}

func TestEmptyNodeJoinsNodesThatItsConfigurationLacks(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.stopMembers(2)
	c.configs[2].Directory, c.configs[2].Peers = t.TempDir(), formerPeers

	c.startStopped()
	require.Equal(t, []string{"a", "b", "c"}, metadata.ListNodeNames(c.members[2].ListNodes()))
}

func TestNodesRecoverBeforeTheEvictionOfARemovedNode(t *testing.T) {
	t.Parallel()
	for removedIndex, keptIndexes := range map[int][]int{0: {1, 2, 3}, 3: {0, 1, 2}} {
		c := startTestCluster(t, 4)
		c.execute(removedIndex, clientv3.OpPut("key", "value"))
		for _, member := range c.members {
			member.stop()
			member.background.Wait()
		}
		for _, member := range c.members {
			member.SetNodes(c.configs[removedIndex].Peers)
		}
		c.stopMembers(append(keptIndexes, removedIndex)...)

		c.launchMember(removedIndex)
		require.NoError(t, c.startMembers(testTimeout, keptIndexes...))
		require.Equal(t, map[string]string{"key": "value"}, c.readAll(1))
	}
}

func TestReportOfAFormerNodeRemovesNoNode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.stopAll()
	c.configs[0].Directory = t.TempDir()
	empty, err := NewMember(c.configs[0])
	require.NoError(t, err)
	former := memberState{Node: formerPeers[0], Nodes: formerPeers, Position: raftlog.Position{Generation: 1}, HasLineage: true}
	require.Error(t, empty.recoverQuorum(t.Context(), []memberState{former}, &stallTimer{}))
	require.NoError(t, empty.AuthorizeNode("b", 0))
}

func TestRemovedNodeIsAcceptedUntilItsEviction(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	member := c.members[1]
	member.stop()
	member.background.Wait()
	member.SetNodes(c.configs[0].Peers)
	require.NoError(t, member.AuthorizeNode("a", 0))
}

func TestNodeThatMissedARemovalRefusesTheRemovedNode(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir(), Self: metadata.Node{Name: "a"}, Peers: formerPeers}
	current := []metadata.Node{config.Self, formerPeers[0]}
	member, err := NewMember(config)
	require.NoError(t, err)
	member.adoptNodes(current)
	require.NoError(t, member.AuthorizeNode("y", 0))

	member, err = NewMember(config)
	require.NoError(t, err)
	member.SetNodes(current)
	require.NoError(t, member.AuthorizeNode("x", 0))
	require.Error(t, member.AuthorizeNode("y", 0))
}

func TestRecoveryNeedsNoNodesThatNeverStarted(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.waitUntilEqual()
	stopMembers := func() {
		for _, member := range c.members {
			member.stop()
			member.background.Wait()
		}
		c.stopAll()
	}
	for _, member := range c.members {
		member.SetNodes(slices.Concat(member.ListNodes(), formerPeers))
	}
	for range 2 {
		stopMembers()
		c.startStopped()
		require.Equal(t, map[string]string{"key": "value"}, c.readAll(2))
	}

	// Another generation may have committed on x, y and a disk that was rolled back since.
	generation := c.members[1].instance.Load().generation
	stopMembers()
	fenced, err := NewMember(c.configs[1])
	require.NoError(t, err)
	_, err = fenced.fenceMember(t.Context(), fenceRequest{Lineage: fenced.readOwnLineage(), Generation: generation + generationStep})
	require.NoError(t, err)
	require.ErrorIs(t, c.startMembers(refusalTimeout, 0, 1, 2), context.DeadlineExceeded)
}

func TestNodeThatIsRemovedBeforeItsFirstStartIsRefused(t *testing.T) {
	t.Parallel()
	self := metadata.Node{Name: "a"}
	member, err := NewMember(Config{Directory: t.TempDir(), Self: self})
	require.NoError(t, err)
	member.SetNodes([]metadata.Node{self, {Name: "x", IsUnstarted: true}})
	require.NoError(t, member.AuthorizeNode("x", 0))

	member.SetNodes([]metadata.Node{self})
	require.Error(t, member.AuthorizeNode("x", 0))
}

func TestRunningNodeWithTheNewestLogNeedsNoNodesThatNeverStarted(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.waitUntilEqual()
	for _, member := range c.members {
		member.stop()
		member.background.Wait()
		member.SetNodes(slices.Concat(member.ListNodes(), formerPeers))
	}
	running := c.members[2]
	instance := running.instance.Load()
	require.Eventually(t, func() bool {
		if index := slices.IndexFunc(c.members[:2], (*Member).IsLeader); index >= 0 {
			ctx, cancel := context.WithTimeout(t.Context(), quorumTimeout)
			defer cancel()
			leader := c.members[index].instance.Load()
			_ = leader.MoveLeader(ctx, uint64(leader.MemberID()), uint64(instance.MemberID()))
		}
		return running.IsLeader()
	}, testTimeout, stepInterval)

	// The leader logs an entry that it cannot apply.
	c.stopMembers(0, 1)
	ctx, cancel := context.WithTimeout(t.Context(), electionTimeout)
	defer cancel()
	_, err := instance.client.Put(ctx, "uncommitted", "value")
	require.Error(t, err)

	running.startBackgroundTasks(t.Context())
	c.startStopped()
	require.Equal(t, "value", c.readAll(0)["key"])
}
