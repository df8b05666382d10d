package durable

import (
	"cmp"
	"errors"
	"io/fs"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// RequestCost is what a Pacer is charged, in bytes, for a request besides its data.
	RequestCost = 32 << 10
	// maxBacklog limits the cost of the queued ranges. It is below the amount of dirty data at which the kernel of a robot
	// with 2 GB starts to write everything at once.
	maxBacklog = 128 << 20
	// maxBurstRangeCount limits the open files.
	maxBurstRangeCount = 256
	// burstAlignment keeps the kernel from dividing a large folio between two bursts.
	burstAlignment = 128 << 10
)

// Range is a part of a file.
type Range struct {
	Path           string
	Offset, Length int64
}

// Writeback sends ranges of files from the page cache to the disk, in the background and at the rate of a Pacer. That leaves
// only their metadata and the disk's cache to a later fsync. It is safe for concurrent use.
//
// Invariant: a goroutine runs writeQueue exactly while finishedCount is less than addedCount.
type Writeback struct {
	pacer *Pacer

	mutex   sync.Mutex
	changed sync.Cond
	queue   []Range
	// backlog is the cost of queue.
	backlog                   int64
	addedCount, finishedCount int
	// err is permanent: the kernel reports a writeback error once, so a later fsync may succeed.
	err error
}

// NewWriteback returns an empty Writeback.
func NewWriteback(pacer *Pacer) *Writeback {
	w := &Writeback{pacer: pacer}
	w.changed.L = &w.mutex
	return w
}

// AddRange queues a range that has been written. It blocks while the backlog is full. The file may be deleted meanwhile.
func (w *Writeback) AddRange(added Range) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.backlog >= maxBacklog {
		w.changed.Wait()
	}
	if w.finishedCount == w.addedCount {
		go w.writeQueue()
	}
	w.queue = append(w.queue, added)
	w.backlog += added.Length + RequestCost
	w.addedCount++
}

// Wait returns once the ranges that were added before the call are written. It reports the first error of any range.
func (w *Writeback) Wait() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for addedCount := w.addedCount; w.finishedCount < addedCount; {
		w.changed.Wait()
	}
	return w.err
}

func (w *Writeback) writeQueue() {
	for isEmpty := false; !isEmpty; {
		var finishedCount int
		err := w.pacer.RunBurst(func(maxSize int64) (cost int64, err error) {
			var burst []Range
			burst, cost, finishedCount = w.dequeueBurst(maxSize)
			return cost, writeRanges(burst)
		})

		w.mutex.Lock()
		w.finishedCount += finishedCount
		w.err = cmp.Or(w.err, err)
		isEmpty = w.finishedCount == w.addedCount
		w.changed.Broadcast()
		w.mutex.Unlock()
	}
}

// dequeueBurst removes ranges that cost about maxCost. The last may be a prefix, which finishedCount excludes.
func (w *Writeback) dequeueBurst(maxCost int64) (burst []Range, cost int64, finishedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 && cost < maxCost && len(burst) < maxBurstRangeCount {
		next := w.queue[0]
		if maxLength := (maxCost - cost + burstAlignment - 1) / burstAlignment * burstAlignment; next.Length > maxLength {
			w.queue[0].Offset, w.queue[0].Length = next.Offset+maxLength, next.Length-maxLength
			next.Length = maxLength
		} else {
			w.queue = w.queue[1:]
			w.backlog -= RequestCost
			finishedCount++
		}
		w.backlog -= next.Length
		burst, cost = append(burst, next), cost+next.Length+RequestCost
	}
	return burst, cost, finishedCount
}

// writeRanges starts all writes, and then waits for them.
func writeRanges(ranges []Range) error {
	if len(ranges) == 0 {
		return nil
	}
	first := ranges[0]
	descriptor, err := unix.Open(first.Path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ENOENT) {
		return writeRanges(ranges[1:])
	} else if err != nil {
		return &fs.PathError{Op: "open", Path: first.Path, Err: err}
	}
	defer unix.Close(descriptor)

	startErr := unix.SyncFileRange(descriptor, first.Offset, first.Length, unix.SYNC_FILE_RANGE_WRITE)
	othersErr := writeRanges(ranges[1:])
	// Unlike the first call, this one skips no page that is busy.
	if err := cmp.Or(startErr, unix.SyncFileRange(descriptor, first.Offset, first.Length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)); err != nil {
		return errors.Join(&fs.PathError{Op: "write back", Path: first.Path, Err: err}, othersErr)
	}
	return othersErr
}
