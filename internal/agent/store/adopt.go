package store

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
)

// adoptionLifetime is the number of new images for which collection keeps an adopted image that none of them replaces.
const adoptionLifetime = 16

// AdoptImage is SetReady for an image without a reference, which is kept beyond the Limits until its files are reused.
func (s *Store) AdoptImage(ctx context.Context, held HeldManifest) error {
	return s.setReady(ctx, Image{Version: held.Version, Manifest: held.Manifest}, func(current *state) {
		current.Manifests[0].AdoptionCount = adoptionLifetime
	})
}

// ReleaseAdoptedImages turns the adopted images into older images.
func (s *Store) ReleaseAdoptedImages() error {
	return s.updateState(func(current *state) (isModified bool) {
		for index, record := range current.Manifests {
			current.Manifests[index].AdoptionCount, isModified = 0, isModified || record.AdoptionCount > 0
		}
		return isModified
	})
}

// listReusedAdoptions returns the adopted images of which the first image of a reference uses more than half the bytes.
func (s *Store) listReusedAdoptions(ctx context.Context, current *state, image Image) (reused []HeldManifest) {
	if _, isUpdate := current.Pointers[image.Reference]; isUpdate || image.Reference == "" {
		return nil
	}

	listObjects := func(root object.Digest) objectSizes {
		sizes := objectSizes{}
		_ = newSizeWalker(s, sizes).Walk(ctx, root) // After an error the adopted image stays for its lifetime.
		return sizes
	}
	listUsedObjects := sync.OnceValue(func() objectSizes { return listObjects(image.Manifest) })
	for _, record := range current.Manifests {
		if record.AdoptionCount == 0 {
			continue
		}
		unused := listObjects(record.Manifest)
		totalBytes := unused.sumBytes()
		maps.DeleteFunc(unused, func(digest object.Digest, _ int64) bool { return listUsedObjects()[digest] > 0 })
		if unused.sumBytes() < totalBytes/2 {
			reused = append(reused, record.HeldManifest)
		}
	}
	return reused
}

// ageAdoptions follows setPointer. It retires the reused images, which as bases would cost each plan a round trip.
func (s *state) ageAdoptions(reused []HeldManifest) {
	for index := 1; index < len(s.Manifests); index++ {
		record := &s.Manifests[index]
		if record.AdoptionCount = max(0, record.AdoptionCount-1); slices.Contains(reused, record.HeldManifest) {
			record.AdoptionCount = 0
			record.IsRetired, s.ReplacedBytes = !s.isReferenced(record.HeldManifest), unknownReplacedBytes
		}
	}
}

func (s *state) isReferenced(held HeldManifest) bool {
	for _, p := range s.Pointers {
		if slices.ContainsFunc([]Image{p.Current, p.Previous, p.Active, p.Fallback}, func(image Image) bool { return image.getHeldManifest() == held }) {
			return true
		}
	}
	return false
}
