package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// localSegmentsPerPermit segments cost a node about as much on a local network as one paced segment does.
	localSegmentsPerPermit = 4
	// An uplink counts as throttled for throttledPeriod after it has waited minThrottledDelay for a Permit.
	minThrottledDelay, throttledPeriod = 25 * time.Millisecond, 10 * time.Second
)

// Permit is the node's permission to send segments. All streams of an uplink share one, so a site waits in the node's
// queue only once, whatever its number of connections. A nil Permit never waits. It is safe for concurrent use.
type Permit struct {
	segmentCount int64
	// mutex is held during a renewal.
	mutex          sync.Mutex
	remainingCount atomic.Int64
	throttleTime   atomic.Pointer[time.Time]
}

// GetPermit returns the Permit of the Sender's uplink, or a new one for a local network.
func (s *Sender) GetPermit() *Permit {
	if s == nil {
		return &Permit{segmentCount: localSegmentsPerPermit}
	}
	return &s.pacer.permit
}

// Renew calls waitForCPU until the Permit covers another segment.
func (p *Permit) Renew(waitForCPU func() error) error {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.remainingCount.Load() <= 0 {
		startTime := time.Now()
		if err := waitForCPU(); err != nil {
			return err
		}
		if time.Since(startTime) > minThrottledDelay {
			p.throttleTime.Store(new(time.Now()))
		}
		p.remainingCount.Add(max(p.segmentCount, 1))
	}
	return nil
}

func (p *Permit) isThrottled() bool {
	throttleTime := p.throttleTime.Load()
	return throttleTime != nil && time.Since(*throttleTime) < throttledPeriod
}

// CountSegment records that a segment is sent.
func (p *Permit) CountSegment() {
	if p != nil {
		p.remainingCount.Add(-1)
	}
}
