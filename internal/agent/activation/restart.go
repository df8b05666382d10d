package activation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/permit"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
)

// maxActivationCheckDuration limits an attempt of the activation check, during which no other step runs.
const maxActivationCheckDuration = 30 * time.Second

var errActivationCheck = errors.New("the activation check does not succeed")

// ComputeRestartDuration returns permit.Config.RestartDuration.
func (o Options) ComputeRestartDuration() (duration time.Duration) {
	for _, actions := range o.listActions() {
		for _, script := range []string{actions.ActivationHook, actions.HealthCheck} {
			if script != "" {
				duration += o.Timeout + terminationDelay + clientExitTimeout
			}
		}
	}
	return duration
}

// admitHook is admitRestart for the activation hook of step. hasSlotEnded is nil if the hook needs no slot.
func (s *Supervisor) admitHook(ctx context.Context, step store.Activation) (hasSlotEnded func() bool, err error) {
	statuses, err := s.Store.ListReferences()
	if err != nil {
		return nil, err
	}
	status := statuses[step.Active.Reference]
	err = s.admitRestart(ctx, step.Active, status.StepConditions)
	if err != nil && !errors.Is(err, store.ErrUpdatesLocked) && status.CanRevertChange && ctx.Err() == nil {
		return nil, s.revertChange(step, err)
	}
	if err != nil || !status.StepConditions.NeedsSlot {
		return nil, err
	}
	return s.Gate.NewSlotEndCheck(), nil
}

// revertChange returns cause, which has deferred the hook of step, or else why the change remains.
func (s *Supervisor) revertChange(step store.Activation, cause error) error {
	if err := s.acquireLock(); err != nil {
		return err
	}
	return cmp.Or(s.Store.RevertChange(step, cause.Error()), cause)
}

// admitRestart returns nil once it holds the update lock, and has given the store a permit for conditions. It records any
// other reason than the lock as that of a deferral.
func (s *Supervisor) admitRestart(ctx context.Context, image store.Image, conditions store.Conditions) error {
	s.Store.SetPermit(store.Permit{})
	if conditions.IsEmpty() {
		return s.acquireLock()
	}

	expiryTime, err := s.satisfyConditions(ctx, image, conditions)
	if err == nil && time.Until(expiryTime) < permit.Lifetime/2 { // The robot may have left its dock while the registry granted the slot.
		expiryTime, err = s.satisfyConditions(ctx, image, conditions)
	}
	if err == nil {
		s.Store.SetPermit(store.Permit{Conditions: conditions, ExpiryTime: expiryTime})
		return nil
	}

	reason := err.Error()
	if errors.Is(err, store.ErrUpdatesLocked) {
		reason = ""
	}
	statuses, _ := s.Store.ListReferences() // A slow copy has changed the reason since the caller's read.
	if reason != statuses[image.Reference].DeferralReason && ctx.Err() == nil {
		_ = s.Store.SetDeferralReason(image.Reference, reason) // The next attempt repeats it.
	}
	return err
}

// satisfyConditions takes the slot last, so that a robot which cannot restart keeps no other from doing so.
func (s *Supervisor) satisfyConditions(ctx context.Context, image store.Image, conditions store.Conditions) (expiryTime time.Time, err error) {
	checkWindow := func() error {
		if !conditions.NeedsWindow {
			return nil
		}
		return s.Gate.CheckWindow(ctx, conditions.Policy)
	}
	if !conditions.Files.IsZero() {
		if err := s.prepareSelectedFiles(ctx, image); err != nil {
			return expiryTime, err
		}
	}
	if conditions.NeedsPolicy {
		s.Gate.RequestPolicy(ctx)
		return expiryTime, permit.ErrPolicyChanged
	}
	if err := checkWindow(); err != nil {
		return expiryTime, err
	}
	if conditions.NeedsCheck && s.runActivationCheck(ctx, image) != nil {
		return expiryTime, errActivationCheck
	}

	expiryTime = time.Now().Add(permit.Lifetime)
	if err := s.acquireLock(); err != nil {
		return expiryTime, err
	}
	if conditions.NeedsSlot {
		if err := s.Gate.AcquireSlot(ctx, conditions); err != nil {
			return expiryTime, err
		}
	}
	return expiryTime, checkWindow()
}

func (s *Supervisor) runActivationCheck(ctx context.Context, image store.Image) error {
	ctx, cancel := notify.WithPausableTimeout(ctx, maxActivationCheckDuration)
	defer cancel()
	return s.runHook(ctx, hook{script: s.ActivationCheck}, image)
}

// maintainSlot keeps the robot's restart slot while any followed reference is restarting.
func (s *Supervisor) maintainSlot(ctx context.Context, statuses map[string]store.ReferenceStatus) {
	if s.Gate == nil {
		return
	}
	isRestarting := false
	for _, reference := range s.Followed {
		isRestarting = isRestarting || statuses[reference.String()].IsRestarting()
	}
	s.Gate.MaintainSlot(ctx, isRestarting)
}
