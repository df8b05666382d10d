package store

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

const updateLockFile = "update.lock"

// ErrUpdatesLocked reports that an application holds the update lock.
var ErrUpdatesLocked = errors.New("an application holds the update lock")

// Activation separates a reference's ready image from the one that starts use.
type Activation struct {
	// Active is the image that OpenImage returns.
	Active Image `json:"active,omitzero"`
	// Healthy is the latest active image that passed its health check. Collection keeps it, and Active.
	Healthy Image `json:"healthy,omitzero"`
	// FailedVersion failed its health check with Failure. It is activated again only by Activate.
	FailedVersion object.Digest `json:"failed_version,omitzero"`
	Failure       string        `json:"failure,omitempty"`
	// These are the latest versions for which the ready hook and the activation hook finished.
	AnnouncedVersion object.Digest `json:"announced_version,omitzero"`
	AppliedVersion   object.Digest `json:"applied_version,omitzero"`
}

// SelectActive returns the image that should be active once the update lock is free.
func (p Pointer) SelectActive(isManual bool) Image {
	switch {
	case !isManual && p.Current.Version != p.FailedVersion:
		return p.Current
	case p.Active.Version == p.FailedVersion && p.Healthy != (Image{}):
		return p.Healthy
	default:
		return p.Active
	}
}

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

// ListPointers returns the state of each reference.
func (s *Store) ListPointers() (map[string]Pointer, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
	return current.Pointers, nil
}

// SetManualActivation durably selects whether an image that replaces another waits for Activate.
func (s *Store) SetManualActivation(isManual bool) error {
	return s.updateState(func(current *state) (isModified bool) {
		isModified, current.IsActivationManual = current.IsActivationManual != isManual, isManual
		return isModified
	})
}

// UpdatePointer durably applies modify to the state of reference.
func (s *Store) UpdatePointer(reference string, modify func(*Pointer)) error {
	var found bool
	err := s.updateState(func(current *state) bool {
		var updated Pointer
		if updated, found = current.Pointers[reference]; found {
			modify(&updated)
			current.Pointers[reference] = updated
		}
		return found
	})
	if err == nil && !found {
		return fmt.Errorf("%w: %s", ErrImageNotFound, reference)
	}
	return err
}

// Activate makes starts use the ready image of reference, even if it failed a health check.
func (s *Store) Activate(reference string) (active Image, err error) {
	err = s.RunUnlessLocked(func() error {
		return s.UpdatePointer(reference, func(p *Pointer) {
			active, p.Active, p.FailedVersion, p.Failure = p.Current, p.Current, object.Digest{}, ""
		})
	})
	return active, err
}

// ActivatePending applies Pointer.SelectActive to every reference, or returns ErrUpdatesLocked.
func (s *Store) ActivatePending() error {
	return s.RunUnlessLocked(func() error { return s.updateState((*state).activatePending) })
}

func (s *state) activatePending() (isModified bool) {
	for reference, updated := range s.Pointers {
		if selected := updated.SelectActive(s.IsActivationManual); selected != updated.Active {
			updated.Active, isModified = selected, true
			s.Pointers[reference] = updated
		}
	}
	return isModified
}

// storePointer makes image ready and, unless the update lock is held, activates it in the same write.
func (s *Store) storePointer(image Image) error {
	writeState := func(isLocked bool) error {
		return s.updateState(func(current *state) bool {
			if current.setPointer(image); !isLocked {
				current.activatePending()
			}
			return true
		})
	}
	if err := s.RunUnlessLocked(func() error { return writeState(false) }); !errors.Is(err, ErrUpdatesLocked) {
		return err
	}
	return writeState(true)
}
