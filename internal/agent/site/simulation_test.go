package site_test

import (
	"flag"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/agent/site"
)

var (
	scheduleCount = flag.Uint64("schedules", 300, "number of simulated fault schedules")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first simulated fault schedule")
	hasTrace      = flag.Bool("trace-schedules", false, "print the events of each simulated fault schedule")
)

func runSchedules(t *testing.T, runSchedule func(seed uint64) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		group.Go(func() error {
			assert.NoError(t, runSchedule(seed), "seed %d", seed)
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestSimulatedFaultsCostOneWindowEachAndNeverStall(t *testing.T) {
	t.Parallel()
	runSchedules(t, func(seed uint64) error { return newRandomSimulation(seed, site.DefaultHolderTimeout).runSchedule() })
}

// A change of the simulator gives these seeds other schedules, which must pass too.
func TestSimulatedSchedulesThatHaveFailed(t *testing.T) {
	t.Parallel()
	for seed, description := range map[uint64]string{
		12227510:  "a holderless gap, an unrecorded plan and an inline plan are all repeated",
		12259249:  "the leader's followers confirm its lease late",
		13251380:  "a paused leader gets a new epoch",
		16226636:  "a robot that is no holder returns with the recorded plan",
		91015026:  "a small update finishes between the plan requests of a new leader",
		92013838:  "a download is queued behind one that waits for its own discarded plan",
		94004102:  "the robot with the withheld segments becomes a holder, and leaves again",
		97026996:  "an update shares an unsent file with one that waits for absent holders",
		99096149:  "a slow radio extends the firewall of an idle leader into a download",
		99041352:  "a limited plan has unsent files while its holder is absent",
		101004783: "a peer has scattered segments of a bundle that the leader has not described",
		22003522:  "only an absent robot stores a recorded plan with shared files",
		73020999:  "a gap and an unrecorded plan are both repeated",
		425678:    "a slow leader yields just after a robot is cut off",
		655510:    "a successor has the start of a source that only an absent robot has finished",
		666472:    "the robot that has finished a source is cut off",
		660719:    "a successor lacks the end of a finished source, and a window of another plan",
		649226:    "the provisional plan of an absent robot's image is also a source",
		1523683:   "a leader with a full disk requests a small plan twice",
		107127:    "two plans schedule an identical bundle",
		75799:     "a successor lacks a gap of one download, and its own lag in another",
		81176:     "the credits of a cancelled download fail on a full disk",
		5004197:   "a successor lacks a gap of one download, and a returning holder its lag in the next",
		2052939:   "a finished download loses its record",
		2053028:   "a leader with a firewall loses the lease",
		2053850:   "the only holder of a finished download starts another",
		2069098:   "a download with withheld segments is cancelled and resumed",
		2074410:   "a challenger is refused for a leader that has yielded",
		2080354:   "a probe arrives before the grant",
		2098229:   "only a peer stores the plan of a cancelled update",
		3005970:   "a leader yields to a peer after many failed requests",
		4005573:   "the smaller side of a split LAN gets the lease that the larger one has yielded",
	} {
		assert.NoError(t, newRandomSimulation(seed, site.DefaultHolderTimeout).runSchedule(), description)
	}
}

// This is the schedule of seed 73020999, by its events, so that no change of the random draws alters it.
func TestSimulatedGapAndUnrecordedPlanTogetherCostOneWindow(t *testing.T) {
	t.Parallel()
	for seed := uint64(73020999); seed < 73020999+20; seed++ {
		s := newSimulation(seed, 5, site.DefaultHolderTimeout)
		s.registry.hasLargeBuffers, s.releaseTimes[firstImage], s.releaseTimes[otherImage] = true, 0, 8*time.Second
		survivor := s.robots[1]
		advanceUntilSent := func(files fileSet, segmentCount int) {
			for s.crossed.intersect(newContent(files)).countSegments() < segmentCount {
				s.advanceTime()
			}
		}

		// The survivor misses the end of one download, and the fault follows the first credits of a build that replaces another.
		advanceUntilSent(images[otherImage].files, 80)
		s.releaseTimes[secondImage] = s.now
		for s.robots[0].stored.intersect(newContent(images[otherImage].files)).countSegments() < 80 {
			s.advanceTime()
		}
		survivor.syncTime = forever()
		advanceUntilSent(images[secondImage].files&^images[firstImage].files&^images[otherImage].files, 1)
		survivor.stored = survivor.stored.subtract(newContent(images[otherImage].files).subtract(survivor.synced))
		survivor.syncTime = 0
		s.injectFault(powerLoss, slices.Concat(s.robots[:1], s.robots[2:]), forever)
		s.robots[4].faultEndTime = s.now + 18*time.Second

		s.advanceUntilReady(t, survivor, s.robots[4])
		require.LessOrEqual(t, s.repeatedCount, maxRepeatedSegments, "seed %d", seed)
	}
}

func TestSimulationDetectsRepeatedBytes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		if err := newRandomSimulation(seed, time.Nanosecond).runSchedule(); err != nil && strings.Contains(err.Error(), "twice") {
			return
		}
	}
	t.Fatal("expected a schedule that violates single transfer without a holder timeout")
}

func TestSimulationDoesNotCountAConnectionDroppedBeforeADownload(t *testing.T) {
	t.Parallel()
	s := newSimulation(0, 3, site.DefaultHolderTimeout)
	s.advanceBy(15 * time.Second)
	s.injectFault(slowRadio, s.robots[:1], forever)
	s.injectFault(droppedConnection, s.robots[:1], forever)
	s.advanceBy(30 * time.Second)

	s.releaseTimes[firstImage] = s.now
	s.advanceBy(20 * time.Second)
	require.NotZero(t, s.crossed.countSegments())
	require.Zero(t, s.interruptionCount)
}

func TestSimulationDetectsStall(t *testing.T) {
	t.Parallel()
	s := startDownload(0, 3)
	s.maxControlDelay = 0
	s.registry.record.SessionCount++ // The registry ignores the leader's messages from now on.
	s.injectFault(powerLoss, s.robots[1:2], forever)
	for s.violation == nil {
		s.advanceTime()
		s.checkPromises()
	}
	require.ErrorContains(t, s.violation, "idle")
}

func forever() time.Duration { return 100 * time.Hour }

// startDownload returns a site whose first robot leads, and has downloaded a part of secondImage that depends on seed.
func startDownload(seed uint64, robotCount int) *simulation {
	s := newSimulation(seed, robotCount, site.DefaultHolderTimeout)
	s.advanceBy(15 * time.Second)
	s.releaseTimes[firstImage], s.releaseTimes[secondImage] = s.now, s.now
	s.advanceBy(6*time.Second + s.drawDuration(10*time.Second))
	return s
}

// advanceUntilReady returns how long robots need for their images.
func (s *simulation) advanceUntilReady(t *testing.T, robots ...*robot) time.Duration {
	t.Helper()
	startTime := s.now
	s.longestIdleTime = 0
	for slices.ContainsFunc(robots, func(r *robot) bool { return len(s.listOutdatedImages(r)) > 0 }) {
		s.advanceTime()
		s.measureIdleTime()
		require.Less(t, s.now-startTime, time.Hour)
	}
	return s.now - startTime
}

func TestSimulatedFailureOfLeaderOrHoldersIdlesTheLinkBriefly(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		kind                             faultKind
		robotCount, firstIndex, endIndex int
	}{
		"leader is paused":                {pause, 5, 0, 1},
		"leader loses power":              {powerLoss, 2, 0, 1},
		"leader loses the LAN":            {split, 5, 0, 1},
		"leader has a firewall":           {inboundFirewall, 5, 0, 1},
		"leader and a holder are cut off": {split, 5, 0, 2},
		"leader and holders lose power":   {powerLoss, 6, 0, 4},
		"a holder loses power":            {powerLoss, 5, 1, 2},
		"all followers lose power":        {powerLoss, 5, 1, 5},
	} {
		for seed := range uint64(20) {
			s := startDownload(seed, test.robotCount)
			s.injectFault(test.kind, s.robots[test.firstIndex:test.endIndex], forever)
			duration := s.advanceUntilReady(t, slices.Concat(s.robots[:test.firstIndex], s.robots[test.endIndex:])...)
			require.Less(t, duration, time.Minute, "%s, seed %d", name, seed)
			require.LessOrEqual(t, s.longestIdleTime, maxIdleDuration, "%s, seed %d", name, seed)
			require.LessOrEqual(t, s.repeatedCount, windowSegments, "%s, seed %d", name, seed)
		}
	}
}

