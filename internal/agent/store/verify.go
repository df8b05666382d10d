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
	// IsOnlyInUse means that no reference needs the image, but a mount or container does.
	IsOnlyInUse bool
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
	return s.verifyAll(ctx, sweepForCommand)
}

// Scrub is Verify with so few reads in flight that other programs hardly wait for the disk.
func (s *Store) Scrub(ctx context.Context) (VerifyReport, error) {
	return s.verifyAll(ctx, sweepForScrub)
}

func (s *Store) verifyAll(ctx context.Context, mode sweepMode) (VerifyReport, error) {
	s.evictStateFiles()
	if err := errors.Join(s.createLayout(), s.repairState()); err != nil {
		slog.Warn("cannot repair the store's directories and state files", "error", err)
	}

	digests, err := s.listObjects(ctx)
	if err != nil {
		return VerifyReport{}, err
	}
	recorded := s.readFingerprints()
	unresolved, err := s.sweepObjects(ctx, digests, recorded, mode)
	if err != nil {
		return VerifyReport{}, err
	}
	result, err := s.checkObjects(ctx, unresolved, nil, readFromDisk)
	if err != nil {
		return VerifyReport{}, err
	}
	s.recordFingerprints(slices.DeleteFunc(result.fingerprints, recorded.contains))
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
	finder := newDamageFinder(s)
	pinnedRoots, _ := s.listPinnedManifests(current.Manifests) // RepairLocally reports a failure.
	for _, record := range current.Manifests {
		damage, err := finder.findDamage(ctx, record.HeldManifest)
		if err != nil {
			return nil, err
		}
		if damage.countMissing() > 0 {
			damage.Images = slices.DeleteFunc(current.listRequiredImages(), func(image Image) bool {
				return image.getHeldManifest() != record.HeldManifest
			})
			damage.IsOnlyInUse = len(damage.Images) == 0 && current.isRequired(record, pinnedRoots)
			damaged = append(damaged, damage)
		}
	}
	return damaged, nil
}

// damageFinder checks each page and file once, across all intact images.
type damageFinder struct {
	store     *Store
	walker    manifest.Walker
	isPresent map[object.Digest]bool
}

func newDamageFinder(s *Store) *damageFinder {
	return &damageFinder{store: s, walker: manifest.Walker{Source: s}, isPresent: map[object.Digest]bool{}}
}

// findDamage rehashes the pages of an image and looks up its files.
func (f *damageFinder) findDamage(ctx context.Context, held HeldManifest) (Damage, error) {
	damage := Damage{HeldManifest: held}
	var unchecked []object.Info
	f.walker.VisitPages = func(ctx context.Context, pages []object.Digest) error { return f.checkPages(ctx, pages, &damage) }
	f.walker.VisitObjects = func(_ context.Context, objects []object.Info) error {
		for _, info := range objects {
			if !f.isPresent[info.Digest] {
				f.isPresent[info.Digest] = true // Provisional: it also removes duplicates.
				unchecked = append(unchecked, info)
			}
		}
		return nil
	}
	for _, err := range []error{f.checkPages(ctx, []object.Digest{held.Version}, &damage), f.walker.Walk(ctx, held.Manifest)} {
		if err != nil && !errors.Is(err, ErrIncomplete) {
			return Damage{}, fmt.Errorf("check manifest %s: %w", held.Manifest, err)
		}
	}

	missing, err := f.store.FindMissing(ctx, object.ListDigests(unchecked))
	for _, digest := range missing {
		delete(f.isPresent, digest)
	}
	for _, info := range unchecked {
		if !f.isPresent[info.Digest] {
			damage.MissingObjects = append(damage.MissingObjects, info)
		}
	}
	if len(missing) > 0 { // Other images may share the pages that list them.
		f.walker = manifest.Walker{Source: f.store}
	}
	return damage, err
}

// checkPages returns ErrIncomplete if it adds one of pages to damage.
func (f *damageFinder) checkPages(ctx context.Context, pages []object.Digest, damage *Damage) error {
	missing, err := f.store.VerifyObjects(ctx, pages)
	if len(missing) > 0 {
		damage.MissingPages = append(damage.MissingPages, missing...)
		return ErrIncomplete
	}
	for _, page := range pages {
		f.isPresent[page] = true
	}
	return err
}
