package dockerimport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// findings is the result of comparing one image in the engine with its manifest.
type findings struct {
	condition condition
	// description names an example of the damage.
	description string
	// paths has those at which the image differs, by the index of the lowest layer that may be affected. manifest.RootPath means all.
	paths map[int][]string
	// hiddenBasePaths are those at which only its base may differ.
	hiddenBasePaths []string
	// inexactDirectories is as in layerRecord.
	inexactDirectories [][]byte
}

// addDifference updates the condition and the description, unless only attributes differ that unpreserved lists.
func (f *findings) addDifference(difference layerdiff.Difference, unpreserved []string) (isDamage bool) {
	attributes := slices.DeleteFunc(slices.Clone(difference.Attributes), func(name string) bool { return slices.Contains(unpreserved, name) })
	switch {
	case len(difference.Attributes) == 0:
		f.condition, f.description = conditionCorrupt, fmt.Sprintf("%q differs", "/"+difference.Path)
	case len(attributes) == 0:
		return false
	case f.condition == conditionIntact:
		f.condition, f.description = conditionInexact, fmt.Sprintf("%q has another %s", "/"+difference.Path, attributes[0])
	}
	return true
}

// inspectImage reads the engine's copy of an image from the disk. entries are those of its manifest. If they are nil,
// it compares only record.ContentDigest, and names no path.
func (i *Importer) inspectImage(ctx context.Context, reader *layerdiff.StackReader, location storage, record imageRecord, entries []manifest.Entry) (result findings, err error) {
	directories, err := i.engine.listLayerDirectories(ctx, location, record)
	switch {
	case err != nil:
	case len(directories) == 0:
		if result, err = i.inspectExport(ctx, record, location); err == nil && entries != nil {
			err = i.inspectSnapshot(ctx, record, location, location.omitOversizedXattrs(entries), &result)
		}
	case entries == nil:
		result, err = inspectContent(ctx, reader, directories, record.ContentDigest)
	default:
		result, err = i.inspectDirectories(ctx, reader, directories, record, location.omitOversizedXattrs(entries))
	}

	if errors.Is(err, layerdiff.ErrUnreadableStack) {
		return findings{condition: conditionCorrupt, description: err.Error(), paths: map[int][]string{0: {manifest.RootPath}}}, nil
	}
	if err == nil && !location.hasIntactConfig(record.ID) {
		result.condition, result.description = conditionCorrupt, "the config is damaged"
	}
	return result, err
}

func inspectContent(ctx context.Context, reader *layerdiff.StackReader, directories []string, expected object.Digest) (findings, error) {
	stack, err := reader.ReadStack(ctx, directories)
	entries := make([]manifest.Entry, len(stack))
	for index := range stack {
		entries[index] = stack[index].Entry
	}
	if err != nil || layerdiff.ComputeContentDigest(entries) == expected {
		return findings{}, err
	}
	return findings{condition: conditionCorrupt, description: "a file differs"}, nil
}

func (i *Importer) inspectDirectories(ctx context.Context, reader *layerdiff.StackReader, directories []string, record imageRecord, entries []manifest.Entry) (result findings, err error) {
	defer func() { reader.MaxSparseFileSize = 0 }()
	for _, entry := range entries {
		reader.MaxSparseFileSize = max(reader.MaxSparseFileSize, entry.Size)
	}
	stack, err := reader.ReadStack(ctx, directories)
	if err != nil {
		return result, err
	}
	result.paths = map[int][]string{}
	unpreserved := i.state.Load().UnpreservedAttributes
	for _, difference := range layerdiff.CompareEntries(entries, stack, true) {
		if result.addDifference(difference, unpreserved) {
			result.paths[difference.LayerIndex] = append(result.paths[difference.LayerIndex], difference.Path)
		}
	}

	if len(directories) == 1 {
		return result, nil
	}
	// A squash replaces the upper layers, and then shows files of the base that the image hides.
	index, indexErr := layerdiff.ReadIndex(i.getIndexPath(record.Layers[0].Manifest))
	base, err := reader.ReadStack(ctx, directories[:1])
	if indexErr != nil || errors.Is(err, layerdiff.ErrUnreadableStack) {
		result.hiddenBasePaths = []string{manifest.RootPath}
		return result, ctx.Err()
	}
	result.hiddenBasePaths = index.FindHiddenDifferences(base, stack)
	return result, err
}

