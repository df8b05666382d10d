package dockerimport

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
)

// removeObsoleteImages removes the tags of removed references, and each imported image that is neither ready, nor active,
// nor the target of a rollback. The engine keeps one that has a container or another tag. It requires importMutex.
func (i *Importer) removeObsoleteImages(ctx context.Context) error {
	if err := i.removeUnfinishedImport(ctx); err != nil {
		return err
	}
	pointers, err := i.images.ListPointers(ctx)
	if err != nil {
		return err
	}
	imageIDs, err := i.engine.listTags(ctx)
	if err != nil {
		return err
	}

	// An image stays until its reference's tag has left it. Otherwise it would lose its only other name.
	var requiredIDs []string
	for reference, pointer := range pointers {
		requiredIDs = append(requiredIDs, imageIDs[formatName(reference)])
		for _, root := range []object.Digest{pointer.Current.Manifest, pointer.Active.Manifest, pointer.Fallback.Manifest} {
			requiredIDs = append(requiredIDs, imageIDs[formatHoldingName(root)])
		}
	}

	var obsoleteNames []string
	for _, reference := range i.state.Load().References {
		if _, isKept := pointers[reference]; !isKept && imageIDs[formatName(reference)] != "" {
			obsoleteNames = append(obsoleteNames, formatName(reference))
		}
	}
	for name, imageID := range imageIDs {
		if strings.HasPrefix(name, holdingRepository+":") && !slices.Contains(requiredIDs, imageID) {
			obsoleteNames = append(obsoleteNames, name)
		}
	}
	for _, name := range obsoleteNames {
		if err := i.removeTag(ctx, name); err != nil {
			return err
		}
	}
	return i.forgetRemovedImages(ctx, slices.Sorted(maps.Keys(pointers)))
}

// removeTag succeeds without effect while a container needs the tag.
func (i *Importer) removeTag(ctx context.Context, name string) error {
	if err := i.engine.removeTag(ctx, name); !errors.Is(err, errInUse) {
		return err
	}
	return nil
}

func (i *Importer) forgetRemovedImages(ctx context.Context, references []string) error {
	imageIDs, err := i.engine.listTags(ctx)
	if err != nil {
		return err
	}
	previous := i.state.Load()
	images := maps.Clone(previous.Images)
	maps.DeleteFunc(images, func(root object.Digest, _ imageRecord) bool { return !i.isImported(root, imageIDs) })

	if len(images) != len(previous.Images) || !slices.Equal(references, previous.References) {
		if err := i.updateState(func(current *state) { current.Images, current.References = images, references }); err != nil {
			return err
		}
	}
	return i.removeUnusedIndexes()
}
