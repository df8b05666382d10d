package cluster

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// refusalTimeout is many times what a recovery takes.
const refusalTimeout = 3 * time.Second

func excludeQuickly(config *Config) { config.exclusionDelay = time.Millisecond }

// saveDisk copies the directory of a stopped member. rollBack restores the copy.
func (c *testCluster) saveDisk(index int) (rollBack func()) {
	directory, copyPath := c.configs[index].Directory, filepath.Join(c.t.TempDir(), "disk")
	require.NoError(c.t, os.CopyFS(copyPath, os.DirFS(directory)))
	return func() {
		require.NoError(c.t, os.RemoveAll(directory))
		require.NoError(c.t, os.CopyFS(directory, os.DirFS(copyPath)))
	}
}

// waitForPair returns once members a and b serve as a valid pair.
func (c *testCluster) waitForPair() {
	require.Eventually(c.t, func() bool {
		for _, member := range c.members[:2] {
			if instance := member.instance.Load(); !instance.isServing() || !instance.getPairState().IsValid {
				return false
			}
		}
		return true
	}, testTimeout, stepInterval)
}

func TestPairRestartsWhileTheThirdNodeIsDown(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(1)
	rollBackBeforePair := c.saveDisk(1)
	c.startStopped()
	c.stopMembers(2)
	c.waitForPair()

	expected := map[string]string{}
	restart := func(damage func(), indexes ...int) {
		key := strconv.Itoa(len(expected))
		expected[key] = "value"
		c.execute(0, clientv3.OpPut(key, "value"))
		c.stopMembers(indexes...)
		damage()
		require.NoError(t, c.startMembers(testTimeout, indexes...))
		require.Equal(t, expected, c.readAll(0))
		require.Equal(t, expected, c.readAll(1))
	}

	var rollBackInPair func()
	restart(func() { rollBackInPair = c.saveDisk(0) }, 0)
	restart(rollBackBeforePair, 1)
	restart(rollBackInPair, 0, 1)
	restart(func() { require.NoError(t, os.RemoveAll(c.configs[0].Directory)) }, 0, 1)

	c.startStopped()
	require.Equal(t, expected, c.readAll(2))
}

// Both nodes of a new pair may start a recovery, and the later fence stops the generation of the earlier one.
func TestPairFormsAfterItsFirstGenerationIsFenced(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.waitUntilEqual()
	c.stopMembers(2)
	members := c.members[:2]
	for _, member := range members {
		member.stop()
		member.background.Wait()
	}

	fence := fenceRequest{Sender: c.configs[0].Self, PairNames: []string{"a", "b"}, IsExclusion: true, Generation: members[0].instance.Load().generation}
	fence.Lineage = members[0].readOwnLineage()
	fenceMembers := func() (states []memberState) {
		fence.Generation += generationStep
		for _, member := range members {
			state, err := member.fenceMember(t.Context(), fence)
			require.NoError(t, err)
			states = append(states, state)
		}
		return states
	}

	states := fenceMembers()
	var startCount int
	for _, member := range members {
		if member.startGeneration(member.getRecoveryRule(), states, fence) == nil {
			startCount++
		}
	}
	require.Equal(t, 1, startCount)
	fenceMembers()

	// Requests wait for the pair, even if it takes longer than an election.
	for _, member := range members {
		member.updateLeadership(t.Context())
		member.leadership.Load().startTime = time.Now().Add(-quorumTimeout)
		require.NoError(t, beginAttempt(t, member))
		member.startBackgroundTasks(t.Context())
	}
	c.waitForPair()
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(1))
}

func TestPairEndsWhenTheThirdNodeJoins(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(2)
	c.waitForPair()
	c.stopMembers(0, 1)
	rollBack := c.saveDisk(0)
	for index := range c.configs {
		c.configs[index].exclusionDelay = time.Hour
	}
	require.NoError(t, c.startMembers(testTimeout, 0, 1))
	c.startStopped()

	// Only a and c have the write, and the disk of a returns to the time of the pair.
	c.stopMembers(1)
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopAll()
	rollBack()
	require.ErrorContains(t, c.startMembers(refusalTimeout, 0, 1), "no answer from c")

	c.startStopped()
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(0))
}

func TestExcludedNodeDoesNotRecoverWithAnOldDisk(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	c.stopMembers(0)
	rollBack := c.saveDisk(0)
	c.startStopped()
	c.stopMembers(2)
	c.waitForPair()
	c.execute(0, clientv3.OpPut("key", "value"))
	c.stopAll()
	rollBack()

	require.ErrorContains(t, c.startMembers(refusalTimeout, 0, 2), "no answer from b")
	c.startStopped()
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(2))
}

func TestRunningNodeRejoinsAfterItsExclusion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, excludeQuickly)
	excluded := c.members[2].instance.Load()

	// Only the requests to c fail, so it tries to rejoin at once. Its Raft messages still arrive, so it can win an election,
	// and only another leader excludes it.
	otherID, router := uint64(c.members[0].instance.Load().MemberID()), c.routers[2].Swap(nil)
	require.Eventually(t, func() bool {
		if c.members[2].IsLeader() {
			ctx, cancel := context.WithTimeout(t.Context(), quorumTimeout)
			defer cancel()
			_ = excluded.MoveLeader(ctx, uint64(excluded.MemberID()), otherID) // The next poll repeats it.
		}
		return c.members[2].instance.Load() != excluded
	}, testTimeout, stepInterval)
	c.routers[2].Store(router)

	c.execute(0, clientv3.OpPut("key", "value"))
	c.waitUntilEqual()
	require.Equal(t, map[string]string{"key": "value"}, c.readAll(2))
}

