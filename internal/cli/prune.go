package cli

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/agent"
	"github.com/wisp-registry/wisp/internal/agent/rootfs"
	"github.com/wisp-registry/wisp/internal/agent/store"
)

func init() { registerCommand(newPruneCommand) }

func newPruneCommand() *cobra.Command {
	var removesDownloads bool
	command := addJSONFlag(&cobra.Command{
		Use:   "prune",
		Short: "Remove a robot's older images now",
		Long: `Remove a robot's older and adopted images now.

The ready, previous, active and fallback image of each reference stay, and so do
images in use and the files of an unfinished update. Paused, interrupted and
cancelled downloads stay unless you pass --downloads, because their bytes may
have to cross the uplink again. The result does not count them.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dataDirectory, err := getDataDirectory(command)
			if err != nil {
				return err
			}
			result, err := pruneImages(command.Context(), dataDirectory)
			if err == nil && removesDownloads {
				err = agent.RemoveDownloads(command.Context(), dataDirectory)
			}
			if err != nil {
				return err
			}
			return printResult(command, result, []any{"removed images", result.ImageCount},
				[]any{"removed objects", result.ObjectCount}, []any{"freed", humanize.IBytes(uint64(result.FreedBytes))})
		},
	})
	command.Flags().BoolVar(&removesDownloads, "downloads", false, "also remove downloads that are not running")
	return command
}

func pruneImages(ctx context.Context, dataDirectory string) (store.CollectResult, error) {
	manager, err := rootfs.NewManager(dataDirectory)
	if err != nil {
		return store.CollectResult{}, err
	}
	manager.RemoveUnusedFiles() // An ended container would keep its image.

	imageStore, err := store.OpenExisting(dataDirectory)
	if err != nil {
		return store.CollectResult{}, err
	}
	defer imageStore.Watch()() // A watcher keeps the store sealed.
	if err := imageStore.ReleaseAdoptedImages(); err != nil {
		return store.CollectResult{}, err
	}
	return imageStore.Collect(ctx, store.CollectOptions{EvictsAll: true})
}

// addDiskLimitFlags adds the agent's flags that set limits.
func addDiskLimitFlags(command *cobra.Command, limits *store.Limits) {
	command.Flags().Var(sizeFlag{&limits.BudgetBytes}, "disk-budget", "disk space for older images, beyond the current and previous ones (default 4GiB)")
	command.Flags().Var(sizeFlag{&limits.MinFreeBytes}, "min-free", "disk space to leave to other programs (default: 10% of the filesystem, at most 4GiB)")
}

// sizeFlag is an optional number of bytes, such as 500MB or 4GiB.
type sizeFlag struct{ byteCount **int64 }

func (sizeFlag) Type() string { return "size" }

func (f sizeFlag) String() string {
	if *f.byteCount == nil {
		return ""
	}
	return fmt.Sprint(**f.byteCount)
}

func (f sizeFlag) Set(text string) error {
	const maxSize = 1 << 60
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > maxSize {
		return fmt.Errorf("expected a size such as 500MB or 4GiB, at most %s", humanize.IBytes(maxSize))
	}
	*f.byteCount = new(int64(byteCount))
	return nil
}
