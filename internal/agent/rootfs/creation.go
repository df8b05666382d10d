package rootfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// creationMonitor observes the runtime's "create". Until that succeeds, the image's program has not run, and neither
// input nor signals are consumed, so the start can be repeated.
type creationMonitor struct {
	// statusWriter becomes the supervisor's statusDescriptor. The caller must close it.
	statusWriter *os.File
	// finished is closed once isCreated is final.
	finished  chan struct{}
	isCreated bool
	// reportedFailure is the element of writeFailures that the runtime has printed, if any.
	reportedFailure atomic.Pointer[error]
}

func startCreationMonitor() (*creationMonitor, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	monitor := &creationMonitor{statusWriter: writer, finished: make(chan struct{})}
	go func() {
		defer close(monitor.finished)
		defer reader.Close()
		_, err := reader.Read(make([]byte, 1))
		monitor.isCreated = !errors.Is(err, io.EOF)
	}()
	return monitor, nil
}

// waitForCreation returns false if the supervisor has exited without calling the runtime's "start".
func (m *creationMonitor) waitForCreation() bool {
	<-m.finished
	return m.isCreated
}

// copyInput reads source only if the container is created.
func (m *creationMonitor) copyInput(destination io.Writer, source io.Reader) {
	if m.waitForCreation() {
		_, _ = io.Copy(destination, source) // It fails if the container exits first.
	}
}

// scanOutput looks for the text of writeFailures in the output of "create", whose exit code does not state a cause.
func (m *creationMonitor) scanOutput(data []byte) {
	select {
	case <-m.finished:
		if m.isCreated {
			return
		}
	default:
	}
	for _, cause := range writeFailures {
		if bytes.Contains(bytes.ToLower(data), []byte(cause.Error())) {
			m.reportedFailure.Store(&cause)
		}
	}
}

// findWriteFailure returns nil unless a failed write explains why no container was created in directory. It needs both
// tests: space may have been freed since the failure, and a hook may fail without naming the cause.
func (m *creationMonitor) findWriteFailure(directory string) error {
	if cause := m.reportedFailure.Load(); cause != nil {
		return fmt.Errorf("create the container: %w", *cause)
	}
	if !canHoldLayer(directory, minWritableInodeCount, 0) {
		return fmt.Errorf("create the container in %s: %w", directory, unix.ENOSPC)
	}
	return nil
}
