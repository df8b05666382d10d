package history

import (
	"slices"
	"time"
)

// checkSelectedRobots requires that each event gives a robot only what the operator has requested for it, and that a robot
// runs hooks for, and exports, only what an event has given it.
func checkSelectedRobots(h History, verdict *Verdict) {
	tag, sites := h.buildTimeline(), h.mapRobotsToSites()
	var previous tagChange
	pins := map[string]string{}
	for _, change := range tag.changes {
		switch change.command.RolloutAction {
		case "pin":
			pins[change.command.Command.Robot] = change.command.Digest
		case "unpin":
			delete(pins, change.command.Command.Robot)
		case "start":
			previous.Event.Selected = nil
		}
		for robot, digest := range change.Event.Versions {
			isCandidate := digest == change.start.Digest && slices.Contains(change.Event.Selected, robot)
			verdict.requireCondition(digest == change.Digest || digest == pins[robot] || isCandidate, "no command gave %s its version in %s", robot, change.Operation)
		}
		verdict.requireCondition(change.isWithinStage(previous, sites), "the selection of %s exceeds its stage of %s", change.Operation, change.start)
		previous = change
	}

	for _, use := range tag.operations.selectKinds(KindHook, KindHealthCheck, KindExport) {
		verdict.requireCondition(tag.isGiven(use), "the robot was not selected for the version of %s", use)
	}
}

// isWithinStage reports whether the current stage allows what c adds to previous.
func (c tagChange) isWithinStage(previous tagChange, sites map[string]string) bool {
	var stage Stage
	if stages := c.start.Command.Stages; c.Event.StageIndex >= 0 && c.Event.StageIndex < len(stages) {
		stage = stages[c.Event.StageIndex]
	}
	selectedCounts := map[string]int{}
	for _, robot := range c.Event.Selected {
		selectedCounts[sites[robot]]++
	}
	for _, robot := range c.Event.Selected {
		exceedsLimit := stage.RobotsPerSite > 0 && selectedCounts[sites[robot]] > stage.RobotsPerSite
		isAllowed := slices.Contains(stage.Robots, robot) && !exceedsLimit
		if !isAllowed && !slices.Contains(previous.Event.Selected, robot) {
			return false
		}
	}
	isMoveRequested := stage.MovesTag || c.command.RolloutAction == "set" || c.command.RolloutAction == "expand"
	return c.Digest == previous.Digest || isMoveRequested
}

// checkRobotViews requires that commands, admins' reads and robots' pulls are linearizable, and that each robot sees its own
// version. The events define the order of the writes, so it suffices that no operation is behind one that ended before it.
func checkRobotViews(h History, verdict *Verdict) {
	tag := h.buildTimeline()
	var observations History
	for _, operation := range tag.operations.selectKinds(KindCommand, KindWatchTag, KindPull, KindStatus) {
		change, found := tag.findChange(operation.Sequence)
		if operation.Kind == KindPull || operation.Kind == KindStatus {
			verdict.requireCondition(tag.isGiven(operation), "expected digest %q, actual result %s", change.Event.Versions[operation.Client], operation)
		} else {
			verdict.requireCondition(found && change.Sequence == operation.Sequence, "the tag's history lacks the event of %s", operation)
		}
		operation.Sequence = change.Sequence
		observations = append(observations, operation)
	}

	for operation, predecessor := range observations.pairWithPredecessors() {
		minSequence := predecessor.Sequence
		if operation.Kind == KindCommand {
			minSequence++
		}
		if operation.Kind != KindStatus { // A robot's own state may lag.
			verdict.requireCondition(operation.Sequence >= minSequence, "the event of %s is behind the earlier %s", operation, predecessor)
		}
	}
}

// checkSignedImages requires that a robot with publisher keys has no version ready or active before its signature was sent.
func checkSignedImages(h History, verdict *Verdict) {
	signatureTimes := map[string]time.Time{}
	for _, signature := range slices.Backward(h.selectKinds(KindSign)) {
		signatureTimes[signature.Digest] = signature.Start
	}
	hasKeys := map[string]bool{}
	for _, robot := range h.selectKinds(KindEnroll) {
		hasKeys[robot.Client] = robot.HasPublisherKeys
	}

	for _, use := range h.selectKinds(KindHook, KindHealthCheck, KindStatus, KindPull, KindExport) {
		if hasKeys[use.Client] && use.Digest != "" {
			signatureTime, isSigned := signatureTimes[use.Digest]
			verdict.requireCondition(isSigned && signatureTime.Before(use.End), "the version had no valid signature in %s", use)
		}
	}
}
