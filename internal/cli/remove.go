package cli

import (
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newRemoveCommand) }

func newRemoveCommand() *cobra.Command {
	return newReferenceCommand("remove", "Remove a reference from a robot, so that local collection may free its images",
		func(command *cobra.Command, reference protocol.Reference) error {
			dataDirectory, err := getDataDirectory(command)
			if err != nil {
				return err
			}
			return agent.RemoveReference(command.Context(), dataDirectory, reference)
		})
}
