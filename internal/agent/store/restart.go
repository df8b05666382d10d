package store

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// This file has the stored inputs of checkRestart. The agent's supervisor evaluates the Conditions, and states the result in a
// Permit. Every other process has none, so it leaves such a restart to the agent, also after a boot.

// ErrDeferred reports a restart that lacks one of its Conditions.
var ErrDeferred = errors.New("the agent has not yet evaluated the conditions for a restart")

// Exemption states which conditions a restart ignores. Each value includes the lower ones. The values are stored.
type Exemption uint8

const (
	// ExemptFromNothing is for an update, and for a rollback by the registry.
	ExemptFromNothing Exemption = iota
	// ExemptFromWindow is for an urgent rollback, and for one from an image that has failed after it had passed its check.
	ExemptFromWindow
	// ExemptFromCheck needs only a slot. It is for "wisp activate", and for a rollback from an image that has just been started:
	// the activation check may depend on the application that has failed.
	ExemptFromCheck
	// ExemptFromAll is for what restarts nothing, such as the first image of a reference.
	ExemptFromAll
)

// Conditions are what one restart needs. The zero value needs nothing.
type Conditions struct {
	Reference string
	Policy    protocol.ActivationPolicy
	// NeedsPolicy means that the record of Reference names a later policy than Policy, or is of a former site. No Permit
	// replaces that.
	NeedsPolicy                        bool
	NeedsWindow, NeedsCheck, NeedsSlot bool
	// Files, unless zero, is the manifest whose copy must be in the reference's published directory.
	Files object.Digest
	// IsLastRestart means that the slot need not also cover a rollback.
	IsLastRestart bool
}

// IsEmpty reports whether the restart needs no Permit.
func (c Conditions) IsEmpty() bool {
	return !c.NeedsPolicy && !c.NeedsWindow && !c.NeedsCheck && !c.NeedsSlot && c.Files.IsZero()
}

// Permit states that Conditions have held until a moment ago.
type Permit struct {
	Conditions Conditions
	ExpiryTime time.Time
}

func (p Permit) satisfies(required Conditions) bool {
	granted := p.Conditions
	switch {
	case required.IsEmpty():
		return true
	case required.NeedsPolicy, granted.Reference != required.Reference, granted.Policy.Revision != required.Policy.Revision:
		return false
	}
	lacksWindow := required.NeedsWindow && !granted.NeedsWindow
	lacksCheck := required.NeedsCheck && !granted.NeedsCheck
	lacksSlot := required.NeedsSlot && !granted.NeedsSlot
	lacksFiles := !required.Files.IsZero() && granted.Files != required.Files
	return !lacksWindow && !lacksCheck && !lacksSlot && !lacksFiles
}

// SetPermit replaces the permit that ActivatePending and BeginStep of this Store use.
func (s *Store) SetPermit(permit Permit) { s.permit.Store(&permit) }

func (s *Store) getPermit() Permit {
	if permit := s.permit.Load(); permit != nil && time.Now().Before(permit.ExpiryTime) {
		return *permit
	}
	return Permit{}
}

// selectExemption returns that of the change from p.Active to image.
func (s *state) selectExemption(p Pointer, image Image) Exemption {
	isRejected := p.findRejection(p.Active) != ""
	// The check of such an image cannot finish, and so cannot reject it.
	isTrialCancelled := p.IsOnTrial && p.Failure == "" && !s.isEligible(p.Active)
	hasOnlyFailed := p.Failure != "" && !slices.ContainsFunc(p.PassedImages, p.Active.hasContentOf)
	switch {
	case p.Active.Version.IsZero(), image.hasContentOf(p.Active), s.isUnpublishedFirstImage(p):
		return ExemptFromAll
	case isRejected && p.Phase != PhaseHealthy, isTrialCancelled, hasOnlyFailed:
		return ExemptFromCheck
	case isRejected:
		return ExemptFromWindow
	case s.isUrgentlyWithdrawn(p.Active):
		return ExemptFromWindow
	default:
		return ExemptFromNothing
	}
}

// isUrgentlyWithdrawn reports whether a rollback that ignores activation windows has withdrawn image.
func (s *state) isUrgentlyWithdrawn(image Image) bool {
	record := s.Tags[image.Reference].decodeSigned()
	isListed := record.UrgentVersions == "" || record.UrgentVersions.HasVersion(image.Version)
	return image.Sequence < record.UrgentSequence && isListed && s.isWithdrawn(image)
}

// isUnpublishedFirstImage reports whether no image of the reference has been able to start, because p.Active still lacks its files.
func (s *state) isUnpublishedFirstImage(p Pointer) bool {
	_, hasDirectory := s.Directories[p.Active.Reference]
	return hasDirectory && p.Phase == PhaseApplying && p.HookExemption == ExemptFromAll && !p.IsOnTrial
}

