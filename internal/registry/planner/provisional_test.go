package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

func TestProvisionalBundleExpiresUnlessItsPlanIsPinned(t *testing.T) {
	t.Parallel()
	planID, ordinaryKey, provisionalKey := object.Digest{1}, object.Digest{2}, object.Digest{3}
	roots := ArtifactRoots{Planner: &Service{plans: newCache(newTaskGroup(), 1, func(*storedPlan) int { return 1 })}}
	roots.Planner.plans.addValue(planID, &storedPlan{Plan: protocol.Plan{ID: planID}, bundleKeys: []object.Digest{ordinaryKey, provisionalKey}})
	records := []kv.Record[artifact]{
		{Key: "plan", Value: artifact{Plan: planID}}, {Key: ordinaryKey.Hex()}, {Key: provisionalKey.Hex(), Value: artifact{IsProvisional: true}},
	}

	unused, err := roots.selectUnusedBundles(t.Context(), records, []object.Digest{planID})
	require.NoError(t, err)
	require.Empty(t, unused)
	unused, err = roots.selectUnusedBundles(t.Context(), records, nil)
	require.NoError(t, err)
	require.Equal(t, records[2:], unused)
}
