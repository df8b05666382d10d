package cluster

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
)

func TestLargeDatabaseSurvivesACrashWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.waitUntilEqual()
	instances := []*etcdInstance{c.members[0].instance.Load(), c.members[1].instance.Load()}
	// One commit of all the padding would hang the member, and the others would rightly continue without it.
	const paddingSize = 1 << 20
	for index := range maxExclusionBytes / paddingSize {
		transaction := instances[0].Backend().BatchTx()
		transaction.LockOutsideApply()
		transaction.UnsafeCreateBucket(schema.Test)
		transaction.UnsafePut(schema.Test, fmt.Append(nil, "padding", index), make([]byte, paddingSize))
		transaction.Unlock()
		instances[0].Backend().ForceCommit()
		c.waitUntilEqual()
	}
	require.Greater(t, instances[0].Backend().SizeInUse(), int64(maxExclusionBytes))
	c.stopMembers(2)
	c.waitForPair()
	for index, instance := range instances {
		require.Same(t, instance, c.members[index].instance.Load(), "etcd has restarted")
	}

	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopMembers(1)
	require.NoError(t, c.startMembers(testTimeout, 1))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(1))
}

func TestNodeOfRelease3FormsAPairInANewGeneration(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly, func(config *Config) { config.disablesIsolation = config.Self.Name == "b" })
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopMembers(2)
	c.waitForPair()
	require.Equal(t, []string{"a", "b"}, c.members[0].instance.Load().staged.Pair.Names)

	c.stopMembers(0, 1)
	require.NoError(t, c.startMembers(testTimeout, 0, 1))
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(1))
}

// buildIsolationRequest names the running member c.
func (c *testCluster) buildIsolationRequest() isolationRequest {
	instance := c.members[2].instance.Load()
	return isolationRequest{Generation: instance.generation, Target: isolationTarget{Name: "c", MemberID: instance.MemberID(), PairNames: []string{"a", "b"}}}
}

// stopBackgroundTasks leaves the members' instances running.
func (c *testCluster) stopBackgroundTasks() {
	for _, member := range c.members {
		member.stop()
		member.background.Wait()
	}
}

func TestIsolatedMemberCommitsNothingAndIsNoPartner(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	c.stopBackgroundTasks()
	request, instance := c.buildIsolationRequest(), c.members[0].instance.Load()
	require.Eventually(t, func() bool {
		_, err := c.members[0].isolateOnBothNodes(t.Context(), instance, request.Target)
		return err == nil
	}, testTimeout, stepInterval)

	other := isolationTarget{Name: "b", MemberID: c.members[1].instance.Load().MemberID(), PairNames: []string{"a", "c"}}
	_, err := c.members[0].isolateMember(t.Context(), isolationRequest{Generation: request.Generation, Target: other})
	require.True(t, protocol.HasCode(err, protocol.CodeConflict), err)

	c.stopMembers(1)
	require.Never(t, func() bool { return instance.commitEmptyEntry(t.Context()) == nil }, refusalTimeout, stepInterval)

	fence := fenceRequest{Sender: c.configs[2].Self, PairNames: other.PairNames, IsExclusion: true, Generation: request.Generation + generationStep, Lineage: c.members[2].readOwnLineage()}
	state, err := c.members[0].fenceMember(t.Context(), fence)
	require.NoError(t, err)
	require.False(t, state.IsWitness)
}

func TestUnfinishedIsolationEndsWithTheNodesRejoin(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	isolated := c.members[2].instance.Load()
	_, err := c.members[0].isolateMember(t.Context(), c.buildIsolationRequest())
	require.NoError(t, err)

	require.Eventually(t, func() bool { return c.members[2].instance.Load() != isolated }, testTimeout, stepInterval)
	c.waitUntilEqual()
	c.stopMembers(1)
	c.execute(0, clientv3.OpPut("key", "value"))
}

