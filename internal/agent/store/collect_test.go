package store_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

func collectStore(t testing.TB, s *store.Store, budgetBytes int64) store.CollectResult {
	t.Helper()
	result, err := s.Collect(t.Context(), store.CollectOptions{BudgetBytes: budgetBytes})
	require.NoError(t, err)
	return result
}

// addBuilds makes one image ready for each name, with the files "base" and that name.
func addBuilds(t *testing.T, s *store.Store, names ...string) (images []store.Image) {
	for _, name := range names {
		images = append(images, storetest.NewImage("base", name).MakeReady(t, s, reference, 1))
	}
	return images
}

func TestCollectKeepsCurrentPreviousPinnedAndReservedContent(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	images := addBuilds(t, s, "pinned", "reserved", "obsolete", "previous", "current")
	pinned, err := s.OpenImage(t.Context(), "robot@"+images[0].Version.String())
	require.NoError(t, err)
	batch := newBatch(t, s)
	next := storetest.NewImage("reserved", "downloaded").PutObjects(t, batch, reference, 2)
	require.NoError(t, batch.Commit(t.Context()))

	require.Equal(t, 2, collectStore(t, s, 0).ImageCount)
	require.Empty(t, selectStored(t, s, "obsolete"))
	require.Equal(t, listHeldManifests(images[4], images[3], images[0]), getInventory(t, s).Manifests)
	damaged, err := s.CheckImages(t.Context())
	require.NoError(t, err)
	require.Empty(t, damaged)

	require.NoError(t, s.SetReady(t.Context(), next))
	require.NoError(t, batch.Close())
	require.NoError(t, pinned.Close())
	testenv.WaitUntil(t, func() bool { // A forked child of another test shares the locks until it calls execve.
		collectStore(t, s, 0)
		return len(selectStored(t, s, "pinned")) == 0
	})
	require.Empty(t, selectStored(t, s, "pinned", "previous"))
	require.Equal(t, store.Inventory{Manifests: listHeldManifests(next, images[4])}, getInventory(t, s))
}

func TestCollectKeepsImagePinnedAfterPlanning(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	images := addBuilds(t, s, "pinned", "obsolete", "previous", "current")
	plan, err := store.PlanCollection(s, t.Context(), store.CollectOptions{})
	require.NoError(t, err)
	pinned, err := s.OpenImage(t.Context(), "robot@"+images[0].Version.String())
	require.NoError(t, err)
	defer pinned.Close()
	_, err = store.ExecuteCollection(s, t.Context(), plan)
	require.NoError(t, err)
	collectStore(t, s, 0)
	require.Equal(t, []string{"pinned"}, selectStored(t, s, "pinned", "obsolete"))
}

func TestCollectEvictsOldestImagesBeyondBudget(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	addBuilds(t, s, "0", "1", "2")
	imageBytes := collectStore(t, s, 0).FreedBytes
	require.Positive(t, imageBytes)

	addBuilds(t, s, "3", "4", "5")
	require.Zero(t, collectStore(t, s, store.DefaultBudgetBytes))
	collectStore(t, s, imageBytes*3/2)
	require.Equal(t, []string{"3", "4", "5"}, selectStored(t, s, "0", "1", "2", "3", "4", "5"))
}

func TestCollectKeepsInterruptedUpdateUntilThreeNewerImages(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	addBuilds(t, s, "1", "2", "3", "4")
	collectStore(t, s, 0)
	require.False(t, getInventory(t, s).HasUnreferencedContent)
	batch := newBatch(t, s)
	putText(t, batch, "interrupted")
	require.NoError(t, batch.Commit(t.Context()))
	require.NoError(t, batch.Close())

	for index := range 3 {
		require.True(t, getInventory(t, s).HasUnreferencedContent)
		collectStore(t, s, 0)
		require.NotEmpty(t, selectStored(t, s, "interrupted"))
		addBuilds(t, s, fmt.Sprint("newer", index))
	}
	collectStore(t, s, 0)
	require.Empty(t, selectStored(t, s, "interrupted"))
	require.False(t, getInventory(t, s).HasUnreferencedContent)
}

func TestMissingPageBlocksCollectionOnlyForCurrentImage(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	images := addBuilds(t, s, "1", "2", "3")
	require.NoError(t, os.Remove(s.GetObjectPath(images[2].Manifest)))
	_, err := s.Collect(t.Context(), store.CollectOptions{})
	require.ErrorContains(t, err, images[2].Manifest.String())
	require.Len(t, selectStored(t, s, "1", "2", "3"), 3)

	addBuilds(t, s, "4")
	require.Equal(t, 2, collectStore(t, s, 0).ImageCount)
}

func TestCollectRemovesBatchOfCrashedProcess(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s := openStore(t, dataDirectory)
	unlockedDirectory := filepath.Join(store.GetDirectory(dataDirectory), "batches", "crashed")
	require.NoError(t, os.MkdirAll(filepath.Join(unlockedDirectory, "staged"), 0o700))
	batch := newBatch(t, s)
	putText(t, batch, "staged")

	collectStore(t, s, 0)
	require.NoDirExists(t, unlockedDirectory)
	require.NoError(t, batch.Commit(t.Context()))
	require.NotEmpty(t, selectStored(t, s, "staged"))
}

func TestEnsureFreeSpaceEvictsOlderImagesAndReportsMissingBytes(t *testing.T) {
	t.Parallel()
	s := openStore(t, t.TempDir())
	addBuilds(t, s, "older", "previous", "current")
	require.NoError(t, s.EnsureFreeSpace(t.Context(), 1))
	require.NotEmpty(t, selectStored(t, s, "older"))

	err := s.EnsureFreeSpace(t.Context(), math.MaxInt64/2)
	require.ErrorIs(t, err, store.ErrInsufficientSpace)
	require.ErrorContains(t, err, "4.0 EiB required")
	require.Equal(t, []string{"previous", "current"}, selectStored(t, s, "older", "previous", "current"))
}

func TestCollectionKeepsTheFilesBelowAnUnreadablePage(t *testing.T) {
	t.Parallel()
	for role, keepImage := range map[string]func(*testing.T, *store.Store, store.Image){
		"active": func(t *testing.T, s *store.Store, _ store.Image) {
			require.NoError(t, s.ConfigureActivation(true, nil))
		},
		"fallback": func(t *testing.T, s *store.Store, _ store.Image) {
			require.NoError(t, s.ConfigureActivation(false, []string{reference}))
		},
		"retained": func(t *testing.T, s *store.Store, image store.Image) {
			require.NoError(t, s.SetRetainedVersions([]object.Digest{image.Version}))
		},
		"previous": nil,
	} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			s := openStore(t, t.TempDir())
			storetest.NewImage("shared", "older").MakeReady(t, s, reference, 1)
			damaged := storetest.NewImage("shared", "own").MakeReady(t, s, reference, 1)
			if keepImage != nil {
				keepImage(t, s, damaged)
				addBuilds(t, s, "1", "2")
			}
			addBuilds(t, s, "current")
			storetest.CorruptObject(t, s, damaged.Manifest, true)

			if _, err := s.Collect(t.Context(), store.CollectOptions{EvictsAll: true}); err != nil {
				require.ErrorContains(t, err, damaged.Version.String())
			}
			require.Len(t, selectStored(t, s, "shared", "own"), 2)
		})
	}
}
