package updater

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestRestorationOfLostBasesLimitsBytesAndRoundTrips(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lostCount  int
		baseSize   int64
		isExpected bool
	}{
		"no base":          {0, 250, false},
		"the largest base": {1, 480 << 10, true},
		"a larger base":    {1, 480<<10 + 1, false},
		"64 small bases":   {64, 250, true},
		"65 small bases":   {65, 250, false},
	} {
		bases, isLost := []object.Info{{Digest: object.Digest{1: 1}, Size: 1 << 20}}, map[object.Digest]bool{}
		for index := range test.lostCount {
			digest := object.Digest{byte(index)}
			bases, isLost[digest] = append(bases, object.Info{Digest: digest, Size: test.baseSize}), true
		}
		size, isRestorable := measureLostBases(bases, isLost)
		require.Equal(t, int64(test.lostCount)*test.baseSize, size, name)
		require.Equal(t, test.isExpected, isRestorable, name)
	}
}
