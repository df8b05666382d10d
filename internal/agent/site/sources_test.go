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

// dependentPlan takes the first two files of secondImage from testPlan.
var dependentPlan = plan{
	image: secondImage, files: images[secondImage].files &^ testPlan.files,
	sources: [len(fileSegmentCounts)]object.Digest{testPlan.getID(), testPlan.getID()},
}

// newLeaderWithFinishedSource returns a leader that lacks only the inputs of dependentPlan. The absent robot "b" has their image.
func newLeaderWithFinishedSource() *testMachine {
	m := newTestLeader([]protocol.Transfer{
		{Manifest: testTarget.Manifest, Holders: []string{"b"}},
		{Manifest: secondTarget.Manifest, Plan: dependentPlan.getID(), Holders: []string{"a"}},
	}, newRequester("a", secondTarget))
	m.storePlan(testPlan, 0)
	m.storePlan(dependentPlan, dependentPlan.files)
	return m
}

// listCreditsUntil opens the plans and keeps them in each review, and returns the credits until endTime.
func (m *testMachine) listCreditsUntil(endTime time.Duration) (credits []site.Credit) {
	for m.now < endTime {
		for _, action := range m.openPlans().Actions {
			switch operation := action.Operation.(type) {
			case site.Credit:
				credits = append(credits, operation)
			case site.ReviewPlan:
				m.HandleResult(m.now, site.Result{ID: action.ID})
			}
		}
	}
	return credits
}

func TestSourceThatAnAbsentRobotHasFinishedIsWithheldForTheHolderTimeout(t *testing.T) {
	t.Parallel()
	m := newLeaderWithFinishedSource()
	require.Empty(t, m.listCreditsUntil(site.DefaultHolderTimeout-10*time.Second))
	require.Contains(t, m.stepAt(m.now).StallReason, "hold files of this update: b")

	credits := m.listCreditsUntil(site.DefaultHolderTimeout + 10*time.Second)
	require.NotEmpty(t, credits)
	require.Equal(t, testPlan.getID(), credits[0].Plan)
}

func TestRepairDoesNotWaitForTheRobotThatHasFinishedItsSource(t *testing.T) {
	t.Parallel()
	m := newLeaderWithFinishedSource()
	m.View[0].DamagedManifests = []object.Digest{secondTarget.Manifest}
	require.NotEmpty(t, m.listCreditsUntil(15*time.Second))
}

func TestCancelledPlanIsKeptWhileARunningRequestClaimsIt(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	creation := m.stepAt(time.Second).Actions[0]
	m.storePlan(testPlan, 0)
	m.HandleResult(m.now, site.Result{ID: creation.ID, Plan: testPlan.getID()})
	m.stepAt(m.now)

	m.View[0].Requests = newRequester("a", testTarget, secondTarget).Requests
	require.Len(t, listOperations[site.CreatePlan](m.stepAt(m.now))[0].Request.Claims, 1)
	m.View[0].Requests = newRequester("a", secondTarget).Requests
	require.Empty(t, listOperations[site.DiscardPlan](m.stepAt(m.now)))
}

func TestImageFromAPlanWithOnlyInputsStartsAReviewOfRunningPlans(t *testing.T) {
	t.Parallel()
	running := plan{image: otherImage, files: images[otherImage].files}
	copying := plan{image: firstImage, sources: [len(fileSegmentCounts)]object.Digest{secondPlan.getID(), secondPlan.getID()}}
	m := newTestLeader([]protocol.Transfer{
		{Manifest: testTarget.Manifest, Plan: copying.getID(), Holders: []string{"a"}},
		{Manifest: otherTarget.Manifest, Plan: running.getID(), Holders: []string{"a"}},
	}, newRequester("a", testTarget, otherTarget))
	m.storePlan(copying, 0)
	m.storePlan(running, 0)
	require.NotEmpty(t, m.listCreditsUntil(15*time.Second))

	m.View[0].Manifests, m.View[0].Requests = []object.Digest{testTarget.Manifest}, newRequester("a", otherTarget).Requests
	require.True(t, slices.ContainsFunc(listOperations[site.ReviewPlan](m.openPlans()), func(review site.ReviewPlan) bool {
		return review.Request.Current == running.getID() && slices.Contains(review.Request.Bases, testTarget.Manifest)
	}))
}

func TestPlanThatHasOnlyTheBundlesOfARecordedOneIsNoClaim(t *testing.T) {
	t.Parallel()
	m := newTestLeader([]protocol.Transfer{
		{Manifest: testTarget.Manifest, Plan: testPlan.getID(), Holders: []string{"a"}, IsSuspended: true},
	}, newRequester("a", otherTarget))
	m.storePlan(testPlan, testPlan.files)
	recorded := m.Plans[testPlan.getID()]
	recorded.PartIDs = []uint64{0, 1, 2, 3}
	alias := recorded
	alias.Plan.ID, alias.Plan.Manifest = object.Digest{1}, secondTarget.Manifest
	m.Plans[recorded.Plan.ID], m.Plans[alias.Plan.ID] = recorded, alias

	claims := listOperations[site.CreatePlan](m.stepAt(time.Second))[0].Request.Claims
	require.Len(t, claims, 1)
	require.Equal(t, recorded.Plan.ID, claims[0].Plan)
}

func TestPlanWithoutSegmentsIsAClaimIfAPlanOfAPeerMayTakeInputsFromIt(t *testing.T) {
	t.Parallel()
	peer := newRequester("b")
	peer.Lease = site.LeaseState{Leader: "a", Epoch: 1}
	peer.Plans = []site.Plan{{ID: testPlan.getID(), Manifest: testTarget.Manifest}, {ID: dependentPlan.getID(), Manifest: secondTarget.Manifest}}
	m := newTestLeader(nil, newRequester("a", otherTarget), peer)
	m.PeerSegments = map[object.Digest]protocol.SegmentSet{dependentPlan.getID(): protocol.NewPartSet(0, 2)}

	claims := listOperations[site.CreatePlan](m.stepAt(time.Second))[0].Request.Claims
	require.Len(t, claims, 2)
	require.Equal(t, testPlan.getID(), claims[1].Plan)
	require.Empty(t, claims[1].ListSegments())
}

func TestLeaderWithAFullDiskRequestsNoPartsWithAPlan(t *testing.T) {
	t.Parallel()
	for failure, isInline := range map[string]bool{"": true, "the disk is full": false} {
		m := newTestLeader(nil, newRequester("a", testTarget))
		m.View[0].DiskFailure = failure
		require.Equal(t, isInline, listOperations[site.CreatePlan](m.stepAt(time.Second))[0].Request.InlineBytes > 0, failure)
	}
}
