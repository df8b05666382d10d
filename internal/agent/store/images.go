package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
)

var (
	// ErrImageNotFound reports a reference that names no local image.
	ErrImageNotFound = errors.New("image is not in the local store")
	// ErrIncomplete reports an image with missing or corrupt objects.
	ErrIncomplete = errors.New("image is incomplete")
	// ErrStaleSequence reports an attempt to move a reference to a lower sequence.
	ErrStaleSequence = errors.New("a higher sequence is already ready")
)

// Image is a reference and the content that it points to.
type Image struct {
	// Reference is "repository:tag" or "repository@digest".
	Reference string        `json:"reference"`
	Version   object.Digest `json:"version"`
	// Manifest is the root digest of the version's manifest for this robot's platform.
	Manifest object.Digest `json:"manifest"`
	// Sequence is the tag's sequence, or zero for a digest reference.
	Sequence uint64 `json:"sequence"`
}

// HeldManifest identifies a stored image independently of references.
type HeldManifest struct {
	Version  object.Digest `json:"version"`
	Manifest object.Digest `json:"manifest"`
}

func (i Image) getHeldManifest() HeldManifest {
	return HeldManifest{Version: i.Version, Manifest: i.Manifest}
}

// hasContentOf also tells the platforms of one version apart.
func (i Image) hasContentOf(other Image) bool { return i.getHeldManifest() == other.getHeldManifest() }

// Inventory summarizes the content that an update can reuse.
type Inventory struct {
	// Manifests lists the complete images, newest first. Two versions may share a manifest.
	Manifests []HeldManifest
	// DamagedManifests lists the root digests of the incomplete images, newest first.
	DamagedManifests []object.Digest
	// HasUnreferencedContent reports that the store may hold objects outside of Manifests, from an
	// interrupted update or a damaged image. A running update sets it too.
	HasUnreferencedContent bool
}

// isReleasedAgain reports whether the registry has released the version of image since it was last the ready one,
// or image is another platform of it.
// retrySequence is that of the tag's highest record. A registry of release 2 may leave it 0.
func (p *Pointer) isReleasedAgain(image Image, retrySequence uint64) bool {
	if image.Version == p.Current.Version {
		isRetried := p.Current.Sequence < retrySequence && retrySequence <= image.Sequence
		return image.Manifest != p.Current.Manifest || isRetried
	}
	lastSequence := p.getRejection(image).Sequence
	if image.Version == p.Previous.Version {
		lastSequence = min(p.Previous.Sequence, p.Current.Sequence) // ResetTag keeps the sequence of Previous.
	}
	return retrySequence == 0 || lastSequence < retrySequence
}

// isReturnAfterMove reports whether image preceded a ready image that only the robot's former site gets.
func (p *Pointer) isReturnAfterMove(image Image) bool {
	return p.Current.Sequence == 0 && image.Sequence != 0 && image.hasContentOf(p.Previous) && p.findRejection(image) == "" && p.Fallback.hasContentOf(p.Current)
}

// setPointer records image as complete, and makes it the ready image of its reference. An image that has no reference or
// is not eligible is only held, so every Pointer has an active image.
func (s *state) setPointer(image Image) error {
	if wasDamaged := s.insertManifest(image.getHeldManifest()); wasDamaged {
		defer s.recordDamageChange(image.getHeldManifest())
	}
	s.Manifests[0].addRepository(image.getStatement().Repository)
	if err := s.checkEligibility(image); err != nil || image.Reference == "" {
		return err
	}

	updated := s.Pointers[image.Reference]
	if updated.isReturnAfterMove(image) {
		updated.Fallback, updated.PassedImages = image, nil
	}
	if image.Version == updated.Current.Version && image.Manifest != updated.Current.Manifest {
		updated.AnnouncedVersion = object.Digest{}
	}
	if updated.isReleasedAgain(image, s.Tags[image.Reference].RetrySequence) {
		updated.removeRejection(image)
	}
	if updated.Current.Manifest != image.Manifest {
		updated.Previous = updated.Current
		s.endSeeding(image.Reference, adoptionLifetime)
	}
	updated.Current = image
	if updated.Active.Version.IsZero() || updated.Active.hasContentOf(image) {
		if err := s.setActive(&updated, image, newInstallationPreconditions(image)); err != nil {
			return err
		}
	}
	updated.pruneRejections()
	s.updateFallback(&updated)
	s.Pointers[image.Reference] = updated
	return nil
}

// insertManifest makes a complete record of held the first of s.Manifests.
func (s *state) insertManifest(held HeldManifest) (wasDamaged bool) {
	inserted := manifestRecord{HeldManifest: held}
	if index := slices.IndexFunc(s.Manifests, func(r manifestRecord) bool { return r.HeldManifest == held }); index >= 0 {
		wasDamaged, inserted.Repositories = s.Manifests[index].IsDamaged, s.Manifests[index].Repositories
		s.Manifests = slices.Delete(s.Manifests, index, index+1)
	} else {
		s.UnreferencedAge++
	}
	s.Manifests = slices.Insert(s.Manifests, 0, inserted)
	return wasDamaged
}

// listCurrentImages returns the image of every reference, damaged or not, sorted by reference.
func (s *state) listCurrentImages() []Image {
	images := make([]Image, 0, len(s.Pointers))
	for _, reference := range slices.Sorted(maps.Keys(s.Pointers)) {
		images = append(images, s.Pointers[reference].Current)
	}
	return images
}

// listRequiredImages returns the ready images, and the active and fallback images that differ from them.
func (s *state) listRequiredImages() []Image {
	images := s.listCurrentImages()
	for _, ready := range images {
		p := s.Pointers[ready.Reference]
		if !p.IsCurrentActive() {
			images = append(images, p.Active)
		}
		if !slices.ContainsFunc([]Image{{}, ready, p.Active}, p.Fallback.hasContentOf) {
			images = append(images, p.Fallback)
		}
	}
	return images
}

// isComplete reports whether image is held and no damage to it is recorded.
func (s *state) isComplete(image Image) bool {
	return slices.ContainsFunc(s.Manifests, func(r manifestRecord) bool { return r.HeldManifest == image.getHeldManifest() && r.isComplete() })
}

// ListImages returns the ready image of each reference, sorted by reference. It omits an image in
// which any process has detected a missing or corrupt object, until SetReady or CheckImages finds it
// complete again. Normally it reads only the state file.
func (s *Store) ListImages(ctx context.Context) ([]Image, error) {
	current, err := s.readCheckedState(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(current.listCurrentImages(), func(image Image) bool { return !current.isComplete(image) }), nil
}

// HoldsImage reports whether the content of image was complete when it was last checked.
func (s *Store) HoldsImage(image Image) bool {
	current, err := s.readState()
	return err == nil && current.isComplete(image)
}

// GetInventory returns the complete images. It costs as much as ListImages.
func (s *Store) GetInventory(ctx context.Context) (Inventory, error) {
	current, err := s.readCheckedState(ctx)
	if err != nil {
		return Inventory{}, err
	}
	inventory := Inventory{HasUnreferencedContent: current.hasUnreferencedContent()}
	for _, record := range current.Manifests {
		if record.IsRetired {
			continue
		}
		if record.IsDamaged {
			inventory.HasUnreferencedContent, inventory.DamagedManifests = true, append(inventory.DamagedManifests, record.Manifest)
		} else {
			inventory.Manifests = append(inventory.Manifests, record.HeldManifest)
		}
	}
	return inventory, nil
}
