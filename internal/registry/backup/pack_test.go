package backup_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
	"github.com/wisp-registry/wisp/internal/registry/backup/backuptest"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

func (f *fixture) verifySnapshot(number int) backup.Report {
	report, err := f.directory.Verify(f.t.Context(), number)
	require.NoError(f.t, err)
	return report
}

func (f *fixture) listVersionsWith(isLost func(object.Digest) bool) (versions []object.Digest) {
	for _, image := range f.images {
		if slices.ContainsFunc(image.Digests, isLost) {
			versions = append(versions, image.Version)
		}
	}
	return versions
}

func TestDamagedObjectInAPackCostsOnlyItsVersions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	for _, path := range backuptest.ListPacks(t, f.directory.String()) {
		_, entries := backuptest.ReadPack(t, path)
		for _, entry := range entries {
			undo := damageFile(t, path, func(content []byte) []byte {
				clear(content[entry.Offset:][:entry.StoredSize])
				return content
			})
			expected := f.listVersionsWith(func(digest object.Digest) bool { return digest == entry.Digest })
			require.ElementsMatch(t, expected, listVersions(f.verifySnapshot(0).Versions))
			undo()
		}
	}
}

func TestLossOfAnyBlobCostsOnlyItsVersionsUntilTheNextBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	packPaths := backuptest.ListPacks(t, f.directory.String())
	require.NoError(t, filepath.WalkDir(f.directory.String(), func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		var expected []object.Digest
		if slices.Contains(packPaths, path) {
			_, entries := backuptest.ReadPack(t, path)
			expected = f.listVersionsWith(func(digest object.Digest) bool {
				return slices.ContainsFunc(entries, func(entry pack.Entry) bool { return entry.Digest == digest })
			})
		}
		for _, kind := range []string{"truncation", "removal"} {
			undo := damageFile(t, path, damageKinds[kind])
			report := f.verifySnapshot(0)
			require.Equal(t, 2, report.Number)
			require.ElementsMatch(t, expected, listVersions(report.Versions), "%s of %s", kind, path)
			undo()
		}
		return nil
	}))

	firstCopies, err := filepath.Glob(filepath.Join(f.directory.String(), "snapshots", "*.1"))
	require.NoError(t, err)
	for _, path := range slices.Concat(packPaths, firstCopies) {
		damageFile(t, path, damageKinds["bit flip"])
	}
	f.deleteIndex()
	require.Equal(t, 3, f.createSnapshot().Number)
	for _, path := range firstCopies {
		require.NoError(t, os.Remove(path[:len(path)-1]+"2"))
	}
	for number := 1; number <= 3; number++ {
		require.True(t, f.verifySnapshot(number).IsEmpty())
	}
}

func TestRestoreKeepsTheIntactObjectsOfADamagedPack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	// The second version shares a file of this pack.
	backuptest.CorruptObject(t, f.directory.String(), object.ComputeDigest(generateFile(0)))
	f.replaceCluster()

	require.Equal(t, []object.Digest{f.images[0].Version}, listVersions(f.restoreSnapshot(0).Versions))
	report := f.checkStorage()
	require.Equal(t, 1, report.VersionCount)
	require.Empty(t, report.DamagedVersions)
}

func TestLargeFileNeedsEachChunk(t *testing.T) {
	t.Parallel()
	f, large := newFixture(t, t.TempDir()), testenv.GenerateContent(5, 2*pack.ChunkSize+1)
	image, node := gctest.NewImage(t, nil, large), f.Nodes[0]
	require.NoError(t, image.Push(t.Context(), ingest.New(node.Metadata, node.Packs), node.Packs, stableTag))
	f.createSnapshot()
	f.replaceCluster()
	require.True(t, f.restoreSnapshot(0).IsEmpty())
	require.Empty(t, f.checkStorage().DamagedVersions)
	require.Zero(t, f.createSnapshot().CopiedBytes)

	backuptest.CorruptObject(t, f.directory.String(), object.ComputeDigest(large[pack.ChunkSize:][:pack.ChunkSize]))
	require.Equal(t, []object.Digest{image.Version}, listVersions(f.verifySnapshot(0).Versions))
}

