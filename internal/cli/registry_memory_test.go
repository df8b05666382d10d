//go:build !robot

package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeMemoryLimitFollowsTheMachine(t *testing.T) {
	t.Parallel()
	for machineBytes, expected := range map[int64]int64{2000 << 20: 1800 << 20, 4 << 30: 3 << 30, 8 << 30: 4 << 30, 64 << 30: 32 << 30} {
		require.Equal(t, expected, computeNodeMemoryLimit(machineBytes))
	}
	require.Less(t, measureMachineMemory(), int64(1<<50))
}
