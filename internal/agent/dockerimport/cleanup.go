package dockerimport

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
)

// removeObsoleteImages removes the tags of removed references, and each imported image that is neither ready, nor active,
// nor the target of a rollback. The engine keeps one that has a container or another tag. It requires importMutex.
func (i *Importer) removeObsoleteImages(ctx context.Context) error {
	if err := i.removeUnfinishedImport(ctx); err != nil {
		return err
	}
	i.tagMutex.Lock() // A removed holding tag must not be restored before its image is forgotten.
	defer i.tagMutex.Unlock()
	pointers, err := i.images.ListPointers(ctx)
	if err != nil {
		return err
	}
	imageIDs, err := i.restoreHoldingTagsLocked(ctx)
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

// forgetInexactImages causes another import of the images of release 2 that have a default ACL, and keeps later ones
// from building on their layers. It requires importMutex.
func (i *Importer) forgetInexactImages(ctx context.Context) error {
	records := i.state.Load().Images
	unchecked := maps.Clone(records)
	if maps.DeleteFunc(unchecked, func(_ object.Digest, record imageRecord) bool { return record.HasExactACLs }); len(unchecked) == 0 {
		return nil
	}

	isExact := map[object.Digest]bool{}
	pointers, _ := i.images.ListPointers(ctx) // An image that cannot be read counts as inexact.
	for _, pointer := range pointers {
		for _, image := range []store.Image{pointer.Current, pointer.Active, pointer.Fallback} {
			if _, found := unchecked[image.Manifest]; found {
				loaded, err := i.images.LoadManifest(ctx, image)
				isExact[image.Manifest] = err == nil && len(ociimage.FindDefaultACLs(loaded.Entries)) == 0
				delete(unchecked, image.Manifest)
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}

	return i.updateState(func(current *state) {
		for root, record := range records {
			if record.HasExactACLs = record.HasExactACLs || isExact[root]; record.HasExactACLs {
				current.Images[root] = record
			} else {
				delete(current.Images, root)
			}
		}
	})
}
