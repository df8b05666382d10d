package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func openWatchedStore(t *testing.T, dataDirectory string) *store.Store {
	s := openStore(t, dataDirectory)
	stop, err := s.Watch()
	require.NoError(t, err)
	t.Cleanup(stop)
	require.NoError(t, s.VerifyInodes(t.Context()))
	return s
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
			require.False(t, s.NeedsInodeVerification(), "the store's own changes keep the watch valid")

			damageObject(t, s)
			require.True(t, s.NeedsInodeVerification())
			_, err := openStore(t, dataDirectory).PinImage(t.Context(), reference)
			require.ErrorIs(t, err, store.ErrIncomplete)
			require.ErrorIs(t, s.SetReady(t.Context(), next), store.ErrIncomplete)
			require.NoError(t, s.VerifyInodes(t.Context()))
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

	testenv.WaitUntil(t, func() bool { // On a loaded machine the watcher may miss the timeout of a query.
		return countOpens(t, s, func() {
			pinned, err := openStore(t, dataDirectory).PinImage(t.Context(), reference)
			require.NoError(t, err)
			require.NoError(t, pinned.Close())
		}) == 0
	})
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
