package backup_test

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/backup/backuptest"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

var stableTag = protocol.Reference{Repository: "app", Tag: "stable"}

// fixture is a one-node registry and a backup with one snapshot after each of two pushes to stableTag.
type fixture struct {
	*servertest.Cluster
	t         *testing.T
	directory backup.Backup
	images    []gctest.Image
	// hasObjectFormat selects format 1 for new snapshots.
	hasObjectFormat bool
}

func newFixture(t *testing.T, directory string) *fixture { return startFixture(t, directory, false) }

func newObjectFixture(t *testing.T, directory string) *fixture {
	return startFixture(t, directory, true)
}

func startFixture(t *testing.T, directory string, hasObjectFormat bool) *fixture {
	f := &fixture{Cluster: servertest.Start(t, 1), t: t, directory: backup.OpenDirectory(directory), hasObjectFormat: hasObjectFormat}
	for seed := range 2 {
		f.images = append(f.images, f.pushImage(seed))
		require.True(t, f.createSnapshot().IsEmpty())
	}
	return f
}

func generateFile(seed int) []byte { return testenv.GenerateContent(seed, 10_000) }

func (f *fixture) pushImage(seed int) gctest.Image {
	image, node := gctest.NewImage(f.t, []byte("{}"), generateFile(seed), []byte("shared")), f.Nodes[0]
	require.NoError(f.t, image.Push(f.t.Context(), ingest.New(node.Metadata, node.Packs), node.Packs, stableTag))
	return image
}

func (f *fixture) createSnapshot() backup.Result {
	create := f.directory.CreateSnapshot
	if f.hasObjectFormat {
		create = f.directory.CreateObjectSnapshot
	}
	result, err := create(f.t.Context(), f.NewClient(f.AdminToken))
	require.NoError(f.t, err)
	return result
}

func (f *fixture) replaceCluster() {
	f.StopNode(0)
	f.DataDirectories[0] += "-restored"
	f.StartEmpty()
}

func (f *fixture) restoreSnapshot(number int) backup.Report {
	report := f.restoreWithoutConfirmation(number)
	f.confirmRestore()
	return report
}

func (f *fixture) restoreWithoutConfirmation(number int) backup.Report {
	report, err := f.directory.Restore(f.t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{Number: number})
	require.NoError(f.t, err)
	return report
}

func (f *fixture) checkStorage() protocol.CheckReport {
	return servertest.CallRoute(f.t, f.NewClient(f.AdminToken), protocol.CheckStorage, protocol.Empty{})
}

func (f *fixture) getObjectPath(digest object.Digest) string {
	return filepath.Join(f.directory.String(), "objects", digest.Hex()[:2], digest.Hex())
}

// convertToRelease1 removes the checksum and the second copies.
func (f *fixture) convertToRelease1() {
	path := filepath.Join(f.directory.String(), "wisp-backup.json")
	var content map[string]any
	require.NoError(f.t, durable.ReadJSON(path, &content))
	delete(content, "checksum")
	encoded, err := json.MarshalIndent(content, "", "  ")
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(path, encoded, 0o600))
	for _, name := range []string{"wisp-backup.copy.json", "metadata"} {
		require.NoError(f.t, os.RemoveAll(filepath.Join(f.directory.String(), name)))
	}
}

func listVersions(damaged []protocol.DamagedVersion) (versions []object.Digest) {
	for _, version := range damaged {
		versions = append(versions, version.Reference.Digest)
	}
	return versions
}

// damageKinds return the damaged content of a file, or nil to remove it.
var damageKinds = map[string]func(content []byte) []byte{
	"bit flip": func(content []byte) []byte {
		content[len(content)/2] ^= 1
		return content
	},
	"truncation": func(content []byte) []byte { return content[:len(content)/2] },
	"removal":    func([]byte) []byte { return nil },
}

