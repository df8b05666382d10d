package history

import "slices"

func countRobots(robots []RobotState, isCounted func(RobotState) bool) int {
	return len(slices.DeleteFunc(slices.Clone(robots), func(robot RobotState) bool { return !isCounted(robot) }))
}

// checkTruthfulFleet compares what operators see with what the robots hold. Robots are compared by count, because a
// report may precede a rename. A recovery waits for equal lists.
func checkTruthfulFleet(h History, verdict *Verdict) {
	for _, operation := range h.selectKinds(KindFleetStatus, KindRolloutWait).selectSuccessful() {
		isReady := func(robot RobotState) bool { return robot.Digest == operation.Digest }
		isKnownAndBehind := func(robot RobotState) bool { return !robot.IsUnknown && !isReady(robot) }
		behindCount := countRobots(operation.Actual, isKnownAndBehind)
		if operation.Kind == KindRolloutWait {
			verdict.requireCondition(behindCount == 0, "the wait succeeded while %d robots lack the version: %s", behindCount, operation)
			continue
		}

		verdict.requireCondition(countRobots(operation.Listed, isReady) <= countRobots(operation.Actual, isReady),
			"more robots are listed as ready than hold the version: %s", operation)
		verdict.requireCondition(len(operation.Listed)-countRobots(operation.Listed, isReady) >= behindCount,
			"fewer than %d robots are listed as behind: %s", behindCount, operation)
		verdict.requireCondition(!slices.ContainsFunc(operation.Listed, func(robot RobotState) bool { return !isReady(robot) && robot.Reason == "" }),
			"a robot is behind without a reason: %s", operation)
	}
}
