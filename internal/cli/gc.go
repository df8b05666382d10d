package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() { registerCommand(newCollectionCommand) }

func newCollectionCommand() *cobra.Command {
	var request protocol.CollectionRequest
	command := addJSONFlag(&cobra.Command{
		Use:   "gc",
		Short: "Apply retention policies and free unreferenced storage, while the registry stays writable",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := runRegistryJob(command, protocol.CollectionJob, request)
			if err != nil {
				return err
			}
			return printResult(command, report, formatCollectionReport(report)...)
		},
	})
	command.Flags().BoolVar(&request.IsDryRun, "dry-run", false, "report what would be deleted, and change nothing")
	command.Flags().IntVar(&request.MinGarbagePercent, "min-garbage-percent", protocol.DefaultMinGarbagePercent, "share of garbage from which a pack is rewritten; 0 frees all garbage")
	command.AddCommand(newCollectionScheduleCommand())
	return command
}

func formatCollectionReport(report protocol.CollectionReport) (rows [][]any) {
	deletionLabel := "Deleted "
	if report.IsDryRun {
		rows, deletionLabel = append(rows, []any{"Dry run: nothing was changed."}), "Would delete "
	}
	for _, reference := range report.DeletedVersions {
		rows = append(rows, []any{deletionLabel + reference.String()})
	}
	rows = append(rows,
		[]any{"Versions:", fmt.Sprintf("%d kept, %d deleted", report.KeptVersionCount, len(report.DeletedVersions))},
		[]any{"Packs removed:", report.RemovedPackCount},
		[]any{"Repacked:", humanize.Bytes(uint64(report.CopiedBytes))},
		[]any{"Freed:", humanize.Bytes(uint64(max(report.FreedBytes, 0))) + " before replication"},
		[]any{"Remaining garbage:", humanize.Bytes(uint64(report.RemainingGarbageBytes))})
	if report.MergedPackCount > 0 {
		rows = append(rows, []any{"Small packs merged:", report.MergedPackCount})
	}
	if report.DamagedPackCount > 0 {
		rows = append(rows, []any{"Damaged packs kept:", fmt.Sprintf("%d; run wisp fsck", report.DamagedPackCount)})
	}
	return rows
}

func newCollectionScheduleCommand() *cobra.Command {
	return addJSONFlag(&cobra.Command{
		Use:   "schedule [INTERVAL|off]",
		Short: "Show or set the interval of automatic collections, such as 12h",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			interval, err := parseCollectionInterval(arguments)
			if err != nil {
				return err
			}
			schedule, err := callRegistry(command, protocol.UpdateCollectionSchedule, interval)
			if err != nil {
				return err
			}
			return printResult(command, schedule, formatCollectionSchedule(schedule)...)
		},
	})
}

func parseCollectionInterval(arguments []string) (*time.Duration, error) {
	if len(arguments) == 0 {
		return nil, nil
	}
	if arguments[0] == "off" {
		return new(time.Duration), nil
	}
	interval, err := time.ParseDuration(arguments[0])
	if err != nil {
		return nil, fmt.Errorf("invalid interval %q: expected off, or a duration such as 30m or 12h", arguments[0])
	}
	return &interval, nil
}

func formatCollectionSchedule(schedule protocol.CollectionSchedule) [][]any {
	rows := [][]any{{"Interval:", "off"}}
	if schedule.Interval != 0 {
		rows = [][]any{{"Interval:", schedule.Interval}, {"Next run:", formatUnixTime(schedule.NextUnixTime)}}
	}
	if schedule.LastUnixTime != 0 {
		outcome := "freed " + humanize.Bytes(uint64(max(schedule.LastFreedBytes, 0)))
		if schedule.LastError != "" {
			outcome = "failed: " + schedule.LastError
		}
		rows = append(rows, []any{"Last run:", formatUnixTime(schedule.LastUnixTime) + ", " + outcome})
	}
	return rows
}
