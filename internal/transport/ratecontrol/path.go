package ratecontrol

import (
	"math"
	"time"
)

// MaxBurstDuration is the most that a sender may catch up with at once.
const MaxBurstDuration = 25 * time.Millisecond

const (
	// policerQueueLimit is the queueing delay at loss below which the link counts as policed.
	policerQueueLimit = 0.006
	shortQueueLimit   = 0.15
	// The target for the queueing delay is between these, unless the queue is shorter.
	minTargetDelay, maxTargetDelay = 0.025, 0.08
	maxRandomLoss                  = 0.2
	maxBurstDuration               = float64(MaxBurstDuration) / float64(time.Second)
)

// path is what is known about a link. It outlasts a transfer.
type path struct {
	// capacity includes the packets that are then lost at random.
	capacity float64
	// lostCount of packetCount packets were lost at random.
	lostCount, packetCount float64
	// queueDepth is the queueing delay at the last overflow if hasOverflowed, and otherwise the largest one seen.
	queueDepth    float64
	hasOverflowed bool
	// jitter is the mean, over reports, of the largest increase in delay between consecutive packets.
	jitter float64
}

func (p *path) getRandomLoss() float64 { return min(p.lostCount/p.packetCount, maxRandomLoss) }
func (p *path) isPoliced() bool        { return p.hasOverflowed && p.queueDepth < policerQueueLimit }
func (p *path) hasShortQueue() bool    { return p.hasOverflowed && p.queueDepth < shortQueueLimit }
func (p *path) hasLongQueue() bool     { return p.queueDepth >= shortQueueLimit }

// getLeastLoss returns a lower estimate of the random loss, which is zero until a packet has been lost.
func (p *path) getLeastLoss() float64 {
	return min(max(p.lostCount-math.Sqrt(p.lostCount), 0)/p.packetCount, maxRandomLoss)
}

// getJitterAllowance returns the part of a packet's extra delay that does not count as queueing.
func (p *path) getJitterAllowance() float64 { return 2.2 * max(p.jitter-0.008, 0) }

func (p *path) getTargetDelay() float64 {
	if p.hasOverflowed {
		return min(0.45*p.queueDepth, maxTargetDelay)
	}
	return min(max(0.5*p.queueDepth, minTargetDelay), maxTargetDelay)
}

// getBurstDuration returns how much of its sending time a sender may spend at once.
func (p *path) getBurstDuration() float64 {
	if p.isPoliced() {
		return maxBurstDuration
	}
	return min(p.getTargetDelay(), maxBurstDuration)
}
