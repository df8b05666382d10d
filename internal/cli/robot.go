package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// printedKeyLength is the number of hexadecimal digits that abbreviate the digest of a robot's key.
	printedKeyLength = 16
	// maxPrintedRobotCount limits the warning of a fleet whose sites use the same names.
	maxPrintedRobotCount = 20
)

func init() {
	registerGroup("robot", "Manage enrolled robots", newRobotLabelCommand, newRobotRemoveCommand, newRobotRevokeCommand)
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
	return addJSONFlag(newRobotCommand("revoke", "Exclude a robot and its earlier disks from the registry and its peers, and revoke the tokens that enroll robots at their sites",
		func(command *cobra.Command, robot protocol.RobotRequest) error {
			if err := printListing(command, protocol.RevokeRobot, robot, append([]any{"KEY"}, tokenHeader...), formatRevokedToken); err != nil {
				return err
			}
			printRelatedRobots(command, robot)
			return nil
		}))
}

func formatRevokedToken(token protocol.TokenInfo) []any {
	key := "-"
	if !token.RobotKey.IsZero() {
		key = token.RobotKey.Hex()[:printedKeyLength]
	}
	return append([]any{key}, formatToken(token)...)
}

// printRelatedRobots warns of the enrollments that the revocation of robot has left valid, although they may be its disks.
func printRelatedRobots(command *cobra.Command, robot protocol.RobotRequest) {
	related, err := callRegistry(command, protocol.ListRelatedRobots, robot)
	if errors.Is(err, protocol.ErrUnknownRoute) {
		command.PrintErrln("warning: the robot is revoked, but a node of release 3 cannot list its other disks: repeat the command after the upgrade")
		return
	} else if err != nil {
		command.PrintErrf("warning: the robot is revoked, but its other disks were not listed, so repeat the command: %v\n", err)
		return
	}
	if len(related) > 0 {
		command.PrintErrln("warning: these enrollments are still valid. Revoke each that is another disk of this robot:")
	}
	for _, other := range related[:min(len(related), maxPrintedRobotCount)] {
		state := "offline"
		if other.IsOnline {
			state = "online"
		}
		command.PrintErrf("  wisp robot revoke %s --site %s  # key %s, %s, same %s\n",
			other.Name, other.Site, other.Key.Hex()[:printedKeyLength], state, strings.Join(other.SharedFacts, ", "))
	}
	if len(related) > maxPrintedRobotCount {
		command.PrintErrf("  and %d more\n", len(related)-maxPrintedRobotCount)
	}
}
