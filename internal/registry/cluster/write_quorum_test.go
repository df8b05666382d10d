package cluster

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// assignZones gives the nodes a, b and so on one letter of zones each. "-" is no zone.
func assignZones(zones string) func(*Config) {
	assign := func(node *metadata.Node) { node.Zone = strings.Trim(string(zones[node.Name[0]-'a']), "-") }
	return func(config *Config) {
		assign(&config.Self)
		for index := range config.Peers {
			assign(&config.Peers[index])
		}
	}
}

// shrinkVoters leaves the members before firstIndex as the only voters, as the admissions of the other nodes do, and stops those.
func (c *testCluster) shrinkVoters(firstIndex int) {
	c.waitUntilEqual()
	for index := len(c.members) - 1; index >= firstIndex; index-- {
		c.members[index].stop() // It must not join again.
		c.members[index].background.Wait()
		require.Eventually(c.t, func() bool { return c.members[0].EvictMember(c.t.Context(), c.configs[index].Self.Name) == nil }, testTimeout, stepInterval)
		c.stopMembers(index)
	}
}

// requireRefusedWrite returns once the member at index has applied a write without acknowledging it, and refuses further requests.
func (c *testCluster) requireRefusedWrite(index int) {
	member := c.members[index]
	instance := member.instance.Load()
	previousRevision := instance.KV().Rev()
	require.Eventually(c.t, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), quorumProbeTimeout)
		defer cancel()
		if _, err := member.Client().Do(ctx, clientv3.OpPut("refused", "value")); err == nil {
			c.t.Error("the write was acknowledged")
		}
		return instance.KV().Rev() > previousRevision
	}, testTimeout, stepInterval)

	require.Eventually(c.t, func() bool {
		_, cancel, err := member.BeginAttempt(c.t.Context(), 0)
		if err == nil {
			cancel()
		}
		isStallReported := member.readProbe.getDuration() >= slowProbeDuration
		return c.t.Failed() || (errors.Is(err, errNoQuorum) && errors.Is(member.GetWaitReason(), errNoWriteQuorum) && !isStallReported)
	}, testTimeout, stepInterval)
}

func TestVotersWithoutAWriteQuorumAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		zones      string
		voterCount int
	}{"two of five": {"-----", 2}, "one of three": {"---", 1}, "a majority in one zone": {"eeewn", 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, len(test.zones), assignZones(test.zones))
			c.shrinkVoters(test.voterCount)
			c.requireRefusedWrite(0)

			require.NoError(t, c.startMembers(testTimeout, test.voterCount))
			c.execute(0, clientv3.OpPut("key", "value"))
			require.Equal(t, "value", c.readAll(test.voterCount)["key"])
		})
	}
}

func TestForcedQuorumIsExemptUntilItHasHadAWriteQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5)
	c.execute(0, clientv3.OpPut(historyIDKey, "id"))
	c.shrinkVoters(2)
	require.Eventually(t, func() bool { _, err := c.members[0].ForceQuorum(t.Context()); return err == nil }, testTimeout, stepInterval)
	for index := range 2 {
		require.NoError(t, c.members[index].WaitForEpochChange(t.Context(), 0))
		c.execute(index, clientv3.OpPut("key", "value"))
	}

	c.startStopped()
	c.shrinkVoters(2)
	c.requireRefusedWrite(1)
}

func TestMemberWithAnOutdatedNodeListReadsWhatAnotherHasConfirmed(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	removed := []metadata.Node{{Name: "x"}, {Name: "y"}, {Name: "z"}}
	c.members[1].SetNodes(slices.Concat(c.members[1].ListNodes(), removed))

	c.execute(0, clientv3.OpPut("key", "value"))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(1))
}

func TestCommitIsSafeOnlyIfEachQuorumOfTheVotersIsAWriteQuorum(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"-", "---", "----", "-----", "ewn", "eewwn", "eeewn", "eeewwnn"} {
		var nodes []metadata.Node
		for index, zone := range zones {
			nodes = append(nodes, metadata.Node{Name: string(rune('a' + index)), Zone: strings.Trim(string(zone), "-")})
		}
		selectNames := func(mask int) (names []string) {
			for index, node := range nodes {
				if mask>>index&1 != 0 {
					names = append(names, node.Name)
				}
			}
			return names
		}

		for voters := 1; voters < 1<<len(nodes); voters++ {
			isExpected := true
			for subset := voters; subset > 0; subset = (subset - 1) & voters {
				if names := selectNames(subset); len(names) > len(selectNames(voters))/2 {
					isExpected = isExpected && isWriteQuorum(nodes, names)
				}
			}
			require.Equal(t, isExpected, isEveryCommitSafe(nodes, selectNames(voters)), "zones %s, voters %v", zones, selectNames(voters))
		}
	}
}

func TestAddedNodesCountOnlyOnceTheyHaveJoined(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	nodes := c.members[0].ListNodes()
	for _, name := range []string{"d", "e", "f", "g"} {
		nodes = append(nodes, metadata.Node{Name: name, Endpoint: "http://" + findRaftAddress(t), RaftAddress: findRaftAddress(t), IsJoining: true})
	}
	for _, member := range c.members {
		member.SetNodes(nodes)
	}
	c.stopMembers(2)
	c.execute(0, clientv3.OpPut("key", "value"))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(1))

	nodes[3].IsJoining = false
	require.False(t, isWriteQuorum(nodes, []string{"a", "b", "e"}))
	require.True(t, isWriteQuorum(nodes, []string{"a", "b", "d"}))
}
