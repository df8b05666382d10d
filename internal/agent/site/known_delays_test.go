package site_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// measureTakeover returns the time until a successor of the first leader has requested a segment.
func (s *simulation) measureTakeover(t *testing.T) time.Duration {
	t.Helper()
	startTime := s.now
	for _, isReached := range []func() bool{
		func() bool { return s.registry.record.Epoch > 1 && len(s.registry.queue) == 0 },
		func() bool { return len(s.registry.queue) > 0 },
	} {
		for !isReached() {
			s.advanceTime()
			require.Less(t, s.now-startTime, time.Minute)
		}
	}
	return s.now - startTime
}

func TestKnownIssueLostPacketsDelayATakeover(t *testing.T) {
	t.Parallel()
	// A new connection with a round trip of 800 ms retransmits after three round trips, and then after six.
	const retransmissionDelay = 9 * 800 * time.Millisecond
	s := startDownload(0, 2)
	s.injectFault(pause, s.robots[:1], forever)
	s.injectFault(uplinkFailure, s.robots[1:], func() time.Duration { return detectionLatency + retransmissionDelay })
	duration := s.measureTakeover(t)
	testenv.ExpectFailure(t, duration <= maxIdleDuration, "the takeover took", duration)
}

func TestKnownIssueStarvedPeerIsLateToReplaceADamagedLeader(t *testing.T) {
	t.Parallel()
	const maxPeerDelay, schedulingDelay = 15 * time.Second, 2500 * time.Millisecond
	s := startDownload(0, 2)
	s.injectFault(fullDisk, s.robots[:1], forever)
	for delay := time.Duration(0); delay < maxPeerDelay; delay += schedulingDelay + tickDuration {
		s.schedule(delay, func() { s.injectFault(pause, s.robots[1:], func() time.Duration { return schedulingDelay }) })
	}
	duration := s.measureTakeover(t)
	testenv.ExpectFailure(t, duration <= maxPeerDelay, "the takeover took", duration)
}

func TestKnownIssueLeaderWithAFullDiskRepeatsAWindow(t *testing.T) {
	t.Parallel()
	s := startDownload(0, 2)
	s.injectFault(fullDisk, s.robots[:1], forever)
	s.advanceUntilReady(t, s.robots[1])
	require.LessOrEqual(t, s.repeatedCount, maxRepeatedSegments)
	testenv.ExpectFailure(t, s.repeatedCount == 0, s.repeatedCount, "segments crossed the uplink twice")
}