// getStepExemption returns that of the step of a.Phase. Only the activation hook restarts the application. After an interrupted
// attempt or a boot, the application may run the unchecked image, so its restart has begun.
func (a *Activation) getStepExemption() Exemption {
	switch {
	case a.Phase != PhaseApplying:
		return ExemptFromAll
	case a.AttemptCount > 0, a.Replaced.mayHaveStartedSuccessor():
		return max(a.HookExemption, ExemptFromCheck)
	default:
		return a.HookExemption
	}
}

// getPolicyRevision returns the revision of the policy that the version of r waits for.
func (r TagRecord) getPolicyRevision() uint64 {
	var resolution protocol.Resolution
	_ = protocol.Unmarshal(r.Signed, &resolution) // A reference without a record waits for none.
	return max(resolution.PolicyRevision, r.decodeSigned().PolicyRevision)
}

// mayLackPolicy reports whether the stored policy may be older than the record of reference.
func (s *state) mayLackPolicy(reference string) bool {
	return s.Tags[reference].getPolicyRevision() > s.getPolicy().Revision || s.hasRecordOfOtherSite(reference)
}

func (s *state) getPolicy() protocol.ActivationPolicy {
	policy, _ := s.ActivationPolicy.Signed.DecodeUnverified() // It is absent, or was verified before it was stored.
	return policy
}

func (s *state) listConditions(reference string, exemption Exemption) Conditions {
	if exemption == ExemptFromAll {
		return Conditions{}
	}
	policy := s.getPolicy()
	return Conditions{
		Reference: reference, Policy: policy,
		NeedsPolicy:   exemption < ExemptFromCheck && s.mayLackPolicy(reference),
		NeedsWindow:   exemption < ExemptFromWindow && len(policy.Windows) > 0,
		NeedsCheck:    exemption < ExemptFromCheck && s.HasActivationCheck,
		NeedsSlot:     policy.MaxConcurrent > 0,
		IsLastRestart: exemption == ExemptFromCheck,
	}
}

// listChangeConditions returns the conditions for image to replace the active one.
func (s *state) listChangeConditions(image Image, exemption Exemption) Conditions {
	conditions := s.listConditions(image.Reference, exemption)
	if _, hasDirectory := s.Directories[image.Reference]; hasDirectory && exemption != ExemptFromAll {
		conditions.Files = image.Manifest
	}
	return conditions
}

// isAwaitingFiles reports a wait for the copy of Selected. The site has not asked for that, so it is no deferral.
func (r ReferenceStatus) isAwaitingFiles() bool {
	return r.Selected != r.Active && strings.HasPrefix(r.DeferralReason, ErrUnprepared.Error())
}

// IsDeferred reports whether the change to Selected, or else the hook of Active, waits for DeferralReason.
func (r ReferenceStatus) IsDeferred() bool {
	if r.Selected != r.Active {
		return r.DeferralReason != "" && !r.ChangeConditions.IsEmpty() && !r.isAwaitingFiles()
	}
	return r.DeferralReason != "" && r.NeedsStep() && !r.StepConditions.IsEmpty()
}

// IsRestarting reports whether the application may be out of service because of an activation: from the change of the active
// image until its first health check has passed, or a rollback has ended. A failure that has no rollback ends it too.
func (r ReferenceStatus) IsRestarting() bool {
	if isRollbackDue := r.ChangeConditions.IsLastRestart && r.Failure == ""; isRollbackDue {
		return true
	}
	isHookWaiting := r.Phase == PhaseApplying && r.getStepExemption() < ExemptFromCheck && (r.DeferralReason != "" || r.WaitReason != "")
	return r.NeedsStep() && r.Failure == "" && !isHookWaiting
}

// replacedImage is the healthy image that a change has replaced. Its other fields are as in Activation.
type replacedImage struct {
	Image           Image         `json:"image"`
	RepeatedFailure string        `json:"repeated_failure,omitempty"`
	SoakedDuration  time.Duration `json:"soaked_duration,omitempty"`
	// BootID is that of the change. It is empty if a published directory keeps starts on Image.
	BootID string `json:"boot_id,omitempty"`
	// IsStillRegistered means that a container runtime had not accepted the successor at the last attempt of that boot.
	IsStillRegistered bool `json:"is_still_registered,omitempty"`
	// HasOtherHookBegun is set by the hook of another reference, which may restart all applications. It prevents
	// RevertChange, but is no exemption, because that hook may as well have restarted only its own.
	HasOtherHookBegun bool `json:"has_other_hook_begun,omitempty"`
}

// mayHaveStartedSuccessor reports whether the application may have started since the change, and not with r.Image.
func (r replacedImage) mayHaveStartedSuccessor() bool {
	return r.BootID != "" && r.BootID != readBootID() && !r.IsStillRegistered
}

// setWaitReason also updates a.Replaced. The verification precedes the registration with the runtimes, and the Conditions and the
// update lock follow it.
func (a *Activation) setWaitReason(reason string) {
	if a.WaitReason = reason; a.Replaced.BootID == readBootID() && reason != ErrUnverified.Error() {
		a.Replaced.IsStillRegistered = reason != ErrUpdatesLocked.Error() && reason != a.DeferralReason
	}
}

