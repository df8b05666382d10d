package cli

import (
	"fmt"
	"log/slog"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newPullCommand) }

func newPullCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pull REF",
		Short: "Fetch an image and wait until it is ready",
		Long: `Fetch an image and wait until it is ready.

If an agent runs in the data directory, it does the work with its own settings.
Otherwise a site token joins the site for the duration of the command, and any
other token downloads directly from the registry.`,
		Args: cobra.ExactArgs(1),
	}
	return configureRobotCommand(command, func(robot agent.Command, arguments []string) error {
		reference, err := protocol.ParseReference(arguments[0])
		if err != nil {
			return err
		}
		image, err := robot.Pull(command.Context(), reference)
		if err != nil {
			return err
		}
		return printResult(command, image, formatImageRows([]protocol.ImageStatus{image})...)
	})
}

// configureRobotCommand completes a command that works through the agent or in its own process.
func configureRobotCommand(command *cobra.Command, run func(robot agent.Command, arguments []string) error) *cobra.Command {
	loadConfig := addRobotFlags(command, ":0", slog.LevelError)
	addReferenceTables(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		robot, err := loadRobotCommand(command)
		if err != nil {
			return err
		}
		var lastText string
		robot.LoadConfig, robot.ReportProgress = loadConfig, func(status agent.Status) {
			if text := formatUpdates(status); text != lastText {
				lastText = text
				command.PrintErr(escapeControlCharacters(text))
			}
		}
		return run(robot, arguments)
	}
	return addJSONFlag(command)
}

// loadRobotCommand reads the data directory and all publisher keys of a command that has addReferenceTables.
func loadRobotCommand(command *cobra.Command) (robot agent.Command, err error) {
	if robot.DataDirectory, err = getDataDirectory(command); err != nil {
		return robot, err
	}
	if robot.PublisherKeys, err = loadPublisherKeys(command); err != nil {
		return robot, err
	}
	robot.References, err = command.Flag(referenceFlag).Value.(*referenceTables).loadReferences(nil)
	return robot, err
}

// formatUpdates returns a line for each running update and for the stall reason.
func formatUpdates(status agent.Status) string {
	var text []byte
	for _, update := range status.Updates {
		text = fmt.Appendf(text, "updating %s@%.19s", update.Repository, update.Digest)
		if update.ReceivedBytes > 0 {
			text = fmt.Appendf(text, ": %s received for %s of files", humanize.Bytes(uint64(update.ReceivedBytes)), humanize.Bytes(uint64(update.OutputBytes)))
		}
		text = append(text, '\n')
	}
	if status.StallReason != "" {
		text = fmt.Appendf(text, "stalled: %s\n", status.StallReason)
	}
	return string(text)
}
