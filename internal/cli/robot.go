package cli

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// printedKeyLength is the number of hexadecimal digits that abbreviate the digest of a robot's key.
	printedKeyLength = 16
	// maxPrintedRobotCount limits the warning of a fleet whose sites use the same names.
	maxPrintedRobotCount = 20
	// defaultAbsenceTimeout exceeds the 30 seconds after which the leader of 250 idle robots notices that one has lost power.
	defaultAbsenceTimeout = 45 * time.Second
	absenceQueryInterval  = 2 * time.Second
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
	var isForced bool
	var timeout time.Duration
	command := newRobotCommand("remove", "Stop listing and counting a robot that is gone; it is listed again if it returns",
		func(command *cobra.Command, robot protocol.RobotRequest) error {
			robot.RequiresAbsence = !isForced
			deadline := time.Now().Add(timeout)
			printNotice := sync.OnceFunc(func() {
				command.PrintErrf("the site still reaches the robot; waiting up to %s for it to stop\n", timeout)
			})
			for {
				_, err := callRegistry(command, protocol.RemoveRobot, robot)
				if !protocol.HasCode(err, protocol.CodeConflict) {
					return err
				}
				if time.Now().After(deadline) {
					return fmt.Errorf("%w: switch it off first, or exclude it with 'wisp robot revoke'", err)
				}
				printNotice()
				if err := notify.Sleep(command.Context(), absenceQueryInterval); err != nil {
					return err
				}
			}
		})
	command.Flags().DurationVar(&timeout, "timeout", defaultAbsenceTimeout, "how long to wait until the site no longer reaches the robot")
	command.Flags().BoolVar(&isForced, "force", false, "also remove a running robot, until its next report")
	return command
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
