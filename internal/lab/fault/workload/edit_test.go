package workload

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissingBytesCountEachNewExtentOnce(t *testing.T) {
	t.Parallel()
	held, added := extent{seed: 1, size: 1000}, extent{seed: 2, size: 30}
	base := image{"old": {extents: []extent{held}}}
	target := image{"renamed": {extents: []extent{added, held}}, "copy.gz": {extents: []extent{added}, isGzip: true}}
	require.Equal(t, added.size, target.countBytesMissingFrom(base))
}

func TestEditsLeaveThePreviousBuildUnchanged(t *testing.T) {
	t.Parallel()
	random, base := NewRandom(1, "site"), image{}
	base.editFiles(random)
	expected, target := hashFiles(base.generateFiles(nil)), maps.Clone(base)
	target.editFiles(random)
	require.Equal(t, expected, hashFiles(base.generateFiles(nil)))
	require.NotContains(t, target, renamedFileNames[0])
	require.InEpsilon(t, 49*extentSize+2*gzipExtentSize, target.countBytesMissingFrom(base), 0.1)
}
