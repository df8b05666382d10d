package replica

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"
)

// A disk counts as hung while one operation has run for longer than these timeouts.
const (
	diskReadTimeout  = 10 * time.Second
	diskWriteTimeout = 30 * time.Second
)

// ErrDiskHung ends the calls of a Directory while one of its operations is overdue. A write may still take effect.
var ErrDiskHung = fmt.Errorf("the disk of the replicas hangs: %w", context.DeadlineExceeded)

// hangDetector counts overdue disk operations. It is safe for concurrent use.
type hangDetector struct {
	mutex        sync.Mutex
	overdueCount int
	// period ends with the first overdue operation, and is replaced after the last.
	period    context.Context
	endPeriod context.CancelCauseFunc
}

func (h *hangDetector) addOverdue(count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.overdueCount += count; h.overdueCount > 0 {
		h.endPeriod(ErrDiskHung)
	} else if h.period == nil || h.period.Err() != nil {
		h.period, h.endPeriod = context.WithCancelCause(context.Background())
	}
}

// beginOperation makes the disk count as hung from timeout until end is called.
func (h *hangDetector) beginOperation(timeout time.Duration) (end func()) {
	timer := time.AfterFunc(timeout, func() { h.addOverdue(1) })
	return func() {
		if !timer.Stop() {
			h.addOverdue(-1)
		}
	}
}

// WatchDisk returns a context that ends, with ErrDiskHung as its cause, once the disk hangs.
func (d *Directory) WatchDisk() context.Context {
	d.hangs.mutex.Lock()
	defer d.hangs.mutex.Unlock()
	return d.hangs.period
}

// callUnlessHung returns ErrDiskHung once the disk hangs. A system call cannot be canceled, so call then continues in
// the background, and no further one starts.
func callUnlessHung[T any](d *Directory, call func() (T, error)) (zero T, _ error) {
	period := d.WatchDisk()
	if period.Err() != nil {
		return zero, ErrDiskHung
	}
	var result T
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		finished <- err
	}()

	select {
	case <-period.Done():
		return zero, ErrDiskHung
	case err := <-finished:
		return result, err
	}
}

// accessDisk is callUnlessHung for a call that is one operation.
func accessDisk[T any](d *Directory, timeout time.Duration, call func() (T, error)) (T, error) {
	return callUnlessHung(d, func() (T, error) {
		defer d.hangs.beginOperation(timeout)()
		return call()
	})
}

func (d *Directory) modifyDisk(modify func() error) error {
	_, err := accessDisk(d, diskWriteTimeout, func() (struct{}, error) { return struct{}{}, modify() })
	return err
}

// monitoredWriter makes each write one operation, so that a slow sender does not count as a hung disk.
type monitoredWriter struct {
	output io.Writer
	hangs  *hangDetector
}

func (w monitoredWriter) Write(data []byte) (int, error) {
	defer w.hangs.beginOperation(diskWriteTimeout)()
	return w.output.Write(data)
}

// monitoredReader makes each read one operation, so that a busy disk does not count as hung.
type monitoredReader struct {
	input io.Reader
	hangs *hangDetector
}

func (r monitoredReader) Read(buffer []byte) (int, error) {
	defer r.hangs.beginOperation(diskReadTimeout)()
	return r.input.Read(buffer)
}
