package dockerimport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestSelectPlan(t *testing.T) {
	t.Parallel()
	const megabyte = 1 << 20
	base := layerRecord{DiffID: object.ComputeDigest([]byte("base")), DiskBytes: 800 * megabyte}
	buildPlans := func(chainSize, thinSize, squashedSize int64) []layerPlan {
		return []layerPlan{
			{diskBytes: 800 * megabyte},
			{lowerLayers: []layerRecord{base}, diskBytes: squashedSize * megabyte},
			{lowerLayers: []layerRecord{base, {DiskBytes: chainSize * megabyte}}, diskBytes: thinSize * megabyte},
		}
	}
	for name, testCase := range map[string]struct {
		plans                   []layerPlan
		isBaseShared            bool
		freeSize                int64
		expectedLowerLayerCount int
	}{
		"chain":                             {buildPlans(50, 10, 30), false, 2000, 2},
		"squash":                            {buildPlans(95, 10, 30), false, 2000, 1},
		"rebase":                            {buildPlans(95, 10, 105), false, 1600, 0},
		"no space for a rebase":             {buildPlans(95, 10, 105), false, 1599, 2},
		"squash without space for a rebase": {buildPlans(200, 10, 105), false, 1000, 1},
		"squash that barely fits":           {buildPlans(110, 10, 105), false, 220, 1},
		"base of another reference":         {buildPlans(300, 350, 300), true, 2000, 1},
		"image without common contents":     {buildPlans(10, 790, 790), true, 2000, 0},
	} {
		plan, err := selectPlan(testCase.plans, map[object.Digest]bool{base.DiffID: testCase.isBaseShared}, spaceLimit{testCase.freeSize * megabyte, 2})
		require.NoError(t, err, name)
		require.Len(t, plan.lowerLayers, testCase.expectedLowerLayerCount, name)
	}

	_, err := selectPlan(buildPlans(50, 10, 30), nil, spaceLimit{19 * megabyte, 2})
	require.ErrorIs(t, err, store.ErrInsufficientSpace)
}
