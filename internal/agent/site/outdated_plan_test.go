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

var (
	secondTarget = getTarget(secondImage)
	// secondPlan was requested without firstImage as a base.
	secondPlan = plan{image: secondImage, files: images[secondImage].files}
)

// storePlan gives robot "a" the segments of files. It also has those of a bundle that it has received for another plan.
func (m *testMachine) storePlan(stored plan, files fileSet) {
	segments := stored.convertContent(newContent(files))
	m.Plans[stored.getID()] = site.PlanState{
		Plan: stored.describe(), PartSizes: stored.listPartSizes(), Copies: map[string]site.Copy{"a": {Present: segments, Synced: segments}},
	}
	m.View[0].Plans = append(m.View[0].Plans, site.Plan{ID: stored.getID(), Manifest: getTarget(stored.image).Manifest})
}

// openPlans completes every OpenPlan, and returns a decision with all other actions of the following steps.
func (m *testMachine) openPlans() (others site.Decision) {
	for range 5 {
		for _, action := range m.stepAt(m.now + time.Second).Actions {
			if _, isOpening := action.Operation.(site.OpenPlan); isOpening {
				m.HandleResult(m.now, site.Result{ID: action.ID})
			} else {
				others.Actions = append(others.Actions, action)
			}
		}
	}
	return others
}

// answerReview answers the only action of decision, which must be a ReviewPlan, as the registry does.
func (m *testMachine) answerReview(t *testing.T, decision site.Decision) site.Decision {
	t.Helper()
	reviews := listOperations[site.ReviewPlan](decision)
	require.Len(t, reviews, 1)
	return m.finishAction(t, decision, site.Result{ShouldReplace: shouldReplace(reviews[0].Request)})
}

func requireNewPlanRequest(t *testing.T, decision site.Decision, expectedBase object.Digest) {
	t.Helper()
	require.Zero(t, countCreditedBytes(decision))
	creations := listOperations[site.CreatePlan](decision)
	require.Len(t, creations, 1)
	require.Contains(t, creations[0].Request.Bases, expectedBase)
}

func TestPlanIsReplacedIfTheSiteGainsAnImageDuringItsRequest(t *testing.T) {
	t.Parallel()
	for _, sharedFiles := range []fileSet{0, 1} {
		m := newTestLeader(nil, newRequester("a", secondTarget), site.Member{Name: "b"})
		creation := m.stepAt(time.Second).Actions[0]
		m.View[1].Manifests = []object.Digest{testTarget.Manifest}
		m.storePlan(secondPlan, sharedFiles)
		m.HandleResult(m.now, site.Result{ID: creation.ID, Plan: secondPlan.getID()})
		requireNewPlanRequest(t, m.openPlans(), testTarget.Manifest)
	}
}

func TestStoredPlanThatIgnoresThePreviousVersionIsNotResumed(t *testing.T) {
	t.Parallel()
	for _, sharedFiles := range []fileSet{0, 1} {
		m := newTestLeader(nil, newRequester("a", testTarget))
		m.stepAt(time.Second)
		m.View[0].Manifests, m.View[0].Requests = []object.Digest{testTarget.Manifest}, nil
		m.stepAt(time.Second)

		m.storePlan(secondPlan, sharedFiles)
		m.View[0].Requests = []site.Request{{Target: secondTarget}}
		decision := m.openPlans()
		if sharedFiles != 0 {
			decision = m.answerReview(t, decision)
		}
		requireNewPlanRequest(t, decision, testTarget.Manifest)
	}
}

func TestStoredPlanWithoutSegmentsIsNotResumed(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", secondTarget))
	m.View[0].Manifests = []object.Digest{otherTarget.Manifest}
	m.storePlan(secondPlan, 0)
	requireNewPlanRequest(t, m.openPlans(), otherTarget.Manifest)
}

func TestStartedPlanIsResumedWithOrWithoutARecord(t *testing.T) {
	t.Parallel()
	for _, transfers := range [][]protocol.Transfer{nil, {{Manifest: secondTarget.Manifest, Plan: secondPlan.getID(), Holders: []string{"a"}}}} {
		m := newTestLeader(transfers, newRequester("a", secondTarget))
		m.View[0].Manifests = []object.Digest{getTarget(smallImage).Manifest}
		m.storePlan(secondPlan, 1)
		decision := m.openPlans()
		if transfers == nil {
			decision = m.answerReview(t, decision)
		}
		require.Empty(t, listOperations[site.CreatePlan](decision))
		require.Positive(t, countCreditedBytes(decision))
	}
}

func TestStartedPlanIsReplacedAndClaimedIfAnImageHasOneOfItsFiles(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", secondTarget))
	m.View[0].Manifests = []object.Digest{otherTarget.Manifest}
	m.storePlan(secondPlan, 1)
	decision := m.answerReview(t, m.openPlans())
	requireNewPlanRequest(t, decision, otherTarget.Manifest)
	expected := []protocol.Claim{{Plan: secondPlan.getID(), Received: protocol.NewPartSet(1, 2)}}
	require.Equal(t, expected, listOperations[site.CreatePlan](decision)[0].Request.Claims)
}

