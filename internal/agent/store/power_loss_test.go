package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
)

// openAfterPowerLoss opens a copy of a mounted disk, which lacks the writes that were not synced, and
// requires every object in it to be intact.
func openAfterPowerLoss(t *testing.T, mounted *disk.Disk) *store.Store {
	mountPoint := filepath.Join(t.TempDir(), "disk")
	copied, err := mounted.CopySyncedWrites(mountPoint)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, copied.Close()) })
	recovered, err := store.OpenExisting(mountPoint)
	require.NoError(t, err)
	report, err := recovered.Verify(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Quarantined)
	require.Empty(t, report.Damaged)
	return recovered
}

func createDisk(t *testing.T) (mounted *disk.Disk, mountPoint string) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "mkfs.ext4")
	mountPoint = filepath.Join(t.TempDir(), "disk")
	mounted, err := disk.Create(mountPoint)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, mounted.Close()) })
	return mounted, mountPoint
}

func TestPowerLossKeepsStateThatWasRead(t *testing.T) {
	t.Parallel()
	mounted, dataDirectory := createDisk(t)
	s := openStore(t, dataDirectory)

	// A writer has overwritten one file and crashes before its sync.
	content, err := durable.EncodeJSON(map[string]any{
		"format_version": 2, "generation": 2, "tags": map[string]store.TagRecord{reference: {Sequence: 7}}, "pointers": struct{}{},
	})
	require.NoError(t, err)
	file, err := os.OpenFile(getStorePath(dataDirectory, "state-copy.json"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = fmt.Fprintf(file, "%-4096s", content)
	require.NoError(t, err)

	expected, err := s.ListTags()
	require.NoError(t, err)
	require.EqualValues(t, 7, expected[reference].Sequence)
	actual, err := openAfterPowerLoss(t, mounted).ListTags()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestPowerLossLeavesOldOrNewImage(t *testing.T) {
	t.Parallel()
	for name, newFileCount := range map[string]int{"one file": 1, "many files": 600} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkUpdateUnderPowerLoss(t, newFileCount)
		})
	}
}

func checkUpdateUnderPowerLoss(t *testing.T, newFileCount int) {
	names := []string{"base"}
	for index := range newFileCount {
		names = append(names, fmt.Sprint("new", index))
	}
	mounted, dataDirectory := createDisk(t)
	s := openStore(t, dataDirectory)
	oldImage := storetest.NewImage("base", "old").MakeReady(t, s, reference, 1)

	batch := newBatch(t, s)
	newImage := storetest.NewImage(names...).PutObjects(t, batch, reference, 2)
	require.Equal(t, []store.Image{oldImage}, listImages(t, openAfterPowerLoss(t, mounted)))

	require.NoError(t, batch.Commit(t.Context()))
	require.Equal(t, []store.Image{oldImage}, listImages(t, openAfterPowerLoss(t, mounted)))

	record, err := s.RecordTag(reference, store.TagRecord{Sequence: 3})
	require.NoError(t, err)
	recovered := openAfterPowerLoss(t, mounted)
	require.Equal(t, []store.Image{oldImage}, listImages(t, recovered))
	tags, err := recovered.ListTags()
	require.NoError(t, err)
	require.Equal(t, record, tags[reference])

	require.NoError(t, s.SetReady(t.Context(), newImage))
	recovered = openAfterPowerLoss(t, mounted)
	require.Equal(t, []store.Image{newImage}, listImages(t, recovered))
	requireStartable(t, recovered, reference)
}

// The batch of an empty store is not paced, so only its own syncs write its files.
func TestPowerLossLeavesNoOrWholeFirstImage(t *testing.T) {
	t.Parallel()
	for name, fileCount := range map[string]int{"fsync": 1, "syncfs": 600} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var names []string
			for index := range fileCount {
				names = append(names, fmt.Sprint("file", index))
			}
			mounted, dataDirectory := createDisk(t)
			s := openStore(t, dataDirectory)
			batch := newBatch(t, s)
			image := storetest.NewImage(names...).PutObjects(t, batch, reference, 1)
			require.NoError(t, batch.Commit(t.Context()))
			require.Empty(t, listImages(t, openAfterPowerLoss(t, mounted)))

			require.NoError(t, s.SetReady(t.Context(), image))
			requireStartable(t, openAfterPowerLoss(t, mounted), reference)
		})
	}
}
