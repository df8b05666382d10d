package peer

import (
	"sync"
	"time"
)

// A timeout is counted in stepCount steps, so a pause of this process counts as one step, and does not remove the
// members whose heartbeats wait in its socket buffers. A member is suspect after suspectStepCount steps, which
// exceeds the interval of every heartbeat.
const stepCount, suspectStepCount = 5, 2

// failureDetector measures the silence of one member. Its callbacks run, and its methods must be called, with
// lock held.
type failureDetector struct {
	lock          sync.Locker
	setSuspect    func(isSuspect bool)
	reportFailure func()

	timer         *time.Timer
	stepDuration  time.Duration
	idleStepCount int
}

// recordHeartbeat restarts the detector with a new timeout.
func (d *failureDetector) recordHeartbeat(timeout time.Duration) {
	if d.idleStepCount > 0 {
		d.setSuspect(false)
	}
	d.stepDuration, d.idleStepCount = timeout/stepCount, 0
	d.startTimer()
}

// limitTimeout makes the member fail unless its next heartbeat arrives within timeout.
func (d *failureDetector) limitTimeout(timeout time.Duration) {
	if remainingCount := stepCount - max(d.idleStepCount+1, suspectStepCount); time.Duration(remainingCount+1)*d.stepDuration > timeout {
		d.stepDuration, d.idleStepCount = timeout/stepCount, min(d.idleStepCount, 1)
		d.startTimer()
	}
}

func (d *failureDetector) startTimer() {
	if d.timer == nil {
		d.timer = time.AfterFunc(suspectStepCount*d.stepDuration, d.countStep)
	} else {
		d.timer.Reset(suspectStepCount * d.stepDuration)
	}
}

func (d *failureDetector) countStep() {
	d.lock.Lock()
	defer d.lock.Unlock()
	switch d.idleStepCount = max(d.idleStepCount+1, suspectStepCount); d.idleStepCount {
	case stepCount:
		d.reportFailure()
		return
	case suspectStepCount:
		d.setSuspect(true)
	}
	d.timer.Reset(d.stepDuration)
}
