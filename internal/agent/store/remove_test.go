package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
)

func TestRemovedReferenceKeepsOnlySharedAndPinnedContent(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	addBuilds(t, s, "previous", "current")
	other := storetest.NewImage("base", "pinned").MakeReady(t, s, "tool:1", 1)
	pinned, err := s.OpenImage(t.Context(), other.Reference)
	require.NoError(t, err)
	defer pinned.Close()

	require.NoError(t, s.RemoveReference(t.Context(), reference))
	require.Equal(t, []store.Image{other}, listImages(t, s))
	require.ErrorIs(t, s.RemoveReference(t.Context(), reference), store.ErrImageNotFound)
	require.NoError(t, s.RemoveReference(t.Context(), other.Reference))
	collectStore(t, s, 0)
	require.Equal(t, []string{"base", "pinned"}, selectStored(t, s, "base", "previous", "current", "pinned"))
}
