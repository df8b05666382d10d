package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// maxBehindCount limits protocol.RolloutStatus.Behind.
const maxBehindCount = 20

type tagLookup func(protocol.Reference) (event protocol.TagEvent, found bool)

// memoizeTags gives concurrent callers the same event of a tag that moves. A tag that cannot be read cancels ctx with the error.
func (s *Service) memoizeTags(ctx context.Context, cancel context.CancelCauseFunc) tagLookup {
	var lookups sync.Map
	return func(tag protocol.Reference) (protocol.TagEvent, bool) {
		lookup, _ := lookups.LoadOrStore(tag, sync.OnceValues(func() (protocol.TagEvent, bool) {
			event, found, err := s.store.Tags.GetCachedTag(ctx, tag)
			if err != nil {
				cancel(err)
			}
			return event, found
		}))
		return lookup.(func() (protocol.TagEvent, bool))()
	}
}

// tagTally compares robots with the tags that they follow, and counts the results.
type tagTally struct {
	getTag       tagLookup
	counterFloor uint64
	tags         map[protocol.Reference]*protocol.TagStatus
	// unixTime is that of the status.
	unixTime int64
	// getLatestKeyID is metadata.RobotStore.GetLatestKeyID.
	getLatestKeyID func(protocol.KeyID) protocol.KeyID
}

func newTagTally(getTag tagLookup, counterFloor uint64) *tagTally {
	return &tagTally{getTag: getTag, counterFloor: counterFloor, tags: map[protocol.Reference]*protocol.TagStatus{}}
}

func (t *tagTally) getStatus(tag protocol.Reference) *protocol.TagStatus {
	if t.tags[tag] == nil {
		t.tags[tag] = &protocol.TagStatus{Tag: tag, IsMissing: true}
		if event, found := t.getTag(tag); found {
			t.tags[tag] = &protocol.TagStatus{Tag: tag, Event: event, Digest: event.Version, NewestDigest: event.GetNewestVersion()}
		}
	}
	return t.tags[tag]
}

func (t *tagTally) addCounts(added protocol.TagStatus) {
	sum := t.tags[added.Tag]
	if sum == nil {
		t.tags[added.Tag] = &added
		return
	}
	sum.FollowerCount += added.FollowerCount
	sum.UpToDateCount += added.UpToDateCount
	sum.InactiveCount += added.InactiveCount
	sum.WithdrawnCount += added.WithdrawnCount
	sum.FailedFollowerCount += added.FailedFollowerCount
	sum.RobotCount += added.RobotCount
	sum.ReadyCount += added.ReadyCount
	sum.ActiveCount += added.ActiveCount
	sum.FailedCount += added.FailedCount
	if sum.UplinkBytes != nil && added.UplinkBytes != nil {
		*sum.UplinkBytes += *added.UplinkBytes
	}
}

func (t *tagTally) listTags() (tags []protocol.TagStatus) {
	for _, tag := range t.tags {
		tags = append(tags, *tag)
	}
	slices.SortFunc(tags, func(left, right protocol.TagStatus) int {
		return cmp.Or(right.FollowerCount-left.FollowerCount, cmp.Compare(left.Tag.String(), right.Tag.String()))
	})
	return tags
}

// assessRobot sets the Tags and BehindReason of robot, and counts it.
func (t *tagTally) assessRobot(robot *protocol.RobotStatus, member member, followed []protocol.Reference) {
	robot.Tags = slices.Grow(robot.Tags, min(len(followed), protocol.MaxRobotImageCount))
	for _, reference := range followed {
		if _, isRepeated := robot.FindTag(reference); isRepeated {
			continue
		}
		tag := t.getStatus(reference)
		progress := t.assessProgress(robot, member.record, tag)
		if patterns := member.enrollment.Repositories; progress.State == protocol.StateBehind && !patterns.Allows(reference.Repository) {
			progress.Reason = "the robot's site allows only the repositories " + patterns.String()
		}
		progress.WithheldFailure = t.describeWithheldFailure(robot.Site, member, tag.Event.Rollout)
		robot.Tags, robot.BehindReason = append(robot.Tags, progress), cmp.Or(robot.BehindReason, progress.Reason)
		countProgress(tag, progress)
	}
}

