package cli

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/lab/collection"
)

func init() { registerCommand(newCollectionCommand) }

func newCollectionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "collection",
		Short:   "Measure collections, backups and checks of many versions while pushes and releases run",
		Example: "  wisp-lab collection --wisp ./wisp --versions 4000",
		Args:    cobra.NoArgs,
	}
	var options collection.Options
	flags := command.Flags()
	flags.StringVar(&options.Executable, "wisp", "wisp", "the wisp binary under test")
	command.PersistentFlags().Uint64Var(&options.Seed, "seed", 1, "seed of the generated builds")
	command.PersistentFlags().IntVar(&options.VersionCount, "versions", 40_000, "number of versions to store first")
	command.PersistentFlags().IntVar(&options.RepositoryCount, "repositories", 200, "number of repositories")
	command.PersistentFlags().IntVar(&options.FileCount, "files", 18_000, "number of files in each version")
	command.PersistentFlags().IntVar(&options.ChangedFileCount, "changed-files", 36, "number of files that an average stored build rewrites")
	flags.IntVar(&options.PusherCount, "pushers", 9, "number of repositories that get a push each second during a phase")
	flags.IntVar(&options.NodeCount, "nodes", 3, "number of registry nodes")
	flags.StringSliceVar(&options.Phases, "phases", collection.PhaseNames, "phases to run, in order; idle waits 12 minutes for etcd's compaction")
	command.PersistentFlags().IntVar(&options.MedianFileSize, "file-size", 200, "median file size in bytes")
	flags.IntVar(&options.SiteCount, "sites", 5, "number of sites that receive releases")
	flags.DurationVar(&options.BaselineDuration, "baseline", 45*time.Second, "how long to measure pushes without a collection")
	parentDirectory := flags.String("work-dir", os.TempDir(), "existing directory in which the run creates its own directory, which only a failed run leaves")
	isJSON := flags.Bool("json", false, "print the result as JSON")
	command.AddCommand(newStoreHistoriesCommand(&options))
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Directory, err = os.MkdirTemp(*parentDirectory, "wisp-lab-"); err != nil {
			return err
		}
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		options.Logger.Info("starting the run", "directory", options.Directory)
		report, err := collection.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if *isJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(report)
		} else {
			err = report.WriteTable(command.OutOrStdout())
		}
		return errors.Join(err, immutable.RemoveAll(options.Directory))
	}
	return command
}

func newStoreHistoriesCommand(options *collection.Options) *cobra.Command {
	return &cobra.Command{
		Use:   "store CONFIG_FILE DATA_DIRECTORY",
		Short: "Run a stopped node of a test cluster, store the versions through it, and exit",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory, options.Logger = arguments[1], slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return collection.StoreHistories(command.Context(), *options, arguments[0])
		},
	}
}
