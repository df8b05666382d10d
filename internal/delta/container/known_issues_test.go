package container

import (
	"bytes"
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

func TestKnownIssueUnusableTMPDIRLeavesAFrameCompressed(t *testing.T) {
	plain := slices.Concat(archivetest.GenerateText(1, 64<<10), archivetest.GenerateNoise(1, scratch.MaxHeapSize))
	base, target := buildZstd(t, plain), buildZstd(t, slices.Concat([]byte("edit"), plain))
	options := Options{MaxSize: 2 * len(plain), IsExtended: true, Directory: t.TempDir()}
	expansion, err := Expand(t.Context(), newInput(base), newInput(target), options)
	require.NoError(t, err)
	require.NotNil(t, expansion)

	t.Setenv("TMPDIR", filepath.Join(options.Directory, "absent"))
	expansion, err = Expand(t.Context(), newInput(base), newInput(target), options)
	testenv.ExpectFailure(t, expansion != nil || errors.Is(err, scratch.ErrTemporaryFile), "the frame is not expanded, with the error", err)
}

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
