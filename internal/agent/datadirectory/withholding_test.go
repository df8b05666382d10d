package datadirectory_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// mountAsVolume returns a mount of f.Path that, as a container's volume, receives no later mount.
func (f *fixture) mountAsVolume() string {
	path := f.t.TempDir()
	require.NoError(f.t, unix.Mount(f.Path, path, "", unix.MS_BIND, ""))
	f.t.Cleanup(func() { require.NoError(f.t, unix.Unmount(path, unix.MNT_DETACH)) })
	require.NoError(f.t, unix.Mount("", path, "", unix.MS_PRIVATE, ""))
	return path
}

func TestCorruptFilesAreWithheldOnAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	const content = "the map of the first floor"
	filesystem := testenv.CreateLoopFilesystem(t, "8M")
	f := newFixture(t, filesystem.MountPoint+"/maps")
	f.publishMap(content)
	containerPath := f.mountAsVolume()
	testenv.CorruptFiles(t, filepath.Join(f.Path, "current/floor/map"))
	filesystem.MakeReadOnly()

	requireWithheld := func() {
		t.Helper()
		f.RequestVerification()
		require.Error(t, f.Maintain(t.Context(), f.store, time.Now()))
		require.Contains(t, f.ListFailures(t.Context())[f.Reference.String()], "the damaged files are no longer published")
		_, err := os.ReadFile(filepath.Join(f.Path, "current/floor/map"))
		require.ErrorIs(t, err, unix.ENOTDIR)
		_, err = os.ReadFile(filepath.Join(containerPath, "current/floor/map"))
		require.ErrorIs(t, err, unix.EPERM)
	}
	requireWithheld()
	requireWithheld()
	f.restartAtSite(f.Path, "depot")
	requireWithheld()

	require.NoError(t, unix.Mount("", filesystem.MountPoint, "", unix.MS_REMOUNT, ""))
	f.RequestVerification()
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now()))
	require.NoError(t, f.Maintain(t.Context(), f.store, time.Now().Add(time.Hour)))
	require.Empty(t, f.ListFailures(t.Context()))
	require.Len(t, f.listTrees(), 1)
	f.requireMap(content)
	actual, err := os.ReadFile(filepath.Join(containerPath, "current/floor/map"))
	require.NoError(t, err)
	require.Equal(t, content, string(actual))
}

// It is not parallel, because a process that another test forks could briefly inherit a file of the disk.
func TestDiskWithAMaskedSymlinkNeedsARecursiveUnmount(t *testing.T) {
	filesystem := testenv.CreateLoopFilesystem(t, "8M")
	f := newFixture(t, filesystem.MountPoint+"/maps")
	f.publishMap("the map of the first floor")
	testenv.CorruptFiles(t, filepath.Join(f.Path, "current/floor/map"))
	filesystem.MakeReadOnly()
	f.RequestVerification()
	require.Error(t, f.Maintain(t.Context(), f.store, time.Now()))

	require.ErrorIs(t, unix.Unmount(filesystem.MountPoint, 0), unix.EBUSY)
	output, err := exec.Command("umount", "--recursive", filesystem.MountPoint).CombinedOutput()
	require.NoError(t, err, string(output))
	require.NoError(t, unix.Mount("tmpfs", filesystem.MountPoint, "tmpfs", 0, "")) // The cleanup requires a mount.
}
