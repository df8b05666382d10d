package rootfs_test

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
)

func TestWriteChangesEveryHardlink(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"writable", "full"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			image, filesystem := buildBusyboxImage(t, `{}`), testenv.CreateLoopFilesystem(t, "32M")
			for _, path := range []string{"a", "b", "directory/c"} {
				image.AddFile(manifest.Entry{Path: path, Mode: 0o644, HardlinkGroup: "inode"}, "old")
			}
			image.AddFile(manifest.Entry{Path: "copy", Mode: 0o644}, "old")
			f := newFixtureAt(t, filesystem.MountPoint, image)
			if disk == "full" {
				filesystem.FillSpace()
			}
			require.Equal(t, "newold", f.getRunOutput(t, "--", "sh", "-c", "printf new > /a && cat /b /copy"))

			for script, expected := range map[string]string{
				"true":                              "old 644 3",
				"printf new >> a":                   "oldnew 644 3",
				"chmod 600 a":                       "old 600 3",
				"chmod 600 a && printf new >> b":    "oldnew 600 3",
				"mv a directory/d && rm b":          "old 644 2",
				"ln a d && rm a && printf new >> d": "oldnew 644 3",
			} {
				mountPoint := f.mountImage(t, rootfs.MountOptions{})
				// The remount drops the cached lookups.
				command := exec.CommandContext(t.Context(), "sh", "-c", script+` && mount -o remount --options-mode ignore "$PWD" && echo $(cat directory/c) $(stat -c "%a %h" directory/c)`)
				command.Dir = mountPoint
				output, err := command.CombinedOutput()
				require.NoError(t, err, string(output))
				require.Equal(t, expected+"\n", string(output), script)
				f.removeMount(t, mountPoint)
			}
			f.waitUntilReleased(t)
		})
	}
}

const largeXattrSize = 8000

// getLargeXattrSize returns the size that a mount on ext4 with the given feature shows for an xattr of largeXattrSize bytes.
func getLargeXattrSize(t *testing.T, feature string) (int, error) {
	image := storetest.NewImage()
	image.AddFile(manifest.Entry{Path: "file", Mode: 0o644, Xattrs: buildXattrs("user.large", strings.Repeat("x", largeXattrSize))}, "content")
	mountPoint := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "32M", "-O", feature).MountPoint, image).mountImage(t, rootfs.MountOptions{})
	require.Equal(t, "content", readText(t, mountPoint, "file"))
	require.NoError(t, unix.Chmod(filepath.Join(mountPoint, "file"), 0o600))
	return unix.Getxattr(filepath.Join(mountPoint, "file"), "user.large", nil)
}

func TestMountOnExt4WithXattrInodesHasALargeXattr(t *testing.T) {
	t.Parallel()
	size, err := getLargeXattrSize(t, "ea_inode")
	require.NoError(t, err)
	require.Equal(t, largeXattrSize, size)
}

func TestReadOnlyMountOnExt4HasLargeXattrs(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	memoryDirectory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", memoryDirectory, "tmpfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(memoryDirectory, unix.MNT_DETACH)) })
	if unix.Setxattr(memoryDirectory, "user.probe", nil, 0) != nil {
		t.Skip("tmpfs has no user xattrs before Linux 6.6")
	}

	image, xattrs := buildBusyboxImage(t, `{}`), buildXattrs("user.large", strings.Repeat("x", largeXattrSize), "user.small", "value")
	for _, path := range []string{"directory", store.ObjectDirectoryName} {
		image.AddEntry(manifest.Entry{Path: path, Type: manifest.TypeDirectory, Mode: 0o751, Xattrs: xattrs})
		image.AddFile(manifest.Entry{Path: path + "/plain", Mode: 0o644}, "plain")
	}
	for _, path := range []string{"a/b/link", "z/link"} {
		image.AddFile(manifest.Entry{Path: path, Mode: 0o640, UID: 5, Xattrs: xattrs, HardlinkGroup: "inode"}, "linked")
	}
	uniqueName := rand.Text()
	image.AddFile(manifest.Entry{Path: uniqueName, Mode: 0o644, Xattrs: xattrs}, "")
	f := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "32M", "-O", "^ea_inode").MountPoint, image)
	_, err := f.Export(t.Context(), reference, memoryDirectory+"/export")
	require.NoError(t, err)
	requireEqualTrees(t, memoryDirectory+"/export", f.mountImage(t, rootfs.MountOptions{IsReadOnly: true}))

	container := f.startScript(t, waitScript, "--read-only")
	paths, err := filepath.Glob("/proc/[0-9]*/root/" + uniqueName) // busybox cannot read an xattr.
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	size, err := unix.Getxattr(paths[0], "user.large", nil)
	_, _ = container.Process.Kill(), container.Wait()
	require.NoError(t, err)
	require.Equal(t, largeXattrSize, size)

	lowerDirectory := f.mountImage(t, rootfs.MountOptions{IsReadOnly: true, IsLowerLayer: true})
	_, err = unix.Getxattr(lowerDirectory+"/z/link", "user.large", nil)
	require.ErrorIs(t, err, unix.ENODATA, "an overlay on this disk could not copy the file up")
}

func TestEveryStartNamesAnOmittedXattr(t *testing.T) {
	t.Parallel()
	image := buildBusyboxImage(t, `{}`)
	image.AddFile(manifest.Entry{Path: "a", Mode: 0o644, Xattrs: buildXattrs("user.small", "value")}, "")
	image.AddFile(manifest.Entry{Path: "file", Mode: 0o644, Xattrs: buildXattrs("user.large", strings.Repeat("x", largeXattrSize))}, "")
	for feature, isOmitted := range map[string]bool{"^ea_inode": true, "ea_inode": false} {
		f := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "32M", "-O", feature).MountPoint, image)
		for range 2 { // The second start reuses the layers.
			output, err := f.newRunCommand(t, "--", "echo").CombinedOutput()
			require.NoError(t, err, string(output))
			require.Equal(t, isOmitted, strings.Contains(string(output), "first_path=file first_name=user.large min_count=1"), "%s: %s", feature, output)
		}
	}
}

func TestKnownIssueWriteSeparatesAHardlinkBeforeLinux511(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	image, mountPoint := storetest.NewImage(), t.TempDir()
	for _, path := range []string{"a", "b"} {
		image.AddFile(manifest.Entry{Path: path, Mode: 0o644, HardlinkGroup: "inode"}, "old")
	}
	f := newFixture(t, image)
	// setarch makes the kernel report an old version.
	testenv.RunCommand(t, exec.CommandContext(t.Context(), "setarch", "--uname-2.6", testenv.BuildWisp(t), "mount", "--data-dir", f.dataDirectory, reference, mountPoint))
	defer func() { testenv.UnmountWhenIdle(t, f.Unmount, mountPoint) }()

	require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "a"), []byte("new"), 0))
	actual := readText(t, mountPoint, "b")
	testenv.ExpectFailure(t, actual == "new", "content of the other link:", actual)
}
