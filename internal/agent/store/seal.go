package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/object"
)

// A store is sealed if every object is verified and immutable, and the state shows which images are complete. The
// watcher records that in the seal file, as a checksum of the mount ID and the shard directories' inodes. While that
// matches, no object has been added, replaced or deleted, so no update needs to look one up. See journal/immutable-objects.md.

const (
	sealFile = "seal"
	// sealedShardSecond is the mtime of a shard directory at the time of a seal. Any later change of its entries replaces
	// that, whatever the clock's resolution.
	sealedShardSecond = 1 << 28
)

// ErrUnsealable means that the privileges, the filesystem or hardlinks rule out immutable objects. It costs only time.
var ErrUnsealable = errors.New("the store's objects cannot be made immutable")

// computeSeal returns the expected content of the seal file. Only the watcher may set resetsModTimes.
func (s *Store) computeSeal(resetsModTimes bool) ([]byte, error) {
	mountID := s.getMountID()
	states := mountID[:]
	for shard := range shardCount {
		var stat unix.Stat_t
		path, sealedTime := s.getPath(formatShardPath(shard)), unix.Timespec{Sec: sealedShardSecond}
		err := unix.Stat(path, &stat)
		if err == nil && stat.Mtim != sealedTime && resetsModTimes {
			// The atime is set too, because inotify reports a change of the mtime alone as a write.
			err = errors.Join(unix.UtimesNano(path, []unix.Timespec{sealedTime, sealedTime}), unix.Stat(path, &stat))
		}
		if err != nil || stat.Mtim != sealedTime {
			return nil, errors.Join(fmt.Errorf("directory %s has changed", path), err)
		}
		states = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(states, stat.Ino), uint64(stat.Ctim.Nano()))
	}
	checksum := sha256.Sum256(states)
	return checksum[:], nil
}

// IsSealed reports whether every image that the state lists as complete is intact, without a lookup of an object.
func (s *Store) IsSealed() bool {
	recorded, readErr := os.ReadFile(s.getPath(sealFile))
	actual, err := s.computeSeal(false)
	return readErr == nil && err == nil && bytes.Equal(recorded, actual) && !s.hasPendingDamage()
}

// renewSeal covers this Store's own changes. The file is not synced: a stale or torn seal does not match.
func (s *Store) renewSeal() {
	if !s.areImagesChecked() {
		return
	}
	w := &s.watcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	epoch := uint64(w.epoch)
	if epoch != w.sealedEpoch.Load() || epoch != w.checkedEpoch.Load() || epoch == w.unsealableEpoch.Load() {
		return
	}

	// Setting a directory's mtime waits for the changes in progress, so their events precede this read.
	seal, err := s.computeSeal(true)
	if err != nil || uint64(w.readEventsLocked(nil)) != epoch {
		return
	}
	overwriteUnsynced(s.getPath(sealFile), seal)
}

// NeedsSealing reports whether SealObjects would spare updates their lookups.
func (s *Store) NeedsSealing() bool {
	w := &s.watcher
	epoch := uint64(w.readEpoch())
	return epoch != 0 && epoch != w.sealedEpoch.Load() && epoch != w.unsealableEpoch.Load()
}

// SealObjects verifies all objects as OpenImage does, makes them immutable and seals the store. Without Watch, it
// only verifies them. The error wraps ErrUnsealable where that applies; the images are checked nevertheless.
func (s *Store) SealObjects(ctx context.Context) error {
	if err := s.verifyOncePerMount(ctx); err != nil {
		return err
	}
	epoch := s.beginCheck()
	if epoch == 0 {
		return nil
	}
	digests, err := s.listObjects(ctx)
	if err != nil {
		return err
	}

	sealErr := s.protectObjects(ctx, digests)
	if err = ctx.Err(); err == nil && !s.areImagesChecked() {
		_, err = s.CheckImages(ctx)
	}
	if err != nil {
		return err
	}

	if sealErr != nil {
		s.watcher.unsealableEpoch.Store(uint64(epoch))
		return errors.Join(fmt.Errorf("%w: %w", ErrUnsealable, sealErr), os.RemoveAll(s.getPath(sealFile)))
	}
	s.watcher.sealedEpoch.Store(uint64(epoch))
	s.renewSeal()
	return nil
}

// protectObjects makes the intact objects among digests immutable. It stops at the first that cannot have the flag.
func (s *Store) protectObjects(ctx context.Context, digests []object.Digest) error {
	recorded, fingerprints := s.readFingerprints(), make([]fingerprint, len(digests))
	err := s.statObjects(ctx, digests, func(index int, stat *unix.Stat_t) (err error) {
		digest := digests[index]
		if stat != nil && stat.Nlink > 1 { // The flag would also apply to the other names, whose owner could clear it.
			return fmt.Errorf("it has %d hardlinks", stat.Nlink)
		}
		if stat == nil || !recorded.contains(s.computeFingerprint(digest, stat)) {
			fingerprints[index], err = s.rehashObject(ctx, digest, readFromCache)
			if _, isSuspect := s.findSuspect(digest); isSuspect {
				return errors.New("it is unreadable")
			} else if err != nil {
				return err
			}
		}

		isChanged, err := s.protectObject(digest)
		if isChanged {
			fingerprints[index], err = s.statFingerprint(digest)
		}
		return err
	})
	s.recordFingerprints(slices.DeleteFunc(fingerprints, func(value fingerprint) bool { return value == 0 }))
	return err
}

func (s *Store) protectObject(digest object.Digest) (isChanged bool, err error) {
	if err := s.watcher.protectionErr; err != nil {
		return false, err
	}
	return immutable.SetFlag(s.GetObjectPath(digest))
}

// UnsealObjects makes all objects mutable, so that they can be linked or deleted. No process may be watching the store.
func (s *Store) UnsealObjects() error {
	if err := os.RemoveAll(s.getPath(sealFile)); err != nil {
		return err
	}
	return immutable.ClearTree(s.directory)
}
