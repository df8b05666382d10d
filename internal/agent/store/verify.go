package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Damage lists what an image lacks. To repair the image, commit those objects and call CheckImages.
type Damage struct {
	HeldManifest
	// Images lists the references whose ready, active or fallback image this is.
	Images []Image
	// MissingPages lists the version object and the manifest pages that are missing or corrupt. Objects
	// below a missing page are unknown, so a check after their repair may report more.
	MissingPages []object.Digest
	// MissingObjects lists the file contents that are missing or corrupt.
	MissingObjects []object.Info
}

func (d *Damage) countMissing() int { return len(d.MissingPages) + len(d.MissingObjects) }

// VerifyReport is the result of Verify.
type VerifyReport struct {
	// ObjectCount is the number of objects that were rehashed.
	ObjectCount int
	// Quarantined lists the objects that did not match their digest.
	Quarantined []object.Digest
	// Unreadable lists the objects for which the disk returned an error.
	Unreadable []object.Digest
	// Damaged lists the incomplete images, newest first.
	Damaged []Damage
}

// Verify rehashes every object from the disk, quarantines the corrupt ones and then calls CheckImages. It holds no
// lock while it hashes.
func (s *Store) Verify(ctx context.Context) (VerifyReport, error) {
	s.evictStateFiles()
	if err := errors.Join(s.createLayout(), s.repairState()); err != nil {
		slog.Warn("cannot repair the store's directories and state files", "error", err)
	}

	digests, err := s.listObjects(ctx)
	if err != nil {
		return VerifyReport{}, err
	}
	result, err := s.checkObjects(ctx, digests, nil, readFromDisk)
	if err != nil {
		return VerifyReport{}, err
	}
	isRecorded := s.readFingerprints()
	s.recordFingerprints(slices.DeleteFunc(result.fingerprints, func(value fingerprint) bool { return isRecorded[value] }))
	damaged, err := s.CheckImages(ctx)
	return VerifyReport{ObjectCount: len(digests), Quarantined: result.corrupt, Unreadable: result.unreadable, Damaged: damaged}, err
}

func (s *Store) removeEntries(directory string, names []string) error {
	for _, name := range names {
		if err := os.RemoveAll(s.getPath(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) findDamagedImages(ctx context.Context, current *state) ([]Damage, error) {
	var damaged []Damage
	isPresent := map[object.Digest]bool{}
	for _, record := range current.Manifests {
		damage, err := s.findDamage(ctx, record.HeldManifest, isPresent)
		if err != nil {
			return nil, err
		}
		if damage.countMissing() > 0 {
			damage.Images = slices.DeleteFunc(current.listRequiredImages(), func(image Image) bool {
				return image.getHeldManifest() != record.HeldManifest
			})
			damaged = append(damaged, damage)
		}
	}
	return damaged, nil
}

// findDamage rehashes the pages of an image and looks up its files. isPresent caches lookups across calls.
func (s *Store) findDamage(ctx context.Context, held HeldManifest, isPresent map[object.Digest]bool) (Damage, error) {
	missingVersion, err := s.VerifyObjects(ctx, []object.Digest{held.Version})
	if err != nil {
		return Damage{}, err
	}
	damage := Damage{HeldManifest: held, MissingPages: missingVersion}
	var unchecked []object.Info
	walker := manifest.Walker{
		Source: s,
		VisitPages: func(ctx context.Context, pages []object.Digest) error {
			missing, err := s.VerifyObjects(ctx, pages)
			if len(missing) > 0 {
				damage.MissingPages = append(damage.MissingPages, missing...)
				return ErrIncomplete
			}
			return err
		},
		VisitObjects: func(_ context.Context, objects []object.Info) error {
			for _, info := range objects {
				if !isPresent[info.Digest] {
					isPresent[info.Digest] = true // Provisional: it also removes duplicates.
					unchecked = append(unchecked, info)
				}
			}
			return nil
		},
	}
	if err := walker.Walk(ctx, held.Manifest); err != nil && !errors.Is(err, ErrIncomplete) {
		return Damage{}, fmt.Errorf("check manifest %s: %w", held.Manifest, err)
	}
	missing, err := s.FindMissing(ctx, object.ListDigests(unchecked))
	for _, digest := range missing {
		delete(isPresent, digest)
	}
	for _, info := range unchecked {
		if !isPresent[info.Digest] {
			damage.MissingObjects = append(damage.MissingObjects, info)
		}
	}
	return damage, err
}
