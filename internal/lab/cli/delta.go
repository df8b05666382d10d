package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/lab/deltabench"
)

func init() { registerCommand(newDeltaCommand) }

func newDeltaCommand() *cobra.Command {
	var options deltabench.Options
	var jsonPath, chartPath string
	command := &cobra.Command{
		Use:   "delta INPUT...",
		Short: "Compare the size of Wisp's updates with that of other delta tools, and print a Markdown table",
		Long: "Compare the size of Wisp's updates with that of other delta tools, and print a Markdown table.\n\n" +
			"INPUT is a directory that contains the trees old and new, or oci:DIRECTORY:TAG,TAG,...\n" +
			"for the sum of the updates between consecutive tags.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cacheDirectory, err := os.UserCacheDir()
			if err != nil {
				return err
			}
			options.Inputs, options.CacheDirectory = arguments, filepath.Join(cacheDirectory, "wisp-lab", "delta")
			rows, err := deltabench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), deltabench.FormatTable(rows, options.ToolNames))
			encodedRows, err := json.MarshalIndent(rows, "", "  ")
			if err != nil {
				return err
			}
			if err := os.WriteFile(jsonPath, encodedRows, 0o644); err != nil {
				return err
			}
			return os.WriteFile(chartPath, []byte(deltabench.FormatChart(rows)), 0o644)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.ToolNames, "tools", deltabench.ListTools(), "tools to run; the results of all but wisp are cached")
	flags.IntVar(&options.JobCount, "jobs", 4, "number of pairs of a series, or of bundles, to process at once")
	flags.BoolVar(&options.PrefersBytes, "prefer-bytes", false, "measure Wisp as for agents with --prefer-bytes")
	flags.StringVar(&jsonPath, "json-file", os.DevNull, "file for the results as JSON, with each step of a series")
	flags.StringVar(&chartPath, "chart-file", os.DevNull, "file for the SVG chart")
	return command
}