func damageFile(t *testing.T, path string, damage func([]byte) []byte) (undo func()) {
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	if damaged := damage(bytes.Clone(original)); damaged != nil {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
	}
	return func() {
		require.NoError(t, os.WriteFile(path, original, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
	}
}

func TestDamageToAnyFileCostsOnlyItsVersions(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	require.NoError(t, filepath.WalkDir(f.directory.String(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		var expected []object.Digest
		for _, image := range f.images {
			if slices.ContainsFunc(image.Digests, func(digest object.Digest) bool { return digest.Hex() == entry.Name() }) {
				expected = append(expected, image.Version)
			}
		}

		for name, damage := range damageKinds {
			undo := damageFile(t, path, damage)
			report, err := f.directory.Verify(t.Context(), 0)
			require.NoError(t, err, "%s of %s", name, path)
			require.Equal(t, 2, report.Number)
			require.ElementsMatch(t, expected, listVersions(report.Versions), "%s of %s", name, path)
			undo()
		}
		return nil
	}))
}

func TestRestoreLeavesOutDamagedUntaggedVersion(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	damageFile(t, f.getObjectPath(f.images[0].Manifest), damageKinds["bit flip"])
	f.replaceCluster()

	require.Equal(t, []object.Digest{f.images[0].Version}, listVersions(f.restoreSnapshot(0).Versions))
	report := f.checkStorage()
	require.Equal(t, 1, report.VersionCount)
	require.Empty(t, report.DamagedVersions)
}

func TestDamagedTaggedVersionIsNamedUntilItIsPushedAgain(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	damageFile(t, f.getObjectPath(object.ComputeDigest(generateFile(1))), damageKinds["removal"])
	f.replaceCluster()

	expected := []object.Digest{f.images[1].Version}
	require.Equal(t, expected, listVersions(f.restoreSnapshot(0).Versions))
	require.Equal(t, expected, listVersions(f.checkStorage().DamagedVersions))
	result := f.createSnapshot()
	require.Equal(t, 3, result.Number)
	require.Equal(t, expected, listVersions(result.Versions))

	f.pushImage(1)
	require.Empty(t, f.checkStorage().DamagedVersions)
	require.True(t, f.createSnapshot().IsEmpty())
}

func TestIndexOfRelease1IsRebuilt(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	expected, err := f.directory.ListSnapshots(t.Context())
	require.NoError(t, err)
	f.convertToRelease1()

	replaceText := func(old, replacement string) func([]byte) []byte {
		return func(content []byte) []byte { return bytes.Replace(content, []byte(old), []byte(replacement), 1) }
	}
	for _, damage := range []func([]byte) []byte{
		damageKinds["truncation"], damageKinds["removal"], replaceText("snapshots", "snapshotr"), replaceText(expected[1].Metadata.Hex()[:8], "00000000"),
	} {
		undo := damageFile(t, filepath.Join(f.directory.String(), "wisp-backup.json"), damage)
		actual, err := f.directory.ListSnapshots(t.Context())
		require.NoError(t, err)
		require.Len(t, actual, 2)
		require.Equal(t, []object.Digest{expected[0].Metadata, expected[1].Metadata}, []object.Digest{actual[0].Metadata, actual[1].Metadata})
		undo()
	}

	damageFile(t, filepath.Join(f.directory.String(), "wisp-backup.json"), damageKinds["truncation"])
	f.replaceCluster()
	_, err = f.directory.Restore(t.Context(), f.NewClientConfig(f.AdminToken), backup.RestoreOptions{})
	require.ErrorContains(t, err, "snapshot 2 has no copy")
	require.True(t, f.restoreSnapshot(2).IsEmpty())
	require.Equal(t, 2, f.checkStorage().VersionCount)
}

func TestBackupGivesRelease1SnapshotsASecondCopy(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	f.convertToRelease1()
	f.createSnapshot()

	snapshots, err := f.directory.ListSnapshots(t.Context())
	require.NoError(t, err)
	damageFile(t, f.getObjectPath(snapshots[0].Metadata), damageKinds["removal"])
	report, err := f.directory.Verify(t.Context(), 1)
	require.NoError(t, err)
	require.True(t, report.IsEmpty())
}

func TestBackupCopiesObjectsOfCondemnedPacks(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	f.pushImage(2)
	packs := f.Nodes[0].Packs
	records, err := packs.ListPacks(t.Context())
	require.NoError(t, err)
	require.NoError(t, packs.Catalog().Condemn(t.Context(), catalog.ListIDs(records)))

	require.True(t, f.createSnapshot().IsEmpty())
	require.FileExists(t, f.getObjectPath(object.ComputeDigest(generateFile(2))))
}

func TestBackupDoesNotReplaceIntactFiles(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	path := f.getObjectPath(f.createSnapshot().Metadata)
	expected, err := os.Stat(path)
	require.NoError(t, err)

	f.createSnapshot()
	actual, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, os.SameFile(expected, actual))
}

// A failed writeback leaves the same state: clean, correct pages in the cache, and other bytes on the disk.
func TestBackupDoesNotTrustThePageCache(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "mkfs.ext4")
	mountPoint := filepath.Join(t.TempDir(), "disk")
	backupDisk, err := disk.Create(mountPoint)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, backupDisk.Close()) })
	f := newObjectFixture(t, mountPoint)

	path := f.getObjectPath(object.ComputeDigest(generateFile(1)))
	cached, err := os.ReadFile(path)
	require.NoError(t, err)
	overwriteFirstBlock(t, path, mountPoint+".ext4")
	stillCached, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, cached, stillCached)

	report, err := f.directory.Verify(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []object.Digest{f.images[1].Version}, listVersions(report.Versions))
	require.EqualValues(t, len(generateFile(1)), f.createSnapshot().CopiedBytes)
	require.NoError(t, backupDisk.DropUnsyncedWrites())
	report, err = f.directory.Verify(t.Context(), 2)
	require.NoError(t, err)
	require.True(t, report.IsEmpty())

	f.hasObjectFormat = false
	expected := f.createSnapshot().CopiedBytes
	for _, path := range backuptest.ListPacks(t, mountPoint) {
		backuptest.ReadPack(t, path)
		overwriteFirstBlock(t, path, mountPoint+".ext4")
	}
	require.Len(t, f.verifySnapshot(0).Versions, 2)
	require.Equal(t, expected, f.createSnapshot().CopiedBytes)
	require.NoError(t, backupDisk.DropUnsyncedWrites())
	require.True(t, f.verifySnapshot(0).IsEmpty())
}

// overwriteFirstBlock changes the file at path in the image of its filesystem, below the page cache.
func overwriteFirstBlock(t *testing.T, path, imagePath string) {
	const fibmapRequest, blockSize = 1, 4096
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	block, err := unix.IoctlGetUint32(int(file.Fd()), fibmapRequest)
	require.NoError(t, err)

	image, err := os.OpenFile(imagePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer image.Close()
	_, err = image.WriteAt(make([]byte, blockSize), int64(block)*blockSize)
	require.NoError(t, err)
}

func TestRemoteDestinationIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, destination := range []string{"gs://bucket/wisp", "file:/backup", "user@nas.example:backup", "remote:bucket"} {
		_, err := backup.Open(destination)
		require.ErrorContains(t, err, "is not a local path")
	}
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}
