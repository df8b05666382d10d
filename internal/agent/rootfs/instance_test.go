package rootfs_test

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// mountInPrivateNamespace runs script, with the data directory as $0, and then mounts from dataDirectory. It returns a
// path of the mount, and a function that ends the namespace.
func (f *fixture) mountInPrivateNamespace(t *testing.T, script, dataDirectory string) (root string, endNamespace func()) {
	mountPoint := t.TempDir()
	command := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", script+` && "$@" >&2 && echo mounted && exec sleep 600`,
		f.dataDirectory, testenv.BuildWisp(t), "mount", "--data-dir", dataDirectory, reference, mountPoint)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	endNamespace = func() { _, _ = command.Process.Kill(), command.Wait() }
	t.Cleanup(endNamespace)
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return fmt.Sprintf("/proc/%d/root%s", command.Process.Pid, mountPoint), endNamespace
}

func TestMountOnFullDiskKeepsItsImageFromOtherNamespaces(t *testing.T) {
	t.Parallel()
	otherPath := t.TempDir()
	for name, testCase := range map[string]struct{ script, dataDirectory string }{
		"same /run":  {script: "true"},
		"other /run": {script: "mount -t tmpfs tmpfs /run"},
		"other path": {script: `mount --bind "$0" ` + otherPath, dataDirectory: otherPath},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			filesystem := testenv.CreateLoopFilesystem(t, "16M")
			f := newFixtureAt(t, filesystem.MountPoint, storetest.NewImage("first"))
			fillerPath := filesystem.FillSpace()
			root, endNamespace := f.mountInPrivateNamespace(t, testCase.script, cmp.Or(testCase.dataDirectory, f.dataDirectory))
			require.NoError(t, os.Remove(fillerPath))

			f.RemoveUnusedFiles()
			f.replaceImage(t)
			require.Equal(t, "first", readText(t, root, "first"))

			if endNamespace(); name == "same /run" {
				f.waitUntilReleased(t)
				f.replaceImage(t)
				require.NoFileExists(t, f.store.GetObjectPath(object.ComputeDigest([]byte("first"))))
			}
		})
	}
}

const readOnlyDiskScript = `mount -t tmpfs tmpfs /run && mount --bind -o ro "$0" "$0"`

func TestMountOnReadOnlyDiskKeepsItsImageFromAnotherRunDirectory(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), storetest.NewImage("first"))
	root, _ := f.mountInPrivateNamespace(t, readOnlyDiskScript, f.dataDirectory)
	f.replaceImage(t)
	content, err := os.ReadFile(filepath.Join(root, "first"))

	processDirectory, mountPoint, _ := strings.Cut(root, "/root")
	testenv.RunCommand(t, exec.CommandContext(t.Context(), "nsenter", "--mount="+processDirectory+"/ns/mnt", "umount", mountPoint))
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
	f.waitUntilCollected(t, content)
}

func (f *fixture) waitUntilCollected(t *testing.T, content []byte) {
	testenv.WaitUntil(t, func() bool {
		f.replaceImage(t)
		_, err := os.Stat(f.store.GetObjectPath(object.ComputeDigest(content)))
		return err != nil
	})
}

func TestPinHoldersExitAfterTheLastProcessOfTheirNamespace(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), storetest.NewImage("first"))
	secondMount := fmt.Sprintf(` && "$1" mount --data-dir "$0" %s %s >&2`, reference, t.TempDir())
	_, endNamespace := f.mountInPrivateNamespace(t, readOnlyDiskScript+secondMount, f.dataDirectory)
	endNamespace()
	f.waitUntilCollected(t, []byte("first"))
}

func TestPinHolderInheritsNoLock(t *testing.T) {
	t.Parallel()
	f, lockPath := newFixtureAt(t, t.TempDir(), storetest.NewImage("first")), filepath.Join(t.TempDir(), "lock")
	f.mountInPrivateNamespace(t, readOnlyDiskScript+` && set -- sh -c 'exec 9> "$0" && flock 9 && exec "$@"' `+lockPath+` "$@"`, f.dataDirectory)
	require.NoError(t, exec.CommandContext(t.Context(), "flock", "--nonblock", lockPath, "true").Run(), "the lock is still held")
}