func TestSimulatedLeaderThatLosesTheLANAndThenDiesCostsOneWindow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := startDownload(seed, 5)
		s.injectFault(split, s.robots[:1], forever)
		s.advanceBy(s.drawDuration(15 * time.Second))
		s.injectFault(powerLoss, s.robots[:1], forever)
		require.Less(t, s.advanceUntilReady(t, s.robots[1:]...), time.Minute, "seed %d", seed)
		require.LessOrEqual(t, s.repeatedCount, windowSegments, "seed %d", seed)
	}
}

func TestSimulatedSuccessorWithoutHolderDownloadsOnlyUnsentSegments(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := startDownload(seed, 2)
		first, second := s.robots[0], s.robots[1]
		s.injectFault(powerLoss, []*robot{second}, func() time.Duration { return 15 * time.Second })
		s.advanceBy(12 * time.Second)
		s.injectFault(powerLoss, []*robot{first}, func() time.Duration { return 2 * time.Minute })
		s.advanceBy(time.Minute)
		require.Equal(t, newContent(images[secondImage].files), s.crossed, "seed %d", seed)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
		require.Contains(t, second.published.StallReason, "hold files of this update: "+first.name)

		require.Less(t, s.advanceUntilReady(t, first, second), 75*time.Second, "seed %d", seed)
		require.LessOrEqual(t, s.repeatedCount, windowSegments, "seed %d", seed)
	}
}

