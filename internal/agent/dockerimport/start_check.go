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

// checkNames succeeds if each active image has its names in the engine, and each name selects an import that is intact, has been verified
// since the engine's filesystem was mounted, and is allowed by the store. isLagging reports names that select one earlier version.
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
