package workload

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// actionSetTag stands for "wisp tag set" in a list of rollout actions.
const actionSetTag protocol.RolloutAction = "set"

// rolloutModel specifies which version of a tag one site gets, as docs/rollouts.md describes it.
type rolloutModel struct{ version, candidate, pin object.Digest }

func (m *rolloutModel) applyAction(action protocol.RolloutAction, source object.Digest) {
	switch action {
	case actionSetTag, protocol.RolloutExpand:
		m.version, m.candidate = source, object.Digest{}
	case protocol.RolloutStart, protocol.RolloutResume:
		m.candidate = source
	case protocol.RolloutRollBack, protocol.RolloutPause: // For a site that keeps the candidate, see applyPauseOutcome.
		m.candidate = object.Digest{}
	case protocol.RolloutPin:
		m.pin = source
	case protocol.RolloutUnpin:
		m.pin = object.Digest{}
	}
}

// drawActions returns one of the series of actions after which the site gets target.
func (s *Site) drawActions(target object.Digest) (actions []protocol.RolloutAction) {
	switch choice := s.random.IntN(6); {
	case s.HasPauses && !s.rollout.version.IsZero():
		actions = append(actions, protocol.RolloutStart, protocol.RolloutPause, protocol.RolloutResume, protocol.RolloutExpand)
	case s.rollout.version == target && !s.rollout.candidate.IsZero():
		actions = append(actions, protocol.RolloutRollBack)
	case s.rollout.version.IsZero() || choice < 3:
		actions = append(actions, actionSetTag)
	case choice == 3:
		actions = append(actions, protocol.RolloutStart)
	case choice == 4:
		actions = append(actions, protocol.RolloutStart, protocol.RolloutExpand)
	default:
		return append(actions, protocol.RolloutPin)
	}
	if !s.rollout.pin.IsZero() {
		actions = append(actions, protocol.RolloutUnpin)
	}
	return actions
}

// releaseVersion gives target to the site, and returns the sequence at which the site gets it.
func (s *Site) releaseVersion(ctx context.Context, target protocol.Reference) (sequence uint64, err error) {
	for _, action := range s.drawActions(target.Digest) {
		if action == protocol.RolloutPause || action == protocol.RolloutResume {
			_ = notify.Sleep(ctx, DrawDuration(s.random, 2*time.Second)) // The request checks ctx.
		}
		write := s.recordAction(ctx, action, target, sequence)
		if sequence, err = write.Sequence, requireSuccess(write); err != nil {
			break
		}
	}
	return sequence, err
}

// recordAction records the action as a write of the sequence and digest that the site must see. previousSequence
// is that of the preceding action of the release.
func (s *Site) recordAction(ctx context.Context, action protocol.RolloutAction, target protocol.Reference, previousSequence uint64) history.Operation {
	hadOverride := !cmp.Or(s.rollout.pin, s.rollout.candidate).IsZero()
	s.rollout.applyAction(action, target.Digest)
	override := cmp.Or(s.rollout.pin, s.rollout.candidate)
	write := history.Operation{
		Kind: history.KindSetTag, Client: s.name, Reference: GetFollowedTag(s.name).String(), Digest: cmp.Or(override, s.rollout.version).String(),
	}
	if hadOverride || !override.IsZero() {
		write.RolloutAction = string(action)
	}
	write = measureCall(write, func(write *history.Operation) error {
		record, err := s.sendAction(ctx, action, target)
		if write.Sequence = record.Sequence; err == nil && !override.IsZero() {
			write.Sequence++
		}
		return err
	})
	write.Node = s.getNodeName()
	if action == protocol.RolloutPause && write.Outcome == history.OutcomeOK {
		isAnyReady, _ := s.probe.PollReadiness(previousSequence)
		write = applyPauseOutcome(write, s.name, s.readRolloutStatus(ctx), isAnyReady || target == s.previous, target.Digest)
	}
	s.Recorder.RecordOperation(write)
	return write
}

// readRolloutStatus returns the status of the followed tag, or the zero value if the request fails.
func (s *Site) readRolloutStatus(ctx context.Context) protocol.RolloutStatus {
	reader := *s.worker // The copy leaves the order in which the writes use the nodes unchanged.
	status, _ := invokeUntilDefinite(ctx, &reader, protocol.GetRolloutStatus, GetFollowedTag(s.name))
	return status
}

// applyPauseOutcome changes pause, which returns site to the tag's version, into a write of candidate with the next sequence
// if site keeps candidate. That requires that the pause's event lists site, and hasCandidate, which is read from the robots' disks.
// A registry that lists a site without the candidate therefore violates linearizability.
// If the event lists single robots, they keep candidate, and the whole site sees the next sequence.
func applyPauseOutcome(pause history.Operation, site string, status protocol.RolloutStatus, hasCandidate bool, candidate object.Digest) history.Operation {
	switch rollout := status.Tag.Rollout; {
	case !hasCandidate || status.Tag.Sequence != pause.Sequence:
	case slices.Contains(rollout.ReachedSites, site):
		pause.Sequence, pause.Digest = pause.Sequence+1, candidate.String()
	case len(rollout.ReachedRobots) > 0:
		pause.Sequence, pause.Kept.Digest = pause.Sequence+1, candidate.String()
		for _, robot := range status.NamedRobots {
			if slices.Contains(rollout.ReachedRobots, robot.ID) {
				pause.Kept.Robots = append(pause.Kept.Robots, robot.Name)
			}
		}
	}
	return pause
}

func (s *Site) sendAction(ctx context.Context, action protocol.RolloutAction, target protocol.Reference) (protocol.TagRecord, error) {
	change := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: action, Tag: GetFollowedTag(s.name), Sites: []string{s.name}}
	switch action {
	case actionSetTag:
		return invokeUntilDefinite(ctx, s.worker, protocol.SetTag, protocol.SetTagRequest{RequestID: change.RequestID, Source: target, Target: change.Tag})
	case protocol.RolloutStart, protocol.RolloutPin:
		change.Source = target
	case protocol.RolloutExpand:
		change.Percent = 100
	}
	return invokeUntilDefinite(ctx, s.worker, protocol.ChangeRollout, change)
}
