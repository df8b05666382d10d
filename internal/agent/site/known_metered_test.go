package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestKnownIssueMeteredLimitIgnoresTheInputsOfAnUpdate(t *testing.T) {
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
	testenv.ExpectFailure(t, isHeld(ownCount+inputCount/2), "an update above the limit is downloaded")
}
