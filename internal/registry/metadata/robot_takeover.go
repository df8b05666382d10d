package metadata

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// takeOverScopes gives robot the pins and selections of the keys whose store it has replaced at its site. The robot gets
// no credentials before it succeeds, and each enrollment and renewal repeats what is unfinished.
func (s *RobotStore) takeOverScopes(ctx context.Context, robot Robot) error {
	if robot.StoreGeneration == 0 {
		return nil
	}
	if err := s.store.Tags.SyncTags(ctx); err != nil {
		return err
	}
	for _, former := range s.identities.listRecordsAtStore(robot) {
		if former.Value.Site != robot.Site || former.Value.StoreGeneration >= robot.StoreGeneration {
			continue
		}
		// A restore refuses the write, and the next renewal repeats it.
		if err := s.store.Tags.moveRobotScope(ctx, former.Value.GetID(), robot); err != nil && !errors.Is(err, ErrRestoring) {
			return err
		}
	}
	return nil
}

// ListMinSequences returns protocol.Enrollment.MinSequences for robot, whose enrollment has succeeded.
func (s *TagStore) ListMinSequences(ctx context.Context, robot Robot) (map[string]uint64, error) {
	if robot.StoreGeneration == 0 {
		return nil, nil
	}
	if err := s.SyncTags(ctx); err != nil {
		return nil, err
	}
	sequences := map[string]uint64{}
	for _, tag := range s.tagMirror.List() {
		if !tag.Value.isLive() || !tag.Value.hasOverrides() {
			continue
		}
		event, err := s.loadOverrides(ctx, tag.Value)
		if err != nil && !protocol.HasCode(err, protocol.CodeNotFound) {
			return nil, err
		}
		if !event.Rollout.Pins[robot.GetID()].IsZero() || slices.Contains(event.Rollout.Robots, robot.GetID()) {
			sequences[event.Reference().String()] = event.Sequence
		}
	}
	return sequences, nil
}

// moveRobotScope changes each tag that pins or selects formerID.
func (s *TagStore) moveRobotScope(ctx context.Context, formerID string, robot Robot) error {
	for _, tag := range s.tagMirror.List() {
		if !tag.Value.isLive() || !tag.Value.hasOverrides() {
			continue
		}
		cached, err := s.loadOverrides(ctx, tag.Value)
		for _, buildChange := range []scopeChangeBuilder{s.buildPinMove, buildSelectionCopy} {
			if err == nil {
				err = s.applyScopeChange(ctx, cached, formerID, robot, buildChange)
			}
		}
		if err != nil && !protocol.HasCode(err, protocol.CodeNotFound) {
			return err
		}
	}
	return nil
}

// A scopeChangeBuilder modifies event.Rollout, but none of its slices and maps. It returns no Action if event needs no change.
type scopeChangeBuilder func(ctx context.Context, event *protocol.TagEvent, formerID string, robot Robot) (protocol.RolloutChange, error)

// errTagChanged reports that a tag was written after a scopeChangeBuilder has read it.
var errTagChanged = errors.New("the tag has changed")

func (s *TagStore) applyScopeChange(ctx context.Context, event protocol.TagEvent, formerID string, robot Robot, buildChange scopeChangeBuilder) error {
	for {
		change, err := buildChange(ctx, &event, formerID, robot)
		if err != nil || change.Action == "" {
			return err
		}
		change.RequestID, change.Tag = protocol.GenerateRequestID(), event.Reference()
		change.Robots = []protocol.RobotRequest{{Site: robot.Site, Robot: robot.Name}}
		_, err = s.ChangeRollout(ctx, change, func(current *protocol.TagEvent, _ *rollout.State, _ object.Digest) error {
			if current.Sequence != event.Sequence {
				return errTagChanged
			}
			current.Rollout = event.Rollout
			return nil
		})
		if !errors.Is(err, errTagChanged) {
			return err
		}
		if event, err = s.GetTag(ctx, change.Tag); err != nil {
			return err
		}
	}
}

// buildPinMove keeps the expiry of the pin. A pin that robot already has outranks that of formerID.
func (s *TagStore) buildPinMove(ctx context.Context, event *protocol.TagEvent, formerID string, robot Robot) (change protocol.RolloutChange, err error) {
	version, isPinned := event.Rollout.Pins[formerID]
	if !isPinned {
		return change, nil
	}
	pins := maps.Clone(event.Rollout.Pins)
	delete(pins, formerID)
	if event.Rollout.Pins = pins; !pins[robot.GetID()].IsZero() {
		return protocol.RolloutChange{Action: protocol.RolloutUnpin, Sites: []string{formerID}}, nil
	}

	pins[robot.GetID()], change = version, protocol.RolloutChange{Action: protocol.RolloutPin, Sites: []string{robot.GetID()}}
	if state, hasLog := event.SiteRecords.(*rollout.State); hasLog {
		if expiry := state.ListPinExpiries()[formerID]; expiry != 0 {
			var uptime time.Duration
			uptime, err = s.store.Clock.GetUptime(ctx)
			change.PinDuration = max(expiry-UptimeStep-uptime, 1) // The inverse of computePinExpiry.
		}
	}
	return change, err
}

// buildSelectionCopy leaves formerID selected, as its failures are. A pause holds robot back, which runs no candidate yet.
func buildSelectionCopy(_ context.Context, event *protocol.TagEvent, formerID string, robot Robot) (protocol.RolloutChange, error) {
	if !slices.Contains(event.Rollout.Robots, formerID) || event.Rollout.IsSelected(robot.GetID()) {
		return protocol.RolloutChange{}, nil
	}
	event.Rollout.Robots = slices.Sorted(slices.Values(append(slices.Clone(event.Rollout.Robots), robot.GetID())))
	return protocol.RolloutChange{Action: protocol.RolloutExpand}, nil
}
