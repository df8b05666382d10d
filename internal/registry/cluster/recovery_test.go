package cluster

import (
	"bytes"
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/registry/cluster/raftlog"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func TestRecoveryRule(t *testing.T) {
	t.Parallel()
	// reports has one character for each of the nodes a, b, ...: its last log index, or "-" for no answer.
	// members names the voters and, after "+", the learners.
	for _, test := range []struct{ reports, members, expected string }{
		{"0", "", ""},
		{"000", "", ""},
		{"0000-", "", "reports from 5 of 5"},
		{"55-", "abc", "reports from 3 of 3"},
		{"550", "abc", ""},
		{"565", "abc", "waiting for node b"},
		{"500", "abc", "force-quorum"},
		{"500", "a", ""},
		{"500", "a+bc", ""},
		{"55000", "ab+cde", ""},
		{"50000", "abc+de", "force-quorum"},
		{"5555-", "abc+e", "only on nodes that do not answer: e"},
		{"5550-", "abcde", ""},
		{"555--", "abcde", "reports from 4 of 5"},
		{"5500-", "abcde", "force-quorum"},
		{"55500", "abcde", ""},
		{"5555-", "abcd", ""},
		{"5555-", "abe", "only on nodes that do not answer: e"},
	} {
		rule := recoveryRule{selfName: "a", nodeNames: strings.Split("abcde"[:len(test.reports)], "")}
		var states []memberState
		for index, report := range test.reports {
			if report != '-' {
				states = append(states, memberState{Node: metadata.Node{Name: rule.nodeNames[index]}, Position: raftlog.Position{Index: uint64(report - '0')}})
			}
		}
		voters, learners, _ := strings.Cut(test.members, "+")
		err := rule.checkReports(states, raftlog.Log{MemberNames: strings.Split(voters+learners, ""), VoterNames: strings.Split(voters, ""), MinVoterCount: len(voters)})
		if test.expected == "" {
			require.NoError(t, err, test)
		} else {
			require.ErrorContains(t, err, test.expected, test)
		}
	}
}

// A starts a generation, and the promotion of B is committed without B. The log of B then lacks later voters.
func TestOnlyAppliedPromotionsEstablishAGeneration(t *testing.T) {
	t.Parallel()
	newState := func(name string, generation uint64, runningID types.ID, voterIDs ...types.ID) memberState {
		return memberState{Node: metadata.Node{Name: name}, Position: raftlog.Position{Generation: generation}, RunningID: runningID, VoterIDs: voterIDs}
	}
	states := []memberState{newState("a", 2, 1, 1, 2, 3), newState("b", 2, 2, 1), newState("c", 2, 3, 1, 2, 3), newState("d", 1, 4, 4), newState("e", 2, 0)}
	require.Equal(t, []string{"a", "c"}, selectConfirmedVoters(states, 2))
}

func TestElectionNeedsAMajorityOfRunningVoters(t *testing.T) {
	t.Parallel()
	// voterViews has the voters that each running member 1, 2, ... knows, or nil for a stopped member.
	for name, test := range map[string]struct {
		voterViews              [][]types.ID
		isForming, isSuperseded bool
		expected                bool
	}{
		"two of three voters":                   {voterViews: [][]types.ID{{1, 2, 3}, {1, 2, 3}, nil}, expected: true},
		"a learner and one of two voters":       {voterViews: [][]types.ID{{2, 3}, {2, 3}, nil}},
		"promotion that only its learner knows": {voterViews: [][]types.ID{{1, 2, 3}, {2, 3}, nil}},
		"a learner and two of four voters":      {voterViews: [][]types.ID{{2, 3, 4, 5}, {2, 3, 4, 5}, {2, 3, 4, 5}, nil, nil}},
		"no running member":                     {voterViews: [][]types.ID{nil, nil, nil}},
		"new generation":                        {voterViews: [][]types.ID{{1}, nil, nil}, isForming: true, expected: true},
		"new generation without its voter":      {voterViews: [][]types.ID{nil, {1}, {1}}, isForming: true},
		"superseded new generation":             {voterViews: [][]types.ID{{1}, nil, nil}, isForming: true, isSuperseded: true},
	} {
		states := make([]memberState, len(test.voterViews))
		for index, voterIDs := range test.voterViews {
			state := &states[index]
			if state.Position.Generation = 1; voterIDs != nil {
				state.RunningID, state.VoterIDs, state.IsEstablished = types.ID(index+1), voterIDs, !test.isForming
			} else if test.isSuperseded {
				state.PromisedGeneration = 2
			}
		}
		require.Equal(t, test.expected, isElectionPossible(states), name)
	}
}

func TestFencedNodesRefuseTheLogAfterASecondRollback(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.execute(0, clientv3.OpPut(historyIDKey, "id"))
	c.waitForStoredChecksums()
	c.stopAll()
	rollBackFirst, rollBackSecond := c.saveDisk(1), c.saveDisk(0)
	c.startStopped()
	c.stopMembers(2)
	writeRecords(c)
	c.stopAll()
	rollBackFirst()

	// Member a fences the others and starts a generation, which they do not join.
	var members []*Member
	for index, config := range c.configs {
		member, err := NewMember(config)
		require.NoError(t, err)
		c.serveRoutes(index, member)
		members = append(members, member)
	}
	require.Eventually(t, func() bool { return members[0].advanceMembership(t.Context(), &stallTimers{}) == nil }, testTimeout, stepInterval)
	members[0].instance.Load().stopServer()
	rollBackSecond()

	require.ErrorIs(t, c.startMembers(refusalTimeout, 0, 1, 2), context.DeadlineExceeded)
}

func TestCrashedMemberReportsARevisionThatItsDatabaseLacks(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	c.waitForStoredChecksums()
	var earlierDatabase bytes.Buffer
	_, err := c.members[0].instance.Load().copyDatabase(&earlierDatabase)
	require.NoError(t, err)
	expected := c.execute(0, clientv3.OpPut("key", "value")).Put().Header.Revision
	c.waitForStoredChecksums()
	c.stopAll()
	// A crash loses the open transaction of the database.
	require.NoError(t, os.WriteFile(c.findFile(0, "*/member/snap/db"), earlierDatabase.Bytes(), 0o600))

	crashed, err := NewMember(c.configs[0])
	require.NoError(t, err)
	require.Equal(t, expected, crashed.getLocalState().CommittedRevision)
}

func TestSupersededNodeWaitsForANodeThatStagesAGeneration(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.stopAll()
	member := c.serveIdleMembers(0)[0]
	defer member.stopInstance()
	require.NoError(t, member.recoverQuorum(t.Context(), member.queryStates(t.Context()), &stallTimer{}))
	require.Positive(t, member.recoveryBackoff)

	_, err := member.fenceMember(t.Context(), fenceRequest{Lineage: member.readOwnLineage(), Generation: member.stored.PromisedGeneration + 1})
	require.NoError(t, err)
	states := member.queryStates(t.Context())
	member.SetNodes(append(member.ListNodes(), formerPeers...))
	member.forcedNodeNames, member.recoveryBackoff = []string{"a"}, time.Hour
	require.ErrorIs(t, member.recoverQuorum(t.Context(), states, &stallTimer{}), errSuperseded)

	member.fenceTime = member.fenceTime.Add(-time.Hour)
	require.NoError(t, member.recoverQuorum(t.Context(), states, &stallTimer{}))
}
