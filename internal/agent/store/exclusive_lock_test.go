package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

func TestNameMovesShareTheExclusiveLockAndExcludeApplications(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	supervisorStore, err := store.Open(directory)
	require.NoError(t, err)
	runtimeStore, err := store.Open(directory)
	require.NoError(t, err)

	application, err := supervisorStore.LockUpdates()
	require.NoError(t, err)
	defer application.Close()
	require.ErrorIs(t, runtimeStore.RunWithoutApplications(func() error { return nil }), store.ErrUpdatesLocked)
	lockAsApplication := func() error { return unix.Flock(int(application.Fd()), unix.LOCK_SH|unix.LOCK_NB) }
	require.NoError(t, unix.Flock(int(application.Fd()), unix.LOCK_UN))

	lock, err := supervisorStore.TryLockExclusive()
	require.NoError(t, err)
	require.NoError(t, runtimeStore.RunWithoutApplications(func() error {
		_, err := supervisorStore.TryLockExclusive()
		require.ErrorIs(t, err, store.ErrUpdatesLocked)
		lock.Release()
		require.ErrorIs(t, lockAsApplication(), unix.EWOULDBLOCK, "the supervisor's release has ended the lock of a move")
		return supervisorStore.RunUnlessLocked(func() error { return nil })
	}))
	require.NoError(t, lockAsApplication())
}
