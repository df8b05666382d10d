package client

import (
	"math"
	"time"
)

const (
	// A rate is measured over trialPeriod, without a pause of maxSegmentGap.
	trialPeriod, maxSegmentGap = 8 * time.Second, 10 * time.Second
	// UDP may be throttled if two consecutive rates are within steadyTolerance, and are policed or below minUplinkRate.
	steadyTolerance, minUplinkRate = 0.2, 90e3
	// A trial costs bytes and seconds, so it needs minTrialTime of download, and is repeated only after trialInterval.
	minTrialTime, trialInterval = time.Minute, 6 * time.Hour
	// UDP is tried again after maxChannelRetryDelay, which each consecutive win of TCP doubles, at most maxWinCount times.
	maxWinCount = 4
	// minTrialGain is how much faster TCP must be.
	minTrialGain = 1.4
	// The path may have recovered during a trial. So UDP is measured again retestDelay after a win of TCP, once in trialInterval.
	retestDelay = time.Minute
)

type trialDecision int

const (
	keepTransport trialDecision = iota
	switchToTCP
	switchToUDP
)

// trialSample describes content that has arrived.
type trialSample struct {
	time time.Time
	// nodeLimitedBytes is the part of byteCount during which the node left the path partly unused.
	byteCount, nodeLimitedBytes int
	remainingBytes              int64
	isUDP, isPoliced            bool
}

// transportTrial finds a carrier that limits the rate of UDP alone. A client cannot tell that from a slow link, except by
// trying TCP. The zero value is ready.
type transportTrial struct {
	periodTime, segmentTime       time.Time
	periodBytes, nodeLimitedBytes int
	// previousRate is that of the preceding period, or zero. udpRate is zero except during a trial.
	previousRate, udpRate float64
	nextTrialTime         time.Time
	// throttledRate is that of UDP when TCP last won. retestTime is zero unless that win needs a confirmation.
	throttledRate              float64
	retestTime, nextRetestTime time.Time
	// winCount is the number of trials that TCP has won since UDP was last as fast.
	winCount int
}

func (t *transportTrial) addSample(sample trialSample) trialDecision {
	hasPaused := sample.time.Sub(t.segmentTime) > maxSegmentGap
	if t.segmentTime = sample.time; hasPaused {
		t.startPeriod(sample.time, 0)
		return keepTransport
	}
	t.periodBytes, t.nodeLimitedBytes = t.periodBytes+sample.byteCount, t.nodeLimitedBytes+sample.nodeLimitedBytes
	if sample.time.Sub(t.periodTime) < trialPeriod {
		return keepTransport
	}
	if 2*t.nodeLimitedBytes > t.periodBytes { // TCP would be as slow, and cost that node more.
		t.startPeriod(sample.time, 0)
		return keepTransport
	}
	rate, previousRate := float64(t.periodBytes)/sample.time.Sub(t.periodTime).Seconds(), t.previousRate
	t.startPeriod(sample.time, rate)

	if sample.isUDP && rate > minTrialGain*t.throttledRate {
		t.winCount = 0
	}

	switch {
	case t.udpRate > 0 && previousRate > 0: // The first period includes the slow start of TCP.
		return t.finishTrial(rate, sample.time)
	case sample.isUDP && isSuspectRate(rate, previousRate, sample.isPoliced) && sample.isLongAt(rate) && sample.time.After(t.nextTrialTime):
		t.udpRate, t.previousRate, t.retestTime = max(rate, previousRate), 0, time.Time{}
		return switchToTCP
	case !sample.isUDP && !t.retestTime.IsZero() && sample.time.After(t.retestTime) && sample.isLongAt(t.throttledRate):
		t.previousRate, t.retestTime = t.throttledRate, time.Time{} // One period at that rate then starts the next trial.
		return switchToUDP
	}
	return keepTransport
}

func (t *transportTrial) startPeriod(now time.Time, previousRate float64) {
	t.periodTime, t.periodBytes, t.nodeLimitedBytes, t.previousRate = now, 0, 0, previousRate
}

// isSuspectRate takes the rates of two consecutive periods. Far below minUplinkRate, a few packets make them unsteady.
func isSuspectRate(rate, previousRate float64, isPoliced bool) bool {
	isSteady := math.Abs(rate-previousRate) < steadyTolerance*rate
	return (isSteady && (isPoliced || rate < minUplinkRate)) || (previousRate > 0 && max(rate, previousRate) < minUplinkRate/4)
}

// isLongAt reports whether the rest of the download takes minTrialTime at rate.
func (s trialSample) isLongAt(rate float64) bool {
	return float64(s.remainingBytes) > rate*minTrialTime.Seconds()
}

// getRetryDelay returns how long UDP stays unused after switchToTCP, unless the trial decides otherwise.
func (t *transportTrial) getRetryDelay() time.Duration {
	return maxChannelRetryDelay << min(t.winCount, maxWinCount)
}

func (t *transportTrial) finishTrial(tcpRate float64, now time.Time) trialDecision {
	isTCPFaster := tcpRate > minTrialGain*t.udpRate
	if t.udpRate, t.throttledRate = 0, t.udpRate; !isTCPFaster {
		t.nextTrialTime, t.winCount = now.Add(trialInterval), 0
		return switchToUDP
	}
	if t.winCount++; now.After(t.nextRetestTime) {
		t.retestTime, t.nextRetestTime = now.Add(retestDelay), now.Add(trialInterval)
	}
	return keepTransport
}
