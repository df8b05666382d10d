package backup_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

func TestSnapshotOfEmptiedClusterHidesNoOther(t *testing.T) {
	t.Parallel()
	f, otherDirectory := newObjectFixture(t, t.TempDir()), t.TempDir()
	time.Sleep(time.Second) // The first starts of the two clusters need different times.
	f.replaceCluster()
	_, err := f.directory.CreateSnapshot(t.Context(), f.NewClient(f.AdminToken))
	require.ErrorContains(t, err, "started with empty disks")

	// Release 2 added such a snapshot.
	empty, err := backup.OpenDirectory(otherDirectory).CreateObjectSnapshot(t.Context(), f.NewClient(f.AdminToken))
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(filepath.Join(f.directory.String(), "metadata"), os.DirFS(filepath.Join(otherDirectory, "metadata"))))
	indexPath, index := filepath.Join(f.directory.String(), "wisp-backup.json"), map[string]any{}
	require.NoError(t, durable.ReadJSON(indexPath, &index))
	delete(index, "checksum")
	empty.Number = 3
	index["snapshots"] = append(index["snapshots"].([]any), empty.Snapshot)
	require.NoError(t, durable.WriteJSON(indexPath, index, 0o600))

	_, err = f.directory.Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{})
	require.ErrorContains(t, err, "does not continue that of snapshot 2")
	f.restoreSnapshot(2)
	f.createSnapshot()
	_, err = f.directory.Verify(t.Context(), 0)
	require.NoError(t, err)
}

func TestRebuiltIndexHasIncompleteSnapshotsInOrder(t *testing.T) {
	t.Parallel()
	for _, isRelease1 := range []bool{false, true} {
		f := newObjectFixture(t, t.TempDir())
		snapshots, err := f.directory.ListSnapshots(t.Context())
		require.NoError(t, err)
		metadataPath := f.getObjectPath(snapshots[1].Metadata)
		if isRelease1 {
			f.convertToRelease1()
		} else {
			require.NoError(t, os.Remove(metadataPath))
			metadataPath = filepath.Join(f.directory.String(), "metadata", snapshots[1].Metadata.Hex())
		}
		require.NoError(t, os.Chtimes(metadataPath, time.Time{}, time.Unix(1, 0)))
		require.NoError(t, os.Remove(f.getObjectPath(object.ComputeDigest(generateFile(1)))))
		f.deleteIndex()

		report, err := f.directory.Verify(t.Context(), 0)
		if isRelease1 {
			require.ErrorContains(t, err, "snapshot 2 has no copy")
			report, err = f.directory.Verify(t.Context(), 2)
		}
		require.NoError(t, err)
		require.Equal(t, 2, report.Number)
		require.Equal(t, []object.Digest{f.images[1].Version}, listVersions(report.Versions))
	}
}

func TestRestoreRefusesOutdatedKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.announceKeyChange()
	f.createSnapshot()
	f.replaceCluster()

	for _, number := range []int{0, 1} {
		_, err := f.directory.Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{Number: number})
		require.ErrorContains(t, err, "has 0 of the backup's 1 key changes")
	}
	_, err := f.directory.Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{AcceptsOutdatedKeys: true})
	require.NoError(t, err)
}

func TestRebuiltIndexHasSnapshotWithEitherCopyOfItsMetadata(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	expected, err := f.directory.ListSnapshots(t.Context())
	require.NoError(t, err)
	f.deleteIndex()

	movedPath := filepath.Join(t.TempDir(), "moved")
	for _, snapshot := range expected {
		for _, path := range []string{f.getObjectPath(snapshot.Metadata), filepath.Join(f.directory.String(), "metadata", snapshot.Metadata.Hex())} {
			require.NoError(t, os.Rename(path, movedPath))
			actual, err := f.directory.ListSnapshots(t.Context())
			require.NoError(t, err)
			require.Len(t, actual, len(expected))
			require.Equal(t, snapshot.Metadata, actual[snapshot.Number-1].Metadata)
			require.NoError(t, os.Rename(movedPath, path))
		}
	}
}

func TestRebuiltIndexDoesNotTrustAnUnreferencedObject(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	f.announceKeyChange()
	f.createSnapshot()
	snapshots, err := f.directory.ListSnapshots(t.Context())
	require.NoError(t, err)
	// An interrupted run leaves the same state if an image has a file with this content.
	copyPath := filepath.Join(f.directory.String(), "metadata", snapshots[len(snapshots)-1].Metadata.Hex())
	require.NoError(t, os.Remove(copyPath))
	f.deleteIndex()
	f.replaceCluster()

	_, err = f.directory.Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{AcceptsOutdatedKeys: true})
	require.ErrorContains(t, err, "may be a file of an image")
	_, err = f.directory.Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{Number: len(snapshots) - 1})
	require.NoError(t, err, "the key change of the unverified snapshot must not count")
	_, err = f.directory.Verify(t.Context(), 0)
	require.ErrorContains(t, err, "may be a file of an image", "the restore has written the index")
	_, err = f.directory.Verify(t.Context(), len(snapshots))
	require.NoError(t, err)

	f.createSnapshot()
	require.NoFileExists(t, copyPath)
	_, err = f.directory.Verify(t.Context(), 0)
	require.NoError(t, err)
}

func (f *fixture) deleteIndex() {
	for _, name := range []string{"wisp-backup.json", "wisp-backup.copy.json"} {
		require.NoError(f.t, os.RemoveAll(filepath.Join(f.directory.String(), name)))
	}
}

// announceKeyChange makes the registry announce a key change that the node's own files lack.
func (f *fixture) announceKeyChange() {
	table := kv.NewTable[protocol.TrustChain](f.Nodes[0].Metadata.KV, "trust")
	_, err := table.Update(f.t.Context(), "chain", func(protocol.TrustChain) protocol.TrustChain { return make(protocol.TrustChain, 1) })
	require.NoError(f.t, err)
	testenv.WaitUntil(f.t, func() bool { return len(f.Nodes[0].Metadata.Trust.GetTrustUpdate("").Chain) == 1 })
}

func TestRebuiltIndexTrustsNoObjectWithoutAnyMetadataCopy(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	token := f.CreateToken(protocol.ScopePush, "")
	older := f.createSnapshot()
	f.revokeToken(token)
	f.createSnapshot()
	// An interrupted first run leaves the same state if an image has files with this content.
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory.String(), "metadata")))
	f.deleteIndex()
	f.replaceCluster()

	_, err := f.directory.Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{})
	require.ErrorContains(t, err, "may be a file of an image")
	f.restoreSnapshot(older.Number)
	require.ErrorContains(t, f.setTag(token), "is revoked")
}

func TestUnverifiedSnapshotGainsASecondCopyAndStaysUnverified(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	f.convertToRelease1()
	f.deleteIndex()
	f.createSnapshot()
	snapshots, err := f.directory.ListSnapshots(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.Remove(f.getObjectPath(snapshots[0].Metadata)))

	for range 2 { // The second iteration rebuilds the index.
		report, err := f.directory.Verify(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, snapshots[0].Metadata, report.Metadata)
		require.True(t, report.IsEmpty())
		require.True(t, report.IsUnverified)
		f.deleteIndex()
	}
}

func TestPackBackupRefusesAnEmptiedCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	time.Sleep(time.Second) // The first starts of the two clusters need different times.
	f.replaceCluster()
	_, err := f.directory.CreateSnapshot(t.Context(), f.NewClient(f.AdminToken))
	require.ErrorContains(t, err, "started with empty disks")
}
