package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/object"
)

// CollectOptions limits what Collect keeps in addition to the current, previous and pinned images and
// the objects of open batches.
type CollectOptions struct {
	// BudgetBytes is the disk space for objects that only older images use. Zero keeps no such object.
	BudgetBytes int64
	// MinFree is the free space for which older images are removed.
	MinFree Space
	// RequiredFree is the free space for which unreferenced content is removed too, if that reaches the value.
	RequiredFree Space
	// EvictsAll removes all older images, even those that occupy no space of their own.
	EvictsAll bool
	// DiscardsUnreferenced removes the files of interrupted updates.
	DiscardsUnreferenced bool
	// DiscardsUnlisted also removes the files that only an unreadable page of a previous or adopted image may list.
	DiscardsUnlisted bool
	// reclaimableBytes, unless nil, receives the size of the unreferenced content that remains, and that RequiredFree can remove.
	reclaimableBytes *int64
}

// CollectResult states what Collect removed.
type CollectResult struct {
	ImageCount  int   `json:"image_count"`
	ObjectCount int   `json:"object_count"`
	FreedBytes  int64 `json:"freed_bytes"`
}

// Collect removes older images that exceed the limits, oldest first, and the files of crashed processes.
// Unreferenced content is kept for an interrupted update until maxUnreferencedAge newer images are
// ready. Collect fails without deleting objects if a page of a ready, active, fallback or used image is unreadable.
// It also recomputes Inventory.HasUnreferencedContent.
func (s *Store) Collect(ctx context.Context, options CollectOptions) (CollectResult, error) {
	lock, err := s.lockObjects(unix.LOCK_EX)
	if err != nil {
		return CollectResult{}, err
	}
	defer lock.Close()
	plan, err := s.planCollection(ctx, options)
	s.isCollectionBlocked.Store(errors.Is(err, object.ErrNotFound))
	if s.IsCollectionBlocked() {
		return CollectResult{}, fmt.Errorf(`no file is collected until the agent or "wisp verify" repairs this version, or it is no longer in use: %w`, err)
	}
	if err != nil {
		return CollectResult{}, fmt.Errorf("plan local collection: %w", err)
	}
	if options.reclaimableBytes != nil {
		*options.reclaimableBytes = plan.selectUnreserved(plan.unreferenced).sumSpace().Bytes
	}
	return s.executeCollection(ctx, plan)
}

// IsCollectionBlocked reports whether the latest Collect of this Store failed at an unreadable page.
func (s *Store) IsCollectionBlocked() bool { return s.isCollectionBlocked.Load() }

// WaitForCollection returns once no process is collecting or checking the store.
func (s *Store) WaitForCollection() error {
	lock, err := s.lockObjects(unix.LOCK_SH)
	if err != nil {
		return err
	}
	return lock.Close()
}

func (s *Store) executeCollection(ctx context.Context, plan *collectionPlan) (CollectResult, error) {
	if err := s.updateState(plan.applyToState); err != nil {
		return CollectResult{}, err
	}
	s.unclaimed.Clear()
	isAnyInUse, err := s.restorePinnedImages(ctx, plan)
	if err != nil {
		return CollectResult{}, err
	}
	if err := s.removeObjects(slices.Collect(maps.Keys(plan.garbage))); err != nil {
		return CollectResult{}, err
	}

	if !isAnyInUse {
		_ = os.RemoveAll(s.getPath(retiredDirectory)) // The damaged inodes remain until fsck removes them.
	}
	result := CollectResult{ImageCount: len(plan.evicted), ObjectCount: len(plan.garbage), FreedBytes: plan.garbage.sumBytes()}
	quarantined, err := s.listNames(quarantineDirectory)
	return result, errors.Join(err, s.removeEntries(quarantineDirectory, quarantined))
}

// restorePinnedImages cancels the eviction of images that have been pinned since planning. See PinUnverifiedImage.
func (s *Store) restorePinnedImages(ctx context.Context, plan *collectionPlan) (isAnyInUse bool, err error) {
	pinnedRoots, err := s.listPinnedManifests(plan.evicted)
	if err != nil {
		return false, err
	}
	pinnedRoots = append(pinnedRoots, s.findMountPins(plan.evicted)...)

	var restored []manifestRecord
	garbage := newMarker(s, plan.garbage)
	for _, record := range plan.evicted {
		if slices.Contains(pinnedRoots, record.Manifest) {
			restored, err = append(restored, record), errors.Join(err, garbage.markImage(ctx, record.HeldManifest, nil))
		}
	}
	if len(restored) == 0 {
		return len(pinnedRoots) > 0, nil
	}
	return true, errors.Join(err, s.updateState(func(current *state) bool {
		current.Manifests = append(current.Manifests, restored...)
		return true
	}))
}

// removeObjects continues after an object that this process may not delete.
func (s *Store) removeObjects(digests []object.Digest) error {
	var refusedCount atomic.Int64
	removeObject := func(index int, _ watchEpoch) error {
		if err := immutable.RemoveAll(s.GetObjectPath(digests[index])); !errors.Is(err, unix.EPERM) {
			return err
		}
		refusedCount.Add(1)
		return nil
	}
	err := s.changeObjects(digests, removeObject)
	if isDiskError(err) {
		if err = s.freeDamagedNames(digests); err == nil {
			err = s.changeObjects(digests, removeObject)
		}
	}
	if count := refusedCount.Load(); err == nil && count > 0 {
		return fmt.Errorf(`cannot delete %d immutable files: run "sudo chattr -R -i %s"`, count, s.LayerDirectory())
	}
	return err
}

// scanObjects returns every object with a size of zero, and compacts the fingerprint file.
func (s *Store) scanObjects(ctx context.Context) (objectSizes, error) {
	digests, err := s.listObjects(ctx)
	if err != nil {
		return nil, err
	}
	objects := make(objectSizes, len(digests))
	for _, digest := range digests {
		objects[digest] = 0
	}
	return objects, s.compactFingerprints(ctx, digests)
}

// measureObjects sets the disk usage of each object in objects.
func (s *Store) measureObjects(ctx context.Context, objects objectSizes) error {
	digests := slices.Collect(maps.Keys(objects))
	diskSizes := make([]int64, len(digests))
	err := s.statObjects(ctx, digests, func(index int, stat *unix.Stat_t) error {
		if stat != nil {
			diskSizes[index] = stat.Blocks * unix.S_BLKSIZE
		}
		return nil
	})
	for index, digest := range digests {
		objects[digest] = diskSizes[index]
	}
	return err
}

// compactFingerprints rewrites the fingerprint file if more than half of it is obsolete. digests lists all objects.
func (s *Store) compactFingerprints(ctx context.Context, digests []object.Digest) error {
	if info, _ := os.Stat(s.getPath(fingerprintFile)); info == nil || info.Size() <= int64(2*len(digests)*fingerprintSize) {
		return nil
	}
	fingerprints := make([]fingerprint, len(digests))
	err := s.statObjects(ctx, digests, func(index int, stat *unix.Stat_t) error {
		if stat != nil {
			fingerprints[index] = s.computeFingerprint(digests[index], stat)
		}
		return nil
	})
	if err == nil {
		recorded := s.readFingerprints()
		s.replaceFingerprints(slices.DeleteFunc(fingerprints, func(value fingerprint) bool { return !recorded.contains(value) }))
	}
	return err
}
