package cluster

import (
	"os"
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
	require.NoError(t, empty.AuthorizeNode("b"))
}

func TestRemovedNodeIsAcceptedUntilItsEviction(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	member := c.members[1]
	member.stop()
	member.background.Wait()
	member.SetNodes(c.configs[0].Peers)
	require.NoError(t, member.AuthorizeNode("a"))
}
