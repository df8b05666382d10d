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
}

func newRolloutWaitCommand() *cobra.Command {
	var goal rolloutGoal
	var timeout time.Duration
	command := addJSONFlag(newReferenceCommand("wait", "Wait until a share of the enrolled robots that should get a tag's newest version have it ready",
		func(command *cobra.Command, tag protocol.Reference) error {
			if !(goal.percent > 0 && goal.percent <= 100) {
				return fmt.Errorf("invalid --percent %v: expected more than 0 and at most 100", goal.percent)
			}
			ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("timeout of %s reached", timeout))
			defer cancel()
			command.SetContext(ctx)
			status, err := waitForRollout(command, tag, goal)
			if err != nil {
				return errors.Join(err, printRolloutFailure(command, status, err))
			}
			return printRolloutStatus(command, *status)
		}))
	command.Flags().Float64Var(&goal.percent, "percent", 100, "share of robots that must be ready")
	command.Flags().BoolVar(&goal.isActive, "active", false, "count a robot only once the version is also its active one")
	command.Flags().DurationVar(&timeout, "timeout", time.Hour, "how long to wait before failing")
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
		switch {
		case err != nil && command.Context().Err() != nil && previous != nil:
			return previous, fmt.Errorf("%w with %s", context.Cause(command.Context()), goal.describeShortfall(*previous))
		case err != nil:
			return previous, err
		case previous != nil && previous.Tag.GetNewestVersion() != status.Tag.GetNewestVersion():
			return &status, fmt.Errorf("version %s of %s was replaced by %s", previous.Tag.GetNewestVersion(), tag, status.Tag.GetNewestVersion())
		case status.Tag.Rollout.PauseReason != "":
			return &status, fmt.Errorf("the rollout of %s was %s", tag, status.Tag.Rollout.PauseReason)
		case status.PauseFailure != "":
			return &status, fmt.Errorf("the rollout of %s is still running: %s", tag, status.PauseFailure)
		case status.RobotCount > 0 && !status.Tag.Rollout.IsPaused && goal.isMetBy(count, status):
			return &status, nil
		case !goal.isMetBy(status.RobotCount-status.FailedCount+status.Tag.Rollout.CountWithheldFailures(status.Tag.Rollout.ListSelectedScopes()...), status):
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
	status.Behind = replaceNil(status.Behind)
	return printResult(command, struct {
		*protocol.RolloutStatus
		Error string `json:"error"`
	}{status, failure.Error()})
}
