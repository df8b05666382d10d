package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"sync"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"
)

const watchedEvents = unix.IN_MODIFY | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF

// sizeCache has the sizes of the files that have passed CheckFiles, and for which inotify has reported no change since. It is
// empty without a watch. Its user holds mutex from a check until recordCheck, so that no event of a later change is applied in between.
type sizeCache struct {
	mutex sync.Mutex
	// sizes is keyed by replica ID. It is nil exactly if there is no watch.
	sizes      map[uuid.UUID]int64
	descriptor int
	cleanup    runtime.Cleanup
	// watched is the directory from before the watch began. No event reports a mount over it, or a move of its parent.
	watched os.FileInfo
}

// applyEvents deletes the sizes of the files that have changed. It starts a watch of directory if there is none.
func (c *sizeCache) applyEvents(directory string) {
	current, err := os.Stat(directory)
	isCurrent := c.sizes != nil && os.SameFile(c.watched, current) && c.readEvents()
	if c.sizes != nil && !isCurrent {
		c.cleanup.Stop()
		closeDescriptor(c.descriptor)
		c.sizes = nil
	}
	if c.sizes == nil && err == nil {
		c.watched = current
		c.startWatch(directory)
	}
}

// startWatch leaves the cache empty on a failure, which costs only time.
func (c *sizeCache) startWatch(directory string) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return
	}
	if _, err := unix.InotifyAddWatch(descriptor, directory, watchedEvents); err != nil {
		closeDescriptor(descriptor)
		return
	}
	c.sizes, c.descriptor, c.cleanup = map[uuid.UUID]int64{}, descriptor, runtime.AddCleanup(c, closeDescriptor, descriptor)
}

func closeDescriptor(descriptor int) { _ = unix.Close(descriptor) }

// readEvents returns false if events may be missing. The kernel queues an event before the call that causes it returns. An event without
// a name reports an overflow of that queue, or that the directory was moved, deleted or unmounted.
func (c *sizeCache) readEvents() (isComplete bool) {
	for buffer := make([]byte, 64<<10); ; {
		size, err := unix.Read(c.descriptor, buffer)
		if err != nil {
			return errors.Is(err, unix.EAGAIN)
		}
		for events := buffer[:size]; len(events) > 0; {
			eventSize := unix.SizeofInotifyEvent + int(binary.NativeEndian.Uint32(events[unix.SizeofInotifyEvent-4:]))
			if eventSize == unix.SizeofInotifyEvent {
				return false
			}
			file, _ := parseFileName(string(bytes.TrimRight(events[unix.SizeofInotifyEvent:eventSize], "\x00")))
			delete(c.sizes, file.ReplicaID)
			events = events[eventSize:]
		}
	}
}

func (c *sizeCache) hasSize(file File) bool {
	size, isCached := c.sizes[file.ReplicaID]
	return isCached && size == file.Size
}

func (c *sizeCache) recordCheck(file File, isPresent bool) {
	if !isPresent {
		delete(c.sizes, file.ReplicaID)
	} else if c.sizes != nil {
		c.sizes[file.ReplicaID] = file.Size
	}
}
