package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// tagAssessor compares robots with the tags that they follow. It reads each tag once, so all of its callers see the same event
// of a tag that moves. It is safe for concurrent use.
type tagAssessor struct {
	readTag      func(protocol.Reference) (event protocol.TagEvent, found bool, err error)
	counterFloor uint64
	now          time.Time
	// readFailures is Service.listCandidateFailures.
	readFailures func(protocol.TagEvent) ([]rollout.Failure, error)

	mutex sync.RWMutex
	// tags has a result of sync.OnceValue for each tag, so that different tags load concurrently.
	tags map[protocol.Reference]func() *assessedTag
	// readErr has the errors of loadTag. Those tags seem to be missing.
	readErr error
}

// assessedTag is immutable.
type assessedTag struct {
	protocol.TagStatus
	// failures has those of the candidate, by the robots' latest keys.
	failures map[protocol.KeyID]rollout.Failure
}

func (s *Service) newAssessor(ctx context.Context, counterFloor uint64) *tagAssessor {
	readTag := func(tag protocol.Reference) (protocol.TagEvent, bool, error) {
		return s.store.Tags.GetCachedTag(ctx, tag)
	}
	readFailures := func(event protocol.TagEvent) ([]rollout.Failure, error) { return s.listCandidateFailures(ctx, event) }
	return &tagAssessor{readTag: readTag, readFailures: readFailures, counterFloor: counterFloor, now: s.Now()}
}

// getTag returns a status without counts, which the caller must not modify.
func (t *tagAssessor) getTag(tag protocol.Reference) *assessedTag {
	t.mutex.RLock()
	getStatus := t.tags[tag]
	t.mutex.RUnlock()
	if getStatus != nil {
		return getStatus()
	}

	return t.addTag(tag, sync.OnceValue(func() *assessedTag {
		loaded, err := t.loadTag(tag)
		if err != nil {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.readErr = cmp.Or(t.readErr, err)
		}
		return loaded
	}))()
}

// addTag returns the element of t.tags for tag, which is getStatus unless there was one.
func (t *tagAssessor) addTag(tag protocol.Reference, getStatus func() *assessedTag) func() *assessedTag {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tags == nil {
		t.tags = map[protocol.Reference]func() *assessedTag{}
	}
	if t.tags[tag] == nil {
		t.tags[tag] = getStatus
	}
	return t.tags[tag]
}

func (t *tagAssessor) loadTag(tag protocol.Reference) (*assessedTag, error) {
	event, found, err := t.readTag(tag)
	if !found || err != nil {
		return &assessedTag{TagStatus: protocol.TagStatus{Tag: tag, IsMissing: true}}, err
	}
	loaded := &assessedTag{TagStatus: protocol.TagStatus{Tag: tag, Event: event, Digest: event.Version, NewestDigest: event.GetNewestVersion()}}
	if event.Rollout.Candidate.IsZero() {
		return loaded, nil
	}
	failures, err := t.readFailures(event)
	loaded.failures = make(map[protocol.KeyID]rollout.Failure, len(failures))
	for _, failure := range failures {
		loaded.failures[failure.KeyID] = failure
	}
	return loaded, err
}

// setTag adds a result of another assessor's getTag.
func (t *tagAssessor) setTag(status *assessedTag) {
	t.addTag(status.Tag, func() *assessedTag { return status })
}

func (t *tagAssessor) getError() error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.readErr
}

// assessRobot sets the Tags and BehindReason of robot.
func (t *tagAssessor) assessRobot(robot *protocol.RobotStatus, member member, followed []protocol.Reference) {
	robot.Tags = slices.Grow(robot.Tags, min(len(followed), protocol.MaxRobotImageCount))
	robotID := member.getID(robot.Site)
	for _, reference := range followed {
		if _, isRepeated := robot.FindTag(reference); isRepeated {
			continue
		}
		tag := t.getTag(reference)
		progress := t.assessProgress(robot, robotID, member.record, &tag.TagStatus)
		if patterns := member.enrollment.Repositories; progress.State == protocol.StateBehind && !patterns.ApplySiteData(protocol.ScopeSite, robot.Site).Allows(reference.Repository) {
			progress.Reason = siteAccessReason + patterns.String()
		}
		describeAssignment(&progress, robotID, &tag.Event.Rollout)
		describeStoredFailure(&progress, member, tag)
		if robot.Tags = append(robot.Tags, progress); progress.State != protocol.StateWaiting {
			robot.BehindReason = cmp.Or(robot.BehindReason, progress.Reason)
		}
	}
}

