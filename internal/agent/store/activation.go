package store

import (
	"errors"
	"fmt"
	"os"
	"slices"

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
	// Healthy is the latest active image that passed its health check or, if none did, the one that had not failed
	// when the next became ready. Collection keeps it, and Active.
	Healthy Image `json:"healthy,omitzero"`
	// FailedVersion failed its health check with Failure. It is activated again only by Activate.
	FailedVersion object.Digest `json:"failed_version,omitzero"`
	Failure       string        `json:"failure,omitempty"`
	// These are the latest versions for which the ready hook and the activation hook finished.
	AnnouncedVersion object.Digest `json:"announced_version,omitzero"`
	AppliedVersion   object.Digest `json:"applied_version,omitzero"`
	// AttemptCount counts the steps for Active that started since one finished.
	AttemptCount int `json:"attempt_count,omitempty"`
	// IsHealthCheckPending is computed by ListPointers, as in protocol.ImageStatus.
	IsHealthCheckPending bool `json:"-"`
}

func (a *Activation) setActive(image Image) {
	if image.Version != a.Active.Version {
		a.AttemptCount = 0
	}
	a.Active = image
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
	for reference, p := range current.Pointers {
		version := p.Current.Version
		p.IsHealthCheckPending = slices.Contains(current.CheckedReferences, reference) &&
			version == p.SelectActive(current.IsActivationManual).Version && version != p.Healthy.Version && version != p.FailedVersion
		current.Pointers[reference] = p
	}
	return current.Pointers, nil
}

// ConfigureActivation durably selects whether an image that replaces another waits for Activate, and which
// references have a hook or health check that can fail.
func (s *Store) ConfigureActivation(isManual bool, checkedReferences []string) error {
	return s.updateState(func(current *state) (isModified bool) {
		isModified = current.IsActivationManual != isManual || !slices.Equal(current.CheckedReferences, checkedReferences)
		current.IsActivationManual, current.CheckedReferences = isManual, checkedReferences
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
			p.setActive(p.Current)
			active, p.FailedVersion, p.Failure = p.Current, object.Digest{}, ""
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
			updated.setActive(selected)
			s.Pointers[reference], isModified = updated, true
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
