package cluster

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

func measureRaftLog(instance *etcdInstance) (byteCount int) {
	storage := instance.getRaftStorage()
	firstIndex, _ := storage.FirstIndex()
	entries, err := storage.Entries(firstIndex, instance.getLogEnd().Index+1, math.MaxUint64)
	if err != nil {
		return math.MaxInt
	}
	for _, entry := range entries {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

func TestRaftLogInMemoryIsLimitedInBytes(t *testing.T) {
	t.Parallel()
	const valueSize, smallWriteCount = 1 << 20, 110 // etcd takes a snapshot in memory after 100 entries.
	c := startTestCluster(t, 1)
	for range maxRaftLogBytes/valueSize + 4 {
		c.execute(0, clientv3.OpPut("key", strings.Repeat("x", valueSize)))
	}
	for range smallWriteCount {
		c.execute(0, clientv3.OpPut("key", "last"))
	}

	instance := c.members[0].instance.Load()
	require.Eventually(t, func() bool { return measureRaftLog(instance) <= maxRaftLogBytes }, testTimeout, stepInterval)
	require.Greater(t, measureRaftLog(instance), maxRaftLogBytes-2*valueSize)
	require.Greater(t, instance.checksums.GetWrittenBytes(), int64(maxRaftLogBytes))
}

func TestFollowerCatchesUpAfterACompactionOfRaftLog(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	leaderIndex := 0
	require.Eventually(t, func() bool { leaderIndex = (leaderIndex + 1) % 3; return c.members[leaderIndex].IsLeader() }, testTimeout, stepInterval)
	followerIndex := (leaderIndex + 1) % 3
	follower := c.members[followerIndex].instance.Load()
	follower.PauseSending()
	for _, member := range c.members {
		if instance := member.instance.Load(); instance != follower {
			instance.CutPeer(follower.MemberID())
		}
	}
	for index := range 220 {
		c.execute(leaderIndex, clientv3.OpPut(fmt.Sprint("key-", index), "value"))
	}

	for _, member := range c.members {
		if instance := member.instance.Load(); instance != nil && instance != follower {
			instance.compactRaftLog(0)
			instance.MendPeer(follower.MemberID())
		}
	}
	follower.ResumeSending()
	c.waitUntilEqual()
	require.Equal(t, "value", c.readAll(followerIndex)["key-219"])
}

func TestHistoryIsCompactedOnceItIsOldAndLarge(t *testing.T) {
	t.Parallel()
	var meter historyMeter
	startTime := time.Now()
	addSample := func(age time.Duration, revision, writtenBytes, compactedRevision int64) int64 {
		return meter.addSample(historySample{startTime.Add(age), revision, writtenBytes}, compactedRevision)
	}
	require.Zero(t, addSample(0, 1, 0, 0))
	require.Zero(t, addSample(time.Second, 2, maxOldHistoryBytes, 0))
	require.Zero(t, addSample(time.Hour, 3, 3*maxOldHistoryBytes, 0), "the old history is within the limit")
	require.Zero(t, addSample(time.Hour+minHistoryAge-1, 4, 4*maxOldHistoryBytes, 0), "a backup may still read revision 2")
	require.EqualValues(t, 3, addSample(time.Hour+minHistoryAge, 4, 4*maxOldHistoryBytes, 0))
	require.Zero(t, addSample(2*time.Hour, 4, 4*maxOldHistoryBytes, 3))
	require.Len(t, meter.samples, 2)
}

func TestLeaderCompactsOldHistoryRepeatedly(t *testing.T) {
	t.Parallel()
	const valueSize = 1 << 20
	c := startTestCluster(t, 1)
	instance, now := c.members[0].instance.Load(), time.Now()
	var meter historyMeter
	for range 2 {
		require.NoError(t, instance.compactHistory(t.Context(), &meter, now))
		var revision int64
		for range maxOldHistoryBytes/valueSize + 1 {
			revision = c.execute(0, clientv3.OpPut("key", strings.Repeat("x", valueSize))).Put().Header.Revision
		}
		instance.waitForRevision(revision)
		require.NoError(t, instance.compactHistory(t.Context(), &meter, now))

		now = now.Add(minHistoryAge)
		require.Eventually(t, func() bool {
			return instance.compactHistory(t.Context(), &meter, now) == nil && instance.KV().FirstRev() >= revision && !instance.isCompacting()
		}, testTimeout, stepInterval)
	}
}

func TestRestartDuringACompactionKeepsEveryRecord(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	var revision int64
	for round := range 4 * compactionBatchSize / kv.MaxTransactionSize {
		var writes []clientv3.Op
		for index := range kv.MaxTransactionSize {
			writes = append(writes, clientv3.OpPut(fmt.Sprint("key-", round%10, "-", index), fmt.Sprint(round)))
		}
		revision = c.execute(0, clientv3.OpTxn(nil, writes, nil)).Txn().Header.Revision
	}
	expected, instance := c.readAll(0), c.members[0].instance.Load()
	require.Eventually(t, func() bool { return instance.startCompaction(t.Context(), revision) == nil }, testTimeout, stepInterval)

	c.stopAll()
	c.startStopped()
	instance = c.members[0].instance.Load()
	require.NoError(t, instance.scrubFiles(t.Context()))
	require.Eventually(t, func() bool { return instance.KV().FirstRev() == revision && !instance.isCompacting() }, testTimeout, stepInterval)
	require.NoError(t, instance.scrubFiles(t.Context()))
	require.Equal(t, expected, c.readAll(0))
}
