package cluster

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/protocol"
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

func TestStalledNodesYieldToAResponsiveMajority(t *testing.T) {
	t.Parallel()
	// Each letter is a node, beginning with this one: stalled, responsive or down.
	for nodes, isExpected := range map[string]bool{"srr": true, "sdd": true, "ssrrr": true, "sssrrrr": true, "ssr": false, "sssrr": false, "ssrrd": false, "rsrrr": false} {
		statuses := map[string]protocol.MetadataStatus{}
		for index, letter := range nodes {
			if status := (protocol.MetadataStatus{Checksum: "0"}); letter != 'd' {
				if letter == 's' {
					status.StallDuration = slowProbeDuration
				}
				statuses[string(rune('a'+index))] = status
			}
		}
		require.Equal(t, isExpected, canOthersReplace(statuses, "a", len(nodes)), nodes)
	}
}

func TestLoadEndsNoDeclaredStall(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.stopBackgroundTasks() // The probes and samples must not replace the injected states.
	member, future := c.members[0], time.Now().Add(time.Hour)
	isYieldingWith := func(load loadState, stallDuration time.Duration) bool {
		member.load.state.Store(&load)
		member.yieldIfSlow(t.Context(), map[string]protocol.MetadataStatus{"a": {StallDuration: stallDuration}})
		return member.WatchSpeed().Err() != nil
	}
	saturated := loadState{progressTime: future, saturationTime: future}

	require.Eventually(t, func() bool { return !isYieldingWith(loadState{}, 0) && !isYieldingWith(saturated, slowProbeDuration) }, testTimeout, stepInterval)
	require.True(t, isYieldingWith(loadState{}, slowProbeDuration))
	require.True(t, isYieldingWith(saturated, slowProbeDuration))
	require.False(t, isYieldingWith(saturated, 0))
}
