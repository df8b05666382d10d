package fleet

// Every node runs the controller of every running protocol.StagePlan, so no node is needed and none is elected. The nodes
// compete for conditional writes: of the soakRecord to count time, and of the tag to begin a stage.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

const (
	// A soak is counted in soakStepCount steps, within pollInterval and maxSoakStep.
	soakStepCount = 30
	maxSoakStep   = 10 * time.Second
	// The node that asks the sites rewrites the soakRecord every askRenewalInterval. Another one takes over after
	// askTakeoverDelay without such a write. A wrong takeover only repeats the question.
	askRenewalInterval = time.Second
	askTakeoverDelay   = 3 * askRenewalInterval
	maxRefusalLength   = 400
)

// soakRecord is the progress of a tag's current soak. No backup has it.
type soakRecord struct {
	// SoakID is that of the plan.
	SoakID uint64 `cbor:"1,keyasint"`
	// Elapsed sums steps at whose start and end enough robots were healthy. A node measures a step on its monotonic clock,
	// between its read of the record and its conditional write, so the steps do not overlap.
	Elapsed time.Duration `cbor:"2,keyasint,omitempty"`
	// IsAsking is set by the write that entitles a node to ask the sites.
	IsAsking bool `cbor:"3,keyasint,omitempty"`
	// Refusal is as in protocol.SoakStatus.
	Refusal string `cbor:"4,keyasint,omitempty"`
}

// selectSoak returns r if it describes the current soak of plan, and otherwise the start of that.
func (r soakRecord) selectSoak(plan *protocol.StagePlan) soakRecord {
	if r.SoakID != plan.SoakID {
		return soakRecord{SoakID: plan.SoakID}
	}
	return r
}

