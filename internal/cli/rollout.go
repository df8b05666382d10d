package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("rollout", "Release a tag to some sites first; pause, roll back and pin",
		defineRolloutCommand("start SOURCE_REF TAG_REF", "Give the version of SOURCE_REF to some sites or robots that follow TAG_REF", cobra.ExactArgs(2), "site", "percent", "max-failures", "force"),
		defineRolloutCommand("expand TAG_REF", "Add sites or robots to the rollout; --percent 100 completes it and moves the tag", cobra.ExactArgs(1), "site", "percent", "max-failures", "force"),
		defineRolloutCommand("pause TAG_REF", "Withhold the new version from every site where no robot has it yet", cobra.ExactArgs(1)),
		defineRolloutCommand("resume TAG_REF", "Continue a paused rollout", cobra.ExactArgs(1), "max-failures"),
		defineRolloutCommand("rollback TAG_REF", "Withdraw the rollout or, without one, return the tag to its previous version", cobra.ExactArgs(1), "force", "ignore-window"),
		defineRolloutCommand("pin [SOURCE_REF] TAG_REF", "Keep sites or robots at the version of SOURCE_REF, or at their current one", cobra.RangeArgs(1, 2), "site", "force"),
		defineRolloutCommand("unpin TAG_REF", "Let pinned sites or robots follow the tag again", cobra.ExactArgs(1), "site"),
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
			command.Flags().BoolVar(&change.IsForced, "force", false, "release the version even if it lacks a platform or a signature that the tag's followers need")
		}
		if slices.Contains(flagNames, "ignore-window") {
			command.Flags().BoolVar(&change.IgnoresWindow, "ignore-window", false, "let robots leave the withdrawn version outside their site's activation window")
		}
		applySelectionFlags := addSelectionFlags(command, change.Action)
		applyStageFlags := addStageFlags(command, &change)
		var maxFailureCount int
		if slices.Contains(flagNames, "max-failures") {
			command.Flags().IntVar(&maxFailureCount, "max-failures", 0, "robots that may fail the health check before the rollout pauses or rolls back by itself")
		}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("max-failures") {
				change.MaxFailureCount = &maxFailureCount
			}
			if err := applySelectionFlags(&change); err != nil {
				return err
			}
			if err := applyStageFlags(); err != nil {
				return err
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
	if len(rollout.Robots) > 0 {
		rows = append(rows, []any{"To robots:", formatSelectedRobots(status)})
	}
	rows = append(rows, formatStageRows(status)...)
	if rollout.PauseReason != "" {
		rows = append(rows, []any{"Reason:", rollout.PauseReason})
	}
	if status.PauseFailure != "" {
		rows = append(rows, []any{"Pause failed:", status.PauseFailure})
	}
	rows = append(rows, formatPins(status)...)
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
