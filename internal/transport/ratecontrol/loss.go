package ratecontrol

import "math"

const (
	// A run of more than maxLossRun lost packets is an outage, which says nothing about the rate.
	maxLossRun = 3
	// lossMemoryCount is the number of packets over which the random loss is averaged.
	lossMemoryCount = 3000
	// A longer gap between two packets is a wait for a credit or a report.
	maxPacketGap = 4 * maxBurstDuration
	// A rate that is measured over fewer packets may be far too high.
	minReliableCount = 40
)

// lossDetector separates random loss from that which a lower rate removes.
type lossDetector struct {
	// Packets before start are ignored.
	start int
	// excess is a cumulative sum of the losses above the random loss, over pendingCount packets from excessStart.
	excess                         float64
	excessStart, runLength         int
	pendingLostCount, pendingCount float64
	test                           *lossTest
}

// lossTest decides whether excess loss depends on the sending rate. Its integers are packet numbers.
type lossTest struct {
	start, detection, reduction int
	// verification is the first packet at the final reduced rate, or zero until that is known.
	verification int
	previous     path
	// original, unless nil, preceded the first of the earlier tests, which have ended with the loss still excessive.
	original *path
	// isReliable means that the reduced rate was measured over minReliableCount packets.
	isReliable bool
	// lossBefore is that of the resolved packets from start to reduction.
	lossBefore float64
}

func (d *lossDetector) skipTo(number int) {
	d.start, d.excess, d.pendingLostCount, d.pendingCount = number, 0, 0, 0
}

// detectExcessLoss learns the random loss, and lowers the capacity when loss exceeds that.
func (c *Controller) detectExcessLoss(firstNew int) {
	loss, link := &c.loss, &c.path
	for number := max(firstNew, loss.start); number < c.history.resolvedCount && loss.test == nil; number++ {
		if c.probe.isRunning() && number >= c.probe.start {
			return
		}
		if loss.pendingCount == 0 {
			loss.excessStart = number
		}
		if loss.runLength++; !c.history.getPacket(number).isLost {
			loss.runLength = 0
		} else if loss.runLength <= maxLossRun {
			loss.pendingLostCount++
			loss.excess++
		}
		loss.pendingCount++

		randomLoss := link.getRandomLoss()
		if loss.excess -= 1.25*randomLoss + 0.01 + math.Sqrt(link.lostCount+1)/link.packetCount/2; loss.excess <= 0 {
			decay := min(1, lossMemoryCount/link.packetCount)
			link.lostCount, link.packetCount = decay*link.lostCount+loss.pendingLostCount, decay*link.packetCount+loss.pendingCount
			loss.skipTo(loss.start)
		} else if loss.excess > 5+40*randomLoss {
			if c.queue.isCompeting {
				c.queue.share *= 0.8
			} else {
				c.startLossTest(loss.excessStart, number+1)
			}
			c.IgnoreLossInFlight()
			return
		}
	}
}

func (c *Controller) startLossTest(start, detection int) {
	test := &lossTest{start: start, detection: detection, reduction: c.history.getSentCount(), previous: c.path}
	if failed := c.loss.test; failed != nil {
		if test.original = failed.original; test.original == nil && failed.isReliable {
			test.original = &failed.previous
		}
	}
	c.loss.test = test
	c.reduceCapacity(c.history.resolvedCount)
}

// reduceCapacity sets the capacity from the packets between the start of the loss test and end.
func (c *Controller) reduceCapacity(end int) {
	test, link := c.loss.test, &c.path
	start := max(test.start, c.history.firstNumber)
	if end-test.detection >= 60 {
		start = max(start, test.detection) // Earlier packets may have emptied a token bucket.
	}
	start, end = c.history.findSaturatedRange(start, end, max(maxPacketGap, 3*fullPacketSize/min(test.previous.capacity, c.getRateLimit())))
	sample, isValid := c.measureRate(start, end)
	if !isValid {
		return
	}

	test.isReliable = end-start >= minReliableCount
	deliveryRate, loss := sample.deliveryRate, c.history.measureLoss(start, end)
	if loss < maxRandomLoss { // The delivery rate is too low if the sender paused.
		deliveryRate = max(deliveryRate, 0.9*test.previous.capacity*(1-loss))
	}
	// An overestimate of the random loss would confirm itself through drops.
	link.capacity = max(min(test.previous.capacity, deliveryRate/(1-link.getLeastLoss())), minRate)
	link.hasOverflowed, link.queueDepth, c.probe.rememberedCapacity, c.probe.doubtedCapacity = true, sample.upperDelay, 0, 0
}

