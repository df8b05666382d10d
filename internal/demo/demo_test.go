package demo

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestSiteDownloadsEachBuildOnce(t *testing.T) {
	t.Parallel()
	results, err := Run(t.Context(), testenv.BuildWisp(t), t.Output())
	require.NoError(t, err)
	require.Len(t, results, 3)
	require.Regexp(t, "failed on 1 robot.*: planner: out of memory$", results[2].RollbackReason)
	for _, result := range results {
		require.Positive(t, result.UplinkBytes)
		require.Less(t, result.UplinkBytes, result.LayerPullBytes/RobotCount*11/10, result.Description)
	}
}
