package fleet

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// MaxAskDuration limits a call of an AskFunc.
const MaxAskDuration = 20 * time.Second

// AskFunc sends query to the leaders of sites, and returns the answers that arrive, by site.
type AskFunc func(ctx context.Context, sites []string, query protocol.HealthQuery) (map[string]rollout.SiteAnswer, error)

// noRobotRefusal is the protocol.SoakStatus.Refusal of a soak that cannot end.
const noRobotRefusal = "no robot gets the version, because the selected ones were removed, wiped, moved or pinned, or do not follow the tag: " +
	"select others with 'wisp rollout expand'"

// soakSnapshot has the robots that should get the newest version of event, and the selected ones on which that has failed.
type soakSnapshot struct {
	rollout.Soak
	event protocol.TagEvent
	// failureCount counts the stored failures of its candidate.
	failureCount int
}

// readSoak reflects every report and change of the tag that was stored before the call.
func (s *Service) readSoak(ctx context.Context, tag protocol.Reference) (snapshot soakSnapshot, err error) {
	fleet, err := s.summarizeFleet(ctx)
	if err != nil {
		return snapshot, err
	}
	sites := slices.DeleteFunc(slices.Clone(fleet.sites), func(site *siteSummary) bool { return site.GetProgress(tag).RobotCount == 0 })
	_, robots := s.describeSites(sites, fleet.assessor, true)
	assessed := fleet.assessor.getTag(tag)
	uncounted := maps.Clone(assessed.failures)
	for index := range robots {
		if progress, _ := robots[index].FindTag(tag); progress.IsCounted {
			progress.Reason = hideOtherRepositories(ctx, &robots[index], progress.Reason)
			snapshot.Robots = append(snapshot.Robots, describeSoakRobot(&robots[index], progress))
			delete(uncounted, progress.FailedKeyID)
		}
	}
	// Otherwise a pin or a removal of the failed robots would raise the share of healthy ones.
	for _, key := range slices.Sorted(maps.Keys(uncounted)) {
		if failure := uncounted[key]; failure.IsSelected {
			blocker := "the robot no longer gets the version, which failed there: " + failure.Reason
			snapshot.Robots = append(snapshot.Robots, rollout.SoakRobot{Site: protocol.GetScopeSite(failure.Scope), Name: failure.Name, Blocker: blocker, HasFailed: true})
		}
	}
	snapshot.event, snapshot.failureCount = assessed.Event, len(assessed.failures)
	if plan := snapshot.event.StagePlan; plan != nil {
		snapshot.SoakPolicy = plan.SoakPolicy
	}
	return snapshot, fleet.assessor.getError()
}

func describeSoakRobot(robot *protocol.RobotStatus, progress protocol.TagProgress) rollout.SoakRobot {
	described := rollout.SoakRobot{Site: robot.Site, Name: robot.Name, HasFailed: progress.FailedKeyID != 0}
	index, found := robot.FindImage(progress.Tag)
	switch {
	case !found || progress.State != protocol.StateReady || progress.InactiveReason != "":
		described.Blocker = cmp.Or(progress.Reason, progress.InactiveReason, "the version is not active")
	case robot.IsOffline:
		described.Blocker = "offline: the robot is not in contact"
	default:
		described.CheckInterval = time.Duration(min(max(robot.Images[index].HealthIntervalSeconds, 0), maxRemainingSeconds)) * time.Second
	}
	return described
}

// confirmSoak asks the sites of snapshot, whose reports may be minutes old.
func (s *Service) confirmSoak(ctx context.Context, snapshot soakSnapshot) (protocol.SoakAssessment, error) {
	ctx, cancel := context.WithTimeout(ctx, MaxAskDuration)
	defer cancel()
	query := protocol.HealthQuery{Tag: snapshot.event.Reference(), Version: snapshot.event.GetNewestVersion()}
	answers, err := s.askSites(ctx, snapshot.ListCountedSites(), query)
	maxFailureCount := snapshot.event.Rollout.MaxFailureCount - snapshot.failureCount
	if snapshot.event.Rollout.Candidate.IsZero() { // Only the share of healthy robots applies.
		maxFailureCount = len(snapshot.Robots)
	}
	return snapshot.AssessAnswers(answers, maxFailureCount), err
}

// checkSoak implements protocol.CheckSoak.
func (s *Service) checkSoak(ctx context.Context, query protocol.SoakQuery) (assessment protocol.SoakAssessment, err error) {
	if err := rollout.ValidateSoakPolicy(query.SoakPolicy); err != nil {
		return assessment, err
	}
	if _, err := s.store.Tags.GetTag(ctx, query.Tag); err != nil {
		return assessment, err
	}
	snapshot, err := s.readSoak(ctx, query.Tag)
	if err != nil {
		return assessment, err
	}
	snapshot.SoakPolicy = query.SoakPolicy
	if assessment = snapshot.AssessReports(); query.AsksSites && assessment.IsMet() {
		assessment, err = s.confirmSoak(ctx, snapshot)
	}
	assessment.Version = snapshot.event.GetNewestVersion()
	return assessment, err
}

// describeSoak returns protocol.RolloutStatus.Soak.
func (s *Service) describeSoak(ctx context.Context, event protocol.TagEvent) (*protocol.SoakStatus, error) {
	if !event.StagePlan.IsRunning() {
		return nil, nil //nolint:nilnil // The field is optional.
	}
	snapshot, err := s.readSoak(ctx, event.Reference())
	if err != nil {
		return nil, err
	}
	snapshot.SoakPolicy = event.StagePlan.SoakPolicy
	stored, err := s.soaks.table.Get(ctx, event.Reference().String())
	record := stored.Value.selectSoak(event.StagePlan)
	if len(snapshot.Robots) == 0 && !event.Rollout.IsPaused {
		record.Refusal = noRobotRefusal
	}
	elapsedSeconds := min(int64(record.Elapsed/time.Second), event.StagePlan.SoakSeconds)
	return &protocol.SoakStatus{SoakAssessment: snapshot.AssessReports(), ElapsedSeconds: elapsedSeconds, Refusal: record.Refusal}, err
}
