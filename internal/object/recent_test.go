package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func TestRecentSetEvictsOnlyUnusedDigests(t *testing.T) {
	set, frequent := object.RecentSet{Capacity: 4}, object.Digest{1: 1}
	require.True(t, set.Add(frequent))
	for index := range byte(100) {
		require.True(t, set.Add(object.Digest{index}))
		require.False(t, set.Add(frequent))
	}
	require.True(t, set.Contains(object.Digest{98}))
	require.False(t, set.Contains(object.Digest{90}))
	require.False(t, set.Contains(object.Digest{100}))
}
