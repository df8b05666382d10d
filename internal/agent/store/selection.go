package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

// This file selects and changes the active image of a reference. It performs no I/O.

// selectActive returns the first eligible candidate, or else p.Active.
func (s *state) selectActive(p Pointer) Image {
	isAutomatic := !s.IsActivationManual
	isCurrentPreferred := isAutomatic && p.findRejection(p.Current) == ""
	isRejected := p.findRejection(p.Active) != ""
	isWithdrawn := s.isWithdrawn(p.Active)
	// An image whose hook or health check is due but must not run can neither pass nor fail.
	hasBlockedStep := s.isChecked(p.Active.Reference) && p.Phase != PhaseHealthy && !s.isEligible(p.Active)
	if isWithdrawn && s.isAwaitingUntriedVersion(p) {
		isWithdrawn, hasBlockedStep = false, false
	}
	if isCurrentPreferred && p.IsCurrentActive() && !hasBlockedStep {
		return p.Current
	}

	var candidates []Image
	if isCurrentPreferred {
		candidates = append(candidates, p.Current)
	}
	needsFallback := isRejected || hasBlockedStep || (isAutomatic && isWithdrawn)
	if fallback, found := s.selectFallback(p); found && needsFallback {
		candidates = append(candidates, fallback)
		if p.UnpreparedManifest == p.Current.Manifest { // The copy may never succeed, or need the space of the active image's.
			slices.Reverse(candidates)
		}
	}
	if isAutomatic && isWithdrawn { // Even a rejected image is preferable.
		candidates = append(candidates, p.Current)
	}
	if index := slices.IndexFunc(candidates, s.isEligible); index >= 0 {
		return candidates[index]
	}
	return p.Active
}

// selectFallback returns the image that replaces p.Active if that fails. It prefers one that is complete; selectActive
// waits for the repair of another.
func (s *state) selectFallback(p Pointer) (_ Image, found bool) {
	if p.Fallback.hasContentOf(p.Active) || s.isWithdrawn(p.Fallback) {
		return Image{}, false
	}
	candidates := []Image{p.Fallback}
	if !s.IsActivationManual { // Otherwise nobody may have approved that image.
		candidates = append(candidates, p.Previous)
	}

	for _, candidate := range candidates {
		if !candidate.hasContentOf(p.Active) && s.isUsableFallback(&p, candidate) {
			return candidate, true
		}
	}
	return p.Fallback, p.Fallback != Image{} && p.findRejection(p.Fallback) == ""
}

// setActive makes starts use image. Apart from RevertChange, nothing else changes the content of p.Active. The steps begin
// anew for other content, and for a failing one that the registry has released again. Other new sequences concern other sites or robots.
func (s *state) setActive(p *Pointer, image Image, present preconditions) error {
	if image.hasContentOf(p.Active) {
		retrySequence := cmp.Or(s.Tags[image.Reference].RetrySequence, image.Sequence) // A registry of release 2 may leave it 0.
		if isRetried := p.Active.Sequence < retrySequence && retrySequence <= image.Sequence; isRetried && p.Failure != "" {
			p.restartSteps()
		}
		p.Active = image
		return nil
	}

	exemption := s.selectExemption(*p, image)
	conditions := s.listChangeConditions(image, exemption)
	if err := s.checkRestart(image, conditions, present); err != nil {
		return err
	}
	p.HookExemption, p.DeferralReason, p.IsOnTrial, p.UnpreparedManifest = exemption, "", false, object.Digest{}
	if p.Fallback == (Image{}) && p.findRejection(p.Active) == "" && s.isChecked(image.Reference) {
		p.Fallback = p.Active
	}
	s.recordReplacement(p, image)
	var replaced replacedImage
	if !conditions.IsEmpty() { // Otherwise any process may make the change, long before the hook.
		replaced = s.describeReplacement(*p)
	}
	p.restartSteps()
	p.Active, p.Replaced = image, replaced
	return nil
}

// activateCurrent selects the ready image even if it has failed. It accepts a withdrawn image only if that changes nothing.
func (s *state) activateCurrent(p *Pointer, present preconditions) error {
	hasFailed := p.Failure != "" || p.findRejection(p.Current) != ""
	err := s.checkActivation(p.Current, present)
	if errors.Is(err, ErrWithdrawn) && p.IsCurrentActive() && !hasFailed {
		return nil
	}
	if err != nil {
		return err
	}

	p.removeRejection(p.Current)
	if p.IsCurrentActive() && p.Failure != "" {
		p.restartSteps()
	}
	present.isOperatorCommand = true
	if err = s.setActive(p, p.Current, present); err == nil && p.Phase == PhaseApplying {
		p.HookExemption, p.DeferralReason = max(p.HookExemption, ExemptFromCheck), ""
	}
	return err
}

// activatePending activates the selected image of each reference. The error states why some must wait.
func (s *state) activatePending(present preconditions) (isModified bool, err error) {
	for reference, p := range s.Pointers {
		selected := s.selectActive(p)
		if selected == p.Active {
			continue
		}
		if refusal := s.setActive(&p, selected, present); refusal != nil {
			if err = errors.Join(err, refusal); errors.Is(refusal, ErrDeferred) && p.DeferralReason == "" {
				p.DeferralReason = refusal.Error()
				s.Pointers[reference] = p
			}
			continue
		}
		p.deleteRejections(selected)
		s.updateFallback(&p)
		s.Pointers[reference], isModified = p, true
	}
	return isModified, err
}
