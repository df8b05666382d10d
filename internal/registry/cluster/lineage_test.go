package cluster

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const historyIDKey, versionKey = "/wisp/v1/cluster/tables/pack-history/id", "/wisp/v1/cluster/tables/versions/app"

// Release 1 wrote versions, but no history ID.
func TestEmptyMetadataNeverReplacesMountedDisks(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]string{"history ID": historyIDKey, "release 1": versionKey} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			c.execute(0, clientv3.OpPut(key, "value"))
			c.waitForStoredChecksums()
			c.stopAll()
			var disks []string
			for index := range c.configs {
				disks, c.configs[index].Directory = append(disks, c.configs[index].Directory), t.TempDir()
			}
			for range 3 {
				c.startStopped()
				c.stopAll()
			}

			c.configs[0].Directory = disks[0]
			require.ErrorIs(t, c.startMembers(refusalTimeout, 0, 1, 2), context.DeadlineExceeded)
			c.configs[1].Directory = disks[1]
			c.startStopped()
			require.Equal(t, map[string]string{key: "value"}, c.readAll(2))
		})
	}
}

// forceBesidePair returns a cluster in which a and b are a stopped pair, and c serves a forced quorum with expected.
func forceBesidePair(t *testing.T) (c *testCluster, expected map[string]string) {
	c = startTestCluster(t, 3, excludeQuickly)
	c.execute(2, clientv3.OpPut(historyIDKey, "id"))
	c.waitForStoredChecksums()
	c.stopMembers(2)
	c.waitForPair()
	c.execute(0, clientv3.OpPut("lost", "value"))
	c.stopAll()
	c.launchMember(2)
	_, err := c.members[2].ForceQuorum(t.Context())
	require.NoError(t, err)
	c.execute(2, clientv3.OpPut("forced", "value"))
	return c, map[string]string{historyIDKey: "id", "forced": "value"}
}

func TestReturningPairJoinsForcedQuorum(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"forced node restarts": true, "forced node is partitioned": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, expected := forceBesidePair(t)
			if isRestarted {
				c.stopMembers(2)
			}
			reconnect := c.disconnectMember(2)
			require.NoError(t, c.startMembers(testTimeout, 0, 1))
			reconnect()
			c.startStopped()

			c.waitUntilEqual()
			for index := range c.members {
				require.Equal(t, expected, c.readAll(index))
			}
		})
	}
}

func TestPairThatKnowsOfForcedQuorumDoesNotRestart(t *testing.T) {
	t.Parallel()
	c, expected := forceBesidePair(t)
	stopped, err := NewMember(c.configs[1])
	require.NoError(t, err)
	c.serveRoutes(1, stopped)
	c.members[2].CompareMetadata(t.Context(), false)
	c.stopAll()

	require.ErrorIs(t, c.startMembers(refusalTimeout, 0, 1), context.DeadlineExceeded)
	c.startStopped()
	require.Equal(t, expected, c.readAll(0))
}

func TestForcedNodeWithoutItsStoredStateDoesNotJoinThePair(t *testing.T) {
	t.Parallel()
	c, expected := forceBesidePair(t)
	c.stopMembers(2)
	require.NoError(t, os.Remove(c.findFile(2, stateFileName)))
	require.NoError(t, c.startMembers(testTimeout, 0, 1))

	c.startStopped()
	require.Equal(t, expected, c.readAll(2))
}

func TestInterruptedOverrideReplacesNothing(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(2)
	interrupted, err := NewMember(c.configs[2])
	require.NoError(t, err)
	reconnect := c.disconnectMember(2)
	_, err = interrupted.ForceQuorum(context.WithoutCancel(t.Context())) // A crashed process cancels nothing.
	require.NoError(t, err)
	require.NoError(t, interrupted.advanceMembership(t.Context(), &stallTimers{}))
	interrupted.instance.Load().stopServer()
	reconnect()

	c.waitForPair()
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopAll()
	c.launchMember(2)
	c.startStopped()
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(2))
}

func TestOverrideThatLacksANodeAllowsAnOrdinaryRecovery(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopMembers(4, 3, 2, 1, 0)
	for index := range 3 {
		c.launchMember(index)
		_, err := c.members[index].allowRecovery(t.Context(), []string{"a", "b", "c", "e"})
		require.NoError(t, err)
	}

	require.NoError(t, c.startMembers(testTimeout, 3))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(3))
}

func TestOutsideNodeDoesNotReplaceANodeOfAnOverride(t *testing.T) {
	t.Parallel()
	rule := recoveryRule{nodeNames: []string{"a", "b", "c", "d", "e"}, forcedNodeNames: []string{"a", "b"}}
	require.True(t, rule.hasEnoughVoters([]string{"a", "b"}))
	require.False(t, rule.hasEnoughVoters([]string{"a", "e"}))
}
