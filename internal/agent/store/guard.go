package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// This file decides which images may start. checkActivation guards each change of an active image (setActive) and each
// hook (BeginStep, BeginAnnouncement). It has two kinds of conditions:
//
//   - checkEligibility reads stored facts. An image that fails it does not become ready, and selectActive avoids it.
//   - preconditions describe the present. An image that fails them stays selected, and waits.
//
// A change of the active image and an activation hook restart the application. checkRestart adds the preconditions of that: the
// site's activation policy and the robot's activation check.
//
// An image that is already active stays so when it becomes ineligible, unless selectActive has another. It still starts if it is
// withdrawn, but not if it is unsigned: see checkActiveStart.

var (
	// ErrWithdrawn reports a version from which the site has returned to an earlier one.
	ErrWithdrawn = errors.New("is withdrawn")
	// ErrUnverified reports an image that this Store has not checked with SetReady or VerifyImage.
	ErrUnverified = errors.New("the image is being verified")
)

// preconditions are the inputs of checkActivation that the state does not hold. The zero value allows no image.
type preconditions struct {
	// verified lists the images whose files have been hashed since the filesystem was mounted, without known damage since.
	verified []HeldManifest
	// permit is zero except in the agent's supervisor.
	permit Permit
	// isOperatorCommand lets "wisp activate" change the active image without a permit.
	isOperatorCommand bool
}

// newInstallationPreconditions is for an image that setReady has just checked.
func newInstallationPreconditions(image Image) preconditions {
	return preconditions{verified: []HeldManifest{image.getHeldManifest()}}
}

// checkActivation returns nil if image may become active, or be passed to a hook, now.
func (s *state) checkActivation(image Image, present preconditions) error {
	if err := s.checkEligibility(image); err != nil {
		return err
	}
	if !slices.Contains(present.verified, image.getHeldManifest()) {
		return ErrUnverified
	}
	return nil
}

// checkRestart is checkActivation for an action that restarts the application.
func (s *state) checkRestart(image Image, conditions Conditions, present preconditions) error {
	switch err := s.checkActivation(image, present); {
	case err != nil:
		return err
	case present.isOperatorCommand || present.permit.satisfies(conditions):
		return nil
	case !conditions.Files.IsZero():
		return fmt.Errorf("%w%.0w", ErrUnprepared, ErrDeferred) // The message omits ErrDeferred.
	default:
		return ErrDeferred
	}
}

// checkEligibility returns an error that wraps ErrIncomplete or, for a complete image, ErrWithdrawn or ErrUnsigned.
// An image without a reference is only held, and checkHeldStart guards its start.
func (s *state) checkEligibility(image Image) error {
	if !s.isComplete(image) {
		return fmt.Errorf(`%w: version %.12s of %s has missing, corrupt or unreadable files; the agent or "wisp verify" repairs it`,
			ErrIncomplete, image.Version.Hex(), image.Reference)
	}
	if s.isWithdrawn(image) {
		return fmt.Errorf("version %.12s of %s %w; the tag names version %.12s",
			image.Version.Hex(), image.Reference, ErrWithdrawn, s.Tags[image.Reference].Version.Hex())
	}
	if image.Reference == "" {
		return nil
	}
	return s.Publishers.checkStatement(image.getStatement())
}

func (s *state) isEligible(image Image) bool { return s.checkEligibility(image) == nil }

// readPreconditions also records the damage that any process has detected. The caller must not hold the object lock.
func (s *Store) readPreconditions(ctx context.Context) (present preconditions, err error) {
	current, err := s.readCheckedState(ctx)
	if err != nil {
		return present, err
	}
	present.permit = s.getPermit()
	for _, record := range current.Manifests {
		if _, isVerified := s.verifiedImages.Load(record.HeldManifest); isVerified && record.isComplete() {
			present.verified = append(present.verified, record.HeldManifest)
		}
	}
	return present, nil
}

// VerifyImage checks image as its start would, unless this Store has done so, and records any damage. After a mount it hashes
// the whole image, so call it without the ExclusiveLock, and before a timeout begins.
func (s *Store) VerifyImage(ctx context.Context, image Image) error {
	if _, isVerified := s.verifiedImages.Load(image.getHeldManifest()); isVerified {
		return nil
	}
	pinned, err := s.PinImage(ctx, image.FormatContentReference())
	if err != nil {
		_, recordErr := s.readCheckedState(ctx)
		return errors.Join(err, recordErr)
	}
	s.verifiedImages.Store(image.getHeldManifest(), nil)
	return pinned.Close()
}

// CheckActivation returns nil if image may be passed to a hook now.
func (s *Store) CheckActivation(ctx context.Context, image Image) error {
	present, err := s.readPreconditions(ctx)
	if err != nil {
		return err
	}
	current, err := s.readState()
	if err != nil {
		return err
	}
	return current.checkActivation(image, present)
}
