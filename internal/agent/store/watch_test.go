package store_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

func openWatchedStore(t *testing.T, dataDirectory string) *store.Store {
	s := openStore(t, dataDirectory)
	t.Cleanup(func() { require.NoError(t, s.UnsealObjects()) })
	t.Cleanup(s.Watch())
	sealIfPossible(t, s)
	return s
}

func sealIfPossible(t *testing.T, s *store.Store) {
	if err := s.SealObjects(t.Context()); !errors.Is(err, store.ErrUnsealable) {
		require.NoError(t, err)
	}
}

func newLargeImage(name string) *storetest.Image {
	image := storetest.NewImage("base", "z-"+name)
	image.AddSourceFiles(0, 1500)
	return image
}

func TestWatchedStoreDetectsEveryChangeToAnObject(t *testing.T) {
	t.Parallel()
	digest := computeDigest("base")
	for name, damageObject := range map[string]func(*testing.T, *store.Store){
		"write restoring mtime": func(t *testing.T, s *store.Store) { storetest.CorruptObject(t, s, digest, true) },
		"write":                 func(t *testing.T, s *store.Store) { storetest.CorruptObject(t, s, digest, false) },
		"removal":               func(t *testing.T, s *store.Store) { require.NoError(t, os.Remove(s.GetObjectPath(digest))) },
		"replacement": func(t *testing.T, s *store.Store) {
			require.NoError(t, os.WriteFile(s.LayerDirectory()+".other", []byte("other"), 0o444))
			require.NoError(t, os.Rename(s.LayerDirectory()+".other", s.GetObjectPath(digest)))
		},
		"renamed shard": func(t *testing.T, s *store.Store) {
			require.NoError(t, os.Rename(filepath.Dir(s.GetObjectPath(digest)), s.LayerDirectory()+".shard"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dataDirectory := t.TempDir()
			s := openWatchedStore(t, dataDirectory)
			newLargeImage("first").MakeReady(t, s, reference, 1)
			batch := newBatch(t, s)
			next := newLargeImage("second").PutObjects(t, batch, reference, 2)
			require.NoError(t, batch.Commit(t.Context()))
			require.False(t, s.NeedsSealing(), "the store's own changes keep the watch valid")

			require.NoError(t, s.UnsealObjects()) // This is the state of a store without root.
			damageObject(t, s)
			require.True(t, s.NeedsSealing())
			_, err := openStore(t, dataDirectory).PinImage(t.Context(), reference)
			require.ErrorIs(t, err, store.ErrIncomplete)
			require.ErrorIs(t, s.SetReady(t.Context(), next), store.ErrIncomplete)
			sealIfPossible(t, s)
			_, err = openStore(t, dataDirectory).PinImage(t.Context(), reference)
			require.ErrorIs(t, err, store.ErrIncomplete)
		})
	}
}

// countOpens returns how many objects and object directories are opened during action.
func countOpens(t *testing.T, s *store.Store, action func()) int {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	for shard := range 256 {
		_, err := unix.InotifyAddWatch(descriptor, filepath.Dir(s.GetObjectPath(object.Digest{byte(shard)})), unix.IN_OPEN)
		require.NoError(t, err)
	}

	action()
	events, count := make([]byte, 1<<20), 0
	size, _ := unix.Read(descriptor, events) // It fails if there is no event.
	for offset := 0; offset < size; count++ {
		offset += unix.SizeofInotifyEvent + int(events[offset+unix.SizeofInotifyEvent-4])
	}
	return count
}

func TestWatchedStoreLooksUpOnlyChangedObjects(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	s := openWatchedStore(t, dataDirectory)
	newLargeImage("first").MakeReady(t, s, reference, 1)
	batch := newBatch(t, s)
	next := newLargeImage("second").PutObjects(t, batch, reference, 2)
	require.NoError(t, batch.Commit(t.Context()))

	require.Less(t, countOpens(t, s, func() {
		require.NoError(t, s.SetReady(t.Context(), next))
		_, err := s.CollectIfDue(t.Context(), 0)
		require.NoError(t, err)
	}), 200)
	require.False(t, getInventory(t, s).HasUnreferencedContent)
}

func TestDeferredCollectionsKeepTheLimits(t *testing.T) {
	t.Parallel()
	s := openWatchedStore(t, t.TempDir())
	collectionCount := 0
	for index := range 120 {
		addBuilds(t, s, fmt.Sprint(index))
		result, err := s.CollectIfDue(t.Context(), 0)
		require.NoError(t, err)
		if result.ObjectCount > 0 {
			collectionCount++
		}
		require.Len(t, getInventory(t, s).Manifests, min(index+1, 18))
	}
	require.Equal(t, 3, collectionCount)
	require.Empty(t, selectStored(t, s, "0", "50"))

	require.NoError(t, s.SetLimits(store.Limits{BudgetBytes: new(int64(0))}))
	addBuilds(t, s, "last")
	_, err := s.CollectIfDue(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []string{"119"}, selectStored(t, s, "118", "119"))
}

func TestCollectionIsDeferredOnlyWhileTheBudgetHolds(t *testing.T) {
	t.Parallel()
	const budgetBytes, fileSize = 1 << 20, 100 << 10
	s := openWatchedStore(t, t.TempDir())
	require.NoError(t, s.SetLimits(store.Limits{BudgetBytes: new(int64(budgetBytes))}))

	var contents []string
	for index := range 16 {
		image := storetest.NewImage()
		contents = append(contents, string(testenv.GenerateContent(index, fileSize)))
		image.AddFile(manifest.Entry{Path: "file"}, contents[index])
		image.MakeReady(t, s, reference, 1)
		openCount := countOpens(t, s, func() {
			_, err := s.CollectIfDue(t.Context(), 0)
			require.NoError(t, err)
		})

		require.False(t, index > 0 && index < 5 && openCount > 0, "update %d has run a collection", index)
		require.LessOrEqual(t, len(selectStored(t, s, contents...)), 2+budgetBytes/fileSize)
	}
}
