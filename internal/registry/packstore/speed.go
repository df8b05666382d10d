package packstore

import (
	"sync"
	"time"
)

const (
	// A node is slow if its transfers take slowFactor times as long as those of the fastest other node.
	slowFactor = 3
	// speedLifetime is how long a measurement counts. A slow node is then used again.
	speedLifetime = 10 * time.Second
	// requestCostBytes take about as long as the round trip of a request.
	requestCostBytes = 256 << 10
	// A write below minMeasuredWriteSize measures only its sync.
	minMeasuredWriteSize = 1 << 20
)

// IsSlowNode reports whether recent transfers of packs show that the named node is much slower than another.
func (s *Store) IsSlowNode(name string) bool {
	return s.cluster.readSpeeds.isSlow(name) || s.cluster.writeSpeeds.isSlow(name)
}

// nodeSpeeds measures the reads from, or the writes to, other nodes. It is safe for concurrent use, and its zero value is ready.
type nodeSpeeds struct {
	mutex  sync.Mutex
	byNode map[string]nodeSpeed
}

type nodeSpeed struct {
	// secondsPerByte is a moving average.
	secondsPerByte float64
	time           time.Time
}

func (s nodeSpeed) isCurrent() bool { return time.Since(s.time) < speedLifetime }

func (r *nodeSpeeds) recordTransfer(node string, byteCount int64, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byNode == nil {
		r.byNode = map[string]nodeSpeed{}
	}

	secondsPerByte := duration.Seconds() / float64(byteCount+requestCostBytes)
	if previous := r.byNode[node]; previous.isCurrent() {
		secondsPerByte = previous.secondsPerByte + (secondsPerByte-previous.secondsPerByte)/8
	}
	r.byNode[node] = nodeSpeed{secondsPerByte, time.Now()}
}

func (r *nodeSpeeds) isSlow(node string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	measured := r.byNode[node]
	for _, other := range r.byNode {
		if measured.isCurrent() && other.isCurrent() && measured.secondsPerByte > slowFactor*other.secondsPerByte {
			return true
		}
	}
	return false
}