// findUnpreservedAttributes returns the attributes that the engine has not stored as entries, the new top
// layer of record, has them. A failure returns none, which costs one needless repair. isRepair means that attributes have differed.
func (i *Importer) findUnpreservedAttributes(ctx context.Context, location storage, record imageRecord, entries []manifest.Entry, isRepair bool) (names []string) {
	var differences []layerdiff.Difference
	switch directories, err := i.engine.listLayerDirectories(ctx, location, record); {
	case len(directories) > 0:
		layer, _ := (&layerdiff.StackReader{SkipsContent: true}).ReadStack(ctx, directories[len(directories)-1:])
		differences = layerdiff.CompareEntries(entries, layer, false)
	case err == nil && isRepair: // An export reads the whole image.
		differences, _ = i.compareSnapshot(ctx, record, location, entries)
	}
	for _, difference := range differences {
		names = append(names, difference.Attributes...)
	}
	return names
}

// listLayerDirectories returns the unpacked layers of record, base first, or nothing unless the engine uses an overlay
// driver. The error wraps layerdiff.ErrUnreadableStack if the engine has lost one.
func (e engine) listLayerDirectories(ctx context.Context, location storage, record imageRecord) (directories []string, err error) {
	if location.usesContainerd() {
		directories, err = location.containerd.listSnapshotDirectories(ctx, location.Driver, record.Layers)
	} else {
		var image struct {
			GraphDriver struct {
				Data struct{ LowerDir, UpperDir string }
			}
		}
		if err = e.callEndpoint(ctx, http.MethodGet, "/images/"+record.ID+"/json", &image); errors.Is(err, errEngineFailure) {
			err = fmt.Errorf("%w: %w", layerdiff.ErrUnreadableStack, err)
		}
		directories = slices.Concat(filepath.SplitList(image.GraphDriver.Data.UpperDir), filepath.SplitList(image.GraphDriver.Data.LowerDir))
		for _, directory := range directories {
			err = errors.Join(err, checkLayerLink(directory))
		}
	}

	if len(directories) > 0 && len(directories) != len(record.Layers) {
		return nil, fmt.Errorf("%w: the engine has %d directories for %d layers", layerdiff.ErrUnreadableStack, len(directories), len(record.Layers))
	}
	slices.Reverse(directories)
	return directories, err
}

// checkLayerLink wraps layerdiff.ErrUnreadableStack unless a new container would mount directory. Docker and podman list the
// top layer by its ID, but mount it through the symlink in "l" that the layer's file "link" names.
func checkLayerLink(directory string) error {
	layerDirectory := filepath.Dir(directory)
	name, readErr := durable.ReadUncached(filepath.Join(layerDirectory, "link"))
	linkPath := filepath.Dir(layerDirectory) + "/l/" + string(name)
	mounted, mountedErr := os.Stat(linkPath)
	listed, listedErr := os.Stat(directory)
	err := errors.Join(readErr, mountedErr, listedErr)
	if err == nil && !os.SameFile(mounted, listed) {
		err = fmt.Errorf("%q does not resolve to %s", linkPath, directory)
	}
	return layerdiff.WrapDamage(err)
}

// hasIntactConfig compares the documents that hold the command and environment of imageID with their digests. podman and
// Docker's classic store do that themselves.
func (s storage) hasIntactConfig(imageID string) bool {
	if !s.usesContainerd() {
		return true
	}
	image, err := s.containerd.readManifest(imageID)
	if err == nil {
		_, err = s.containerd.readBlob(image.Config.Digest.String())
	}
	return err == nil
}
