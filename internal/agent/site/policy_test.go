package site_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestShouldCancelUpdate(t *testing.T) {
	t.Parallel()
	view := site.View{newRequester("a", testTarget), {Name: "b"}}
	require.True(t, view.ShouldCancelUpdate(testTarget.Manifest, otherTarget.Manifest), "the update has not started")
	view[1].Plans = []site.Plan{{ID: testPlan.getID(), Manifest: testTarget.Manifest}}
	require.False(t, view.ShouldCancelUpdate(testTarget.Manifest, otherTarget.Manifest), "the update has started")
	view[1].Manifests = []object.Digest{otherTarget.Manifest}
	require.True(t, view.ShouldCancelUpdate(testTarget.Manifest, otherTarget.Manifest), "the tag was rolled back")
}

func TestListBasesReportsUndescribedContent(t *testing.T) {
	t.Parallel()
	view := site.View{{Name: "a"}}
	for index := range protocol.MaxPlanBases + 1 {
		_, isExhaustive := view.ListBases("app")
		require.True(t, isExhaustive)
		view[0].Manifests = append(view[0].Manifests, object.Digest{0, byte(index)})
	}
	ready := site.Image{Status: protocol.ImageStatus{Reference: protocol.Reference{Repository: "app"}}, Manifest: view[0].Manifests[protocol.MaxPlanBases]}
	view[0].Images = []site.Image{ready}
	bases, isExhaustive := view.ListBases("app")
	require.False(t, isExhaustive)
	require.Len(t, bases, protocol.MaxPlanBases)
	require.Equal(t, ready.Manifest, bases[0])
}

func TestEvictingExcessManifestsMakesBasesExhaustive(t *testing.T) {
	t.Parallel()
	view := site.View{{Name: "amd64"}, {Name: "arm64"}}
	for index := range 36 {
		view[index%2].Manifests = append(view[index%2].Manifests, object.Digest{byte(index)})
	}
	view[0].Manifests = view[0].Manifests[view.CountExcessManifests():]
	_, isExhaustive := view.ListBases("app")
	require.True(t, isExhaustive)
	require.Zero(t, view.CountExcessManifests())
}

func TestOutageCancelsNoUpdateButARefusalDoes(t *testing.T) {
	t.Parallel()
	for outcome, isExpected := range map[site.Outcome]bool{site.RegistryFailed: false, site.RegistryRefused: true} {
		m := newTestLeader(nil, newRequester("a", testTarget))
		credit := m.supplyPlan(t, m.stepAt(0), testPlan).Actions[0]
		m.View[0].Plans = []site.Plan{{ID: testPlan.getID(), Manifest: testTarget.Manifest}}
		m.HandleResult(m.now, site.Result{ID: credit.ID, Outcome: outcome})
		require.NotEmpty(t, m.stepAt(0).StallReason)
		require.Equal(t, isExpected, m.View.ShouldCancelUpdate(testTarget.Manifest, secondTarget.Manifest))
	}
}

func TestSearchOffersEveryImageAndKeepsTheBaseThatTheRegistrySelects(t *testing.T) {
	t.Parallel()
	self := newRequester("a", testTarget)
	for index := range 12 {
		self.Manifests, self.HasUnreferencedContent = append(self.Manifests, object.Digest{9, byte(index)}), true
	}
	m, nearest := newTestLeader(nil, self), self.Manifests[11]
	decision := m.stepAt(0)
	search := listOperations[site.SearchSite](decision)[0]
	require.ElementsMatch(t, self.Manifests, append(search.ManifestBases, search.Request.Bases...))

	decision = m.finishAction(t, decision, site.Result{})
	manifestPlan := protocol.Plan{ID: object.Digest{8}, Manifest: testTarget.Manifest, Mode: protocol.PlanManifestOnly, Bases: []object.Digest{nearest}}
	m.Plans[manifestPlan.ID] = site.PlanState{Plan: manifestPlan, PartSizes: []int64{1}, Copies: map[string]site.Copy{"a": {Present: protocol.NewPartSet(0, 1)}}}
	decision = m.finishAction(t, m.finishAction(t, decision, site.Result{Plan: manifestPlan.ID}), site.Result{})
	require.Contains(t, listOperations[site.SearchSite](decision)[0].Request.Bases, nearest)
}
