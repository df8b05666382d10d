package dockerimport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// condition is what the latest verification has found in an image of the engine. A repair is another image.
type condition string

const (
	conditionIntact condition = ""
	// conditionInexact means that only modes, owners, hardlinks or xattrs differ. The image keeps its tags until it is repaired.
	conditionInexact condition = "inexact"
	// conditionCorrupt means that a file or the config differs. The image loses the tags that users start.
	conditionCorrupt condition = "corrupt"
)

// errUnverifiable reports an image that cannot be verified although the engine works. Only that image is affected.
var errUnverifiable = errors.New("cannot verify the engine's copy")

// errRepairDamaged reports that the image which a repair has loaded differs from its manifest too.
var errRepairDamaged = errors.New("the engine's copy is damaged again after its repair; check the engine's disk")

// verificationRetryInterval separates the attempts that end with either error, each of which loads the manifest.
const verificationRetryInterval = time.Minute

type failedVerification struct {
	err       error
	retryTime time.Time
}

// VerifyImages reads every image that a reference or a container needs from the engine's disk, and repairs the former if
// they differ from the store. It returns the number of repaired images. The error describes the damage that remains.
func (i *Importer) VerifyImages(ctx context.Context) (repairedCount int, err error) {
	i.importMutex.Lock()
	clear(i.unverifiable)
	clear(i.failedRepairs)
	pointers, _ := i.images.ListPointers(ctx) // Reconcile returns that error.
	images := listImages(pointers)
	i.recordFindings(func(current *state) { current.expireRetainedImages(images) })
	err = i.verifyImages(ctx, images)
	damaged := maps.Clone(i.state.Load().Images)
	i.importMutex.Unlock()

	err = errors.Join(err, i.Reconcile(ctx))
	for root, record := range damaged {
		if current := i.state.Load().Images[root]; record.Condition != conditionIntact && current.Condition == conditionIntact && current.isVerified(i.getMountID()) {
			repairedCount++
		}
	}
	return repairedCount, err
}

func listImages(pointers map[string]store.NamedPointer) (images []store.Image) {
	for _, name := range slices.Sorted(maps.Keys(pointers)) {
		images = append(images, pointers[name].ListImages()...)
	}
	return images
}

// isVerified reports whether record was written or read since the engine's filesystem was mounted as mountID.
func (r imageRecord) isVerified(mountID object.Digest) bool {
	return !mountID.IsZero() && r.MountID == mountID
}

// listUnverified returns those of images that are imported, but have not been verified since the latest mount.
func (i *Importer) listUnverified(images []store.Image) []store.Image {
	records, mountID := i.state.Load().Images, i.getMountID()
	return slices.DeleteFunc(slices.Clone(images), func(image store.Image) bool {
		record, found := records[image.Manifest]
		return !found || record.isVerified(mountID)
	})
}

// verifyOncePerMount verifies added and the images of all references, unless that has been done since the engine's
// filesystem was mounted. It requires importMutex.
func (i *Importer) verifyOncePerMount(ctx context.Context, added ...store.Image) error {
	pointers, _ := i.images.ListPointers(ctx) // An omitted image stays unverified, so no layer is built on it.
	images := append(listImages(pointers), added...)
	if len(i.listUnverified(images)) == 0 {
		return nil
	}
	if _, err := i.locateStorage(ctx); err != nil {
		return err
	}
	return i.verifyImages(ctx, i.listUnverified(images))
}

// verifyImages records the condition of each of images that is imported. It wraps errUnverifiable only if it has verified
// all that it can. It requires importMutex.
func (i *Importer) verifyImages(ctx context.Context, images []store.Image) (unverifiableErr error) {
	if len(images) == 0 {
		return nil
	}
	defer debug.FreeOSMemory()
	imageIDs, err := i.restoreHoldingTags(ctx)
	if err != nil {
		return err
	}
	location, err := i.locateStorage(ctx)
	if err != nil {
		return err
	}

	reader, isVisited := location.newStackReader(), map[object.Digest]bool{}
	for _, image := range images {
		if isVisited[image.Manifest] || !i.isImported(image.Manifest, imageIDs) {
			continue
		}
		isVisited[image.Manifest] = true
		if failed := i.unverifiable[image.Manifest]; time.Now().Before(failed.retryTime) {
			unverifiableErr = errors.Join(unverifiableErr, failed.err)
			continue
		}
		err := i.verifyImage(ctx, reader, location, image)
		if errors.Is(err, errUnverifiable) {
			i.unverifiable[image.Manifest], unverifiableErr = failedVerification{err, time.Now().Add(verificationRetryInterval)}, errors.Join(unverifiableErr, err)
		} else if err != nil {
			return fmt.Errorf("verify the copy of %s: %w", image.Reference, err)
		}
		_ = i.removeCorruptTags(ctx) // Reconcile repeats it, and reports a failure.
	}
	return unverifiableErr
}

