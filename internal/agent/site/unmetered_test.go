package site_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestMeteredLeaderYieldsAfterItsCreditsHaveEnded(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget), site.Member{Name: "b"})
	m.IsConnectionMetered = true
	started := m.supplyPlan(t, m.stepAt(0), testPlan)
	m.View[1].Lease.HasUnmeteredUplink = true

	var decision site.Decision
	for _, action := range started.Actions {
		if _, isCredit := action.Operation.(site.Credit); isCredit {
			require.Equal(t, site.RoleLeader, m.stepAt(time.Second).Lease.Role)
			m.HandleResult(m.now, site.Result{ID: action.ID})
			decision = m.stepAt(time.Second)
			require.Zero(t, countCreditedBytes(decision))
		}
	}
	require.Equal(t, site.RoleFollower, decision.Lease.Role)
	require.Empty(t, decision.StallReason)

	// If that peer does not take the lease, this robot leads again and keeps it for a while.
	require.Equal(t, site.RoleChallenger, m.stepAt(8*time.Second).Lease.Role)
	m.HandleDecision(m.now, protocol.LeaseDecision{IsGranted: true, Epoch: 2})
	m.View[1].Lease.Epoch = 2
	require.Equal(t, site.RoleLeader, m.stepAt(10*time.Second).Lease.Role)
}

func TestUnmeteredRobotRanksFirstExceptAfterItsFailure(t *testing.T) {
	t.Parallel()
	m := newTestMachine(site.Member{Name: "b"}, site.Member{Name: "a"})
	m.HasUnmeteredUplink = true
	require.Equal(t, site.RoleChallenger, m.stepAt(2*time.Second).Lease.Role)

	m.HandleFailure("the test has failed this robot")
	decision := m.stepAt(3 * time.Second)
	require.Equal(t, site.RoleFollower, m.stepAt(5*time.Second).Lease.Role)
	require.False(t, decision.Lease.HasUnmeteredUplink)
	require.True(t, m.stepAt(3*time.Minute).Lease.HasUnmeteredUplink)
}

// An agent of release 3 ranks its peers by RegistryDelay, and ignores HasUnmeteredUplink.
func TestUnmeteredRobotReportsRegistryContactForAHandover(t *testing.T) {
	t.Parallel()
	follower := newTestMachine(site.Member{Name: "c"}, site.Member{Name: "b", Lease: site.LeaseState{Role: site.RoleLeader, Epoch: 1}})
	require.Zero(t, follower.stepAt(0).Lease.RegistryDelay)
	follower.HasUnmeteredUplink = true
	require.Positive(t, follower.stepAt(0).Lease.RegistryDelay)
	follower.View[1].Lease.IsDisconnected = true
	require.Zero(t, follower.stepAt(0).Lease.RegistryDelay, "an outage needs a new test")
	follower.View[1].Lease.IsDisconnected = false
	follower.stepAt(0)
	follower.View[1].Lease.Role = site.RoleFollower
	require.Positive(t, follower.stepAt(0).Lease.RegistryDelay)

	leader := newTestLeader(nil, site.Member{Name: "a"}, site.Member{Name: "b"})
	leader.stepAt(0)
	leader.IsConnectionMetered, leader.HasUnmeteredUplink = true, true
	decision := leader.stepAt(0)
	require.NotEqual(t, site.RoleLeader, decision.Lease.Role)
	require.Positive(t, decision.Lease.RegistryDelay)
}

func TestHandoverBesideRelease3WaitsUntilTheSuccessorsStateHasSpread(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, site.Member{Name: "a"}, site.Member{Name: "release3"}, site.Member{Name: "unmetered"})
	m.IsConnectionMetered = true
	m.stepAt(time.Minute)
	m.View[2].Lease.HasUnmeteredUplink = true
	decision := m.stepAt(time.Minute)
	require.Equal(t, site.RoleLeader, decision.Lease.Role)
	require.Equal(t, site.RoleFollower, m.stepAt(decision.Deadline).Lease.Role)
}

func TestRobotTestsItsInterfaceWhenALeaderOrChallengerLosesItsOwn(t *testing.T) {
	t.Parallel()
	for role, expected := range map[site.Role]bool{site.RoleLeader: true, site.RoleChallenger: true, site.RoleFollower: false} {
		m := newTestMachine(site.Member{Name: "b"}, site.Member{Name: "a", Lease: site.LeaseState{Role: role, Epoch: 1, HasUnmeteredUplink: true}})
		m.HasUnmeteredUplink = true
		require.False(t, m.stepAt(0).NeedsInterfaceTest)
		m.View[1].Lease.Role = site.RoleFollower // It may yield before it reports the loss.
		require.False(t, m.stepAt(0).NeedsInterfaceTest)
		m.View[1].Lease.HasUnmeteredUplink = false
		require.Equal(t, expected, m.stepAt(0).NeedsInterfaceTest)
		require.False(t, m.stepAt(0).NeedsInterfaceTest)
	}
}

func TestMeteredLimitHoldsOnlyLargerDownloads(t *testing.T) {
	t.Parallel()
	var planBytes int64
	for _, size := range testPlan.listPartSizes() {
		planBytes += size
	}
	for limit, isHeld := range map[int64]bool{planBytes - 1: true, planBytes: false} {
		m := newTestLeader(nil, newRequester("a", testTarget))
		m.HandlePolicy(protocol.UplinkPolicy{MaxMeteredBytes: limit})
		decision := m.supplyPlan(t, m.stepAt(0), testPlan)
		require.Equal(t, isHeld, countCreditedBytes(decision) == 0)
		require.Equal(t, isHeld, slices.ContainsFunc(decision.Lease.Stalls, func(stall site.Stall) bool { return stall.IsHold }))
	}
}

