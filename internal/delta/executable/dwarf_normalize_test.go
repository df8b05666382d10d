package executable

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newPointerInfo returns a named entry at offset 0, and one at offset 5 that refers to it.
func newPointerInfo(names string, nameOffset byte) *debugInfo {
	return &debugInfo{
		content: []byte{1, nameOffset, 0, 0, 0, 2, 0, 0, 0, 0}, names: []byte(names), labels: []Label{1: labelString, 6: LabelUnitOffset},
	}
}

func TestReferenceHashesTheNameThatItLeadsTo(t *testing.T) {
	t.Parallel()
	original, moved, other := newPointerInfo("int\x00", 0), newPointerInfo("new\x00int\x00", 4), newPointerInfo("new\x00int\x00", 0)
	for _, offset := range []int{1, 6} {
		expected := original.hashField(offset, 0, maxReferenceDepth)
		require.Equal(t, expected, moved.hashField(offset, 0, maxReferenceDepth))
		require.NotEqual(t, expected, other.hashField(offset, 0, maxReferenceDepth))
	}

	original.content[6] = 5
	require.Zero(t, original.hashField(6, 0, maxReferenceDepth), "a cycle leads to no name")
}
