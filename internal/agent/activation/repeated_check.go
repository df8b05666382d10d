package activation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
)

// DefaultSoakInterval separates the health checks during a soak if Options.HealthInterval is zero.
const DefaultSoakInterval = 10 * time.Second

// soakWriteCount is the number of writes in which a robot stores the progress of its soak.
const soakWriteCount = 16

// slowCheckDuration is the least by which monitor.computeMaxGap exceeds the interval.
const slowCheckDuration = 2 * pollInterval

// ValidateRepetition checks the options of repeated health checks.
func (o Options) ValidateRepetition() error {
	switch {
	case o.HealthInterval < 0:
		return fmt.Errorf("invalid health-interval %s: expected a positive duration", o.HealthInterval)
	case o.HealthInterval > 0 && !o.hasHealthCheck():
		return errors.New("health-interval needs a health-check to repeat")
	case o.HealthFailureCount < 1:
		return fmt.Errorf("invalid health-failures %d: expected 1 or more", o.HealthFailureCount)
	}
	return nil
}

// repeatHealthChecks runs the checks that are due. Run calls it only while no step can proceed, so no check overlaps a hook.
func (s *Supervisor) repeatHealthChecks(ctx context.Context) {
	if !s.hasHealthCheck() || s.storeResult != nil {
		return
	}
	statuses, err := s.Store.ListReferences()
	if err != nil {
		return // advanceAll reports it.
	}

	s.updateMonitors(statuses)
	s.publishHealth()
	for name, current := range s.monitors {
		if time.Since(current.lastCheckTime) >= current.Interval && s.storeResult == nil && !s.isCheckPostponed(name, statuses) {
			s.repeatHealthCheck(ctx, current, statuses[name], statuses)
			s.publishHealth()
		}
	}
}

func (s *Supervisor) recordCheckDuration(reference string, duration time.Duration, failure error) {
	if s.isSlowlyFailing == nil {
		s.isSlowlyFailing = map[string]bool{}
	}
	s.isSlowlyFailing[reference] = failure != nil && duration > slowCheckDuration
}

// isCheckPostponed reports whether the health check of reference would only confirm a stored failure, and restart the soak of another
// reference. Checks never overlap, because they may share a device. It runs again once that image has outlasted its rollout's soaks.
func (s *Supervisor) isCheckPostponed(reference string, statuses map[string]store.ReferenceStatus) bool {
	own := statuses[reference]
	if !s.isSlowlyFailing[reference] || own.IsSoaking || cmp.Or(own.Failure, own.RepeatedFailure) == "" {
		return false
	}
	for name, current := range s.monitors {
		if other := statuses[name]; other.IsSoaking && !current.IsFailing && current.HealthyDuration < other.SoakDuration+other.StageSoakDuration {
			return true
		}
	}
	return false
}

// updateMonitors keeps a monitor for each activation whose check is to be repeated.
func (s *Supervisor) updateMonitors(statuses map[string]store.ReferenceStatus) {
	monitors := map[string]*monitor{}
	for _, reference := range s.Followed {
		name := reference.String()
		status := statuses[name]
		// A failure that was reported during a soak ends only with a passed check.
		isRepeated := s.HealthInterval > 0 || status.IsSoaking || status.RepeatedFailure != ""
		if !isRepeated || !status.NeedsRepeatedCheck() || s.StepFuncs[name] != nil || s.getActions(name).HealthCheck == "" {
			continue
		}
		current := s.monitors[name]
		if current == nil || current.activationNumber != status.Number {
			current = &monitor{activationNumber: status.Number, hasPassed: status.Number != 0 && s.passedActivations[name] == status.Number}
			current.Reference, current.Version, current.Interval = reference, status.Active.Version, cmp.Or(s.HealthInterval, DefaultSoakInterval)
			if current.hasPassed {
				current.lastCheckTime = time.Now()
			}
		}
		monitors[name] = current
	}
	s.monitors = monitors
}

