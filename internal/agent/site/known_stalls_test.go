package site_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestKnownIssueReviewOfAResumedPlanWithholdsCreditsWithoutALimit(t *testing.T) {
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
			switch action.Operation.(type) {
			case site.Credit:
				hasCredit = true
			case site.ReviewPlan: // The registry computes it for minutes.
				hasReview = true
			default:
				m.HandleResult(now, site.Result{ID: action.ID})
			}
		}
	}
	require.True(t, hasCredit || hasReview)
	testenv.ExpectFailure(t, hasCredit, "the uplink is idle for", m.now)
}
