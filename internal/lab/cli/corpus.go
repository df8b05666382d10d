package cli

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/lab/corpus"
)

func init() { registerCommand(newCorpusCommand) }

func newCorpusCommand() *cobra.Command {
	var options corpus.Options
	var smallFileCount int
	command := &cobra.Command{
		Use:   "corpus OUTPUT_DIRECTORY",
		Short: "Generate a series of images from real software, as an OCI layout",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cacheDirectory, err := os.UserCacheDir()
			if err != nil {
				return err
			}
			options.OutputDirectory, options.CacheDirectory = arguments[0], filepath.Join(cacheDirectory, "wisp-lab", "packages")
			if smallFileCount != 0 {
				return corpus.GenerateSmallFiles(command.Context(), options, smallFileCount)
			}
			return corpus.Generate(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Size, "size", "small", "small (50 MB), medium (1.2 GB, 18,000 files) or large (12 GB, 180,000 files)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the changes")
	flags.IntVar(&options.BuildCount, "builds", 20, "number of builds after build-0")
	flags.BoolVar(&options.EditsOnlyCode, "only-code", false, "edit C++, Go and Python in each build, and make no other change")
	flags.StringSliceVar(&options.Variants, "variants", corpus.ListVariants(), "extra tags that differ from build-0 by one change")
	flags.IntVar(&smallFileCount, "small-files", 0, "generate this many synthetic files of about 100 bytes instead of real software")
	for _, name := range []string{"size", "seed", "builds", "only-code", "variants"} {
		command.MarkFlagsMutuallyExclusive("small-files", name)
	}
	return command
}
