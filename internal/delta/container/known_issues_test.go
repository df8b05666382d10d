package container

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
)

// The test is not parallel, because it counts the allocations of the process.
func TestKnownIssueNestedStreamCopiesItsWholeArchive(t *testing.T) {
	const plainSize = 5 << 20
	buildArchive := func(changelog string) []byte {
		return archivetest.BuildGzip(t, archivetest.BuildTar(t, archivetest.BuildGzip(t, slices.Concat([]byte(changelog), sharedText)), make([]byte, plainSize)))
	}
	base, target := buildArchive("first"), buildArchive("second")
	expansion, err := Expand(t.Context(), newInput(base), newInput(target), Options{MaxSize: 2 * plainSize, IsExtended: true})
	require.NoError(t, err)
	require.True(t, bytes.Contains(expansion.Target, sharedText))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	actual, err := Buffers{Directory: t.TempDir()}.Rebuild(t.Context(), expansion.Target, expansion.Record, len(target), len(expansion.Target))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, target, actual)
	allocatedBytes := after.TotalAlloc - before.TotalAlloc
	testenv.ExpectFailure(t, allocatedBytes < plainSize, "heap bytes that no decoder reserves:", allocatedBytes)
}
