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
		defineRolloutCommand("start SOURCE_REF TAG_REF", "Give the version of SOURCE_REF to some sites that follow TAG_REF", cobra.ExactArgs(2), "site", "percent"),
		defineRolloutCommand("expand TAG_REF", "Add sites to the rollout; --percent 100 completes it and moves the tag", cobra.ExactArgs(1), "site", "percent"),
		defineRolloutCommand("pause TAG_REF", "Withhold the new version from every site where no robot has it yet", cobra.ExactArgs(1)),
		defineRolloutCommand("resume TAG_REF", "Continue a paused rollout", cobra.ExactArgs(1)),
		defineRolloutCommand("rollback TAG_REF", "Withdraw the rollout or, without one, return the tag to its previous version", cobra.ExactArgs(1)),
		defineRolloutCommand("pin [SOURCE_REF] TAG_REF", "Keep sites at the version of SOURCE_REF, or at their current one", cobra.RangeArgs(1, 2), "site"),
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
		command.RunE = func(command *cobra.Command, arguments []string) error {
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
	if _, err := callRegistry(command, protocol.ChangeRollout, change); err != nil {
		return err
	}
	return runRolloutStatus(command, change.Tag)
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
	for _, site := range slices.Sorted(maps.Keys(rollout.Pins)) {
		rows = append(rows, []any{"Pinned:", fmt.Sprint(site, " at ", rollout.Pins[site])})
	}
	if status.FailedCount > 0 {
		rows = append(rows, []any{"Robots failed:", status.FailedCount})
	}
	return printResult(command, status, append(rows, []any{"Robots ready:", fmt.Sprint(status.ReadyCount, " of ", status.RobotCount)})...)
}

func newRolloutWaitCommand() *cobra.Command {
	var percent float64
	var timeout time.Duration
	command := addJSONFlag(newReferenceCommand("wait", "Wait until a share of the robots that should get a tag's newest version have it",
		func(command *cobra.Command, tag protocol.Reference) error {
			if !(percent > 0 && percent <= 100) {
				return fmt.Errorf("invalid --percent %v: expected more than 0 and at most 100", percent)
			}
			ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("timeout of %s reached", timeout))
			defer cancel()
			command.SetContext(ctx)
			return waitForRollout(command, tag, percent)
		}))
	command.Flags().Float64Var(&percent, "percent", 100, "share of robots that must be ready")
	command.Flags().DurationVar(&timeout, "timeout", time.Hour, "how long to wait before failing")
	return command
}

func waitForRollout(command *cobra.Command, tag protocol.Reference, percent float64) error {
	var previous protocol.RolloutStatus
	for {
		status, err := callRegistry(command, protocol.GetRolloutStatus, tag)
		switch expected := previous.Tag.GetNewestVersion(); {
		case err != nil:
			return err
		case !expected.IsZero() && expected != status.Tag.GetNewestVersion():
			return fmt.Errorf("version %s of %s was replaced by %s", expected, tag, status.Tag.GetNewestVersion())
		case status.RobotCount > 0 && !status.Tag.Rollout.IsPaused && 100*float64(status.ReadyCount) >= percent*float64(status.RobotCount):
			return printRolloutStatus(command, status)
		case 100*float64(status.RobotCount-status.FailedCount) < percent*float64(status.RobotCount):
			return fmt.Errorf("the health check of %s failed on %d of %d robots: see 'wisp fleet status'", tag, status.FailedCount, status.RobotCount)
		case expected.IsZero() || status.ReadyCount != previous.ReadyCount:
			fmt.Fprintf(command.ErrOrStderr(), "%d of %d robots are ready\n", status.ReadyCount, status.RobotCount)
		}
		if err := notify.Sleep(command.Context(), rolloutPollInterval); err != nil {
			return fmt.Errorf("%w with %d of %d robots ready", err, status.ReadyCount, status.RobotCount)
		}
		previous = status
	}
}
