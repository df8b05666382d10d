package site_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

var (
	testTarget  = site.Target{Repository: "app", Version: object.Digest{1}, Manifest: object.Digest{2}}
	otherTarget = site.Target{Repository: "maps", Version: object.Digest{3}, Manifest: object.Digest{4}}
	testPlan    = site.Plan{ID: object.Digest{5}, Manifest: testTarget.Manifest}
)

func newMachine() *site.Machine {
	return site.NewMachine(site.Config{HolderTimeout: site.DefaultHolderTimeout, Random: rand.New(rand.NewPCG(1, 2))})
}

func newLeader(transfers ...protocol.Transfer) *site.Machine {
	machine := newMachine()
	machine.HandleDecision(protocol.LeaseDecision{IsGranted: true, Epoch: 1, Transfers: transfers})
	return machine
}

func newRequester(name string, targets ...site.Target) site.Member {
	member := site.Member{Name: name}
	for _, target := range targets {
		member.Requests = append(member.Requests, site.Request{Target: target})
	}
	return member
}

func TestIdleSiteNeedsNoTimer(t *testing.T) {
	t.Parallel()
	view := site.View{{Name: "a"}, {Name: "b"}}
	require.Zero(t, newLeader().Step(time.Minute, view).Deadline)
	require.Equal(t, site.Decision{}, newMachine().Step(time.Minute, site.View{view[1], view[0]}))
}

func TestNextRankChallengesWhenFirstDoesNot(t *testing.T) {
	t.Parallel()
	machine, view := newMachine(), site.View{{Name: "b"}, {Name: "a"}}
	decision := machine.Step(2*time.Second, view)
	require.Equal(t, site.RoleFollower, decision.Lease.Role)
	require.Equal(t, site.RoleChallenger, machine.Step(decision.Deadline, view).Lease.Role)
}

func TestFailedLeaderYieldsToPeer(t *testing.T) {
	t.Parallel()
	leader, follower, view := newLeader(), newMachine(), site.View{{Name: "a"}, {Name: "b"}}
	leader.Step(time.Minute, view)
	follower.Step(time.Minute, site.View{view[1], view[0]})
	leader.HandleFailure("disk is full")
	leaderDecision := leader.Step(time.Hour, view)
	followerDecision := follower.Step(time.Hour, site.View{view[1], view[0]})
	require.Equal(t, site.RoleFollower, leaderDecision.Lease.Role)
	require.Equal(t, "disk is full", followerDecision.StallReason)
	require.Less(t, followerDecision.Deadline, time.Hour+time.Second)
	require.Greater(t, leaderDecision.Deadline, time.Hour+5*time.Second)
}

func TestLeaderStopsAtHigherEpoch(t *testing.T) {
	t.Parallel()
	view := site.View{newRequester("a", testTarget), {Name: "b", Lease: site.LeaseState{Role: site.RoleLeader, Epoch: 2}}}
	require.Equal(t, site.Decision{}, newLeader().Step(0, view))
}

func TestUnreachableHolderPostponesOnlyItsManifest(t *testing.T) {
	t.Parallel()
	record := protocol.Transfer{Manifest: testTarget.Manifest, Plan: testPlan.ID, Holders: []string{"absent-robot"}}
	machine, view := newLeader(record), site.View{newRequester("a", testTarget, otherTarget)}
	decision := machine.Step(time.Second, view)
	require.Equal(t, otherTarget, decision.Download)
	require.Contains(t, decision.StallReason, "absent-robot")
	require.Equal(t, []protocol.Transfer{record}, decision.Transfers)
	require.Equal(t, time.Second+site.DefaultHolderTimeout, decision.Deadline)

	decision = machine.Step(decision.Deadline, site.View{newRequester("a", testTarget)})
	require.Equal(t, testTarget, decision.Download)
	require.Empty(t, decision.Transfers)
}

func TestReachableHolderWithEmptyDiskPostponesNothing(t *testing.T) {
	t.Parallel()
	machine := newLeader(protocol.Transfer{Manifest: testTarget.Manifest, Holders: []string{"a"}})
	require.Equal(t, testTarget, machine.Step(0, site.View{newRequester("a", testTarget)}).Download)
}

func TestStartedDownloadPrecedesOthersUntilItFails(t *testing.T) {
	t.Parallel()
	machine, view := newLeader(), site.View{newRequester("a", otherTarget), newRequester("b", testTarget)}
	view[1].Plans = []site.Plan{testPlan}
	require.Equal(t, testTarget, machine.Step(0, view).Download)
	stall := site.Stall{Manifest: testTarget.Manifest, Reason: "version was deleted", IsPermanent: true}
	machine.HandleDownloadFailure(0, stall)
	decision := machine.Step(0, view)
	require.Equal(t, otherTarget, decision.Download)
	require.Equal(t, []site.Stall{stall}, decision.Lease.Stalls)
	require.Equal(t, otherTarget, machine.Step(time.Hour, view).Download)
}

func TestShouldCancelUpdate(t *testing.T) {
	t.Parallel()
	view := site.View{newRequester("a", testTarget), {Name: "b"}}
	require.True(t, view.ShouldCancelUpdate(testTarget.Manifest, otherTarget.Manifest), "the update has not started")
	view[1].Plans = []site.Plan{testPlan}
	require.False(t, view.ShouldCancelUpdate(testTarget.Manifest, otherTarget.Manifest), "the update has started")
	view[1].Manifests = []object.Digest{otherTarget.Manifest}
	require.True(t, view.ShouldCancelUpdate(testTarget.Manifest, otherTarget.Manifest), "the tag was rolled back")
}