func (i *Importer) verifyImage(ctx context.Context, reader *layerdiff.StackReader, location storage, image store.Image) error {
	record, mountID := i.state.Load().Images[image.Manifest], i.getMountID()
	loaded, err := i.images.LoadManifest(ctx, image)
	if err != nil {
		return fmt.Errorf("%w of %s: %w", errUnverifiable, image.Reference, err)
	}
	entries := layerdiff.NewTree(loaded).Entries
	i.recordOmittedXattrs(image.Manifest, location, entries) // An import of release 3 has no such record.
	result, err := i.inspectImage(ctx, reader, location, record, entries)
	if errors.Is(err, store.ErrInsufficientSpace) {
		return fmt.Errorf("%w of %s: %w", errUnverifiable, image.Reference, err)
	}
	if err != nil {
		return err
	}

	if result.condition != conditionIntact {
		// A user may have removed the image meanwhile, whose base other images still have.
		if imageIDs, err := i.engine.listTags(ctx); imageIDs[record.ID] == "" {
			return err
		}
		i.config.Logger.Warn("the engine's copy of an image is damaged", "reference", image.Reference, "digest", image.Version, "cause", result.description)
	}
	if result.condition == conditionCorrupt && record.Condition != conditionCorrupt {
		i.invalidateStepResults(ctx, image.Manifest)
	}
	record.MountID, record.Condition, record.Layers = mountID, result.condition, slices.Clone(record.Layers)
	for index := range record.Layers {
		record.Layers[index].InexactDirectories = result.inexactDirectories
	}
	record.HasExactACLs = record.HasExactACLs || result.condition == conditionIntact
	record.Reference, record.Version, record.ContentDigest = image.Reference, image.Version, layerdiff.ComputeContentDigest(entries[1:])

	i.recordFindings(func(current *state) {
		current.Images[image.Manifest] = record
		current.addDamagedPaths(record.Layers[0].DiffID, result.hiddenBasePaths)
		for lowestIndex, paths := range result.paths {
			for _, layer := range record.Layers[lowestIndex:] {
				current.addDamagedPaths(layer.DiffID, paths)
			}
		}
		if delete(current.CorruptImages, record.ID); result.condition == conditionCorrupt {
			current.CorruptImages[record.ID] = image.Reference
		}
	})
	return nil
}

// addDamagedPaths lists paths for the layer diffID. The existing layers above it, in any image, inherit those that are new.
func (s *state) addDamagedPaths(diffID object.Digest, paths []string) {
	var added [][]byte
	for _, path := range paths {
		if _, found := slices.BinarySearchFunc(s.DamagedPaths[diffID], []byte(path), bytes.Compare); !found {
			added = append(added, []byte(path))
		}
	}
	for _, record := range s.Images {
		index := slices.IndexFunc(record.Layers, func(layer layerRecord) bool { return layer.DiffID == diffID })
		if index < 0 || len(added) == 0 {
			continue
		}
		for _, layer := range record.Layers[index:] {
			merged := slices.Concat(s.DamagedPaths[layer.DiffID], added)
			slices.SortFunc(merged, bytes.Compare)
			s.DamagedPaths[layer.DiffID] = slices.CompactFunc(merged, bytes.Equal)
		}
	}
}

// repairImage imports image again, and succeeds only after it has read the result without damage. It requires importMutex.
func (i *Importer) repairImage(ctx context.Context, image store.Image) error {
	if failed := i.failedRepairs[image.Manifest]; time.Now().Before(failed.retryTime) {
		return failed.err
	}
	if err := i.importImage(ctx, image, false); err != nil {
		return err
	}
	if err := i.verifyImages(ctx, []store.Image{image}); err != nil || i.state.Load().Images[image.Manifest].Condition == conditionIntact {
		return err
	}
	i.failedRepairs[image.Manifest] = failedVerification{errRepairDamaged, time.Now().Add(verificationRetryInterval)}
	return errRepairDamaged
}
