package fleet

// The writes of a tag with a protocol.StagePlan: those of an operator, and those that the registry makes with the operator's rights.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

var errLostWrites = protocol.Errorf(protocol.CodeConflict, "the registry has lost writes, as in a restore, which may include a pause or a rollback")

// changeWrapper surrounds applyCommand, which applies a request to event. It may be called several times.
type changeWrapper func(event *protocol.TagEvent, applyCommand func() error) error

// changeRollout implements protocol.ChangeRollout.
func (s *Service) changeRollout(ctx context.Context, request protocol.RolloutChange) (record protocol.TagRecord, err error) {
	if request.Condition != nil {
		request.Action = request.Condition.Action
	}
	if request.StagePlan != nil {
		if request, err = s.selectFirstStage(ctx, request); err != nil {
			return s.recordRefusal(ctx, request, err)
		}
	}
	caller := access.GetPrincipal(ctx)
	operator := rollout.Operator{TokenID: caller.TokenID, Identity: caller.Identity}
	if operator.CounterFloor, err = s.store.Counters.GetCounterFloor(ctx); err != nil {
		return record, err
	}
	return s.applyRolloutChange(ctx, request, func(event *protocol.TagEvent, applyCommand func() error) error {
		if err := applyCommand(); err != nil {
			return err
		}
		return rollout.FollowCommand(event, request, operator)
	})
}

// recordRefusal returns the first result of request, which is refusal unless it is a repetition. It follows a check of
// changeable state outside the change's transaction.
func (s *Service) recordRefusal(ctx context.Context, request protocol.RolloutChange, refusal error) (protocol.TagRecord, error) {
	if protocol.HasCode(refusal, protocol.CodeInvalid) {
		return protocol.TagRecord{}, refusal
	}
	return kv.ApplyOnce(ctx, s.store.KV, request.RequestID, func(*kv.Transaction) (protocol.TagRecord, error) { return protocol.TagRecord{}, refusal })
}

// selectFirstStage refuses what would otherwise stop the rollout at a later stage.
func (s *Service) selectFirstStage(ctx context.Context, request protocol.RolloutChange) (protocol.RolloutChange, error) {
	hasOwnSelection := request.Percent != 0 || len(request.Sites) > 0 || request.Selection != nil
	if request.Action != protocol.RolloutStart || hasOwnSelection {
		return request, protocol.Errorf(protocol.CodeInvalid, "stages belong to the start of a rollout, and replace its selection")
	}
	specs, err := rollout.ParseStagePlan(*request.StagePlan)
	if err != nil {
		return request, err
	}
	for _, spec := range specs {
		if _, err := s.listSites(ctx, spec.Sites...); err != nil {
			return request, err
		}
	}
	isUpgraded, err := s.store.Format.HasRelease4Format(ctx)
	if err == nil && !isUpgraded { // A node of release 3 would drop the plan with its next write of the tag.
		err = protocol.Errorf(protocol.CodeConflict, "a rollout with stages needs the current release on all nodes: see 'wisp cluster status'")
	}
	return specs[0].ApplyTo(request), err
}

// authorizeStagePlan returns a context with the rights of plan. The commit checks its token again. After a refusal,
// only an operator can continue the plan, unless the refusal is metadata.ErrUnconfirmed.
func (s *Service) authorizeStagePlan(ctx context.Context, tag protocol.Reference, plan *protocol.StagePlan) (context.Context, error) {
	counterFloor, err := s.store.Counters.GetCounterFloor(ctx)
	if err != nil {
		return nil, err
	}
	if counterFloor != plan.CounterFloor {
		return nil, errLostWrites
	}
	principal, err := s.store.Tokens.GetPrincipal(ctx, plan.TokenID, plan.Identity)
	if err == nil {
		err = errors.Join(principal.CheckScope(protocol.ScopePush), principal.CheckRepositories(tag.Repository))
	}
	if isRefusal(err) {
		return nil, fmt.Errorf("token %s, with whose rights it advances, is no longer usable (%w)", plan.TokenID, err)
	}
	return access.WithPrincipal(ctx, principal), cmp.Or(err, s.store.Backups.CheckConfirmed(ctx))
}