func TestMeteredLimitMeasuresAPlanBeforeItsFirstCredit(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	state := site.PlanState{Plan: testPlan.describe(), PartSizes: testPlan.listPartSizes(), Copies: map[string]site.Copy{"a": {}}}
	lastIndex := len(state.PartSizes) - 1
	state.Plan.OutputSize, state.PartSizes[lastIndex] = 1<<41, -1
	m.HandlePolicy(protocol.UplinkPolicy{MaxMeteredBytes: 1 << 30})
	creation := m.stepAt(0)
	m.Plans[testPlan.getID()] = state

	decision := m.finishAction(t, creation, site.Result{Plan: testPlan.getID()})
	require.Zero(t, countCreditedBytes(decision))
	require.Empty(t, decision.Lease.Stalls)
	require.Equal(t, lastIndex, listOperations[site.FetchDescriptor](decision)[0].Index)

	state.PartSizes[lastIndex] = segmentSize
	for _, action := range decision.Actions {
		m.HandleResult(0, site.Result{ID: action.ID})
	}
	require.Positive(t, countCreditedBytes(m.stepAt(0)))
}

func TestSuccessorWithManySmallBundlesReplacesAHeldUpdate(t *testing.T) {
	t.Parallel()
	const bundleCount, bundleSize, limit = 40, 200_000, 10_000_000
	m := newTestLeader(nil, newRequester("a", testTarget))
	m.View[0].Successors = []site.Successor{{Predecessor: testTarget.Manifest, Target: secondTarget}}
	m.HandlePolicy(protocol.UplinkPolicy{MaxMeteredBytes: limit})
	held := site.PlanState{Plan: testPlan.describe(), PartSizes: []int64{100, 2 * limit}, Copies: map[string]site.Copy{"a": {}}}
	small := site.PlanState{Plan: secondPlan.describe(), PartSizes: slices.Repeat([]int64{-1}, bundleCount), Copies: map[string]site.Copy{"a": {}}}
	held.Plan.OutputSize, small.Plan.OutputSize = 1<<30, 1<<30

	var decision site.Decision
	for range bundleCount {
		decision = m.stepAt(m.now + time.Second)
		for _, action := range decision.Actions {
			result := site.Result{ID: action.ID}
			switch operation := action.Operation.(type) {
			case site.CreatePlan:
				created := map[bool]site.PlanState{true: held, false: small}[action.Manifest == testTarget.Manifest]
				m.Plans[created.Plan.ID], result.Plan = created, created.Plan.ID
			case site.FetchDescriptor:
				m.Plans[operation.Plan].PartSizes[operation.Index] = bundleSize
			case site.Credit:
				require.Equal(t, small.Plan.ID, operation.Plan)
				continue
			}
			m.HandleResult(m.now, result)
		}
	}
	require.Equal(t, []object.Digest{secondTarget.Manifest}, decision.Lease.AcceptedManifests)
}

func TestMeteredLimitCountsTheInputsOfAnUpdate(t *testing.T) {
	t.Parallel()
	isHeld := func(limitSegmentCount int) bool {
		m := newTestLeader([]protocol.Transfer{{Manifest: secondTarget.Manifest, Plan: dependentPlan.getID(), Holders: []string{"a"}}}, newRequester("a", secondTarget))
		m.HandlePolicy(protocol.UplinkPolicy{MaxMeteredBytes: int64(limitSegmentCount) * segmentSize})
		m.storePlan(testPlan, 0)
		m.storePlan(dependentPlan, 0)
		return len(m.listCreditsUntil(time.Minute)) == 0
	}
	ownCount, inputCount := newContent(dependentPlan.files).countSegments(), newContent(dependentPlan.listInputs()).countSegments()
	require.True(t, isHeld(min(ownCount, inputCount)-1))
	require.False(t, isHeld(ownCount+inputCount+1))
	require.True(t, isHeld(ownCount+inputCount/2))
}

func TestHeldPlanClaimsOnlyItsReceivedSegments(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	m.HandlePolicy(protocol.UplinkPolicy{MaxMeteredBytes: segmentSize})
	m.supplyPlan(t, m.stepAt(0), testPlan)

	m.View[0].Requests = append(slices.Clone(m.View[0].Requests), site.Request{Target: otherTarget})
	creations := listOperations[site.CreatePlan](m.stepAt(time.Second))
	require.Len(t, creations, 1)
	require.Empty(t, creations[0].Request.Claims)
}

func TestReleasedPlanIsReviewedAgainstTheUpdatesThatOvertookIt(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	m.HandlePolicy(protocol.UplinkPolicy{MaxMeteredBytes: segmentSize})
	m.supplyPlan(t, m.stepAt(0), testPlan)

	m.View[0].Manifests = []object.Digest{otherTarget.Manifest}
	review := m.stepAt(time.Second)
	require.Len(t, listOperations[site.ReviewPlan](review), 1)
	m.HandlePolicy(protocol.UplinkPolicy{})
	require.Zero(t, countCreditedBytes(m.stepAt(time.Minute)))
	require.Positive(t, countCreditedBytes(m.finishAction(t, review, site.Result{})))
}
