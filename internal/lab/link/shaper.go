package link

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"
)

// shaper is one direction of a link: a drop-tail queue, a transmitter of fixed
// rate, loss and delay, in that order. It computes each packet's delivery time
// on arrival, so a late timer delays packets but never lowers the rate. An idle
// shaper has no goroutine. It is safe for concurrent use.
type shaper struct {
	mutex      sync.Mutex
	conditions Conditions
	random     *rand.Rand
	counters   Counters
	sequences  sequenceTracker
	isInBurst  bool
	// busyUntil is when the transmitter finishes the last queued packet.
	busyUntil time.Time
	// phaseOrigin is when the first phase began.
	phaseOrigin time.Time
	// queued describes the packets that a link with phases has not finished sending.
	queued      []queuedPacket
	queuedBytes int64
	// pending is in arrival order. deliverPending runs exactly while it is not empty.
	pending []pendingPacket
}

type queuedPacket struct {
	size       int64
	finishTime time.Time
}

type pendingPacket struct {
	packet       packet
	deliveryTime time.Time
	deliver      func(packet)
}

func newShaper(conditions Conditions, seed, stream uint64) *shaper {
	return &shaper{conditions: conditions, random: rand.New(rand.NewPCG(seed, stream)), sequences: sequenceTracker{}, phaseOrigin: time.Now()}
}

func (s *shaper) setConditions(conditions Conditions) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.conditions = conditions
}

func (s *shaper) restartPhases() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phaseOrigin = time.Now()
}

// dropPacket counts a packet that does not reach the queue.
func (s *shaper) dropPacket(p packet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countPacket(p)
}

func (s *shaper) readCounters() Counters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counters
}

func (s *shaper) readQueueDelay(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.conditions.PolicerBytes > 0 {
		return 0
	}
	return max(s.busyUntil.Sub(now), 0)
}

// sendPacket passes p to deliver at its delivery time, unless p is dropped or lost. It does not wait.
func (s *shaper) sendPacket(p packet, deliver func(packet)) {
	s.mutex.Lock()
	now := time.Now()
	deliveryTime, isDelivered := s.schedulePacket(p, now)
	if isDelivered && s.drawReordering() {
		late := p
		late.data, isDelivered = bytes.Clone(p.data), false
		time.AfterFunc(deliveryTime.Sub(now)+s.conditions.ReorderDelay, func() { deliver(late) })
	}
	isImmediate := len(s.pending) == 0 && !deliveryTime.After(now)
	if isDelivered && !isImmediate {
		p.data = bytes.Clone(p.data)
		s.pending = append(s.pending, pendingPacket{p, deliveryTime, deliver})
		if len(s.pending) == 1 {
			go s.deliverPending(s.pending[0])
		}
	}
	s.mutex.Unlock()
	if isDelivered && isImmediate {
		deliver(p)
	}
}

// countPacket returns the counters for the rest of p's statistics.
func (s *shaper) countPacket(p packet) *Counters {
	if p.isCrossTraffic() {
		return &Counters{}
	}
	s.counters.Packets++
	s.counters.IPBytes += int64(len(p.data))
	if p.isUDP {
		s.counters.DatagramBytes += int64(len(p.data))
	}
	return &s.counters
}

// schedulePacket counts p and returns its delivery time, or false if it is dropped or lost.
func (s *shaper) schedulePacket(p packet, now time.Time) (time.Time, bool) {
	size, counters := int64(len(p.data)), s.countPacket(p)
	phase, _ := s.conditions.findPhase(now.Sub(s.phaseOrigin))
	if phase.IsDown {
		return time.Time{}, false
	}
	finishTime, isAccepted := s.enqueuePacket(size, now)
	if !isAccepted {
		counters.QueueDropBytes += size
		return time.Time{}, false
	}

	counters.PayloadBytes += s.sequences.countNewPayload(p)
	if s.drawLoss() || (phase.Loss > 0 && s.random.Float64() < phase.Loss) {
		counters.LostPackets++
		return time.Time{}, false
	}
	if p.isUDP {
		counters.PayloadBytes += int64(p.payloadSize)
	}
	jitter := time.Duration(s.random.Float64() * float64(s.conditions.Jitter))
	return finishTime.Add(s.conditions.Delay + phase.ExtraDelay + jitter), true
}

// enqueuePacket returns when the transmitter finishes a packet, or false if the queue or the policer is full.
func (s *shaper) enqueuePacket(size int64, now time.Time) (finishTime time.Time, isAccepted bool) {
	for len(s.queued) > 0 && !s.queued[0].finishTime.After(now) {
		s.queued, s.queuedBytes = s.queued[1:], s.queuedBytes-s.queued[0].size
	}
	c, backlog := s.conditions, max(s.busyUntil.Sub(now), 0)
	finishTime = now.Add(backlog + c.computeSendTime(now.Sub(s.phaseOrigin)+backlog, size))

	switch {
	case c.PolicerBytes > 0: // The backlog stands for the missing tokens.
		if isAccepted = finishTime.Sub(now) <= c.TransmissionTime(c.PolicerBytes); isAccepted {
			s.busyUntil = finishTime
		}
		return now, isAccepted
	case len(c.Phases) > 0:
		if isAccepted = 8*float64(s.queuedBytes) <= c.BitsPerSecond*c.getQueueDepth().Seconds(); isAccepted {
			s.queued, s.queuedBytes = append(s.queued, queuedPacket{size, finishTime}), s.queuedBytes+size
		}
	default:
		isAccepted = backlog <= c.getQueueDepth()
	}
	if isAccepted {
		s.busyUntil = finishTime
	}
	return finishTime, isAccepted
}

// admitPacket reports whether the queue or the policer has room for p.
func (s *shaper) admitPacket(p packet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isAccepted := s.enqueuePacket(int64(len(p.data)), time.Now())
	return isAccepted
}

func (s *shaper) drawReordering() bool {
	return s.conditions.Reordering > 0 && s.random.Float64() < s.conditions.Reordering
}

// drawLoss decides whether the next packet is lost. Bursts follow the Gilbert
// model: a two-state Markov chain that loses every packet in its bad state.
func (s *shaper) drawLoss() bool {
	fraction, length := s.conditions.BurstLoss, s.conditions.BurstLength
	switch {
	case fraction == 0:
		s.isInBurst = false
	case s.isInBurst:
		s.isInBurst = s.random.Float64() >= 1/length
	default:
		s.isInBurst = s.random.Float64() < fraction/(1-fraction)/length
	}
	return s.isInBurst || s.random.Float64() < s.conditions.Loss
}

// deliverPending delivers head and the packets behind it until none is pending.
func (s *shaper) deliverPending(head pendingPacket) {
	for hasNext := true; hasNext; {
		time.Sleep(time.Until(head.deliveryTime))
		head.deliver(head.packet)

		s.mutex.Lock()
		s.pending[0] = pendingPacket{}
		s.pending = s.pending[1:]
		if hasNext = len(s.pending) > 0; hasNext {
			head = s.pending[0]
		}
		s.mutex.Unlock()
	}
}
