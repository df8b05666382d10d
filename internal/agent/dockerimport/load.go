package dockerimport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// ensureImported loads image unless the engine holds it durably, without known damage. It requires importMutex.
func (i *Importer) ensureImported(ctx context.Context, image store.Image) error {
	imageIDs, err := i.restoreHoldingTags(ctx)
	switch {
	case err != nil:
		return err
	case i.state.Load().Images[image.Manifest].Condition != conditionIntact:
		return i.repairImage(ctx, image)
	case i.isImported(image.Manifest, imageIDs):
		return nil
	}
	return i.importImage(ctx, image, false)
}

// importImage loads image as a new layer, which also replaces each damaged file of the layers below. If needsArchives is
// set, it uses only layers that "docker save" can export. It requires importMutex.
func (i *Importer) importImage(ctx context.Context, image store.Image, needsArchives bool) error {
	defer debug.FreeOSMemory()
	ctx, stop := i.engine.cancelOnHang(ctx)
	defer stop()
	if err := i.removeUnfinishedImport(ctx); err != nil {
		return err
	}

	loaded, err := i.images.LoadManifest(ctx, image)
	if errors.Is(err, object.ErrNotFound) {
		return fmt.Errorf("%w: %w", store.ErrIncomplete, err)
	}
	if err != nil {
		return err
	}
	location, err := i.locateStorage(ctx)
	if err != nil {
		return err
	}
	imageIDs, err := i.restoreHoldingTags(ctx)
	if err != nil {
		return err
	}
	i.releaseInterruptedLoads(ctx, location.containerd)
	space, err := location.measureSpace()
	if err != nil {
		return err
	}
	tree := layerdiff.NewTree(loaded)
	plan, err := i.planLayer(ctx, image, tree, imageIDs, space, location.containerd)
	if err == nil && needsArchives && plan.lacksBlobs {
		err = errNoRoomForArchives
	}
	if err != nil {
		return fmt.Errorf("%s: %w", location.getImageDirectory(), err)
	}
	if err := i.writeIndex(image.Manifest, tree.Index); err != nil {
		return err
	}

	salt := rand.Text()
	if location.BuildahVersion != "" {
		if err := i.updateState(func(current *state) { current.UnfinishedSalt = salt }); err != nil {
			return err
		}
	}
	plan.entries = location.omitOversizedXattrs(plan.entries)
	if err := i.loadImage(ctx, image, loaded.Config, plan, salt, location.containerd); err != nil {
		if isEngineFull(err) {
			i.exhaustedLoad.freeBytes, i.exhaustedLoad.diskBytes = space.freeBytes, plan.diskBytes
		}
		return err
	}
	if err := location.syncImages(); err != nil {
		return err
	}
	i.config.Logger.Info("image imported", "reference", image.Reference, "digest", image.Version, "layer_count", len(plan.lowerLayers)+1, "layer_bytes", plan.diskBytes)
	i.recordOmittedXattrs(image.Manifest, location, tree.Entries)
	return i.recordImage(ctx, image, tree, location, plan.entries)
}

func isEngineFull(err error) bool { return strings.Contains(err.Error(), unix.ENOSPC.Error()) }

// isImported reports whether the engine, whose tags are imageIDs, still has the recorded image of the manifest root.
func (i *Importer) isImported(root object.Digest, imageIDs map[string]string) bool {
	record, found := i.state.Load().Images[root]
	return found && imageIDs[formatHoldingName(root)] == record.ID
}

// isStartable is isImported for an image that is not known to be corrupt.
func (i *Importer) isStartable(root object.Digest, imageIDs map[string]string) bool {
	return i.isImported(root, imageIDs) && i.state.Load().Images[root].Condition != conditionCorrupt
}

// planLayer builds only on images that have been verified since the latest mount.
func (i *Importer) planLayer(ctx context.Context, image store.Image, tree layerdiff.Tree, imageIDs map[string]string, space spaceLimit, containerd ContainerdStore) (layerPlan, error) {
	pointers, _ := i.images.ListPointers(ctx) // An omitted image only makes its layers seem unshared.
	var existing []imageRecord
	isShared, mountID := map[object.Digest]bool{}, i.getMountID()
	for root, record := range i.state.Load().Images {
		if !i.isImported(root, imageIDs) || !record.isVerified(mountID) {
			continue
		}
		existing = append(existing, record)
		for reference, pointer := range pointers {
			if reference != image.Reference && pointer.Current.Manifest == root {
				for _, layer := range record.Layers {
					isShared[layer.DiffID] = true
				}
			}
		}
	}

	plans := i.listPlans(tree, existing)
	for index := range plans {
		_, found := containerd.listLayerBlobs(plans[index].lowerLayers)
		plans[index].lacksBlobs = containerd.Directory != "" && !found
	}
	plan, err := i.selectFittingPlan(plans, isShared, space, isRollback(image, pointers[image.Reference]))
	if err != nil {
		return plan, err
	}

	missing, err := i.config.Store.FindMissing(ctx, object.ListDigests((&manifest.Manifest{Entries: plan.entries}).Objects()))
	if err == nil && len(missing) > 0 {
		err = fmt.Errorf("%w: %s missing", store.ErrIncomplete, english.Plural(len(missing), "object is", "objects are"))
	}
	return plan, err
}

func isRollback(image store.Image, pointer store.NamedPointer) bool {
	return image == pointer.Active && image.Manifest == pointer.Fallback.Manifest &&
		(image.Version != pointer.Current.Version || image.Manifest != pointer.Current.Manifest)
}

