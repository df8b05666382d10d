package store

import (
	"cmp"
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
	return current.describeReferences(), nil
}

// ListCheckedReferences is ListReferences that reflects all damage that has been detected, as ListImages does.
func (s *Store) ListCheckedReferences(ctx context.Context) (map[string]ReferenceStatus, error) {
	current, err := s.readCheckedState(ctx)
	if err != nil {
		return nil, err
	}
	return current.describeReferences(), nil
}

// ConfigureActivation durably selects whether an image that replaces another waits for Activate, and which
// references have a hook or health check that can fail.
func (s *Store) ConfigureActivation(isManual bool, checkedReferences []string) error {
	return s.storeSetting("activation", func(current *state) (isModified bool) {
		current.hasCurrentAgent = true // The next write stores it, so that an upgraded agent starts on a read-only disk.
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
func (s *Store) updateStep(step Activation, modify func(*state, *Pointer) error) error {
	return s.updatePointer(step.Active.Reference, func(current *state, p *Pointer) error {
		if p.Number != step.Number || p.Phase != step.Phase {
			return ErrStepObsolete
		}
		return modify(current, p)
	})
}

// BeginStep durably counts an attempt at the step of step.Phase, unless CheckActivation refuses its image. Call it before
// the step has any effect.
func (s *Store) BeginStep(ctx context.Context, step Activation) error {
	present, err := s.readPreconditions(ctx)
	if err != nil {
		return err
	}
	return s.updateStep(step, func(current *state, p *Pointer) error {
		if err := current.checkRestart(p.Active, current.listConditions(p.Active.Reference, p.getStepExemption()), present); err != nil {
			return err
		}
		p.AttemptCount, p.WaitReason, p.IsOnTrial, p.Replaced = p.AttemptCount+1, "", true, replacedImage{}
		if p.Phase == PhaseApplying {
			p.DeferralReason = ""
			current.recordOtherHook()
		}
		return nil
	})
}

// SetWaitReason stores why the step of step.Phase cannot begin.
func (s *Store) SetWaitReason(step Activation, reason string) error {
	return s.updateStep(step, func(_ *state, p *Pointer) error {
		p.setWaitReason(reason)
		return nil
	})
}

// RestartSteps makes all steps of step.Active due again.
func (s *Store) RestartSteps(step Activation) error {
	return s.updateStep(step, func(_ *state, p *Pointer) error {
		p.restartSteps()
		return nil
	})
}

// RequestHook is RestartSteps, but leaves that to the supervisor if the hook has Conditions, so that the health check is repeated
// while it waits.
func (s *Store) RequestHook(step Activation) error {
	return s.updateStep(step, func(current *state, p *Pointer) error {
		if p.Phase == PhaseApplying || current.listConditions(p.Active.Reference, p.HookExemption).IsEmpty() {
			p.restartSteps()
		} else {
			p.IsHookRequested = true
		}
		return nil
	})
}

// RemoveRejection lets image be activated again, because its failure may not have been that of the version.
func (s *Store) RemoveRejection(image Image) error {
	return s.updatePointer(image.Reference, func(_ *state, p *Pointer) error {
		p.removeRejection(image)
		return nil
	})
}

// FinishStep durably stores the result of the step of step.Phase. failure is nil for a success.
func (s *Store) FinishStep(step Activation, failure error) error {
	if failure != nil {
		_, _ = s.readCheckedState(context.Background()) // It records damage that a start has found. Its failure must not delay a rollback.
	}
	return s.updateStep(step, func(current *state, p *Pointer) error {
		current.finishStep(p, failure)
		return nil
	})
}

// BeginAnnouncement durably counts a start of the ready hook for image, unless CheckActivation refuses that.
func (s *Store) BeginAnnouncement(ctx context.Context, image Image) error {
	present, err := s.readPreconditions(ctx)
	if err != nil {
		return err
	}
	return s.updatePointer(image.Reference, func(current *state, p *Pointer) error {
		if err := current.checkActivation(image, present); err != nil {
			return err
		}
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

// Activate verifies the ready image of reference, and makes starts use it. If it has failed, its hook and health check run again.
// The error wraps ErrIncomplete, ErrWithdrawn, ErrUnsigned or ErrUpdatesLocked where they apply.
func (s *Store) Activate(ctx context.Context, reference string) (active Image, err error) {
	for {
		current, err := s.readCheckedState(ctx)
		if err != nil {
			return Image{}, err
		}
		ready := current.Pointers[reference].Current
		if current.isEligible(ready) {
			if err := s.VerifyImage(ctx, ready); err != nil {
				return Image{}, fmt.Errorf("verify the ready image of %s: %w", reference, err)
			}
		}

		active, err = s.activateVerified(ctx, reference)
		if latest, _ := s.ListReferences(); !errors.Is(err, ErrUnverified) || latest[reference].Current == ready {
			return active, err
		}
		// Another image has become ready during the verification.
	}
}

func (s *Store) activateVerified(ctx context.Context, reference string) (active Image, err error) {
	present, err := s.readPreconditions(ctx)
	if err != nil {
		return Image{}, err
	}
	err = s.runAfterActivation(func() error {
		return s.updatePointer(reference, func(current *state, p *Pointer) error {
			if err := current.activateCurrent(p, present); err != nil {
				return err
			}
			active = p.Active
			return nil
		})
	})
	return active, err
}

// ActivatePending activates the selected image of every reference. It returns ErrUnverified if all of those need
// VerifyImage. The caller must hold an ExclusiveLock.
func (s *Store) ActivatePending(ctx context.Context) error {
	present, err := s.readPreconditions(ctx)
	if err != nil {
		return err
	}
	var refusal error
	err = s.updateState(func(current *state) (isModified bool) {
		if isModified, refusal = current.activatePending(present); isModified {
			refusal = nil
		}
		return isModified
	})
	return cmp.Or(err, refusal)
}

// verifySelectedImages calls VerifyImage for the images that ActivatePending would activate, and reports whether there are any.
// It returns no error of VerifyImage: that image is then no longer selected, or waits for the agent.
func (s *Store) verifySelectedImages(ctx context.Context) (isAnyPending bool, err error) {
	statuses, err := s.ListReferences()
	for _, status := range statuses {
		if status.Selected != status.Active && s.VerifyImage(ctx, status.Selected) == nil {
			isAnyPending = true
		}
	}
	return isAnyPending, err
}

// storePointer makes image ready and, unless the update lock is held, activates it, in one write with modify.
func (s *Store) storePointer(image Image, modify func(*state)) error {
	writeState := func(isLocked bool) error {
		var refusal error
		err := s.updateState(func(current *state) bool {
			refusal = current.setPointer(image)
			if modify(current); !isLocked {
				_, _ = current.activatePending(newInstallationPreconditions(image)) // The agent activates other images.
			}
			return true
		})
		return cmp.Or(err, refusal)
	}
	if err := s.RunUnlessLocked(func() error { return writeState(false) }); !errors.Is(err, ErrUpdatesLocked) {
		return err
	}
	return writeState(true)
}