func (c *Controller) evaluateLossTest() {
	test, packets := c.loss.test, &c.history
	if test == nil {
		return
	}
	if test.lossBefore = packets.measureLoss(test.start, min(packets.resolvedCount, test.reduction)); packets.resolvedCount < test.reduction {
		c.reduceCapacity(packets.resolvedCount)
		return
	}
	randomLoss, lossBefore := c.path.getRandomLoss(), test.lossBefore
	if test.verification == 0 {
		if test.reduction-test.detection >= 40 && packets.measureLoss(test.detection, test.reduction) <= 1.25*randomLoss+0.005 {
			if c.endFade() {
				return
			}
			c.path, c.loss.test = test.previous, nil // The loss ended without a lower rate.
			c.learnRandomLoss(test.start)
			c.loss.start = packets.resolvedCount
			return
		}
		c.reduceCapacity(test.reduction)
		test.verification = packets.getSentCount()
	}
	if float64(packets.resolvedCount-test.verification) < min(max(12/lossBefore, 60), 250) {
		return
	}

	lossAfter := packets.measureLoss(test.verification, packets.resolvedCount)
	isStillExcessive := lossBefore > maxRandomLoss+0.05 && lossAfter > 2*randomLoss+0.05
	switch {
	case lossAfter > maxRandomLoss || isStillExcessive:
		c.startLossTest(test.verification, packets.resolvedCount)
		return
	case c.endFade():
		return
	case lossAfter > randomLoss+0.35*(lossBefore-randomLoss) || !c.isLossSignificant(max(lossAfter, randomLoss)): // The loss is random.
		c.path = test.previous
		c.learnRandomLoss(test.detection)
	default:
		c.learnRandomLoss(test.verification)
		c.probe = prober{interval: 2, policerStep: initialPolicerStep}
		if test.previous.isPoliced() || (c.path.isPoliced() && lossBefore > 0.15) {
			c.probe.interval = 30
		}
	}
	c.loss.test, c.loss.start = nil, packets.resolvedCount
}

// endFade reports whether the loss of the running test has outlasted a reduction to the delivered rate. Its end is then no
// effect of the last reduction, so the next probe verifies the capacity from before the first.
func (c *Controller) endFade() bool {
	test := c.loss.test
	if test.original == nil {
		return false
	}
	capacity := c.path.capacity
	c.path, c.loss.test, c.loss.start = *test.original, nil, c.history.resolvedCount
	c.path.capacity = min(capacity, test.original.capacity)
	c.probe.restart(test.original.capacity, &c.path)
	return true
}

// abandonLossTest follows a transfer that has ended during a test. Moderate loss without a queue is then no policer, because
// that verdict stops all probes of short transfers.
func (c *Controller) abandonLossTest() {
	if test := c.loss.test; test != nil && !c.endFade() && c.path.isPoliced() && test.lossBefore < maxRandomLoss {
		c.path.hasOverflowed, c.path.queueDepth = test.previous.hasOverflowed, test.previous.queueDepth
	}
}

// isLossSignificant reports whether chance cannot explain the loss before the reduction. The detector selects the worst
// of many ranges, so that takes minDeviationCount standard deviations.
func (c *Controller) isLossSignificant(randomLoss float64) bool {
	const minDeviationCount = 4
	test := c.loss.test
	count := float64(test.reduction - test.start)
	return count*(c.history.measureLoss(test.start, test.reduction)-randomLoss) > minDeviationCount*math.Sqrt(count*randomLoss+1)
}

// learnRandomLoss takes the resolved packets from start on for a sample of the random loss.
func (c *Controller) learnRandomLoss(start int) {
	count := float64(c.history.resolvedCount - start)
	c.path.lostCount += count * c.history.measureLoss(start, c.history.resolvedCount)
	c.path.packetCount += count
}
