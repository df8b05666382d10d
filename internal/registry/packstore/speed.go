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
	// A link is slow only after minLinkSampleCount transfers, and while none has reached maxSlowLinkRate, in bytes a second.
	minLinkSampleCount, maxSlowLinkRate = 4, 32 << 20
)

// HasSlowLink reports whether all recent transfers of packs show that the named node is much slower than another. A node that
// is only busy delays some of its transfers.
func (s *Store) HasSlowLink(name string) bool {
	reads, writes := s.cluster.readSpeeds.getSpeed(name), s.cluster.writeSpeeds.getSpeed(name)
	hasFastTransfer := min(time.Since(reads.fastTime), time.Since(writes.fastTime)) < speedLifetime
	return !hasFastTransfer && max(reads.sampleCount, writes.sampleCount) >= minLinkSampleCount && s.isSlowNode(name)
}

// isSlowNode reports whether the average of recent transfers shows that the named node is much slower than another.
func (s *Store) isSlowNode(name string) bool {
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
	sampleCount    int
	// fastTime is that of the latest transfer above maxSlowLinkRate.
	fastTime time.Time
}

func (s nodeSpeed) isCurrent() bool { return time.Since(s.time) < speedLifetime }

func (r *nodeSpeeds) recordTransfer(node string, byteCount int64, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byNode == nil {
		r.byNode = map[string]nodeSpeed{}
	}

	secondsPerByte := duration.Seconds() / float64(byteCount+requestCostBytes)
	speed := r.byNode[node]
	if !speed.isCurrent() {
		speed = nodeSpeed{secondsPerByte: secondsPerByte}
	}
	speed.secondsPerByte += (secondsPerByte - speed.secondsPerByte) / 8
	if speed.time, speed.sampleCount = time.Now(), speed.sampleCount+1; secondsPerByte*maxSlowLinkRate < 1 {
		speed.fastTime = speed.time
	}
	r.byNode[node] = speed
}

// getSpeed returns zero if the measurement has expired.
func (r *nodeSpeeds) getSpeed(node string) (speed nodeSpeed) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byNode[node].isCurrent() {
		return r.byNode[node]
	}
	return speed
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
