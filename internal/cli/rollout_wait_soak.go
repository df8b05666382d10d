package cli

import (
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxSoakPollGap keeps the time for which the command was stopped, or had no answer, out of a soak.
	maxSoakPollGap = 5 * rolloutPollInterval
	// maxUnprovablePollCount lets an agent that has just started report that it repeats its check.
	maxUnprovablePollCount = 5
)

// soakWaiter counts soak time for "wisp rollout wait --soak", by the rules of a rollout with stages.
type soakWaiter struct {
	policy  protocol.SoakPolicy
	elapsed time.Duration
	// metTime is the time of the previous poll if enough robots were healthy at it, and otherwise zero.
	metTime time.Time
	// latest is the latest assessment that was not met.
	latest              protocol.SoakAssessment
	unprovablePollCount int
}

// newSoakWaiter returns nil if soak is zero.
func newSoakWaiter(soak time.Duration, percent float64, allowsUnchecked bool) (*soakWaiter, error) {
	seconds, err := convertSoakDuration(soak)
	if seconds == 0 {
		return nil, err
	}
	return &soakWaiter{policy: protocol.SoakPolicy{SoakSeconds: seconds, MinActivePercent: int(math.Ceil(percent)), AllowsUnchecked: allowsUnchecked}}, nil
}

// pollSoak reports whether the newest version of event has passed the soak.
func (w *soakWaiter) pollSoak(command *cobra.Command, event protocol.TagEvent) (hasPassed bool, err error) {
	query := protocol.SoakQuery{Tag: event.Reference(), SoakPolicy: w.policy}
	assessment, err := callRegistry(command, protocol.CheckSoak, query)
	if err != nil {
		return false, err
	}
	if !assessment.IsMet() || event.Rollout.IsPaused {
		w.metTime, w.latest = time.Time{}, assessment
		return false, w.checkProvability(assessment)
	}

	now := time.Now()
	if !w.metTime.IsZero() {
		w.elapsed += min(now.Sub(w.metTime), maxSoakPollGap)
	} else {
		w.latest = protocol.SoakAssessment{}
		command.PrintErrf("%d of %d robots are healthy%s\n", assessment.HealthyCount, assessment.RobotCount, w.describeProgress())
	}
	w.metTime, w.unprovablePollCount = now, 0
	if w.elapsed < w.policy.GetDuration()+assessment.CheckInterval {
		return false, nil
	}

	query.AsksSites = true
	if assessment, err = callRegistry(command, protocol.CheckSoak, query); err != nil {
		return false, err
	}
	w.elapsed, w.metTime, w.latest = max(w.policy.GetDuration()-assessment.MissingDuration, 0), time.Now(), assessment
	return assessment.IsMet() && assessment.Version == event.GetNewestVersion(), nil
}

// checkProvability fails once too many robots have lacked a repeated check for maxUnprovablePollCount polls in a row.
func (w *soakWaiter) checkProvability(assessment protocol.SoakAssessment) error {
	if assessment.UncheckedCount == 0 || assessment.RobotCount-assessment.UncheckedCount >= assessment.RequiredCount {
		w.unprovablePollCount = 0
		return nil
	}
	if w.unprovablePollCount++; w.unprovablePollCount < maxUnprovablePollCount {
		return nil
	}
	return fmt.Errorf("%d of %d robots cannot prove a soak%s", assessment.UncheckedCount, assessment.RobotCount, w.formatBlockers())
}

// describeProgress returns the suffix of a message.
func (w *soakWaiter) describeProgress() string {
	return fmt.Sprintf("; soaked for %s of %s%s", min(w.elapsed, w.policy.GetDuration()).Round(time.Second), w.policy.GetDuration(), w.formatBlockers())
}

func (w *soakWaiter) formatBlockers() (text string) {
	for _, robot := range w.latest.Blockers {
		text += "\n  " + formatBehindRobot(robot)
	}
	return text
}
