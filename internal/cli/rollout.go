package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("rollout", "Release a tag to some sites first; pause, roll back and pin",
		defineRolloutCommand("start SOURCE_REF TAG_REF", "Give the version of SOURCE_REF to some sites or robots that follow TAG_REF", cobra.ExactArgs(2)),
		defineRolloutCommand("expand TAG_REF", "Add sites or robots to the rollout; --percent 100 completes it and moves the tag", cobra.ExactArgs(1)),
		defineRolloutCommand("pause TAG_REF", "Withhold the new version from every robot that does not run it yet", cobra.ExactArgs(1)),
		defineRolloutCommand("resume TAG_REF", "Continue a paused rollout", cobra.ExactArgs(1)),
		defineRolloutCommand("rollback TAG_REF", "Withdraw the rollout or, without one, return the tag to its previous version", cobra.ExactArgs(1)),
		defineRolloutCommand("pin [SOURCE_REF] TAG_REF", "Keep sites or robots at the version of SOURCE_REF, or at their current one", cobra.RangeArgs(1, 2)),
		defineRolloutCommand("unpin TAG_REF", "Let pinned sites or robots follow the tag again", cobra.ExactArgs(1)),
		newRolloutStatusCommand, newRolloutWaitCommand)
}

// defineRolloutCommand returns the constructor of a command whose name is a protocol.RolloutAction.
func defineRolloutCommand(usage, summary string, checkArguments cobra.PositionalArgs) func() *cobra.Command {
	return func() *cobra.Command {
		command := addJSONFlag(&cobra.Command{Use: usage, Short: summary, Args: checkArguments})
		readRequest := addRolloutFlags(command, protocol.RolloutAction(command.Name()))
		command.RunE = func(command *cobra.Command, arguments []string) error {
			return runRolloutChange(command, readRequest(), arguments)
		}
		return command
	}
}

func runRolloutChange(command *cobra.Command, request protocol.RolloutRequest, arguments []string) (err error) {
	for _, argument := range arguments { // The last argument is the tag; one before it is the source.
		request.Source = request.Tag
		if request.Tag, err = protocol.ParseReference(argument); err != nil {
			return err
		}
	}
	change, err := request.BuildChange(protocol.GenerateRequestID())
	if err != nil {
		return err
	}
	if err := checkStagesRemain(command, change); err != nil {
		return err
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

// checkStagesRemain refuses a share of active robots for a rollout without stages. A node of release 3 would ignore it.
func checkStagesRemain(command *cobra.Command, change protocol.RolloutChange) error {
	if change.MinActivePercent == 0 {
		return nil
	}
	status, err := callRegistry(command, protocol.GetRolloutStatus, change.Tag)
	if err != nil {
		return err
	}
	return change.CheckStagesRemain(status.Tag.StagePlan)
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
