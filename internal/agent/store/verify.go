package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Damage lists what an image lacks. To repair the image, commit those objects and call CheckImages.
type Damage struct {
	HeldManifest
	// Images lists the references whose ready or active image this is.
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
	// Damaged lists the incomplete images, newest first.
	Damaged []Damage
}

// Verify rehashes every object, quarantines the corrupt ones and then calls CheckImages. It holds no
// lock while it hashes.
func (s *Store) Verify(ctx context.Context) (VerifyReport, error) {
	digests, err := s.listObjects(ctx)
	if err != nil {
		return VerifyReport{}, err
	}
	result, err := s.checkObjects(ctx, digests, nil)
	if err != nil {
		return VerifyReport{}, err
	}
	isRecorded := s.readFingerprints()
	s.recordFingerprints(slices.DeleteFunc(result.fingerprints, func(value fingerprint) bool { return isRecorded[value] }))
	damaged, err := s.CheckImages(ctx)
	return VerifyReport{ObjectCount: len(digests), Quarantined: result.corrupt, Damaged: damaged}, err
}

// CheckImages determines, as FindMissing does, which held images are incomplete, and records the result
// for ListImages and GetInventory. It returns the incomplete images, newest first.
func (s *Store) CheckImages(ctx context.Context) ([]Damage, error) {
	lock, err := s.lockObjects(unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	// A request that arrives during the check remains for the next check.
	requests, err := s.listNames(recheckDirectory)
	if err != nil {
		return nil, err
	}
	damaged, err := s.findDamagedImages(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.updateState(func(current *state) bool { return current.markDamaged(damaged) }); err != nil {
		return nil, err
	}
	return damaged, s.removeEntries(recheckDirectory, requests)
}

func (s *Store) removeEntries(directory string, names []string) error {
	for _, name := range names {
		if err := os.RemoveAll(s.getPath(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

func (s *state) markDamaged(damaged []Damage) (isModified bool) {
	for index, record := range s.Manifests {
		isDamaged := slices.ContainsFunc(damaged, func(d Damage) bool { return d.HeldManifest == record.HeldManifest })
		isModified = isModified || isDamaged != record.IsDamaged
		s.Manifests[index].IsDamaged = isDamaged
	}
	return isModified
}

func (s *Store) findDamagedImages(ctx context.Context) ([]Damage, error) {
	current, err := s.readState()
	if err != nil {
		return nil, err
	}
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

// requestRecheck makes the next readCheckedState, in any process, call CheckImages. It takes no lock.
func (s *Store) requestRecheck() error {
	return os.WriteFile(s.getPath(recheckDirectory, rand.Text()), nil, 0o600)
}

func (s *Store) readCheckedState(ctx context.Context) (*state, error) {
	requests, err := s.listNames(recheckDirectory)
	if len(requests) > 0 {
		_, err = s.CheckImages(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.readState()
}