func TestCreditForARecipeDoesNotMakeAPendingPlanRecorded(t *testing.T) {
	t.Parallel()
	running := protocol.Transfer{Manifest: testTarget.Manifest, Plan: testPlan.getID(), Holders: []string{"a"}}
	m := newTestLeader([]protocol.Transfer{running}, newRequester("a", testTarget))
	m.storePlan(testPlan, testPlan.files)
	m.openPlans()

	m.storePlan(secondPlan, 0)
	m.Plans[secondPlan.getID()].PartSizes[0], m.Plans[secondPlan.getID()].Copies["a"] = segmentSize, site.Copy{Present: protocol.NewPartSet(3, 4)}
	m.View[0].Requests = append(m.View[0].Requests, site.Request{Target: secondTarget})
	require.Len(t, listOperations[site.OpenPlan](m.stepAt(m.now)), 1)
	require.Equal(t, segmentSize, countCreditedBytes(m.stepAt(m.now)))
	m.stepAt(m.now)
	for _, transfer := range m.BuildLeaseRequest().Transfers.Transfers {
		require.NotEqual(t, secondPlan.getID(), transfer.Plan)
	}
}

// Every leader resumes a recorded plan without a review.
func TestRecipeDoesNotMakeAPlanRecordedBeforeItsAdmission(t *testing.T) {
	t.Parallel()
	running := protocol.Transfer{Manifest: testTarget.Manifest, Plan: testPlan.getID(), Holders: []string{"a"}}
	m := newTestLeader([]protocol.Transfer{running}, newRequester("a", testTarget))
	m.storePlan(testPlan, testPlan.files)
	m.openPlans()

	m.View[0].Requests = append(m.View[0].Requests, site.Request{Target: secondTarget})
	creation := m.stepAt(m.now).Actions[0]
	m.storePlan(plan{image: otherImage, files: images[otherImage].files}, 1<<5)
	m.storePlan(secondPlan, 0)
	m.Plans[secondPlan.getID()].PartSizes[0], m.Plans[secondPlan.getID()].Copies["a"] = segmentSize, site.Copy{}
	m.HandleResult(m.now, site.Result{ID: creation.ID, Plan: secondPlan.getID()})

	decision := m.openPlans()
	require.Len(t, listOperations[site.ReviewPlan](decision), 1)
	require.Zero(t, countCreditedBytes(decision))
	for _, transfer := range m.BuildLeaseRequest().Transfers.Transfers {
		require.NotEqual(t, secondPlan.getID(), transfer.Plan)
	}
}

func TestPlanRequestClaimsWhatACancelledBuildHasReceived(t *testing.T) {
	t.Parallel()
	cancelled := protocol.Transfer{Manifest: testTarget.Manifest, Plan: testPlan.getID(), Holders: []string{"a"}}
	m := newTestLeader([]protocol.Transfer{cancelled}, newRequester("a", secondTarget))
	m.storePlan(testPlan, 1)

	claims := listOperations[site.CreatePlan](m.stepAt(time.Second))[0].Request.Claims
	require.Equal(t, []protocol.Claim{{Plan: testPlan.getID(), Received: protocol.NewPartSet(1, 2)}}, claims)
}

func TestSuccessorIsReviewedAgainstAPlanThatArrivesAfterItsOwn(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	m.View[0].Successors = []site.Successor{{Predecessor: testTarget.Manifest, Target: secondTarget}}
	creations := m.stepAt(time.Second).Actions
	m.storePlan(secondPlan, 0)
	m.HandleResult(m.now, site.Result{ID: creations[1].ID, Plan: secondPlan.getID()})
	m.openPlans()

	m.storePlan(testPlan, 0)
	m.HandleResult(m.now, site.Result{ID: creations[0].ID, Plan: testPlan.getID()})
	reviews := listOperations[site.ReviewPlan](m.openPlans())
	require.Len(t, reviews, 1)
	require.Equal(t, secondPlan.getID(), reviews[0].Request.Current)
	require.Equal(t, []protocol.Claim{{Plan: testPlan.getID(), Scheduled: protocol.NewPartSet(1, 4), IsRecent: true}}, reviews[0].Request.Claims)
}

