// Package activation executes the steps of the store's activation state machine: a robot's hooks and health checks.
// It uses the network only through Gate and RefreshTag. A step is recorded before it begins and after it ends, so a crash repeats at most that step.
package activation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/permit"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	pollInterval = time.Second
	// maxRetryDelay separates the repetitions of a failed step when there is no image to return to.
	maxRetryDelay = time.Minute
	// stopSignalDelay is how long the agent may take to notice a signal that has also ended its hook.
	stopSignalDelay = time.Second
)

// Options selects how images are activated. Commands are for sh -c; an empty one succeeds.
type Options struct {
	IsManual       bool
	ReadyHook      string
	ActivationHook string
	// ActivationCheck must succeed immediately before each change of the active image, and before its hook.
	ActivationCheck string
	// HealthCheck is repeated until it succeeds or Timeout has passed.
	HealthCheck string
	// HealthInterval separates the repetitions of HealthCheck after its first success. Zero repeats it only during a soak,
	// at DefaultSoakInterval.
	HealthInterval time.Duration
	// HealthFailureCount consecutive failures of those repetitions are a failure of the image.
	HealthFailureCount int
	// ReferenceActions replaces ReadyHook, ActivationHook and HealthCheck for some references.
	ReferenceActions map[string]Actions
	// Timeout limits each hook and each health check.
	Timeout time.Duration
	// RegisterImage, unless nil, gives the active image of reference to a container runtime. ActivationHook and HealthCheck
	// wait for its success.
	RegisterImage func(ctx context.Context, reference string) error
	// Runtimes are those in which a command may start a container.
	Runtimes []Runtime
	// TerminatorArguments, followed by the ID of a process group, make this program call TerminateProcessGroup with Runtimes.
	TerminatorArguments []string
}

// StepFunc performs the step of step.Phase. failure is its result, and err states why it has none.
type StepFunc func(ctx context.Context, step store.Activation) (failure, err error)

// Store is the part of store.Store that a Supervisor uses.
type Store interface {
	ConfigureActivation(isManual bool, checkedReferences []string) error
	SetActivationCheck(isRequired bool) error
	SetDeferralReason(reference, reason string) error
	RevertChange(step store.Activation, reason string) error
	SetUnpreparedManifest(reference string, root object.Digest) error
	SetPermit(permit store.Permit)
	ListReferences() (map[string]store.ReferenceStatus, error)
	TryLockExclusive() (*store.ExclusiveLock, error)
	LockExclusive() (*store.ExclusiveLock, error)
	VerifyImage(ctx context.Context, image store.Image) error
	CheckActivation(ctx context.Context, image store.Image) error
	ActivatePending(ctx context.Context) error
	BeginAnnouncement(ctx context.Context, image store.Image) error
	FinishAnnouncement(image store.Image) error
	SetWaitReason(step store.Activation, reason string) error
	BeginStep(ctx context.Context, step store.Activation) error
	RestartSteps(step store.Activation) error
	MarkRestartRequested(damaged store.DamagedInstance) error
	FinishStep(step store.Activation, failure error) error
	FinishRepeatedCheck(step store.Activation, failure error, isRecordTrusted bool) error
	AddSoakedDuration(step store.Activation, duration time.Duration) error
}

// Supervisor applies Options to the followed references of one store. It is not safe for concurrent use.
type Supervisor struct {
	Options
	Store    Store
	Followed []protocol.Reference
	// StepFuncs replaces the hooks, the health check and RegisterImage for some of Followed.
	StepFuncs map[string]StepFunc
	Logger    *slog.Logger
	// Gate is required at a site with an activation policy.
	Gate *permit.Gate

	// RefreshTag stores the registry's present record of a tag. It is required for a rollout with stages.
	RefreshTag func(context.Context, protocol.Reference) error

	// ListDamagedInstances, unless nil, returns the mounts and containers that the activation hook should replace.
	ListDamagedInstances func(context.Context) []store.DamagedInstance

	// PublishHealth, unless nil, receives the results of the repeated health checks whenever they change.
	PublishHealth func([]protocol.ImageHealth)
	// PublishImages, unless nil, shows the site at once that a health check has changed the store.
	PublishImages func(context.Context) error

	// monitors has the references whose health check is repeated.
	monitors map[string]*monitor
	health   healthPublisher
	// passedActivations has, by reference, the number of the latest activation whose first check this process has seen pass.
	passedActivations map[string]uint64
	// isSlowlyFailing has the references whose latest health check has failed after more than slowCheckDuration.
	isSlowlyFailing map[string]bool
	// storeResult, unless nil, writes a result that the disk has refused. No step begins until it succeeds.
	storeResult func() error
	retries     map[string]retry
	// copyFailureTime is that of the latest failure that recordCopyResult has stored.
	copyFailureTime time.Time
	// lock, unless nil, is kept from a change of the active image until its hook has ended.
	lock *store.ExclusiveLock
	// lockRequest, unless nil, is the result of requestLock.
	lockRequest <-chan *store.ExclusiveLock
	// verifications holds the running and the successful ones.
	verifications map[store.HeldManifest]*verification
	// maxCheckCount, unless zero, ends a health check before its timeout. Tests set it.
	maxCheckCount int
}

