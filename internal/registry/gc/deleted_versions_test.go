package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordOfADeletedVersionEndsWithItsManifest(t *testing.T) {
	f := newFixture(t, 1)
	f.deleteImage(f.pushImage(f.newImage(1)))

	for _, expectedCount := range []int{1, 0} {
		f.collectGarbage()
		records, _, err := f.Nodes[0].Metadata.Versions.DeletedVersions().List(t.Context(), "")
		require.NoError(t, err)
		require.Len(t, records, expectedCount)
	}
}
