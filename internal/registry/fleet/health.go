package fleet

import (
	"context"
	"errors"
	"fmt"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// errRolloutChanged cancels a change that was decided for an earlier state of its tag.
var errRolloutChanged = errors.New("the rollout has changed")

// pauseFailingRollouts pauses or rolls back each staged rollout whose candidate has failed on more robots than it allows.
// A failure for one tag delays no other, and is repeated by the next call.
func (s *Service) pauseFailingRollouts(ctx context.Context) {
	var tags []protocol.Reference
	for key := range s.failingTags.Range {
		tags = append(tags, key.(protocol.Reference))
	}
	if len(tags) == 0 || s.store.Tags.SyncTags(ctx) != nil { // Without a quorum, no status is served either.
		return
	}
	for _, tag := range tags {
		s.failingTags.Delete(tag)
		if err := s.pauseIfFailing(metadata.WithAudit(ctx), tag); err != nil {
			s.failingTags.Store(tag, true)
			s.config.Logger.Debug("repeat the check of a rollout's health", "tag", tag, "error", err)
		}
	}
}

// pauseFailure is the outcome of this node's latest attempt to pause the rollout of a tag at sequence.
type pauseFailure struct {
	sequence uint64
	message  string
}

func (s *Service) pauseIfFailing(ctx context.Context, tag protocol.Reference) error {
	if err := s.store.Tags.SyncTags(ctx); err != nil {
		return err
	}
	checked, _, err := s.store.Tags.GetCachedTag(ctx, tag)
	rollsBack := checked.StagePlan.IsRunning() && checked.StagePlan.FailurePolicy == protocol.RollBackOnFailure
	if err != nil || checked.Rollout.Candidate.IsZero() || (checked.Rollout.IsPaused && !rollsBack) {
		return err
	}
	fleet, err := s.describeFleet(ctx, checked)
	if err != nil {
		return err
	}
	failures := fleet.DescribeExcessFailures(checked)
	if failures == "" {
		s.pauseFailures.Delete(tag)
		return nil
	}
	reason := "paused because " + failures
	if rollsBack {
		if err = s.rollBackStages(ctx, checked, failures); err == nil || errors.Is(err, errRolloutChanged) {
			return err
		}
		if !isRefusal(err) {
			s.recordPauseFailure(ctx, checked, "rolled back because "+failures, err)
			return err
		}
		reason += "; it was not rolled back, because " + err.Error()
	}
	if checked.Rollout.IsPaused {
		return nil
	}

	command := rollout.Command{Fleet: preloadRobots(fleet, checked.Rollout.ListSelectedSites()), ShowsFailures: true}
	command.RolloutChange = protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutPause, Tag: tag}
	_, err = s.store.Tags.ChangeRollout(ctx, command.RolloutChange, func(event *protocol.TagEvent, state *rollout.State, source object.Digest) error {
		if event.Sequence != checked.Sequence {
			return errRolloutChanged
		}
		event.Rollout.PauseReason = reason
		return command.ModifyEvent(event, state, source)
	})
	if err == nil {
		s.pauseFailures.Delete(tag)
		s.config.Logger.Warn("staged rollout "+reason, "tag", tag)
	} else if !errors.Is(err, errRolloutChanged) {
		s.recordPauseFailure(ctx, checked, reason, err)
	}
	return err
}

func (s *Service) recordPauseFailure(ctx context.Context, checked protocol.TagEvent, reason string, err error) {
	if ctx.Err() != nil {
		return
	}
	failure := pauseFailure{checked.Sequence, fmt.Sprintf("it should be %s; but the pause was not stored: %v", reason, err)}
	if previous, _ := s.pauseFailures.Swap(checked.Reference(), failure); previous != failure {
		s.config.Logger.Error("a failing rollout is not paused", "tag", checked.Reference(), "reason", reason, "error", err)
	}
}

// getPauseFailure returns protocol.RolloutStatus.PauseFailure.
func (s *Service) getPauseFailure(event protocol.TagEvent) string {
	if failure, found := s.pauseFailures.Load(event.Reference()); found && failure.(pauseFailure).sequence == event.Sequence {
		return failure.(pauseFailure).message
	}
	return ""
}