func TestPairFormationResumesAtOnceAfterAStall(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	c.stopBackgroundTasks()
	target, instance := c.buildIsolationRequest().Target, c.members[0].instance.Load()
	c.stopMembers(2)

	type statusMap = map[string]protocol.MetadataStatus
	healthy, stalled, unreachable := statusMap{"a": {}, "b": {}}, statusMap{"a": {}, "b": {StallDuration: slowProbeDuration}}, statusMap{"a": {}}
	trackComparisons := func(comparisons ...statusMap) (silentNames []string) {
		for _, member := range c.members[:2] {
			silence := &silenceTimer{name: "c", startTime: time.Now().Add(-time.Hour)}
			for _, statuses := range comparisons {
				member.trackSilence(t.Context(), statuses, silence)
			}
			silentNames = append(silentNames, member.getSilentName())
		}
		return silentNames
	}
	require.Equal(t, []string{"c", "c"}, trackComparisons(stalled, unreachable, healthy), "c is not isolated yet")
	require.Equal(t, []string{"", ""}, trackComparisons(statusMap{}, healthy), "the member has not served meanwhile")

	// These are the steps of formPair before it writes the records.
	require.Eventually(t, func() bool {
		_, err := c.members[0].isolateOnBothNodes(t.Context(), instance, target)
		return err == nil
	}, testTimeout, stepInterval)
	require.Eventually(t, func() bool {
		_ = changeMembership(t.Context(), instance, instance.RemoveMember, uint64(target.MemberID))
		return instance.findMemberID("c") == 0
	}, testTimeout, stepInterval)

	require.Equal(t, []string{"", ""}, trackComparisons(statusMap{"a": {}, "b": {}, "c": {}}, healthy), "c has answered")
	require.Equal(t, []string{"c", "c"}, trackComparisons(stalled, unreachable, healthy))
	require.Equal(t, []string{"c", "c"}, trackComparisons(statusMap{}, healthy), "c is isolated")
	require.Eventually(t, func() bool {
		c.members[0].isolateSilentNode(t.Context())
		return instance.getPairState().IsValid
	}, testTimeout, stepInterval)
}

func TestPairRecordCountsOnlyForItsMembership(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(2)
	c.waitForPair()
	instance := c.members[0].instance.Load()
	c.stopAll()

	valid := *instance.pairRecord.Load()
	pending, earlier, foreign := valid, valid, valid
	pending.IsValid, earlier.RemovedCount, foreign.Generation = false, valid.RemovedCount-1, valid.Generation+1
	for name, test := range map[string]struct {
		record   raftlog.PairRecord
		expected raftlog.PairState
	}{
		"valid":                  {valid, raftlog.PairState{Names: valid.Names, IsValid: true}},
		"pending":                {pending, raftlog.PairState{Names: valid.Names}},
		"before another removal": {earlier, raftlog.PairState{}},
		"of another generation":  {foreign, raftlog.PairState{}},
	} {
		require.NoError(t, raftlog.WritePairRecord(instance.path, test.record))
		log, err := raftlog.Directory(c.configs[0].Directory).ReadLog()
		require.NoError(t, err)
		require.Equal(t, test.expected, log.Pair, name)
	}

	require.NoError(t, os.Truncate(c.findFile(0, "*/pair.json"), 10))
	_, err := raftlog.Directory(c.configs[0].Directory).ReadLog()
	require.Error(t, err)
}

// The third node leaves the pair's record on both disks when it joins, and commits the write with a.
func TestRecordedPairEndsWhenTheThirdNodeJoins(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.stopMembers(2)
	formPair := func() {
		require.Eventually(t, func() bool { return c.members[0].formPair(t.Context(), c.members[0].instance.Load(), "c") == nil }, testTimeout, stepInterval)
	}
	formPair()
	c.startStopped()
	c.stopMembers(2)
	require.True(t, c.members[0].instance.Load().needsPair(t.Context()))
	formPair()
	require.False(t, c.members[0].instance.Load().needsPair(t.Context()))

	c.startStopped()
	c.stopMembers(1)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopAll()
	require.NoError(t, os.RemoveAll(c.configs[0].Directory))
	require.ErrorContains(t, c.startMembers(refusalTimeout, 0, 1), "no answer from c")
	c.startStopped()
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(0))
}
