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

// finishedCheck is the outcome of a repeated check of status.Active.
type finishedCheck struct {
	checkResult
	status  store.ReferenceStatus
	failure error
}

// repeatHealthChecks runs the checks that are due, concurrently, and returns once none runs. Run calls it only while no
// step can proceed, so no check overlaps a hook.
func (s *Supervisor) repeatHealthChecks(ctx context.Context) {
	if !s.hasHealthCheck() || s.storeResult != nil {
		return
	}
	statuses, err := s.Store.ListReferences()
	if err != nil {
		return // advanceAll reports it.
	}
	s.updateMonitors(statuses)
	checkContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.cancelOnNewSelection(checkContext, cancel, statuses)

	results, hasFinished := make(chan finishedCheck), map[string]bool{}
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	s.startDueChecks(ctx, checkContext, hasFinished, results)
	for s.publishHealth(); s.isCheckRunning(nil); s.publishHealth() {
		select {
		case result := <-results:
			name := result.status.Active.Reference
			if hasFinished[name], s.monitors[name].isRunning = true, false; checkContext.Err() == nil {
				s.recordRepeatedCheck(ctx, checkContext, s.monitors[name], result)
			}
		case <-ticker.C:
			if s.isCheckRunning(hasFinished) { // Each reference extends the call only once, so that steps are not delayed forever.
				s.startDueChecks(ctx, checkContext, hasFinished, results)
			}
		}
	}
}

// isCheckRunning reports whether the check of a reference runs that isIgnored lacks.
func (s *Supervisor) isCheckRunning(isIgnored map[string]bool) bool {
	for name, current := range s.monitors {
		if current.isRunning && !isIgnored[name] {
			return true
		}
	}
	return false
}

// startDueChecks sends one value to results for each monitor that it marks as running. It repeats no failed check of
// hasFinished, which could hang again after the others have ended.
func (s *Supervisor) startDueChecks(ctx, checkContext context.Context, hasFinished map[string]bool, results chan<- finishedCheck) {
	statuses, err := s.Store.ListReferences()
	if err != nil || s.storeResult != nil || checkContext.Err() != nil {
		return
	}
	for name, current := range s.monitors {
		status := statuses[name]
		isDue := !current.isRunning && time.Since(current.lastCheckTime) >= current.Interval && (!hasFinished[name] || !current.IsFailing)
		if !isDue || status.Number != current.activationNumber || !status.NeedsRepeatedCheck() {
			continue
		}
		if s.verifyImage(ctx, status.Active) != nil || s.Store.CheckActivation(ctx, status.Active) != nil { // A check may start the image.
			continue
		}
		current.isRunning = true
		go func() {
			startTime := time.Now()
			failure := s.runCheck(checkContext, status.Active, &lastLineWriter{})
			result := checkResult{startTime: startTime, duration: time.Since(startTime), isPassed: failure == nil}
			if failure != nil {
				waitWhileShuttingDown(ctx)
			}
			results <- finishedCheck{checkResult: result, status: status, failure: failure}
		}()
	}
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

func (s *Supervisor) recordRepeatedCheck(ctx, checkContext context.Context, current *monitor, finished finishedCheck) {
	result, status, failure := finished.checkResult, finished.status, finished.failure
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
	case s.storeResult != nil: // The result of another reference awaits its write. The next check stores this one.
		return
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