// killedPinHolderScript mounts in a PID namespace, whose end kills the pin holder.
const killedPinHolderScript = readOnlyDiskScript + ` && set -- unshare --pid --fork "$@"`

// noLoopDeviceScript leaves only the mount table to show a mount.
const noLoopDeviceScript = "mount --bind /dev/null /dev/loop-control && "

func TestMountOnReadOnlyDiskKeepsItsImageWithoutItsPinHolder(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), storetest.NewImage("first"))
	f.removeMount(t, f.mountImage(t, rootfs.MountOptions{})) // The next mount uses these layers on the disk.
	root, endNamespace := f.mountInPrivateNamespace(t, noLoopDeviceScript+killedPinHolderScript+" --allow-no-loop-device", f.dataDirectory)
	f.replaceImage(t)
	require.Equal(t, "first", readText(t, root, "first"))

	newFixtureAt(t, t.TempDir(), storetest.NewImage("first")).waitUntilCollected(t, []byte("first"))
	endNamespace()
	f.waitUntilCollected(t, []byte("first"))
}

// pruneInPIDNamespace replaces the image, and then runs script and collects without seeing other processes.
func (f *fixture) pruneInPIDNamespace(t *testing.T, script string) {
	f.replaceImage(t)
	testenv.RunCommand(t, exec.CommandContext(t.Context(), "unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script+` && exec "$@"`, "sh",
		testenv.BuildWisp(t), "prune", "--data-dir", f.dataDirectory))
}

func TestIsolatedCollectionKeepsAMountWithoutItsPinHolder(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--read-only=false", "--read-only"} {
		f := newFixtureAt(t, t.TempDir(), storetest.NewImage("first"))
		f.removeMount(t, f.mountImage(t, rootfs.MountOptions{})) // The next mount uses these layers on the disk.
		f.waitUntilReleased(t)
		root, endNamespace := f.mountInPrivateNamespace(t, killedPinHolderScript+" "+flag, f.dataDirectory)
		f.pruneInPIDNamespace(t, "true")
		require.Equal(t, "first", readText(t, root, "first"), flag)

		endNamespace()
		f.waitUntilCollected(t, []byte("first"))
	}
}

func TestMountThatACollectorCouldMissIsRefused(t *testing.T) {
	t.Parallel()
	f, mountPoint := newFixtureAt(t, t.TempDir(), storetest.NewImage("first")), t.TempDir()
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", noLoopDeviceScript+killedPinHolderScript+` && exec "$@"`,
		f.dataDirectory, testenv.BuildWisp(t), "mount", "--data-dir", f.dataDirectory, reference, mountPoint).CombinedOutput()
	require.Error(t, err, string(output))
	require.Contains(t, string(output), "--allow-no-loop-device")
}

func TestCollectorThatCannotSeeAMountKeepsItsImage(t *testing.T) {
	t.Parallel()
	const hideBootID = "mount -t tmpfs tmpfs /proc/sys"
	for name, testCase := range map[string]struct {
		isDiskFull                   bool
		mountScript, collectorScript string
	}{
		"no sysfs":                  {false, killedPinHolderScript, "mount -t tmpfs tmpfs /sys"},
		"empty /sys/block":          {false, killedPinHolderScript, "mount -t tmpfs tmpfs /sys/block"},
		"collector without boot ID": {true, "mount -t tmpfs tmpfs /run", hideBootID},
		"mount without boot ID":     {true, hideBootID + ` && mount -t tmpfs tmpfs /run && set -- unshare --pid --fork "$@"`, "true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			filesystem := testenv.CreateLoopFilesystem(t, "16M")
			f := newFixtureAt(t, filesystem.MountPoint, storetest.NewImage("first"))
			fillerPath := filepath.Join(filesystem.MountPoint, "absent")
			if testCase.isDiskFull {
				fillerPath = filesystem.FillSpace()
			}
			root, _ := f.mountInPrivateNamespace(t, testCase.mountScript, f.dataDirectory)
			require.NoError(t, os.RemoveAll(fillerPath))

			f.pruneInPIDNamespace(t, testCase.collectorScript)
			require.Equal(t, "first", readText(t, root, "first"))
		})
	}
}

