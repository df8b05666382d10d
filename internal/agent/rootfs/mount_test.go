package rootfs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// The sizes of these directories and symlinks cover every value around the inline limit and the block size.
func TestMountHandlesBlockBoundaries(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	image := storetest.NewImage()
	for length := 1; length <= 255; length++ {
		for index := range 15 {
			image.AddFile(manifest.Entry{Path: fmt.Sprintf("%d/%0247d", length, index)}, "")
		}
		name := fmt.Sprintf("%d/%s", length, strings.Repeat("z", length))
		image.AddEntry(manifest.Entry{Path: name, Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: strings.Repeat("t", 4096-length)})
	}
	f := newFixture(t, image)
	requireEqualTrees(t, f.exportImage(t), f.mountImage(t, rootfs.MountOptions{}))
}

func TestMountShowsXattrsLargerThanBlock(t *testing.T) {
	t.Parallel()
	expected := strings.Repeat("0123456789", 6000)
	image := storetest.NewImage("next")
	image.AddFile(manifest.Entry{Path: "file", Xattrs: buildXattrs("user.large", expected)}, "content")
	mountPoint := newFixture(t, image).mountImage(t, rootfs.MountOptions{})
	actual := make([]byte, len(expected))
	_, err := unix.Getxattr(filepath.Join(mountPoint, "file"), "user.large", actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
	require.Equal(t, "content", readText(t, mountPoint, "file"))
	require.Equal(t, "next", readText(t, mountPoint, "next"))
}

func TestImageOverlayInstructionsHaveNoEffect(t *testing.T) {
	t.Parallel()
	redirect := "/" + store.FormatObjectPath(object.ComputeDigest([]byte("other")))
	buildImage := func(xattrs ...string) *storetest.Image {
		image := storetest.NewImage("other")
		image.AddFile(manifest.Entry{Path: "file", Xattrs: buildXattrs(xattrs...)}, "right")
		image.AddFile(manifest.Entry{Path: "empty", Xattrs: buildXattrs(xattrs...)}, "")
		image.AddEntry(manifest.Entry{Path: "directory", Type: manifest.TypeDirectory, Xattrs: buildXattrs(xattrs...)})
		return image
	}
	f := newFixture(t, buildImage("trusted.overlay.redirect", redirect, "trusted.overlay.metacopy", "",
		"trusted.overlay.whiteout", "", "com.apple.provenance", "value"))
	mountPoint, expectedDirectory := f.mountImage(t, rootfs.MountOptions{}), newFixture(t, buildImage()).exportImage(t)
	requireEqualTrees(t, expectedDirectory, mountPoint)
	requireEqualTrees(t, expectedDirectory, f.exportImage(t))
}

func TestImageMayUseNameOfObjectDirectory(t *testing.T) {
	t.Parallel()
	for _, name := range []string{store.ObjectDirectoryName, store.ObjectDirectoryName + "/00/file"} {
		f := newFixture(t, storetest.NewImage(name, "other"))
		requireEqualTrees(t, f.exportImage(t), f.mountImage(t, rootfs.MountOptions{}))
	}
}

func TestMountOmitsWhiteoutDevice(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage()
	image.AddEntry(manifest.Entry{Path: "dev/whiteout", Type: manifest.TypeCharDevice})
	entries, err := os.ReadDir(filepath.Join(newFixture(t, image).mountImage(t, rootfs.MountOptions{}), "dev"))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestWritesDoNotReachStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, storetest.NewImage("file"))
	mountPoint := f.mountImage(t, rootfs.MountOptions{})
	renamedPath := filepath.Join(mountPoint, "renamed")
	require.NoError(t, os.Rename(filepath.Join(mountPoint, "file"), renamedPath))
	require.NoError(t, os.Truncate(renamedPath, 2))
	require.Equal(t, "fi", readText(t, renamedPath))
	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, store.ObjectDirectoryName), 0o700))
	require.NoDirExists(t, filepath.Join(mountPoint, store.ObjectDirectoryName, "00"))

	readOnlyPath := filepath.Join(f.mountImage(t, rootfs.MountOptions{IsReadOnly: true}), "file")
	require.Equal(t, "file", readText(t, readOnlyPath))
	require.ErrorIs(t, os.Truncate(readOnlyPath, 0), unix.EROFS)
}

func TestImageIsPinnedUntilLastMountIsGone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, storetest.NewImage("first"))
	mountPoint, bindMountPoint := f.mountImage(t, rootfs.MountOptions{}), t.TempDir()
	require.NoError(t, unix.Mount(mountPoint, bindMountPoint, "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(bindMountPoint, unix.MNT_DETACH) })
	require.NoError(t, f.Unmount(mountPoint))
	require.NoFileExists(t, filepath.Join(mountPoint, "first"))
	f.replaceImage(t)
	require.Equal(t, "first", readText(t, bindMountPoint, "first"))

	require.NoError(t, unix.Unmount(bindMountPoint, unix.MNT_DETACH))
	// Removing a mount point detaches the copies in mount namespaces that other tests created meanwhile.
	require.NoError(t, os.Remove(mountPoint))
	require.NoError(t, os.Remove(bindMountPoint))
	f.waitUntilReleased(t)
	f.replaceImage(t)
	require.NoFileExists(t, f.store.GetObjectPath(object.ComputeDigest([]byte("first"))))
}

func TestMountRefusesCorruptImageAndNonEmptyDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, storetest.NewImage("file"))
	_, err := f.Mount(t.Context(), reference, f.mountImage(t, rootfs.MountOptions{}), rootfs.MountOptions{})
	require.ErrorContains(t, err, "is not empty")

	storetest.CorruptObject(t, f.store, object.ComputeDigest([]byte("file")), true)
	_, err = f.Mount(t.Context(), reference, t.TempDir(), rootfs.MountOptions{})
	require.ErrorIs(t, err, store.ErrIncomplete)
}

func TestUnmountRefusesOtherMounts(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	f, directory := newFixture(t, storetest.NewImage("file")), t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	require.ErrorContains(t, f.Unmount(directory), "no image is mounted")
	require.ErrorIs(t, f.Unmount(filepath.Join(directory, "absent")), fs.ErrNotExist)
}

func TestMountOnNearlyFullDiskIsWritableOrNamesTheCause(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	f, mountPoint := newFixture(t, storetest.NewImage("file")), t.TempDir()
	instances := filepath.Join(f.dataDirectory, "instances")
	require.NoError(t, os.Mkdir(instances, 0o700))
	for inodeCount := 1; inodeCount < 100; inodeCount++ {
		require.NoError(t, unix.Mount("tmpfs", instances, "tmpfs", 0, "nr_inodes="+strconv.Itoa(inodeCount)))
		_, err := f.Mount(t.Context(), reference, mountPoint, rootfs.MountOptions{})
		require.NoError(t, unix.Unmount(instances, unix.MNT_DETACH))
		if err == nil {
			break
		}
		require.ErrorContains(t, err, "space")
	}
	accessErr := unix.Access(mountPoint, unix.W_OK)
	require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
	require.NoError(t, accessErr)
}
