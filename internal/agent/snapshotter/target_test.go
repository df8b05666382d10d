package snapshotter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

func TestMeasuredSizeDoesNotDependOnThePreviousImage(t *testing.T) {
	s := &Service{snapshotter: &snapshotter{}, measuredImages: map[string]measuredImage{}}
	for range 2 { // The second store lacks the previous manifest, as after a collection.
		var err error
		s.snapshotter.store, err = store.Open(t.TempDir())
		require.NoError(t, err)

		for index, content := range []string{"first", "second"} {
			image := storetest.NewImage(content).MakeReady(t, s.snapshotter.store, "app:stable", uint64(index+1))
			_, size, err := s.measureTarget(t.Context(), target{Image: image})
			require.NoError(t, err)
			require.EqualValues(t, len(content), size)
		}
	}
}
