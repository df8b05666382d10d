package cluster

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// hangDatabase makes the member at leaderIndex the leader, and blocks the database of member c, which keeps answering from memory.
func (c *testCluster) hangDatabase(leaderIndex int) (resume func()) {
	leaderID := uint64(c.members[leaderIndex].instance.Load().MemberID())
	require.Eventually(c.t, func() bool {
		for _, member := range c.members {
			if instance := member.instance.Load(); member.IsLeader() && member != c.members[leaderIndex] {
				ctx, cancel := context.WithTimeout(c.t.Context(), quorumTimeout)
				_ = instance.MoveLeader(ctx, uint64(instance.MemberID()), leaderID) // The next attempt repeats it.
				cancel()
			}
		}
		return c.members[leaderIndex].IsLeader()
	}, testTimeout, stepInterval)
	c.waitForStoredChecksums()
	time.Sleep(2 * diskProbeInterval) // The last sample of the commit duration ends.
	transaction := c.members[2].instance.Load().Backend().BatchTx()
	transaction.LockOutsideApply()
	c.execute(0, clientv3.OpPut("key", "value"))
	return sync.OnceFunc(transaction.Unlock)
}

func TestHungMemberLeavesClientsAndChecksToOthers(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	defer c.hangDatabase(0)()

	t.Run("clients", func(t *testing.T) {
		require.Eventually(t, func() bool { return c.members[2].WatchSpeed().Err() != nil }, testTimeout, stepInterval)
		// The other tests' clusters can saturate this process at any time, which extends the retention of the last progress.
		require.Eventually(t, func() bool { return !c.members[2].IsProgressing() }, saturatedProgressRetention, stepInterval)
	})
	t.Run("scrub", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		statuses := c.members[0].CompareMetadata(ctx, true)
		require.NoError(t, ctx.Err())
		require.NotEmpty(t, statuses["b"].Checksum)
		require.Empty(t, statuses["c"].Checksum)
	})
}

func TestPairFormsWithoutAHungMember(t *testing.T) {
	t.Parallel()
	for role, leaderIndex := range map[string]int{"follower": 0, "leader": 2} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3, excludeQuickly)
			resume := c.hangDatabase(leaderIndex)
			defer resume()
			c.waitForPair()
			c.stopMembers(1)
			c.startStopped()

			resume()
			c.waitUntilEqual()
			require.Equal(t, map[string]string{"key": "value"}, c.readAll(2))
		})
	}
}

func TestMemberWithoutALeaderEndsItsRunningRequestsOnce(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	member := c.members[0]
	member.stop() // The comparisons must not end the period.
	member.background.Wait()
	member.speed.Store(newSpeedPeriod())
	require.Eventually(t, func() bool {
		member.leadership.Store(&leadership{end: func() {}})
		member.updateLeadership(t.Context())
		return member.leadership.Load().leaderID != 0
	}, testTimeout, stepInterval)
	period := member.WatchSpeed()

	c.stopMembers(1, 2)
	require.Eventually(t, func() bool { member.updateLeadership(t.Context()); return period.Err() != nil }, testTimeout, stepInterval)
	require.ErrorIs(t, context.Cause(period), errNoQuorum)
	require.NoError(t, member.WatchSpeed().Err())
}

func TestOverdueProbeCountsAsProgressOnlyWithRecentlyAppliedEntries(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	member := c.members[0]
	member.stop() // The probes and samples must not replace the injected states.
	member.background.Wait()
	isProgressingAfter := func(progressAge time.Duration) bool {
		member.readProbe.startTime.Store(new(time.Now().Add(-slowProbeDuration)))
		member.load.state.Store(&loadState{progressTime: time.Now().Add(-progressAge)})
		return member.IsProgressing()
	}

	require.True(t, isProgressingAfter(-time.Minute))
	require.False(t, isProgressingAfter(progressRetention))
}
