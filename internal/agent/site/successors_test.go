package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// supplyEstimate returns a leader that downloads testPlan, after the estimate for a successor that needs all segments of that plan.
func supplyEstimate(t *testing.T, inputSize int64) (*testMachine, site.Decision) {
	t.Helper()
	m := newTestLeader(nil, newRequester("a", testTarget))
	for _, action := range m.supplyPlan(t, m.stepAt(0), testPlan).Actions {
		m.HandleResult(0, site.Result{ID: action.ID})
	}
	m.View[0].Successors = []site.Successor{{Predecessor: testTarget.Manifest, Target: secondTarget}}
	for _, action := range m.stepAt(time.Second).Actions {
		if creation, isCreation := action.Operation.(site.CreatePlan); isCreation {
			require.True(t, creation.Request.AllowsEstimate)
			sources := []protocol.InputSource{{Plan: testPlan.getID(), Segments: protocol.NewFullSegmentSet()}}
			m.HandleResult(m.now, site.Result{ID: action.ID, Estimate: &protocol.PlanEstimate{MaxSize: 1000, InputSize: inputSize, Sources: sources}})
		} else {
			m.HandleResult(m.now, site.Result{ID: action.ID})
		}
	}
	return m, m.stepAt(time.Second)
}

func TestEstimatedSuccessorGetsAPlanOnlyOnceItIsRequested(t *testing.T) {
	t.Parallel()
	m, decision := supplyEstimate(t, testPlan.describe().OutputSize)
	require.Empty(t, decision.Lease.AcceptedManifests)
	require.Empty(t, listOperations[site.CreatePlan](decision))
	require.Empty(t, listOperations[site.CreatePlan](m.stepAt(time.Minute)))

	m.View[0].Successors, m.View[0].Requests, m.View[0].Manifests = nil, []site.Request{{Target: secondTarget}}, []object.Digest{testTarget.Manifest}
	for _, action := range decision.Actions {
		m.HandleResult(m.now, site.Result{ID: action.ID})
	}
	creations := listOperations[site.CreatePlan](m.stepAt(time.Minute))
	require.Len(t, creations, 1)
	require.False(t, creations[0].Request.AllowsEstimate)
}

func TestSuccessorThatKeepsFewFilesOfEveryBundleIsAccepted(t *testing.T) {
	t.Parallel()
	_, decision := supplyEstimate(t, testPlan.describe().OutputSize/10)
	require.Equal(t, []object.Digest{secondTarget.Manifest}, decision.Lease.AcceptedManifests)
}
