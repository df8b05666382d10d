package store_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
)

func TestPullReleasesNoOtherAdoptedImageOnItsBase(t *testing.T) {
	t.Parallel()
	buildImage := func(name string) *storetest.Image {
		image := storetest.NewImage()
		image.AddFile(manifest.Entry{Path: "base"}, strings.Repeat("base", 1000))
		image.AddFile(manifest.Entry{Path: name}, strings.Repeat(name, 100))
		return image
	}
	s := openStore(t, t.TempDir())
	for _, name := range []string{"navigation", "vision"} {
		require.NoError(t, s.AdoptImage(t.Context(), listHeldManifests(buildImage(name).MakeReady(t, s, "", 0))[0]))
	}

	for _, name := range []string{"navigation", "unrelated"} {
		buildImage(name).MakeReady(t, s, name+":stable", 1)
		collectStore(t, s, store.DefaultBudgetBytes)
		require.NotEmpty(t, selectStored(t, s, strings.Repeat("vision", 100)), name)
	}
}