func TestWipeRefusesAMountOfAnotherRunDirectory(t *testing.T) {
	t.Parallel()
	for disk, script := range map[string]string{"full": "mount -t tmpfs tmpfs /run", "read-only": killedPinHolderScript} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			filesystem := testenv.CreateLoopFilesystem(t, "16M")
			f := newFixtureAt(t, filesystem.MountPoint, storetest.NewImage("first"))
			require.NoError(t, rootfs.RemoveLayers(f.dataDirectory, f.store))
			if disk == "full" {
				filesystem.FillSpace()
			}
			f.mountInPrivateNamespace(t, script, f.dataDirectory)
			require.ErrorContains(t, rootfs.RemoveLayers(f.dataDirectory, f.store), "another /run")
		})
	}
}

func TestWriteOnReadOnlyDiskChangesEveryHardlink(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage()
	for _, path := range []string{"a", "b"} {
		image.AddFile(manifest.Entry{Path: path, Mode: 0o644, HardlinkGroup: "inode"}, "old")
	}
	f := newFixtureAt(t, testenv.CreateLoopFilesystem(t, "16M").MountPoint, image)
	root, _ := f.mountInPrivateNamespace(t, killedPinHolderScript, f.dataDirectory)
	requireEqualTrees(t, f.exportImage(t), root)
	require.NoError(t, os.WriteFile(filepath.Join(root, "a"), []byte("new"), 0))
	require.Equal(t, "new", readText(t, root, "b"))
}

func TestCopyOfAnEndedMountIsRemoved(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), storetest.NewImage("first"))
	mountPoint := f.mountImage(t, rootfs.MountOptions{})
	require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
	require.NoError(t, os.Remove(mountPoint)) // See removeMount.
	for _, option := range []string{"--preserve=xattr", "--no-preserve=xattr"} {
		for _, directory := range []string{t.TempDir(), testenv.CreateLoopFilesystem(t, "16M").MountPoint} {
			testenv.RunCommand(t, exec.CommandContext(t.Context(), "cp", "-a", option, f.dataDirectory+"/.", directory))
			newFixtureAt(t, directory, storetest.NewImage("first")).waitUntilReleased(t)
		}
	}
}

func TestStartWorksAfterFilesystemError(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "16M", "-e", "remount-ro")
	f := newFixtureAt(t, filesystem.MountPoint, buildBusyboxImage(t, `{}`))
	_ = unix.Mount("", filesystem.MountPoint, "", unix.MS_REMOUNT, "abort") // Some kernels report the abort as an error.
	require.ErrorIs(t, os.Mkdir(filepath.Join(filesystem.MountPoint, "probe"), 0o700), unix.EROFS)

	require.Equal(t, "first", f.getRunOutput(t, "--", "cat", "/first"))
	require.Equal(t, "first", readText(t, f.mountImage(t, rootfs.MountOptions{}), "first"))
}

func TestWritesThatUsedEveryInodeAreDiscarded(t *testing.T) {
	t.Parallel()
	filesystem := testenv.CreateLoopFilesystem(t, "16M", "-N", "1024")
	f := newFixtureAt(t, filesystem.MountPoint, buildBusyboxImage(t, `{}`))
	require.Contains(t, f.getRunOutput(t, "--", "sh", "-c", "exec 2>&1; i=0; while [ $i -lt 2000 ] && true > /$i; do i=$((i+1)); done"), "No space left")
	f.waitUntilReleased(t)
}
