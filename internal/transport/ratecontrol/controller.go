// Package ratecontrol sets the sending rate of a datagram channel from the one-way delays and losses that its receiver
// reports. It does no I/O and reads no clock. Inside it, times are in seconds and rates in IP bytes per second.
// journal/datagram-channel.md has the measurements behind its constants.
package ratecontrol

import (
	"math"
	"time"
)

const (
	// safeRate is just below the slowest supported uplink, 1 Mbit/s. A link whose rate is unverified gets no more.
	safeRate, minRate = 120e3, 6e3
	// A rate is unverified after maxIdleTime without a packet. A transfer may exceed safeRate in its first round
	// trip by unverifiedFraction of its size, which is what it loses if the link has become slower.
	maxIdleTime, unverifiedFraction = 3.0, 0.05
	// delayTimeConstant is the time in which the rate corrects an error of the queueing delay.
	delayTimeConstant = 0.7
	// windowMargin is how long the sender continues after reports have ceased.
	windowMargin   = 0.55
	fullPacketSize = 1500
	// A request lasts for requestRoundTrips round trips, plus lossRoundTrips times the fraction of lost packets for their
	// retransmissions, plus requestDelay for the sender's backlog and the receiver's reports.
	requestRoundTrips, lossRoundTrips, requestDelay = 1.5, 14, 0.2
	// minTimedSize excludes small packets from the delays, which include the time of transmission.
	minTimedSize = 1000
)

// Outcome is what a report states about one packet.
type Outcome struct {
	IsLost bool
	// ArrivalTime is by the receiver's clock. It is valid if IsTimed.
	ArrivalTime time.Duration
	IsTimed     bool
}

// Controller numbers packets from zero, in the order of RecordPacket. A rate above 1.1 times the measured capacity
// lasts only for one probe. It is not safe for concurrent use.
type Controller struct {
	history  history
	path     path
	queue    queueMonitor
	probe    prober
	loss     lossDetector
	collapse collapseLimiter

	rate, rateLimit          float64
	roundTrip, baseRoundTrip float64
	// sendTime is when the next packet is due, and activeTime when the latest one with content was sent.
	sendTime, activeTime float64
}

// New returns the Controller of a new channel. expectedRate is the link's rate at an earlier time, or zero.
func New(expectedRate float64, roundTrip time.Duration) *Controller {
	c := &Controller{
		path: path{capacity: safeRate, lostCount: 1, packetCount: 50}, rate: safeRate, rateLimit: math.Inf(1),
		roundTrip: roundTrip.Seconds(), baseRoundTrip: math.Inf(1), activeTime: math.Inf(-1),
	}
	c.queue, c.collapse = newQueueMonitor(safeRate), newCollapseLimiter(0)
	c.probe = prober{interval: 1, isSearching: true}
	if expectedRate > safeRate {
		c.probe.rememberedCapacity = expectedRate
	}
	return c
}

// SetRateLimit limits the IP bytes per second. Zero removes the limit.
func (c *Controller) SetRateLimit(bytesPerSecond float64) {
	if c.rateLimit = bytesPerSecond; bytesPerSecond <= 0 {
		c.rateLimit = math.Inf(1)
	}
}

// Status is a Controller's current estimate of its link.
type Status struct {
	Capacity, RandomLoss float64
	// LeastLoss is a lower estimate of RandomLoss.
	LeastLoss float64
	RoundTrip time.Duration
	// BurstDuration is how much of its sending time the link's queue accepts at once.
	BurstDuration        time.Duration
	IsPoliced, IsLimited bool
}

// GetStatus returns the current estimate.
func (c *Controller) GetStatus() Status {
	burstDuration := c.path.getBurstDuration()
	if c.IsProbing() {
		burstDuration = 0 // The gaps between bursts would lower the measured rate.
	}
	return Status{
		Capacity: c.path.capacity, RandomLoss: c.path.getRandomLoss(), LeastLoss: c.path.getLeastLoss(), RoundTrip: convertSeconds(c.roundTrip),
		BurstDuration: convertSeconds(burstDuration), IsPoliced: c.path.isPoliced(), IsLimited: !math.IsInf(c.rateLimit, 1),
	}
}

