package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// ListReferences returns the state of each reference.
func (s *Store) ListReferences() (map[string]ReferenceStatus, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}

	statuses := map[string]ReferenceStatus{}
	for reference := range current.Pointers {
		statuses[reference] = current.describeReference(reference)
	}
	return statuses, nil
}

// ConfigureActivation durably selects whether an image that replaces another waits for Activate, and which
// references have a hook or health check that can fail.
func (s *Store) ConfigureActivation(isManual bool, checkedReferences []string) error {
	return s.updateState(func(current *state) (isModified bool) {
		isModified = current.IsActivationManual != isManual || !slices.Equal(current.CheckedReferences, checkedReferences)
		current.restartReplacingReferences(checkedReferences)
		current.IsActivationManual, current.CheckedReferences = isManual, checkedReferences
		return isModified
	})
}

// updatePointer durably applies modify to the state of reference, unless modify fails.
func (s *Store) updatePointer(reference string, modify func(*state, *Pointer) error) error {
	modifyErr := fmt.Errorf("%w: %s", ErrImageNotFound, reference)
	err := s.updateState(func(current *state) bool {
		if updated, found := current.Pointers[reference]; found {
			modifyErr = modify(current, &updated)
			current.Pointers[reference] = updated
		}
		return modifyErr == nil
	})
	if err != nil {
		return err
	}
	return modifyErr
}

// updateStep is updatePointer that returns ErrStepObsolete unless the activation is still in the phase of step.
func (s *Store) updateStep(step Activation, modify func(*state, *Pointer)) error {
	return s.updatePointer(step.Active.Reference, func(current *state, p *Pointer) error {
		if p.Number != step.Number || p.Phase != step.Phase {
			return ErrStepObsolete
		}
		modify(current, p)
		return nil
	})
}

// BeginStep durably counts an attempt at the step of step.Phase. Call it before the step has any effect.
func (s *Store) BeginStep(step Activation) error {
	return s.updateStep(step, func(_ *state, p *Pointer) { p.AttemptCount, p.WaitReason = p.AttemptCount+1, "" })
}

// SetWaitReason stores why the step of step.Phase cannot begin.
func (s *Store) SetWaitReason(step Activation, reason string) error {
	return s.updateStep(step, func(_ *state, p *Pointer) { p.WaitReason = reason })
}

// RestartSteps makes all steps of step.Active due again.
func (s *Store) RestartSteps(step Activation) error {
	return s.updateStep(step, func(_ *state, p *Pointer) { p.restartSteps() })
}

// FinishStep durably stores the result of the step of step.Phase. failure is nil for a success.
func (s *Store) FinishStep(step Activation, failure error) error {
	if failure != nil {
		_, _ = s.readCheckedState(context.Background()) // It records damage that a start has found. Its failure must not delay a rollback.
	}
	return s.updateStep(step, func(current *state, p *Pointer) { current.finishStep(p, failure) })
}

// BeginAnnouncement durably counts a start of the ready hook of reference.
func (s *Store) BeginAnnouncement(reference string) error {
	return s.updatePointer(reference, func(_ *state, p *Pointer) error {
		p.AnnouncementCount++
		return nil
	})
}

// FinishAnnouncement durably records that the ready hook has ended for image.
func (s *Store) FinishAnnouncement(image Image) error {
	return s.updatePointer(image.Reference, func(_ *state, p *Pointer) error {
		p.AnnouncedVersion, p.AnnouncementCount = image.Version, 0
		return nil
	})
}

// Activate makes starts use the ready image of reference. If that has failed, its hook and health check run again.
// It refuses a withdrawn image that is not already active.
func (s *Store) Activate(reference string) (active Image, err error) {
	err = s.runAfterActivation(func() error {
		return s.updatePointer(reference, func(current *state, p *Pointer) error {
			if err := current.activateCurrent(p); err != nil {
				return err
			}
			active = p.Active
			return nil
		})
	})
	return active, err
}

// ActivatePending activates the selected image of every reference. The caller must hold an ExclusiveLock.
func (s *Store) ActivatePending() error { return s.updateState((*state).activatePending) }

// storePointer makes image ready and, unless the update lock is held, activates it, in one write with modify.
func (s *Store) storePointer(image Image, modify func(*state)) error {
	writeState := func(isLocked bool) error {
		return s.updateState(func(current *state) bool {
			current.setPointer(image)
			if modify(current); !isLocked {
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
