package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// errRolloutChanged cancels a pause that was decided for an earlier state of its tag.
var errRolloutChanged = errors.New("the rollout has changed")

// observeFailures notes the tags for which a site's record has a failed health check. A starting node sees all records,
// so a crash loses no failure.
func (s *Service) observeFailures(record metadata.Record[siteRecord]) {
	for _, robot := range record.Value.Robots {
		for _, image := range robot.State.Images {
			if image.HealthFailure != "" {
				s.failingTags.Store(image.Reference, true)
			}
		}
	}
}

// pauseFailingRollouts pauses each staged rollout whose candidate has failed on more robots than it allows.
func (s *Service) pauseFailingRollouts(ctx context.Context) {
	for key := range s.failingTags.Range {
		tag := key.(protocol.Reference)
		s.failingTags.Delete(tag)
		if err := s.pauseIfFailing(metadata.WithAudit(ctx), tag); err != nil {
			s.failingTags.Store(tag, true)
			s.config.Logger.Debug("check the health of a rollout", "tag", tag, "error", err)
			return
		}
	}
}

func (s *Service) pauseIfFailing(ctx context.Context, tag protocol.Reference) error {
	if err := s.store.SyncTags(ctx); err != nil {
		return err
	}
	checked, _ := s.store.GetCachedTag(tag)
	if checked.Rollout.Candidate.IsZero() || checked.Rollout.IsPaused {
		return nil
	}

	listMembers, err := s.syncMembers(ctx)
	if err != nil {
		return err
	}
	change := rolloutChange{RolloutChange: protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutPause, Tag: tag}, listMembers: listMembers}
	failed := change.listFailedRobots(checked)
	if len(failed) <= checked.Rollout.MaxFailureCount {
		return nil
	}

	reason := fmt.Sprintf("paused because the health check failed on %s, first on %s at %s: %s",
		english.Plural(len(failed), "robot", ""), failed[0].Name, failed[0].Site, failed[0].Reason)
	_, err = s.store.ChangeRollout(ctx, change.RolloutChange, func(event *protocol.TagEvent, source object.Digest) error {
		if event.Sequence != checked.Sequence {
			return errRolloutChanged
		}
		event.Rollout.PauseReason = reason
		return change.applyChange(event, source)
	})
	if err == nil {
		s.config.Logger.Warn("staged rollout "+reason, "tag", tag)
	}
	return err
}

// listFailedRobots returns the robots on which the candidate of event has failed since their site was selected for it.
func (c rolloutChange) listFailedRobots(event protocol.TagEvent) (failed []protocol.BehindRobot) {
	for _, site := range event.Rollout.Sites {
		minSequence := event.GetSiteSequences(site).OverrideRetry
		for _, robot := range c.listMembers(site) {
			if image := robot.getImage(c.Tag); image.Digest == event.Rollout.Candidate && image.HealthFailure != "" && image.Sequence >= minSequence {
				failed = append(failed, protocol.BehindRobot{Name: robot.enrollment.Name, Site: site, Reason: image.HealthFailure})
			}
		}
	}
	return failed
}

// countKnownFailures returns, by site, the number of listFailedRobots or, if higher, the number at the rollout's pause.
func (c rolloutChange) countKnownFailures(event protocol.TagEvent) map[string]int {
	counts := map[string]int{}
	for _, robot := range c.listFailedRobots(event) {
		counts[robot.Site]++
	}
	if event.Rollout.IsPaused {
		for site, count := range event.Rollout.FailureCounts {
			counts[site] = max(counts[site], count)
		}
	}
	return counts
}
