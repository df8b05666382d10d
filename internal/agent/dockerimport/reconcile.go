package dockerimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
)

// Run keeps the engine consistent with the store until ctx ends. It logs a failure only when it differs from the last.
func (i *Importer) Run(ctx context.Context) {
	var previousErr error
	var previousKey string
	var nextCheck time.Time
	for ; ctx.Err() == nil; _ = notify.Sleep(ctx, pollInterval) {
		pointers, err := i.config.Store.ListReferences()
		key := fmt.Sprint(pointers, i.state.Load().CorruptImages)
		if key == previousKey && time.Now().Before(nextCheck) {
			continue
		}
		if err == nil {
			err = i.Reconcile(ctx)
		}

		previousKey, nextCheck = key, time.Now().Add(recheckInterval)
		if err != nil {
			nextCheck = time.Now().Add(retryInterval)
			if ctx.Err() == nil && err.Error() != fmt.Sprint(previousErr) {
				i.config.Logger.Warn("image import failed and will be retried", "error", err)
			}
		}
		previousErr = err
	}
}

// failureMap has, by reference, the first reason why the engine does not start its ready or active image.
type failureMap map[string]error

// addFailure returns err, which may be nil.
func (f failureMap) addFailure(reference string, err error) error {
	if err != nil {
		f[reference] = cmp.Or(f[reference], err)
	}
	return err
}

// Reconcile tags the active image of each reference, imports the ready and fallback ones, repairs those that are known to be
// damaged, and removes what is obsolete.
func (i *Importer) Reconcile(ctx context.Context) error {
	pointers, listErr := i.images.ListPointers(ctx)
	failures := failureMap{}
	if err := i.engine.checkResponse(ctx); err != nil {
		for _, pointer := range pointers {
			_ = failures.addFailure(pointer.Owner, i.wrapError(pointer.Owner, err))
		}
		i.failures.Store(&failures)
		return errors.Join(listErr, fmt.Errorf("reach the engine at %s: %w", i.config.SocketPath, err))
	}

	_ = i.registerOwners(ctx, pointers, failureMap{}) // It precedes the long imports. The second call reports a failure.
	err := errors.Join(listErr, i.verifyAfterRejections(ctx), i.importAll(ctx, pointers, failures), i.registerOwners(ctx, pointers, failures), i.retryRepairedImages(ctx))
	i.recordMissingVersions(ctx)
	i.markIrreparableImages()
	err = errors.Join(err, i.verifyRetainedImages(ctx, listImages(pointers)), i.removeCorruptTags(ctx), i.checkCorruptImageUses(ctx, pointers, failures))
	err = errors.Join(err, i.resumeContainers(ctx, pointers, failures))
	i.failures.Store(&failures)

	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	return errors.Join(err, i.removeObsoleteImages(ctx))
}

func (i *Importer) registerOwners(ctx context.Context, pointers map[string]store.NamedPointer, failures failureMap) (err error) {
	isRegistered := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(pointers)) {
		if owner := pointers[name].Owner; !isRegistered[owner] {
			isRegistered[owner], err = true, errors.Join(err, failures.addFailure(owner, i.RegisterImage(ctx, owner)))
		}
	}
	return err
}

func (i *Importer) importAll(ctx context.Context, pointers map[string]store.NamedPointer, failures failureMap) (err error) {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	verifyErr := i.verifyOncePerMount(ctx)
	results := map[object.Digest]error{}
	for _, name := range slices.Sorted(maps.Keys(pointers)) {
		pointer := pointers[name]
		for _, image := range pointer.ListImages() {
			if _, isAttempted := results[image.Manifest]; !isAttempted {
				if results[image.Manifest] = verifyErr; verifyErr == nil || len(i.listUnverified([]store.Image{image})) == 0 {
					results[image.Manifest] = i.ensureImported(ctx, image)
				}
				err = errors.Join(err, i.wrapError(name, results[image.Manifest]))
			}
			if image == pointer.Active || image == pointer.Current {
				_ = failures.addFailure(pointer.Owner, i.wrapError(name, results[image.Manifest]))
			}
		}
	}
	if err == nil {
		i.restoreArchives(ctx, listImages(pointers))
	}
	return err
}

