package site_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// startBaseCopy postpones an OpenPlan if r lacks the base image and has yet to copy it.
func (s *simulation) startBaseCopy(r *robot, action site.Action) (isStarted bool) {
	opened := decodePlan(action.Operation.(site.OpenPlan).Plan)
	if isStarted = r.baseCopyDuration > 0 && !slices.Contains(r.ready, opened.base) && slices.Contains(r.plans, opened); isStarted {
		r.baseCopies = append(r.baseCopies, action)
	}
	return isStarted
}

// continueBaseCopies performs one tick of the copies of r. As in the agent, the machine ignores the results of cancelled ones.
func (s *simulation) continueBaseCopies(r *robot) {
	if len(r.baseCopies) == 0 {
		return
	}
	base := decodePlan(r.baseCopies[0].Operation.(site.OpenPlan).Plan).base
	if s.countsOnlyAvoidableCopies && r.machine.IsLeader() && !slices.Contains(r.takeoverBases, base) {
		s.activityTime = min(s.activityTime+tickDuration, s.now)
	}
	if r.baseCopyDuration -= tickDuration; r.baseCopyDuration > 0 {
		return
	}
	for _, action := range r.baseCopies {
		s.openPlan(r, decodePlan(action.Operation.(site.OpenPlan).Plan), site.Result{ID: action.ID})
	}
	r.baseCopies = nil
}

// listTakeoverBases returns the bases of leaderDownloads that a peer of challenger with an uplink holds. It omits the peers
// whose FailureCount exceeds the penalty for missing bases, as in TestKnownIssueSuccessorWithoutBasesIdlesTheUplink.
func (s *simulation) listTakeoverBases(challenger *robot) (bases []int) {
	for _, peer := range s.robots {
		if !challenger.canReach(peer) || !peer.canReach(challenger) || peer.hasFailedUplink || peer.isDiskFull || peer.published.Lease.FailureCount > 1 {
			continue
		}
		for _, download := range challenger.leaderDownloads {
			if base := decodePlan(download.Plan).base; slices.Contains(peer.ready, base) {
				bases = append(bases, base)
			}
		}
	}
	return bases
}

// removeInitialImage gives r another image instead, which keeps its rank in the election.
func (r *robot) removeInitialImage(copyDuration time.Duration) {
	files := newContent(images[smallImage].files)
	r.disk, r.baseCopyDuration = disk{ready: []int{smallImage}, stored: files, synced: files}, copyDuration
}

// startDownloadWithoutBases returns a site whose first robot leads, and needs copyDuration for the bases of firstImage.
func startDownloadWithoutBases(seed uint64, copyDuration time.Duration) *simulation {
	s := newSimulation(seed, 3, site.DefaultHolderTimeout)
	s.robots[0].removeInitialImage(copyDuration)
	s.advanceBy(15 * time.Second)
	s.releaseTimes[firstImage] = s.now
	return s
}

func TestSimulatedLeaderRequestsNoBundleWhileItCopiesBases(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := startDownloadWithoutBases(seed, 25*time.Second)
		s.advanceBy(10 * time.Second)
		require.Empty(t, s.robots[1].published.StallReason, "seed %d", seed)

		s.advanceBy(12 * time.Second)
		require.Zero(t, s.crossed.countSegments(), "seed %d", seed)
		require.Contains(t, s.robots[1].published.StallReason, "site leader robot-0 is copying", "seed %d", seed)

		s.advanceUntilReady(t, s.robots...)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
		require.EqualValues(t, 1, s.registry.record.Epoch, "seed %d", seed)
	}
}

func TestSimulatedLeaderWithTheOnlyUplinkKeepsTheLeaseDuringALongCopyOfBases(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := startDownloadWithoutBases(seed, 3*time.Minute)
		s.injectFault(uplinkFailure, s.robots[1:], forever)
		s.advanceBy(3 * time.Minute)
		s.advanceUntilReady(t, s.robots...)
		require.EqualValues(t, 1, s.registry.record.Epoch, "seed %d", seed)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
	}
}

func TestSimulatedLeaderThatCopiesBasesSlowlyYieldsToAHolderWithAnUplink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := startDownloadWithoutBases(seed, time.Hour)
		s.injectFault(uplinkFailure, s.robots[1:2], forever)
		s.advanceBy(2 * time.Minute)
		require.Contains(t, s.robots[1].ready, firstImage, "seed %d", seed)
		require.EqualValues(t, 2, s.registry.record.Epoch, "seed %d", seed)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
	}
}