// GetPathBytes returns how much the receiver must have requested and not received to keep the link busy. It anticipates a
// rate that is still to be verified or may return, because the receiver's requests follow it only after a round trip.
func (c *Controller) GetPathBytes() int64 {
	rate := max(c.path.capacity, c.probe.rememberedCapacity, c.queue.uncongestedCapacity)
	roundTripCount := requestRoundTrips + lossRoundTrips*c.path.getRandomLoss()
	return int64(min(rate, c.rateLimit) * (roundTripCount*c.roundTrip + requestDelay))
}

func (c *Controller) isIdle(now float64) bool { return now-c.activeTime > maxIdleTime+c.roundTrip }

// IsIdle reports whether the next packet with content starts a transfer.
func (c *Controller) IsIdle(now time.Duration) bool { return c.isIdle(now.Seconds()) }

// IsProbing reports whether the next packet belongs to a probe that has begun.
func (c *Controller) IsProbing() bool { return c.history.getSentCount() < c.probe.end }

// RecordPause states that the sender has been unable to send for over MaxBurstDuration. Neither the empty queue that
// follows nor the duration of an interrupted probe says anything about the link.
func (c *Controller) RecordPause() {
	c.probe.hadQueue, c.probe.isInterrupted = false, c.probe.isInterrupted || c.IsProbing()
}

// GetSendTime returns when the next packet with content is due, if IsWindowOpen.
func (c *Controller) GetSendTime() time.Duration { return convertSeconds(c.sendTime) }

// IsWindowOpen reports whether content can be sent before the next report.
func (c *Controller) IsWindowOpen() bool {
	window := c.path.capacity * (max(c.roundTrip-c.queue.delay, min(c.baseRoundTrip, c.roundTrip)) + windowMargin)
	if c.queue.isCompeting {
		window = c.rate * (min(c.roundTrip, c.baseRoundTrip+maxForeignDelay) + windowMargin)
	}
	return c.history.sentBytes-c.history.resolvedBytes <= window+minProbeCount*fullPacketSize/2
}

// StartTransfer must precede each packet with content. After an idle time, it distrusts the link's rate.
func (c *Controller) StartTransfer(remainingBytes int64, now time.Duration) {
	allowedRate := safeRate + unverifiedFraction*float64(remainingBytes)/c.roundTrip
	if !c.isIdle(now.Seconds()) {
		if allowedRate = min(allowedRate, c.probe.rememberedCapacity); allowedRate > c.path.capacity { // The transfer has grown.
			c.path.capacity, c.rate = allowedRate, allowedRate
		}
		return
	}
	c.activeTime = now.Seconds()
	c.history.discardBefore(c.history.resolvedCount)
	c.abandonLossTest()
	if c.queue.highTime != 0 {
		c.path.capacity = c.queue.uncongestedCapacity
	}
	remembered := max(c.path.capacity, c.probe.rememberedCapacity, c.probe.doubtedCapacity)
	c.path.capacity = min(remembered, allowedRate)
	c.probe.restart(remembered, &c.path)
	c.queue, c.loss = newQueueMonitor(c.path.capacity), lossDetector{start: c.history.getSentCount()}
	c.rate, c.collapse = c.path.capacity, newCollapseLimiter(c.history.getSentCount())
}

// RecordPacket records a packet with content, of size IP bytes. queuedBytes could follow at once, and remainingBytes will
// follow in all. It reports whether the receiver should answer without delay.
func (c *Controller) RecordPacket(size int, queuedBytes, remainingBytes int64, now time.Duration) (needsReport bool) {
	c.startProbeIfDue(float64(queuedBytes), float64(remainingBytes))
	c.activeTime = now.Seconds()
	c.addPacket(size, c.activeTime)
	c.history.getPacket(c.history.getSentCount() - 1).isLast = remainingBytes == 0

	rate := c.rate
	if c.IsProbing() {
		rate = c.probe.rate
	} else if c.history.getSentCount() == c.probe.end && c.probe.isTrain {
		rate /= trainCount // The pause restores the mean rate.
	}
	if c.activeTime-c.sendTime > 2*maxBurstDuration {
		c.sendTime = c.activeTime
	}
	c.sendTime = max(c.sendTime, c.activeTime-c.path.getBurstDuration()) + float64(size)/min(rate, c.getRateLimit())
	return c.history.getSentCount() == c.probe.end
}

