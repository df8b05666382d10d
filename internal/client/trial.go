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
	// minTrialGain is how much faster TCP must be.
	minTrialGain = 1.4
)

type trialDecision int

const (
	keepTransport trialDecision = iota
	switchToTCP
	switchToUDP
)

// trialSample describes a segment that has arrived.
type trialSample struct {
	time             time.Time
	byteCount        int
	remainingBytes   int64
	isUDP, isPoliced bool
}

// transportTrial finds a carrier that limits the rate of UDP alone. A client cannot tell that from a slow link, except by
// trying TCP. The zero value is ready.
type transportTrial struct {
	periodTime, segmentTime time.Time
	periodBytes             int
	// previousRate is that of the preceding period, or zero. udpRate is zero except during a trial.
	previousRate, udpRate float64
	nextTrialTime         time.Time
}

func (t *transportTrial) addSegment(sample trialSample) trialDecision {
	hasPaused := sample.time.Sub(t.segmentTime) > maxSegmentGap
	if t.segmentTime = sample.time; hasPaused {
		t.periodTime, t.periodBytes, t.previousRate = sample.time, 0, 0
		return keepTransport
	}
	if t.periodBytes += sample.byteCount; sample.time.Sub(t.periodTime) < trialPeriod {
		return keepTransport
	}
	rate, previousRate := float64(t.periodBytes)/sample.time.Sub(t.periodTime).Seconds(), t.previousRate
	t.periodTime, t.periodBytes, t.previousRate = sample.time, 0, rate

	isSuspect := math.Abs(rate-previousRate) < steadyTolerance*rate && (sample.isPoliced || rate < minUplinkRate)
	isWorthwhile := float64(sample.remainingBytes) > rate*minTrialTime.Seconds() && sample.time.After(t.nextTrialTime)
	switch {
	case t.udpRate > 0 && previousRate > 0: // The first period includes the slow start of TCP.
		return t.finishTrial(rate, sample.time)
	case sample.isUDP && isSuspect && isWorthwhile:
		t.udpRate, t.previousRate = max(rate, previousRate), 0
		return switchToTCP
	}
	return keepTransport
}

func (t *transportTrial) finishTrial(tcpRate float64, now time.Time) trialDecision {
	isTCPFaster := tcpRate > minTrialGain*t.udpRate
	if t.udpRate = 0; isTCPFaster {
		return keepTransport
	}
	t.nextTrialTime = now.Add(trialInterval)
	return switchToUDP
}
