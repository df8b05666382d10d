package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	updateLockFile = "update.lock"
	// exclusiveLockTimeout limits the wait for another activation, whose hook may be the caller.
	exclusiveLockTimeout      = 5 * time.Second
	exclusiveLockPollInterval = 20 * time.Millisecond
)

// ErrUpdatesLocked reports that an application holds the update lock.
var ErrUpdatesLocked = errors.New("an application holds the update lock")

// LockUpdates takes the application's side of the update lock, which lasts until the file is closed in all
// processes. It waits for a running activation hook.
func (s *Store) LockUpdates() (*os.File, error) { return s.openUpdateLock(unix.LOCK_SH) }

// UnlockUpdates closes a result of LockUpdates. Its last holder first verifies and activates the selected images.
func (s *Store) UnlockUpdates(ctx context.Context, lock *os.File) error {
	if isAnyPending, err := s.verifySelectedImages(ctx); !isAnyPending {
		unlockFile(lock)
		return err
	}
	err := runIfOnlyHolder(lock, func() error { return s.ActivatePending(ctx) })
	if errors.Is(err, ErrUpdatesLocked) || errors.Is(err, ErrUnverified) || errors.Is(err, ErrDeferred) { // The next holder or the agent activates the images.
		return nil
	}
	return err
}

func (s *Store) openUpdateLock(operation int) (*os.File, error) {
	if err := s.ensureFile(updateLockFile); err != nil {
		return nil, err
	}
	return lockPath(s.getPath(updateLockFile), operation)
}

// runAfterActivation is RunUnlessLocked that waits for the holder of an ExclusiveLock, which is no application.
func (s *Store) runAfterActivation(action func() error) error {
	for deadline := time.Now().Add(exclusiveLockTimeout); time.Now().Before(deadline); time.Sleep(exclusiveLockPollInterval) {
		lock, err := s.openUpdateLock(unix.LOCK_SH | unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			continue
		}
		if err != nil {
			return err
		}
		return runIfOnlyHolder(lock, action)
	}
	return fmt.Errorf("an --on-activate hook has not ended within %s", exclusiveLockTimeout)
}

// runIfOnlyHolder calls action after it has made the shared lock exclusive, or returns ErrUpdatesLocked. It closes lock.
func runIfOnlyHolder(lock *os.File, action func() error) error {
	defer unlockFile(lock)
	switch err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		return ErrUpdatesLocked
	case err != nil:
		return err
	}
	return action()
}

// unlockFile also closes file. A child process holds a copy of the descriptor between fork and exec, so closing alone may not unlock.
func unlockFile(file *os.File) {
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // It fails only for an invalid descriptor.
	file.Close()
}
