package site_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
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
