package cli

import (
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newFleetCommand) }

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{Use: "fleet", Short: "Inspect sites and robots"}
	command.AddCommand(addJSONFlag(&cobra.Command{
		Use:   "status",
		Short: "Show the ready images that each robot last reported",
		Args:  cobra.NoArgs,
		RunE:  runFleetStatus,
	}))
	return command
}

func runFleetStatus(command *cobra.Command, _ []string) error {
	status, err := callRegistry(command, protocol.GetFleetStatus, protocol.Empty{})
	if err != nil {
		return err
	}
	rows := [][]any{{"SITE", "ROBOT", "REFERENCE", "SEQUENCE", "DIGEST"}}
	for index, robot := range status.Robots {
		if len(robot.Images) == 0 {
			status.Robots[index].Images = []protocol.ImageStatus{}
			rows = append(rows, []any{robot.Site, robot.Name, "-", "-", "-"})
		}
		for _, image := range robot.Images {
			rows = append(rows, []any{robot.Site, robot.Name, image.Reference, image.Sequence, image.Digest})
		}
	}
	return printResult(command, status, rows...)
}
