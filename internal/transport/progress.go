package transport

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/detach"
)

// A request is aborted once its handler has waited ProgressTimeout for the next readQuantum bytes of the request
// body, or for the client to accept the next writeQuantum bytes of the response.
const (
	ProgressTimeout           = time.Minute
	readQuantum, writeQuantum = 16 << 10, 64 << 10
)

// RequireProgress aborts the requests of next whose client stalls, so that they release their memory and
// concurrency slots. Only time spent in reads and writes counts. A handler that flushes its response is serving a
// bidirectional stream, whose request body may be idle from then on.
func RequireProgress(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		monitor := &progressMonitor{ResponseWriter: writer}
		defer detach.CleanUp(request.Context(), monitor.stopMonitoring)

		monitored := *request
		monitored.Body = &monitoredBody{ReadCloser: request.Body, monitor: monitor}
		next.ServeHTTP(monitor, &monitored)
	})
}

// progressMonitor is the response writer of one request. Its body may be read concurrently with its writes.
type progressMonitor struct {
	http.ResponseWriter
	writeTimer *time.Timer

	mutex                 sync.Mutex
	isFlushed, isFinished bool
}

func (m *progressMonitor) stopMonitoring() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isFinished = true
}

// abortRequest fails all current and later reads and writes. The client sees a reset, which it can retry.
func (m *progressMonitor) abortRequest(isRead bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isFinished || (isRead && m.isFlushed) {
		return
	}

	// Setting a deadline fails only if the connection is closed.
	controller, deadline := http.NewResponseController(m.ResponseWriter), time.Now().Add(-time.Second)
	_, _ = controller.SetWriteDeadline(deadline), controller.SetReadDeadline(deadline)
}

func (m *progressMonitor) startWriteTimer() *time.Timer {
	if m.writeTimer == nil {
		m.writeTimer = time.AfterFunc(ProgressTimeout, func() { m.abortRequest(false) })
	}
	m.writeTimer.Reset(ProgressTimeout)
	return m.writeTimer
}

// Write implements io.Writer.
func (m *progressMonitor) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, writeQuantum) {
		timer := m.startWriteTimer()
		count, err := m.ResponseWriter.Write(chunk)
		timer.Stop()
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// FlushError supports http.ResponseController.
func (m *progressMonitor) FlushError() error {
	m.mutex.Lock()
	m.isFlushed = true
	m.mutex.Unlock()

	defer m.startWriteTimer().Stop()
	return http.NewResponseController(m.ResponseWriter).Flush()
}

// Unwrap supports http.ResponseController.
func (m *progressMonitor) Unwrap() http.ResponseWriter { return m.ResponseWriter }

type monitoredBody struct {
	io.ReadCloser
	monitor *progressMonitor
	timer   *time.Timer
	// waitTime and byteCount describe the current readQuantum.
	waitTime  time.Duration
	byteCount int
}

// Read implements io.Reader.
func (b *monitoredBody) Read(buffer []byte) (int, error) {
	if b.timer == nil {
		b.timer = time.AfterFunc(ProgressTimeout, func() { b.monitor.abortRequest(true) })
	}
	b.timer.Reset(max(ProgressTimeout-b.waitTime, time.Second))
	startTime := time.Now()
	count, err := b.ReadCloser.Read(buffer)
	b.timer.Stop()

	b.waitTime, b.byteCount = b.waitTime+time.Since(startTime), b.byteCount+count
	if b.byteCount >= readQuantum {
		b.waitTime, b.byteCount = 0, 0
	} else if b.waitTime >= ProgressTimeout {
		b.monitor.abortRequest(true)
	}
	return count, err
}
