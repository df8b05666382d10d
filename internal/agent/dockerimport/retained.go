package dockerimport

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/object"
)

// A retained image is an import that no reference needs, and that the engine keeps for a container, a user's tag, or a
// reference's tag that has not moved yet. The store may have collected it, so it is never repaired.

// expireRetainedImages makes each image other than needed count as unverified, so that no layer is built on it.
func (s *state) expireRetainedImages(needed []store.Image) {
	s.RetainedMountID = object.Digest{}
	for root, record := range s.Images {
		if !slices.ContainsFunc(needed, func(image store.Image) bool { return image.Manifest == root }) {
			record.MountID = object.Digest{}
			s.Images[root] = record
		}
	}
}

// listRetained returns the imports other than those of needed.
func (s *state) listRetained(needed []store.Image) []imageRecord {
	records := maps.Clone(s.Images)
	for _, image := range needed {
		delete(records, image.Manifest)
	}
	return slices.AppendSeq(slices.Collect(maps.Values(records)), maps.Values(s.ReplacedImages))
}

// hasVerifiedRetained reports whether verifyRetainedImages has finished since the engine's filesystem was mounted as mountID.
func (s *state) hasVerifiedRetained(mountID object.Digest) bool {
	return !mountID.IsZero() && s.RetainedMountID == mountID
}

// listUnverifiedRetained returns the retained images that can be verified, and whose condition is unknown.
func (i *Importer) listUnverifiedRetained(needed []store.Image) []imageRecord {
	current, mountID := i.state.Load(), i.getMountID()
	return slices.DeleteFunc(current.listRetained(needed), func(record imageRecord) bool {
		return record.isVerified(mountID) || record.ContentDigest.IsZero() || current.CorruptImages[record.ID] != ""
	})
}

// verifyRetainedImages reads each retained image that has a container or a tag to start it by, once after each mount and each expireRetainedImages.
func (i *Importer) verifyRetainedImages(ctx context.Context, needed []store.Image) error {
	i.importMutex.Lock()
	defer i.importMutex.Unlock()
	records := i.listUnverifiedRetained(needed)
	if len(records) == 0 {
		return nil
	}
	location, err := i.locateStorage(ctx)
	mountID := i.getMountID()
	if err != nil || i.state.Load().hasVerifiedRetained(mountID) {
		return err
	}
	containers, err := i.engine.listAllContainers(ctx)
	if err != nil {
		return err
	}

	imageIDs, err := i.engine.listTags(ctx)
	if err != nil {
		return err
	}

	reader := location.newStackReader()
	for _, record := range records {
		hasContainer := slices.ContainsFunc(containers, func(container containerSummary) bool { return container.ImageID == record.ID })
		hasReferenceTag := slices.ContainsFunc(i.state.Load().References, func(reference string) bool { return imageIDs[formatName(reference)] == record.ID })
		isUsed := hasContainer || hasReferenceTag || len(i.state.Load().listUserTags(imageIDs, record.ID)) > 0
		if !isUsed || imageIDs[record.ID] == "" { // A container can outlast its image.
			continue
		}
		result, err := i.inspectImage(ctx, reader, location, record, nil)
		if err != nil {
			return fmt.Errorf("verify the earlier copy %s of %s: %w", record.ID, record.Reference, err)
		}
		if result.condition == conditionCorrupt {
			i.config.Logger.Warn("the engine's copy of an earlier image is damaged", "reference", record.Reference, "image", record.ID, "cause", result.description)
			i.recordFindings(func(current *state) { current.CorruptImages[record.ID] = record.Reference })
		}
	}
	i.recordFindings(func(current *state) { current.RetainedMountID = mountID })
	return nil
}
