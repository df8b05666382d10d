package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// errRolloutChanged cancels a pause that was decided for an earlier state of its tag.
var errRolloutChanged = errors.New("the rollout has changed")

// observeFailures notes the tags for which a site's record has a failed health check. A starting node sees all records,
// so a crash loses no failure.
func (s *Service) observeFailures(record kv.Record[siteRecord]) {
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
	if err := s.store.Tags.SyncTags(ctx); err != nil {
		return err
	}
	checked, _ := s.store.Tags.GetCachedTag(tag)
	if checked.Rollout.Candidate.IsZero() || checked.Rollout.IsPaused {
		return nil
	}

	listMembers, err := s.syncMembers(ctx)
	if err != nil {
		return err
	}
	change := rolloutChange{RolloutChange: protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutPause, Tag: tag}, listMembers: listMembers}
	change.getLatestKeyID = s.store.Robots.GetLatestKeyID
	failures := change.collectFailures(checked)
	if !failures.exceedsLimit(checked.Rollout.MaxFailureCount) {
		return nil
	}

	first := failures.reported[0]
	reason := fmt.Sprintf("paused because the health check failed on %s, first on %s at %s: %s",
		english.Plural(failures.count, "robot", ""), first.Name, first.Site, first.Reason)
	_, err = s.store.Tags.ChangeRollout(ctx, change.RolloutChange, func(event *protocol.TagEvent, source object.Digest) error {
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

// candidateFailures are the robots on which the candidate of a rollout has failed since their site was selected for it.
type candidateFailures struct {
	// keys is the union of protocol.Rollout.FailedKeys and reported, and count its size.
	keys  map[string][]protocol.KeyID
	count int
	// reported has those whose latest report shows the failure.
	reported []protocol.BehindRobot
}

func (f candidateFailures) exceedsLimit(maxCount int) bool {
	return len(f.reported) > 0 && f.count > maxCount
}

func (c rolloutChange) collectFailures(event protocol.TagEvent) candidateFailures {
	failures := candidateFailures{keys: map[string][]protocol.KeyID{}}
	siteByKey := map[protocol.KeyID]string{} // A robot counts once, also after a wipe or a move.
	for _, site := range event.Rollout.Sites {
		for _, key := range event.Rollout.FailedKeys[site] {
			siteByKey[c.getLatestKeyID(key)] = site
		}
	}
	for _, site := range event.Rollout.Sites {
		minSequence := event.GetSiteSequences(site).OverrideRetry
		for _, robot := range c.listMembers(site) {
			if image := robot.getImage(c.Tag); image.Digest == event.Rollout.Candidate && image.HealthFailure != "" && image.Sequence >= minSequence {
				failures.reported = append(failures.reported, protocol.BehindRobot{Name: robot.enrollment.Name, Site: site, Reason: image.HealthFailure})
				siteByKey[cmp.Or(robot.enrollment.KeyID, robot.record.KeyID)] = site
			}
		}
	}

	for _, key := range slices.Sorted(maps.Keys(siteByKey)) {
		failures.keys[siteByKey[key]] = append(failures.keys[siteByKey[key]], key)
	}
	failures.count = len(siteByKey)
	return failures
}