// The test fails if etcd changes the message by which a failed query is recognized.
func TestFailedVersionQueryIsObserved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.stopMembers(2)
	require.Eventually(t, func() bool {
		return c.members[0].instance.Load().versionQueryFailureTime.Load() != nil || c.members[1].instance.Load().versionQueryFailureTime.Load() != nil
	}, testTimeout, stepInterval)
}

func TestPairRule(t *testing.T) {
	t.Parallel()
	names, otherNames := []string{"a", "b"}, []string{"b", "c"}
	older, newer := raftlog.Position{Generation: 1, Index: 1}, raftlog.Position{Generation: 1, Index: 2}
	witness, valid := memberState{Position: older, IsWitness: true}, raftlog.PairState{Names: names, IsValid: true}

	for name, test := range map[string]struct {
		a, b     memberState
		expected raftlog.Pair
	}{
		"two witnesses":                {witness, witness, raftlog.Pair{Names: names}},
		"restarted node":               {witness, memberState{Position: older}, raftlog.Pair{}},
		"witness of other generation":  {witness, memberState{Position: raftlog.Position{Generation: 2}, IsWitness: true}, raftlog.Pair{}},
		"witness fenced for c":         {witness, memberState{Position: older, IsWitness: true, WitnessPairNames: otherNames}, raftlog.Pair{}},
		"valid pair and an empty disk": {memberState{}, memberState{Position: older, Pair: valid}, raftlog.Pair{Names: names, IsInherited: true}},
		"pair ended in the newer log":  {memberState{Position: older, Pair: valid}, memberState{Position: newer}, raftlog.Pair{}},
		"pair before its promotion":    {memberState{}, memberState{Position: older, Pair: raftlog.PairState{Names: names}}, raftlog.Pair{}},
		"pair with the absent node":    {memberState{}, memberState{Position: older, Pair: raftlog.PairState{Names: otherNames, IsValid: true}}, raftlog.Pair{}},
	} {
		test.a.Node, test.b.Node = metadata.Node{Name: "a"}, metadata.Node{Name: "b"}
		states := []memberState{test.a, test.b}
		require.Equal(t, test.expected, recoveryRule{nodeNames: []string{"a", "b", "c"}}.choosePair(states), name)
		require.Zero(t, recoveryRule{nodeNames: []string{"a", "b", "c", "d"}}.choosePair(states), name)
	}

	fenced := []memberState{{Node: metadata.Node{Name: "a"}}, {Node: metadata.Node{Name: "b"}, Pair: raftlog.PairState{Names: names}}, {Node: metadata.Node{Name: "c"}}}
	require.Equal(t, []string{"b"}, listRequiredNames(raftlog.Pair{}, fenced))
}

func TestWitnessServesOnePair(t *testing.T) {
	t.Parallel()
	fenced := new(witness).recordFence([]string{"a", "b"})
	require.NotNil(t, fenced.recordFence([]string{"a", "b"}))
	require.Nil(t, fenced.recordFence([]string{"a", "c"}))
	require.Nil(t, new(witness).recordFence(nil))

	require.NotNil(t, fenced.recordStart(raftlog.Pair{Names: []string{"a", "b"}}))
	require.Nil(t, fenced.recordStart(raftlog.Pair{Names: []string{"a", "c"}}))
	require.Nil(t, fenced.recordStart(raftlog.Pair{}))
	require.Nil(t, new(witness).recordStart(raftlog.Pair{}))
}

func TestMemberWhoseDiskLostAnUnappliedEntryIsNoWitness(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitUntilEqual()
	member, instance, leaderID := c.members[0], c.members[0].instance.Load(), uint64(c.members[1].instance.Load().MemberID())
	member.stop()
	member.background.Wait()
	path := c.findFile(0, "*/member/wal/*.wal")
	c.stopMembers(1, 2)
	oldCopy, err := os.ReadFile(path)
	require.NoError(t, err)

	term := instance.Term() + 100
	require.Eventually(t, func() bool {
		end := instance.getLogEnd()
		if end.Term != term {
			_ = instance.Process(t.Context(), &raftpb.Message{ // The next attempt repeats it.
				Type: raftpb.MsgApp.Enum(), From: &leaderID, To: new(uint64(instance.MemberID())), Term: &term,
				LogTerm: &end.Term, Index: &end.Index, Entries: []*raftpb.Entry{{Term: &term, Index: new(end.Index + 1)}},
			})
		}
		return end.Term == term
	}, testTimeout, stepInterval)
	member.mutex.Lock()
	defer member.mutex.Unlock()
	member.stopInstance()
	require.True(t, member.getLocalState().IsWitness)

	require.NoError(t, os.WriteFile(path, oldCopy, 0o600))
	member.stoppedLog = nil
	require.False(t, member.getLocalState().IsWitness)
}