// recordOtherHook precedes an activation hook, and marks the references whose own hook is still due.
func (s *state) recordOtherHook() {
	for reference, p := range s.Pointers {
		if p.Replaced.BootID != "" && !p.Replaced.IsStillRegistered {
			p.Replaced.HasOtherHookBegun = true
			s.Pointers[reference] = p
		}
	}
}

// describeReplacement returns Activation.Replaced for a change from p.Active.
func (s *state) describeReplacement(p Pointer) replacedImage {
	if p.Phase != PhaseHealthy {
		return p.Replaced
	}
	replaced := replacedImage{Image: p.Active, RepeatedFailure: p.RepeatedFailure, SoakedDuration: p.SoakedDuration}
	if _, hasDirectory := s.Directories[p.Active.Reference]; !hasDirectory {
		replaced.BootID = readBootID()
	}
	return replaced
}

// canRevertChange reports whether the application still runs p.Replaced, and starts may use that again. Manual activation
// would not select p.Active again.
func (s *state) canRevertChange(p Pointer) bool {
	mayRunSuccessor := p.getStepExemption() >= ExemptFromCheck || (p.Replaced.HasOtherHookBegun && !p.Replaced.IsStillRegistered)
	return !mayRunSuccessor && !s.IsActivationManual && s.isUsableFallback(&p, p.Replaced.Image)
}

// RevertChange makes the replaced image active again, without a restart, because the hook of step has to wait for reason. Starts
// would otherwise use an unchecked image meanwhile. The caller must hold an ExclusiveLock.
func (s *Store) RevertChange(step Activation, reason string) error {
	return s.updateStep(step, func(current *state, p *Pointer) error {
		if !current.canRevertChange(*p) {
			return ErrStepObsolete
		}
		replaced := p.Replaced
		p.restartSteps()
		p.Active, p.RepeatedFailure, p.SoakedDuration = replaced.Image, replaced.RepeatedFailure, replaced.SoakedDuration
		p.Phase, p.HookExemption, p.DeferralReason = PhaseHealthy, ExemptFromNothing, reason
		// The application may have restarted by itself meanwhile. This hook runs only if no other image follows.
		p.IsHookRequested = replaced.BootID != ""
		return nil
	})
}

// SetDeferralReason stores Activation.DeferralReason.
func (s *Store) SetDeferralReason(reference, reason string) error {
	return s.updatePointer(reference, func(_ *state, p *Pointer) error {
		p.DeferralReason = reason
		return nil
	})
}

// SetActivationCheck durably selects whether restarts need the robot's activation check.
func (s *Store) SetActivationCheck(isRequired bool) error {
	return s.storeSetting("activation check", func(current *state) (isModified bool) {
		isModified, current.HasActivationCheck = current.HasActivationCheck != isRequired, isRequired
		return isModified
	})
}

// ActivationPolicy is the latest policy of the robot's site, or zero.
type ActivationPolicy struct {
	ClusterID string                                     `json:"cluster_id"`
	Signed    protocol.Signed[protocol.ActivationPolicy] `json:"signed"`
}

// GetActivationPolicy returns the argument of the last SetActivationPolicy.
func (s *Store) GetActivationPolicy() (ActivationPolicy, error) {
	current, err := s.readState()
	if err != nil {
		return ActivationPolicy{}, err
	}
	return current.ActivationPolicy, nil
}

// SetActivationPolicy durably stores policy, whose signature the caller has verified.
func (s *Store) SetActivationPolicy(policy ActivationPolicy) error {
	return s.storeSetting("activation policy", func(current *state) (isModified bool) {
		isModified, current.ActivationPolicy = !reflect.DeepEqual(current.ActivationPolicy, policy), policy
		return isModified
	})
}

// RestartSlot is the robot's side of a restart slot. Package permit defines its rules.
type RestartSlot struct {
	// ID, unless zero, may have been granted. It is known to be until EndTime, by the clock of the boot BootID.
	ID      uint64        `json:"id,omitempty"`
	BootID  string        `json:"boot_id,omitempty"`
	EndTime time.Duration `json:"end_time,omitempty"`
	// ReleasedID, unless zero, is a slot that the robot no longer uses, and that the registry may still record.
	ReleasedID uint64 `json:"released_id,omitempty"`
}

// GetRestartSlot returns the argument of the last SetRestartSlot, without an EndTime if that was before the boot.
func (s *Store) GetRestartSlot() (RestartSlot, error) {
	current, err := s.readState()
	if err != nil {
		return RestartSlot{}, err
	}
	if current.RestartSlot.BootID != readBootID() {
		current.RestartSlot.EndTime = 0
	}
	return current.RestartSlot, nil
}

// SetRestartSlot durably stores slot, and sets its BootID. It needs no free disk space.
func (s *Store) SetRestartSlot(slot RestartSlot) error {
	if slot.BootID = ""; slot.EndTime != 0 {
		slot.BootID = readBootID()
	}
	return s.updateState(func(current *state) bool {
		current.RestartSlot = slot
		return true
	})
}
