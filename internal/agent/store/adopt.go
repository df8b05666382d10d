package store

import (
	"context"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// adoptionLifetime is the number of new images for which collection keeps an adopted image that none of them replaces.
const adoptionLifetime = 16

// maxUnmatchedPart is the part of an adopted image that a later build of the same application may lack.
const maxUnmatchedPart = 0.01

// AdoptImage is SetReady for an image without a reference, which is kept beyond the Limits until its files are reused.
func (s *Store) AdoptImage(ctx context.Context, held HeldManifest) error {
	return s.setReady(ctx, Image{Version: held.Version, Manifest: held.Manifest}, func(current *state) {
		current.Manifests[0].AdoptionCount = adoptionLifetime
	})
}

// SeedImage is AdoptImage for an image that supplies the files of the next image of reference. It is kept at least until that
// image is ready, or another image is seeded for reference.
func (s *Store) SeedImage(ctx context.Context, held HeldManifest, reference string) error {
	return s.setReady(ctx, Image{Version: held.Version, Manifest: held.Manifest}, func(current *state) {
		current.endSeeding(reference, 0)
		current.Manifests[0].AdoptionCount, current.Manifests[0].SeededReference = adoptionLifetime, reference
	})
}

// endSeeding keeps the image that is seeded for reference for at most imageCount new images.
func (s *state) endSeeding(reference string, imageCount int) {
	for index := range s.Manifests {
		if record := &s.Manifests[index]; record.SeededReference == reference {
			record.SeededReference, record.AdoptionCount, s.ReplacedBytes = "", min(record.AdoptionCount, imageCount), unknownReplacedBytes
		}
	}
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

// reusedAdoption is the adopted image from which the first image of a reference probably descends.
type reusedAdoption struct {
	HeldManifest
	// isReplaced is false if it may be another application on the same base.
	isReplaced bool
}

// findReusedAdoption returns the adopted image of which the first image of a reference uses the largest part, if that
// is more than half of its bytes.
func (s *Store) findReusedAdoption(ctx context.Context, current *state, image Image) (reused reusedAdoption) {
	if _, isUpdate := current.Pointers[image.Reference]; isUpdate || image.Reference == "" {
		return reused
	}

	loadImage := sync.OnceValues(func() (*manifest.Manifest, error) { return manifest.Load(ctx, s, image.Manifest) })
	minUnusedPart := 0.5
	for _, record := range current.Manifests {
		if record.AdoptionCount == 0 {
			continue
		}
		pulled, pulledErr := loadImage()
		adopted, err := manifest.Load(ctx, s, record.Manifest)
		if pulledErr != nil || err != nil { // The adopted image stays for its lifetime.
			continue
		}
		if unusedPart, unmatchedPart := compareAdoption(adopted, pulled); unusedPart < minUnusedPart {
			reused, minUnusedPart = reusedAdoption{record.HeldManifest, unmatchedPart < maxUnmatchedPart}, unusedPart
		}
	}
	return reused
}

// compareAdoption returns the part of the bytes of adopted that pulled does not use, and the part that it has not
// replaced at the same path either.
func compareAdoption(adopted, pulled *manifest.Manifest) (unusedPart, unmatchedPart float64) {
	isUsed := map[object.Digest]bool{}
	for _, info := range pulled.Objects() {
		isUsed[info.Digest] = true
	}
	totalBytes := float64(max(adopted.TotalSize(), 1))
	for _, entry := range adopted.Entries {
		if !entry.HasObject() || entry.IsHardlink() || isUsed[entry.Digest] {
			continue
		}
		if unusedPart += float64(entry.Size) / totalBytes; pulled.FindEntry(entry.Path) == nil {
			unmatchedPart += float64(entry.Size) / totalBytes
		}
	}
	return unusedPart, unmatchedPart
}

// ageAdoptions follows setPointer. It retires a replaced image, which as a base would cost each plan a round trip.
func (s *state) ageAdoptions(reused reusedAdoption) {
	for index := 1; index < len(s.Manifests); index++ {
		record := &s.Manifests[index]
		if record.SeededReference != "" {
			continue
		}
		if record.AdoptionCount = max(0, record.AdoptionCount-1); reused.HeldManifest == record.HeldManifest {
			record.AdoptionCount = 0
			record.IsRetired, s.ReplacedBytes = reused.isReplaced && !s.isReferenced(record.HeldManifest), unknownReplacedBytes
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
