package ratecontrol

const (
	// A probe for a higher rate lasts probeDuration, within these counts of packets. One that verifies a remembered
	// rate has verificationCount packets, of which a slower link may drop most.
	minProbeCount, maxProbeCount, verificationCount = 24, 128, 12
	probeDuration                                   = 0.04
	// A train has trainCount packets at trainGain times the capacity, once in trainInterval.
	trainCount, trainGain, trainInterval = 7, 16, 3.0
	// initialPolicerStep is the first increase behind a policer, whose bucket passes any short probe.
	initialPolicerStep = 1.08
	// Such an increase costs bytes, and needs minPolicerProbeTime of sending to gain from.
	minPolicerProbeTime = 15
)

// prober sends a few packets above the current rate, and measures the rate at which they arrive.
type prober struct {
	// A probe is due when the queue has been empty for interval seconds of sending.
	interval, emptyDuration float64
	// isSearching means that no probe has reached the link's rate yet, so that each one follows the last.
	isDue, isSearching bool
	// hadQueue means that the queue has been near its target since it was last empty.
	hadQueue bool
	// start and end are the packet numbers of the running probe. end is zero without one.
	start, end  int
	rate        float64
	policerStep float64
	// isInterrupted means that the sender has paused within the running probe.
	isInterrupted bool
	// isTrain means that the probe measures a link that other traffic fills. trainTime is the start of the latest such probe.
	isTrain   bool
	trainTime float64
	// rememberedCapacity, unless zero, is that of an earlier transfer, which the next probe verifies.
	rememberedCapacity float64
	// doubtedCapacity, unless zero, has failed only that short probe. The next transfer tries it again.
	doubtedCapacity float64
}

func (p *prober) isRunning() bool { return p.end != 0 }

func (p *prober) restart(rememberedCapacity float64, link *path) {
	p.end, p.policerStep, p.rememberedCapacity, p.doubtedCapacity = 0, initialPolicerStep, 0, 0
	if p.isDue = !link.hasShortQueue(); rememberedCapacity > link.capacity {
		p.rememberedCapacity, p.isDue = rememberedCapacity, true
	}
}

func (p *prober) countEmptyTime(duration float64) {
	p.emptyDuration += duration
	p.isDue = p.isDue || p.emptyDuration > p.interval
}

// startProbeIfDue starts no probe whose result would arrive after the last packet has been sent.
func (c *Controller) startProbeIfDue(queuedBytes, remainingBytes float64) {
	probe, capacity := &c.probe, c.path.capacity
	if c.queue.isCompeting {
		c.startTrainIfDue(queuedBytes)
		return
	}
	isBusy := probe.isRunning() || c.loss.test != nil
	if !probe.isDue || isBusy || capacity >= c.getRateLimit() || remainingBytes <= capacity*c.roundTrip {
		return
	}

	if c.path.isPoliced() && probe.rememberedCapacity == 0 && remainingBytes < minPolicerProbeTime*capacity {
		return
	}

	rate := 2 * capacity
	if c.path.hasShortQueue() {
		rate = 1.4 * capacity
	} else if c.path.hasLongQueue() { // The link may return to an earlier rate.
		rate = min(max(c.queue.uncongestedCapacity, rate), 4*capacity)
	}
	count := min(max(int(rate*probeDuration/fullPacketSize), minProbeCount), maxProbeCount)
	if probe.rememberedCapacity > 0 {
		rate, count = probe.rememberedCapacity, verificationCount
	}
	if queuedBytes >= float64(min(count, minProbeCount)*minTimedSize) {
		probe.isDue, probe.emptyDuration, probe.rate, probe.isTrain, probe.isInterrupted = false, 0, rate, false, false
		probe.start, probe.end = c.history.getSentCount(), c.history.getSentCount()+count
	}
}

