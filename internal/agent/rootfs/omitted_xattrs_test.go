package rootfs_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

const expectedOmission = `the filesystem of mounts omits the xattr "user.large" of "directory/file"`

// buildXattrImage returns builds that share a base.
func buildXattrImage(version string, xattrSize int) *storetest.Image {
	image := storetest.NewImage()
	image.AddSourceFiles(0, 40)
	image.AddFile(manifest.Entry{Path: "version", Mode: 0o644}, version)
	image.AddFile(manifest.Entry{Path: "directory/file", Mode: 0o644, Xattrs: buildXattrs("user.large", strings.Repeat("x", xattrSize))}, "")
	return image
}

func (f *fixture) describeOmissions(t *testing.T) string {
	references, err := f.store.ListReferences()
	require.NoError(t, err)
	return f.store.DescribeXattrOmissions(references[reference].Pointer)
}

func (f *fixture) removeFiles(t *testing.T, pattern string) {
	paths, err := filepath.Glob(filepath.Join(f.dataDirectory, pattern))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
}

func TestPreparedImageHasARecordOnlyWhileItsLayersOmitAnXattr(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][]int{
		"in the base":       {largeXattrSize, largeXattrSize, 1, largeXattrSize},
		"in the thin layer": {1, largeXattrSize, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "32M", "-O", "^ea_inode").MountPoint, storetest.NewImage("other"))
			for index, size := range sizes {
				expected := map[int]string{largeXattrSize: expectedOmission}[size]
				image := buildXattrImage(strings.Repeat("v", index+1), size).MakeReady(t, f.store, reference, uint64(index+2))
				require.NoError(t, f.PrepareImage(t.Context(), image, func() error { return nil }))
				require.Equal(t, expected, f.describeOmissions(t), "build %d", index)

				f.removeFiles(t, "store/omitted-xattr.*") // Release 3 does not write that file.
				require.NoError(t, f.PrepareImage(t.Context(), image, func() error { return nil }))
				require.Equal(t, expected, f.describeOmissions(t), "build %d with existing layers", index)
			}
		})
	}
}

func TestMountRecordsAnOmissionUntilTheImageIsCollected(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "32M", "-O", "^ea_inode").MountPoint, buildXattrImage("first", largeXattrSize))
	for _, isReadOnly := range []bool{false, true} {
		f.removeMount(t, f.mountImage(t, rootfs.MountOptions{IsReadOnly: isReadOnly}))
		require.Equal(t, expectedOmission, f.describeOmissions(t))
	}
	f.waitUntilReleased(t)

	storetest.NewImage("second").MakeReady(t, f.store, reference, 2)
	image := storetest.NewImage("third").MakeReady(t, f.store, reference, 3) // The previous image is never collected.
	_, err := f.store.Collect(t.Context(), store.CollectOptions{})
	require.NoError(t, err)
	require.NoError(t, f.PrepareImage(t.Context(), image, func() error { return nil }))
	paths, err := filepath.Glob(filepath.Join(f.dataDirectory, "store/omitted-xattr.*"))
	require.NoError(t, err)
	require.Empty(t, paths)
}