// corruptImageUse is a container or a user's tag of a corrupt image. No repair changes either.
type corruptImageUse struct {
	imageID string
	// description names the container or the tag.
	description string
}

func (i *Importer) listCorruptImageUses(ctx context.Context, current *state) (uses []corruptImageUse, err error) {
	containers, containerErr := i.engine.listAllContainers(ctx)
	for _, container := range containers {
		if current.CorruptImages[container.ImageID] != "" {
			uses = append(uses, corruptImageUse{container.ImageID, fmt.Sprintf("the container %.12s", container.ID)})
		}
	}

	imageIDs, tagErr := i.engine.listTags(ctx)
	for _, imageID := range slices.Sorted(maps.Keys(current.CorruptImages)) {
		for _, name := range current.listUserTags(imageIDs, imageID) {
			uses = append(uses, corruptImageUse{imageID, "the tag " + name})
		}
	}
	return uses, errors.Join(containerErr, tagErr)
}

// checkCorruptImageUses reports each corruptImageUse. Once the image is repaired, it has the activation hook run again,
// which normally replaces the container or moves the tag.
func (i *Importer) checkCorruptImageUses(ctx context.Context, pointers map[string]store.NamedPointer, failures failureMap) error {
	previous := i.state.Load()
	if len(previous.CorruptImages) == 0 {
		return nil
	}
	uses, err := i.listCorruptImageUses(ctx, previous)
	repairFailures, needsRestart := maps.Clone(failures), map[string]bool{}
	var requestedIDs []string
	for _, use := range uses {
		name := previous.CorruptImages[use.imageID]
		owner := cmp.Or(pointers[name].Owner, name)
		if repairFailures[owner] == nil && !slices.Contains(i.state.Load().RestartedImages, use.imageID) {
			needsRestart[owner], requestedIDs = true, append(requestedIDs, use.imageID)
		}
		failure := fmt.Errorf("%s has a damaged copy of %s: remove it or create it again", use.description, formatName(name))
		err = errors.Join(err, failures.addFailure(owner, failure))
	}

	statuses, restartErr := i.config.Store.ListReferences()
	for reference, status := range statuses {
		if needsRestart[reference] {
			restartErr = errors.Join(restartErr, i.config.Store.RequestHook(status.Activation))
		}
	}
	if restartErr == nil && len(requestedIDs) > 0 {
		i.recordFindings(func(current *state) {
			isIntact := func(imageID string) bool { return current.CorruptImages[imageID] == "" }
			current.RestartedImages = slices.DeleteFunc(slices.Concat(current.RestartedImages, requestedIDs), isIntact)
		})
	}
	return errors.Join(err, restartErr)
}

// ListFailures returns, by reference, why the engine does not start its ready or active image as the store has it.
func (i *Importer) ListFailures(ctx context.Context) map[string]string {
	reasons, records := map[string]string{}, i.state.Load().Images
	if failures := i.failures.Load(); failures != nil {
		for reference, err := range *failures {
			reasons[reference] = err.Error()
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(records)), func(record imageRecord) bool { return record.Condition != conditionIntact }) {
		return reasons
	}

	isDamaged := map[string]bool{}
	pointers, _ := i.images.ListPointers(ctx) // The store reports an unreadable image.
	for _, pointer := range pointers {
		if records[pointer.Active.Manifest].Condition != conditionIntact || records[pointer.Current.Manifest].Condition != conditionIntact {
			isDamaged[pointer.Owner] = true
		}
	}
	for reference := range isDamaged {
		reasons[reference] = strings.TrimSuffix("the engine's copy is damaged; "+reasons[reference], "; ")
	}
	return reasons
}