// isRefusal reports whether a repetition of the request would have err too.
func isRefusal(err error) bool {
	for _, code := range []protocol.Code{protocol.CodeInvalid, protocol.CodeNotFound, protocol.CodeConflict, protocol.CodeForbidden, protocol.CodeUnauthenticated} {
		if protocol.HasCode(err, code) {
			return true
		}
	}
	return false
}

// findAdvancingRollout returns the latest event of tag, and whether its plan may advance. It pauses one that never could.
func (s *Service) findAdvancingRollout(ctx context.Context, tag protocol.Reference) (event protocol.TagEvent, mayAdvance bool, err error) {
	if err := s.store.Tags.SyncTags(ctx); err != nil {
		return event, false, err
	}
	event, _, err = s.store.Tags.GetCachedTag(ctx, tag)
	if err != nil || !event.StagePlan.IsRunning() || event.Rollout.IsPaused {
		return event, false, err
	}
	_, err = s.authorizeStagePlan(ctx, tag, event.StagePlan)
	if errors.Is(err, metadata.ErrUnconfirmed) {
		return event, false, nil
	}
	if isRefusal(err) {
		return event, false, s.pauseStages(ctx, event, err)
	}
	return event, err == nil, err
}

// PauseRestoredStages returns once no stage of a restored snapshot runs, and their pauses follow the present reports.
// The controller pauses them too, but possibly before the robots have reported. Call it only before the confirmation.
func (s *Service) PauseRestoredStages(ctx context.Context) error {
	if err := s.store.Tags.SyncTags(ctx); err != nil {
		return err
	}
	for _, tag := range slices.Concat(s.store.Tags.ListTagsWithRunningStages(), s.store.Tags.ListTagsWithPausedStages()) {
		err := s.updateRestoredPause(ctx, tag)
		for errors.Is(err, errRolloutChanged) {
			err = s.updateRestoredPause(ctx, tag)
		}
		if err != nil {
			return fmt.Errorf("pause the stages of %s: %w", tag, err)
		}
	}
	return nil
}

// updateRestoredPause decides anew which robots keep the candidate. None has received the earlier decision.
func (s *Service) updateRestoredPause(ctx context.Context, tag protocol.Reference) error {
	checked, _, err := s.findAdvancingRollout(ctx, tag)
	if err != nil || !checked.Rollout.IsPaused || !strings.Contains(checked.Rollout.PauseReason, errLostWrites.Error()) {
		return err
	}
	fleet, err := s.describeFleet(ctx, checked)
	if err != nil {
		return err
	}

	isWithdrawn, err := s.store.Tags.HasLostWithdrawal(ctx, tag, checked.Rollout.Candidate)
	if err != nil {
		return err
	}
	if isWithdrawn { // The snapshot's reports precede a rollback.
		fleet = clearOutdatedImages(fleet)
	}

	updated := rollout.Command{Fleet: preloadRobots(fleet, checked.Rollout.ListSelectedSites())}.RecomputePause(checked.Rollout)
	if slices.Equal(updated.ReachedSites, checked.Rollout.ReachedSites) && slices.Equal(updated.ReachedRobots, checked.Rollout.ReachedRobots) {
		return nil
	}
	request := protocol.RolloutChange{Action: protocol.RolloutPause}
	return s.changeCheckedRollout(metadata.WithAudit(ctx), checked, request, func(event *protocol.TagEvent, _ func() error) error {
		event.Rollout = updated
		return nil
	})
}

// clearOutdatedImages returns fleet without the images of outdated reports.
func clearOutdatedImages(fleet rollout.Fleet) rollout.Fleet {
	listRobots := fleet.ListRobots
	fleet.ListRobots = func(site string) []rollout.Robot {
		robots := slices.Clone(listRobots(site))
		for index, robot := range robots {
			if robot.IsOutdated {
				robots[index].Image = protocol.ImageStatus{}
			}
		}
		return robots
	}
	return fleet
}

