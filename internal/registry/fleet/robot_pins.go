package fleet

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

const (
	// maxPinDuration keeps the sum with the cluster's uptime far from an overflow.
	maxPinDuration = 10 * 365 * 24 * time.Hour
	// maxPinnedRobotCount limits one command, and the pinned robots of protocol.RolloutStatus.NamedRobots.
	maxPinnedRobotCount = 1000
	// maxNamedSelectionCount limits the selected robots of protocol.RolloutStatus.NamedRobots.
	maxNamedSelectionCount = 100
)

// resolveRobots returns request with the IDs of its Robots as its Sites.
func (s *Service) resolveRobots(ctx context.Context, request protocol.RolloutChange) (protocol.RolloutChange, error) {
	isRobotPin := request.Action == protocol.RolloutPin && len(request.Robots) > 0
	selectsRobots := request.Action == protocol.RolloutStart || request.Action == protocol.RolloutExpand
	switch {
	case request.PinDuration < 0, request.PinDuration > maxPinDuration, request.PinDuration != 0 && !isRobotPin:
		return request, protocol.Errorf(protocol.CodeInvalid, "invalid expiry %s: expected at most %s, for the pin of a robot", request.PinDuration, maxPinDuration)
	case request.Selection != nil && !selectsRobots:
		return request, protocol.Errorf(protocol.CodeInvalid, "%s takes no selection", request.Action)
	case len(request.Robots) == 0:
		return request, nil
	case !request.Action.ChangesPins(), len(request.Sites) > 0, len(request.Robots) > maxPinnedRobotCount:
		return request, protocol.Errorf(protocol.CodeInvalid, "invalid robots: expected a pin or unpin of at most %d robots, and of no whole site", maxPinnedRobotCount)
	}

	for _, name := range request.Robots {
		robot, err := s.store.Robots.FindRobot(ctx, name)
		if err != nil {
			return request, err
		}
		if isRobotPin && !robot.IsActive() {
			return request, protocol.Errorf(protocol.CodeNotFound, "robot %q of site %q is removed, revoked or replaced", name.Robot, name.Site)
		}
		request.Sites = append(request.Sites, robot.GetID())
	}
	return request, nil
}

// removeExpiredPins unpins the robots whose pins have expired. Every node calls it, and one of them writes each change. A
// failure is repeated by the next call.
func (s *Service) removeExpiredPins(ctx context.Context) {
	tags, uptime, err := s.store.Tags.ListTagsWithExpiredPins(ctx)
	for _, tag := range tags {
		err = errors.Join(err, s.removeTagPins(metadata.WithAudit(ctx), tag, uptime))
	}
	if err != nil {
		s.config.Logger.Debug("repeat the removal of expired pins", "error", err)
	}
}

// removeTagPins removes the pins of tag that expire at uptime or earlier.
func (s *Service) removeTagPins(ctx context.Context, tag protocol.Reference, uptime time.Duration) error {
	checked, err := s.store.Tags.GetTag(ctx, tag)
	if err != nil {
		return err
	}
	change := protocol.RolloutChange{RequestID: protocol.GenerateRequestID(), Action: protocol.RolloutUnpin, Tag: tag}
	expiries := listPinExpiries(checked)
	for _, scope := range slices.Sorted(maps.Keys(expiries)) {
		if expiries[scope] <= uptime {
			change.Sites = append(change.Sites, scope)
		}
	}
	if len(change.Sites) == 0 {
		return nil
	}

	_, err = s.store.Tags.ChangeRollout(ctx, change, func(event *protocol.TagEvent, state *rollout.State, source object.Digest) error {
		if event.Sequence != checked.Sequence { // An operator may have renewed a pin.
			return errRolloutChanged
		}
		return rollout.Command{RolloutChange: change}.ModifyEvent(event, state, source)
	})
	if err == nil {
		s.config.Logger.Info("pins expired", "tag", tag, "robots", change.Sites[:min(len(change.Sites), maxNamedSelectionCount)])
	}
	return err
}

func listPinExpiries(event protocol.TagEvent) map[string]time.Duration {
	if state, hasLog := event.SiteRecords.(*rollout.State); hasLog && len(event.Rollout.Pins) > 0 {
		return state.ListPinExpiries()
	}
	return nil
}

// listNamedRobots returns protocol.RolloutStatus.NamedRobots.
func (s *Service) listNamedRobots(ctx context.Context, event protocol.TagEvent) (named []protocol.NamedRobot, err error) {
	var pinned []string
	for scope := range event.Rollout.Pins {
		if protocol.IsRobotID(scope) {
			pinned = append(pinned, scope)
		}
	}
	slices.Sort(pinned)
	selected := event.Rollout.Robots
	robotIDs := slices.Concat(pinned[:min(len(pinned), maxPinnedRobotCount)], selected[:min(len(selected), maxNamedSelectionCount)])
	slices.Sort(robotIDs)

	var uptime time.Duration
	expiries := listPinExpiries(event)
	if len(expiries) > 0 {
		uptime, err = s.store.Clock.GetUptime(ctx)
	}
	var site string
	names := map[string]string{}
	for _, robotID := range slices.Compact(robotIDs) {
		if site != protocol.GetScopeSite(robotID) {
			site = protocol.GetScopeSite(robotID)
			for _, robot := range s.store.Robots.ListRobots(site) {
				names[robot.GetID()] = robot.Name
			}
		}
		robot := protocol.NamedRobot{ID: robotID, Site: site, Name: names[robotID]}
		if expiry, found := expiries[robotID]; found {
			robot.PinSeconds = new(int64(max(0, expiry-metadata.UptimeStep-uptime).Seconds()))
		}
		named = append(named, robot)
	}
	return named, err
}