func TestSimulatedHolderThatHasDeletedItsCopyWaitsForTheOthers(t *testing.T) {
	t.Parallel()
	for name, ready := range map[string][]int{"equal plan": {initialImage}, "other plan": {otherImage, initialImage}} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				s := startDownload(seed, 2)
				s.advanceBy(5 * time.Second)
				s.injectFault(crash, s.robots, func() time.Duration { return time.Minute })
				files := newContent(images[ready[0]].files)
				s.robots[0].disk, s.robots[0].faultEndTime = disk{ready: ready, stored: files, synced: files}, s.now
				s.advanceUntilReady(t, s.robots...)
				require.LessOrEqual(t, s.repeatedCount, windowSegments, "seed %d", seed)
			}
		})
	}
}

func TestSimulatedLeaderKeepsTheLeaseThroughAnOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := startDownload(seed, 2+int(seed%6))
		duration := s.drawDuration(2 * time.Minute)
		s.injectFault(uplinkFailure, s.robots, func() time.Duration { return duration })
		s.advanceUntilReady(t, s.robots...)
		require.EqualValues(t, 1, s.registry.record.Epoch, "seed %d", seed)
	}
}

func TestSimulatedLeaderWithoutUplinkYieldsToAPeerWithOne(t *testing.T) {
	t.Parallel()
	s := startDownload(0, 4)
	s.injectFault(uplinkFailure, s.robots[:3], forever)
	require.Less(t, s.advanceUntilReady(t, s.robots...), 80*time.Second)
	require.Equal(t, s.robots[3], s.findLeader())
	require.EqualValues(t, 2, s.registry.record.Epoch)
}

func TestSimulatedHolderTimeoutAccumulatesOverShortUptimes(t *testing.T) {
	t.Parallel()
	s := newSimulation(0, 2, site.DefaultHolderTimeout)
	s.advanceBy(10 * time.Second)
	first, second := s.robots[0], s.robots[1]
	s.injectFault(powerLoss, []*robot{second}, func() time.Duration { return time.Minute })
	s.releaseTimes[firstImage] = s.now
	s.advanceUntilReady(t, first)
	s.advanceBy(5 * time.Second)
	s.injectFault(powerLoss, []*robot{first}, forever)

	for startTime := s.now; len(s.listOutdatedImages(second)) > 0; s.advanceBy(40 * time.Second) {
		require.Less(t, s.now-startTime, 2*site.DefaultHolderTimeout)
		require.True(t, s.now-startTime >= site.DefaultHolderTimeout || s.repeatedCount == 0)
		s.injectFault(powerLoss, []*robot{second}, func() time.Duration { return 0 })
	}
}

// A busy leader can miss a probe, so the side of a split LAN that has no bytes may get the lease.
func TestSimulatedHolderRegainsLeaseFromAGroupOfEqualSize(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := startDownload(seed, 2)
		holder := s.robots[0]
		s.injectFault(split, []*robot{holder}, forever)
		s.advanceUntilReady(t, holder)
		s.advanceBy(5 * time.Second)

		holder.missesProbe = true
		s.advanceBy(2 * refusalBackoff)
		require.Equal(t, holder, s.findLeader(), "seed %d", seed)
		require.EqualValues(t, 3, s.registry.record.Epoch, "seed %d", seed)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
	}
}

func TestSimulatedSplitSiteDownloadsOnceWhileBothSidesReachTheRegistry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := startDownload(seed, 5)
		larger, smaller := s.robots[:3+seed%2], s.robots[3+seed%2:]
		s.injectFault(split, smaller, func() time.Duration { return 3 * site.DefaultHolderTimeout })
		s.advanceUntilReady(t, larger...)
		s.advanceBy(2 * site.DefaultHolderTimeout)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
		require.Contains(t, smaller[0].published.StallReason, "is unreachable over the LAN")
		s.advanceUntilReady(t, s.robots...)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
	}
}

