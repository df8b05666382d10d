package rollout

import (
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxBlockerCount limits protocol.SoakAssessment.Blockers.
	maxBlockerCount = 20
	// maxUnnoticedAbsence is how long the registry may take a lost uplink or robot for one in contact.
	maxUnnoticedAbsence = 6 * time.Minute
)

const uncheckedReason = "the robot repeats no health check, so its soak proves nothing: set health_check, and health_interval " +
	"outside of a rollout with stages; upgrade the site's agents of release 3; or use --allow-unchecked"

// SoakRobot is the stored report of a robot that should get the version of a soak.
type SoakRobot struct {
	Site, Name string
	// Blocker states why the robot is not active, healthy and in contact, or is empty.
	Blocker string
	// CheckInterval is zero if the robot repeats no health check.
	CheckInterval time.Duration
	// HasFailed reports that the rollout has a Failure of the robot.
	HasFailed bool
}

// SiteAnswer is a site leader's answer to a protocol.HealthQuery.
type SiteAnswer struct {
	// RobotNames has the leader and the robots that it reaches.
	RobotNames []string `cbor:"1,keyasint"`
	// Health is as in protocol.ProbeReply.
	Health *[]protocol.RobotHealth `cbor:"2,keyasint,omitempty"`
}

// Soak decides whether Robots prove a version healthy. A robot without a report, an answer or a repeated check is no proof.
type Soak struct {
	protocol.SoakPolicy
	Robots []SoakRobot
}

// isUnchecked reports whether robot lacks a check that s requires.
func (s Soak) isUnchecked(robot SoakRobot) bool {
	return robot.CheckInterval == 0 && s.SoakSeconds > 0 && !s.AllowsUnchecked
}

func (s Soak) isCounted(robot SoakRobot) bool { return robot.Blocker == "" && !s.isUnchecked(robot) }

// AssessReports counts the robots by their stored reports.
func (s Soak) AssessReports() protocol.SoakAssessment {
	assessment := s.newAssessment()
	var intervals []time.Duration
	for _, robot := range s.Robots {
		if s.isCounted(robot) {
			intervals = append(intervals, robot.CheckInterval)
		} else {
			s.addReportedBlocker(&assessment, robot)
		}
	}
	if assessment.HealthyCount = len(intervals); assessment.IsMet() && s.SoakSeconds > 0 {
		slices.Sort(intervals)
		assessment.CheckInterval = intervals[assessment.RequiredCount-1]
	}
	return assessment
}

// ListCountedSites returns the sites whose answers AssessAnswers can use.
func (s Soak) ListCountedSites() (sites []string) {
	for _, robot := range s.Robots {
		if s.isCounted(robot) {
			sites = append(sites, robot.Site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// AssessAnswers counts the robots whose report and whose site's answer both prove the whole soak. More than maxFailureCount
// further robots whose latest check has failed refuse it too, because their reports may be on the way.
func (s Soak) AssessAnswers(answers map[string]SiteAnswer, maxFailureCount int) protocol.SoakAssessment {
	assessment, failingCount := s.newAssessment(), 0
	var missingDurations []time.Duration
	for _, robot := range s.Robots {
		answer, isAnswered := answers[robot.Site]
		health, isActive := answer.findHealth(robot)
		if health.IsFailing && !robot.HasFailed {
			failingCount++
		}
		if !s.isCounted(robot) {
			s.addReportedBlocker(&assessment, robot)
			continue
		}

		var reason string
		missing := min(s.GetDuration(), maxUnnoticedAbsence)
		switch {
		case !isAnswered:
			reason = "the site did not answer"
		case health.IsFailing:
			reason, missing = "the latest health check has failed or is overdue", time.Second
		case !isActive:
			reason = "the site leader does not reach the robot, or the version is no longer active there"
		case robot.CheckInterval > 0 && health.HealthySeconds < s.SoakSeconds:
			healthy := time.Duration(max(health.HealthySeconds, 0)) * time.Second
			reason, missing = fmt.Sprintf("the health check has passed for only %s", healthy), s.GetDuration()-healthy
		default:
			assessment.HealthyCount++
			continue
		}
		addBlocker(&assessment, robot, reason)
		missingDurations = append(missingDurations, missing)
	}

	if missingCount := assessment.RequiredCount - assessment.HealthyCount; missingCount > 0 && len(missingDurations) > 0 {
		slices.Sort(missingDurations)
		assessment.MissingDuration = max(missingDurations[min(missingCount, len(missingDurations))-1], time.Second)
	} else if failingCount > maxFailureCount {
		assessment.MissingDuration = time.Second
	}
	return assessment
}

// findHealth takes the stored report for true if a leader of release 3, which knows no health query, reaches robot.
func (a SiteAnswer) findHealth(robot SoakRobot) (_ protocol.RobotHealth, isActive bool) {
	if a.Health == nil {
		return protocol.RobotHealth{}, slices.Contains(a.RobotNames, robot.Name)
	}
	index := slices.IndexFunc(*a.Health, func(health protocol.RobotHealth) bool { return health.Name == robot.Name })
	if index < 0 {
		return protocol.RobotHealth{}, false
	}
	return (*a.Health)[index], true
}

func (s Soak) newAssessment() protocol.SoakAssessment {
	return protocol.SoakAssessment{RobotCount: len(s.Robots), RequiredCount: max(1, computeShare(len(s.Robots), s.MinActivePercent))}
}

func (s Soak) addReportedBlocker(assessment *protocol.SoakAssessment, robot SoakRobot) {
	if robot.Blocker != "" {
		addBlocker(assessment, robot, robot.Blocker)
		return
	}
	assessment.UncheckedCount++
	addBlocker(assessment, robot, uncheckedReason)
}

func addBlocker(assessment *protocol.SoakAssessment, robot SoakRobot, reason string) {
	if len(assessment.Blockers) < maxBlockerCount {
		assessment.Blockers = append(assessment.Blockers, protocol.BehindRobot{Name: robot.Name, Site: robot.Site, Reason: reason, IsReady: robot.Blocker == ""})
	}
}
