package site_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestEachCreditStatesTheBytesThatNoEarlierOneHasRequested(t *testing.T) {
	t.Parallel()
	m := newTestLeader(nil, newRequester("a", testTarget))
	credits := listOperations[site.Credit](m.supplyPlan(t, m.stepAt(0), testPlan))
	require.Greater(t, len(credits), 2)
	expectedBytes := credits[0].RemainingBytes
	for _, credit := range credits {
		require.Equal(t, expectedBytes, credit.UnrequestedBytes)
		expectedBytes -= int64(credit.Segments.SegmentCount * segmentSize)
	}
}

// A credit for each arriving descriptor would cost about 1% of a build in reports and pings.
func TestBundlesWaitForAnEarlierOneWithoutADescriptor(t *testing.T) {
	t.Parallel()
	for firstSize, expectedParts := range map[int64][]int{segmentSize: {1, 2, 3}, -1: nil} {
		m, described := newTestLeader(nil, newRequester("a", testTarget)), testPlan.describe()
		decision := m.stepAt(0)
		m.Plans[described.ID] = site.PlanState{
			Plan: described, PartSizes: []int64{0, firstSize, segmentSize, segmentSize}, Copies: map[string]site.Copy{"a": {Present: protocol.NewPartSet(0, 1)}},
		}
		decision = m.finishAction(t, decision, site.Result{Plan: described.ID})
		require.IsType(t, site.OpenPlan{}, decision.Actions[0].Operation)
		m.HandleResult(0, site.Result{ID: decision.Actions[0].ID})

		var actualParts []int
		for _, credit := range listOperations[site.Credit](m.stepAt(0)) {
			actualParts = append(actualParts, credit.Segments.Part)
		}
		require.Equal(t, expectedParts, actualParts)
	}
}

func TestDescriptorsOfSmallPartsAreRequestedInTheFirstRoundTrip(t *testing.T) {
	t.Parallel()
	const bundleCount, lookaheadCount = 30, 8
	m, described := newTestLeader(nil, newRequester("a", testTarget)), testPlan.describe()
	decision := m.stepAt(0)
	sizes := slices.Insert(slices.Repeat([]int64{-1}, bundleCount), 0, 0)
	m.Plans[described.ID] = site.PlanState{Plan: described, PartSizes: sizes, Copies: map[string]site.Copy{"a": {Present: protocol.NewPartSet(0, 1)}}}
	decision = m.finishAction(t, decision, site.Result{Plan: described.ID})
	requests := listOperations[site.FetchDescriptor](decision)
	require.Len(t, requests, bundleCount)
	for _, request := range requests {
		require.Equal(t, request.Index > lookaheadCount, request.MaxPartSize > 0, "part %d", request.Index)
	}

	// All parts are large, so the registry answers only the requests without a limit.
	copy(sizes[1:], slices.Repeat([]int64{largePartSize}, lookaheadCount))
	for _, action := range decision.Actions {
		m.HandleResult(0, site.Result{ID: action.ID})
	}
	require.Empty(t, listOperations[site.FetchDescriptor](m.stepAt(0)))
}
