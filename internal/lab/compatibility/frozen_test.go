package compatibility

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

// An archive that this build has generated again would open whatever the build has broken.
func TestDataOfPublishedReleasesIsUnchanged(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]string{
		"release-1": "11a72a475d2985166665722bd23c0262262320bd409a384472b3d8b1da40670d",
		"release-2": "a450d3b35708fe5e8a801476b4a279db3168fd588d3ee6d940c057a1e743b0c4",
		"release-3": "0ca25cc643873d0a396efa903f19d9763ab96a9b1718bedc23dcc418eea01caa",
		"release-4": "3fcc1b6eac692185c3b0f5da11f2a15f1c162f795bec8b31d7cba28c95479c1c",
	} {
		content, err := os.ReadFile("testdata/" + name + releaseSuffix)
		require.NoError(t, err)
		require.Equal(t, expected, object.ComputeDigest(content).Hex(), name)
	}
}
