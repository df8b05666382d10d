package peer

import (
	"sync"
	"time"
)

// A timeout is counted in stepCount steps, so a pause of this process counts as one step, and does not remove the
// members whose heartbeats wait in its socket buffers. A member is suspect after suspectStepCount steps, which
// exceeds the interval of every heartbeat.
const stepCount, suspectStepCount = 5, 2

// failureDetector measures the silence of one member. It is safe for concurrent use.
type failureDetector struct {
	// setSuspect and reportFailure must not call the failureDetector.
	setSuspect    func(isSuspect bool)
	reportFailure func()

	mutex         sync.Mutex
	timer         *time.Timer
	stepDuration  time.Duration
	idleStepCount int
}

// recordHeartbeat restarts the detector with a new timeout.
func (d *failureDetector) recordHeartbeat(timeout time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.idleStepCount > 0 {
		d.setSuspect(false)
	}
	d.stepDuration, d.idleStepCount = timeout/stepCount, 0
	if d.timer == nil {
		d.timer = time.AfterFunc(suspectStepCount*d.stepDuration, d.countStep)
	} else {
		d.timer.Reset(suspectStepCount * d.stepDuration)
	}
}

func (d *failureDetector) countStep() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch d.idleStepCount = max(d.idleStepCount+1, suspectStepCount); d.idleStepCount {
	case stepCount:
		d.reportFailure()
		return
	case suspectStepCount:
		d.setSuspect(true)
	}
	d.timer.Reset(d.stepDuration)
}