func TestSimulatedHolderTimeoutStartsWhenTheHolderLeavesTheRegistry(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := startDownload(seed, 3)
		holder, others := s.robots[:1], s.robots[1:]
		s.injectFault(powerLoss, others, func() time.Duration { return time.Duration(16+seed*15) * time.Second })
		s.injectFault(split, holder, forever)
		s.advanceBy(3 * site.DefaultHolderTimeout)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
		require.Contains(t, others[0].published.StallReason, "the LAN is split")

		s.injectFault(powerLoss, holder, forever)
		require.Less(t, s.advanceUntilReady(t, others...), site.DefaultHolderTimeout+time.Minute)
	}
}

func TestSimulatedSlowLeaderYieldsWithoutRepeatingBytes(t *testing.T) {
	t.Parallel()
	s := startDownload(0, 3)
	s.injectFault(slowRadio, s.robots[:1], forever)
	require.Less(t, s.advanceUntilReady(t, s.robots...), 100*time.Second)
	require.Zero(t, s.repeatedCount)

	s = startDownload(0, 5)
	s.injectFault(slowRadio, s.robots, forever)
	s.advanceUntilReady(t, s.robots...)
	require.EqualValues(t, 3, s.registry.record.Epoch, "a slow uplink replaces two leaders")

	s = startDownload(0, 3)
	s.measuredRoundTrip = 8 * time.Second
	s.injectFault(slowRadio, s.robots, forever)
	s.advanceUntilReady(t, s.robots...)
	require.EqualValues(t, 1, s.registry.record.Epoch, "a congested uplink replaces no leader")

	s = startDownload(0, 3)
	s.isNodeLimiting = true
	s.injectFault(slowRadio, s.robots, forever)
	s.advanceUntilReady(t, s.robots...)
	require.EqualValues(t, 1, s.registry.record.Epoch, "an overloaded node replaces no leader")
}

func TestSimulatedLeaderThatLeavesThrottledUDPKeepsTheLease(t *testing.T) {
	t.Parallel()
	s := startDownload(0, 3)
	s.pathBytes = site.WindowSize
	s.injectFault(slowRadio, s.robots[:1], func() time.Duration { return 25 * time.Second })
	s.advanceBy(25 * time.Second)
	require.EqualValues(t, 1, s.registry.record.Epoch)

	s.pathBytes = 0
	s.advanceUntilReady(t, s.robots...)
	require.EqualValues(t, 1, s.registry.record.Epoch)
}

func TestSimulatedLeaderYieldsIfItsLANLinkLimitsTheWindow(t *testing.T) {
	t.Parallel()
	s := startDownload(0, 4)
	s.isNodeLimiting = true // The node lacks credits.
	slowLeader := s.findLeader()
	slowLeader.lanSegmentInterval, slowLeader.faultEndTime = time.Second, forever()
	require.Less(t, s.advanceUntilReady(t, s.robots[1:]...), 100*time.Second)
	require.NotSame(t, slowLeader, s.findLeader())
	require.Zero(t, s.repeatedCount)
}

func TestSimulatedSmallUpdateOvertakesALargeOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := startDownload(seed, 3)
		s.releaseTimes[smallImage] = s.now
		for startTime := s.now; slices.ContainsFunc(s.robots, func(r *robot) bool { return !slices.Contains(r.ready, smallImage) }); s.advanceTime() {
			require.Less(t, s.now-startTime, 3*time.Second, "seed %d", seed)
		}
		s.advanceUntilReady(t, s.robots...)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
	}
}

func TestSimulatedUpdateRaisesThePriorityOfSharedFiles(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := startDownload(seed, 3)
		s.releaseTimes[otherImage] = s.now
		for slices.ContainsFunc(s.robots, func(r *robot) bool { return !slices.Contains(r.ready, otherImage) }) {
			s.advanceTime()
			require.NotContains(t, s.robots[0].ready, secondImage, "seed %d", seed)
		}
		s.advanceUntilReady(t, s.robots...)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
	}
}

func TestSimulatedSupersededBuildCostsOnlyItsSharedFiles(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSimulation(seed, 3, site.DefaultHolderTimeout)
		s.advanceBy(15 * time.Second)
		s.releaseTimes[firstImage], s.releaseTimes[secondImage] = s.now, s.now+3*time.Second+s.drawDuration(3*time.Second)
		s.advanceBy(7 * time.Second)
		s.advanceUntilReady(t, s.robots...)
		require.Equal(t, newContent(images[secondImage].files), s.crossed, "seed %d", seed)
		require.Zero(t, s.repeatedCount, "seed %d", seed)
	}
}
