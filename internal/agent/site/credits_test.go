package site_test

import (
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

func TestSmallBundlePrecedesAnEarlierOneWithoutADescriptor(t *testing.T) {
	t.Parallel()
	for size, expectedParts := range map[int64][]int{segmentSize: {2, 3}, site.WindowSize: nil} {
		m, described := newTestLeader(nil, newRequester("a", testTarget)), testPlan.describe()
		decision := m.stepAt(0)
		m.Plans[described.ID] = site.PlanState{
			Plan: described, PartSizes: []int64{0, -1, size, size}, Copies: map[string]site.Copy{"a": {Present: protocol.NewPartSet(0, 1)}},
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
