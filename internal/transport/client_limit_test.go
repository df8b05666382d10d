package transport

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientLimitFollowsTheMemoryLimit(t *testing.T) {
	t.Parallel()
	for memoryLimit, expected := range map[int64]int64{100 << 20: minClientLimit, 4 << 30: 16_384, 16 << 30: 65_536, math.MaxInt64: defaultClientLimit} {
		require.Equal(t, expected, computeClientLimit(memoryLimit))
	}
}