// retry delays the repetition of a failed step of one activation.
type retry struct {
	activationNumber uint64
	delay            time.Duration
	time             time.Time
}

// ConfigureStore stores the options that other processes need. Call it before any image is installed.
func (s *Supervisor) ConfigureStore() error {
	var checkedReferences []string
	for _, reference := range s.Followed {
		if actions := s.getActions(reference.String()); actions.HealthCheck != "" || actions.affectsApplication() || s.StepFuncs[reference.String()] != nil {
			checkedReferences = append(checkedReferences, reference.String())
		}
	}
	return errors.Join(s.Store.SetActivationCheck(s.ActivationCheck != ""), s.Store.ConfigureActivation(s.IsManual, checkedReferences))
}

// Run supervises until ctx ends.
func (s *Supervisor) Run(ctx context.Context) {
	defer s.waitForVerifications()
	defer s.releaseLock()
	for lastFailure := ""; ctx.Err() == nil; {
		hasAdvanced, err := s.advanceAll(ctx)
		if err != nil && err.Error() != lastFailure && ctx.Err() == nil {
			s.Logger.Warn("activation is waiting", "cause", err)
		}
		lastFailure = fmt.Sprint(err)

		if !hasAdvanced {
			s.repeatHealthChecks(ctx)
			s.waitForLockOrPoll(ctx, errors.Is(err, store.ErrUpdatesLocked))
		}
	}
}

// advanceAll performs the first step that is due and possible. The error states why others are not.
func (s *Supervisor) advanceAll(ctx context.Context) (hasAdvanced bool, err error) {
	defer func() {
		if !hasAdvanced || ctx.Err() != nil {
			s.releaseLock()
		}
	}()
	if s.storeResult != nil {
		err := s.recordResult(ctx, s.storeResult)
		return err == nil, err
	}
	statuses, err := s.Store.ListReferences()
	if err != nil {
		return false, err
	}

	s.maintainSlot(ctx, statuses)
	s.removeUnusedVerifications(statuses)
	for _, step := range append(s.listSteps(statuses), s.listInstanceReplacements(ctx, statuses)...) {
		stepErr := step(ctx)
		if stepErr == nil || errors.Is(stepErr, store.ErrStepObsolete) {
			return true, err
		}
		if err = errors.Join(err, stepErr); s.storeResult != nil || ctx.Err() != nil {
			break
		}
	}
	return false, err
}

// listSteps returns what is due. A change of the active image precedes the steps of the image that it replaces. While the
// update lock is held, the urgent steps precede the others, which release it. A StepFunc may restart the agent, so an update
// of its reference follows every other step.
func (s *Supervisor) listSteps(statuses map[string]store.ReferenceStatus) []func(context.Context) error {
	var urgentSteps, steps, lastSteps []func(context.Context) error
	for reference, status := range statuses {
		change := func(ctx context.Context) error { return s.activateSelected(ctx, status) }
		switch {
		case status.Selected == status.Active:
		case s.StepFuncs[reference] != nil && status.Phase == store.PhaseHealthy:
			lastSteps = append(lastSteps, change)
		default:
			urgentSteps = append(urgentSteps, change)
		}
	}

	for _, reference := range s.Followed {
		status := statuses[reference.String()]
		isAnnounced := !status.NeedsAnnouncement()
		if !isAnnounced {
			steps = append(steps, func(ctx context.Context) error { return s.announceImage(ctx, status.Pointer) })
		}
		step := func(ctx context.Context) error {
			if status.Selected != status.Active && s.isVerifying(status.Selected) {
				return store.ErrUnverified
			}
			err := s.runStep(ctx, status.Activation)
			s.recordWait(ctx, status.Activation, err)
			return err
		}
		last := s.retries[reference.String()]
		isRetryDelayed := last.activationNumber == status.Number && time.Now().Before(last.time)
		awaitsAnnouncement := !isAnnounced && status.IsCurrentActive()
		switch {
		case !status.NeedsStep() || isRetryDelayed || awaitsAnnouncement:
		case status.Phase == store.PhaseChecking && s.isCheckPostponed(reference.String(), statuses):
		case s.lock != nil && isAnnounced && s.isUrgent(status.Activation):
			urgentSteps = append(urgentSteps, step)
		default:
			steps = append(steps, step)
		}
	}
	return slices.Concat(urgentSteps, steps, lastSteps)
}

