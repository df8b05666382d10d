package cli

import (
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/lab/fault/clock"
)

func init() { registerCommand(newBuildCommand) }

func newBuildCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "build OUTPUT_FILE",
		Short: "Build wisp from the working directory with a clock that fault runs can shift",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return clock.BuildExecutable(command.Context(), "./cmd/wisp", arguments[0])
		},
	}
}
