package rootfs_test

import (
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
)

func (f *fixture) getRunOutput(t *testing.T, arguments ...string) string {
	t.Helper()
	command := f.newRunCommand(t, arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	return string(output)
}

// The official httpd image has this stop signal, which runc interprets itself.
func TestRunDeliversSIGWINCHAsStopSignal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{"StopSignal": "SIGWINCH"}`))
	command := f.startScript(t, `trap "exit 14" WINCH; `+waitScript, "--stop-timeout", "1m")
	require.NoError(t, command.Process.Signal(unix.SIGTERM))
	require.Error(t, command.Wait())
	require.Equal(t, 14, command.ProcessState.ExitCode())
}

func TestRunTreatsEmptyStringAsNoEntrypoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{"Entrypoint": [""], "Cmd": ["cat", "/first"]}`))
	require.Equal(t, "first", f.getRunOutput(t))
}

func TestRunMountsNestedVolumeAfterItsParent(t *testing.T) {
	t.Parallel()
	f, parentVolume, childVolume := newFixture(t, buildBusyboxImage(t, `{}`)), t.TempDir(), t.TempDir()
	f.getRunOutput(t, "--volume", childVolume+":/data/logs", "--volume", parentVolume+":/data", "--", "sh", "-c", "echo > /data/logs/file")
	require.FileExists(t, filepath.Join(childVolume, "file"))
}

func TestRunWithoutNetworkHasHostsFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, buildBusyboxImage(t, `{}`))
	hostname, err := os.Hostname()
	require.NoError(t, err)
	require.Contains(t, f.getRunOutput(t, "--user", "robot", "--", "cat", "/etc/hosts"), "127.0.0.1 localhost "+hostname+"\n")
}

// cp before coreutils 9 copies only the extents of a sparse file.
func TestSparseFileHasExtentsAfterChmod(t *testing.T) {
	t.Parallel()
	filefrag, setarch := testenv.RequireProgram(t, "filefrag"), testenv.RequireProgram(t, "setarch")
	image, expectedContent := storetest.NewImage(), "data"+strings.Repeat("\x00", 1<<20)
	image.AddFile(manifest.Entry{Path: "sparse", Mode: 0o644}, expectedContent)
	f, oldKernelMountPoint := newFixture(t, image), t.TempDir()
	mountPoints := []string{f.mountImage(t, rootfs.MountOptions{}), oldKernelMountPoint}
	output, err := exec.Command(setarch, "--uname-2.6", testenv.BuildWisp(t), "mount", reference, oldKernelMountPoint, "--data-dir", f.dataDirectory).CombinedOutput()
	require.NoError(t, err, string(output))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(oldKernelMountPoint, unix.MNT_DETACH)) })

	for _, mountPoint := range mountPoints {
		path := filepath.Join(mountPoint, "sparse")
		require.NoError(t, os.Chmod(path, 0o755))
		extents, _ := exec.Command(filefrag, "-s", path).CombinedOutput() // It fails if the filesystem has no FIEMAP.
		require.NotContains(t, string(extents), ": 0 extents")
		require.Equal(t, expectedContent, readText(t, path))
	}
	f.RemoveUnusedFiles()
	instances, err := f.store.ListInstances()
	require.NoError(t, err)
	require.Len(t, instances, len(mountPoints))
}