// isUrgent reports whether step needs the update lock, or is a StepFunc that can proceed, which may have a deadline.
func (s *Supervisor) isUrgent(step store.Activation) bool {
	if s.StepFuncs[step.Active.Reference] != nil {
		return step.WaitReason == ""
	}
	return step.Phase == store.PhaseApplying
}

// activateSelected verifies before it takes the update lock, which applications would otherwise wait for.
func (s *Supervisor) activateSelected(ctx context.Context, status store.ReferenceStatus) error {
	if err := s.verifyImage(ctx, status.Selected); err != nil {
		s.recordWait(ctx, status.Activation, err)
		return err
	}
	if status.WaitReason == store.ErrUnverified.Error() {
		s.recordWait(ctx, status.Activation, store.ErrUpdatesLocked) // Only the lock can delay the image now.
	}
	if err := s.admitRestart(ctx, status.Selected, status.ChangeConditions); err != nil {
		return err
	}
	return s.Store.ActivatePending(ctx)
}

// recordWait stores cause, unless it is nil, as the reason why step has no result.
func (s *Supervisor) recordWait(ctx context.Context, step store.Activation, cause error) {
	if cause != nil && ctx.Err() == nil && cause.Error() != step.WaitReason {
		_ = s.Store.SetWaitReason(step, cause.Error()) // The next attempt of the step repeats it.
	}
}

func (s *Supervisor) announceImage(ctx context.Context, pointer store.Pointer) error {
	ready, failure := pointer.Current, store.ErrInterrupted
	readyHook := s.getActions(ready.Reference).ReadyHook
	if readyHook == "" || s.StepFuncs[ready.Reference] != nil {
		failure = nil
	} else if pointer.AnnouncementCount < store.MaxAttemptCount {
		s.releaseLock()
		if err := s.verifyImage(ctx, ready); err != nil {
			s.recordWait(ctx, pointer.Activation, err)
			return err
		}
		if err := s.Store.BeginAnnouncement(ctx, ready); err != nil {
			return err
		}
		failure = s.runHook(ctx, hook{script: readyHook, mayStartDaemons: true}, ready)
	}

	if failure != nil && ctx.Err() == nil {
		s.Logger.Warn("ready hook failed", "reference", ready.Reference, "error", failure)
	}
	return s.recordResult(ctx, func() error { return s.Store.FinishAnnouncement(ready) })
}

func (s *Supervisor) runStep(ctx context.Context, step store.Activation) error {
	if err := s.verifyImage(ctx, step.Active); err != nil {
		return err
	}
	if err := s.Store.CheckActivation(ctx, step.Active); err != nil {
		return err
	}

	switch runOwnStep := s.StepFuncs[step.Active.Reference]; {
	case runOwnStep != nil:
		s.releaseLock()
		failure, err := runOwnStep(ctx, step)
		if err != nil {
			return err
		}
		return s.finishStep(ctx, step, failure)
	case step.AttemptCount >= store.MaxAttemptCount:
		return s.finishStep(ctx, step, store.ErrInterrupted)
	case step.Phase == store.PhaseApplying:
		return s.applyImage(ctx, step)
	default:
		return s.checkHealth(ctx, step)
	}
}

func (s *Supervisor) finishStep(ctx context.Context, step store.Activation, failure error) error {
	if failure != nil {
		waitWhileShuttingDown(ctx)
	}
	if failure != nil && ctx.Err() == nil {
		s.Logger.Error("image failed after activation", "reference", step.Active.Reference, "digest", step.Active.Version, "error", failure)
		s.delayRetry(step)
	}
	return s.recordResult(ctx, func() error { return s.Store.FinishStep(step, failure) })
}

