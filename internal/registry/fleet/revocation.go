package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// maxUnconfirmedDiskCount is the number of other keys with a robot's hardware ID, but none of its adapters, above which
// the ID is taken for that of a whole series of machines.
const maxUnconfirmedDiskCount = 4

// observedRobot is an enrollment with the period in which its key is known to have been in use.
type observedRobot struct {
	metadata.Robot
	isOnline bool
	// lastUseTime is the Unix time of the last contact or, without one, the CreationTime.
	lastUseTime int64
	// isUseUnknown reports that the cluster has lost the robot's latest contacts.
	isUseUnknown bool
}

// revokeRobot implements protocol.RevokeRobot.
func (s *Service) revokeRobot(ctx context.Context, request protocol.RobotRequest) ([]protocol.TokenInfo, error) {
	robot, err := s.store.Robots.FindRobot(ctx, request)
	if err != nil && !protocol.HasCode(err, protocol.CodeNotFound) { // The store may still revoke an unknown name.
		return nil, err
	}
	var earlierDisks []metadata.Robot
	for source, id := range robot.Machine.HardwareIDs {
		if id == 0 {
			continue
		}
		others := s.store.Robots.SelectRobots(func(other metadata.Robot) bool {
			return other.Machine.HardwareIDs[source] == id && !slices.Equal(other.PublicKey, robot.PublicKey)
		})
		observed, err := s.observeRobots(ctx, append(others, robot))
		if err != nil {
			return nil, err
		}
		earlierDisks = append(earlierDisks, selectEarlierDisks(observed[len(others)], observed[:len(others)])...)
	}
	return s.store.Robots.RevokeRobot(ctx, request, earlierDisks...)
}

// selectEarlierDisks returns those of others, which share a hardware ID with robot, that have not been used since its first
// enrollment. The holder of a stolen disk can change neither time, and so cannot make a disk in use one of them.
func selectEarlierDisks(robot observedRobot, others []observedRobot) (disks []metadata.Robot) {
	if spansSeveralMachines(robot, others) {
		return nil
	}
	for _, other := range others {
		if !other.mayHaveBeenUsedAfter(robot.CreationTime) {
			disks = append(disks, other.Robot)
		}
	}
	return disks
}

// spansSeveralMachines reports whether there is evidence that robot and others are not all disks of one machine, which runs
// one disk at a time.
func spansSeveralMachines(robot observedRobot, others []observedRobot) bool {
	unconfirmedCount, otherAdapters := 0, map[string]bool{}
	for _, other := range others {
		if other.isOnline {
			return true
		}
		if !other.Machine.SharesAdapter(robot.Machine) {
			if unconfirmedCount++; len(other.Machine.Adapters) > 0 {
				otherAdapters[fmt.Sprint(other.Machine.Adapters)] = true
			}
		}
	}
	if unconfirmedCount > maxUnconfirmedDiskCount || len(otherAdapters) > 1 {
		return true
	}
	for index, other := range others {
		if other.isOtherMachineThan(robot) || slices.ContainsFunc(others[:index], other.isOtherMachineThan) {
			return true
		}
	}
	return false
}

// isOtherMachineThan accepts overlapping periods of use if r and other share an adapter, because a machine's disks can alternate.
func (r observedRobot) isOtherMachineThan(other observedRobot) bool {
	mayHaveRunConcurrently := r.mayOverlap(other) && !r.Machine.SharesAdapter(other.Machine)
	return mayHaveRunConcurrently || r.Machine.HardwareIDs.Contradicts(other.Machine.HardwareIDs)
}

// mayOverlap reports whether each of r and other may have been in use after the other one's first enrollment.
func (r observedRobot) mayOverlap(other observedRobot) bool {
	return r.mayHaveBeenUsedAfter(other.CreationTime) && other.mayHaveBeenUsedAfter(r.CreationTime)
}

// mayHaveBeenUsedAfter takes 0 for an unknown unixTime.
func (r observedRobot) mayHaveBeenUsedAfter(unixTime int64) bool {
	return unixTime == 0 || r.isOnline || r.isUseUnknown || r.lastUseTime > unixTime
}

func (s *Service) observeRobots(ctx context.Context, robots []metadata.Robot) ([]observedRobot, error) {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err == nil {
		err = s.sites.mirror.Sync(ctx)
	}
	observed, now := make([]observedRobot, len(robots)), s.Now()
	for index, robot := range robots {
		record := s.sites.mirror.Get(robot.Site).Value.adjustToFloor(counterFloor).Robots[robot.Name]
		if !record.matchesRobot(robot) {
			record = robotRecord{}
		}
		activity, leaseKey := s.activity.sumActivity(robot.Site, now), cmp.Or(record.LeaseKey, robot.Site)
		session := activity.Sessions.getSession(leaseKey)
		session.CloseTime = 0 // Status waits for a reconnection, during which the machine may already run another disk.
		activity = siteActivity{Sessions: sessionList{{leaseKey, session}}}
		status := describeRobot(robot.Site, member{robot, record}, activity, now)
		observed[index] = observedRobot{
			Robot: robot, isOnline: robot.IsActive() && !status.IsOffline, lastUseTime: max(status.ContactTime, robot.CreationTime),
			isUseUnknown: robot.IsActive() && record.IsOutdated,
		}
	}
	return observed, err
}

// listRelatedRobots implements protocol.ListRelatedRobots.
func (s *Service) listRelatedRobots(ctx context.Context, request protocol.RobotRequest) ([]protocol.RelatedRobot, error) {
	robot, err := s.store.Robots.FindRobot(ctx, request)
	if err != nil {
		return nil, err
	}
	sharedFacts := map[string][]string{}
	others := s.store.Robots.SelectRobots(func(other metadata.Robot) bool {
		facts := robot.ListSharedFacts(other)
		if len(facts) == 0 || slices.Equal(other.PublicKey, robot.PublicKey) {
			return false
		}
		sharedFacts[string(other.PublicKey)] = facts
		return true
	})
	observed, err := s.observeRobots(ctx, slices.DeleteFunc(others, func(other metadata.Robot) bool { return other.IsRevoked }))

	related := []protocol.RelatedRobot{}
	for _, other := range observed {
		related = append(related, protocol.RelatedRobot{
			Site: other.Site, Name: other.Name, Key: other.KeyDigest(), SharedFacts: sharedFacts[string(other.PublicKey)], IsOnline: other.isOnline,
		})
	}
	slices.SortStableFunc(related, func(left, right protocol.RelatedRobot) int {
		return cmp.Or(cmp.Compare(rankRelatedRobot(right), rankRelatedRobot(left)), cmp.Compare(len(right.SharedFacts), len(left.SharedFacts)))
	})
	return related, err
}

// rankRelatedRobot is higher for a likelier disk of the same machine: an offline one, and one with more than a common name.
func rankRelatedRobot(robot protocol.RelatedRobot) (rank int) {
	if !robot.IsOnline {
		rank += 2
	}
	if !slices.Equal(robot.SharedFacts, []string{metadata.SharedNameFact}) {
		rank++
	}
	return rank
}
