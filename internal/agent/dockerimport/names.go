package dockerimport

// This file decides what the engine's names may select, and removes the others.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// listOwnNames returns those of the engine's tags that the importer sets for users, sorted. imageIDs is the result of listTags.
func (s *state) listOwnNames(pointers map[string]store.NamedPointer, imageIDs map[string]string) (names []string) {
	for _, reference := range slices.AppendSeq(slices.Clone(s.References), maps.Keys(pointers)) {
		if imageIDs[formatName(reference)] != "" {
			names = append(names, formatName(reference))
		}
	}
	for name := range imageIDs {
		if isVersionName(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func isVersionName(name string) bool {
	reference, found := strings.CutPrefix(name, namePrefix)
	return found && store.IsVersionName(reference)
}

// hasHoldingTag reports whether an importer has loaded imageID, even if its record is lost.
func hasHoldingTag(imageIDs map[string]string, imageID string) bool {
	for name, taggedID := range imageIDs {
		if taggedID == imageID && strings.HasPrefix(name, holdingRepository+":") {
			return true
		}
	}
	return false
}

// findRecord returns the present or replaced import with imageID.
func (s *state) findRecord(imageID string) (_ imageRecord, found bool) {
	for _, record := range s.Images {
		if record.ID == imageID {
			return record, true
		}
	}
	record, found := s.ReplacedImages[imageID]
	return record, found
}

// getManifest returns the root digest of the manifest of r, or zero for the zero record.
func (r imageRecord) getManifest() object.Digest {
	if len(r.Layers) == 0 {
		return object.Digest{}
	}
	return r.Layers[len(r.Layers)-1].Manifest
}

// selectVersion returns the version that r is for pointer, or zero if that is unknown. Several versions can have one manifest.
func (r imageRecord) selectVersion(pointer store.NamedPointer) object.Digest {
	for _, image := range pointer.ListImages() {
		if image.Manifest == r.getManifest() {
			return image.Version
		}
	}
	return r.Version
}

// checkVersion is store.CheckNamedVersion for an import that has had the name of pointer.
func (i *Importer) checkVersion(record imageRecord, pointer store.NamedPointer) error {
	version := record.selectVersion(pointer)
	if version.IsZero() {
		return fmt.Errorf("the version of the image %s is unknown", record.ID)
	}
	return i.config.Store.CheckNamedVersion(pointer.Owner, version)
}

// removeRefusedNames is for pointers whose tags cannot move yet. It removes those that select an unsigned image and, unless an
// application holds the update lock, a withdrawn or failed one. It requires tagMutex.
func (i *Importer) removeRefusedNames(ctx context.Context, pointers map[string]store.NamedPointer, imageIDs map[string]string) error {
	var unsignedNames, replacedNames []string
	for name, pointer := range pointers {
		record, found := i.state.Load().findRecord(imageIDs[formatName(name)])
		if !found || pointer.IsVersionName || record.getManifest() == pointer.Active.Manifest {
			continue
		}
		switch err := i.checkVersion(record, pointer); {
		case errors.Is(err, store.ErrUnsigned):
			unsignedNames = append(unsignedNames, formatName(name))
		case errors.Is(err, store.ErrWithdrawn), errors.Is(err, store.ErrRejected):
			replacedNames = append(replacedNames, formatName(name))
		}
	}

	err := i.removeNames(ctx, unsignedNames, imageIDs)
	if len(replacedNames) > 0 {
		if removalErr := i.config.Store.RunWithoutApplications(func() error { return i.removeNames(ctx, replacedNames, imageIDs) }); !errors.Is(removalErr, store.ErrUpdatesLocked) {
			err = errors.Join(err, removalErr)
		}
	}
	return err
}

// removeRefusedVersionNames removes those of images that are unsigned or lack their files. It does not wait for the imports that
// precede removeObsoleteImages. It requires tagMutex.
func (i *Importer) removeRefusedVersionNames(ctx context.Context, pointers map[string]store.NamedPointer, imageIDs map[string]string) error {
	var names []string
	for _, pointer := range pointers {
		for _, image := range pointer.ListImages() {
			if name := i.images.FormatVersionName(image); imageIDs[formatName(name)] != "" && !pointers[name].IsVersionName && i.images.IsUnused(ctx, name) {
				names = append(names, formatName(name))
			}
		}
	}
	slices.Sort(names)
	return i.removeNames(ctx, slices.Compact(names), imageIDs)
}

// removeNames durably removes tags, and deletes them from imageIDs. An image first gets a holding tag, because an engine keeps the last
// tag of an image that has a container. It requires tagMutex.
func (i *Importer) removeNames(ctx context.Context, names []string, imageIDs map[string]string) error {
	var changes []tagChange
	for _, name := range names {
		if imageID := imageIDs[name]; !hasOtherTag(imageIDs, name) {
			holdingName := holdingRepository + ":" + strings.TrimPrefix(imageID, "sha256:")
			changes, imageIDs[holdingName] = append(changes, tagChange{name: holdingName, source: imageID}), imageID
		}
		changes = append(changes, tagChange{name: name})
		delete(imageIDs, name)
	}
	return i.applyTagChanges(ctx, changes, nil)
}
