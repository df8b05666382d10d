package ratecontrol

import "math"

const (
	// A round has at least minRoundBytes, and lasts a round trip.
	minRoundBytes = 8 * fullPacketSize
	// A round has collapsed if it has lost over collapseLoss of its bytes, and is clean below cleanLoss.
	collapseLoss, cleanLoss = 0.5, 0.125
)

// collapseLimiter bounds the rate by the delivered bytes while most are lost although reports arrive. The other estimates need
// timed packets, of which a severe policer or a filter of large packets leaves none. It leaves them unchanged, so the rate
// returns within a few rounds.
type collapseLimiter struct {
	// limit is infinite unless two consecutive rounds have collapsed. One may be an outage that has already ended.
	limit        float64
	hasCollapsed bool
	// The current round has the resolved packets from start on, of which the first was sent at startTime.
	start                           int
	startTime, sentBytes, lostBytes float64
}

func newCollapseLimiter(start int) collapseLimiter {
	return collapseLimiter{limit: math.Inf(1), start: start}
}

// limitCollapse adds the packets from firstNew on to the current round, and evaluates that once it is complete.
func (c *Controller) limitCollapse(firstNew int) {
	round, duration := &c.collapse, 0.0
	for _, packet := range c.history.getRange(max(firstNew, round.start), c.history.resolvedCount) {
		if round.sentBytes == 0 {
			round.startTime = packet.sendTime
		}
		if round.sentBytes, duration = round.sentBytes+packet.size, packet.sendTime-round.startTime; packet.isLost {
			round.lostBytes += packet.size
		}
	}
	if round.sentBytes < minRoundBytes || duration < min(c.roundTrip, c.baseRoundTrip) {
		return
	}

	loss, next := round.lostBytes/round.sentBytes, newCollapseLimiter(c.history.resolvedCount)
	switch {
	case loss > collapseLoss:
		// Only packets that are sent from now on can show whether the loss continues.
		next.start, next.hasCollapsed = c.history.getSentCount(), true
		if round.hasCollapsed || !math.IsInf(round.limit, 1) {
			next.limit = max(min(2*(round.sentBytes-round.lostBytes)/duration, round.limit), minRate)
		}
	case round.limit < c.path.capacity:
		if next.start, next.limit = c.history.getSentCount(), 2*round.limit; loss < cleanLoss {
			next.limit *= 4
		}
	}
	*round = next
}

// getRateLimit returns the lower of the configured limit and that of a collapse.
func (c *Controller) getRateLimit() float64 { return min(c.rateLimit, c.collapse.limit) }
