package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const updateLockFile = "update.lock"

// ErrUpdatesLocked reports that an application holds the update lock.
var ErrUpdatesLocked = errors.New("an application holds the update lock")

// LockUpdates takes the application's side of the update lock, which lasts until the file is closed in all
// processes. It waits for a running activation hook.
func (s *Store) LockUpdates() (*os.File, error) { return s.openUpdateLock(unix.LOCK_SH) }

func (s *Store) openUpdateLock(operation int) (*os.File, error) {
	if err := s.ensureFile(updateLockFile); err != nil {
		return nil, err
	}
	return lockPath(s.getPath(updateLockFile), operation)
}

// RunUnlessLocked calls action while no application can take the update lock, or returns ErrUpdatesLocked.
func (s *Store) RunUnlessLocked(action func() error) error {
	lock, err := s.openUpdateLock(unix.LOCK_EX | unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrUpdatesLocked
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	// A child process holds a copy of the descriptor between fork and exec, so closing alone may not unlock.
	return errors.Join(action(), unix.Flock(int(lock.Fd()), unix.LOCK_UN))
}
