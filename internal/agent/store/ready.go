package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// unknownReplacedBytes forces a whole collection.
const unknownReplacedBytes = math.MaxInt64 / 4

// SetReady checks that the version object, manifest pages and files of image are committed, then
// atomically and durably points image.Reference to it. The replaced image becomes the reference's
// previous image. An image without a reference is only held, and so is a withdrawn or unsigned one. The error wraps
// ErrIncomplete, ErrWithdrawn, ErrUnsigned or ErrStaleSequence where they apply.
// Under Watch, it reads only the pages in which image differs from a complete image.
func (s *Store) SetReady(ctx context.Context, image Image) error {
	return s.setReady(ctx, image, func(*state) {})
}

func (s *Store) setReady(ctx context.Context, image Image, modify func(*state)) error {
	if err := s.verifyReusedFiles(ctx, image); err != nil {
		return err
	}
	lock, err := s.lockObjects(unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	current, err := s.readState()
	if err != nil {
		return err
	}

	checked, err := s.checkReadiness(ctx, current, image)
	var replacedBytes int64
	if err == nil {
		var measurement sync.WaitGroup
		measurement.Go(func() { replacedBytes = s.measureReplacedBytes(ctx, current.Pointers[image.Reference].Current, image) })
		err = s.syncShards(checked)
		measurement.Wait()
	}
	if err != nil {
		return fmt.Errorf("set %s to version %s: %w", image.Reference, image.Version, err)
	}
	s.verifiedImages.Store(image.getHeldManifest(), nil)

	claimedCount := s.claimObjects(checked)
	reused := s.findReusedAdoption(ctx, current, image)
	return s.storePointer(image, func(updated *state) {
		if modify(updated); image.Reference != "" {
			updated.ageAdoptions(reused)
		}
		updated.UnclaimedCount = max(0, updated.UnclaimedCount-claimedCount)
		if replacedBytes > 0 {
			updated.ReplacedBytes, updated.LastReplacedBytes = min(updated.ReplacedBytes+replacedBytes, unknownReplacedBytes), replacedBytes
		}
	})
}

// verifyReusedFiles quarantines the files of image that were corrupted while the filesystem was not mounted. It may read
// the whole image, so it holds no lock. checkReadiness reports what is missing.
func (s *Store) verifyReusedFiles(ctx context.Context, image Image) error {
	if s.isMarkedVerified() {
		return nil
	}
	_, err := s.checkImageFiles(ctx, image.Manifest, sweepForStart)
	if errors.Is(err, object.ErrNotFound) {
		return fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	return err
}

// checkReadiness returns the objects that it has looked up.
func (s *Store) checkReadiness(ctx context.Context, current *state, image Image) ([]object.Digest, error) {
	if readySequence := current.Pointers[image.Reference].Current.Sequence; readySequence > image.Sequence {
		return nil, fmt.Errorf("%w: ready sequence %d, requested sequence %d", ErrStaleSequence, readySequence, image.Sequence)
	}

	finder := newDamageFinder(s)
	if base, found := current.selectCompleteBase(image); found && s.areImagesChecked() {
		pages, _ := s.listPages(ctx, base) // Without them, every page is checked.
		finder.walker.Skip(pages)
	}
	damage, err := finder.findDamage(ctx, image.getHeldManifest())
	if err != nil {
		return nil, err
	}
	if missingCount := damage.countMissing(); missingCount > 0 {
		return nil, fmt.Errorf("%w: %s missing or corrupt", ErrIncomplete, english.Plural(missingCount, "object is", "objects are"))
	}

	version, err := manifest.LoadVersion(ctx, s, image.Version)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(version.Platforms, func(p manifest.PlatformManifest) bool { return p.Manifest == image.Manifest }) {
		return nil, fmt.Errorf("the version does not contain manifest %s", image.Manifest)
	}
	return slices.Collect(maps.Keys(finder.isPresent)), nil
}

// pageList is a result of manifest.ListPages.
type pageList struct {
	root  object.Digest
	pages []object.Digest
}

// listPages keeps its latest result: an update lists the pages of its image last, and the next one needs them twice.
func (s *Store) listPages(ctx context.Context, root object.Digest) ([]object.Digest, error) {
	if latest := s.latestPages.Load(); latest != nil && latest.root == root {
		return latest.pages, nil
	}
	pages, err := manifest.ListPages(ctx, s, root)
	if err == nil {
		s.latestPages.Store(&pageList{root, pages})
	}
	return pages, err
}

// selectCompleteBase returns the root digest of the complete image that probably shares most pages with image.
func (s *state) selectCompleteBase(image Image) (root object.Digest, found bool) {
	for _, candidate := range []Image{image, s.Pointers[image.Reference].Current} {
		if s.isComplete(candidate) {
			return candidate.Manifest, true
		}
	}
	for _, record := range s.Manifests {
		if record.isComplete() {
			return record.Manifest, true
		}
	}
	return object.Digest{}, false
}

// syncShards makes the names of digests durable. Unlike syncfs, it does not wait for other programs' writes.
func (s *Store) syncShards(digests []object.Digest) error {
	isListed := map[byte]bool{}
	directories := []string{layerDirectory, layerDirectory + "/" + ObjectDirectoryName}
	for _, digest := range digests {
		if !isListed[digest[0]] {
			isListed[digest[0]], directories = true, append(directories, formatShardPath(int(digest[0])))
		}
	}
	return syncFiles(len(directories), func(index int) string { return s.getPath(directories[index]) })
}

// claimObjects returns how many of digests this Store has added since the last collection, and forgets those.
func (s *Store) claimObjects(digests []object.Digest) (claimedCount int) {
	for _, digest := range digests {
		if _, found := s.unclaimed.LoadAndDelete(digest); found {
			claimedCount++
		}
	}
	return claimedCount
}

// measureReplacedBytes returns an upper bound on the disk space that only replaced uses, not image.
func (s *Store) measureReplacedBytes(ctx context.Context, replaced, image Image) int64 {
	if replaced.Manifest.IsZero() {
		return 0
	}
	kept, keptErr := s.listOwnObjects(ctx, image.Manifest, replaced.Manifest)
	dropped, droppedErr := s.listOwnObjects(ctx, replaced.Manifest, image.Manifest)
	if keptErr != nil || droppedErr != nil {
		return unknownReplacedBytes
	}

	maps.DeleteFunc(dropped, func(digest object.Digest, _ int64) bool { return kept[digest] > 0 })
	return ComputeSpace(slices.Collect(maps.Values(dropped))).Bytes + blockSize
}

// listOwnObjects returns the pages of root that other lacks, with a typical size, and the objects on them.
func (s *Store) listOwnObjects(ctx context.Context, root, other object.Digest) (objectSizes, error) {
	pages, err := s.listPages(ctx, other)
	if err != nil {
		return nil, err
	}

	const typicalPageSize = 16 << 10
	sizes := objectSizes{}
	walker := newSizeWalker(s, sizes)
	walker.VisitPages = func(_ context.Context, pages []object.Digest) error {
		for _, page := range pages {
			sizes[page] = typicalPageSize
		}
		return nil
	}
	walker.Skip(pages)
	return sizes, walker.Walk(ctx, root)
}

// newSizeWalker returns a Walker that adds the files which it visits to sizes.
func newSizeWalker(source object.Source, sizes objectSizes) *manifest.Walker {
	return &manifest.Walker{Source: source, VisitObjects: func(_ context.Context, objects []object.Info) error {
		for _, info := range objects {
			sizes[info.Digest] = info.Size
		}
		return nil
	}}
}
