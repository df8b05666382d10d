package store_test

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
)

func TestDamagedImageIsNotStartedOrListedUntilRepaired(t *testing.T) {
	t.Parallel()
	digest := computeDigest("damaged")
	for name, damageObject := range map[string]func(*testing.T, *store.Store){
		"write":                 func(t *testing.T, s *store.Store) { storetest.CorruptObject(t, s, digest, false) },
		"write restoring mtime": func(t *testing.T, s *store.Store) { storetest.CorruptObject(t, s, digest, true) },
		"removal":               func(t *testing.T, s *store.Store) { require.NoError(t, os.Remove(s.GetObjectPath(digest))) },
		"truncation": func(t *testing.T, s *store.Store) {
			require.NoError(t, os.Chmod(s.GetObjectPath(digest), 0o644))
			require.NoError(t, os.Truncate(s.GetObjectPath(digest), 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openStore(t, t.TempDir())
			image := storetest.NewImage("shared", "damaged").MakeReady(t, s, reference, 1)
			intact := storetest.NewImage("shared").MakeReady(t, s, "tools:stable", 1)
			damageObject(t, s)
			_, err := s.OpenImage(t.Context(), reference)
			require.ErrorIs(t, err, store.ErrIncomplete)
			require.Equal(t, []store.Image{intact}, listImages(t, s))
			require.Equal(t, listHeldManifests(intact), getInventory(t, s).Manifests)

			batch := newBatch(t, s)
			putText(t, batch, "damaged")
			require.NoError(t, batch.Commit(t.Context()))
			damaged, err := s.CheckImages(t.Context())
			require.NoError(t, err)
			require.Empty(t, damaged)
			require.Equal(t, []store.Image{image, intact}, listImages(t, s))
		})
	}
}

func TestVerifyReportsWhatEachImageLacks(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	previous := storetest.NewImage("shared", "a").MakeReady(t, s, reference, 1)
	current := storetest.NewImage("shared", "b").MakeReady(t, s, reference, 2)
	other := storetest.NewImage("c").MakeReady(t, s, "tools:stable", 1)
	shared := object.ComputeInfo([]byte("shared"))
	storetest.CorruptObject(t, s, shared.Digest, true)
	storetest.CorruptObject(t, s, other.Manifest, true)

	report, err := s.Verify(t.Context())
	require.NoError(t, err)
	require.ElementsMatch(t, []object.Digest{shared.Digest, other.Manifest}, report.Quarantined)
	held := listHeldManifests(other, current, previous)
	require.Equal(t, []store.Damage{
		{HeldManifest: held[0], Images: []store.Image{other}, MissingPages: []object.Digest{other.Manifest}},
		{HeldManifest: held[1], Images: []store.Image{current}, MissingObjects: []object.Info{shared}},
		{HeldManifest: held[2], Images: []store.Image{}, MissingObjects: []object.Info{shared}},
	}, report.Damaged)
	require.Empty(t, listImages(t, s))
}

func TestReadingCorruptObjectFailsAndQuarantinesIt(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	storetest.NewImage("written", "silent").MakeReady(t, s, reference, 1)
	storetest.CorruptObject(t, s, computeDigest("silent"), true)
	reader, err := s.OpenObject(t.Context(), computeDigest("silent"))
	require.NoError(t, err)
	defer reader.Close()
	_, err = io.CopyN(io.Discard, reader, reader.Size())
	require.ErrorIs(t, err, object.ErrCorrupt)
	require.Empty(t, listImages(t, s))

	storetest.CorruptObject(t, s, computeDigest("written"), false)
	_, err = s.OpenObject(t.Context(), computeDigest("written"))
	require.ErrorIs(t, err, object.ErrNotFound)
	require.Empty(t, selectStored(t, s, "written", "silent"))
}

// countHashes returns how many objects a store has written or rehashed: each appends one fingerprint.
func countHashes(t *testing.T, dataDirectory string) int64 {
	info, err := os.Stat(filepath.Join(store.GetDirectory(dataDirectory), "fingerprints"))
	require.NoError(t, err)
	return info.Size() / 8
}

func requireStartable(t testing.TB, s *store.Store, name string) {
	t.Helper()
	pinned, err := s.OpenImage(t.Context(), name)
	require.NoError(t, err)
	require.NoError(t, pinned.Close())
}

func TestOnlyChangedInodesAreRehashed(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s := openStore(t, dataDirectory)
	storetest.NewImage("a", "b", "c").MakeReady(t, s, reference, 1)
	expectedCount := countHashes(t, dataDirectory) + 1
	require.NoError(t, os.Chtimes(s.GetObjectPath(computeDigest("a")), time.Time{}, time.Unix(0, 0)))
	requireStartable(t, s, reference)
	requireStartable(t, s, reference)
	require.Equal(t, expectedCount, countHashes(t, dataDirectory))
}

func TestCloneRehashesOnceAndNeverDuringUpdate(t *testing.T) {
	t.Parallel()
	source, dataDirectory := openStore(t, t.TempDir()), t.TempDir()
	image := storetest.NewImage("a", "b", "c").MakeReady(t, source, reference, 1)
	clone, err := source.Clone(t.Context(), dataDirectory)
	require.NoError(t, err)
	require.Equal(t, []store.Image{image}, listImages(t, clone))
	sourceInfo, err := os.Stat(source.GetObjectPath(image.Manifest))
	require.NoError(t, err)
	cloneInfo, err := os.Stat(clone.GetObjectPath(image.Manifest))
	require.NoError(t, err)
	require.True(t, os.SameFile(sourceInfo, cloneInfo))

	storetest.NewImage("a", "b", "c").MakeReady(t, clone, reference, 2)
	require.Zero(t, countHashes(t, dataDirectory))
	requireStartable(t, clone, reference)
	requireStartable(t, clone, reference)
	require.EqualValues(t, 3, countHashes(t, dataDirectory))

	require.Equal(t, []store.Image{image}, listImages(t, source))
	_, err = source.Clone(t.Context(), dataDirectory)
	require.ErrorIs(t, err, fs.ErrExist)
}

func TestStoreRecoversFromDeletedObjectDirectory(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s := openStore(t, dataDirectory)
	storetest.NewImage("a").MakeReady(t, s, reference, 1)
	require.NoError(t, os.RemoveAll(s.LayerDirectory()))

	s = openStore(t, dataDirectory)
	damaged, err := s.CheckImages(t.Context())
	require.NoError(t, err)
	require.Len(t, damaged, 1)
	storetest.NewImage("a").MakeReady(t, s, reference, 1)
	requireStartable(t, s, reference)
}

func TestEachDamageThatAStartFindsReachesTheAgent(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	agentStore, startStore := openStore(t, dataDirectory), openStore(t, dataDirectory)
	for index, name := range []string{"first", "second"} {
		image := storetest.NewImage(name).MakeReady(t, agentStore, reference, uint64(1+index))
		require.Equal(t, []store.Image{image}, listImages(t, agentStore))
		storetest.CorruptObject(t, agentStore, computeDigest(name), true)
		_, err := startStore.OpenImage(t.Context(), reference)
		require.ErrorIs(t, err, store.ErrIncomplete)
		require.Empty(t, listImages(t, agentStore), name)
	}
}
