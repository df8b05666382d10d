package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/lab/scenario"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

func init() { registerCommand(newRunCommand) }

type runOptions struct {
	scenario.Options
	parentDirectory string
	isJSON          bool
	shouldKeepState bool
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run SCENARIO_FILE OCI_LAYOUT",
		Short: "Run a scenario on real processes, verify every robot, and report uplink bytes and times",
		Long: "Starts a registry cluster and agents in network namespaces and runs the scenario's steps.\n" +
			"Exits nonzero if a result is wrong or a limit is exceeded. Requires root and containerd.",
		Example: "  wisp-lab run scenarios/smoke.toml corpus/small --wisp ./wisp",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Layout = arguments[1]
			return runScenarioFile(command, arguments[0], options)
		},
	}
	options.addStateFlags(command)
	command.Flags().StringVar(&options.Directory, "state-dir", "", "use and keep this directory, and continue with the nodes and robots of an earlier run in it")
	command.Flags().StringVar(&options.SeedDirectory, "seed-dir", "", "keep the store that seeds the robots here, or use the one of an earlier run")
	command.Flags().BoolVar(&options.SkipsTrees, "skip-trees", false, "do not compare the robots' mounted trees with containerd's, which takes minutes for a large image")
	command.Flags().BoolVar(&options.isJSON, "json", false, "print JSON to standard output and the table to standard error")
	return command
}

func (o *runOptions) addStateFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.Executable, "wisp", "wisp", "the wisp binary under test")
	flags.StringVar(&o.parentDirectory, "work-dir", os.TempDir(), "existing directory in which the run creates its own directory")
	flags.BoolVar(&o.shouldKeepState, "keep", false, "keep the run's directory (default: only the logs of a failed run)")
}

// createRunState sets o.Logger and creates o.Directory, which is kept if it is already set.
func (o *runOptions) createRunState(command *cobra.Command) error {
	o.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if o.Directory != "" {
		o.shouldKeepState = true
		return os.MkdirAll(o.Directory, 0o700)
	}
	parent, err := filepath.Abs(o.parentDirectory)
	if err == nil {
		o.Directory, err = os.MkdirTemp(parent, "wisp-lab-")
	}
	return err
}

func runScenarioFile(command *cobra.Command, path string, options runOptions) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	parsed, err := scenario.Parse(content)
	if err != nil {
		return fmt.Errorf("scenario %s: %w", path, err)
	}
	if err := options.createRunState(command); err != nil {
		return err
	}
	report, err := scenario.Run(command.Context(), parsed, options.Options)
	return errors.Join(err, printReport(command, report, options.isJSON), removeRunState(options, report.HasPassed))
}

func printReport(command *cobra.Command, report *scenario.Report, isJSON bool) error {
	tableOutput := command.OutOrStdout()
	if isJSON {
		tableOutput = command.ErrOrStderr()
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		if err := encoder.Encode(report); err != nil {
			return err
		}
	}
	if len(report.Steps) == 0 {
		return nil
	}
	return report.WriteTable(tableOutput)
}

// removeRunState removes the run's directory, except for the logs of a failed run.
func removeRunState(options runOptions, hasPassed bool) error {
	if options.shouldKeepState {
		return nil
	}
	logDirectory := filepath.Join(options.Directory, testbed.LogDirectory)
	if logs, _ := os.ReadDir(logDirectory); hasPassed || len(logs) == 0 {
		return immutable.RemoveAll(options.Directory)
	}
	options.Logger.Info("keeping the logs", "directory", logDirectory)
	entries, err := os.ReadDir(options.Directory)
	for _, entry := range entries {
		if entry.Name() != testbed.LogDirectory {
			err = errors.Join(err, immutable.RemoveAll(filepath.Join(options.Directory, entry.Name())))
		}
	}
	return err
}
