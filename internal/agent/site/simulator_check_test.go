package site_test

import (
	"fmt"
	"slices"
	"time"
)

const (
	// maxRepeatedSegments is the 1 MiB that a fault may cost: the window, and the first credits of a plan beside it.
	maxRepeatedSegments = 1 << 20 / segmentSize
	// maxSharedSegments is the 64 KiB that concurrent updates may have in common.
	maxSharedSegments = 64 << 10 / segmentSize
	// maxIdleDuration is how long a failure may idle the uplink. Each robot that cannot lead adds rankDelay, and a
	// side of a split LAN that was refused the lease asks again after refusalBackoff.
	maxIdleDuration, rankDelay, refusalBackoff = 10 * time.Second, 6 * time.Second, time.Minute
	// maxConvergenceTime allows for the faults, a refusal and the whole download.
	maxConvergenceTime = faultPeriod + maxFaultDuration + refusalBackoff + 90*time.Second
)

// checker observes the uplink and the disks. It reads no state of a machine.
type checker struct {
	// unsent is what the largest group needs, and has not crossed.
	crossed, unsent content
	crossedByImage  [len(images)]content
	sentPlans       map[plan]bool
	repeatedCount   int
	// interruptionCount counts the faults that may each cost maxRepeatedSegments.
	interruptionCount int
	// activityTime is when the uplink last carried a segment, or had a reason not to.
	activityTime    time.Duration
	longestIdleTime time.Duration
	splitEndTime    time.Duration
	hasNodeFailed   bool
	// countsOnlyAvoidableCopies limits the idle time during a leader's copy of bases to that for its takeoverBases.
	countsOnlyAvoidableCopies bool
	// hasRegrouped reports that a fault has ended since the latest takeover, or that the size of the groups had no
	// part in that takeover.
	hasRegrouped bool
	violation    error
}

func (s *simulation) countCrossing(receiver *robot, index int, segment content) {
	if s.crossed.intersect(segment) == segment && !s.isOnlyInAbsentImage(receiver, index, segment) {
		s.repeatedCount++
		s.tracef("a segment of image %d crosses again", index)
	}
	s.crossed, s.crossedByImage[index] = s.crossed.add(segment), s.crossedByImage[index].add(segment)
}

// isOnlyInAbsentImage reports whether segment has crossed only for other repositories than that of an image, and only
// robots that receiver does not reach store it. The promise of a single transfer excludes that case, unless the
// segment belongs to an unfinished download whose plan a reachable robot stores.
func (s *simulation) isOnlyInAbsentImage(receiver *robot, index int, segment content) bool {
	for other, crossed := range s.crossedByImage {
		if crossed.intersect(segment) == segment && (images[other].repository == images[index].repository || s.isKnownDownload(receiver, other)) {
			return false
		}
	}
	holders := slices.DeleteFunc(slices.Clone(s.robots), func(r *robot) bool { return r.stored.intersect(segment) != segment })
	return len(holders) > 0 && !slices.ContainsFunc(holders, receiver.canReach)
}

// isKnownDownload reports whether no robot has finished an image, and one that receiver reaches stores a plan for it.
func (s *simulation) isKnownDownload(receiver *robot, index int) bool {
	hasImage := func(r *robot) bool { return slices.Contains(r.ready, index) }
	hasPlan := func(r *robot) bool {
		return receiver.canReach(r) && slices.ContainsFunc(r.plans, func(stored plan) bool { return stored.image == index })
	}
	return !slices.ContainsFunc(s.robots, hasImage) && slices.ContainsFunc(s.robots, hasPlan)
}

// countInterruption gives a fault its allowance once a download is exposed to it: bytes are on the uplink, or some robot
// has not synced them. A fault lasts until endTime, and until the lease requests that it has caused are answered.
func (s *simulation) countInterruption(endTime time.Duration, affected ...*robot) {
	// A robot has one faultEndTime, so a slowRadio, which has no allowance of its own, can extend this fault.
	affected = slices.DeleteFunc(slices.Clone(affected), func(r *robot) bool { return s.now >= r.faultEndTime })
	isExtended := slices.ContainsFunc(affected, func(r *robot) bool { return r.isSlow })
	isBehind := func(r *robot) bool {
		return s.crossed.subtract(r.synced) != content{} && len(s.listOutdatedImages(r)) > 0
	}
	isRecovering := func(r *robot) bool {
		return r.process != nil && (r.isRequesting || r.session != nil && r.session.isBroken)
	}
	if len(s.registry.queue) > 0 || slices.ContainsFunc(s.robots, isBehind) {
		s.interruptionCount++
	} else if s.now < endTime || isExtended || slices.ContainsFunc(s.robots, isRecovering) {
		s.schedule(tickDuration, func() { s.countInterruption(endTime, affected...) })
	}
}