// StartStageController advances rollouts until the returned function is called. Call it before the routes are served.
func (s *Service) StartStageController(askSites AskFunc) (stop func()) {
	s.askSites = askSites
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var controlledTags sync.Map
	running.Go(func() {
		for notify.Sleep(ctx, pollInterval) == nil {
			for _, tag := range s.store.Tags.ListTagsWithRunningStages() {
				if _, isControlled := controlledTags.LoadOrStore(tag, true); !isControlled {
					running.Go(func() {
						defer controlledTags.Delete(tag)
						s.controlStages(ctx, tag)
					})
				}
			}
			s.deleteEndedSoaks(ctx)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// controlStages returns after an error, or once tag has no stage to wait for.
func (s *Service) controlStages(ctx context.Context, tag protocol.Reference) {
	for {
		isRunning, err := s.stepSoak(ctx, tag, notify.Sleep)
		if err != nil && !errors.Is(err, kv.ErrConflict) && !errors.Is(err, errRolloutChanged) {
			s.config.Logger.Debug("repeat the step of a staged rollout", "tag", tag, "error", err)
			return
		}
		if !isRunning {
			return
		}
	}
}

// stepSoak counts one step of the soak of tag, and begins the next stage if that completes it.
func (s *Service) stepSoak(ctx context.Context, tag protocol.Reference, sleep func(context.Context, time.Duration) error) (isRunning bool, err error) {
	event, isRunning, err := s.findAdvancingRollout(ctx, tag)
	if !isRunning {
		return false, err
	}
	stored, err := s.soaks.table.Get(ctx, tag.String())
	if err != nil {
		return false, err
	}
	startTime, plan := time.Now(), event.StagePlan
	record, step := stored.Value.selectSoak(plan), min(max(plan.GetDuration()/soakStepCount, pollInterval), maxSoakStep)

	before, err := s.readSoak(ctx, tag)
	if err != nil {
		return false, err
	}
	if record.IsAsking {
		err = s.waitForAskingNode(ctx, stored, event, sleep)
	} else {
		err = sleep(ctx, step)
	}
	if err != nil {
		return true, err
	}
	after, err := s.readSoak(ctx, tag)
	assessment := after.AssessReports()
	if err != nil || !before.isMetFor(plan) || !after.isMetFor(plan) {
		return true, err
	}

	// The limit keeps the time for which this process was stopped, or had no quorum, out of the soak.
	record.Elapsed += min(time.Since(startTime), step+pollInterval)
	record.IsAsking = record.Elapsed >= plan.GetDuration()+assessment.CheckInterval
	revision, err := s.soaks.table.CompareAndPut(ctx, stored.Key, stored.Revision, record)
	if err != nil || !record.IsAsking {
		return true, err
	}

	stopRenewals := s.startAskRenewals(ctx, stored.Key, revision, record)
	if assessment, err = s.confirmSoak(ctx, after); err == nil && assessment.IsMet() && ctx.Err() == nil {
		err = s.advanceStage(ctx, after.event)
	}
	// A write can succeed although its context has ended. A node that stops leaves the question to another, and stores no refusal.
	if revision = stopRenewals(); ctx.Err() != nil || (err == nil && assessment.IsMet()) {
		return true, ctx.Err()
	}
	record.IsAsking, record.Refusal = false, describeRefusal(assessment, err)
	record.Elapsed = max(plan.GetDuration()-assessment.MissingDuration, 0)
	_, writeErr := s.soaks.table.CompareAndPut(ctx, stored.Key, revision, record)
	return true, errors.Join(err, writeErr)
}

// startAskRenewals rewrites record, which has revision, until stop is called or a write fails. stop returns the last revision.
func (s *Service) startAskRenewals(ctx context.Context, key string, revision int64, record soakRecord) (stop func() int64) {
	sleepContext, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for notify.Sleep(sleepContext, askRenewalInterval) == nil {
			renewed, err := s.soaks.table.CompareAndPut(ctx, key, revision, record)
			if err != nil {
				return
			}
			revision = renewed
		}
	})
	return func() int64 {
		cancel()
		running.Wait()
		return revision
	}
}

// isMetFor reports whether the current soak of plan counts at the time of s.
func (s soakSnapshot) isMetFor(plan *protocol.StagePlan) bool {
	isSameSoak := s.event.StagePlan.IsRunning() && s.event.StagePlan.SoakID == plan.SoakID
	return isSameSoak && !s.event.Rollout.IsPaused && s.AssessReports().IsMet()
}

// waitForAskingNode fails with kv.ErrConflict or errRolloutChanged unless that node seems to have failed.
func (s *Service) waitForAskingNode(ctx context.Context, stored kv.Record[soakRecord], event protocol.TagEvent, sleep func(context.Context, time.Duration) error) error {
	for range askTakeoverDelay / pollInterval {
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
		if s.soaks.mirror.Get(stored.Key).Revision > stored.Revision {
			return kv.ErrConflict
		}
		if latest, _, err := s.store.Tags.GetCachedTag(ctx, event.Reference()); err == nil && latest.Sequence > event.Sequence {
			return errRolloutChanged
		}
	}
	return nil
}

func describeRefusal(assessment protocol.SoakAssessment, err error) string {
	if err != nil {
		return protocol.TruncateText(err.Error(), maxRefusalLength)
	}
	refusal := fmt.Sprintf("%d of %d robots were confirmed", assessment.HealthyCount, assessment.RobotCount)
	for _, robot := range assessment.Blockers {
		if robot.IsReady { // The status has the others.
			return fmt.Sprintf("%s; %s at %s: %s", refusal, robot.Name, robot.Site, robot.Reason)
		}
	}
	return refusal
}

// deleteEndedSoaks is repeated, so it ignores errors.
func (s *Service) deleteEndedSoaks(ctx context.Context) {
	for _, stored := range s.soaks.mirror.ListUnordered() {
		tag, _ := protocol.ParseReference(stored.Key)
		isRunning := func() bool {
			event, _, err := s.store.Tags.GetCachedTag(ctx, tag)
			return err != nil || event.StagePlan.IsRunning()
		}
		if isRunning() || s.store.Tags.SyncTags(ctx) != nil || isRunning() {
			continue
		}
		table := s.soaks.table
		_, _ = s.store.KV.Commit(ctx, kv.Transaction{If: []kv.Condition{table.IfUnchanged(stored)}, Then: []kv.Operation{table.Delete(stored.Key)}})
	}
}
