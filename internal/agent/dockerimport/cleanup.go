package dockerimport

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// removeObsoleteImages removes the tags of removed references, and each imported image that is neither ready, nor active,
// nor the target of a rollback. The engine keeps one that has a container or another tag. It requires importMutex.
func (i *Importer) removeObsoleteImages(ctx context.Context) error {
	if err := i.removeUnfinishedImport(ctx); err != nil {
		return err
	}
	i.tagMutex.Lock() // A removed holding tag must not be restored before its image is forgotten.
	defer i.tagMutex.Unlock()
	pointers, err := i.listKeptPointers(ctx)
	if err != nil {
		return err
	}
	imageIDs, err := i.restoreHoldingTagsLocked(ctx)
	if err != nil {
		return err
	}
	if len(i.state.Load().listUnrecordedImages(imageIDs)) > 0 {
		i.recordFindings(func(current *state) { current.addUnknownImages(imageIDs) })
	}

	for _, members := range i.state.Load().listLaggingReleases(pointers, imageIDs) { // Their members stay until all tags move.
		for _, record := range members {
			pointer := pointers[record.Reference]
			pointer.DisplacedImages = append(pointer.DisplacedImages, store.Image{Manifest: record.getManifest()})
			pointers[record.Reference] = pointer
		}
	}

	// An image stays until its reference's tag has left it. Otherwise it would lose its only other name.
	var requiredIDs []string
	for reference, pointer := range pointers {
		requiredIDs = append(requiredIDs, imageIDs[formatName(reference)])
		for _, image := range pointer.ListImages() {
			requiredIDs = append(requiredIDs, imageIDs[formatHoldingName(image.Manifest)])
		}
	}

	obsoleteNames := slices.DeleteFunc(i.state.Load().listOwnNames(nil, imageIDs), func(name string) bool {
		isKept := slices.ContainsFunc(slices.Collect(maps.Keys(pointers)), func(reference string) bool { return formatName(reference) == name })
		return isKept || (isVersionName(name) && !i.images.IsUnused(ctx, strings.TrimPrefix(name, namePrefix)))
	})
	if err := i.removeNames(ctx, obsoleteNames, imageIDs); err != nil {
		return err
	}
	for name, imageID := range imageIDs {
		if strings.HasPrefix(name, holdingRepository+":") && !slices.Contains(requiredIDs, imageID) {
			if err := i.removeTag(ctx, name); err != nil {
				return err
			}
		}
	}
	return i.forgetRemovedImages(ctx, slices.Sorted(maps.Keys(pointers)))
}

// listKeptPointers is ListPointers, plus the names and images that it may have omitted because a manifest is damaged.
func (i *Importer) listKeptPointers(ctx context.Context) (map[string]store.NamedPointer, error) {
	pointers, err := i.images.ListPointers(ctx)
	if err == nil {
		return pointers, nil
	}
	for _, name := range i.state.Load().References {
		if _, isListed := pointers[name]; !isListed && !i.images.IsUnused(ctx, name) {
			pointers[name] = store.NamedPointer{}
		}
	}

	statuses, err := i.config.Store.ListReferences()
	for reference, status := range statuses {
		pointer := pointers[reference]
		pointer.DisplacedImages = append(pointer.DisplacedImages, status.Current, status.Active, status.Fallback)
		pointers[reference] = pointer
	}
	return pointers, err
}

// removeTag succeeds without effect while a container needs the tag.
func (i *Importer) removeTag(ctx context.Context, name string) error {
	if err := i.engine.removeTag(ctx, name); !errors.Is(err, errInUse) {
		return err
	}
	return nil
}

// forgetRemovedImages keeps the names of references. It first syncs the engine, in which a power loss could otherwise restore a forgotten name.
func (i *Importer) forgetRemovedImages(ctx context.Context, references []string) error {
	imageIDs, err := i.engine.listTags(ctx)
	if err != nil {
		return err
	}
	previous := i.state.Load()
	if slices.ContainsFunc(previous.References, func(reference string) bool { return !slices.Contains(references, reference) }) {
		location, err := i.engine.getStorage(ctx)
		if err == nil {
			err = location.syncImages()
		}
		if err != nil {
			return err
		}
	}

	forget := func(current *state) {
		maps.DeleteFunc(current.Images, func(root object.Digest, _ imageRecord) bool { return !i.isImported(root, imageIDs) })
		maps.DeleteFunc(current.CorruptImages, func(imageID, _ string) bool { return imageIDs[imageID] == "" })
		maps.DeleteFunc(current.ReplacedImages, func(imageID string, _ imageRecord) bool { return imageIDs[imageID] == "" })
		current.UnknownImages = slices.DeleteFunc(slices.Clone(current.UnknownImages), func(imageID string) bool { return imageIDs[imageID] == "" })
		isUsed := map[object.Digest]bool{}
		for _, record := range current.Images {
			for _, layer := range record.Layers {
				isUsed[layer.DiffID] = true
			}
		}
		maps.DeleteFunc(current.DamagedPaths, func(diffID object.Digest, _ [][]byte) bool { return !isUsed[diffID] })
		current.References = references
	}

	if next := previous.copyWith(forget); next.countRecords() != previous.countRecords() || !slices.Equal(references, previous.References) {
		if err := i.updateState(forget); err != nil {
			return err
		}
	}
	return i.removeUnusedIndexes()
}