// selectFittingPlan is selectPlan within --min-free and exhaustedLoad. If mayUseReserve is set, the first may be exceeded.
func (i *Importer) selectFittingPlan(plans []layerPlan, isShared map[object.Digest]bool, space spaceLimit, mayUseReserve bool) (layerPlan, error) {
	limit, thinnest := space, slices.MinFunc(plans, compareWrittenBytes)
	limit.freeBytes -= i.config.Store.GetConfiguredMinFreeBytes()
	if failed := i.exhaustedLoad; space.freeBytes < failed.freeBytes+failed.diskBytes {
		limit.freeBytes = min(limit.freeBytes, space.peakFactor*max(failed.diskBytes/2, thinnest.diskBytes))
	}
	plan, err := selectPlan(plans, isShared, limit)
	if err != nil && mayUseReserve && space.getSpareBytes(thinnest) >= 0 {
		return thinnest, nil
	}
	if plan.lacksBlobs && !mayUseReserve { // A rollback must not wait for a new base.
		return preferCompletePlan(plan, plans, isShared, limit), nil
	}
	return plan, err
}

// loadImage records the new stack as unfinished before it ends the archive, which is when the engine starts to unpack.
// Each attempt has its own tag, because the engine may still finish a cancelled one.
func (i *Importer) loadImage(ctx context.Context, image store.Image, config []byte, plan layerPlan, salt string, containerd ContainerdStore) error {
	platform, err := i.images.GetPlatform(ctx, image)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, computeTransferTimeout(plan.diskBytes))
	defer cancel()
	return i.engine.loadArchive(ctx, func(output io.Writer) (err error) {
		archive, layer := newImageArchive(output), layerRecord{DiskBytes: plan.diskBytes, Manifest: image.Manifest}
		if err := archive.addExistingLayers(plan.lowerLayers, containerd); err != nil {
			return err
		}
		if layer.DiffID, err = archive.addLayer(ctx, newLayerArchive(plan.entries, salt), i.config.Store); err != nil {
			return err
		}

		err = i.updateState(func(current *state) {
			current.UnfinishedLayers = append(slices.Clone(plan.lowerLayers), layer)
		})
		if err != nil {
			return err
		}
		return archive.finishImage(formatHoldingName(layer.DiffID), platform, config)
	})
}

// recordImage turns the unfinished stack, which must be synced, into the import of image, which shows tree. entries are
// those of its top layer.
func (i *Importer) recordImage(ctx context.Context, image store.Image, tree layerdiff.Tree, location storage, entries []manifest.Entry) error {
	layers := i.state.Load().UnfinishedLayers
	attemptName := formatHoldingName(layers[len(layers)-1].DiffID)
	imageIDs, err := i.engine.listTags(ctx)
	if imageIDs[attemptName] == "" {
		return errors.Join(fmt.Errorf("the engine lacks the loaded image %s", attemptName), err)
	}

	record := imageRecord{ID: imageIDs[attemptName], Layers: layers, HasExactACLs: true}
	record.Reference, record.Version, record.ContentDigest = image.Reference, image.Version, layerdiff.ComputeContentDigest(tree.Entries[1:])
	replaced, isReplacement := i.state.Load().Images[image.Manifest]
	if replaced.Condition == conditionIntact {
		record.MountID = i.getMountID()
	}
	unpreserved := append(i.findUnpreservedAttributes(ctx, location, record, entries, replaced.Condition == conditionInexact), i.state.Load().UnpreservedAttributes...)
	slices.Sort(unpreserved)
	err = i.updateState(func(current *state) {
		current.Images[image.Manifest], current.UnpreservedAttributes = record, slices.Clone(slices.Compact(unpreserved))
		current.UnfinishedLayers, current.UnfinishedSalt = nil, ""
		if isReplacement {
			replaced.MountID = object.Digest{}
			current.ReplacedImages[replaced.ID] = replaced
		}
		current.addUnknownImages(imageIDs)
	})
	if err != nil {
		return err
	}
	i.tagMutex.Lock()
	defer i.tagMutex.Unlock()
	if _, err := i.restoreHoldingTagsLocked(ctx); err != nil {
		return err
	}
	return i.removeTag(ctx, attemptName)
}

// removeUnfinishedImport frees what an interrupted import left. Docker never removes a layer that no image has used,
// so this gives the layer an image and removes that.
func (i *Importer) removeUnfinishedImport(ctx context.Context) error {
	if salt := i.state.Load().UnfinishedSalt; salt != "" {
		i.removeTemporaryCopies(salt)
	}
	layers := i.state.Load().UnfinishedLayers
	if len(layers) == 0 {
		return nil
	}
	imageIDs, err := i.engine.listTags(ctx)
	if err != nil {
		return err
	}
	location, _ := i.locateStorage(ctx) // It can fail on a full disk, which must not prevent the removals.
	i.releaseInterruptedLoads(ctx, location.containerd)
	if name := formatHoldingName(layers[len(layers)-1].DiffID); imageIDs[name] != "" {
		if err := i.removeTag(ctx, name); err != nil {
			return err
		}
	}

	const name = holdingRepository + ":unfinished"
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err = i.engine.loadArchive(ctx, func(output io.Writer) error {
		archive := newImageArchive(output)
		if err := archive.addExistingLayers(layers, ContainerdStore{}); err != nil {
			return err
		}
		return archive.finishImage(name, "linux/"+runtime.GOARCH, nil)
	})
	if err == nil { // The load fails if the engine does not have the layer.
		if err := i.removeTag(ctx, name); err != nil {
			return err
		}
	}
	return i.updateState(func(current *state) { current.UnfinishedLayers = nil })
}
