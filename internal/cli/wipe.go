package cli

import (
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
)

func init() { registerCommand(newWipeCommand) }

func newWipeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "wipe",
		Short: "Delete a robot's store with all its images",
		Long: `Delete a robot's store with all its images.

Its files are immutable, so "rm" cannot delete them. The robot keeps its identity
unless you also delete the data directory. Stop the agent, the containers and the
mounts first.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dataDirectory, err := getDataDirectory(command)
			if err != nil {
				return err
			}
			return agent.WipeStore(command.Context(), dataDirectory)
		},
	}
}
