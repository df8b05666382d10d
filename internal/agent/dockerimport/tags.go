package dockerimport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// restoreHoldingTags gives each recorded image that the engine has its holding tag, which "docker image prune" may have
// removed, and returns the result of listTags.
func (i *Importer) restoreHoldingTags(ctx context.Context) (map[string]string, error) {
	i.tagMutex.Lock()
	defer i.tagMutex.Unlock()
	return i.restoreHoldingTagsLocked(ctx)
}

func (i *Importer) restoreHoldingTagsLocked(ctx context.Context) (map[string]string, error) {
	imageIDs, err := i.engine.listTags(ctx)
	if err != nil {
		return nil, err
	}
	var additions []tagChange
	for root, record := range i.state.Load().Images {
		name := formatHoldingName(root)
		if imageIDs[record.ID] == "" || imageIDs[name] == record.ID {
			continue
		}
		if replacedID := imageIDs[name]; replacedID != "" { // An image without a tag would never be removed.
			additions = append(additions, tagChange{name: holdingRepository + ":" + strings.TrimPrefix(replacedID, "sha256:"), source: replacedID})
		}
		additions, imageIDs[name] = append(additions, tagChange{name: name, source: record.ID}), record.ID
	}
	return imageIDs, i.applyTagChanges(ctx, additions, nil)
}

// recordNames lets a later rollback or cleanup find the tags of images. It requires importMutex.
func (i *Importer) recordNames(images []store.Image) error {
	names := slices.Clone(i.state.Load().References)
	for _, image := range images {
		names = append(names, image.Reference)
	}
	slices.Sort(names)
	if names = slices.Compact(names); slices.Equal(names, i.state.Load().References) {
		return nil
	}
	return i.updateState(func(current *state) { current.References = names })
}

// addVersionTags durably gives the imported members of a release their version names. It requires importMutex.
func (i *Importer) addVersionTags(ctx context.Context, members []store.Image) error {
	var changes []tagChange
	named := slices.Clone(members)
	pointers, _ := i.images.ListPointers(ctx) // An omitted image is damaged, and need not keep its name.
	for index, member := range members {
		named[index].Reference = i.images.FormatVersionName(member)
		if existing := pointers[named[index].Reference]; existing.IsVersionName && existing.Active.Manifest != member.Manifest {
			continue // Another platform keeps the name until an activation.
		}
		changes = append(changes, tagChange{name: formatName(named[index].Reference), source: formatHoldingName(member.Manifest)})
	}
	if err := i.recordNames(named); err != nil {
		return err
	}
	i.tagMutex.Lock()
	defer i.tagMutex.Unlock()
	return i.applyTagChanges(ctx, changes, nil)
}

// moveTags makes the tags of reference match the store. If part of its active image is absent or corrupt, it returns
// that part. Then, and while an application holds the update lock, it only removes the tags that must not start.
func (i *Importer) moveTags(ctx context.Context, reference string) (absent *store.Image, err error) {
	i.tagMutex.Lock()
	defer i.tagMutex.Unlock()
	pointers, listErr := i.images.ListPointers(ctx)
	maps.DeleteFunc(pointers, func(name string, pointer store.NamedPointer) bool {
		return pointer.Owner != reference && !store.IsNameOf(name, reference)
	})
	if len(pointers) == 0 {
		return nil, listErr
	}
	imageIDs, err := i.restoreHoldingTagsLocked(ctx)
	if err != nil {
		return nil, err
	}

	if err := i.removeRefusedVersionNames(ctx, pointers, imageIDs); err != nil {
		return nil, err
	}

	var versionTags []tagChange
	moves := i.listUnusedTags(ctx, reference, pointers, imageIDs)
	for _, name := range slices.Sorted(maps.Keys(pointers)) {
		pointer := pointers[name]
		change := tagChange{name: formatName(name), source: formatHoldingName(pointer.Active.Manifest)}
		switch {
		case !i.isStartable(pointer.Active.Manifest, imageIDs):
			if !pointer.Active.Manifest.IsZero() && !pointer.IsVersionName && pointer.Owner == reference {
				return &pointer.Active, i.removeRefusedNames(ctx, pointers, imageIDs)
			}
			if i.isImportOfAny(imageIDs[change.name], pointer.DisplacedImages) && !pointer.Active.Manifest.IsZero() {
				moves = append(moves, tagChange{name: change.name})
			}
		case imageIDs[change.name] == imageIDs[change.source]:
		case imageIDs[change.name] == "" && len(i.listUnverified([]store.Image{pointer.Active})) > 0: // It may have lost its tag as corrupt.
			if !pointer.IsVersionName && pointer.Owner == reference {
				return nil, fmt.Errorf("%w of %s, which has no tag", errUnverifiable, name)
			}
		case pointer.IsVersionName:
			versionTags = append(versionTags, change)
		default:
			moves = append(moves, change)
		}
	}
	if err := i.applyTagChanges(ctx, versionTags, nil); err != nil {
		return nil, err
	}

	guard := runDirectly
	if slices.ContainsFunc(moves, func(move tagChange) bool { return i.changesContent(move, imageIDs) }) {
		guard = i.config.Store.RunWithoutApplications
	}
	if err = i.applyGuardedTagChanges(ctx, nil, moves, guard); errors.Is(err, store.ErrUpdatesLocked) {
		err = errors.Join(err, i.removeRefusedNames(ctx, pointers, imageIDs))
	}
	if err != nil {
		return nil, err
	}
	return nil, i.flushTags(ctx, imageIDs)
}

