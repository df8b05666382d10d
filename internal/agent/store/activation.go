package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// This file is the activation state machine. It performs no I/O, and package activation executes its steps.
//
//	PhaseApplying --hook succeeds--> PhaseChecking --check succeeds--> PhaseHealthy
//
// A failed step rejects the active image if the store has another to return to, and is repeated otherwise.
// MaxAttemptCount interrupted steps count as a failure that is not repeated: PhaseHalted.
// A step that is due waits while checkActivation refuses the active image.

// Phase names the step that the active image needs next.
type Phase string

// The values of Phase.
const (
	PhaseApplying Phase = "applying"
	PhaseChecking Phase = "checking"
	PhaseHealthy  Phase = "healthy"
	PhaseHalted   Phase = "halted"
)

// MaxAttemptCount ends the loop of a hook or health check that reboots the robot.
const MaxAttemptCount = 3

// maxRejectionCount limits the rejections of versions that are no longer ready, previous or active.
const maxRejectionCount = 32

// ErrStepObsolete reports a step whose image was replaced or activated again.
var ErrStepObsolete = errors.New("the activation has been superseded")

// Activation separates a reference's ready image from the one that starts use.
type Activation struct {
	// Active is the image that OpenImage returns.
	Active Image `json:"active,omitzero"`
	// Number increases whenever the steps of Active begin anew.
	Number uint64 `json:"activation_number,omitempty"`
	Phase  Phase  `json:"phase,omitempty"`
	// AttemptCount counts the steps that began since one finished.
	AttemptCount int `json:"attempt_count,omitempty"`
	// Failure is the latest failure of Active if there was no image to return to. It lasts until PhaseHealthy.
	Failure string `json:"failure,omitempty"`
	// RepeatedFailure is the failure of the repeated health check of Active in PhaseHealthy, unless that has rejected it.
	RepeatedFailure string `json:"repeated_failure,omitempty"`
	// SoakedDuration is at most the time for which Active has passed its repeated health check during a soak.
	SoakedDuration time.Duration `json:"soaked_duration,omitempty"`
	// WaitReason states why the step of Phase, or the activation of another image, has not begun, if that is known.
	WaitReason string `json:"wait_reason,omitempty"`
	// DeferralReason is the condition of checkRestart that another image, or the hook of Active, last lacked.
	DeferralReason string `json:"deferral_reason,omitempty"`
	// UnpreparedManifest is that of the latest selected image whose copy for a published directory has failed, or zero.
	UnpreparedManifest object.Digest `json:"unprepared_manifest,omitzero"`
	// HookExemption is that of the change to Active, until its hook has succeeded.
	HookExemption Exemption `json:"hook_exemption,omitempty"`
	// Replaced is set from a change of a healthy image that has Conditions until the first step of Active begins.
	Replaced replacedImage `json:"replaced,omitzero"`
	// IsOnTrial is set from the start of the first step of Active until PhaseHealthy.
	IsOnTrial bool `json:"is_on_trial,omitempty"`
	// IsHookRequested is set from a RequestHook that has to wait, or a RevertChange, until the steps begin anew.
	IsHookRequested bool `json:"is_hook_requested,omitempty"`
	// WasDamaged means that Active has lacked an object since its steps began.
	WasDamaged bool `json:"was_damaged,omitempty"`

	// Fallback is the latest image that reached PhaseHealthy and is past its soak or, if none did, the first that was replaced.
	// The latest usable one of PassedImages replaces it while it is withdrawn. Collection keeps it, and Active.
	Fallback Image `json:"fallback,omitzero"`
	// PassedImages are the latest images that reached PhaseHealthy, ordered by their last pass or rollback to them.
	// Collection may have removed them.
	PassedImages []Image `json:"passed_images,omitempty"`
	// Rejections lists the latest failed versions, oldest first. One ends with Activate, or when
	// the tag is set to its version again.
	Rejections []Rejection `json:"rejections,omitempty"`

	// AnnouncedVersion is the latest version whose ready hook has ended, and AnnouncementCount counts the starts since.
	AnnouncedVersion  object.Digest `json:"announced_version,omitzero"`
	AnnouncementCount int           `json:"announcement_count,omitempty"`
}

// Rejection records why a version failed.
type Rejection struct {
	Version object.Digest `json:"version"`
	// Manifest is that of the platform that failed. Zero, as release 2 stores it, stands for every platform.
	Manifest object.Digest `json:"manifest,omitzero"`
	Reason   string        `json:"reason"`
	// Sequence is the one at which Version failed, or 0 if that is unknown.
	Sequence uint64 `json:"sequence,omitempty"`
	// EndsWithRepair marks a failure that damage to the stored image may have caused.
	EndsWithRepair bool `json:"ends_with_repair,omitempty"`
}

func (r Rejection) matchesImage(image Image) bool {
	return r.Version == image.Version && (r.Manifest.IsZero() || r.Manifest == image.Manifest)
}

