package ociimage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOmittedParentKeepsAttributesOfLowerLayer(t *testing.T) {
	t.Parallel()
	parent := newDirectory("spool")
	parent.Mode, parent.Uid = 0o1730, 8
	flattened, err := flattenStack(t, hashingSink{}, layerStack{{parent}, {newFile("spool/job", "")}})
	require.NoError(t, err)
	actual := flattened.FindEntry("spool")
	require.EqualValues(t, parent.Mode, actual.Mode)
	require.EqualValues(t, parent.Uid, actual.UID)
}