func TestInputIsRequestedFromItsStoppedPlanAndThenDecoded(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", secondTarget))
	m.storePlan(testPlan, 0)
	m.Plans[testPlan.getID()].Copies["a"] = site.Copy{Present: testPlan.convertContent(content{1<<60 - 1})}
	creation := m.stepAt(time.Second).Actions[0]
	created := computePlan(creation.Operation.(site.CreatePlan).Request)
	m.storePlan(created, created.files)
	m.HandleResult(m.now, site.Result{ID: creation.ID, Plan: created.getID()})

	decision := m.openPlans()
	credits := listOperations[site.Credit](decision)
	require.Len(t, credits, 1)
	require.Equal(t, testPlan.getID(), credits[0].Plan)
	require.Equal(t, protocol.SegmentRange{Part: 1, FirstSegment: 60, SegmentCount: 4}, credits[0].Segments)
	require.True(t, m.View.IsPlanUnopened(created.getID()))

	m.Plans[testPlan.getID()].Copies["a"] = site.Copy{Present: testPlan.convertContent(newContent(1))}
	for _, action := range decision.Actions {
		m.HandleResult(m.now, site.Result{ID: action.ID})
	}
	decision = m.stepAt(m.now)
	require.Equal(t, []site.DecodeInputs{{Plan: created.getID()}}, listOperations[site.DecodeInputs](decision))
	m.HandleResult(m.now, site.Result{ID: decision.Actions[len(decision.Actions)-1].ID})
	m.stepAt(m.now)
	require.False(t, m.View.IsPlanUnopened(created.getID()))
}

func TestSearchDecodesTheBundlesOfADroppedPlan(t *testing.T) {
	t.Parallel()
	m := newTestLeader([]protocol.Transfer{{Manifest: testTarget.Manifest, Plan: testPlan.getID(), Holders: []string{"a"}}}, newRequester("a", testTarget))
	m.storePlan(testPlan, 1)
	searches := listOperations[site.SearchSite](m.finishAction(t, m.stepAt(time.Second), site.Result{Outcome: site.ContentMissing}))
	require.Len(t, searches, 1)
	require.Equal(t, []object.Digest{testPlan.getID()}, searches[0].DroppedPlans)
}

func TestPlanThatIsDiscardedAndCreatedAgainIsCheckedAgain(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget, secondTarget))
	creations := m.stepAt(time.Second).Actions
	for index, created := range []plan{testPlan, secondPlan} {
		m.storePlan(created, 0)
		m.HandleResult(m.now, site.Result{ID: creations[index].ID, Plan: created.getID()})
	}
	started := m.stepAt(m.now)
	require.Len(t, listOperations[site.ReviewPlan](started), 1)

	m.View[0].Requests = m.View[0].Requests[1:]
	require.Len(t, listOperations[site.DiscardPlan](m.stepAt(m.now)), 1)
	delete(m.Plans, testPlan.getID())
	m.View[0].Plans = m.View[0].Plans[1:]
	for _, action := range started.Actions {
		m.HandleResult(m.now, site.Result{ID: action.ID})
	}
	m.HandlePolicy(protocol.UplinkPolicy{BitsPerSecond: segmentSize})
	require.Positive(t, countCreditedBytes(m.openPlans()))

	m.View[0].Requests = append(m.View[0].Requests, site.Request{Target: testTarget})
	claims := listOperations[site.CreatePlan](m.stepAt(m.now))[0].Request.Claims
	require.Len(t, claims, 1)
	require.Equal(t, protocol.NewPartSet(1, 7), claims[0].ListSegments())
}

func TestResumedReplacementContinuesDuringALongReview(t *testing.T) {
	t.Parallel()
	const maxReviewPause = 30 * time.Second
	state, received := site.PlanState{Plan: testPlan.describe(), PartSizes: slices.Repeat([]int64{largePartSize}, 65)}, protocol.NewPartSet(0, 8)
	state.Plan.PartCount, state.Copies = len(state.PartSizes), map[string]site.Copy{"a": {Present: received, Synced: received}}
	replaced := state
	replaced.Plan.ID[0]++
	robot := newRequester("a", testTarget)
	robot.Plans = []site.Plan{{ID: state.Plan.ID, Manifest: testTarget.Manifest, Sequence: 2}, {ID: replaced.Plan.ID, Manifest: testTarget.Manifest, Sequence: 1}}
	m := newTestLeader(nil, robot)
	m.Plans[state.Plan.ID], m.Plans[replaced.Plan.ID] = state, replaced

	hasCredit, hasReview := false, false
	for now := time.Duration(0); now < 2*maxReviewPause && !hasCredit; now += time.Second {
		decision := m.stepAt(now)
		if decision.Update.ID != 0 {
			m.HandleTransfersSaved(decision.Update.ID)
		}
		for _, action := range decision.Actions {
			switch operation := action.Operation.(type) {
			case site.Credit:
				require.Equal(t, state.Plan.ID, operation.Plan)
				hasCredit = true
			case site.ReviewPlan: // The registry computes it for minutes.
				hasReview = true
			default:
				m.HandleResult(now, site.Result{ID: action.ID})
			}
		}
	}
	require.True(t, hasReview)
	require.True(t, hasCredit, "the uplink is idle for %s", m.now)
}
