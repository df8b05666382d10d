package rootfs_test

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/runtimes"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// quarantineFile corrupts the object with content, and lets a verification find that.
func (f *fixture) quarantineFile(t *testing.T, content string) {
	storetest.CorruptObject(t, f.store, object.ComputeDigest([]byte(content)), true)
	report, err := f.store.Verify(t.Context())
	require.NoError(t, err)
	require.Len(t, report.Quarantined, 1)
}

func (f *fixture) countDamagedInstances(t *testing.T) int {
	damaged, err := f.ListDamagedInstances(t.Context())
	require.NoError(t, err)
	return len(damaged)
}

func TestMountWithACorruptFileIsReportedUntilItEnds(t *testing.T) {
	t.Parallel()
	image := storetest.NewImage("file")
	f := newFixture(t, image)
	storetest.NewImage("unrelated").MakeReady(t, f.store, "other:stable", 1)
	mountPoint := f.mountImage(t, rootfs.MountOptions{})
	monitor, err := runtimes.NewInstanceMonitor(f.dataDirectory)
	require.NoError(t, err)
	requireReport := func() {
		t.Helper()
		require.ErrorContains(t, monitor.CheckInstances(t.Context()), "may read a damaged file")
		require.Contains(t, monitor.ListFailures(t.Context()), reference)
		require.Len(t, monitor.ListDamagedInstances(t.Context()), 1)
		statuses, err := f.store.ListReferences()
		require.NoError(t, err)
		require.EqualValues(t, 1, statuses[reference].Number, "only the supervisor restarts the steps")
	}

	f.quarantineFile(t, "unrelated")
	require.NoError(t, monitor.CheckInstances(t.Context()))
	f.quarantineFile(t, "file")
	requireReport()
	image.MakeReady(t, f.store, reference, 1)
	require.Equal(t, "file", readText(t, f.mountImage(t, rootfs.MountOptions{}), "file"))
	requireReport()

	f.removeMount(t, mountPoint)
	testenv.WaitUntil(t, func() bool { return monitor.CheckInstances(t.Context()) == nil })
	require.Empty(t, monitor.ListFailures(t.Context()))
}

func TestUnprivilegedUserReportsADamagedMountOnlyUntilItEnds(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const userID = 65534
	image := storetest.NewImage("file")
	f := newFixture(t, image)
	directory := filepath.Dir(f.dataDirectory)
	require.NoError(t, exec.Command("cp", testenv.BuildWisp(t), directory).Run())
	require.NoError(t, filepath.WalkDir(filepath.Dir(directory), func(path string, _ fs.DirEntry, _ error) error {
		return os.Lchown(path, userID, userID)
	}))
	isReported := func() bool {
		command := exec.Command(filepath.Join(directory, "wisp"), "verify", "--data-dir", f.dataDirectory)
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
		output, _ := command.CombinedOutput() // The output states the result.
		return strings.Contains(string(output), "may read a damaged file")
	}

	mountPoint := f.mountImage(t, rootfs.MountOptions{})
	f.quarantineFile(t, "file")
	image.MakeReady(t, f.store, reference, 1)
	require.Equal(t, 1, f.countDamagedInstances(t))
	require.True(t, isReported())
	require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) // Unlike removeMount, it leaves the instance.
	require.NoError(t, os.Remove(mountPoint))
	testenv.WaitUntil(t, func() bool { return !isReported() })
}

func TestMountAboveADamagedLayerIsReported(t *testing.T) {
	t.Parallel()
	f := newFixtureAt(t, t.TempDir(), storetest.NewImage("file"))
	f.mountImage(t, rootfs.MountOptions{})
	require.NotZero(t, testenv.CorruptFiles(t, filepath.Join(f.dataDirectory, "trees/base-*/stubs.ext4")))
	require.NoError(t, f.VerifyLayers(t.Context()))
	require.Equal(t, 1, f.countDamagedInstances(t))
}

func TestLowerLayerIsReportedOnlyBelowAContainer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, storetest.NewImage("file"))
	link, container := filepath.Join(t.TempDir(), "current"), t.TempDir()
	require.NoError(t, os.Symlink(f.mountImage(t, rootfs.MountOptions{IsReadOnly: true, IsLowerLayer: true}), link))
	f.quarantineFile(t, "file")
	require.Zero(t, f.countDamagedInstances(t))

	require.NoError(t, unix.Mount("overlay", container, "overlay", 0, "lowerdir="+link+":"+t.TempDir()))
	defer unix.Unmount(container, unix.MNT_DETACH) //nolint:errcheck // The test has its result by then.
	require.Equal(t, 1, f.countDamagedInstances(t))
}

func TestMountThatVerifiesOnAccessIsReportedOnlyForAFileThatHasPassed(t *testing.T) {
	t.Parallel()
	const content = "the content that no lookup has verified"
	filesystem, image := testenv.CreateLoopFilesystem(t, "32M"), storetest.NewImage("opened")
	image.AddFile(manifest.Entry{Path: "unopened", Mode: 0o644}, content)
	newFixtureAt(t, filesystem.MountPoint, image)
	filesystem.MountAgainWithCorruption(content)
	f := openFixture(t, filesystem.MountPoint)
	require.Equal(t, "opened", readText(t, f.mountOnAccess(t), "opened"))

	_, err := f.store.Verify(t.Context())
	require.NoError(t, err)
	require.Zero(t, f.countDamagedInstances(t))
	f.quarantineFile(t, "opened")
	require.Equal(t, 1, f.countDamagedInstances(t))
}

// openFixture returns what a new process sees of dataDirectory.
func openFixture(t *testing.T, dataDirectory string) *fixture {
	imageStore, err := store.OpenExisting(dataDirectory)
	require.NoError(t, err)
	manager, err := rootfs.NewManager(dataDirectory)
	require.NoError(t, err)
	return &fixture{Manager: manager, dataDirectory: dataDirectory, store: imageStore}
}

func TestDamageThatTheAccessVerifierFindsMarksTheOtherMounts(t *testing.T) {
	t.Parallel()
	for _, isReadOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("read-only=", isReadOnly), func(t *testing.T) {
			const content = "the content of a file"
			filesystem := testenv.CreateLoopFilesystem(t, "64M")
			image := storetest.NewImage()
			image.AddFile(manifest.Entry{Path: "file", Mode: 0o644}, content)
			f := newFixtureAt(t, filesystem.MountPoint, image)
			if isReadOnly { // The instances and the markers are then in memory.
				filesystem.MakeReadOnly()
			}
			runningMount := f.mountImage(t, rootfs.MountOptions{})

			if isReadOnly {
				filesystem.CorruptOnDisk(content)
			} else {
				f.forgetFingerprints(t)
				f.corruptFile(t, content)
			}
			verifyingMount := f.mountOnAccess(t) // An earlier verifier could reach the intact file in the background.
			require.Error(t, (<-startRead(t, filepath.Join(verifyingMount, "file"))).err)
			damaged, err := f.ListDamagedInstances(t.Context())
			require.NoError(t, err)
			mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(runningMount))
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(damaged, func(instance store.DamagedInstance) bool {
				return strings.HasPrefix(mounts[0].Source, rootfs.DescribeInstance(instance))
			}), damaged)
		})
	}
}
