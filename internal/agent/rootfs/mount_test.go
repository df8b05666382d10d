package rootfs_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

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
	testenv.UnmountWhenIdle(t, f.Unmount, mountPoint)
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

func TestImageWithOversizedXattrStarts(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage()
	image.AddFile(manifest.Entry{Path: "file", Mode: 0o755, Xattrs: buildXattrs("security.capability", netRawCapability, "user.large", strings.Repeat("v", 65536))}, "content")
	f := newFixture(t, image)
	for _, directory := range []string{f.mountImage(t, rootfs.MountOptions{}), f.exportImage(t)} {
		require.Equal(t, "content", readText(t, directory, "file"))
		size, err := unix.Getxattr(filepath.Join(directory, "file"), "security.capability", nil)
		require.NoError(t, err)
		require.Equal(t, len(netRawCapability), size)
	}
}

func TestDefaultACLOfHostIsNotInherited(t *testing.T) {
	t.Parallel()
	image, hostDirectory := storetest.NewImage("file", "directory/file"), t.TempDir()
	require.NoError(t, unix.Setxattr(hostDirectory, "system.posix_acl_default", []byte(namedUserACL), 0))
	f, exportDirectory := newFixtureAt(t, filepath.Join(hostDirectory, "data"), image), filepath.Join(hostDirectory, "export")
	_, err := f.Export(t.Context(), reference, exportDirectory)
	require.NoError(t, err)

	for _, directory := range []string{exportDirectory, f.mountImage(t, rootfs.MountOptions{})} {
		for _, name := range []string{".", "file", "directory", "directory/file"} {
			size, err := unix.Listxattr(filepath.Join(directory, name), make([]byte, 1024))
			require.NoError(t, err)
			require.Zero(t, size, name)
		}
	}
}

func TestInstanceOfRelease1LastsAsLongAsItsPin(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	f := newFixture(t, storetest.NewImage("file"))
	instance, pinDirectory := filepath.Join(f.dataDirectory, "instances", "0-A"), filepath.Join(store.GetDirectory(f.dataDirectory), "pins")
	require.NoError(t, os.MkdirAll(instance, 0o700))
	require.NoError(t, os.MkdirAll(pinDirectory, 0o700))
	pin := flock.New(filepath.Join(pinDirectory, "0-A"))
	require.NoError(t, pin.Lock())

	f.RemoveUnusedFiles()
	require.DirExists(t, instance)
	require.NoError(t, pin.Close())
	f.waitUntilReleased(t)
}
