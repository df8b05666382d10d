package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/lab/fault"
	"github.com/wisp-registry/wisp/internal/lab/fault/mutation"
)

func init() { registerCommand(newMutateCommand) }

func newMutateCommand() *cobra.Command {
	options := mutation.Options{Logger: slog.Default()}
	command := &cobra.Command{
		Use:   "mutate [GUARD...]",
		Short: "Build wisp without one safety guard at a time, and require that a checker fails",
		Long: "Run it in the root of the source tree, which it does not modify. Requires Go and everything that \"faults\" requires.\n\n" +
			"Guards (default: all): " + strings.Join(mutation.ListGuards(), ", "),
		RunE: func(command *cobra.Command, guards []string) error {
			results, err := mutation.CheckGuards(command.Context(), guards, options)
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "REMOVED GUARD\tSCHEDULE\tCHECKER\tRUNS\tFAULTS\tVIOLATIONS")
			for _, result := range results {
				fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\n", result.Guard, result.Schedule, result.Checker, result.RunCount, result.FaultCount, result.ViolationCount)
			}
			return errors.Join(table.Flush(), err)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "work-dir", os.TempDir(), "existing directory for temporary files")
	flags.StringVar(&options.BinaryDirectory, "binary-dir", "", "directory that keeps the built binaries; one that exists there is not rebuilt")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of each guard's first run; each further run adds 1")
	flags.DurationVar(&options.Duration, "duration", 40*time.Second, "how long each run injects faults")
	flags.IntVar(&options.MaxRunCount, "max-runs", 4, "runs after which a removed guard counts as undetected")
	flags.IntVar(&options.ParallelCount, "parallel", fault.GetDefaultParallelCount(), "number of guards to test concurrently")
	return command
}