func TestSimulatedLeaderYieldsAgainIfAHolderOfTheBasesFails(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		for _, kind := range []faultKind{fullDisk, powerLoss} {
			s := newSimulation(seed, 3, site.DefaultHolderTimeout)
			s.robots[0].removeInitialImage(time.Hour)
			s.failAsLeader(s.robots[2]) // It now ranks after the robot without the bases.
			s.releaseTimes[firstImage] = s.now
			for s.findLeader() != s.robots[1] {
				s.advanceTime()
				require.Less(t, s.now, 2*time.Minute, "seed %d", seed)
			}
			s.injectFault(kind, s.robots[1:2], forever)
			require.Less(t, s.advanceUntilReady(t, s.robots[2]), 2*time.Minute, "seed %d", seed)
		}
	}
}

func TestSimulatedLeaderYieldsForBasesAtMostThreeTimesInTenMinutes(t *testing.T) {
	t.Parallel()
	s := startDownloadWithoutBases(0, time.Hour)
	var yieldCount int
	for s.now < 10*time.Minute {
		s.advanceTime()
		if holder := s.findLeader(); holder != nil && holder != s.robots[0] && holder.process != nil && holder.machine.IsLeader() {
			s.injectFault(crash, s.robots[1:], func() time.Duration { return 15 * time.Second })
			yieldCount++
			s.advanceBy(20 * time.Second)
		}
	}
	require.Equal(t, 3, yieldCount)
}

// failAsLeader raises the FailureCount of r, and lets the first robot of a new simulation get the lease.
func (s *simulation) failAsLeader(r *robot) {
	s.injectFault(pause, slices.DeleteFunc(slices.Clone(s.robots), func(other *robot) bool { return other == r }), func() time.Duration { return 5 * time.Second })
	s.advanceBy(4 * time.Second)
	s.injectFault(fullDisk, []*robot{r}, func() time.Duration { return 10 * time.Second })
	s.advanceBy(30 * time.Second)
}

// measureTakeoverWithBases cuts the power of the first of three robots, failureDelay after a release. Only the second lacks the bases.
func measureTakeoverWithBases(t *testing.T, seed uint64, failureDelay time.Duration, prepare func(*simulation)) time.Duration {
	t.Helper()
	s := newSimulation(seed, 3, site.DefaultHolderTimeout)
	s.robots[1].removeInitialImage(25 * time.Second)
	s.advanceTime()
	prepare(s)
	s.advanceBy(15 * time.Second)
	s.releaseTimes[firstImage] = s.now
	s.advanceBy(failureDelay)
	require.Same(t, s.robots[0], s.findLeader())
	s.injectFault(powerLoss, s.robots[:1], forever)
	s.advanceUntilReady(t, s.robots[2])
	return s.longestIdleTime
}

func TestSimulatedElectionPrefersARobotWithTheBases(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		require.LessOrEqual(t, measureTakeoverWithBases(t, seed, 6*time.Second, func(*simulation) {}), maxIdleDuration, "seed %d", seed)
	}
}

func TestKnownIssueSuccessorWithoutBasesIdlesTheUplink(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failureDelay time.Duration
		prepare      func(*simulation)
	}{
		"the holder has no uplink":        {6 * time.Second, func(s *simulation) { s.injectFault(uplinkFailure, s.robots[2:], forever) }},
		"the holder has failed as leader": {6 * time.Second, func(s *simulation) { s.failAsLeader(s.robots[2]) }},
		"the leader has no plan yet":      {0, func(*simulation) {}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			duration := measureTakeoverWithBases(t, 0, test.failureDelay, test.prepare)
			testenv.ExpectFailure(t, duration <= maxIdleDuration, "the uplink was idle for", duration)
		})
	}
}

// Agents of releases 3 and 4 rank their peers by FailureCount, and ignore DownloadBases.
func TestFollowerPublishesItsMissingBasesInItsFailureCount(t *testing.T) {
	t.Parallel()
	s := newSimulation(0, 3, site.DefaultHolderTimeout)
	s.robots[1].removeInitialImage(time.Hour)
	s.advanceBy(15 * time.Second)
	s.releaseTimes[firstImage] = s.now
	s.advanceBy(6 * time.Second)
	require.Greater(t, s.robots[1].published.Lease.FailureCount, s.robots[2].published.Lease.FailureCount)

	s.advanceUntilReady(t, s.robots...)
	s.advanceBy(time.Second)
	require.Zero(t, s.robots[1].published.Lease.FailureCount)
}

func TestKnownIssueSlowLeaderYieldsToNoRobotThatMustCopyTheBasesToo(t *testing.T) {
	t.Parallel()
	s := newSimulation(0, 3, site.DefaultHolderTimeout)
	s.robots[0].removeInitialImage(time.Hour)
	s.robots[1].removeInitialImage(time.Second)
	s.advanceBy(15 * time.Second)
	s.injectFault(uplinkFailure, s.robots[2:], forever)
	s.releaseTimes[firstImage] = s.now
	s.advanceBy(10 * time.Minute)
	holder := s.robots[2]
	testenv.ExpectFailure(t, slices.Contains(holder.ready, firstImage), holder.published.StallReason)
}

