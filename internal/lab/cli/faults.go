package cli

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/lab/fault"
	"github.com/wisp-registry/wisp/internal/lab/history"
)

func init() { registerCommand(newFaultsCommand) }

func newFaultsCommand() *cobra.Command {
	var campaign fault.Campaign
	command := &cobra.Command{
		Use:   "faults",
		Short: "Inject seeded faults into real processes under load, and check every promise",
		Long: "Runs registry nodes and agents on emulated networks and loop filesystems, records what clients send and\n" +
			"receive, and checks the record. Exits nonzero after a violation. Requires root, runc and a static busybox.\n\n" +
			"Schedules: " + strings.Join(fault.ListSchedules(), ", "),
		Example: "  wisp-lab faults --wisp bin/wisp --min-faults 1000 --min-power-losses 200\n" +
			"  wisp-lab faults --wisp bin/wisp --schedule mixed --seed 7",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			campaign.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if campaign.Release3Executable == "" && !command.Flags().Changed("schedule") {
				campaign.Logger.Warn("the campaign omits the schedules that need --wisp-release3")
				campaign.Schedules = slices.DeleteFunc(slices.Clone(campaign.Schedules), fault.NeedsRelease3)
			}
			report, err := campaign.ExecuteRuns(command.Context())
			return errors.Join(printHistoryReport(command, report), err)
		},
	}
	flags := command.Flags()
	flags.StringVar(&campaign.Executable, "wisp", "wisp", "the wisp binary under test")
	flags.StringVar(&campaign.Release3Executable, "wisp-release3", "", "the wisp binary of release 3, for mixed-rollouts and mixed-restarts")
	flags.StringVar(&campaign.Directory, "work-dir", os.TempDir(), "existing directory in which each run creates its own directory")
	flags.StringSliceVar(&campaign.Schedules, "schedule", fault.DefaultSchedules, "schedules to run in rotation, each at least once")
	flags.Uint64Var(&campaign.Seed, "seed", 1, "seed of the first run; each further run adds 1")
	flags.DurationVar(&campaign.Duration, "duration", time.Minute, "how long each run injects faults")
	flags.IntVar(&campaign.ParallelCount, "parallel", fault.GetDefaultParallelCount(), "number of concurrent runs")
	flags.IntVar(&campaign.MinFaultCount, "min-faults", 0, "start runs until this many faults have been injected")
	flags.IntVar(&campaign.MinPowerLossCount, "min-power-losses", 0, "start runs until this many power losses have been injected")
	flags.BoolVar(&campaign.ShouldKeepLogs, "keep", false, "keep the histories and logs of all runs (default: of failed runs)")
	flags.Bool("json", false, "print the report as JSON")
	return command
}

func printHistoryReport(command *cobra.Command, report *history.Report) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	return report.WriteTable(command.OutOrStdout())
}