// applyImage runs the activation hook. It records the result under the update lock, whose next holder may restart the agent.
func (s *Supervisor) applyImage(ctx context.Context, step store.Activation) error {
	actions := s.getActions(step.Active.Reference)
	needsRegistration, err := s.prepareImage(ctx, step)
	if err != nil {
		return err
	}
	if !actions.affectsApplication() { // Holding the lock would delay the activation of a concurrent update.
		s.releaseLock()
		return s.finishStep(ctx, step, nil)
	}

	hasSlotEnded, err := s.admitHook(ctx, step)
	if err != nil {
		return err
	}
	if err := s.Store.BeginStep(ctx, step); err != nil {
		return err
	}
	if actions.PublishFiles != nil {
		if err := actions.PublishFiles(ctx, step.Active); err != nil {
			return s.finishStep(ctx, step, err)
		}
	}
	if needsRegistration && s.RegisterImage != nil {
		if err := s.RegisterImage(ctx, step.Active.Reference); err != nil { // The next attempt waits in prepareImage.
			return err
		}
	}
	failure := s.runHook(ctx, hook{script: actions.ActivationHook, mayStartDaemons: true, lock: s.lock.File, hasSlotEnded: hasSlotEnded}, step.Active)
	if errors.Is(failure, errSlotEnded) { // As after a reboot, the attempt counts as interrupted, and the next one needs a slot.
		return failure
	}
	if failure != nil {
		failure = fmt.Errorf("--on-activate: %w", failure)
		_ = notify.Sleep(ctx, stopSignalDelay) // finishStep checks ctx.
	}
	if failure != nil && step.Failure != "" { // The repeated hooks of two references could otherwise keep the lock forever.
		defer s.releaseLock()
	}
	return s.finishStep(ctx, step, failure)
}

// checkHealth repeats the check until the timeout, unless the image is known to fail, is replaced or must no longer start.
func (s *Supervisor) checkHealth(ctx context.Context, step store.Activation) error {
	if s.releaseLock(); s.getActions(step.Active.Reference).HealthCheck == "" {
		return s.finishStep(ctx, step, nil)
	}
	if _, err := s.prepareImage(ctx, step); err != nil { // After a boot, a runtime may be down, or verify and repair its copy.
		return err
	}
	if err := s.Store.BeginStep(ctx, step); err != nil {
		return err
	}

	checkContext, cancel := notify.WithPausableTimeout(ctx, s.Timeout)
	defer cancel()
	output := &lastLineWriter{copy: os.Stderr} // An attempt that the timeout interrupts may have no output of its own.
	var successor backgroundCopy
	for checkCount := 1; ; checkCount++ {
		failure := s.runCheck(checkContext, step.Active, output)
		if failure == nil {
			s.recordFirstPass(step)
		}
		if failure == nil || step.Failure != "" || checkCount == s.maxCheckCount || notify.Sleep(checkContext, pollInterval) != nil {
			defer s.publishImages(ctx)
			return s.finishStep(ctx, step, failure)
		}
		statuses, err := s.Store.ListReferences()
		if status := statuses[step.Active.Reference]; err == nil && (status.Number != step.Number || s.activateOnceCopied(ctx, status, &successor)) {
			return store.ErrStepObsolete
		}
		// A check may start the image. Without a result, the attempt must not count as interrupted.
		if s.Store.CheckActivation(ctx, step.Active) != nil {
			return s.recordResult(ctx, func() error { return s.Store.RestartSteps(step) })
		}
	}
}

func (s *Supervisor) delayRetry(step store.Activation) {
	delay := pollInterval
	if last := s.retries[step.Active.Reference]; last.activationNumber == step.Number {
		delay = min(max(2*last.delay, pollInterval), maxRetryDelay)
	}
	if s.retries == nil {
		s.retries = map[string]retry{}
	}
	s.retries[step.Active.Reference] = retry{activationNumber: step.Number, delay: delay, time: time.Now().Add(delay)}
}

// recordResult calls write, and keeps it for another attempt if the disk fails. If ctx has ended, the step counts as interrupted.
func (s *Supervisor) recordResult(ctx context.Context, write func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}

	s.storeResult = nil
	err := write()
	if err != nil && !errors.Is(err, store.ErrStepObsolete) && !errors.Is(err, store.ErrImageNotFound) {
		s.storeResult = write
	}
	return err
}
