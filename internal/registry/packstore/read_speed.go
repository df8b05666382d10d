package packstore

import (
	"sync"
	"time"
)

const (
	// A node is slow if its reads take slowReadFactor times as long as those of the fastest other node.
	slowReadFactor = 3
	// readSpeedLifetime is how long a measurement counts. A slow node is then read again.
	readSpeedLifetime = 10 * time.Second
	// requestCostBytes take about as long as the round trip of a read.
	requestCostBytes = 256 << 10
)

// readSpeeds measures the reads from other nodes. It is safe for concurrent use, and its zero value is ready.
type readSpeeds struct {
	mutex  sync.Mutex
	byNode map[string]readSpeed
}

type readSpeed struct {
	// secondsPerByte is a moving average.
	secondsPerByte float64
	time           time.Time
}

func (s readSpeed) isCurrent() bool { return time.Since(s.time) < readSpeedLifetime }

func (r *readSpeeds) recordRead(node string, byteCount int64, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byNode == nil {
		r.byNode = map[string]readSpeed{}
	}

	secondsPerByte := duration.Seconds() / float64(byteCount+requestCostBytes)
	if previous := r.byNode[node]; previous.isCurrent() {
		secondsPerByte = previous.secondsPerByte + (secondsPerByte-previous.secondsPerByte)/8
	}
	r.byNode[node] = readSpeed{secondsPerByte, time.Now()}
}

func (r *readSpeeds) isSlow(node string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	measured := r.byNode[node]
	for _, other := range r.byNode {
		if measured.isCurrent() && other.isCurrent() && measured.secondsPerByte > slowReadFactor*other.secondsPerByte {
			return true
		}
	}
	return false
}
