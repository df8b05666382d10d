package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestFileIsFinishedInTheStoppedPlanThatHasMostOfIt(t *testing.T) {
	t.Parallel()
	// Both plans yield one file. The second seems to lack less of it, because only its smaller bundle is described.
	expected, other := plan{image: firstImage, files: 1}, plan{image: otherImage, files: 1<<6 | 1<<8}
	for _, changesDuringComparison := range []bool{false, true} {
		m := newTestLeader(nil, newRequester("a", secondTarget))
		var shared []protocol.SharedParts
		for stopped, stored := range map[plan]content{expected: {0: 1<<20 - 1}, other: {6: 1<<8 - 1}} {
			m.storePlan(stopped, 0)
			state := m.Plans[stopped.getID()]
			state.Copies["a"], state.PartIDs = site.Copy{Present: stopped.convertContent(stored)}, make([]uint64, len(state.PartSizes))
			m.Plans[stopped.getID()] = state
			shared = append(shared, protocol.SharedParts{Plan: stopped.getID(), Parts: protocol.NewPartSet(1, len(state.PartSizes))})
		}
		m.Plans[other.getID()].PartSizes[2] = -1
		creation := m.stepAt(time.Second).Actions[0]
		m.storePlan(secondPlan, 0)
		m.HandleResult(m.now, site.Result{ID: creation.ID, Plan: secondPlan.getID()})

		decision := m.openPlans()
		if changesDuringComparison {
			for _, targets := range [][]site.Target{{secondTarget, testTarget}, {secondTarget}} {
				m.View[0].Requests = newRequester("a", targets...).Requests
				m.openPlans()
			}
		}
		for count := 0; count < 2 && len(listOperations[site.ComparePlans](decision)) > 0; count++ {
			m.HandleResult(m.now, site.Result{ID: decision.Actions[0].ID, Shared: shared})
			decision = m.openPlans()
		}

		credits := listOperations[site.Credit](decision)
		require.NotEmpty(t, credits, "changesDuringComparison: %t", changesDuringComparison)
		for _, credit := range credits {
			require.Equal(t, expected, decodePlan(credit.Plan), "changesDuringComparison: %t", changesDuringComparison)
		}
	}
}
