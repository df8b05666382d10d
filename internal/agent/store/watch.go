package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
)

// While a process watches the object directories with inotify, its check of all objects stays valid until another process
// writes, replaces or deletes one. Its updates then need not look up each file, even where objects cannot be immutable,
// and it can tell its own changes, after which it renews the seal, from those of others.

const watchedEvents = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF

// maxOwnChangeCount is the number of own changes between two reads of the events. Linux queues 16,384 by default.
const maxOwnChangeCount = 1024

// localFilesystems cannot be changed behind the kernel, unlike network and FUSE filesystems.
var localFilesystems = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
}

// A watchEpoch is a period in which no other process changes an object. Zero means that there is no watcher.
type watchEpoch uint64

type watcher struct {
	mutex      sync.Mutex
	descriptor int
	epoch      watchEpoch
	buffer     []byte
	// protectionErr is a reason not to set the immutable flag although the kernel allows it.
	protectionErr error

	// checkedEpoch is the latest epoch that includes a whole CheckImages, sealedEpoch the latest in which all objects
	// were immutable, and unsealableEpoch the latest in which one could not be made so.
	checkedEpoch, sealedEpoch, unsealableEpoch atomic.Uint64
}

// Watch makes this Store a watcher of its directory until stop is called. Unless the store is sealed already, it takes
// effect for updates after CheckImages, and for later watchers after SealObjects. A failure costs only time.
func (s *Store) Watch() (stop func()) {
	stop, err := s.startWatcher()
	if err != nil {
		slog.Info("updates will look up every file", "cause", err)
		return func() {}
	}
	return stop
}

func (s *Store) startWatcher() (stop func(), err error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(s.directory, &filesystem); err != nil || !slices.Contains(localFilesystems, uint32(filesystem.Type)) {
		return nil, errors.Join(fmt.Errorf("filesystem type %#x of %s may not report all changes", filesystem.Type, s.directory), err)
	}
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}

	w := &s.watcher
	w.mutex.Lock()
	w.descriptor, w.epoch, w.buffer = descriptor, 1, make([]byte, 16<<10)
	if userID, _, found := s.findOtherOwner(); found {
		w.protectionErr = fmt.Errorf("the store belongs to user %d, who could not clear the flag", userID)
	} else if filesystem.Type == unix.OVERLAYFS_SUPER_MAGIC {
		w.protectionErr = errors.New("overlayfs would copy a file of a lower layer to set its flag")
	}
	w.mutex.Unlock()
	if epoch := s.beginCheck(); s.IsSealed() {
		w.checkedEpoch.Store(uint64(epoch))
		w.sealedEpoch.Store(uint64(epoch))
	}

	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.epoch, _ = 0, unix.Close(descriptor)
	}, nil
}

// beginCheck watches the directories that exist now, and returns the epoch in which a check begins.
func (s *Store) beginCheck() watchEpoch {
	w := &s.watcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.epoch == 0 {
		return 0
	}

	directories := []string{layerDirectory, layerDirectory + "/" + ObjectDirectoryName}
	for shard := range shardCount {
		directories = append(directories, formatShardPath(shard))
	}
	for _, directory := range directories {
		if _, err := unix.InotifyAddWatch(w.descriptor, s.getPath(directory), watchedEvents); err != nil {
			return 0
		}
	}
	return w.readEventsLocked(nil)
}

// readEventsLocked ends the epoch if an event has occurred, other than for one of ownNames, and returns the current one.
// The kernel queues an event before the call that causes it returns, and reports a lost event as an event.
func (w *watcher) readEventsLocked(ownNames map[string]bool) watchEpoch {
	for w.epoch != 0 {
		size, err := unix.Read(w.descriptor, w.buffer)
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				w.epoch++
			}
			break
		}

		for events := w.buffer[:size]; len(events) > 0; {
			eventSize := unix.SizeofInotifyEvent + int(binary.NativeEndian.Uint32(events[unix.SizeofInotifyEvent-4:]))
			if name := bytes.TrimRight(events[unix.SizeofInotifyEvent:eventSize], "\x00"); ownNames[string(name)] {
				delete(ownNames, string(name)) // A second event is that of another process.
			} else {
				w.epoch++
			}
			events = events[eventSize:]
		}
	}
	return w.epoch
}

func (w *watcher) readEpoch() watchEpoch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.readEventsLocked(nil)
}

// changeObjects calls change concurrently with each index of digests, and then renews the seal. change adds that
// verified object or deletes that unused one, which does not end the epoch.
func (s *Store) changeObjects(digests []object.Digest, change func(index int, epoch watchEpoch) error) (err error) {
	w := &s.watcher
	for start := 0; start < len(digests) && err == nil; start += maxOwnChangeCount {
		changed, ownNames := digests[start:min(start+maxOwnChangeCount, len(digests))], map[string]bool{}
		for _, digest := range changed {
			ownNames[digest.Hex()] = true
		}

		w.mutex.Lock()
		epoch := w.readEventsLocked(nil)
		err = runInParallel(context.Background(), len(changed), func(index int) error { return change(start+index, epoch) })
		w.readEventsLocked(ownNames)
		w.mutex.Unlock()
	}
	s.renewSeal()
	return err
}

// hasPendingDamage reports whether a process has found damage that the state may not show.
func (s *Store) hasPendingDamage() bool {
	requests, err := s.listMarkers(recheckDirectory)
	return err != nil || len(requests) > 0 || s.isRecheckRequested.Load() || s.unrecordedCheck.Load() != nil || len(s.loadSuspects()) > 0
}

// areImagesChecked reports whether every image that the state lists as complete is so, without a lookup.
func (s *Store) areImagesChecked() bool {
	epoch := s.watcher.readEpoch()
	return epoch != 0 && uint64(epoch) == s.watcher.checkedEpoch.Load() && !s.hasPendingDamage()
}
