package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const rolloutPollInterval = time.Second

func init() {
	registerGroup("rollout", "Release a tag to some sites first; pause, roll back and pin",
		defineRolloutCommand("start SOURCE_REF TAG_REF", "Give the version of SOURCE_REF to some sites that follow TAG_REF", cobra.ExactArgs(2), "site", "percent", "max-failures", "force"),
		defineRolloutCommand("expand TAG_REF", "Add sites to the rollout; --percent 100 completes it and moves the tag", cobra.ExactArgs(1), "site", "percent", "max-failures", "force"),
		defineRolloutCommand("pause TAG_REF", "Withhold the new version from every site where no robot has it yet", cobra.ExactArgs(1)),
		defineRolloutCommand("resume TAG_REF", "Continue a paused rollout", cobra.ExactArgs(1), "max-failures"),
		defineRolloutCommand("rollback TAG_REF", "Withdraw the rollout or, without one, return the tag to its previous version", cobra.ExactArgs(1), "force"),
		defineRolloutCommand("pin [SOURCE_REF] TAG_REF", "Keep sites at the version of SOURCE_REF, or at their current one", cobra.RangeArgs(1, 2), "site", "force"),
		defineRolloutCommand("unpin TAG_REF", "Let pinned sites follow the tag again", cobra.ExactArgs(1), "site"),
		newRolloutStatusCommand, newRolloutWaitCommand)
}

// defineRolloutCommand returns the constructor of a command whose name is a protocol.RolloutAction.
func defineRolloutCommand(usage, summary string, checkArguments cobra.PositionalArgs, flagNames ...string) func() *cobra.Command {
	return func() *cobra.Command {
		command := addJSONFlag(&cobra.Command{Use: usage, Short: summary, Args: checkArguments})
		change := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutAction(command.Name())}
		if slices.Contains(flagNames, "site") {
			command.Flags().StringSliceVar(&change.Sites, "site", nil, "comma-separated site names; may be repeated")
		}
		if slices.Contains(flagNames, "percent") {
			command.Flags().IntVar(&change.Percent, "percent", 0, "share of the sites that follow the tag, 1 to 100")
		}
		if slices.Contains(flagNames, "force") {
			command.Flags().BoolVar(&change.IsForced, "force", false, "release the version even if it lacks a platform that the tag's followers use")
		}
		var maxFailureCount int
		if slices.Contains(flagNames, "max-failures") {
			command.Flags().IntVar(&maxFailureCount, "max-failures", 0, "robots that may fail the health check before the rollout pauses by itself")
		}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("max-failures") {
				change.MaxFailureCount = &maxFailureCount
			}
			return runRolloutChange(command, change, arguments)
		}
		return command
	}
}

func runRolloutChange(command *cobra.Command, change protocol.RolloutChange, arguments []string) (err error) {
	for _, argument := range arguments { // The last argument is the tag; one before it is the source.
		change.Source = change.Tag
		if change.Tag, err = protocol.ParseReference(argument); err != nil {
			return err
		}
	}
	record, err := callRegistry(command, protocol.ChangeRollout, change)
	if err != nil {
		return err
	}
	status, err := callRegistry(command, protocol.GetRolloutStatus, change.Tag)
	if err != nil { // After a failure, the caller would repeat the change, and so roll back twice.
		command.PrintErrf("The change of %s is committed with sequence %d, but its status is unavailable: %q\n", change.Tag, record.Sequence, err)
		return nil
	}
	return printRolloutStatus(command, status)
}

func newRolloutStatusCommand() *cobra.Command {
	return addJSONFlag(newReferenceCommand("status", "Show which sites get which version of a tag, and how many robots are ready", runRolloutStatus))
}

func runRolloutStatus(command *cobra.Command, tag protocol.Reference) error {
	status, err := callRegistry(command, protocol.GetRolloutStatus, tag)
	if err != nil {
		return err
	}
	return printRolloutStatus(command, status)
}

func printRolloutStatus(command *cobra.Command, status protocol.RolloutStatus) error {
	rollout := status.Tag.Rollout
	rows := [][]any{{"Tag version:", status.Tag.Version}, {"Sequence:", status.Tag.Sequence}}
	if !rollout.Candidate.IsZero() {
		rows = append(rows, []any{"Rolling out:", rollout.Candidate}, []any{"To sites:", strings.Join(rollout.Sites, ", ")}, []any{"Paused:", rollout.IsPaused})
	}
	if rollout.PauseReason != "" {
		rows = append(rows, []any{"Reason:", rollout.PauseReason})
	}
	for _, site := range slices.Sorted(maps.Keys(rollout.Pins)) {
		rows = append(rows, []any{"Pinned:", fmt.Sprint(site, " at ", rollout.Pins[site])})
	}
	for _, robot := range status.Behind {
		rows = append(rows, []any{"Not active:", formatBehindRobot(robot)})
	}
	if status.FailedCount > 0 {
		rows = append(rows, []any{"Robots failed:", status.FailedCount})
	}

	status.Behind = replaceNil(status.Behind)
	if status.RobotCount == 0 && rollout.IsPaused {
		return printResult(command, status, append(rows, []any{"Robots:", "none gets the new version while the rollout is paused"})...)
	}
	return printResult(command, status, append(rows,
		[]any{"Robots active:", fmt.Sprint(status.ActiveCount, " of ", status.RobotCount)},
		[]any{"Robots ready:", fmt.Sprint(status.ReadyCount, " of ", status.RobotCount)})...)
}

func formatBehindRobot(robot protocol.BehindRobot) string {
	return fmt.Sprintf("%s at %s: %s", robot.Name, robot.Site, robot.Reason)
}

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
			return waitForRollout(command, tag, goal)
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

func waitForRollout(command *cobra.Command, tag protocol.Reference, goal rolloutGoal) error {
	var previous protocol.RolloutStatus
	for {
		status, err := callRegistry(command, protocol.GetRolloutStatus, tag)
		count, state := goal.countRobots(status)
		switch expected := previous.Tag.GetNewestVersion(); {
		case err != nil && command.Context().Err() != nil && !expected.IsZero():
			return fmt.Errorf("%w with %s", context.Cause(command.Context()), goal.describeShortfall(previous))
		case err != nil:
			return err
		case !expected.IsZero() && expected != status.Tag.GetNewestVersion():
			return fmt.Errorf("version %s of %s was replaced by %s", expected, tag, status.Tag.GetNewestVersion())
		case status.Tag.Rollout.PauseReason != "":
			return fmt.Errorf("the rollout of %s was %s", tag, status.Tag.Rollout.PauseReason)
		case status.RobotCount > 0 && !status.Tag.Rollout.IsPaused && goal.isMetBy(count, status):
			return printRolloutStatus(command, status)
		case !goal.isMetBy(status.RobotCount-status.FailedCount+status.Tag.Rollout.CountWithheldFailures(status.Tag.Rollout.Sites...), status):
			return fmt.Errorf("the health check of %s failed on %d of %d robots, with %s", tag, status.FailedCount, status.RobotCount, goal.describeShortfall(status))
		case expected.IsZero() || status.RolloutCounts != previous.RolloutCounts:
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d robots are %s\n", count, status.RobotCount, state)
		}

		if err := notify.Sleep(command.Context(), rolloutPollInterval); err != nil {
			return fmt.Errorf("%w with %s", err, goal.describeShortfall(status))
		}
		previous = status
	}
}
