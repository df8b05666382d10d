package store

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/durable"
)

// unrecordedCheck is a result of CheckImages that the disk refused to store. It applies to one generation of the state.
type unrecordedCheck struct {
	generation uint64
	requests   []string
	damaged    []Damage
}

// CheckImages determines, as FindMissing does, which held images are incomplete, and records the result
// for ListImages and GetInventory: on an unwritable disk, only for this Store. It returns the incomplete images, newest first.
func (s *Store) CheckImages(ctx context.Context) ([]Damage, error) {
	lock, err := s.lockObjects(unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	// A request that arrives during the check remains for the next check.
	epoch, wasRequested := s.beginCheck(), s.isRecheckRequested.Swap(false)
	requests, _ := s.listMarkers(recheckDirectory) // See readCheckedState.
	current, err := s.readState()
	var damaged []Damage
	if err == nil {
		damaged, err = s.findDamagedImages(ctx, current)
	}
	if err != nil {
		s.isRecheckRequested.CompareAndSwap(false, wasRequested)
		return nil, err
	}

	if current.markDamaged(damaged) {
		_ = durable.SyncFilesystem(s.directory) // A repair becomes durable before it is recorded, unless the disk refuses writes.
	}
	if err = s.updateState(func(latest *state) bool { return latest.markDamaged(damaged) }); err == nil {
		err = s.removeMarkers(recheckDirectory, requests...)
	}
	if s.unrecordedCheck.Store(nil); err != nil {
		slog.Warn("cannot record which images are damaged", "damaged_image_count", len(damaged), "error", err)
		s.unrecordedCheck.Store(&unrecordedCheck{generation: current.Generation, requests: requests, damaged: damaged})
	}
	s.watcher.checkedEpoch.Store(uint64(epoch))
	s.renewSeal()
	return damaged, nil
}

func (s *state) markDamaged(damaged []Damage) (isModified bool) {
	for index, record := range s.Manifests {
		isDamaged := slices.ContainsFunc(damaged, func(d Damage) bool { return d.HeldManifest == record.HeldManifest })
		if isDamaged != record.IsDamaged {
			s.Manifests[index].IsDamaged, isModified = isDamaged, true
			s.recordDamageChange(record.HeldManifest)
		}
	}
	return isModified
}

// requestRecheck makes the next readCheckedState of any process call CheckImages. It takes no lock.
func (s *Store) requestRecheck() {
	s.isRecheckRequested.Store(true)
	// A check by another Store may have consumed the previous marker, or be about to remove it.
	name := rand.Text()
	if s.createMarker(recheckDirectory, name) != nil {
		return
	}
	if previous := s.recheckMarker.Swap(&name); previous != nil {
		_ = s.removeMarkers(recheckDirectory, *previous) // Otherwise the next check removes it.
	}
}

// readCheckedState is readState that reflects all damage that has been detected.
func (s *Store) readCheckedState(ctx context.Context) (*state, error) {
	requests, _ := s.listMarkers(recheckDirectory) // An unreadable directory must not hide the images.
	current, err := s.readState()
	if err != nil {
		return nil, err
	}

	needsCheck := len(requests) > 0
	if last := s.unrecordedCheck.Load(); last != nil {
		needsCheck = last.generation != current.Generation || slices.ContainsFunc(requests, func(name string) bool { return !slices.Contains(last.requests, name) })
	}
	if needsCheck || s.isRecheckRequested.Load() {
		if _, err := s.CheckImages(ctx); err != nil {
			return nil, err
		}
		if current, err = s.readState(); err != nil {
			return nil, err
		}
	}

	if last := s.unrecordedCheck.Load(); last != nil {
		current.markDamaged(last.damaged)
	}
	return current, nil
}

// RepairLocally restores what needs no other robot: state files, and objects that are readable again.
// It reports whether an image that a reference, mount or container needs remains damaged. It costs little in an intact store.
func (s *Store) RepairLocally(ctx context.Context) (isDamaged bool, err error) {
	err = errors.Join(s.repairState(), s.retestSuspects(ctx))
	current, readErr := s.readCheckedState(ctx)
	if readErr != nil {
		return false, readErr
	}
	damaged := slices.DeleteFunc(slices.Clone(current.Manifests), func(record manifestRecord) bool { return !record.IsDamaged })
	pinnedRoots, pinErr := s.listPinnedManifests(damaged)
	return slices.ContainsFunc(damaged, func(record manifestRecord) bool { return current.isRequired(record, pinnedRoots) }), errors.Join(err, pinErr)
}
