package link

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSitesSkipTheExcludedRange(t *testing.T) {
	t.Parallel()
	for excludedRange, expected := range map[string][]int{
		"10.1.0.0/16":    {255, 512, 513},
		"10.1.1.128/25":  {255, 256, 258},
		"192.168.0.0/16": {255, 256, 257},
	} {
		network := Network{ExcludedRange: netip.MustParsePrefix(excludedRange)}
		require.Equal(t, expected, []int{network.skipExcludedRange(255), network.skipExcludedRange(256), network.skipExcludedRange(257)}, excludedRange)
	}
}
