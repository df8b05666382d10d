package store_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/agent/store/storetest"
	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
)

// openSealedStore returns a store with one image and without a watcher.
func openSealedStore(t *testing.T) *store.Store {
	testenv.RequireRoot(t)
	testenv.AllowImmutableFiles(t)
	dataDirectory := t.TempDir()
	s := openStore(t, dataDirectory)
	storetest.NewImage("base", "first").MakeReady(t, s, reference, 1)
	defer s.Watch()()
	require.NoError(t, s.SealObjects(t.Context()))
	return openStore(t, dataDirectory)
}

func pinReference(t *testing.T, s *store.Store) error {
	pinned, err := s.PinImage(t.Context(), reference)
	if err != nil {
		return err
	}
	return pinned.Close()
}

// It is not parallel: a child that another test forks would delay the IN_CLOSE_WRITE of a new object, which ends the seal.
func TestSealOutlastsUpdatesCollectionsAndItsWatcher(t *testing.T) {
	s := openSealedStore(t)
	for index, content := range []string{"second", "third"} {
		stopWatch := s.Watch()
		require.False(t, s.NeedsSealing())
		storetest.NewImage("base", content).MakeReady(t, s, reference, uint64(index+2))
		_, err := s.Collect(t.Context(), store.CollectOptions{EvictsAll: true})
		require.NoError(t, err)
		stopWatch()
		require.True(t, s.IsSealed())
		require.NoError(t, pinReference(t, s))
	}

	require.Empty(t, selectStored(t, s, "first"))
	for _, content := range []string{"base", "third"} {
		path := s.GetObjectPath(computeDigest(content))
		require.ErrorIs(t, os.WriteFile(path, nil, 0), unix.EPERM)
		require.ErrorIs(t, os.Remove(path), unix.EPERM)
	}
	require.NoError(t, s.RemoveAll())
	require.NoDirExists(t, s.LayerDirectory())
}

func TestSealedStoreRefusesImageWithLostObject(t *testing.T) {
	t.Parallel()
	for name, loseObject := range map[string]func(path string) error{
		"removal": os.Remove,
		"replacement": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, []byte("other"), 0o444))
		},
		"renamed shard": func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".old") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := openSealedStore(t)
			path := s.GetObjectPath(computeDigest("base"))
			require.NoError(t, immutable.ClearFlag(path))
			require.NoError(t, loseObject(path))
			require.ErrorIs(t, pinReference(t, s), store.ErrIncomplete)

			defer s.Watch()()
			require.NoError(t, s.SealObjects(t.Context()))
			require.ErrorIs(t, pinReference(t, s), store.ErrIncomplete)

			storetest.NewImage("base", "first").MakeReady(t, s, reference, 1)
			require.NoError(t, s.SealObjects(t.Context()))
			require.True(t, s.IsSealed())
			require.NoError(t, pinReference(t, s))
		})
	}
}

func TestWatcherDoesNotSealTheDeletionOfAnotherProcess(t *testing.T) {
	t.Parallel()
	s := openSealedStore(t)
	defer s.Watch()()
	require.NoError(t, immutable.RemoveAll(s.GetObjectPath(computeDigest("base"))))
	storetest.NewImage("unrelated").MakeReady(t, s, "other:stable", 1)
	require.ErrorIs(t, pinReference(t, s), store.ErrIncomplete)
}

func TestSealedStoreRefusesImageWithRewrittenObject(t *testing.T) {
	t.Parallel()
	for _, keepsModTime := range []bool{false, true} {
		s := openSealedStore(t)
		require.NoError(t, pinReference(t, s))
		storetest.CorruptObject(t, s, computeDigest("base"), keepsModTime)
		require.ErrorIs(t, pinReference(t, s), store.ErrIncomplete)
	}
}

func TestCorruptImmutableObjectIsQuarantined(t *testing.T) {
	t.Parallel()
	s := openSealedStore(t)
	storetest.CorruptObject(t, s, computeDigest("base"), true)
	_, err := immutable.SetFlag(s.GetObjectPath(computeDigest("base")))
	require.NoError(t, err)

	report, err := s.Verify(t.Context())
	require.NoError(t, err)
	require.Len(t, report.Quarantined, 1)
	require.NoFileExists(t, s.GetObjectPath(computeDigest("base")))
	require.ErrorIs(t, pinReference(t, s), store.ErrIncomplete)
}

func TestStoreWithHardlinksIsNotSealed(t *testing.T) {
	t.Parallel()
	s := openSealedStore(t)
	clone, err := s.Clone(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer clone.Watch()()
	require.ErrorIs(t, clone.SealObjects(t.Context()), store.ErrUnsealable)

	storetest.CorruptObject(t, s, computeDigest("base"), true)
	require.ErrorIs(t, pinReference(t, clone), store.ErrIncomplete)
	require.ErrorIs(t, pinReference(t, s), store.ErrIncomplete)
}

func TestRootLeavesTheStoreOfAnotherUserCollectable(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	const userID = 12345
	dataDirectory, wisp := t.TempDir(), filepath.Join(t.TempDir(), "wisp")
	s := openStore(t, dataDirectory)
	addBuilds(t, s, "immutable")
	testenv.RunCommand(t, exec.CommandContext(t.Context(), "cp", testenv.BuildWisp(t), wisp))
	testenv.RunCommand(t, exec.CommandContext(t.Context(), "chown", "-R", fmt.Sprint(userID), filepath.Dir(dataDirectory)))
	_, err := immutable.SetFlag(s.GetObjectPath(computeDigest("immutable")))
	require.NoError(t, err)

	defer s.Watch()()
	addBuilds(t, s, "older", "previous", "current")
	_, err = newBatch(t, s).Reserve(t.Context(), []object.Digest{{}})
	require.NoError(t, err)
	prune := exec.CommandContext(t.Context(), wisp, "prune", "--data-dir", dataDirectory)
	prune.Env, prune.SysProcAttr = []string{}, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID}}
	output, _ := prune.CombinedOutput()
	require.Empty(t, selectStored(t, s, "older"), "%s", output)
	require.Contains(t, string(output), "cannot delete 1 immutable")
}