// RecordPing records a small packet, which is not paced.
func (c *Controller) RecordPing(size int, now time.Duration) { c.addPacket(size, now.Seconds()) }

func (c *Controller) addPacket(size int, now float64) {
	neededStart := c.history.resolvedCount
	if c.loss.test != nil {
		neededStart = c.loss.test.start
	} else if c.loss.pendingCount > 0 {
		neededStart = c.loss.excessStart
	}
	if c.probe.isRunning() {
		neededStart = min(neededStart, c.probe.start)
	}
	c.history.makeRoom(neededStart)
	c.history.addPacket(float64(size), now)
}

// IgnoreLossInFlight excludes the unresolved packets from the statistics of loss, as after a change of address.
func (c *Controller) IgnoreLossInFlight() { c.loss.skipTo(c.history.getSentCount()) }

// ResolvePackets takes the outcomes of the oldest unresolved packets, of which there must be as many.
func (c *Controller) ResolvePackets(outcomes []Outcome, now time.Duration) {
	firstNew := c.history.resolvedCount
	for index, outcome := range outcomes {
		packet := c.history.getPacket(firstNew + index)
		packet.isLost, packet.isTimed = outcome.IsLost, outcome.IsTimed && packet.size >= minTimedSize
		packet.delay, c.history.resolvedBytes = outcome.ArrivalTime.Seconds()-packet.sendTime, packet.endOffset
		if outcome.IsTimed {
			c.roundTrip = max(now.Seconds()-packet.sendTime, 1e-3)
		}
	}
	c.history.resolvedCount += len(outcomes)
	if len(outcomes) == 0 || c.isIdle(now.Seconds()) {
		c.history.discardBefore(c.history.resolvedCount)
		return
	}

	c.baseRoundTrip = min(c.baseRoundTrip, c.roundTrip)
	if c.measureDelay(firstNew) {
		c.estimateCapacity(firstNew)
		c.detectForeignQueue(now.Seconds())
	}
	c.limitCollapse(firstNew)
	c.detectExcessLoss(firstNew)
	c.evaluateProbe()
	c.evaluateLossTest()
	c.rate = max(c.computeRate(now.Seconds()), minRate)
}

func (c *Controller) computeRate(now float64) float64 {
	switch {
	case c.queue.isCompeting:
		return c.queue.advanceShare(now) * c.queue.uncongestedCapacity
	case c.path.isPoliced():
		return 0.99 * c.path.capacity
	}
	delayError := c.queue.selectTarget(c.path.getTargetDelay(), now) - c.predictQueueDelay(now)
	return c.path.capacity * min(max(1+delayError/delayTimeConstant, 0.3), 1.1)
}

// predictQueueDelay applies the packets in flight to the last measured delay, which is a round trip old.
func (c *Controller) predictQueueDelay(now float64) float64 {
	newest, capacity := *c.history.getPacket(c.history.resolvedCount - 1), c.path.capacity
	busyUntil := newest.sendTime + c.queue.delay + newest.size/capacity
	for _, newest = range c.history.getRange(c.history.resolvedCount, c.history.getSentCount()) {
		busyUntil = max(busyUntil, newest.sendTime) + newest.size/capacity
	}
	return max(busyUntil-max(now, newest.sendTime+fullPacketSize/capacity), 0)
}

func (c *Controller) measureRate(start, end int) (rateSample, bool) {
	return c.history.measureRate(start, end, c.getEmptyDelay())
}

// getEmptyDelay returns the largest one-way delay that shows no queue.
func (c *Controller) getEmptyDelay() float64 { return c.queue.baseDelay + c.path.getJitterAllowance() }

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
