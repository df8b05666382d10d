package ratecontrol

import (
	"math"
	"slices"
)

const (
	// Against the queue of other traffic, the rate is a share of the capacity. It falls at excess loss, and grows by
	// shareGrowth each second.
	maxCompetingShare, shareGrowth = 0.45, 0.012
	// The queue of another download changes within competingPeriod.
	competingPeriod = 4.0
	// The window covers at most maxForeignDelay of such a queue.
	maxForeignDelay = 3.0
	// minStallDuration is the step in delay that shows a stalled link, not a slower one.
	minStallDuration = 0.25
	// minPauseDuration exceeds the gaps between bursts.
	minPauseDuration = 0.05
	// The two clocks drift apart. So the queue is drained for drainDuration in each basePeriod, and the least delay
	// of the period replaces the base.
	basePeriod, drainDuration = 60.0, 1.0
)

// queueMonitor follows the queueing delay of one transfer.
type queueMonitor struct {
	// baseDelay is the least one-way delay, and periodDelay the least since periodTime.
	baseDelay, periodDelay, periodTime float64
	delay                              float64

	// The delay has exceeded its target since highTime, unless that is zero.
	highTime            float64
	highDelays          []float64
	uncongestedCapacity float64
	isCompeting         bool
	share, shareTime    float64
}

func newQueueMonitor(capacity float64) queueMonitor {
	return queueMonitor{baseDelay: math.Inf(1), periodDelay: math.Inf(1), uncongestedCapacity: capacity, share: maxCompetingShare}
}

func (q *queueMonitor) advanceShare(now float64) float64 {
	q.share, q.shareTime = min(q.share+shareGrowth*min(now-q.shareTime, 1), maxCompetingShare), now
	return q.share
}

// selectTarget returns targetDelay, or less during a drain.
func (q *queueMonitor) selectTarget(targetDelay, now float64) float64 {
	switch age := now - q.periodTime; {
	case q.periodTime == 0 || q.highTime != 0:
		q.periodTime = max(q.periodTime, now-basePeriod/2)
	case age > basePeriod+3*drainDuration && !math.IsInf(q.periodDelay, 1):
		q.baseDelay, q.periodDelay, q.periodTime = q.periodDelay, math.Inf(1), now
	case age > basePeriod && age < basePeriod+drainDuration:
		return -targetDelay / 2
	}
	return targetDelay
}

// measureDelay updates the jitter and the queueing delay. It reports whether any packet from firstNew on was timed.
func (c *Controller) measureDelay(firstNew int) bool {
	leastDelay, lastDelay, largestIncrease, totalDecrease := math.Inf(1), math.NaN(), 0.0, 0.0
	for _, packet := range c.history.getRange(firstNew, c.history.resolvedCount) {
		if !packet.isTimed {
			continue
		}
		if !math.IsNaN(lastDelay) {
			largestIncrease, totalDecrease = max(largestIncrease, packet.delay-lastDelay), totalDecrease+max(lastDelay-packet.delay, 0)
		}
		leastDelay, lastDelay = min(leastDelay, packet.delay), packet.delay
	}
	if math.IsInf(leastDelay, 1) {
		return false
	}
	if c.history.resolvedCount-firstNew >= 8 { // A growing queue has increases only.
		c.path.jitter += 0.2 * (min(largestIncrease, totalDecrease, 0.05) - c.path.jitter)
	}

	queue, previousDelay := &c.queue, c.queue.delay
	queue.baseDelay, queue.periodDelay = min(queue.baseDelay, leastDelay), min(queue.periodDelay, leastDelay)
	queue.delay = max(leastDelay-c.getEmptyDelay(), 0)
	if lastingDelay := min(queue.delay, previousDelay); !c.path.hasOverflowed || lastingDelay > c.path.queueDepth+0.02 {
		c.path.queueDepth = max(c.path.queueDepth, lastingDelay)
	}
	return true
}

// findRecentPackets returns the first packet of the last half second since any stall or pause, and the first one after which
// all have waited for at least busyDelay.
func (c *Controller) findRecentPackets(busyDelay float64) (start, busyStart int) {
	busyStart = -1
	newestArrival, laterDelay, emptyDelay := math.Inf(-1), math.Inf(-1), c.getEmptyDelay()
	laterSendTime := math.Inf(-1)
	for start = c.history.resolvedCount; start > c.history.firstNumber; start-- {
		packet := c.history.getPacket(start - 1)
		if packet.size < minTimedSize { // Pings keep no queue, so they do not end a pause.
			continue
		}
		if c.isPauseAfter(packet, laterSendTime) {
			break
		}
		if laterSendTime = packet.sendTime; !packet.isTimed {
			continue
		}
		newestArrival = max(newestArrival, packet.getArrivalTime())
		isOld := newestArrival-packet.getArrivalTime() > 0.5 && c.history.resolvedCount-start > 6
		if isOld || laterDelay-(packet.delay-emptyDelay) > minStallDuration {
			break
		}
		if laterDelay = packet.delay - emptyDelay; busyStart < 0 && laterDelay < busyDelay {
			busyStart = start - 1
		}
	}
	return start, max(start, busyStart)
}

