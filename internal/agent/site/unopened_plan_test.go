package site_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestPlanMayRegainAnUnlistedBaseUntilTheLeaderHasOpenedIt(t *testing.T) {
	t.Parallel()
	described := testPlan.describe()
	described.Bases = []object.Digest{otherTarget.Manifest}
	m := newTestLeader(nil, newRequester("a", testTarget))
	require.True(t, m.View.MayRegainBases(described), "before the download")

	m.Plans[described.ID] = site.PlanState{
		Plan: described, PartSizes: testPlan.listPartSizes(), Copies: map[string]site.Copy{"a": {Present: testPlan.convertContent(content{})}},
	}
	decision := m.finishAction(t, m.stepAt(0), site.Result{Plan: described.ID})
	require.Len(t, listOperations[site.OpenPlan](decision), 1)
	require.NotEmpty(t, m.View[0].Lease.Downloads)
	require.True(t, m.View.MayRegainBases(described), "while the plan is opened")

	m.HandleResult(0, site.Result{ID: decision.Actions[0].ID})
	m.stepAt(0)
	require.False(t, m.View.MayRegainBases(described), "after the opening")
	require.False(t, site.View{{Name: "a", Manifests: described.Bases}}.MayRegainBases(described), "with a listed base")
}
