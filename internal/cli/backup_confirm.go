//go:build !robot

package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/backup"
)

// maxListedRobotCount limits the names in a row of text. The JSON has all.
const maxListedRobotCount = 5

type confirmationResult struct {
	// WasHeld reports that a restore awaited its confirmation before the command.
	WasHeld bool `json:"was_held"`
	backup.Review
}

func newBackupConfirmCommand() *cobra.Command {
	command := addJSONFlag(&cobra.Command{
		Use:   "confirm",
		Short: "Let a restored registry serve robots and pull tokens; it enables no suspended token",
		Args:  cobra.NoArgs,
	})
	isDryRun := command.Flags().Bool("dry-run", false, "only show which robots would change their version, and which pull tokens would work")
	command.RunE = func(command *cobra.Command, _ []string) error {
		result, err := reviewRestore(command)
		if err != nil {
			return err
		}
		if result.WasHeld && !*isDryRun {
			if _, err := callRegistry(command, protocol.ConfirmRestore, protocol.ConfirmRestoreRequest{}); err != nil {
				return err
			}
		}

		switch {
		case !result.WasHeld:
			return printResult(command, result, []any{"No restore awaits its confirmation."})
		case *isDryRun:
			return printResult(command, result, formatReview(result.Review, "not confirmed (--dry-run)")...)
		default:
			return printResult(command, result, formatReview(result.Review, "confirmed")...)
		}
	}
	return command
}

func reviewRestore(command *cobra.Command) (confirmationResult, error) {
	response, err := callRegistry(command, protocol.ConfirmRestore, protocol.ConfirmRestoreRequest{IsDryRun: true})
	if err != nil || !response.WasHeld {
		return confirmationResult{Review: backup.BuildReview(protocol.FleetStatus{}, nil)}, err
	}
	status, err := readFleetStatus(command, protocol.FleetQuery{})
	if err != nil {
		return confirmationResult{}, err
	}
	tokens, err := callRegistry(command, protocol.ListTokens, protocol.Empty{})
	return confirmationResult{WasHeld: true, Review: backup.BuildReview(status, tokens)}, err
}

func formatReview(review backup.Review, state string) (rows [][]any) {
	if len(review.Differences) > 0 {
		rows = append(rows, []any{"TAG", "SITE", "RUNNING", "DOWNLOADED", "AFTER CONFIRMATION", "ROBOTS"})
		for _, difference := range review.Differences {
			rows = append(rows, []any{
				difference.Tag, difference.Site, formatShortDigest(difference.ActiveDigest, "-"), formatShortDigest(difference.ReadyDigest, "-"),
				formatShortDigest(difference.TargetDigest, "no such tag"), formatRobotNames(difference.Robots),
			})
		}
		rows = append(rows, nil)
	}
	if len(review.PullTokens) > 0 {
		rows = append(rows, []any{"PULL TOKEN", "DESCRIPTION"})
		for _, token := range review.PullTokens {
			rows = append(rows, []any{token.ID, token.Description})
		}
		rows = append(rows, nil)
	}

	rows = append(rows, []any{"Reported:", english.Plural(review.ReportedCount, "robot", "")})
	if len(review.UnreportedRobots) > 0 {
		rows = append(rows, []any{"Not reported:", formatRobotNames(review.UnreportedRobots)})
	}
	return append(rows, []any{"Restore:", state})
}

func formatShortDigest(digest object.Digest, zeroText string) string {
	if digest.IsZero() {
		return zeroText
	}
	return fmt.Sprintf("%.12s", digest.Hex())
}

func formatRobotNames(names []string) string {
	if len(names) > maxListedRobotCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedRobotCount], ", "), len(names)-maxListedRobotCount)
	}
	return strings.Join(names, ", ")
}
