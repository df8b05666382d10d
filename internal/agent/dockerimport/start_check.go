package dockerimport

// The engine starts containers without asking the agent. This file lets the unit that starts them ask instead.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
)

// VerifyBeforeStart succeeds once the copy of each active image has been verified since the engine's filesystem was mounted, and
// is not corrupt. The same applies to an earlier import whose tag has not moved yet. If that is already so, it reads no image and waits
// for no import, so a hook may call it.
func (i *Importer) VerifyBeforeStart(ctx context.Context) error {
	if i.checkActiveImages(ctx) == nil {
		return nil
	}
	i.importMutex.Lock()
	verifyErr := i.verifyOncePerMount(ctx)
	i.importMutex.Unlock()
	if i.checkActiveImages(ctx) == nil && i.hasAllActiveImages(ctx) {
		return nil
	}

	// A failure that concerns only other images, such as an update without space, must not prevent the start.
	repairErr := i.Reconcile(ctx)
	if err := i.checkActiveImages(ctx); err != nil {
		return errors.Join(err, verifyErr, repairErr)
	}
	return nil
}

// hasAllActiveImages reports whether each active image has been imported. Otherwise the verification may have removed its only tag.
func (i *Importer) hasAllActiveImages(ctx context.Context) bool {
	pointers, _ := i.images.ListPointers(ctx) // checkActiveImages returns that error.
	for _, pointer := range pointers {
		if _, found := i.state.Load().Images[pointer.Active.Manifest]; !found && !pointer.Active.Manifest.IsZero() {
			return false
		}
	}
	return true
}

func (i *Importer) checkActiveImages(ctx context.Context) error {
	pointers, err := i.images.ListPointers(ctx)
	if i.getMountID().IsZero() {
		_, locateErr := i.locateStorage(ctx)
		err = errors.Join(err, locateErr)
	}
	for name, pointer := range pointers {
		if len(i.listUnverified([]store.Image{pointer.Active})) > 0 {
			err = errors.Join(err, fmt.Errorf("the engine's copy of %s is not verified", name))
		} else if i.state.Load().Images[pointer.Active.Manifest].Condition == conditionCorrupt {
			err = errors.Join(err, fmt.Errorf("the engine's copy of %s is corrupt", name))
		}
	}
	return errors.Join(err, i.checkTaggedImports(ctx, pointers))
}

// checkTaggedImports fails if the tag of one of pointers names an import that is unverified or corrupt. A tag lags behind the store after a
// crash, a failed import, or a pull without an agent. It contacts the engine only if there is such an import.
func (i *Importer) checkTaggedImports(ctx context.Context, pointers map[string]store.NamedPointer) error {
	unsafeIDs := i.listUnsafeImageIDs(listImages(pointers))
	if len(unsafeIDs) == 0 {
		return nil
	}
	imageIDs, err := i.engine.listTags(ctx)
	for name := range pointers {
		if slices.Contains(unsafeIDs, imageIDs[formatName(name)]) {
			err = errors.Join(err, fmt.Errorf("the engine's tag %s names a copy that is unverified or corrupt", formatName(name)))
		}
	}
	return err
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
