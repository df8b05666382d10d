package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const rolloutPollInterval = time.Second

// rolloutGoal is what "wisp rollout wait" waits for.
type rolloutGoal struct {
	percent  float64
	isActive bool
	// includesAllStages excludes a rollout that has a stage left.
	includesAllStages bool
	// soak is nil without --soak.
	soak *soakWaiter
}

func newRolloutWaitCommand() *cobra.Command {
	var goal rolloutGoal
	var timeout, soak time.Duration
	var allowsUnchecked bool
	command := addJSONFlag(newReferenceCommand("wait", "Wait until a share of the enrolled robots that should get a tag's newest version have it ready",
		func(command *cobra.Command, tag protocol.Reference) (err error) {
			if !(goal.percent > 0 && goal.percent <= 100) {
				return fmt.Errorf("invalid --percent %v: expected more than 0 and at most 100", goal.percent)
			}
			if goal.soak, err = newSoakWaiter(soak, goal.percent, allowsUnchecked); err != nil {
				return err
			}
			goal.isActive = goal.isActive || goal.soak != nil
			if !command.Flags().Changed("timeout") {
				timeout += soak
			}
			ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("timeout of %s reached", timeout))
			defer cancel()
			command.SetContext(ctx)
			defer startTokenRenewal(command)()
			status, err := waitForRollout(command, tag, goal)
			if err != nil {
				return errors.Join(err, printRolloutFailure(command, status, err))
			}
			return printRolloutStatus(command, *status)
		}))
	command.Flags().Float64Var(&goal.percent, "percent", 100, "share of robots that must be ready")
	command.Flags().BoolVar(&goal.isActive, "active", false, "count a robot only once the version is also its active one")
	command.Flags().Var((*durationValue)(&soak), "soak", "also wait until the robots have been active, healthy and in contact for this long; needs a push token")
	command.Flags().BoolVar(&allowsUnchecked, "allow-unchecked", false, "with --soak, "+allowUncheckedUsage)
	command.Flags().BoolVar(&goal.includesAllStages, "all-stages", false, "also wait until the registry has run all stages of the rollout")
	command.Flags().DurationVar(&timeout, "timeout", time.Hour, "how long to wait before failing; --soak extends the default")
	return command
}

// countRobots returns the robots that have reached g, and the name of that state.
func (g rolloutGoal) countRobots(status protocol.RolloutStatus) (count int, state string) {
	if g.isActive {
		return status.ActiveCount, "active"
	}
	return status.ReadyCount, "ready"
}

func (g rolloutGoal) isMetBy(count int, status protocol.RolloutStatus) bool {
	return 100*float64(count) >= g.percent*float64(status.RobotCount)
}

// describeShortfall names the robots that have not reached g.
func (g rolloutGoal) describeShortfall(status protocol.RolloutStatus) string {
	count, state := g.countRobots(status)
	text := fmt.Sprintf("%d of %d robots %s", count, status.RobotCount, state)
	if status.Tag.Rollout.IsPaused {
		text += "; the rollout is paused"
	}
	if plan := status.Tag.StagePlan; plan.IsRunning() {
		text += fmt.Sprintf("; stage %d of %d", plan.StageIndex+1, len(plan.Stages))
	}
	if status.Soak != nil && status.Soak.Refusal != "" {
		text += "; not promoted: " + status.Soak.Refusal
	}
	if g.soak != nil {
		return text + g.soak.describeProgress()
	}
	for _, robot := range status.Behind {
		if g.isActive || !robot.IsReady {
			text += "\n  " + formatBehindRobot(robot)
		}
	}
	return text
}

// waitForRollout also returns the latest status with an error, unless the registry has sent none.
func waitForRollout(command *cobra.Command, tag protocol.Reference, goal rolloutGoal) (*protocol.RolloutStatus, error) {
	var previous *protocol.RolloutStatus
	for {
		status, err := callRegistry(command, protocol.GetRolloutStatus, tag)
		count, state := goal.countRobots(status)
		awaitsStages := goal.includesAllStages && status.Tag.StagePlan.IsRunning() // The registry then judges the failures.
		isComplete := !awaitsStages
		if err == nil && isComplete && goal.soak != nil {
			isComplete, err = goal.soak.pollSoak(command, status.Tag)
		}
		switch plan := status.Tag.StagePlan; {
		case err != nil && command.Context().Err() != nil && previous != nil:
			return previous, fmt.Errorf("%w with %s", context.Cause(command.Context()), goal.describeShortfall(*previous))
		case err != nil:
			return previous, err
		case plan != nil && plan.State == protocol.StagesRolledBack:
			return &status, fmt.Errorf("the rollout of %s was %s", tag, plan.RollbackReason)
		case previous != nil && previous.Tag.GetNewestVersion() != status.Tag.GetNewestVersion():
			return &status, fmt.Errorf("version %s of %s was replaced by %s", previous.Tag.GetNewestVersion(), tag, status.Tag.GetNewestVersion())
		case status.Tag.Rollout.PauseReason != "":
			return &status, fmt.Errorf("the rollout of %s was %s", tag, status.Tag.Rollout.PauseReason)
		case status.PauseFailure != "":
			return &status, fmt.Errorf("the rollout of %s is still running: %s", tag, status.PauseFailure)
		case isComplete && status.RobotCount > 0 && !status.Tag.Rollout.IsPaused && goal.isMetBy(count, status):
			return &status, nil
		case !awaitsStages && !goal.isMetBy(status.RobotCount-status.FailedCount+status.UncountedFailureCount, status):
			return &status, fmt.Errorf("the health check of %s failed on %d of %d robots, with %s", tag, status.FailedCount, status.RobotCount, goal.describeShortfall(status))
		case previous == nil || status.RolloutCounts != previous.RolloutCounts:
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d robots are %s\n", count, status.RobotCount, state)
		}

		if err := notify.Sleep(command.Context(), rolloutPollInterval); err != nil {
			return &status, fmt.Errorf("%w with %s", err, goal.describeShortfall(status))
		}
		previous = &status
	}
}

// printRolloutFailure prints status and the message of failure. It prints nothing without --json, or if status is nil,
// so that every output has the fields of a status.
func printRolloutFailure(command *cobra.Command, status *protocol.RolloutStatus, failure error) error {
	if status == nil {
		return nil
	}
	status.Behind = protocol.ReplaceNil(status.Behind)
	return printResult(command, struct {
		*protocol.RolloutStatus
		Error string `json:"error"`
	}{status, failure.Error()})
}
