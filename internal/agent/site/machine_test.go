package site_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var (
	testTarget, otherTarget = getTarget(firstImage), getTarget(otherImage)
	testPlan                = plan{image: firstImage, files: images[firstImage].files}
)

// testMachine is the machine of robot "a", with its input.
type testMachine struct {
	*site.Machine
	site.Input
	now time.Duration
	// requests are those of View[0] that the machine has.
	requests []site.Request
}

func newTestMachine(members ...site.Member) *testMachine {
	config := site.Config{HolderTimeout: site.DefaultHolderTimeout, FormerNames: []string{"former-a"}, Random: rand.New(rand.NewPCG(1, 2))}
	return &testMachine{Machine: site.NewMachine(config), Input: site.Input{View: members, Plans: map[object.Digest]site.PlanState{}}}
}

func newTestLeader(transfers []protocol.Transfer, members ...site.Member) *testMachine {
	for index := range members {
		members[index].Lease = site.LeaseState{Leader: "a", Epoch: 1}
	}
	m := newTestMachine(members...)
	m.HandleDecision(0, protocol.LeaseDecision{IsGranted: true, Epoch: 1, Transfers: transfers})
	return m
}

func newRequester(name string, targets ...site.Target) site.Member {
	member := site.Member{Name: name}
	for _, target := range targets {
		member.Requests = append(member.Requests, site.Request{Target: target})
	}
	return member
}

func (m *testMachine) stepAt(now time.Duration) site.Decision {
	for _, request := range m.requests {
		if !slices.ContainsFunc(m.View[0].Requests, func(other site.Request) bool { return other.Target == request.Target }) {
			m.RemoveRequest(request.Target.Manifest)
		}
	}
	m.now, m.requests = now, m.View[0].Requests
	for _, request := range m.requests {
		m.AddRequest(request.Target)
	}
	return m.Step(now, m.Input)
}

func listOperations[Operation any](decision site.Decision) (operations []Operation) {
	for _, action := range decision.Actions {
		if operation, isMatch := action.Operation.(Operation); isMatch {
			operations = append(operations, operation)
		}
	}
	return operations
}

// finishAction ends the only action of decision.
func (m *testMachine) finishAction(t *testing.T, decision site.Decision, result site.Result) site.Decision {
	t.Helper()
	require.Len(t, decision.Actions, 1)
	result.ID = decision.Actions[0].ID
	m.HandleResult(m.now, result)
	return m.stepAt(m.now)
}

// supplyPlan answers the CreatePlan of decision.
func (m *testMachine) supplyPlan(t *testing.T, decision site.Decision, created plan) site.Decision {
	t.Helper()
	require.Len(t, listOperations[site.CreatePlan](decision), 1)
	m.Plans[created.getID()] = site.PlanState{
		Plan: created.describe(), PartSizes: created.listPartSizes(), Copies: map[string]site.Copy{"a": {Present: created.convertContent(content{})}},
	}
	return m.finishAction(t, m.finishAction(t, decision, site.Result{Plan: created.getID()}), site.Result{})
}

func countCreditedBytes(decision site.Decision) (byteCount int) {
	for _, credit := range listOperations[site.Credit](decision) {
		byteCount += credit.Segments.SegmentCount * segmentSize
	}
	return byteCount
}

func TestIdleSiteNeedsNoTimer(t *testing.T) {
	t.Parallel()
	leader := newTestLeader(nil, site.Member{Name: "a"}, site.Member{Name: "b"})
	require.Zero(t, leader.stepAt(time.Minute).Deadline)
	require.Zero(t, newTestMachine(leader.View[1], leader.View[0]).stepAt(time.Minute).Deadline)
}

func TestNextRankChallengesWhenFirstDoesNot(t *testing.T) {
	t.Parallel()
	m := newTestMachine(site.Member{Name: "b"}, site.Member{Name: "a"})
	decision := m.stepAt(2 * time.Second)
	require.Equal(t, site.RoleFollower, decision.Lease.Role)
	require.Equal(t, site.RoleChallenger, m.stepAt(decision.Deadline).Lease.Role)
}

func TestLeaderStopsForAHigherEpochButNotForAnIsolatedLease(t *testing.T) {
	t.Parallel()
	for isIsolated, expected := range map[bool]site.Role{false: site.RoleFollower, true: site.RoleLeader} {
		m := newTestLeader(nil, site.Member{Name: "a"}, site.Member{Name: "b"})
		m.View[1].Lease = site.LeaseState{Role: site.RoleLeader, Epoch: 2, IsIsolated: isIsolated}
		require.Equal(t, expected, m.stepAt(0).Lease.Role)
	}
}