func (s *simulation) recordDisturbance() { s.activityTime = s.now }

func (s *simulation) checkPromises() {
	switch idleTime := s.measureIdleTime(); {
	case s.repeatedCount > s.interruptionCount*maxRepeatedSegments:
		s.violation = fmt.Errorf("at %s, %d segments have crossed the uplink twice after %d interruptions", s.now, s.repeatedCount, s.interruptionCount)
	case idleTime > s.computeIdleLimit():
		s.violation = fmt.Errorf("at %s, the uplink has been idle for %s although the site could download %x", s.now, idleTime, s.unsent)
	case s.now > maxConvergenceTime:
		s.violation = fmt.Errorf("at %s, a robot lacks an image", s.now)
	}
}

func (s *simulation) measureIdleTime() time.Duration {
	if !s.expectsProgress() {
		s.activityTime = s.now
	}
	s.longestIdleTime = max(s.longestIdleTime, s.now-s.activityTime)
	return s.now - s.activityTime
}

// computeIdleLimit is the promised delay for one crash, pause or power loss. Other faults, and those that interrupt a
// recovery, may need a second step.
func (s *simulation) computeIdleLimit() time.Duration {
	limit := 2*maxIdleDuration + 4*s.maxControlDelay
	if s.faultCount <= 1 && slices.Contains([]faultKind{crash, pause, powerLoss}, s.lastFaultKind) {
		limit -= maxIdleDuration - 4*s.maxPlanningDelay
	}
	isSplit := s.splitEndTime != 0 && s.now < s.splitEndTime+refusalBackoff+limit
	for _, r := range s.robots {
		if r.hasFailedUplink || r.isDiskFull {
			limit += rankDelay
		}
		isSplit = isSplit || r.lanSide != 0 || r.hasFirewall
	}
	if isSplit {
		limit += refusalBackoff
	}
	return limit
}

// expectsProgress reports whether the largest group needs segments that it may download.
func (s *simulation) expectsProgress() bool {
	group := s.findLargestGroup()
	if !slices.ContainsFunc(group, func(r *robot) bool { return !r.hasFailedUplink && !r.isDiskFull }) {
		return false
	}

	var held, needed content
	for _, r := range s.robots {
		if s.now < max(r.syncTime, r.copyTime, r.stateTime) {
			return false
		}
		if slices.Contains(group, r) {
			held = held.add(r.stored)
		}
	}

	for _, r := range group {
		for _, index := range r.pending {
			if !r.isDiskFull && !s.mayAwaitHolders(group, index) {
				needed = needed.add(newContent(images[index].files))
			}
		}
	}
	needed = needed.subtract(held)
	s.unsent = needed.subtract(s.crossed)
	return s.unsent != content{} || needed != content{} && len(group) == len(s.robots)
}

// mayAwaitHolders reports whether the group cannot know which segments of an image absent robots hold: a node has lost
// that knowledge, or some have crossed the uplink in the plan of another image, or in a plan with other bases.
func (s *simulation) mayAwaitHolders(group []*robot, index int) bool {
	var held content
	for _, r := range group {
		held = held.add(r.stored)
	}

	var planCount int
	for sentPlan := range s.sentPlans {
		isRelated := sentPlan.files&images[index].files != 0 || images[sentPlan.image].repository == images[index].repository
		isMissing := s.crossed.intersect(newContent(images[sentPlan.image].files)).subtract(held) != content{}
		isOtherPlan := sentPlan.image != index || sentPlan.files != images[index].files
		if isRelated && isMissing && isOtherPlan {
			planCount++
		}
	}
	return len(group) < len(s.robots) && (s.hasNodeFailed || planCount > 0)
}

// findLargestGroup returns the running robots that all reach each other, or nil if there is a tie.
func (s *simulation) findLargestGroup() (largest []*robot) {
	var isTied bool
	for _, r := range s.robots {
		if !r.isRunning() || slices.Contains(largest, r) {
			continue
		}
		group := slices.DeleteFunc(slices.Clone(s.robots), func(other *robot) bool { return !r.canReach(other) || !other.canReach(r) })
		if len(group) > len(largest) {
			largest, isTied = group, false
		} else if len(group) == len(largest) {
			isTied = true
		}
	}
	if isTied {
		return nil
	}
	return largest
}