// changeCheckedRollout makes a change that was decided for checked, and fails with errRolloutChanged if that is outdated.
func (s *Service) changeCheckedRollout(ctx context.Context, checked protocol.TagEvent, request protocol.RolloutChange, wrap changeWrapper) error {
	request.RequestID, request.Tag, request.IsForced = protocol.GenerateRequestID(), checked.Reference(), checked.StagePlan.IsForced
	_, err := s.applyRolloutChange(ctx, request, func(event *protocol.TagEvent, applyCommand func() error) error {
		if event.Sequence != checked.Sequence {
			return errRolloutChanged
		}
		return wrap(event, applyCommand)
	})
	return err
}

// advanceStage ends the current stage of checked, which has passed its soak. It pauses the rollout if the next one is refused.
func (s *Service) advanceStage(ctx context.Context, checked protocol.TagEvent) error {
	plan, request := *checked.StagePlan, protocol.RolloutChange{Action: protocol.RolloutExpand}
	authorized, err := s.authorizeStagePlan(ctx, checked.Reference(), &plan)
	if err != nil {
		return err // The next step pauses the rollout.
	}
	if plan.StageIndex == len(plan.Stages)-1 {
		plan.State = protocol.StagesExhausted
	} else {
		plan.StageIndex++
		spec, err := rollout.ParseStageSpec(plan.Stages[plan.StageIndex])
		if err != nil {
			return s.pauseStages(ctx, checked, err)
		}
		request = spec.ApplyTo(request)
	}

	var hasCandidateFailed bool // A refusal that has been stored under its request ID wraps no cause.
	err = s.changeCheckedRollout(authorized, checked, request, func(event *protocol.TagEvent, applyCommand func() error) (err error) {
		if plan.State == protocol.StagesRunning {
			err = applyCommand()
		} else {
			err = s.checkFailures(ctx, *event)
		}
		rollout.BeginSoak(event, plan)
		hasCandidateFailed = errors.Is(err, rollout.ErrCandidateFailed)
		return err
	})
	switch {
	case err == nil:
		s.config.Logger.Info("a stage has passed its soak", "tag", checked.Reference(), "stage", checked.StagePlan.StageIndex+1, "stage_count", len(plan.Stages))
	case hasCandidateFailed:
		s.failingTags.Store(checked.Reference(), true)
	case isRefusal(err):
		return s.pauseStages(ctx, checked, fmt.Errorf("stage %d (%s) was refused: %w", plan.StageIndex+1, plan.Stages[plan.StageIndex], err))
	}
	return err
}

// checkFailures is the check that an expansion makes, for the end of the last stage.
func (s *Service) checkFailures(ctx context.Context, event protocol.TagEvent) error {
	fleet, err := s.describeFleet(ctx, event)
	if err == nil && fleet.DescribeExcessFailures(event) != "" {
		return rollout.ErrCandidateFailed
	}
	return err
}

// pauseStages needs no rights, like the pause after a failure.
func (s *Service) pauseStages(ctx context.Context, checked protocol.TagEvent, cause error) error {
	reason := protocol.TruncateText("paused because "+cause.Error(), 2*maxRefusalLength) + "; 'wisp rollout resume' continues it with the caller's token"
	request := protocol.RolloutChange{Action: protocol.RolloutPause}
	err := s.changeCheckedRollout(metadata.WithAudit(ctx), checked, request, func(event *protocol.TagEvent, applyCommand func() error) error {
		event.Rollout.PauseReason = reason
		return applyCommand()
	})
	if err == nil {
		s.config.Logger.Warn("staged rollout "+reason, "tag", checked.Reference())
	}
	return err
}

// rollBackStages applies protocol.RollBackOnFailure.
func (s *Service) rollBackStages(ctx context.Context, checked protocol.TagEvent, failures string) error {
	plan := *checked.StagePlan
	plan.State, plan.RollbackReason = protocol.StagesRolledBack, "rolled back because "+failures
	authorized, err := s.authorizeStagePlan(ctx, checked.Reference(), &plan)
	if err == nil {
		request := protocol.RolloutChange{Action: protocol.RolloutRollBack}
		err = s.changeCheckedRollout(authorized, checked, request, func(event *protocol.TagEvent, applyCommand func() error) error {
			event.StagePlan = &plan
			return applyCommand()
		})
	}
	if err == nil {
		s.config.Logger.Warn("staged rollout "+plan.RollbackReason, "tag", checked.Reference())
	}
	return err
}
