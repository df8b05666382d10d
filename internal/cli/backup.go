//go:build !robot

package cli

import (
	"fmt"
	"log/slog"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/registry/backup"
)

const stepsAfterRestore = `The snapshot lacks later rollbacks, pins and revocations. Once robots have reconnected:
  1. Run 'wisp backup confirm --dry-run' and 'wisp token list', and repeat those changes.
  2. Run 'wisp backup confirm'. Until then, robots and pull tokens get no tag or download.
  3. Run 'wisp token confirm --all'. Until then, the snapshot's push, admin and site tokens are suspended.`

func init() {
	registerGroup("backup", "Back up a running registry, and restore it",
		newBackupCreateCommand, newBackupListCommand, newBackupVerifyCommand, newBackupRestoreCommand, newBackupConfirmCommand)
}

func newBackupCommand(name, summary string, run func(*cobra.Command, backup.Backup) error) *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   name + " (DIRECTORY | s3://BUCKET/PREFIX)",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			stored, err := backup.Open(arguments[0])
			if err != nil {
				return err
			}
			return run(command, stored)
		},
	})
}

// newSnapshotCommand returns a command that works on one snapshot, and prints it after label. remedy follows any damage.
func newSnapshotCommand(name, summary, label, remedy string, run func(*cobra.Command, backup.Backup, int) (backup.Report, error)) *cobra.Command {
	var number int
	command := newBackupCommand(name, summary, func(command *cobra.Command, stored backup.Backup) error {
		report, err := run(command, stored, number)
		if err != nil {
			return err
		}
		return printDamageReport(command, report, report.Versions, report.Blobs, remedy, []any{label, describeSnapshot(report.Snapshot)})
	})
	command.Flags().IntVar(&number, "snapshot", 0, "number from 'wisp backup list' (default: the latest)")
	return command
}

func describeSnapshot(snapshot backup.Snapshot) string {
	return fmt.Sprintf("snapshot %d of %s, %s", snapshot.Number, formatUnixTime(snapshot.Time.Unix()), english.Plural(snapshot.VersionCount, "version", ""))
}

func newBackupCreateCommand() *cobra.Command {
	return newBackupCommand("create", "Add a verified snapshot to a new or existing backup", func(command *cobra.Command, stored backup.Backup) error {
		registry, err := newClient(command)
		if err != nil {
			return err
		}
		defer registry.Close()
		defer startTokenRenewal(command)()
		result, err := stored.CreateSnapshot(command.Context(), registry)
		if err != nil {
			return err
		}
		return printDamageReport(command, result, result.Versions, result.Blobs, "the snapshot has everything else; push them again or delete them",
			[]any{"Created:", describeSnapshot(result.Snapshot)}, []any{"Copied:", humanize.Bytes(uint64(result.CopiedBytes))},
			[]any{"Verified again:", describeVerification(result)})
	})
}

func describeVerification(result backup.Result) string {
	description := humanize.Bytes(uint64(result.VerifiedBytes))
	if !result.OldestVerification.IsZero() {
		description += "; every file since " + formatUnixTime(result.OldestVerification.Unix())
	}
	return description
}

func newBackupListCommand() *cobra.Command {
	return newBackupCommand("list", "List the snapshots of a backup", func(command *cobra.Command, stored backup.Backup) error {
		snapshots, err := stored.ListSnapshots(command.Context())
		if err != nil {
			return err
		}
		rows := [][]any{{"SNAPSHOT", "TIME", "VERSIONS"}}
		for _, snapshot := range snapshots {
			if snapshot.IsUnverified {
				slog.Warn("a snapshot is unverified: it may be a file of an image", "snapshot", snapshot.Number)
			}
			rows = append(rows, []any{snapshot.Number, formatUnixTime(snapshot.Time.Unix()), snapshot.VersionCount})
		}
		return printResult(command, append([]backup.Snapshot{}, snapshots...), rows...)
	})
}

func newBackupVerifyCommand() *cobra.Command {
	return newSnapshotCommand("verify", "Rehash every object of a snapshot, without a registry", "Verified:",
		"everything else can be restored, and the next backup repairs what the registry still has",
		func(command *cobra.Command, stored backup.Backup, number int) (backup.Report, error) {
			return stored.Verify(command.Context(), number)
		})
}

func newBackupRestoreCommand() *cobra.Command {
	var acceptsOutdatedKeys bool
	command := newSnapshotCommand("restore", "Copy a snapshot into an empty cluster that has the original keys", "Restored:",
		"the restore is finished without them; push them again, or delete those that wisp fsck names",
		func(command *cobra.Command, stored backup.Backup, number int) (backup.Report, error) {
			config, err := loadClientConfig(command)
			if err != nil {
				return backup.Report{}, err
			}
			report, err := stored.Restore(command.Context(), config, backup.RestoreOptions{Number: number, AcceptsOutdatedKeys: acceptsOutdatedKeys})
			if err == nil {
				command.PrintErrln(stepsAfterRestore)
			}
			return report, err
		})
	command.Flags().BoolVar(&acceptsOutdatedKeys, "accept-outdated-keys", false, "restore although the newest keys are lost; robots that know them follow no further rotation")
	return command
}
