package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/unixsocket"
)

// While one process watches the object directories with inotify, a check of all objects stays valid until another
// process writes, replaces or deletes one. Updates and starts then need not look up each file. Without a watcher, or
// after such a change, they do. See journal/update-fixed-cost.md for why the immutable flag is not used instead.

const (
	watchSocketFile = "watch.sock"
	// watchQueryTimeout limits the wait for a paused watcher.
	watchQueryTimeout = 200 * time.Millisecond
	watchedEvents     = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF
)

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

	// checkedEpoch is the latest epoch that includes a whole CheckImages, verifiedEpoch the latest in which
	// VerifyInodes has vouched for all objects, and attemptedEpoch the latest in which it has tried.
	checkedEpoch, verifiedEpoch, attemptedEpoch atomic.Uint64
}

// Watch makes this Store the watcher of its directory until stop is called. Only one process may watch. It takes effect
// for updates after CheckImages, and for starts in any process after VerifyInodes. A failure costs only time.
func (s *Store) Watch() (stop func(), err error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(s.directory, &filesystem); err != nil || !slices.Contains(localFilesystems, uint32(filesystem.Type)) {
		return nil, errors.Join(fmt.Errorf("filesystem type %#x of %s may not report all changes", filesystem.Type, s.directory), err)
	}
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	listener, err := unixsocket.Listen(s.getPath(watchSocketFile))
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}

	w := &s.watcher
	w.mutex.Lock()
	w.descriptor, w.epoch, w.buffer = descriptor, 1, make([]byte, 16<<10)
	w.mutex.Unlock()
	go s.answerWatchQueries(listener)
	return func() {
		_ = errors.Join(listener.Close(), os.Remove(s.getPath(watchSocketFile))) // A socket that remains refuses connections.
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
	return w.readEventsLocked("")
}

// readEventsLocked ends the epoch if an event has occurred, other than for ownName, and returns the current one.
// The kernel queues an event before the call that causes it returns, and reports a lost event as an event.
func (w *watcher) readEventsLocked(ownName string) watchEpoch {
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
			if name := bytes.TrimRight(events[unix.SizeofInotifyEvent:eventSize], "\x00"); ownName == "" || string(name) != ownName {
				w.epoch++
			}
			events = events[eventSize:]
		}
	}
	return w.epoch
}

// isCurrent reports whether the epoch in recorded still lasts.
func (w *watcher) isCurrent(recorded *atomic.Uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	epoch := w.readEventsLocked("")
	return epoch != 0 && epoch == watchEpoch(recorded.Load())
}

// changeObject calls change, which adds a verified object or deletes an unused one, without ending the epoch.
func (w *watcher) changeObject(digest object.Digest, change func() error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.readEventsLocked(digest.Hex())
	return change()
}

// hasPendingDamage reports whether a process has found damage that the state may not show.
func (s *Store) hasPendingDamage() bool {
	requests, err := s.listNames(recheckDirectory)
	return err != nil || len(requests) > 0 || s.isRecheckRequested.Load() || s.unrecordedCheck.Load() != nil || len(s.loadSuspects()) > 0
}

// areImagesChecked reports whether every image that the state lists as complete is so, without a lookup.
func (s *Store) areImagesChecked() bool {
	return s.watcher.isCurrent(&s.watcher.checkedEpoch) && !s.hasPendingDamage()
}

// answerWatchQueries sends one byte to each client if every object has the inode that was verified.
func (s *Store) answerWatchQueries(listener net.Listener) {
	defer listener.Close()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(watchQueryTimeout) // The process may be at its descriptor limit.
			continue
		}

		if s.watcher.isCurrent(&s.watcher.verifiedEpoch) && s.areImagesChecked() {
			_, _ = connection.Write([]byte{1}) // A client that receives nothing checks the objects itself.
		}
		connection.Close()
	}
}

// areObjectsVerified asks the watcher, in whichever process.
func (s *Store) areObjectsVerified(ctx context.Context) bool {
	connection, err := unixsocket.Dial(ctx, s.getPath(watchSocketFile))
	if err != nil {
		return false
	}
	defer connection.Close()

	_ = connection.SetDeadline(time.Now().Add(watchQueryTimeout)) // Read fails too if this does.
	count, _ := connection.Read(make([]byte, 1))
	return count == 1
}

// NeedsInodeVerification reports whether VerifyInodes would spare updates or starts their lookups.
func (s *Store) NeedsInodeVerification() bool {
	w := &s.watcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.readEventsLocked("") != 0 && w.epoch != watchEpoch(w.attemptedEpoch.Load())
}

// VerifyInodes does for all objects what OpenImage does for those of one image, on behalf of later starts.
// It does not vouch for objects with other hardlinks, through which a write would go unnoticed.
func (s *Store) VerifyInodes(ctx context.Context) error {
	epoch := s.beginCheck()
	digests, err := s.listObjects(ctx)
	if err != nil {
		return err
	}

	isRecorded := s.readFingerprints()
	var hasHardlinks atomic.Bool
	result, err := s.checkObjects(ctx, digests, func(digest object.Digest, stat *unix.Stat_t) bool {
		if stat.Nlink > 1 {
			hasHardlinks.Store(true)
			return true
		}
		return isRecorded[computeFingerprint(digest, stat)]
	}, readFromCache)
	if s.recordFingerprints(result.fingerprints); err == nil && !s.areImagesChecked() {
		_, err = s.CheckImages(ctx)
	}
	if err != nil {
		return err
	}

	if s.watcher.attemptedEpoch.Store(uint64(epoch)); !hasHardlinks.Load() {
		s.watcher.verifiedEpoch.Store(uint64(epoch))
	}
	return nil
}
