package store_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func runProgram(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(testenv.RequireProgram(t, name), arguments...).CombinedOutput()
	require.NoError(t, err, "%s %s: %s", name, strings.Join(arguments, " "), output)
}

func mountDisk(t *testing.T, diskPath string) string {
	mountPoint := t.TempDir()
	// Without periodic commits, the disk changes only when the store syncs.
	runProgram(t, "mount", "-o", "loop,commit=3600,noauto_da_alloc,noinit_itable", diskPath, mountPoint)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return mountPoint
}

// openAfterPowerLoss opens a copy of a mounted disk, which lacks the writes that were not synced, and
// requires every object in it to be intact.
func openAfterPowerLoss(t *testing.T, diskPath string) *store.Store {
	copyPath := filepath.Join(t.TempDir(), "disk")
	runProgram(t, "cp", "--sparse=always", diskPath, copyPath)
	recovered, err := store.OpenExisting(mountDisk(t, copyPath))
	require.NoError(t, err)
	report, err := recovered.Verify(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Quarantined)
	require.Empty(t, report.Damaged)
	return recovered
}

func createDisk(t *testing.T) string {
	testenv.RequireRoot(t)
	diskPath := filepath.Join(t.TempDir(), "disk")
	runProgram(t, "mkfs.ext4", "-q", diskPath, "32M")
	return diskPath
}

func TestPowerLossKeepsStateThatWasRead(t *testing.T) {
	t.Parallel()
	diskPath := createDisk(t)
	dataDirectory := mountDisk(t, diskPath)
	s, directory := openStore(t, dataDirectory), store.GetDirectory(dataDirectory)

	// These are the steps of a writer that crashes before its directory sync.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "state.unsynced"), nil, 0o600))
	file, err := os.CreateTemp(directory, "")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString(`{"format_version": 1, "tags": {"robot:stable": {"sequence": 7}}, "pointers": {}}`)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, os.Rename(file.Name(), filepath.Join(directory, "state.json")))

	expected, err := s.ListTags()
	require.NoError(t, err)
	require.EqualValues(t, 7, expected[reference].Sequence)
	actual, err := openAfterPowerLoss(t, diskPath).ListTags()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestPowerLossLeavesOldOrNewImage(t *testing.T) {
	t.Parallel()
	diskPath := createDisk(t)
	s := openStore(t, mountDisk(t, diskPath))
	oldImage := storetest.NewImage("base", "old").MakeReady(t, s, reference, 1)

	batch := newBatch(t, s)
	newImage := storetest.NewImage("base", "new").PutObjects(t, batch, reference, 2)
	require.Equal(t, []store.Image{oldImage}, listImages(t, openAfterPowerLoss(t, diskPath)))

	require.NoError(t, batch.Commit(t.Context()))
	require.Equal(t, []store.Image{oldImage}, listImages(t, openAfterPowerLoss(t, diskPath)))

	// This sync also commits the renames to the journal, whether or not the objects' content is on disk.
	record, err := s.RecordTag(reference, store.TagRecord{Sequence: 3})
	require.NoError(t, err)
	recovered := openAfterPowerLoss(t, diskPath)
	require.Equal(t, []store.Image{oldImage}, listImages(t, recovered))
	tags, err := recovered.ListTags()
	require.NoError(t, err)
	require.Equal(t, record, tags[reference])

	require.NoError(t, s.SetReady(t.Context(), newImage))
	recovered = openAfterPowerLoss(t, diskPath)
	require.Equal(t, []store.Image{newImage}, listImages(t, recovered))
	requireStartable(t, recovered, reference)
}
