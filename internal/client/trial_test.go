package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type trialConditions struct {
	// The rates are in bytes per second. For the first slowDuration, both are slowRate.
	udpRate, tcpRate, slowRate float64
	slowDuration               time.Duration
	isPoliced, isNodeLimited   bool
	remainingBytes             int64
}

// simulateTrial returns the decisions of 10 minutes of a download that starts on UDP, and its time on UDP.
func simulateTrial(conditions trialConditions) (decisions []trialDecision, udpTime time.Duration) {
	var trial transportTrial
	startTime := time.Now()
	sample := trialSample{remainingBytes: conditions.remainingBytes, isUDP: true}
	for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += silencePollInterval {
		rate := map[bool]float64{true: conditions.udpRate, false: conditions.tcpRate}[sample.isUDP]
		if elapsed < conditions.slowDuration {
			rate = conditions.slowRate
		}
		sample.time, sample.byteCount, sample.nodeLimitedBytes = startTime.Add(elapsed), int(rate*silencePollInterval.Seconds()), 0
		if sample.isPoliced = sample.isUDP && conditions.isPoliced; sample.isUDP {
			udpTime += silencePollInterval
		}
		if sample.isUDP && conditions.isNodeLimited && elapsed < conditions.slowDuration {
			sample.nodeLimitedBytes = sample.byteCount
		}
		if decision := trial.addSample(sample); decision != keepTransport {
			decisions, sample.isUDP = append(decisions, decision), decision == switchToUDP
		}
	}
	return decisions, udpTime
}

func TestTrialKeepsTCPOnlyIfUDPIsThrottled(t *testing.T) {
	t.Parallel()
	rejected, confirmed := []trialDecision{switchToTCP, switchToUDP}, []trialDecision{switchToTCP, switchToUDP, switchToTCP}
	for name, test := range map[string]struct {
		conditions trialConditions
		expected   []trialDecision
	}{
		"throttled":              {trialConditions{udpRate: 32e3, tcpRate: 250e3, remainingBytes: 100e6}, confirmed},
		"throttled to 16 kbit/s": {trialConditions{udpRate: 2e3, tcpRate: 600e3, remainingBytes: 100e6}, confirmed},
		"slow link":              {trialConditions{udpRate: 32e3, tcpRate: 32e3, remainingBytes: 100e6}, rejected},
		"policed link":           {trialConditions{udpRate: 250e3, tcpRate: 240e3, isPoliced: true, remainingBytes: 100e6}, rejected},
		"short download":         {trialConditions{udpRate: 250e3, tcpRate: 600e3, isPoliced: true, remainingBytes: 10e6}, nil},
		"ordinary uplink":        {trialConditions{udpRate: 120e3, tcpRate: 600e3, remainingBytes: 100e6}, nil},
		"overloaded node": {
			trialConditions{udpRate: 600e3, tcpRate: 600e3, slowRate: 32e3, slowDuration: 5 * time.Minute, isNodeLimited: true, remainingBytes: 1e9}, nil,
		},
		"path that recovers during the trial": {
			trialConditions{udpRate: 600e3, tcpRate: 600e3, slowRate: 32e3, slowDuration: 20 * time.Second, remainingBytes: 1e9}, rejected,
		},
		"throttled after an overload": {
			trialConditions{udpRate: 32e3, tcpRate: 600e3, slowRate: 16e3, slowDuration: time.Minute, isNodeLimited: true, remainingBytes: 1e9}, confirmed,
		},
	} {
		actual, _ := simulateTrial(test.conditions)
		require.Equal(t, test.expected, actual, name)
	}
}

func TestThrottledUDPIsUsedForThreePeriods(t *testing.T) {
	t.Parallel()
	_, udpTime := simulateTrial(trialConditions{udpRate: 32e3, tcpRate: 250e3, remainingBytes: 100e6})
	require.InDelta(t, 3*trialPeriod, udpTime, float64(time.Second))
}
