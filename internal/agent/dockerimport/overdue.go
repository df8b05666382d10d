package dockerimport

import (
	"errors"
	"io"
	"sync/atomic"
	"time"
)

const (
	// overdueDelay is how long a load may show no progress before updates report it. An engine is silent while it
	// unpacks, so that step gets a second more for every expectedUnpackRate bytes.
	overdueDelay       = 90 * time.Second
	expectedUnpackRate = 2_000_000
)

var errLoadOverdue = errors.New("the load of an image into Docker or podman is overdue; restart that engine if that lasts")

// loadMonitor has the time by which the running load should have progressed.
type loadMonitor struct{ deadline atomic.Pointer[time.Time] }

func (m *loadMonitor) setDeadline(unpackedBytes int64) {
	m.deadline.Store(new(time.Now().Add(overdueDelay + time.Duration(unpackedBytes/expectedUnpackRate)*time.Second)))
}

func (m *loadMonitor) clearDeadline() { m.deadline.Store(nil) }

func (m *loadMonitor) isOverdue() bool {
	deadline := m.deadline.Load()
	return deadline != nil && time.Now().After(*deadline)
}

// runUntilOverdue returns the result of task, or errLoadOverdue. In that case a task that has begun continues, because
// a slow engine would never finish a load that is cancelled and repeated.
func (m *loadMonitor) runUntilOverdue(task func() error) error {
	result := make(chan error, 1)
	if m.isOverdue() {
		return errLoadOverdue
	}
	go func() { result <- task() }()
	for !m.isOverdue() {
		select {
		case err := <-result:
			return err
		case <-time.After(pollInterval):
		}
	}
	return errLoadOverdue
}

// monitoredWriter sets a deadline for each write to the engine.
type monitoredWriter struct {
	output    io.Writer
	monitor   *loadMonitor
	byteCount int64
}

func (w *monitoredWriter) Write(data []byte) (int, error) {
	w.monitor.setDeadline(0)
	defer w.monitor.clearDeadline()
	w.byteCount += int64(len(data))
	return w.output.Write(data)
}
