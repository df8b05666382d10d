package history

import (
	"maps"
	"slices"
	"time"
)

// The values of Event.StageState that the checker depends on.
const (
	stagesRunning    = "running"
	stagesExhausted  = "exhausted"
	stagesRolledBack = "rolled_back"
)

// checkSoakedStages requires that each change which the registry makes by itself, other than a pause, a rollback or the expiry
// of a pin, begins exactly the next stage, and only after a soak that the robots' own health checks confirm.
func checkSoakedStages(h History, verdict *Verdict) {
	tag := h.buildTimeline()
	var previous tagChange
	var soakStart time.Time
	for _, change := range tag.changes {
		isAdvance := change.isAdvanceFrom(previous)
		if isAdvance {
			verdict.requireCondition(change.isNextStageOf(previous), "%s does not begin the stage after %s", change.Operation, previous.Operation)

			plan := change.start.Command
			verdict.requireCondition(change.latest.Sub(soakStart) >= plan.Soak,
				"expected a soak of %s, actual duration at most %s before %s", plan.Soak, change.latest.Sub(soakStart), change.Operation)

			soaked, requiredCount := tag.listSoakedRobots(previous, change.latest)
			verdict.requireCondition(len(soaked) >= requiredCount,
				"expected %d robots that were healthy for %s by %s, actual robots %v before %s", requiredCount, plan.Soak, change.latest, soaked, change.Operation)
		}
		if isAdvance || slices.Contains([]string{"start", "expand", "resume"}, change.command.RolloutAction) {
			soakStart = change.earliest
		}
		previous = change
	}
}

func (c tagChange) isAdvanceFrom(previous tagChange) bool {
	isPause := c.Event.IsPaused && !previous.Event.IsPaused
	isRollback := c.Event.StageState == stagesRolledBack && previous.Event.StageState != stagesRolledBack
	isPinExpiry := c.Event.PinCount < previous.Event.PinCount
	keepsStage := c.Event.StageIndex == previous.Event.StageIndex && c.Digest == previous.Digest
	isOtherChange := keepsStage && (isPause || isRollback || isPinExpiry)
	return c.command.Kind == "" && !isOtherChange
}

func (c tagChange) isNextStageOf(previous tagChange) bool {
	if previous.Event.StageState != stagesRunning || previous.Event.IsPaused {
		return false
	}
	if isLastStage := previous.Event.StageIndex == len(c.start.Command.Stages)-1; isLastStage {
		return c.Event.StageState == stagesExhausted && c.Event.StageIndex == previous.Event.StageIndex
	}
	return c.Event.StageIndex == previous.Event.StageIndex+1
}

// listSoakedRobots returns the robots that get the candidate of stage and have completed its soak by end, and how many must have.
func (t timeline) listSoakedRobots(stage tagChange, end time.Time) (soaked []string, requiredCount int) {
	plan, robotCount := stage.start.Command, 0
	for _, robot := range slices.Sorted(maps.Keys(stage.Event.Versions)) {
		if stage.Event.Versions[robot] != stage.Event.Candidate {
			continue
		}
		robotCount++
		steps := t.operations.selectKinds(KindHook, KindHealthCheck).selectWhere(func(step Operation) bool { return step.Client == robot && step.End.Before(end) })
		checked, active := steps.measureHealthyTime(stage.Event.Candidate, end)
		if checked >= plan.Soak || (plan.AllowsUnchecked && active >= plan.Soak) {
			soaked = append(soaked, robot)
		}
	}
	return soaked, max(1, (robotCount*plan.MinActivePercent+99)/100)
}

// measureHealthyTime takes the hooks and passed checks of one robot. checked is the longest time between two checks of digest
// by one agent process, without a hook between them. active is the time from its first check until end.
func (h History) measureHealthyTime(digest string, end time.Time) (checked, active time.Duration) {
	firstChecks := map[int]time.Time{}
	for _, step := range h {
		if step.Kind == KindHook {
			clear(firstChecks)
		} else if step.Digest == digest {
			if firstChecks[step.ProcessID].IsZero() {
				firstChecks[step.ProcessID] = step.Start
			}
			checked, active = max(checked, step.End.Sub(firstChecks[step.ProcessID])), max(active, end.Sub(step.Start))
		}
	}
	return checked, active
}

// checkRestartLimit requires that no hook begins while the site's limit of other robots is restarting. A restart lasts from
// a hook until the next passed health check, also across a rollback or a crash. A robot's first image is exempt. An agent
// of release 3 must run no hook at such a site.
func checkRestartLimit(h History, verdict *Verdict) {
	steps := h.selectKinds(KindHook, KindHealthCheck).selectSuccessful()
	isRelease3 := map[string]bool{}
	for _, robot := range h.selectKinds(KindEnroll) {
		isRelease3[robot.Client] = robot.IsRelease3
	}

	for _, policy := range h.selectKinds(KindLimitRestarts).selectSuccessful() {
		restartTimes, hasImage := map[string]time.Time{}, map[string]bool{}
		for _, step := range steps {
			switch {
			case step.Site != policy.Site:
			case isRelease3[step.Client]:
				verdict.requireCondition(false, "an agent of release 3 got a version despite its site's policy in %s", step)
			case step.Kind == KindHealthCheck:
				delete(restartTimes, step.Client)
				hasImage[step.Client] = true
			case hasImage[step.Client]:
				restartTimes[step.Client] = step.Start
				verdict.requireCondition(len(restartTimes) <= policy.RestartLimit,
					"expected at most %d concurrent restarts, actual restarts %v at %s", policy.RestartLimit, restartTimes, step)
			}
		}
	}
}
