package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/lab/history"
)

func init() { registerCommand(newCheckCommand) }

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY_FILE...",
		Short: "Merge the history files of one run and check every promise",
		Args:  cobra.MinimumNArgs(1),
	}
	clockSkew := command.Flags().Duration("clock-skew", 0, "largest difference between the clocks of the clients' machine and a robot")
	command.Flags().Bool("json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, paths []string) error {
		recorded, err := history.LoadFiles(paths...)
		if err != nil {
			return err
		}
		if len(recorded) == 0 {
			return errors.New("the history has no operation")
		}
		report, verdicts := history.NewReport(), recorded.RunCheckers(*clockSkew)
		report.AddHistory(recorded, verdicts)
		return errors.Join(printHistoryReport(command, report), history.JoinViolations(verdicts))
	}
	return command
}