// startTrainIfDue sends packets so close together that few of other traffic come between them. They then arrive at
// the link's whole rate, which also tells a foreign queue from a link that has become slower.
func (c *Controller) startTrainIfDue(queuedBytes float64) {
	if probe := &c.probe; !probe.isRunning() && c.activeTime > probe.trainTime+trainInterval && queuedBytes >= trainCount*fullPacketSize {
		probe.start, probe.end, probe.isInterrupted = c.history.getSentCount(), c.history.getSentCount()+trainCount, false
		probe.rate, probe.isTrain, probe.trainTime = trainGain*max(c.queue.uncongestedCapacity, safeRate), true, c.activeTime
	}
}

func (c *Controller) evaluateProbe() {
	probe, link := &c.probe, &c.path
	if !probe.isRunning() || c.history.resolvedCount < probe.end {
		return
	}
	if probe.isInterrupted {
		c.loss.start, probe.end, probe.isDue = max(c.loss.start, probe.end+2), 0, probe.isSearching || probe.rememberedCapacity > 0
		return
	}
	sample, isValid := c.measureRate(probe.start, probe.end)
	if probe.isTrain {
		if probe.end = 0; isValid && c.queue.isCompeting {
			c.queue.uncongestedCapacity = max(min(sample.deliveryRate, 2*c.queue.uncongestedCapacity), minRate)
		}
		return
	}
	loss := c.history.measureLoss(probe.start, probe.end)
	hasOverflowed, isVerification := loss > 0.17+2*link.getRandomLoss(), probe.rememberedCapacity > 0
	c.loss.start, probe.end, probe.rememberedCapacity = max(c.loss.start, probe.end+2), 0, 0
	if !isValid || c.loss.test != nil {
		probe.isDue = probe.isSearching
		return
	}

	estimate := max(min(sample.deliveryRate/(1-link.getRandomLoss()), sample.linkRate, probe.rate), minRate)
	if probe.isSearching && link.getJitterAllowance() > 0.01 && sample.upperDelay < 0.01 {
		estimate = max(estimate, min(1.3*link.capacity, probe.rate)) // Jitter hides the spacing, but the probe built no queue.
	}
	if hasOverflowed && sample.upperDelay >= policerQueueLimit {
		link.hasOverflowed, link.queueDepth = true, sample.upperDelay
	}
	if isVerification {
		c.applyVerification(estimate, sample, hasOverflowed)
	} else {
		c.applyProbe(estimate, sample, hasOverflowed)
	}
	probe.isDue, probe.emptyDuration = probe.isSearching, -c.roundTrip
}

func (c *Controller) applyVerification(estimate float64, sample rateSample, hasOverflowed bool) {
	if !hasOverflowed {
		estimate = max(estimate, min(sample.linkRate, c.probe.rate)) // One random loss in so few packets means nothing.
	}
	if estimate > 0.85*c.probe.rate {
		estimate = c.probe.rate
	} else {
		c.probe.interval = 1
	}
	if !hasOverflowed && estimate > c.probe.rate/2 {
		c.probe.doubtedCapacity = c.probe.rate
	}
	c.path.capacity, c.queue.uncongestedCapacity = estimate, estimate
	// So short a probe can be disturbed. Where the queue has room, a longer one follows.
	c.probe.isSearching = !hasOverflowed && !c.path.hasShortQueue() && (c.probe.isSearching || estimate < c.probe.rate)
}

func (c *Controller) applyProbe(estimate float64, sample rateSample, hasOverflowed bool) {
	probe, link := &c.probe, &c.path
	probe.doubtedCapacity = 0
	isFaster := estimate > 1.15*link.capacity
	switch {
	case !isFaster && link.isPoliced():
		probe.interval = 30
	case !isFaster && link.hasShortQueue():
		probe.interval = 8
	case !isFaster:
		probe.interval = min(2*probe.interval, 2)
	case link.isPoliced():
		link.capacity = min(estimate, probe.policerStep*link.capacity)
		probe.policerStep, probe.interval = min(probe.policerStep*probe.policerStep, 2), 5
	case hasOverflowed && sample.upperDelay < policerQueueLimit: // The probe only emptied a token bucket.
	default:
		link.capacity, probe.interval = estimate, 1
	}
	probe.isSearching = estimate > 0.8*probe.rate && isFaster && !hasOverflowed && !link.isPoliced()
}
