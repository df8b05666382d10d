package container

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

// The test is not parallel, because it counts the allocations of the process.
func TestLargeNestedArchiveIsNotOnTheHeap(t *testing.T) {
	const plainSize = 12 << 20
	buildArchive := func(changelog string) []byte {
		return archivetest.BuildGzip(t, archivetest.BuildTar(t, archivetest.BuildGzip(t, slices.Concat([]byte(changelog), sharedText)), make([]byte, plainSize)))
	}
	base, target := buildArchive("first"), buildArchive("second")
	expansion, err := Expand(t.Context(), newInput(base), newInput(target), Options{MaxSize: 2 * plainSize, IsExtended: true})
	require.NoError(t, err)
	require.True(t, bytes.Contains(expansion.Target, sharedText))

	buffers := Buffers{Result: make([]byte, len(expansion.Base)), Directory: t.TempDir()}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	expandedBase, err := buffers.ExpandBase(newInput(base), expansion.Record, len(expansion.Base))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expansion.Base, expandedBase))
	actual, err := buffers.Rebuild(t.Context(), expansion.Target, expansion.Record, len(target), len(expansion.Target))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, target, actual)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(plainSize))

	expansion, err = Expand(t.Context(), newInput(base), newInput(target), Options{MaxSize: 2 * plainSize, MaxNestingSize: plainSize})
	require.NoError(t, err)
	require.False(t, bytes.Contains(expansion.Target, sharedText), "the nested stream exceeds MaxNestingSize")
	require.True(t, expansion.ExceedsMaxSize)
}