// changesContent reports whether change removes an existing tag, or moves it to another manifest. A repair does neither.
func (i *Importer) changesContent(change tagChange, imageIDs map[string]string) bool {
	record, _ := i.state.Load().findRecord(imageIDs[change.name])
	return imageIDs[change.name] != "" && formatHoldingName(record.getManifest()) != change.source
}

// removeCorruptTags removes the tags by which users would start a corrupt image. Its holding tag keeps the layers for the repair.
func (i *Importer) removeCorruptTags(ctx context.Context) error {
	current := i.state.Load()
	if len(current.CorruptImages) == 0 {
		return nil
	}
	i.tagMutex.Lock()
	defer i.tagMutex.Unlock()
	imageIDs, err := i.restoreHoldingTagsLocked(ctx)
	pointers, _ := i.images.ListPointers(ctx) // current.References has most names of an omitted image.
	for _, name := range current.listOwnNames(pointers, imageIDs) {
		if current.CorruptImages[imageIDs[name]] != "" {
			err = errors.Join(err, i.removeNames(ctx, []string{name}, imageIDs))
		}
	}
	return err
}

// listUserTags returns the sorted tags of imageID that the importer has not created. imageIDs is the result of listTags.
func (s *state) listUserTags(imageIDs map[string]string, imageID string) (names []string) {
	for name, taggedID := range imageIDs {
		if taggedID != imageID || name == imageID || name == "<none>:<none>" || strings.HasPrefix(name, holdingRepository+":") || isVersionName(name) {
			continue
		}
		if !slices.ContainsFunc(s.References, func(reference string) bool { return formatName(reference) == name }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// flushTags makes the tags that the engine lists durable, unless they are known to be. It requires tagMutex.
func (i *Importer) flushTags(ctx context.Context, imageIDs map[string]string) error {
	for root := range i.state.Load().Images {
		if !i.areTagsStored && i.isImported(root, imageIDs) {
			err := i.applyTagChanges(ctx, []tagChange{{name: flushName, source: formatHoldingName(root)}}, []tagChange{{name: flushName}})
			i.areTagsStored = err == nil
			return err
		}
	}
	return nil
}

func (i *Importer) isImportOfAny(imageID string, images []store.Image) bool {
	return imageID != "" && slices.ContainsFunc(images, func(image store.Image) bool { return i.state.Load().Images[image.Manifest].ID == imageID })
}

// listUnusedTags returns the removals of the tags that reference has had, and that no active image has.
func (i *Importer) listUnusedTags(ctx context.Context, reference string, pointers map[string]store.NamedPointer, imageIDs map[string]string) (removals []tagChange) {
	names := slices.AppendSeq(slices.Clone(i.state.Load().References), maps.Keys(pointers))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if store.IsNameOf(name, reference) && imageIDs[formatName(name)] != "" && pointers[name].Active.Manifest.IsZero() && i.images.IsUnused(ctx, name) {
			removals = append(removals, tagChange{name: formatName(name)})
		}
	}
	return removals
}

// applyTagChanges durably applies additions one by one, and then all moves at once. It requires tagMutex.
func (i *Importer) applyTagChanges(ctx context.Context, additions, moves []tagChange) error {
	return i.applyGuardedTagChanges(ctx, additions, moves, runDirectly)
}

func runDirectly(action func() error) error { return action() }

// applyGuardedTagChanges is applyTagChanges, but changes the tags within guard. The slow sync follows that.
func (i *Importer) applyGuardedTagChanges(ctx context.Context, additions, moves []tagChange, guard func(func() error) error) (err error) {
	if len(additions)+len(moves) == 0 {
		return nil
	}
	defer func() { i.areTagsStored = i.areTagsStored && err == nil }()
	location, err := i.engine.getStorage(ctx)
	if err != nil {
		return err
	}

	defer location.allocateReserve()
	err = guard(func() error {
		location.releaseReserve()
		for _, changes := range append(slices.Collect(slices.Chunk(additions, 1)), moves) {
			remaining, err := i.engine.replaceRecords(ctx, location.containerd, changes)
			if err == nil {
				err = i.engine.changeTags(ctx, remaining)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return location.syncImages()
}