// describeStoredFailure adds the failure of the candidate, which the robot's latest report need not show.
func describeStoredFailure(progress *protocol.TagProgress, robot member, tag *assessedTag) {
	failure, found := tag.failures[cmp.Or(robot.enrollment.KeyID, robot.record.KeyID)]
	if !found {
		return
	}
	progress.FailedKeyID = failure.KeyID
	if progress.State != protocol.StateFailed || progress.TargetDigest != tag.NewestDigest {
		progress.WithheldFailure = fmt.Sprintf("version %.12s failed its health check here earlier in its rollout: %s", tag.NewestDigest.Hex(), failure.Reason)
	}
}

// describeAssignment sets the fields of progress that state why the robot gets its version.
func describeAssignment(progress *protocol.TagProgress, robotID string, current *protocol.Rollout) {
	progress.IsWithheld = current.IsPaused && current.IsWithheld(robotID)
	_, progress.IsSelected = slices.BinarySearch(current.Robots, robotID)
	_, hasPin := current.Pins[robotID]
	progress.IsPinned = hasPin && protocol.IsRobotID(robotID)
}

func (t *tagAssessor) assessProgress(robot *protocol.RobotStatus, robotID string, record robotRecord, tag *protocol.TagStatus) protocol.TagProgress {
	target := tag.Event.GetSiteRecord(robotID)
	progress := protocol.TagProgress{Tag: tag.Tag, TargetDigest: target.Version, State: protocol.StateBehind}
	isSelected := tag.Event.Rollout.Candidate.IsZero() || tag.Event.Rollout.IsSelected(robotID)
	progress.IsCounted = !tag.IsMissing && target.Version == tag.NewestDigest && isSelected
	var image protocol.ImageStatus
	if index, found := robot.FindImage(tag.Tag); found {
		image, progress.ReadyTime = robot.Images[index], robot.ReadyTimes[index]
		progress.ReadyDigest, progress.ActiveDigest = image.Digest, cmp.Or(image.ActiveDigest, image.Digest)
		progress.IsActiveWithdrawn = tag.Event.IsWithdrawn(robotID, progress.ActiveDigest)
	}

	// A report from before a rollback or restore may name the target although the robot has since left it.
	minSequence := tag.Event.GetSiteSequences(robotID).Change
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
	case image.IsWaiting() && !record.State.IsOffline && !record.IsOutdated:
		progress.State = protocol.StateWaiting
		progress.Reason = cmp.Or(explainAbsence(robot, record), explainLock(image), image.WaitReason) + formatActiveFailure(image) + formatWithdrawal(progress)
	case image.IsHealthCheckPending || image.IsWaiting():
		progress.Reason = cmp.Or(explainAbsence(robot, record), explainLock(image), image.WaitReason, "the health check has not finished") + formatActiveFailure(image) + formatWithdrawal(progress)
	default:
		if progress.State = protocol.StateReady; !image.ActiveDigest.IsZero() {
			progress.InactiveReason = cmp.Or(image.WaitReason, "the version awaits activation") + formatActiveFailure(image) + formatWithdrawal(progress)
		}
	}
	return progress
}

// isUnanswered reports whether the site of robot has sent nothing for reconnectTimeout after event.
func (t *tagAssessor) isUnanswered(robot *protocol.RobotStatus, event protocol.TagEvent) bool {
	return robot.ContactTime <= event.UnixTime && t.now.Unix()-event.UnixTime >= int64(reconnectTimeout.Seconds())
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
		return "the robot has not reported since the registry was restored, or its report exceeds the site's limit"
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

// formatWithdrawal returns a suffix for the reason why the version of progress is not active.
func formatWithdrawal(progress protocol.TagProgress) string {
	if progress.IsActiveWithdrawn {
		return "; the active version is withdrawn"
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
