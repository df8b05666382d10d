package cli

import (
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("robot", "Manage enrolled robots", newRobotRemoveCommand, newRobotRevokeCommand)
}

// newRobotCommand returns a command whose argument and --site flag name a robot.
func newRobotCommand(name, summary string, run func(*cobra.Command, protocol.RobotRequest) error) *cobra.Command {
	command := &cobra.Command{Use: name + " NAME --site SITE", Short: summary, Args: cobra.ExactArgs(1)}
	site := command.Flags().String("site", "", "the robot's site")
	cobra.CheckErr(command.MarkFlagRequired("site"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return run(command, protocol.RobotRequest{Site: *site, Robot: arguments[0]})
	}
	return command
}

func newRobotRemoveCommand() *cobra.Command {
	return newRobotCommand("remove", "Stop listing and counting a robot that is gone; it is listed again if it returns",
		func(command *cobra.Command, robot protocol.RobotRequest) error {
			_, err := callRegistry(command, protocol.RemoveRobot, robot)
			return err
		})
}

func newRobotRevokeCommand() *cobra.Command {
	return addJSONFlag(newRobotCommand("revoke", "Exclude a robot from the registry and its peers, and revoke the tokens that enroll robots at its site",
		func(command *cobra.Command, robot protocol.RobotRequest) error {
			return printListing(command, protocol.RevokeRobot, robot, tokenHeader, formatToken)
		}))
}
