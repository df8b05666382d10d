package dockerimport

// The engine starts containers without asking the agent. This file lets the unit that starts them ask instead.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// VerifyBeforeStart succeeds only after checkNames has. Until then, and while a tag lags behind the store, it verifies and repairs the
// copies, and moves and removes tags. Otherwise it reads no image and waits for no import, so a hook may call it.
func (i *Importer) VerifyBeforeStart(ctx context.Context) error {
	if err := i.engine.checkResponse(ctx); err != nil {
		return fmt.Errorf("reach the engine at %s: %w", i.config.SocketPath, err)
	}
	registerImages := func(ctx context.Context) error {
		pointers, _ := i.images.ListPointers(ctx) // checkNames returns that error.
		return i.registerOwners(ctx, pointers, failureMap{})
	}
	// A failure that concerns only other images, such as an update without space, must not prevent the start.
	var repairErr error
	for _, repair := range []func(context.Context) error{registerImages, i.Reconcile} {
		if isLagging, err := i.checkNames(ctx); err == nil && !isLagging {
			return nil
		}
		repairErr = repair(ctx)
	}
	if _, err := i.checkNames(ctx); err != nil {
		return errors.Join(err, repairErr)
	}
	return nil
}

// checkNames succeeds if each active image, or the earlier release that still has its tags, has its names in the engine, and each name
// selects an import that is intact, has been verified since the engine's filesystem was mounted, and is allowed by the store.
// isLagging reports names that select one earlier version.
func (i *Importer) checkNames(ctx context.Context) (isLagging bool, err error) {
	if i.getMountID().IsZero() {
		if _, err := i.locateStorage(ctx); err != nil {
			return false, err
		}
	}
	pointers, listErr := i.images.ListPointers(ctx)
	imageIDs, tagErr := i.engine.listTags(ctx)
	if err := errors.Join(listErr, tagErr); err != nil {
		return false, err
	}

	current, unsafeIDs := i.state.Load(), i.listUnsafeImageIDs(listImages(pointers))
	err, versions := i.images.CheckActiveVersions(pointers), map[string]object.Digest{}
	unexpectedNames := slices.Concat(current.listOwnNames(pointers, imageIDs), i.listFollowedNames(imageIDs))
	laggingReleases := current.listLaggingReleases(pointers, imageIDs)
	for _, members := range laggingReleases { // The active release may lack some of them.
		for _, name := range slices.Sorted(maps.Keys(members)) {
			if record := members[name]; imageIDs[name] == "" {
				err = errors.Join(err, fmt.Errorf("%s must not start: the tag is absent", name))
			} else if record.ID == imageIDs[name] && record.Condition == conditionIntact && !slices.Contains(unsafeIDs, record.ID) {
				unexpectedNames = slices.DeleteFunc(unexpectedNames, func(other string) bool { return other == name })
			}
		}
	}
	for _, reference := range slices.Sorted(maps.Keys(pointers)) {
		name, pointer := formatName(reference), pointers[reference]
		if pointer.Active.Manifest.IsZero() && !hasActiveImage(pointers, pointer.Owner) {
			continue
		}
		unexpectedNames = slices.DeleteFunc(unexpectedNames, func(other string) bool { return other == name })
		record, isImport := current.findRecord(imageIDs[name])
		var nameErr error
		switch isActive := record.getManifest() == pointer.Active.Manifest; {
		case imageIDs[name] == "" && !needsName(pointers, pointer):
			continue
		case imageIDs[name] == "" && laggingReleases[pointer.Owner] != nil:
			continue
		case imageIDs[name] == "":
			nameErr = errors.New("the tag is absent")
		case !isImport || slices.Contains(unsafeIDs, record.ID):
			nameErr = errors.New("its copy is unverified or corrupt")
		case record.Condition != conditionIntact && needsName(pointers, pointer):
			nameErr = errors.New("its copy is damaged")
		case pointer.IsVersionName && !isActive:
			nameErr = errors.New("it selects another image")
		case !isActive:
			isLagging, nameErr = true, i.checkVersion(record, pointer)
		}
		if version := record.selectVersion(pointer); nameErr == nil && !pointer.IsVersionName {
			if other, found := versions[pointer.Owner]; found && other != version {
				nameErr = errors.New("the other members' tags select another release")
			}
			versions[pointer.Owner] = version
		}
		if nameErr != nil {
			err = errors.Join(err, fmt.Errorf("%s must not start: %w", name, nameErr))
		}
	}

	slices.Sort(unexpectedNames)
	for _, name := range slices.Compact(unexpectedNames) {
		err = errors.Join(err, fmt.Errorf("%s must not start: the store has no signed, active image with that name", name))
	}
	return isLagging, err
}

// listLaggingReleases returns, for each owner of which a tag selects a version other than the active one, the imports of that version by tag.
// checkNames requires those tags instead of the active version's, and checks that version.
func (s *state) listLaggingReleases(pointers map[string]store.NamedPointer, imageIDs map[string]string) map[string]map[string]imageRecord {
	releases := map[string]map[string]imageRecord{}
	for reference, pointer := range pointers {
		record, found := s.findRecord(imageIDs[formatName(reference)])
		if !found || pointer.IsVersionName || pointer.Active.Manifest.IsZero() || record.getManifest() == pointer.Active.Manifest {
			continue
		}
		members := map[string]imageRecord{}
		for _, other := range s.Images {
			if other.Version == record.Version && store.IsNameOf(other.Reference, pointer.Owner) {
				members[formatName(other.Reference)] = other
			}
		}
		releases[pointer.Owner] = members
	}
	return releases
}

// hasActiveImage reports whether a name other than a version name starts an image of owner.
func hasActiveImage(pointers map[string]store.NamedPointer, owner string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(pointers)), func(pointer store.NamedPointer) bool {
		return pointer.Owner == owner && !pointer.IsVersionName && !pointer.Active.Manifest.IsZero()
	})
}

// needsName reports whether pointer is for an active image. A version name may also be for a ready or fallback one.
func needsName(pointers map[string]store.NamedPointer, pointer store.NamedPointer) bool {
	return !pointer.Active.Manifest.IsZero() && slices.ContainsFunc(slices.Collect(maps.Values(pointers)), func(other store.NamedPointer) bool {
		return !other.IsVersionName && other.Active.Manifest == pointer.Active.Manifest
	})
}

// listFollowedNames returns the tags of the followed references, even if the store and the records have lost them.
func (i *Importer) listFollowedNames(imageIDs map[string]string) (names []string) {
	for name, imageID := range imageIDs {
		for _, followed := range i.config.Followed {
			if name == formatName(followed) || (name != imageID && store.IsNameOf(name, formatName(followed)) && hasHoldingTag(imageIDs, imageID)) {
				names = append(names, name)
			}
		}
	}
	return names
}

// listUnsafeImageIDs returns the imports that are corrupt, or that neither verifyImages nor verifyRetainedImages has covered since the latest mount.
func (i *Importer) listUnsafeImageIDs(needed []store.Image) []string {
	current, mountID := i.state.Load(), i.getMountID()
	unsafeIDs := slices.Collect(maps.Keys(current.CorruptImages))
	for _, image := range i.listUnverified(needed) {
		unsafeIDs = append(unsafeIDs, current.Images[image.Manifest].ID)
	}
	for _, record := range current.listRetained(needed) {
		isVerifiedAsRetained := current.hasVerifiedRetained(mountID) && !record.ContentDigest.IsZero()
		if !record.isVerified(mountID) && !isVerifiedAsRetained {
			unsafeIDs = append(unsafeIDs, record.ID)
		}
	}
	return unsafeIDs
}
