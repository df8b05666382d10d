package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestLargestDeltasOfAShortPlanStartFirst(t *testing.T) {
	t.Parallel()
	var bundles []bundle.Spec
	for _, sizeMiB := range []int64{8, 16, 17, 30, 19} {
		file := object.Info{Digest: object.Digest{1}, Size: sizeMiB << 20}
		bundles = append(bundles, bundle.Spec{Items: []bundle.Item{bundle.NewItem(file, file)}, WorkSize: file.Size})
	}
	require.Equal(t, []int{4, 5, 3, 1, 2}, orderParts(bundles, 12))
	require.Equal(t, []int{4, 5, 1, 2, 3}, orderParts(bundles, 6))
	require.Equal(t, []int{1, 2, 3, 4, 5}, orderParts(bundles, 1))
}

func TestEncoderBudgetFollowsTheNode(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		coreCount                   int
		memoryLimit, expectedBudget int64
	}{{2, 64 << 30, encoderMemory}, {32, 0, encoderMemory}, {32, 3 << 30, encoderMemory}, {8, 6 << 30, 2 << 30}, {32, 64 << 30, 8 << 30}} {
		require.Equal(t, test.expectedBudget, newBundleScheduler(test.coreCount, test.memoryLimit).memoryBudget, "%+v", test)
	}
}
