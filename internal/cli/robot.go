package cli

import (
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerGroup("robot", "Manage enrolled robots", newRobotRevokeCommand) }

func newRobotRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NAME --site SITE",
		Short: "Exclude a robot from the registry and its peers, and revoke the tokens that enroll robots at its site",
		Args:  cobra.ExactArgs(1),
	}
	site := command.Flags().String("site", "", "the robot's site")
	cobra.CheckErr(command.MarkFlagRequired("site"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return printListing(command, protocol.RevokeRobot, protocol.RevokeRobotRequest{Site: *site, Robot: arguments[0]}, tokenHeader, formatToken)
	}
	return addJSONFlag(command)
}
