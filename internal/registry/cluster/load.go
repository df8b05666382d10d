package cluster

// Overload delays reads as a hung disk does. But a node that is only busy keeps applying entries, and moving its clients
// would overload the other nodes. See journal/overload.md.

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	loadSampleInterval = 250 * time.Millisecond
	// A member makes progress for progressRetention after it has applied an entry, and for saturatedProgressRetention
	// while its process uses half of its cores.
	progressRetention, saturatedProgressRetention = 1250 * time.Millisecond, 5 * time.Second
)

type loadSample struct {
	time                         time.Time
	cpuTime                      time.Duration
	appliedIndex, committedIndex uint64
}

// loadState summarizes a series of samples. It is immutable.
type loadState struct {
	latest                       loadSample
	progressTime, saturationTime time.Time
}

func (s loadState) addSample(sample loadSample, coreCount int) loadState {
	if 2*(sample.cpuTime-s.latest.cpuTime) >= time.Duration(coreCount)*sample.time.Sub(s.latest.time) && !s.latest.time.IsZero() {
		s.saturationTime = sample.time
	}
	isBusyWithoutBacklog := s.isSaturated(sample.time) && sample.appliedIndex >= sample.committedIndex
	if sample.appliedIndex != s.latest.appliedIndex || isBusyWithoutBacklog {
		s.progressTime = sample.time
	}
	s.latest = sample
	return s
}

func (s loadState) isSaturated(now time.Time) bool {
	return now.Sub(s.saturationTime) < slowProbeDuration
}

func (s loadState) isProgressing(now time.Time) bool {
	if s.isSaturated(now) {
		return now.Sub(s.progressTime) < saturatedProgressRetention
	}
	return now.Sub(s.progressTime) < progressRetention
}

// loadMonitor is safe for concurrent use. One goroutine writes it.
type loadMonitor struct{ state atomic.Pointer[loadState] }

func (l *loadMonitor) getState() loadState {
	if state := l.state.Load(); state != nil {
		return *state
	}
	return loadState{}
}

func (m *Member) runLoadSamples(ctx context.Context) {
	for notify.Sleep(ctx, loadSampleInterval) == nil {
		var usage syscall.Rusage
		if instance := m.instance.Load(); instance.isServing() && syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
			m.load.state.Store(new(m.load.getState().addSample(loadSample{
				time: time.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
				appliedIndex: instance.AppliedIndex(), committedIndex: instance.CommittedIndex(),
			}, runtime.GOMAXPROCS(0))))
		}
	}
}

// IsProgressing reports whether the member is at worst slow: its read probe is not overdue, or still applies entries.
func (m *Member) IsProgressing() bool {
	isDiskHung := m.writeProbe.getDuration() >= writeProbeGracePeriod+slowProbeDuration
	if isDiskHung || m.IsHung() || !m.instance.Load().isServing() {
		return false
	}
	return m.readProbe.getDuration() < slowProbeDuration || m.load.getState().isProgressing(time.Now())
}

// isBusy reports whether the use of the CPU explains an overdue probe.
func (m *Member) isBusy() bool { return m.load.getState().isSaturated(time.Now()) && m.IsProgressing() }