func TestListBasesReportsUndescribedContent(t *testing.T) {
	t.Parallel()
	view := site.View{{Name: "a"}}
	for index := range protocol.MaxPlanBases + 1 {
		_, isExhaustive := view.ListBases("app")
		require.True(t, isExhaustive)
		view[0].Manifests = append(view[0].Manifests, object.Digest{0, byte(index)})
	}
	ready := site.Image{Status: protocol.ImageStatus{Reference: protocol.Reference{Repository: "app"}}, Manifest: view[0].Manifests[protocol.MaxPlanBases]}
	view[0].Images = []site.Image{ready}
	bases, isExhaustive := view.ListBases("app")
	require.False(t, isExhaustive)
	require.Len(t, bases, protocol.MaxPlanBases)
	require.Equal(t, ready.Manifest, bases[0])
}

func TestRobotThatCannotPersistTagsDoesNotLead(t *testing.T) {
	t.Parallel()
	view := site.View{{Name: "a", TagFailure: "disk is full"}, {Name: "b"}}
	require.Equal(t, site.Decision{StallReason: "disk is full"}, newLeader().Step(time.Hour, view))
	require.Equal(t, site.RoleChallenger, newMachine().Step(2*time.Second, site.View{view[1], view[0]}).Lease.Role)
}

func TestUplinkBudgetHoldsDownloadWithoutCancellingIt(t *testing.T) {
	t.Parallel()
	machine, view := newLeader(), site.View{newRequester("a", testTarget)}
	view[0].Plans = []site.Plan{testPlan}
	machine.HandlePolicy(protocol.UplinkPolicy{RemainingBytes: 100})
	require.True(t, machine.ReserveBytes(60))
	require.True(t, machine.ReserveBytes(40))
	require.False(t, machine.ReserveBytes(1))
	decision := machine.Step(0, view)
	require.Zero(t, decision.Download)
	require.Contains(t, decision.StallReason, "budget")
	require.False(t, view.ShouldCancelUpdate(testTarget.Manifest, otherTarget.Manifest))
	machine.HandlePolicy(protocol.UplinkPolicy{})
	require.Equal(t, testTarget, machine.Step(0, view).Download)
}

func TestWaitingLeaderKeepsOtherRecords(t *testing.T) {
	t.Parallel()
	records := []protocol.Transfer{{Manifest: testTarget.Manifest, Holders: []string{"b"}}, {Manifest: otherTarget.Manifest, Holders: []string{"c"}}}
	actual := newLeader(records...).Step(0, site.View{newRequester("a", testTarget)}).Transfers
	records[0].IsAwaited = true
	require.Equal(t, records, actual)
}

func TestSlowUplinkReplacesAtMostTwoLeaders(t *testing.T) {
	t.Parallel()
	require.False(t, site.View{{}}.ShouldSlowLeaderYield())
	require.True(t, site.View{{}, {WasSlow: true}, {}}.ShouldSlowLeaderYield())
	require.False(t, site.View{{}, {WasSlow: true}, {WasSlow: true}, {}}.ShouldSlowLeaderYield())
}

func TestEvictingExcessManifestsMakesBasesExhaustive(t *testing.T) {
	t.Parallel()
	view := site.View{{Name: "amd64"}, {Name: "arm64"}}
	for index := range 36 {
		view[index%2].Manifests = append(view[index%2].Manifests, object.Digest{byte(index)})
	}
	view[0].Manifests = view[0].Manifests[view.CountExcessManifests():]
	_, isExhaustive := view.ListBases("app")
	require.True(t, isExhaustive)
	require.Zero(t, view.CountExcessManifests())
}

func TestLeaderWaitsForOtherHoldersButNotForItsFormerNames(t *testing.T) {
	t.Parallel()
	for holder, expected := range map[string]site.Target{"a-1": testTarget, "b": {}} {
		machine := site.NewMachine(site.Config{HolderTimeout: time.Hour, FormerNames: []string{"a", "a-1"}})
		machine.HandleDecision(protocol.LeaseDecision{IsGranted: true, Epoch: 1, Transfers: []protocol.Transfer{{Manifest: testTarget.Manifest, Holders: []string{"a", holder}}}})
		require.Equal(t, expected, machine.Step(0, site.View{newRequester("a-2", testTarget)}).Download)
	}
}

func TestPlanMustConsiderAHolderOfEachBase(t *testing.T) {
	t.Parallel()
	bases := []object.Digest{otherTarget.Manifest}
	view, transfers := site.View{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d", Manifests: bases}}, []protocol.Transfer{{Manifest: bases[0], Holders: []string{"b"}}}
	for peer, expected := range map[string]bool{"b": true, "c": false, "d": true} {
		require.Equal(t, expected, view.CoversTransfers(transfers, testTarget, bases, []string{peer}), peer)
	}
	require.True(t, view.CoversTransfers(transfers, testTarget, nil, nil))
}

func TestHolderThatReachesTheRegistryDoesNotTimeOut(t *testing.T) {
	t.Parallel()
	record := lease.Record{Transfers: []protocol.Transfer{{Manifest: testTarget.Manifest, Holders: []string{"b"}}}}
	for peer, expected := range map[string]site.Target{"b": {}, "d": testTarget} {
		machine, idleView := newLeader(record.Transfers...), site.View{{Name: "a"}}
		machine.Step(time.Second, idleView)
		machine.HandleLiveHolders(record.ListLiveHolders("c", protocol.LeaseRequest{Peers: []string{peer}}))
		machine.Step(4*time.Minute, idleView)
		require.Equal(t, expected, machine.Step(6*time.Minute, site.View{newRequester("a", testTarget)}).Download)
	}
}
