// Package deltabench measures the bytes that Wisp and other delta tools need for the same updates.
package deltabench

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
)

// WispName is the name of Wisp's own column.
const WispName = "wisp"

// Options configures Run.
type Options struct {
	// Inputs are directories that contain old and new, or oci:DIRECTORY:TAG,TAG,... for each consecutive pair of tags.
	Inputs []string
	// ToolNames is a subset of ListTools.
	ToolNames []string
	// CacheDirectory keeps the results of all tools but Wisp.
	CacheDirectory string
	// JobCount is the number of pairs, or of Wisp's bundles, that are processed at once.
	JobCount int
	// PrefersBytes measures Wisp with bundle.OptionPreferBytes.
	PrefersBytes bool
}

// Row holds the results of one pair, or the sums for a series.
type Row struct {
	Name string `json:"name"`
	// Bytes is the size of the update, by tool.
	Bytes map[string]int64 `json:"bytes"`
	Wisp  WispDetails      `json:"wisp"`
	// Steps holds the pairs of a series.
	Steps []Row `json:"steps,omitempty"`
}

// Run returns one row for each input. It holds the distinct files of one input in memory, and each job
// needs temporary disk space of about three times the size of an image.
func Run(ctx context.Context, options Options) ([]Row, error) {
	if options.JobCount < 1 {
		return nil, fmt.Errorf("job count %d is not positive", options.JobCount)
	}
	for _, name := range options.ToolNames {
		if !slices.Contains(ListTools(), name) {
			return nil, fmt.Errorf("tool %q is unknown or not installed: expected one of %v", name, ListTools())
		}
	}
	if err := os.MkdirAll(options.CacheDirectory, 0o755); err != nil {
		return nil, err
	}
	var rows []Row
	for _, input := range options.Inputs {
		row, err := measureInput(ctx, input, options)
		if err != nil {
			return nil, fmt.Errorf("measure %s: %w", input, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func measureInput(ctx context.Context, input string, options Options) (Row, error) {
	name, pairs, err := loadPairs(ctx, input)
	if err != nil {
		return Row{}, err
	}
	steps := make([]Row, len(pairs))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(options.JobCount)
	for index, current := range pairs {
		steps[index] = Row{Name: current.name, Bytes: map[string]int64{}}
		group.Go(func() error { return measureTools(groupContext, current, options, steps[index].Bytes) })
	}
	if err := group.Wait(); err != nil {
		return Row{}, err
	}
	// Wisp runs alone, because its CPU time is that of the whole process.
	for index := 0; index < len(pairs) && slices.Contains(options.ToolNames, WispName); index++ {
		step := &steps[index]
		if step.Bytes[WispName], step.Wisp, err = measureWisp(ctx, pairs[index], options); err != nil {
			return Row{}, fmt.Errorf("%s on %s: %w", WispName, step.Name, err)
		}
		slog.Info("measured", "pair", step.Name, "tool", WispName, "bytes", step.Bytes[WispName])
	}
	return sumRows(name, steps), nil
}

func sumRows(name string, steps []Row) Row {
	if len(steps) == 1 {
		return steps[0]
	}
	sum := Row{Name: name, Bytes: map[string]int64{}, Steps: steps}
	for _, step := range steps {
		for toolName, size := range step.Bytes {
			sum.Bytes[toolName] += size
		}
		sum.Wisp.RecipeBytes += step.Wisp.RecipeBytes
		sum.Wisp.DecodedBytes += step.Wisp.DecodedBytes
		sum.Wisp.EncodeSeconds += step.Wisp.EncodeSeconds
		sum.Wisp.DecodeSeconds += step.Wisp.DecodeSeconds
	}
	return sum
}

// measureTools adds the result of each selected tool but Wisp to sizes, from the cache if possible.
func measureTools(ctx context.Context, current pair, options Options, sizes map[string]int64) error {
	directory, err := os.MkdirTemp("", "wisp-lab-delta-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	writeTrees := sync.OnceValue(func() error { return current.writeTrees(ctx, directory) })
	for _, selected := range tools {
		if !slices.Contains(options.ToolNames, selected.name) {
			continue
		}
		if size, hasLayers := current.measureNewLayers(); hasLayers && selected.name == layersName {
			sizes[selected.name] = size
			continue
		}
		key := object.ComputeDigest(fmt.Append(nil, selected.script, current.old.root, current.new.root))
		sizes[selected.name], err = loadOrMeasure(filepath.Join(options.CacheDirectory, key.Hex()), func() (int64, error) {
			if err := writeTrees(); err != nil {
				return 0, err
			}
			slog.Info("measuring", "pair", current.name, "tool", selected.name)
			return selected.measurePair(ctx, current, directory)
		})
		if err != nil {
			return fmt.Errorf("%s on %s: %w", selected.name, current.name, err)
		}
	}
	return nil
}

func loadOrMeasure(cachePath string, measure func() (int64, error)) (size int64, err error) {
	if content, err := os.ReadFile(cachePath); err == nil && json.Unmarshal(content, &size) == nil {
		return size, nil
	}
	if size, err = measure(); err != nil {
		return 0, err
	}
	return size, renameio.WriteFile(cachePath, fmt.Append(nil, size), 0o644)
}
