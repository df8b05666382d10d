package site_test

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

var (
	scheduleCount = flag.Uint64("schedules", 300, "number of simulated fault schedules")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first simulated fault schedule")
)

func TestSimulatedFaultsCostOneWindowEach(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		assert.NoError(t, checkSchedule(seed, seed%2 == 1), "seed %d", seed)
	}
}

// Each of these seeds has exposed a defect.
func TestSimulatedRegressions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{211, 2151, 9509, 106275, 154973, 157911, 186579, 204605, 346387, 403907, 415389, 538669, 1020274, 1027358, 1038809, 1083559, 5382411} {
		assert.NoError(t, checkSchedule(seed, false), "seed %d", seed)
		assert.NoError(t, checkSchedule(seed, true), "seed %d with delays", seed)
	}
}

func checkSchedule(seed uint64, hasDelays bool) error {
	s := newSimulation(seed, site.DefaultHolderTimeout)
	if hasDelays {
		s.enableDelays(seed)
	}
	if isComplete := s.runSchedule(); !isComplete || s.violatesSingleTransfer() {
		return errors.Join(s.violation, fmt.Errorf("isComplete is %t, and %d segments crossed the uplink with %d faults and %d attempts",
			isComplete, s.downloadedCount, s.faultCount, s.attemptCount))
	}
	return s.violation
}

func TestSimulationDetectsMissingHolderTimeout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		if s := newSimulation(seed, 0); s.runSchedule() && s.violatesSingleTransfer() {
			return
		}
	}
	t.Fatal("expected a schedule that violates single transfer")
}

func TestSimulatedTakeoverNeedsOneLeaseRequest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newSimulation(seed, site.DefaultHolderTimeout)
		if len(s.robots) == 1 {
			continue
		}
		s.advanceTo(20 * time.Second)
		holder, deadline := s.findHolder(), s.now+detectionLatency+leaseLatency+probeLatency+2*tickDuration
		holder.isPaused, holder.faultEndTime = true, time.Hour
		s.advanceTo(deadline)
		require.Equal(t, uint64(2), s.lease.Epoch, "seed %d", seed)
		for _, r := range s.robots {
			require.Zero(t, r.published.Lease.LastAttempt, "seed %d", seed)
		}
	}
}

// A busy leader can miss a probe, so the side of a split LAN that has no bytes may get the lease.
func TestSimulatedHolderRegainsLeaseAcrossSplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newSimulation(seed, site.DefaultHolderTimeout)
		s.advanceTo(10 * time.Second)
		holder := s.findHolder()
		holder.lanSide, holder.faultEndTime = 1, time.Hour
		s.advanceTo(30 * time.Second)
		holder.isPaused = true
		s.advanceTo(100 * time.Second)
		holder.isPaused = false
		s.advanceTo(100*time.Second + 2*site.DefaultHolderTimeout)
		require.Equal(t, segmentCount, holder.stored.countSegments(), "seed %d", seed)
		require.LessOrEqual(t, s.downloadedCount, segmentCount+windowSegments, "seed %d", seed)
	}
}