func (t *tagTally) assessProgress(robot *protocol.RobotStatus, record robotRecord, tag *protocol.TagStatus) protocol.TagProgress {
	target := tag.Event.GetSiteRecord(robot.Site)
	progress := protocol.TagProgress{Tag: tag.Tag, TargetDigest: target.Version, IsCounted: !tag.IsMissing && target.Version == tag.NewestDigest, State: protocol.StateBehind}
	var image protocol.ImageStatus
	if index, found := robot.FindImage(tag.Tag); found {
		image, progress.ReadyTime = robot.Images[index], robot.ReadyTimes[index]
		progress.ReadyDigest, progress.ActiveDigest = image.Digest, cmp.Or(image.ActiveDigest, image.Digest)
		progress.IsActiveWithdrawn = tag.Event.IsWithdrawn(robot.Site, progress.ActiveDigest)
	}

	// A report from before a rollback or restore may name the target although the robot has since left it.
	minSequence := tag.Event.GetSiteSequences(robot.Site).Change
	if progress.IsCounted {
		minSequence = max(minSequence, tag.Event.ReleaseSequence)
	}
	if image.HealthFailure != "" { // The robot tries the version again at RetrySequence.
		minSequence = max(minSequence, target.RetrySequence)
	}
	if target.Sequence >= t.counterFloor { // A robot's record can raise the floor without a new sequence for every tag.
		minSequence = max(minSequence, t.counterFloor)
	}
	switch {
	case tag.IsMissing:
		progress.Reason = fmt.Sprintf("tag %s does not exist", tag.Tag)
	case record.Agent.IsDuplicate:
		progress.Reason = record.Agent.DescribeDuplicate()
	case image.Digest != target.Version || image.Sequence < minSequence:
		progress.Reason = explainDelay(robot, record, target.Sequence, t.isUnanswered(robot, tag.Event))
	case image.HealthFailure != "":
		progress.State, progress.Reason = protocol.StateFailed, image.HealthFailure
	case image.IsHealthCheckPending:
		progress.Reason = cmp.Or(explainAbsence(robot, record), explainLock(image), image.WaitReason, "the health check has not finished") + formatActiveFailure(image)
	default:
		if progress.State = protocol.StateReady; !image.ActiveDigest.IsZero() {
			progress.InactiveReason = cmp.Or(explainLock(image), image.WaitReason, "the version awaits activation") + formatActiveFailure(image)
			if progress.IsActiveWithdrawn {
				progress.InactiveReason += "; the active version is withdrawn"
			}
		}
	}
	return progress
}

// isUnanswered reports whether the site of robot has sent nothing for reconnectTimeout after event.
func (t *tagTally) isUnanswered(robot *protocol.RobotStatus, event protocol.TagEvent) bool {
	return robot.ContactTime <= event.UnixTime && t.unixTime-event.UnixTime >= int64(reconnectTimeout.Seconds())
}

// explainDelay states why robot has not reported the version of sequence.
func explainDelay(robot *protocol.RobotStatus, record robotRecord, sequence uint64, isUnanswered bool) string {
	isHealthFailure := slices.ContainsFunc(robot.Images, func(image protocol.ImageStatus) bool { return image.HealthFailure == robot.StallReason })
	switch absence := explainAbsence(robot, record); {
	case absence != "":
		return absence
	case robot.Warning == protocol.UnsupportedAgentReason:
		return robot.Warning
	case robot.StallReason != "" && !isHealthFailure:
		return robot.StallReason
	case record.LeaseKey == refusedLeaseKey:
		return "the robot does not reach the site leader over the LAN"
	case isUnanswered:
		return "the site has not answered since the tag changed, so its uplink may be down"
	case robot.Download != nil:
		return fmt.Sprintf("the site has downloaded %d%%%s", robot.Download.Percent, robot.Download.FormatQueueSuffix())
	default:
		return fmt.Sprintf("the robot has not yet reported sequence %d", sequence)
	}
}