// isPauseAfter reports whether the queue ran empty between packet and nextSendTime. The delays do not show that if the route
// has just become longer.
func (c *Controller) isPauseAfter(packet *packetRecord, nextSendTime float64) bool {
	queueDelay := c.queue.delay
	if packet.isTimed {
		queueDelay = packet.delay - c.queue.baseDelay
	}
	return nextSendTime-packet.sendTime > queueDelay+max(minPauseDuration, 3*fullPacketSize/c.path.capacity)
}

// estimateCapacity measures the arrival rate of packets that all waited in the queue. Other packets can only raise it.
func (c *Controller) estimateCapacity(firstNew int) {
	link, end := &c.path, c.history.resolvedCount
	busyDelay := min(max(link.getTargetDelay()/2, 0.003), 0.008)
	if first := c.history.getPacket(firstNew); c.queue.delay < busyDelay {
		c.probe.countEmptyTime((c.history.resolvedBytes - first.endOffset + first.size) / link.capacity)
		if c.probe.hadQueue && link.hasLongQueue() { // The link has become faster.
			c.probe.isDue, c.probe.isSearching = true, true
		}
		c.probe.hadQueue = false
	} else if !link.isPoliced() {
		c.probe.emptyDuration, c.probe.hadQueue = 0, c.probe.hadQueue || c.queue.delay > link.getTargetDelay()/2
	}
	if link.isPoliced() {
		return
	}

	start, busyStart := c.findRecentPackets(busyDelay)
	includesProbe := c.probe.isRunning() && end > c.probe.start
	canIncrease := c.loss.test == nil && c.loss.excess < 3 && start >= c.loss.start && !includesProbe
	if sample, isValid := c.measureRate(busyStart, end); isValid && sample.duration > 0.12 {
		c.probe.rememberedCapacity, c.probe.doubtedCapacity = 0, 0
		switch {
		case sample.linkRate < 0.8*link.capacity && c.queue.delay > 0.04:
			link.capacity = max(sample.linkRate, minRate)
		case sample.linkRate < link.capacity || canIncrease:
			link.capacity += min(sample.duration, 0.4) * (min(max(sample.linkRate, minRate), 2*link.capacity) - link.capacity)
		}
	} else if sample, isValid := c.measureRate(start, end); isValid && sample.duration > 0.4 && canIncrease && sample.linkRate > link.capacity {
		link.capacity += 0.5 * (min(sample.linkRate, 2*link.capacity) - link.capacity)
	}
}

// detectForeignQueue handles a delay that a lower rate did not remove. A constant one is a longer route, and a varying
// one is other traffic.
func (c *Controller) detectForeignQueue(now float64) {
	queue, sendTime := &c.queue, c.history.getPacket(c.history.resolvedCount-1).sendTime
	if queue.delay < c.path.getTargetDelay()+0.015 {
		if queue.isCompeting {
			c.path.capacity, c.probe.isDue = max(c.path.capacity, c.rate), true
		}
		queue.highTime, queue.highDelays, queue.isCompeting = 0, nil, false
		queue.uncongestedCapacity = max(c.path.capacity, 0.999*queue.uncongestedCapacity)
		return
	}
	if queue.highTime == 0 {
		queue.highTime = now
	}
	if sendTime < queue.highTime {
		return
	}
	period := 1.5
	if queue.isCompeting {
		period = competingPeriod
	}
	if queue.highDelays = append(queue.highDelays, queue.delay); sendTime < queue.highTime+period || len(queue.highDelays) < 6 {
		return
	}

	sorted := slices.Sorted(slices.Values(queue.highDelays))
	least, upper := sorted[0], sorted[len(sorted)-1]
	if queue.isCompeting { // A few late packets must not keep a longer route at a share of its rate for good.
		upper = sorted[len(sorted)*2/3]
	}
	if upper-least < 0.03 {
		if queue.isCompeting {
			c.path.capacity, queue.isCompeting = queue.uncongestedCapacity, false
		}
		queue.baseDelay, queue.periodDelay, queue.delay = queue.baseDelay+least, queue.baseDelay+least, queue.delay-least
		c.probe.isDue, c.probe.isSearching = true, true
	} else if !queue.isCompeting && queue.delay > queue.highDelays[0]-0.03 {
		queue.isCompeting, c.probe.trainTime = true, 0
	}
	queue.highTime, queue.highDelays = sendTime, nil
}