func TestDamagedLeaderYields(t *testing.T) {
	t.Parallel()
	for _, self := range []site.Member{{Name: "a", TagFailure: "disk is full"}, {Name: "a", DiskFailure: "disk is full"}, {Name: "a", ReadFailure: "disk is full"}} {
		m := newTestLeader(nil, site.Member{Name: "a"}, site.Member{Name: "b"})
		m.stepAt(0)
		m.View[0] = self
		decision := m.stepAt(time.Hour)
		require.Equal(t, site.RoleFollower, decision.Lease.Role)
		require.Equal(t, "disk is full", decision.StallReason)
		require.Equal(t, site.RoleChallenger, newTestMachine(site.Member{Name: "b"}, self).stepAt(2*time.Second).Lease.Role)
	}
}

func TestRefusalIsAStallOnlyIfTheLeaderIsUnreachable(t *testing.T) {
	t.Parallel()
	for leader, expected := range map[string]string{"b": "", "c": "site leader c is unreachable over the LAN"} {
		m := newTestMachine(site.Member{Name: "a"}, site.Member{Name: "b"})
		m.stepAt(time.Second)
		m.HandleDecision(time.Second, protocol.LeaseDecision{Leader: leader})
		require.Equal(t, expected, m.stepAt(time.Second).StallReason)
	}
}

func TestAbsentHolderPostponesOnlyLargeDownloadsOfItsManifest(t *testing.T) {
	t.Parallel()
	m := newTestLeader([]protocol.Transfer{{Manifest: testTarget.Manifest, Holders: []string{"absent-robot"}}}, newRequester("a", testTarget))
	decision := m.supplyPlan(t, m.stepAt(time.Second), testPlan)
	require.Empty(t, decision.Actions)
	require.Contains(t, decision.StallReason, "absent-robot")

	decision = m.stepAt(time.Second + site.DefaultHolderTimeout)
	require.Len(t, listOperations[site.DiscardPlan](decision), 1)
	decision.Actions = decision.Actions[1:]
	require.True(t, listOperations[site.Credit](m.supplyPlan(t, decision, testPlan))[0].IsRepeated)

	small := getTarget(smallImage)
	m = newTestLeader([]protocol.Transfer{{Manifest: small.Manifest, Holders: []string{"absent-robot"}}}, newRequester("a", small))
	require.Equal(t, segmentSize, countCreditedBytes(m.supplyPlan(t, m.stepAt(0), plan{image: smallImage, files: images[smallImage].files})))
}

func TestLeaderDoesNotWaitForEmptyHoldersOrFormerNames(t *testing.T) {
	t.Parallel()
	m := newTestLeader([]protocol.Transfer{{Manifest: testTarget.Manifest, Holders: []string{"a", "former-a"}}}, newRequester("a", testTarget))
	require.Equal(t, site.WindowSize, countCreditedBytes(m.supplyPlan(t, m.stepAt(0), testPlan)))
}

func TestRepairDoesNotWaitForHolders(t *testing.T) {
	t.Parallel()
	damaged := newRequester("a", testTarget)
	damaged.DamagedManifests = []object.Digest{testTarget.Manifest}
	m := newTestLeader([]protocol.Transfer{{Manifest: testTarget.Manifest, Holders: []string{"absent-robot"}}}, damaged)
	require.Equal(t, site.WindowSize, countCreditedBytes(m.supplyPlan(t, m.stepAt(0), testPlan)))
}

func TestSearchIsRepeatedUntilAHolderOfThePreviousVersionAnswers(t *testing.T) {
	t.Parallel()
	holder := site.Member{Name: "b", Manifests: []object.Digest{otherTarget.Manifest}, HasUnreferencedContent: true}
	m := newTestLeader(nil, newRequester("a", testTarget), holder)
	m.View[1].Plans = []site.Plan{{ID: object.Digest{9}, Manifest: testTarget.Manifest}}
	m.HandleDecision(0, protocol.LeaseDecision{IsGranted: true, Epoch: 1, Transfers: []protocol.Transfer{{Manifest: testTarget.Manifest, Plan: object.Digest{9}, Holders: []string{"b"}}}})
	decision := m.finishAction(t, m.stepAt(0), site.Result{Outcome: site.ContentMissing})
	require.Len(t, listOperations[site.SearchSite](decision), 1)

	decision = m.finishAction(t, decision, site.Result{})
	require.Empty(t, decision.Actions)
	decision = m.finishAction(t, m.stepAt(decision.Deadline), site.Result{SearchedPeers: []string{"b"}})
	require.Len(t, listOperations[site.CreatePlan](decision), 1)
}

func TestFailedDownloadIsRetriedAfterABackoff(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	decision := m.finishAction(t, m.stepAt(0), site.Result{Outcome: site.RegistryRefused, Failure: "version was deleted"})
	require.Empty(t, decision.Actions)
	require.Contains(t, decision.StallReason, "version was deleted")
	require.True(t, decision.Lease.Stalls[0].IsPermanent)
	require.Len(t, listOperations[site.CreatePlan](m.stepAt(decision.Deadline)), 1)
}

