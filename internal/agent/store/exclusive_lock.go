package store

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// ExclusiveLock is the side of the update lock that excludes applications.
type ExclusiveLock struct {
	// File keeps the lock after a crash, while a child process has it open.
	File *os.File
	// Release may be called repeatedly and concurrently.
	Release func()
}

// heldLock is an update lock that this process holds exclusively. The calls of RunWithoutApplications share it with each other and
// with one ExclusiveLock, because a supervisor and its hook wait for them while it has the lock.
type heldLock struct {
	file      *os.File
	userCount int
	// hasOwner is set while one user is an ExclusiveLock.
	hasOwner bool
}

var (
	// heldLocks is keyed by the path of the lock file, which several Stores have in common. It requires heldLocksMutex.
	heldLocks      = map[string]*heldLock{}
	heldLocksMutex sync.Mutex
)

// TryLockExclusive returns ErrUpdatesLocked if the update lock is held.
func (s *Store) TryLockExclusive() (*ExclusiveLock, error) { return s.joinExclusiveLock(true) }

// LockExclusive waits until the update lock is free.
func (s *Store) LockExclusive() (*ExclusiveLock, error) {
	file, err := s.openUpdateLock(unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	heldLocksMutex.Lock()
	defer heldLocksMutex.Unlock()
	return s.addLockUser(&heldLock{file: file}, true), nil
}

// RunUnlessLocked calls action while no application can take the update lock, or returns ErrUpdatesLocked.
func (s *Store) RunUnlessLocked(action func() error) error { return s.runWithLock(true, action) }

// RunWithoutApplications is RunUnlessLocked, but also calls action while this process has an ExclusiveLock. A container runtime
// gives a name other content only in action.
func (s *Store) RunWithoutApplications(action func() error) error {
	return s.runWithLock(false, action)
}

func (s *Store) runWithLock(isOwner bool, action func() error) error {
	lock, err := s.joinExclusiveLock(isOwner)
	if err != nil {
		return err
	}
	defer lock.Release()
	return action()
}

func (s *Store) joinExclusiveLock(isOwner bool) (*ExclusiveLock, error) {
	heldLocksMutex.Lock()
	defer heldLocksMutex.Unlock()
	if held := heldLocks[s.getPath(updateLockFile)]; held != nil {
		if isOwner && held.hasOwner {
			return nil, ErrUpdatesLocked
		}
		return s.addLockUser(held, isOwner), nil
	}
	file, err := s.openUpdateLock(unix.LOCK_EX | unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, ErrUpdatesLocked
	}
	if err != nil {
		return nil, err
	}
	return s.addLockUser(&heldLock{file: file}, isOwner), nil
}

// addLockUser requires heldLocksMutex.
func (s *Store) addLockUser(held *heldLock, isOwner bool) *ExclusiveLock {
	path := s.getPath(updateLockFile)
	heldLocks[path], held.userCount, held.hasOwner = held, held.userCount+1, held.hasOwner || isOwner
	return &ExclusiveLock{File: held.file, Release: sync.OnceFunc(func() {
		heldLocksMutex.Lock()
		defer heldLocksMutex.Unlock()
		held.userCount, held.hasOwner = held.userCount-1, held.hasOwner && !isOwner
		if held.userCount == 0 {
			delete(heldLocks, path)
			unlockFile(held.file)
		}
	})}
}
