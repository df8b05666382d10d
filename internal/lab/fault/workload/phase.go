package workload

import (
	"strings"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

// PushPhase is a phase of "wisp push".
type PushPhase int

// The phases in order. PushAcknowledged starts when the command has succeeded.
const (
	PushScan PushPhase = iota
	PushUpload
	PushCommit
	PushAcknowledged
	PushPhaseCount
)

func (p PushPhase) String() string {
	return "push " + [...]string{"1: scan", "2: upload", "3: commit", "4: acknowledged"}[p]
}

// PhaseEvents announces that some push enters a phase. It is safe for concurrent use.
type PhaseEvents struct{ signals [PushPhaseCount]notify.Signal }

// WatchPhase returns a channel that is closed when the next push enters phase.
func (e *PhaseEvents) WatchPhase(phase PushPhase) <-chan struct{} { return e.signals[phase].Wait() }

func (e *PhaseEvents) publishPhase(phase PushPhase) { e.signals[phase].Broadcast() }

// Write implements io.Writer for the progress lines of "wisp push".
func (e *PhaseEvents) Write(data []byte) (int, error) {
	for line := range strings.Lines(string(data)) {
		switch {
		case strings.HasPrefix(line, "scan: 0 B"):
			e.publishPhase(PushScan)
		case strings.HasPrefix(line, "upload: 0 B"):
			e.publishPhase(PushUpload)
		case strings.HasPrefix(line, "upload: ") && strings.Contains(line, "(100%)"):
			e.publishPhase(PushCommit)
		}
	}
	return len(data), nil
}