func TestInstallationIsRetriedAfterABackoffOrWhenItsSourcesChange(t *testing.T) {
	t.Parallel()
	m := newTestMachine(site.Member{Name: "b"}, site.Member{Name: "a", Lease: site.LeaseState{Role: site.RoleLeader}})
	require.True(t, m.AddRequest(testTarget))
	require.False(t, m.AddRequest(testTarget))
	failAttempt := func(repeatsPlans bool) site.Decision {
		attempt, isRunning := m.Step(m.now, m.Input).Installations[testTarget.Manifest]
		require.True(t, isRunning)
		require.Equal(t, repeatsPlans, attempt.RepeatsPlans)
		m.HandleResult(m.now, site.Result{ID: attempt.ID, Outcome: site.ContentMissing})
		decision := m.Step(m.now, m.Input)
		require.Empty(t, decision.Installations)
		return decision
	}

	m.now = failAttempt(false).Deadline
	failAttempt(true)
	m.View[1].Manifests = []object.Digest{testTarget.Manifest}
	failAttempt(false)
}

func TestUplinkBudgetHoldsDownloadWithoutCancellingIt(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	m.HandlePolicy(protocol.UplinkPolicy{RemainingBytes: 100})
	decision := m.supplyPlan(t, m.stepAt(0), testPlan)
	require.Len(t, decision.Actions, 1)
	require.Contains(t, decision.StallReason, "budget")

	m.View[0].Plans = []site.Plan{{ID: testPlan.getID(), Manifest: testTarget.Manifest}}
	require.False(t, m.View.ShouldCancelUpdate(testTarget.Manifest, otherTarget.Manifest))
	m.HandlePolicy(protocol.UplinkPolicy{})
	require.Equal(t, site.WindowSize, countCreditedBytes(decision)+countCreditedBytes(m.stepAt(0)))
}

func TestRateLimitSpacesCredits(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	m.HandlePolicy(protocol.UplinkPolicy{BitsPerSecond: 8 * segmentSize})
	decision := m.supplyPlan(t, m.stepAt(0), testPlan)
	require.Equal(t, segmentSize, countCreditedBytes(decision))
	require.InDelta(t, 1.1, decision.Deadline.Seconds(), 0.01)
	require.Equal(t, segmentSize, countCreditedBytes(m.stepAt(decision.Deadline)))
}

func TestOfferTakesItsCreditFromTheWindowUntilItIsWithdrawn(t *testing.T) {
	t.Parallel()
	self := site.Member{Name: "a", FollowedTags: []protocol.Reference{{Repository: "app", Tag: "stable"}}, Manifests: []object.Digest{otherTarget.Manifest}}
	m := newTestLeader(nil, self)
	update := m.stepAt(time.Second).Update
	require.Equal(t, self.Manifests, update.Offer.Bases)
	m.HandleTransfersSaved(update.ID)

	m.View[0].Requests = []site.Request{{Target: testTarget}}
	require.Equal(t, site.WindowSize-protocol.MaxInlineBytes, countCreditedBytes(m.supplyPlan(t, m.stepAt(time.Second), testPlan)))
	first := testPlan.convertContent(content{1})
	m.Plans[testPlan.getID()].Copies["a"] = site.Copy{Present: first, Synced: first}
	decision := m.stepAt(time.Second)
	require.Zero(t, decision.Update.Offer.InlineBytes)
	require.Zero(t, countCreditedBytes(decision))

	m.HandleTransfersSaved(decision.Update.ID)
	require.Equal(t, protocol.MaxInlineBytes+segmentSize, countCreditedBytes(m.stepAt(time.Second)))
}

func TestPullKeepsTheFollowedImageInItsSeries(t *testing.T) {
	t.Parallel()
	for _, isTransient := range []bool{false, true} {
		m := newTestLeader(nil, newRequester("a", testTarget), site.Member{Name: "b", IsTransient: isTransient})
		m.stepAt(0)
		self, puller := &m.View[0], &m.View[1]
		self.Requests, self.Manifests, puller.Requests = nil, []object.Digest{testTarget.Manifest}, []site.Request{{Target: secondTarget}}
		self.FollowedTags, self.Images = followedTags, []site.Image{{Status: protocol.ImageStatus{Reference: followedTags[0]}, Manifest: testTarget.Manifest}}
		m.stepAt(0)
		puller.Requests, puller.Manifests = nil, []object.Digest{secondTarget.Manifest}

		record := m.stepAt(0).Update.Transfers[0]
		require.Equal(t, testTarget.Manifest, record.Manifest)
		require.NotZero(t, record.Series)
	}
}

