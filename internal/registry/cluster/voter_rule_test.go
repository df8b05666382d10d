package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestThreeOfFourVotersRecover(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	c.stopMembers(1)
	rollBack := c.saveDisk(1)
	c.startStopped()
	for _, member := range c.members {
		require.Eventually(t, func() bool {
			return slices.Contains(member.publishedState.Load().AppliedVoters.VoterIDs, c.members[1].instance.Load().MemberID())
		}, testTimeout, stepInterval)
	}
	c.stopMembers(0)
	c.execute(1, clientv3.OpPut("key", "value"))
	c.stopAll()
	rollBack()

	require.NoError(t, c.startMembers(testTimeout, 0, 1, 3))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(0))
}

func TestFourOfFiveNodesRecoverAfterAnInterruptedJoin(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5)
	previousID := uint64(c.members[3].instance.Load().MemberID())
	c.stopMembers(4, 3)
	learner := newRaftMember(c.configs[3].Self, generateMemberID(), true)
	require.Eventually(t, func() bool {
		return c.members[0].replaceMember(t.Context(), c.members[0].instance.Load(), previousID, learner) == nil
	}, testTimeout, stepInterval)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopAll()

	require.NoError(t, c.startMembers(testTimeout, 0, 1, 2, 3))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(3))
}
