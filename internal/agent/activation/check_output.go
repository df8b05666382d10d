package activation

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxOutputLineLength lets a failure with its line fit in a status report.
	maxOutputLineLength = 200
	// outputDrainTimeout ends the wait for a pipe that a daemon has inherited from a check.
	outputDrainTimeout = time.Second
)

// lastLineWriter keeps the start of the last line that is not blank. It is safe for concurrent use.
type lastLineWriter struct {
	// copy, unless nil, receives all output.
	copy io.Writer

	mutex sync.Mutex
	line  []byte
	// isLineOpen is set while further output continues line.
	isLineOpen bool
}

func (w *lastLineWriter) Write(output []byte) (int, error) {
	if w.copy != nil {
		_, _ = w.copy.Write(output) // A full log must not fail a check.
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, character := range output {
		switch {
		case character == '\n' || character == '\r':
			w.isLineOpen = false
		case w.isLineOpen:
			if len(w.line) < maxOutputLineLength {
				w.line = append(w.line, character)
			}
		case character != ' ' && character != '\t':
			w.line, w.isLineOpen = append(w.line[:0], character), true
		}
	}
	return len(output), nil
}

// finishLine returns the last line as valid UTF-8. Later output begins another.
func (w *lastLineWriter) finishLine() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isLineOpen = false
	return strings.TrimSpace(protocol.TruncateText(string(w.line), maxOutputLineLength))
}

// runCheck runs the health check once. A failure ends with the last line of output.
func (s *Supervisor) runCheck(ctx context.Context, image store.Image, output *lastLineWriter) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		defer reader.Close()
		_, _ = io.Copy(output, reader) // The failure of the check does not depend on its output.
	}()

	startTime := time.Now()
	failure := s.runHook(ctx, hook{script: s.getActions(image.Reference).HealthCheck, output: writer}, image)
	s.recordCheckDuration(image.Reference, time.Since(startTime), failure)
	writer.Close()
	if failure == nil {
		return nil
	}
	select {
	case <-drained:
	case <-time.After(outputDrainTimeout):
	}
	if line := output.finishLine(); line != "" {
		return fmt.Errorf("%w: %s", failure, line)
	}
	return failure
}
