package rootfs_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

// requireStubImageMount fails if the stubs below mountPoint are in a tmpfs, whose files take no block.
func requireStubImageMount(t *testing.T, mountPoint, directory string) {
	var stat unix.Stat_t
	require.NoError(t, unix.Lstat(filepath.Join(mountPoint, directory), &stat))
	require.NotZero(t, stat.Blocks)
}

// The kernel's ext4, which the export uses, is the reference for the encoder.
func TestStubImageHasTheAttributesThatTheKernelWouldStore(t *testing.T) {
	t.Parallel()
	const baseACL = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x04\x00\x05\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	for _, largestSize := range []int{59, 60, 800, 1023, 1024, 3600} { // These select both block sizes.
		image := storetest.NewImage()
		image.AddEntry(manifest.Entry{Path: "a/link", Type: manifest.TypeSymlink, Mode: 0o777, LinkTarget: strings.Repeat("t", largestSize)})
		image.AddFile(manifest.Entry{Path: "a/large", Xattrs: buildXattrs("user.v", strings.Repeat("v", largestSize))}, "content")
		for index, xattrs := range [][]manifest.Xattr{
			buildXattrs("security.other", "1", "trusted.a", "", "trusted.overlaz.longer-name", "22", "user.aa", "333", "user.b", "4444"),
			buildXattrs("security.capability", "\x01\x00\x00\x03"+netRawCapability[4:]+"\xe8\x03\x00\x00"),
			buildXattrs("security.capability", "\x01\x00\x00\x01"+netRawCapability[4:12]),
			buildXattrs("system.posix_acl_access", namedUserACL, "system.posix_acl_default", baseACL),
			buildXattrs("system.posix_acl_access", baseACL, "system.posix_acl_default", baseACL[:4]),
			buildXattrs("system.posix_acl_access", namedUserACL[:28]+namedUserACL[36:]),
		} {
			image.AddFile(manifest.Entry{Path: fmt.Sprint("a/file", index), Mode: 0o421, Xattrs: xattrs}, "content")
			image.AddEntry(manifest.Entry{Path: fmt.Sprint("a/directory", index), Type: manifest.TypeDirectory, Mode: 0o714, Xattrs: xattrs})
		}
		for index, seconds := range []int64{-1 << 40, -1<<31 + 1, -1, 1<<31 - 1, 1 << 31, 1 << 32, 3 << 32, 1 << 40} {
			image.AddFile(manifest.Entry{Path: fmt.Sprint("a/time", index), ModTime: time.Unix(seconds, 999_999_999)}, "")
		}

		f := newFixture(t, image)
		expectedDirectory := filepath.Join(testenv.CreateLoopFilesystem(t, "16M", "-b", "4096", "-I", "256").MountPoint, "export")
		_, err := f.Export(t.Context(), reference, expectedDirectory)
		require.NoError(t, err)
		mountPoint := f.mountImage(t, rootfs.MountOptions{IsReadOnly: true})
		requireStubImageMount(t, mountPoint, "a")
		requireEqualTrees(t, expectedDirectory, mountPoint)
	}
}

func TestEveryNameOfAnIndexedDirectoryIsFound(t *testing.T) {
	t.Parallel()
	formatName := func(index int) string { return fmt.Sprint(strings.Repeat("\xe4", index%40), index) }
	image, entryCounts := storetest.NewImage(), []int{100, 1000, 12_000} // They need no index, one level and two levels.
	for _, entryCount := range entryCounts {
		for index := range entryCount {
			image.AddEntry(manifest.Entry{Path: fmt.Sprint(entryCount, "/", formatName(index)), Type: manifest.TypeFIFO, UID: uint32(index)})
		}
	}
	mountPoint := newFixture(t, image).mountImage(t, rootfs.MountOptions{IsReadOnly: true})

	for _, entryCount := range entryCounts {
		requireStubImageMount(t, mountPoint, fmt.Sprint(entryCount))
		directory := filepath.Join(mountPoint, fmt.Sprint(entryCount))
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, entryCount)
		for index := range entryCount {
			var stat unix.Stat_t
			require.NoError(t, unix.Lstat(filepath.Join(directory, formatName(index)), &stat))
			require.EqualValues(t, index, stat.Uid)
		}
		require.NoFileExists(t, filepath.Join(directory, "absent"))
	}
}

func TestHostWithoutLoopDevicesMountsTheExactTree(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage("file", "directory/file")
	image.AddFile(manifest.Entry{Path: "ping", Mode: 0o755, Xattrs: buildXattrs("security.capability", netRawCapability)}, "content")
	f := newFixtureAt(t, t.TempDir(), image)
	root, _ := f.mountInPrivateNamespace(t, noLoopDeviceScript+"true", f.dataDirectory)
	requireEqualTrees(t, f.exportImage(t), root)
}

func TestOverlayAboveAMountHasOneDeviceAndDistinctInodes(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), buildVersion("base/file"))
	f.removeMount(t, f.mountImage(t, rootfs.MountOptions{}))
	buildVersion("base/file", "thin/file").MakeReady(t, f.store, reference, 2)
	lower, mountPoint := f.mountImage(t, rootfs.MountOptions{IsReadOnly: true, IsLowerLayer: true}), t.TempDir()
	require.NoError(t, unix.Mount("overlay", mountPoint, "overlay", 0, fmt.Sprintf("xino=on,lowerdir=%s,upperdir=%s,workdir=%s", lower, t.TempDir(), t.TempDir())))
	defer unix.Unmount(mountPoint, unix.MNT_DETACH) //nolint:errcheck // The test has its result by then.

	devices, inodes, pathCount := map[uint64]bool{}, map[uint64]bool{}, 0
	require.NoError(t, filepath.WalkDir(mountPoint, func(path string, _ os.DirEntry, err error) error {
		var stat unix.Stat_t
		require.NoError(t, unix.Lstat(path, &stat))
		devices[stat.Dev], inodes[stat.Ino], pathCount = true, true, pathCount+1
		return err
	}))
	require.Len(t, devices, 1)
	require.Len(t, inodes, pathCount)
}

func TestLayersOfRelease3StayWhileTheirImageIsRequired(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	f, formerMountPoint := newFixtureAt(t, t.TempDir(), storetest.NewImage("first")), t.TempDir()
	testenv.RunCommand(t, exec.CommandContext(t.Context(), testenv.BuildRelease3(t), "mount", "--data-dir", f.dataDirectory, reference, formerMountPoint))
	mountPoint := f.mountImage(t, rootfs.MountOptions{})
	require.Len(t, f.listTreePaths(t, "*/stubs.ext4"), 2)
	f.replaceImage(t)
	require.Equal(t, "first", readText(t, formerMountPoint, "first"))
	require.Equal(t, "first", readText(t, mountPoint, "first"))

	f.removeMount(t, formerMountPoint)
	f.removeMount(t, mountPoint)
	testenv.WaitUntil(t, func() bool {
		f.RemoveUnusedFiles()
		return len(f.listTreePaths(t, "*")) == 0
	})
}