// runSchedulesWithBaseCopies applies the limits of the other schedules. A copy that exceeds maxIdleDuration by itself counts as idle
// time only if the election could have avoided it: the other cases are known issues, or end with a yield after 30 s.
func runSchedulesWithBaseCopies(t *testing.T, maxCopyDuration time.Duration) {
	t.Helper()
	runSchedules(t, func(seed uint64) error {
		s := newRandomSimulation(seed, site.DefaultHolderTimeout)
		s.countsOnlyAvoidableCopies = maxCopyDuration > maxIdleDuration
		for _, r := range s.robots[:s.random.IntN(len(s.robots))] {
			r.removeInitialImage(s.drawDuration(maxCopyDuration))
		}
		return s.runSchedule()
	})
}

func TestSimulatedFaultsDuringCopiesOfBasesCostOneWindowEach(t *testing.T) {
	t.Parallel()
	runSchedulesWithBaseCopies(t, maxIdleDuration/2)
}

func TestSimulatedFaultsDuringYieldsForBasesCostOneWindowEach(t *testing.T) {
	t.Parallel()
	runSchedulesWithBaseCopies(t, 2*time.Minute)
}

// startBaseCopyAtLeader returns the leader "a" after it has begun to open testPlan, whose base only holder has.
func startBaseCopyAtLeader(t *testing.T, holder site.Member) (*testMachine, site.Decision) {
	t.Helper()
	described := testPlan.describe()
	holder.Name, holder.Manifests = "b", described.Bases
	m := newTestLeader(nil, newRequester("a", testTarget), holder)
	decision := m.stepAt(0)
	m.Plans[described.ID] = site.PlanState{
		Plan: described, PartSizes: testPlan.listPartSizes(), Copies: map[string]site.Copy{"a": {Present: protocol.NewPartSet(0, 1)}},
	}
	decision = m.finishAction(t, decision, site.Result{Plan: described.ID})
	require.Len(t, listOperations[site.OpenPlan](decision), 1)
	return m, decision
}

func TestLeaderYieldsDuringItsCopyOnlyToASuitableHolderOfTheBases(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		holder                               site.Member
		isLeaderUnmetered, isHolderUnmetered bool
		expected                             site.Role
	}{
		"both metered":     {expected: site.RoleFollower},
		"both unmetered":   {isLeaderUnmetered: true, isHolderUnmetered: true, expected: site.RoleFollower},
		"metered holder":   {isLeaderUnmetered: true, expected: site.RoleLeader},
		"transient holder": {holder: site.Member{IsTransient: true}, expected: site.RoleLeader},
		"stalled holder":   {holder: site.Member{ReadFailure: "input/output error"}, expected: site.RoleLeader},
	} {
		m, decision := startBaseCopyAtLeader(t, test.holder)
		require.Zero(t, countCreditedBytes(decision), name)
		m.HasUnmeteredUplink, m.View[1].Lease.HasUnmeteredUplink = test.isLeaderUnmetered, test.isHolderUnmetered
		m.stepAt(time.Second)
		require.Equal(t, testPlan.describe().Bases, m.stepAt(time.Minute).Lease.RequiredBases, name)
		require.Equal(t, site.RoleLeader, m.stepAt(time.Minute).Lease.Role, name)

		m.View[1].Lease.RegistryDelay = time.Second
		require.Equal(t, test.expected, m.stepAt(time.Minute).Lease.Role, name)
	}
}

// A cancelled copy loses its partly received files, so recurring reviews would keep it from ending.
func TestReviewAndFurtherCreditsWaitForTheCopyOfBases(t *testing.T) {
	t.Parallel()
	described := testPlan.describe()
	m := newTestLeader(nil, newRequester("a", testTarget), site.Member{Name: "b", Manifests: described.Bases})
	decision := m.stepAt(0)
	// The unknown size of part 1 leaves the window unused until the plan is outdated.
	state := site.PlanState{Plan: described, PartSizes: testPlan.listPartSizes(), Copies: map[string]site.Copy{"a": {Present: protocol.NewPartSet(0, 1)}}}
	state.PartSizes[1] = -1
	m.Plans[described.ID] = state
	opening := m.finishAction(t, decision, site.Result{Plan: described.ID}).Actions[0]
	require.IsType(t, site.OpenPlan{}, opening.Operation)

	m.View[1].Manifests = append(slices.Clone(m.View[1].Manifests), object.Digest{0xaa})
	state.PartSizes = testPlan.listPartSizes()
	m.Plans[described.ID] = state
	for _, now := range []time.Duration{time.Second, time.Minute} {
		require.Empty(t, m.stepAt(now).Actions)
	}
	m.HandleResult(time.Minute, site.Result{ID: opening.ID})
	require.Len(t, listOperations[site.ReviewPlan](m.stepAt(time.Minute)), 1)
}
