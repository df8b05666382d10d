package site_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	tickDuration = 250 * time.Millisecond
	// detectionLatency is the time for which a peer's last state outlives its reachability. It is suspect meanwhile.
	detectionLatency, suspicionLatency = 1500 * time.Millisecond, 600 * time.Millisecond
	// faultPeriod is when faults start. Each lasts for up to maxFaultDuration.
	faultPeriod, maxFaultDuration = 100 * time.Second, time.Minute
)

// simulation drives the production site.Machine and lease.Record. It models what they leave to their callers: the
// LAN, the disks, the uplink, one registry node and the execution of actions.
type simulation struct {
	random        *rand.Rand
	now           time.Duration
	holderTimeout time.Duration
	// measuredRoundTrip and pathBytes are those of site.Input.
	measuredRoundTrip time.Duration
	pathBytes         int64
	// isNodeLimiting makes the registry state that it has limited the rate of every segment.
	isNodeLimiting bool
	robots         []*robot
	registry       registry
	events         []event
	// releaseTimes has the time from which each of the images is the version of its tag.
	releaseTimes [len(images)]time.Duration
	// hasDelays adds hung disks, slow peers, stale states, slow lease writes and segments that arrive out of order.
	hasDelays       bool
	maxControlDelay time.Duration
	// maxPlanningDelay limits the time that the registry needs for a plan.
	maxPlanningDelay time.Duration
	// From pullTime, the first robot requests the latest version of a tag even while it installs an earlier one.
	pullTime      time.Duration
	faultCount    int
	lastFaultKind faultKind
	checker
}

type event struct {
	time time.Duration
	run  func()
}

type faultKind int

const (
	crash faultKind = iota
	pause
	uplinkFailure
	powerLoss
	fullDisk
	slowRadio
	droppedConnection
	splitWithMissedProbe
	split
	inboundFirewall
	nodeFailure
	faultKindCount
)

// faultState is what a fault changes on a robot until it ends.
type faultState struct {
	lanSide                                                    int
	isPaused, hasFailedUplink, isDiskFull, isSlow, hasFirewall bool
	// missesProbe makes a live leader lose the lease to the next challenger.
	missesProbe bool
	// lanSegmentInterval, unless zero, is the time that each segment to or from a peer takes.
	lanSegmentInterval time.Duration
}

// delayState has the times until which a robot does not sync, does not copy segments, and receives only heartbeats.
// These are not faults: they may cost no byte.
type delayState struct{ syncTime, copyTime, stateTime time.Duration }

func newSimulation(seed uint64, robotCount int, holderTimeout time.Duration) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), holderTimeout: holderTimeout, registry: newRegistry(), pullTime: forever()}
	s.sentPlans = map[plan]bool{}
	s.registry.hasLargeBuffers = s.random.IntN(2) == 0
	for index := range robotCount {
		s.robots = append(s.robots, &robot{name: fmt.Sprint("robot-", index), disk: disk{ready: []int{initialImage}}})
	}
	for index := range images {
		s.releaseTimes[index] = time.Hour
	}
	return s
}

// newRandomSimulation returns a site of up to 7 robots, at which all images are released within 80 s.
func newRandomSimulation(seed uint64, holderTimeout time.Duration) *simulation {
	s := newSimulation(seed, 1+int(seed/2%7), holderTimeout)
	s.releaseTimes[firstImage] = 0
	for index := firstImage + 1; index < len(images); index++ {
		s.releaseTimes[index] = s.drawDuration(80 * time.Second)
	}
	if s.hasDelays = seed%2 == 1; s.hasDelays {
		s.maxControlDelay = 500 * time.Millisecond << s.random.IntN(5)
	}
	if hasOverlap := s.random.IntN(3) == 0; hasOverlap {
		s.releaseTimes[secondImage], s.releaseTimes[otherImage] = s.drawDuration(10*time.Second), s.drawDuration(20*time.Second)
		s.pullTime, s.maxPlanningDelay = s.drawDuration(30*time.Second), 2*time.Second
	}
	return s
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.events = append(s.events, event{s.now + delay, run})
}

