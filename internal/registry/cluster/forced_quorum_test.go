package cluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// startIncompleteForcedQuorum runs ForceQuorum on the member at index, for a and b. Member a starts the generation, which b
// does not join. The other three members have acknowledged a later write, and are stopped.
func startIncompleteForcedQuorum(t *testing.T, index int) (c *testCluster, cancel func()) {
	c = startTestCluster(t, 5)
	c.execute(0, clientv3.OpPut(historyIDKey, "id"))
	c.waitForStoredChecksums()
	c.stopMembers(1)
	c.execute(0, clientv3.OpPut("key", "earlier"))
	c.stopMembers(0)
	c.execute(2, clientv3.OpPut("key", "later"))
	c.stopAll()

	c.launchMember(0)
	idle, err := NewMember(c.configs[1])
	require.NoError(t, err)
	c.serveRoutes(1, idle)
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	require.Eventually(t, func() bool {
		return len(c.members[0].queryStates(ctx)) == 2 // It verifies both logs, so that the next reports are not late.
	}, testTimeout, stepInterval)
	names, err := []*Member{c.members[0], idle}[index].ForceQuorum(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, names)
	require.Eventually(t, func() bool { return c.members[0].instance.Load().hasLeader() }, testTimeout, stepInterval)
	return c, cancel
}

func TestCanceledOverrideReplacesNothing(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"command on the starting node", "command on another node"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, cancel := startIncompleteForcedQuorum(t, index)
			cancel()

			c.startStopped()
			require.Equal(t, "later", c.readAll(2)["key"])
		})
	}
}

func TestOverrideIsNotEstablishedAfterTheNodeOfItsCommandCrashed(t *testing.T) {
	t.Parallel()
	c, _ := startIncompleteForcedQuorum(t, 1)
	starter := c.members[0]
	starter.stop()
	starter.background.Wait()
	instance := starter.instance.Load()
	c.launchMember(1)
	require.Eventually(t, func() bool {
		return len(selectConfirmedVoters(starter.queryVoters(t.Context(), instance), instance.generation)) == 2
	}, testTimeout, stepInterval)

	starter.completeJoin(t.Context(), instance)
	require.ErrorIs(t, c.startMembers(refusalTimeout, 2, 3, 4), context.DeadlineExceeded)
	starter.startBackgroundTasks(t.Context())
	c.startStopped()
	require.Equal(t, "later", c.readAll(2)["key"])
}

func TestOverrideThatEndsDuringItsFenceStartsNoGeneration(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.stopAll()
	member, err := NewMember(c.configs[0])
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	_, err = member.ForceQuorum(ctx)
	require.NoError(t, err)
	rule := member.getRecoveryRule()
	fenced, fence := member.fenceNodes(ctx, rule, member.queryStates(ctx))

	cancel()
	require.Eventually(t, func() bool { return len(member.getRecoveryRule().forcedNodeNames) == 0 }, testTimeout, stepInterval)
	defer member.stopInstance()
	require.ErrorIs(t, member.startGeneration(rule, fenced, fence), errSuperseded)
}

func TestNodeOutsideTheNewestListRefusesAnOverride(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.stopMembers(1, 2)
	require.Eventually(t, func() bool { return !c.members[0].instance.Load().hasLeader() }, testTimeout, stepInterval)
	config := c.configs[1]
	config.Directory, config.Self.Name = t.TempDir(), "d"
	added, err := NewMember(config)
	require.NoError(t, err)

	_, err = added.ForceQuorum(t.Context())
	require.ErrorContains(t, err, "run the command for one of the nodes [a]")
}

func TestOverrideIncludesNoRemovedNode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	c.stopMembers(3)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopAll()
	members := c.serveIdleMembers(0, 3)
	for _, member := range members {
		member.SetNodes(c.configs[3].Peers)
	}

	_, err := members[1].ForceQuorum(t.Context())
	require.ErrorContains(t, err, "run the command for one of the nodes [a]")
	names, err := members[0].ForceQuorum(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, names)
}

func TestOverrideIsRefusedWhileSlowVotersAreAMajority(t *testing.T) {
	t.Parallel()
	nodes := []metadata.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	var states []memberState
	for index, node := range nodes[:2] { // No report has MemberIDs, because each read has timed out.
		states = append(states, memberState{
			Node: node, Nodes: nodes, Position: raftlog.Position{Generation: 1}, HasLineage: true, PreviousPromise: new(uint64(1)),
			IsEstablished: true, RunningID: types.ID(index + 1), VoterIDs: []types.ID{1, 2, 3},
		})
	}
	_, err := selectForcedQuorumNodes(states, "a")
	require.ErrorContains(t, err, "no override is needed")

	states[1].RunningID = 0
	_, err = selectForcedQuorumNodes(states, "a")
	require.NoError(t, err)
}

func TestOverrideFinishesIfTheNodeOfItsCommandHasAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut(historyIDKey, "id"))
	c.waitForStoredChecksums()
	c.stopAll()
	c.configs[1].Directory = t.TempDir()
	for index, member := range c.serveIdleMembers(0, 1) {
		member.startBackgroundTasks(t.Context())
		c.members[index] = member
	}

	_, err := c.members[1].ForceQuorum(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[string]string{historyIDKey: "id"}, c.readAll(1))
}