// Not parallel, because it changes the size of a share.
func TestEachRunVerifiesTheOldestShareAndNamesWhatTheRegistryHasLost(t *testing.T) {
	defer func(original int64) { *backup.MinVerificationBytes = original }(*backup.MinVerificationBytes)
	*backup.MinVerificationBytes = 1
	f := newFixture(t, t.TempDir())
	paths := backuptest.ListPacks(t, f.directory.String())
	require.Len(t, paths, 2)
	for _, path := range paths {
		damageFile(t, path, damageKinds["bit flip"])
	}
	for range paths {
		result := f.createSnapshot()
		require.Positive(t, result.CopiedBytes)
		require.Equal(t, result.CopiedBytes, result.VerifiedBytes)
	}
	require.True(t, f.verifySnapshot(0).IsEmpty())
	for _, path := range paths {
		damageFile(t, path, damageKinds["bit flip"])
	}
	require.False(t, f.verifySnapshot(0).IsEmpty())
	f.createSnapshot()
	require.True(t, f.verifySnapshot(0).IsEmpty())

	replicaPattern := filepath.Join(f.DataDirectories[0], "packs", "replicas", "*")
	earlier, _ := filepath.Glob(replicaPattern)
	lost := f.pushImage(2)
	all, _ := filepath.Glob(replicaPattern)
	for _, path := range slices.DeleteFunc(all, func(path string) bool { return slices.Contains(earlier, path) }) {
		damageFile(t, path, damageKinds["bit flip"])
	}
	require.Equal(t, []object.Digest{lost.Version}, listVersions(f.createSnapshot().Versions))

	// The restored registry has no damaged pack, but still lacks the file.
	f.replaceCluster()
	require.Equal(t, []object.Digest{lost.Version}, listVersions(f.restoreSnapshot(0).Versions))
	for range 2 {
		require.Equal(t, []object.Digest{lost.Version}, listVersions(f.createSnapshot().Versions))
	}
}

func TestInterruptedBackupKeepsItsPacksAndCopiesCondemnedOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	require.NoError(t, os.RemoveAll(filepath.Join(f.directory.String(), "snapshots")))
	require.Zero(t, f.createSnapshot().CopiedBytes)

	f.pushImage(2)
	packs := f.Nodes[0].Packs
	records, err := packs.ListPacks(t.Context())
	require.NoError(t, err)
	require.NoError(t, packs.Catalog().Condemn(t.Context(), catalog.ListIDs(records)))
	require.Positive(t, f.createSnapshot().CopiedBytes)
	require.True(t, f.verifySnapshot(0).IsEmpty())
}

func TestBackupOfFormat1GainsSnapshotsOfFormat2(t *testing.T) {
	t.Parallel()
	f := newObjectFixture(t, t.TempDir())
	f.hasObjectFormat = false
	f.pushImage(2)
	require.Equal(t, 3, f.createSnapshot().Number)
	var index struct {
		FormatVersion int `json:"format_version"`
	}
	require.NoError(t, durable.ReadJSON(filepath.Join(f.directory.String(), "wisp-backup.json"), &index))
	require.Equal(t, 2, index.FormatVersion)
	require.NoError(t, durable.ReadJSON(filepath.Join(f.directory.String(), "wisp-backup.format1.json"), &index))
	require.Equal(t, 1, index.FormatVersion)

	var sequences []uint64
	for _, number := range []int{2, 3} {
		f.replaceCluster()
		require.True(t, f.restoreSnapshot(number).IsEmpty())
		require.Equal(t, number, f.checkStorage().VersionCount)
		floor, err := f.Nodes[0].Metadata.Counters.GetCounterFloor(t.Context())
		require.NoError(t, err)
		sequences = append(sequences, floor)
		f.deleteIndex()
		f.createSnapshot()
	}
	require.Less(t, sequences[0], sequences[1])
}

func TestPacksAreImportedOnlyDuringARestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	importPack := func(ctx context.Context, info protocol.PackInfo, content []byte) error {
		var body bytes.Buffer
		require.NoError(t, protocol.WriteFrame(&body, info))
		body.Write(content)
		return f.NewClient(f.AdminToken).Do(ctx, protocol.ImportPack.Path, func() io.Reader { return bytes.NewReader(body.Bytes()) }, func(io.Reader) error { return nil })
	}
	require.ErrorContains(t, importPack(t.Context(), protocol.PackInfo{}, nil), "only during a restore")

	f.replaceCluster()
	f.interruptRestore()
	require.ErrorContains(t, importPack(t.Context(), protocol.PackInfo{Size: 1 << 40}, nil), "invalid pack size")
	require.ErrorContains(t, importPack(t.Context(), protocol.PackInfo{}, nil), "invalid pack")
}

func TestCachedPackIsCopiedOnlyOnceAVersionNeedsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	writer := f.Nodes[0].Packs.NewWriter()
	defer writer.Close()
	writer.IsUpdate = true
	_, err := writer.PutObject(t.Context(), bytes.NewReader(generateFile(2)))
	require.NoError(t, errors.Join(err, writer.Commit(t.Context())))
	require.Zero(t, f.createSnapshot().CopiedBytes)

	f.pushImage(2)
	result := f.createSnapshot()
	require.True(t, result.IsEmpty())
	require.InEpsilon(t, len(generateFile(2)), result.CopiedBytes, 0.1)
}

func TestKnownIssueBackupCopiesTheContentOfMergedPacksAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	collector := f.Nodes[0].Collector
	collector.Limits.UnmergedPackCount = 0
	report, err := collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	require.Positive(t, report.MergedPackCount)

	copiedBytes := f.createSnapshot().CopiedBytes
	testenv.ExpectFailure(t, copiedBytes < int64(len(generateFile(0))), "bytes copied without a push:", copiedBytes)
}
