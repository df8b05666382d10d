package cli

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/lab/ocibench"
)

func init() { registerCommand(newOCICommand) }

func newOCICommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "oci CORPUS",
		Short:   "Compare the time and disk use of skopeo pushes to Wisp and to docker-registry",
		Example: "  wisp-lab oci ./corpus --wisp ./wisp",
		Args:    cobra.ExactArgs(1),
	}
	var options ocibench.Options
	flags := command.Flags()
	flags.StringVar(&options.Executable, "wisp", "wisp", "the wisp binary under test")
	flags.IntVar(&options.LastBuild, "last-build", 20, "push the tags from build-0 to this build")
	flags.IntVar(&options.RunCount, "runs", 3, "number of runs on each registry")
	flags.BoolVar(&options.IsPushOnly, "push-only", false, "skip the collection and the pulls")
	parentDirectory := flags.String("work-dir", os.TempDir(), "existing directory in which the registries store their data")
	isJSON := flags.Bool("json", false, "print the results as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		options.Corpus = arguments[0]
		if options.Directory, err = os.MkdirTemp(*parentDirectory, "wisp-lab-"); err != nil {
			return err
		}
		results, err := ocibench.Run(command.Context(), options)
		if err := errors.Join(err, os.RemoveAll(options.Directory)); err != nil {
			return err
		}
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(results)
		}
		return ocibench.WriteTable(command.OutOrStdout(), results)
	}
	return command
}