// IsCurrentActive reports whether starts use the content of the ready image.
func (p *Pointer) IsCurrentActive() bool { return p.Active.hasContentOf(p.Current) }

func (s *state) isChecked(reference string) bool {
	return slices.Contains(s.CheckedReferences, reference)
}

// restartReplacingReferences repeats the steps of the references that checkedReferences has in place of others, whose
// hooks may have started another image since.
func (s *state) restartReplacingReferences(checkedReferences []string) {
	if !slices.ContainsFunc(s.CheckedReferences, func(reference string) bool { return !slices.Contains(checkedReferences, reference) }) {
		return
	}
	for _, reference := range checkedReferences {
		if p := s.Pointers[reference]; p.Phase == PhaseHealthy && !s.isChecked(reference) {
			p.restartSteps()
			s.Pointers[reference] = p
		}
	}
}

// findRejection returns the reason for which image was rejected, or "".
func (a *Activation) findRejection(image Image) string { return a.getRejection(image).Reason }

func (a *Activation) getRejection(image Image) Rejection {
	for _, rejection := range a.Rejections {
		if rejection.matchesImage(image) {
			return rejection
		}
	}
	return Rejection{}
}

func (a *Activation) restartSteps() {
	a.Number, a.Phase, a.AttemptCount, a.Failure, a.WaitReason = a.Number+1, PhaseApplying, 0, "", ""
	a.WasDamaged, a.RepeatedFailure, a.SoakedDuration, a.Replaced, a.IsHookRequested = false, "", 0, replacedImage{}, false
}

// removeRejection lets image be activated again.
func (a *Activation) removeRejection(image Image) {
	if a.findRejection(image) != "" && a.Active.hasContentOf(image) {
		a.restartSteps()
	}
	a.deleteRejections(image)
}

func (a *Activation) deleteRejections(image Image) {
	a.Rejections = slices.DeleteFunc(a.Rejections, func(r Rejection) bool { return r.matchesImage(image) })
}

// finishStep applies the result of the step of p.Phase.
func (s *state) finishStep(p *Pointer, failure error) {
	switch {
	case failure != nil:
		s.failStep(p, failure)
	case p.Phase == PhaseApplying:
		p.Phase, p.HookExemption = PhaseChecking, ExemptFromNothing
	default:
		p.Phase, p.Failure = PhaseHealthy, ""
		s.confirmActive(p)
		s.updateFallback(p)
	}
	p.AttemptCount, p.WaitReason, p.Replaced = 0, "", replacedImage{}
	p.IsOnTrial = p.IsOnTrial && p.Phase != PhaseHealthy
}

func (s *state) failStep(p *Pointer, failure error) {
	reason := describeFailure(p.Active, failure)
	if _, found := s.selectFallback(*p); found {
		s.rejectActive(p, reason)
		return
	}

	p.Failure = reason
	if errors.Is(failure, ErrInterrupted) {
		p.Phase = PhaseHalted
	}
}

func describeFailure(image Image, failure error) string {
	return fmt.Sprintf("health check of %s at %.12s failed: %v", image.Reference, image.Version.Hex(), failure)
}

func (s *state) rejectActive(p *Pointer, reason string) {
	p.Rejections, p.Failure = append(p.Rejections, Rejection{
		Version: p.Active.Version, Manifest: p.Active.Manifest, Reason: reason, Sequence: p.Active.Sequence,
		EndsWithRepair: p.WasDamaged || !s.isComplete(p.Active),
	}), ""
	s.removeRepairedRejections(p)
}

// recordDamageChange updates the activations after held has been marked as damaged or as repaired.
func (s *state) recordDamageChange(held HeldManifest) {
	for reference, p := range s.Pointers {
		affectsActivation := p.Phase != PhaseHealthy && p.Active.getHeldManifest() == held
		p.WasDamaged = p.WasDamaged || affectsActivation
		s.removeRepairedRejections(&p)
		s.Pointers[reference] = p
	}
}

func (s *state) removeRepairedRejections(p *Pointer) {
	for _, rejection := range slices.Clone(p.Rejections) {
		if image := (Image{Version: rejection.Version, Manifest: rejection.Manifest}); rejection.EndsWithRepair && s.isComplete(image) {
			p.removeRejection(image)
		}
	}
}

// ErrInterrupted is the failure of a step that has begun MaxAttemptCount times without a result.
var ErrInterrupted = fmt.Errorf("restarts interrupted %d attempts", MaxAttemptCount)

// pruneRejections keeps the last maxRejectionCount, and those that selectActive reads.
func (p *Pointer) pruneRejections() {
	needed := []object.Digest{p.Current.Version, p.Previous.Version, p.Active.Version}
	for _, rejection := range p.Rejections[max(0, len(p.Rejections)-maxRejectionCount):] {
		needed = append(needed, rejection.Version)
	}
	p.Rejections = slices.DeleteFunc(p.Rejections, func(r Rejection) bool { return !slices.Contains(needed, r.Version) })
}