// explainAbsence returns "" for a robot that is in contact.
func explainAbsence(robot *protocol.RobotStatus, record robotRecord) string {
	switch {
	case !record.IsReported:
		return "the robot has not reported since it enrolled"
	case record.IsOutdated:
		return "the robot has not reported since the registry was restored"
	case record.State.IsOffline:
		return "offline: the site leader does not reach the robot"
	case robot.IsOffline:
		return "offline: no connection to the registry"
	default:
		return ""
	}
}

func explainLock(image protocol.ImageStatus) string {
	if image.IsUpdateLocked {
		return "an application holds the update lock"
	}
	return ""
}

// formatActiveFailure returns a suffix for the reason why image is not active.
func formatActiveFailure(image protocol.ImageStatus) string {
	if image.ActiveFailure == "" {
		return ""
	}
	return "; the active image has a failure: " + image.ActiveFailure
}

func countProgress(tag *protocol.TagStatus, progress protocol.TagProgress) {
	addIf := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	isReady := progress.State == protocol.StateReady
	tag.FollowerCount++
	addIf(&tag.UpToDateCount, isReady && !progress.IsActiveWithdrawn)
	addIf(&tag.InactiveCount, isReady && progress.InactiveReason != "")
	addIf(&tag.WithdrawnCount, progress.IsActiveWithdrawn)
	addIf(&tag.FailedFollowerCount, progress.State == protocol.StateFailed)
	addIf(&tag.RobotCount, progress.IsCounted)
	addIf(&tag.ReadyCount, progress.IsCounted && isReady)
	addIf(&tag.ActiveCount, progress.IsCounted && isReady && progress.InactiveReason == "")
	addIf(&tag.FailedCount, progress.IsCounted && progress.State == protocol.StateFailed)
}

func (s *Service) getRolloutStatus(ctx context.Context, reference protocol.Reference) (protocol.RolloutStatus, error) {
	event, err := s.store.Tags.GetTag(ctx, reference)
	if err != nil {
		return protocol.RolloutStatus{}, err
	}
	fleet, err := s.computeStatus(ctx, protocol.FleetQuery{}, func(robots []protocol.RobotStatus) []protocol.RobotStatus {
		return selectBehindRobots(robots, reference)
	})
	if err != nil {
		return protocol.RolloutStatus{}, err
	}

	status := protocol.RolloutStatus{Tag: event}
	for _, robot := range selectBehindRobots(fleet.Robots, reference) {
		progress, _ := robot.FindTag(reference)
		status.Behind = append(status.Behind, protocol.BehindRobot{
			Name: robot.Name, Site: robot.Site, Reason: cmp.Or(progress.WithheldFailure, progress.Reason, progress.InactiveReason),
			IsReady: progress.IsCounted && progress.State == protocol.StateReady,
		})
	}
	for _, tag := range fleet.Tags {
		if tag.Tag == reference && !tag.IsMissing {
			status.Tag, status.RolloutCounts = tag.Event, tag.RolloutCounts
		}
	}
	status.PauseFailure = s.getPauseFailure(status.Tag)
	return status, nil
}

// selectBehindRobots returns the robots of protocol.RolloutStatus.Behind.
func selectBehindRobots(robots []protocol.RobotStatus, tag protocol.Reference) []protocol.RobotStatus {
	var behind, inactive []protocol.RobotStatus
	for index := 0; index < len(robots) && len(behind) < maxBehindCount; index++ {
		switch progress, _ := robots[index].FindTag(tag); {
		case progress.WithheldFailure != "":
			behind = append(behind, robots[index])
		case !progress.IsCounted:
		case progress.Reason != "":
			behind = append(behind, robots[index])
		case progress.InactiveReason != "" && len(inactive) < maxBehindCount:
			inactive = append(inactive, robots[index])
		}
	}
	behind = append(behind, inactive...)
	return behind[:min(len(behind), maxBehindCount)]
}
