package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSparseDatabaseIsDefragmentedOnlyAfterItHasGrown(t *testing.T) {
	require.True(t, isSparse(122<<20, 45<<20, 0))
	require.True(t, isSparse(930<<20, 200<<20, 0))
	require.False(t, isSparse(490<<20, 200<<20, 0), "the gain does not justify seconds without a commit")
	require.False(t, isSparse(60<<20, 1<<20, 0), "the file is small")
	require.False(t, isSparse(122<<20, 100<<20, 0), "the records fill it")
	require.False(t, isSparse(122<<20, 45<<20, 110<<20), "the last defragmentation freed little")
}
