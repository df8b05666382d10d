//go:build !robot

package cli

import (
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/demo"
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "demo",
		Short: "Roll builds out to a temporary local site, show the uplink bytes, and stop a bad build at its canary",
		Args:  cobra.NoArgs,
		RunE:  runDemo,
	})
}

func runDemo(command *cobra.Command, _ []string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	results, err := demo.Run(command.Context(), executable, command.ErrOrStderr())
	if err != nil {
		return err
	}
	rows := [][]any{{"ROLLOUT", "WISP UPLINK", fmt.Sprint("LAYER PULLS BY ", demo.RobotCount, " ROBOTS")}}
	for _, result := range results {
		rows = append(rows, []any{result.Description, humanize.Bytes(uint64(result.UplinkBytes)), humanize.Bytes(uint64(result.LayerPullBytes))})
	}
	rows = append(rows, []any{}, []any{"The bad build ran on one robot, and was " + results[len(results)-1].RollbackReason})
	return printResult(command, results, rows...)
}
