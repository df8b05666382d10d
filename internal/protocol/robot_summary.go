package protocol

import "slices"

// RobotSummary counts the robots of one site. It does not depend on the time, or on the site's connection.
type RobotSummary struct {
	// WarningCount counts the robots with a RobotStatus.Warning.
	WarningCount int
	Progress     []SiteProgress
}

// SiteProgress counts the robots of a site that follow Tag.
type SiteProgress struct {
	Tag Reference
	TagCounts
	// AttentionCount counts the robots with TagProgress.NeedsAttention, and without a warning.
	AttentionCount int
	// SelectedCount, PinnedCount and WithheldCount count the robots with the corresponding field of TagProgress.
	SelectedCount, PinnedCount, WithheldCount int
	// ReadyTimes has the TagProgress.ReadyTime of each robot in RolloutCounts.ReadyCount.
	ReadyTimes []int64
}

// NeedsAttention reports whether the robot does not simply run its version.
func (p TagProgress) NeedsAttention() bool {
	return p.Reason != "" || p.InactiveReason != "" || p.WithheldFailure != ""
}

// HasFailure reports whether the site's version, or the candidate of a rollout, has failed on the robot.
func (p TagProgress) HasFailure() bool { return p.State == StateFailed || p.WithheldFailure != "" }

// SummarizeRobots counts robots.
func SummarizeRobots(robots []RobotStatus) (summary RobotSummary) {
	for index := range robots {
		hasWarning := robots[index].Warning != ""
		addOneIf(&summary.WarningCount, hasWarning)
		for _, progress := range robots[index].Tags {
			tagIndex := slices.IndexFunc(summary.Progress, func(site SiteProgress) bool { return site.Tag == progress.Tag })
			if tagIndex < 0 {
				tagIndex, summary.Progress = len(summary.Progress), append(summary.Progress, SiteProgress{Tag: progress.Tag})
			}
			summary.Progress[tagIndex].addRobot(progress, hasWarning)
		}
	}
	return summary
}

// GetProgress returns zero counts if no robot follows tag.
func (s RobotSummary) GetProgress(tag Reference) SiteProgress {
	for index := range s.Progress {
		if s.Progress[index].Tag == tag {
			return s.Progress[index]
		}
	}
	return SiteProgress{}
}

func (s *SiteProgress) addRobot(progress TagProgress, hasWarning bool) {
	isReady, hasFailed := progress.State == StateReady, progress.State == StateFailed
	isWaiting := progress.State == StateWaiting
	s.FollowerCount++
	addOneIf(&s.WaitingCount, isWaiting)
	addOneIf(&s.BehindCount, (!isReady && !isWaiting) || progress.IsActiveWithdrawn)
	addOneIf(&s.UpToDateCount, isReady && !progress.IsActiveWithdrawn)
	addOneIf(&s.ReadyFollowerCount, isReady)
	addOneIf(&s.InactiveCount, isReady && progress.InactiveReason != "")
	addOneIf(&s.WithdrawnCount, progress.IsActiveWithdrawn)
	addOneIf(&s.FailedFollowerCount, progress.HasFailure())
	isCountedFailure := progress.IsCounted && hasFailed
	hasRolloutFailure := isCountedFailure || progress.FailedKeyID != 0 || progress.WithheldFailure != ""
	addOneIf(&s.FailedCount, hasRolloutFailure)
	addOneIf(&s.UncountedFailureCount, hasRolloutFailure && !isCountedFailure)
	addOneIf(&s.AttentionCount, progress.NeedsAttention() && !hasWarning)
	addOneIf(&s.SelectedCount, progress.IsSelected)
	addOneIf(&s.PinnedCount, progress.IsPinned)
	addOneIf(&s.WithheldCount, progress.IsWithheld)
	if !progress.IsCounted {
		return
	}

	s.RobotCount++
	if isReady {
		s.ReadyCount++
		addOneIf(&s.ActiveCount, progress.InactiveReason == "")
		s.ReadyTimes = append(s.ReadyTimes, progress.ReadyTime)
	}
}

func addOneIf(count *int, condition bool) {
	if condition {
		*count++
	}
}

// AddCounts adds factor times each count of other.
func (c *TagCounts) AddCounts(other TagCounts, factor int) {
	c.RobotCount += factor * other.RobotCount
	c.ReadyCount += factor * other.ReadyCount
	c.ActiveCount += factor * other.ActiveCount
	c.FailedCount += factor * other.FailedCount
	c.UncountedFailureCount += factor * other.UncountedFailureCount
	c.FollowerCount += factor * other.FollowerCount
	c.ReadyFollowerCount += factor * other.ReadyFollowerCount
	c.UpToDateCount += factor * other.UpToDateCount
	c.WaitingCount += factor * other.WaitingCount
	c.BehindCount += factor * other.BehindCount
	c.InactiveCount += factor * other.InactiveCount
	c.WithdrawnCount += factor * other.WithdrawnCount
	c.FailedFollowerCount += factor * other.FailedFollowerCount
}