func TestFailedRobotRanksAfterAPeerWithManyEarlierFailures(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, site.Member{Name: "a"}, site.Member{Name: "b"})
	m.View[1].Lease.FailureCount = 50
	m.stepAt(0)
	m.HandleFailure("token is revoked")
	m.stepAt(0)
	require.Equal(t, site.RoleChallenger, newTestMachine(m.View[1], m.View[0]).stepAt(2*time.Second).Lease.Role)
	require.Equal(t, site.RoleFollower, m.stepAt(2*time.Second).Lease.Role)
}

func TestEndOfADownloadDoesNotShortenTheBackoffOfALocalFailure(t *testing.T) {
	t.Parallel()
	leader := site.Member{Name: "a", Plans: []site.Plan{{ID: testPlan.getID(), Manifest: testTarget.Manifest}}}
	leader.Lease = site.LeaseState{Role: site.RoleLeader, Downloads: []site.Download{{Manifest: testTarget.Manifest, Plan: testPlan.getID()}}}
	m := newTestMachine(newRequester("b", testTarget), leader)
	m.HandleResult(0, site.Result{ID: m.stepAt(0).Installations[testTarget.Manifest].ID, Outcome: site.RobotFailed, Failure: "no inodes"})
	m.View[1].Lease.Downloads = nil
	decision := m.stepAt(0)
	require.Empty(t, decision.Installations)
	require.Len(t, m.stepAt(decision.Deadline).Installations, 1)
}

func TestInstallationIsRetriedOnceTheSearchFindsEveryFile(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget), site.Member{Name: "b", HasUnreferencedContent: true})
	decision := m.stepAt(0)
	require.Len(t, listOperations[site.SearchSite](decision), 1)
	m.HandleResult(0, site.Result{ID: decision.Installations[testTarget.Manifest].ID, Outcome: site.ContentMissing})
	require.Empty(t, m.stepAt(0).Installations)
	require.Len(t, m.finishAction(t, decision, site.Result{Outcome: site.NothingMissing}).Installations, 1)
}

func TestRefusedVersionIsReplacedByALaterOneWithTheSameManifest(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	decision := m.stepAt(0)
	require.False(t, m.View.ShouldCancelUpdate(testTarget.Manifest, testTarget.Manifest))
	m.finishAction(t, decision, site.Result{Outcome: site.RegistryRefused, Failure: "version was deleted"})
	require.True(t, m.View.ShouldCancelUpdate(testTarget.Manifest, testTarget.Manifest))

	later := testTarget
	later.Version = object.Digest{7}
	m.View[0].Requests = []site.Request{{Target: later}}
	creations := listOperations[site.CreatePlan](m.stepAt(0))
	require.Len(t, creations, 1)
	require.Equal(t, later.Version, creations[0].Request.Version)
}

func TestResumedPlanIsClaimedIfItsOpeningLacksABaseBeforeTheNextStep(t *testing.T) {
	t.Parallel()
	self := newRequester("a", testTarget)
	self.Plans = []site.Plan{{ID: testPlan.getID(), Manifest: testTarget.Manifest}}
	m := newTestLeader([]protocol.Transfer{{Manifest: testTarget.Manifest, Plan: testPlan.getID(), Holders: []string{"a"}}}, self)
	opening := m.stepAt(0)
	received := testPlan.convertContent(content{0xff})
	m.Plans[testPlan.getID()] = site.PlanState{Plan: testPlan.describe(), PartSizes: testPlan.listPartSizes(), Copies: map[string]site.Copy{"a": {Present: received}}}
	decision := m.finishAction(t, opening, site.Result{Outcome: site.ContentMissing})
	decision = m.finishAction(t, decision, site.Result{Request: listOperations[site.SearchSite](decision)[0].Request})
	claims := listOperations[site.CreatePlan](decision)[0].Request.Claims
	require.Len(t, claims, 1)
	require.Equal(t, received.Difference(protocol.NewPartSet(0, 1)), claims[0].Received)
}

func TestSplitPostponesAnotherImageOfTheSeriesForOneHolderTimeout(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, site.Member{Name: "a"}, newRequester("canary", testTarget))
	m.stepAt(0)
	m.View[1].Requests, m.View[1].Manifests = nil, []object.Digest{testTarget.Manifest}
	m.stepAt(0)
	m.View = site.View{newRequester("a", secondTarget)}
	require.Contains(t, m.supplyPlan(t, m.stepAt(time.Minute), secondPlan).StallReason, "canary")

	m.HandleChallenge(2*time.Minute, []string{"canary"})
	require.Empty(t, m.stepAt(time.Minute+site.DefaultHolderTimeout).StallReason)
}
