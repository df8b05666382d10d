package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// ReferenceStatus is a Pointer and what follows from the rest of the store's state.
type ReferenceStatus struct {
	Pointer
	// StartImage is the one that starts get. It is Active, unless a published directory still has the files of another.
	// It is zero while that directory has no files of a held image.
	StartImage Image
	// IsStartImageUsable means that StartImage is eligible and has not failed.
	IsStartImageUsable bool
	// Selected is the image that becomes active once it is verified and the update lock is free.
	Selected Image
	// ChangeConditions are those of the change to Selected, and StepConditions those of the step that is due for Active.
	ChangeConditions, StepConditions Conditions
	// HookConditions are the StepConditions that RestartSteps would cause.
	HookConditions Conditions
	// CanRevertChange means that RevertChange applies.
	CanRevertChange bool
	// CurrentRefusal and ActiveRefusal, unless nil, state why no hook runs for that image. They are from checkEligibility.
	CurrentRefusal, ActiveRefusal error
	// UnsignedImages are those of Current, Active, Fallback and StartImage that must not start, because they lack a required signature.
	UnsignedImages []Image
	// IsSoaking is set while the active image is the candidate of a rollout that advances by itself.
	IsSoaking bool
	// SoakDuration is the SoakedDuration from which that rollout may have completed without the robot's knowledge.
	SoakDuration time.Duration
	// StageSoakDuration is the soak of each of its stages.
	StageSoakDuration time.Duration
	// IsDamaged is set while the ready or the active image lacks an object.
	IsDamaged bool
	// HealthFailure and IsHealthCheckPending describe Current, as in protocol.ImageStatus.
	HealthFailure        string
	IsHealthCheckPending bool
	// ActiveFailure is as in protocol.ImageStatus.
	ActiveFailure string

	hasDirectory bool
	// versionsWithoutFiles is that of the state, which covers all references.
	versionsWithoutFiles []object.Digest
}

// NeedsStep reports whether the hook or the health check of the active image is due, and may run.
func (r ReferenceStatus) NeedsStep() bool {
	isDue := r.Phase == PhaseApplying || r.Phase == PhaseChecking
	return isDue && r.findRejection(r.Active) == "" && r.ActiveRefusal == nil
}

// CanRepeatHook reports whether the activation hook may run again for the active image, and no run of it is due anyway.
func (r ReferenceStatus) CanRepeatHook() bool {
	return r.Phase != PhaseApplying && r.Selected == r.Active && r.findRejection(r.Active) == "" && r.ActiveRefusal == nil
}

// IsUnsigned reports whether image is one of UnsignedImages.
func (r ReferenceStatus) IsUnsigned(image Image) bool {
	return slices.Contains(r.UnsignedImages, image)
}

// IsCurrentRejected reports whether the ready image has failed and is not tried again.
func (r ReferenceStatus) IsCurrentRejected() bool { return r.findRejection(r.Current) != "" }

// NeedsAnnouncement reports whether the ready hook is due, and may run.
func (r ReferenceStatus) NeedsAnnouncement() bool {
	return r.Current.Version != r.AnnouncedVersion && r.CurrentRefusal == nil
}

// DescribeWait returns the IsUpdateLocked and WaitReason of protocol.ImageStatus.
func (r ReferenceStatus) DescribeWait() (isUpdateLocked bool, reason string) {
	switch {
	case r.IsDeferred(), r.isAwaitingFiles():
		return false, r.DeferralReason
	case r.Selected != r.Active && r.WaitReason == ErrUnverified.Error():
		return false, r.WaitReason
	case r.Selected != r.Active:
		return true, ""
	case r.CurrentRefusal != nil && (r.IsHealthCheckPending || !r.IsCurrentActive()):
		return false, r.CurrentRefusal.Error()
	case !r.IsHealthCheckPending && (!r.NeedsStep() || r.IsCurrentActive() || !r.IsCurrentRejected()): // A rollback's step may wait too.
		return false, ""
	case r.WaitReason == ErrUpdatesLocked.Error():
		return true, ""
	default:
		return false, r.WaitReason
	}
}

func (s *state) describeReferences() map[string]ReferenceStatus {
	statuses := map[string]ReferenceStatus{}
	for reference := range s.Pointers {
		statuses[reference] = s.describeReference(reference)
	}
	return statuses
}

func (s *state) describeReference(reference string) ReferenceStatus {
	p := s.Pointers[reference]
	status := ReferenceStatus{Pointer: p, Selected: s.selectActive(p), HealthFailure: p.findRejection(p.Current)}
	status.CurrentRefusal, status.ActiveRefusal = s.checkEligibility(p.Current), s.checkEligibility(p.Active)
	status.StartImage = s.getStartImage(reference)
	_, status.hasDirectory = s.Directories[reference]
	status.versionsWithoutFiles = s.versionsWithoutFiles
	status.IsStartImageUsable = s.isUsableFallback(&p, status.StartImage)
	status.ChangeConditions = s.listChangeConditions(status.Selected, s.selectExemption(p, status.Selected))
	status.StepConditions = s.listConditions(reference, p.getStepExemption())
	status.HookConditions = s.listConditions(reference, p.HookExemption)
	status.CanRevertChange = s.canRevertChange(p)
	status.IsDamaged = !s.isComplete(p.Current) || !s.isComplete(p.Active)
	status.IsSoaking = s.isSoaking(p.Active)
	status.SoakDuration, status.StageSoakDuration = s.getSoakDurations(reference)
	status.UnsignedImages = slices.DeleteFunc([]Image{p.Current, p.Active, p.Fallback, status.StartImage}, func(image Image) bool { return !s.isUnsigned(image) })
	isCurrentActive := p.IsCurrentActive()

	switch {
	case status.HealthFailure != "" && p.Failure != "":
		status.HealthFailure += "; after the rollback, " + p.Failure
	case status.HealthFailure == "" && isCurrentActive:
		status.HealthFailure = cmp.Or(p.Failure, p.RepeatedFailure)
	case status.HealthFailure == "":
		status.ActiveFailure = cmp.Or(p.findRejection(p.Active), p.Failure, p.RepeatedFailure)
		if status.ActiveFailure == "" && !s.isComplete(p.Active) {
			status.ActiveFailure = status.ActiveRefusal.Error()
		}
	}

	awaitsResult := status.HealthFailure == "" && (!isCurrentActive || p.Phase != PhaseHealthy)
	status.IsHealthCheckPending = s.isChecked(reference) && status.Selected.hasContentOf(p.Current) && awaitsResult
	if isCurrentActive && status.HealthFailure == "" && status.IsUnsigned(p.Active) { // The robot counts as behind, and DescribeWait says why.
		status.IsHealthCheckPending = true
	}
	return status
}