// recordFirstPass notes that this process has seen the health check of step succeed.
func (s *Supervisor) recordFirstPass(step store.Activation) {
	if s.passedActivations == nil {
		s.passedActivations = map[string]uint64{}
	}
	s.passedActivations[step.Active.Reference] = step.Number
}

func (s *Supervisor) repeatHealthCheck(ctx context.Context, current *monitor, status store.ReferenceStatus, statuses map[string]store.ReferenceStatus) {
	if s.verifyImage(ctx, status.Active) != nil || s.Store.CheckActivation(ctx, status.Active) != nil { // A check may start the image.
		return
	}
	checkContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.cancelOnNewSelection(checkContext, cancel, statuses)

	current.isRunning = true
	defer func() { current.isRunning = false }()
	s.publishHealth()
	startTime := time.Now()
	failure := s.runCheck(checkContext, status.Active, &lastLineWriter{})
	result := checkResult{startTime: startTime, duration: time.Since(startTime), isPassed: failure == nil}
	if failure != nil {
		waitWhileShuttingDown(ctx)
	}
	if checkContext.Err() != nil {
		return
	}
	if failure != nil && !current.IsFailing {
		s.Logger.Warn("a repeated health check has failed", "reference", current.Reference, "error", failure)
	}

	// An application that crashes repeatedly passes some checks, so during a soak only a whole soak ends a series of failures.
	rules := checkRules{Options: s.Options, roundDuration: s.sumCheckDurations()}
	if status.IsSoaking && !status.IsSoakDoubtful() {
		rules.recoveryDuration = status.StageSoakDuration
	}

	// Only a change is stored and reported, even if the output differs at each failure.
	hasFailed, isStoredAsFailed := current.recordCheck(result, rules), status.RepeatedFailure != ""
	s.storeSoakedDuration(current, status)
	needsConfirmation := hasFailed && status.IsSoakDoubtful() && !current.isSoakConfirmed
	if needsConfirmation {
		current.isSoakConfirmed = s.RefreshTag(checkContext, current.Reference) == nil
	}
	isRecordTrusted := !status.IsSoakDoubtful() || current.isSoakConfirmed
	switch {
	case hasFailed && !isStoredAsFailed, needsConfirmation && current.isSoakConfirmed:
		s.Logger.Error("image failed after it had passed its health check", "reference", current.Reference, "digest", current.Version, "error", failure)
	case failure == nil && isStoredAsFailed && current.failureCount == 0:
		s.Logger.Info("image passes its health check again", "reference", current.Reference, "digest", current.Version)
	default:
		return
	}
	_ = s.recordResult(ctx, func() error { return s.Store.FinishRepeatedCheck(status.Activation, failure, isRecordTrusted) }) // advanceAll repeats a failed write.
	s.publishImages(ctx)
}

// storeSoakedDuration lets the healthy time outlast restarts. The next check repeats a failed write.
func (s *Supervisor) storeSoakedDuration(current *monitor, status store.ReferenceStatus) {
	added := current.HealthyDuration - current.storedDuration
	isDue := status.IsSoaking && !status.IsSoakDoubtful() && added >= status.SoakDuration/soakWriteCount
	if isDue && s.Store.AddSoakedDuration(status.Activation, added) == nil {
		current.storedDuration = current.HealthyDuration
	}
}

func (s *Supervisor) publishImages(ctx context.Context) {
	if s.PublishImages != nil {
		_ = s.PublishImages(ctx) // The images are also published periodically.
	}
}

// cancelOnNewSelection keeps a slow check from delaying an update or a rollback.
func (s *Supervisor) cancelOnNewSelection(ctx context.Context, cancel func(), initial map[string]store.ReferenceStatus) {
	isUnchanged := func(left, right store.ReferenceStatus) bool {
		return left.Number == right.Number && left.Selected.Version == right.Selected.Version
	}
	for notify.Sleep(ctx, pollInterval) == nil {
		if statuses, err := s.Store.ListReferences(); err == nil && !maps.EqualFunc(initial, statuses, isUnchanged) {
			cancel()
		}
	}
}