// runSchedule injects random faults, and returns the first violation of a promise.
func (s *simulation) runSchedule() error {
	for s.violation == nil && (s.now < faultPeriod || !s.isConverged()) {
		if s.now < faultPeriod && s.random.IntN(100) == 0 {
			s.injectRandomFault()
		}
		if s.now < faultPeriod && s.hasDelays && s.random.IntN(20) == 0 {
			s.injectDelay()
		}
		s.advanceTime()
		s.checkPromises()
	}
	return s.violation
}

func (s *simulation) isConverged() bool {
	return !slices.ContainsFunc(s.robots, func(r *robot) bool { return r.process == nil || len(s.listOutdatedImages(r)) > 0 })
}

func (s *simulation) advanceBy(duration time.Duration) {
	for endTime := s.now + duration; s.now < endTime; {
		s.advanceTime()
	}
}

func (s *simulation) advanceTime() {
	s.runDueEvents()
	s.transmitSegments()
	for _, index := range s.random.Perm(len(s.robots)) {
		s.stepRobot(s.robots[index])
	}
}

// runDueEvents starts the next tick.
func (s *simulation) runDueEvents() {
	s.now += tickDuration
	due := s.events
	s.events = nil
	for _, next := range due {
		if next.time <= s.now {
			next.run()
		} else {
			s.events = append(s.events, next)
		}
	}
}

// injectRandomFault applies one kind of fault to the leader, to a random subset of the robots, or to both.
func (s *simulation) injectRandomFault() {
	kind, share, includesLeader := faultKind(s.random.IntN(int(faultKindCount))), s.random.Float64()*1.5-0.4, s.random.IntN(4) > 0
	if kind == inboundFirewall {
		share = 0
	}
	affected := slices.DeleteFunc(slices.Clone(s.robots), func(r *robot) bool {
		return s.random.Float64() >= share && (!includesLeader || r.name != s.registry.record.Leader)
	})
	s.injectFault(kind, affected, func() time.Duration { return s.drawDuration(maxFaultDuration) })
}

func (s *simulation) injectFault(kind faultKind, affected []*robot, drawDuration func() time.Duration) {
	s.faultCount, s.lastFaultKind = s.faultCount+1, kind
	s.recordDisturbance()
	s.tracef("fault %d of %d robots", kind, len(affected))
	if kind == nodeFailure {
		s.countInterruption(s.now)
		s.restartNode()
		return
	}

	endTime := s.now
	for _, r := range affected {
		if kind != droppedConnection {
			r.faultEndTime = s.now + drawDuration()
			endTime = max(endTime, r.faultEndTime)
		}
		switch kind {
		case crash:
			r.process = nil
		case pause:
			r.isPaused = true
		case uplinkFailure:
			r.hasFailedUplink = true
			s.breakConnection(r)
		case powerLoss:
			r.process, r.stored = nil, r.synced
		case fullDisk:
			r.isDiskFull = true
		case slowRadio:
			r.isSlow = true
		case droppedConnection:
			s.breakConnection(r)
		case inboundFirewall:
			r.hasFirewall = true
		default:
			r.lanSide, r.missesProbe = s.faultCount, kind == splitWithMissedProbe && r.name == s.registry.record.Leader
		}
	}
	switch {
	case len(affected) == 0 || kind == slowRadio:
	case kind == droppedConnection: // It has no duration that a slowRadio could extend.
		s.countInterruption(endTime)
	default:
		s.countInterruption(endTime, affected...)
	}
}

func (s *simulation) injectDelay() {
	r, endTime := s.robots[s.random.IntN(len(s.robots))], s.now+s.drawDuration(2*time.Second<<s.random.IntN(5))
	*[]*time.Duration{&r.syncTime, &r.copyTime, &r.stateTime}[s.random.IntN(3)] = endTime
}

func (s *simulation) findLeader() *robot {
	for _, r := range s.robots {
		if r.name == s.registry.record.Leader {
			return r
		}
	}
	return nil
}

func (s *simulation) tracef(format string, arguments ...any) {
	if *hasTrace {
		fmt.Printf("%6.2f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// windowSegments is the documented value of site.WindowSize, so that a larger window fails the tests.
const windowSegments = 960 << 10 / segmentSize
