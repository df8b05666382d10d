package fleet

import (
	"context"
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/base/batch"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

func (s *Service) applyRolloutChange(ctx context.Context, request protocol.RolloutChange, wrap changeWrapper) (record protocol.TagRecord, err error) {
	if request.Action.ChangesPins() || request.IgnoresWindow { // An admin has set the windows.
		if err := access.GetPrincipal(ctx).CheckScope(protocol.ScopeAdmin); err != nil {
			return record, err
		}
	}
	if request.Action.ChangesPins() {
		if err := s.sites.mirror.Sync(ctx); err != nil {
			return record, err
		}
		if err := s.storeTagFailures(ctx, request.Tag); err != nil { // Whether a failure counts depends on the pins at its time.
			return record, err
		}
	}

	if request, err = s.resolveRobots(ctx, request); err != nil {
		return s.recordRefusal(ctx, request, err)
	}

	guard := ingest.FollowerGuard{Metadata: s.store, ListFollowerPlatforms: s.ListFollowerPlatforms, Pages: s.config.Pages}
	guard.FindVerifyingFollower, guard.FindRelease3Follower = s.FindVerifyingFollower, s.FindRelease3Follower
	if request.Action == protocol.RolloutPin {
		guard.FindVerifyingFollower = func(tag protocol.Reference) string { return s.findVerifyingFollowerAtSites(tag, request.Sites) }
		guard.ListFollowerPlatforms = func(ctx context.Context, tag protocol.Reference) ([]string, error) {
			return s.listPlatformsAtSites(ctx, tag, func() []string { return request.Sites })
		}
	}
	if request.Action == protocol.RolloutPin && request.Source == (protocol.Reference{}) {
		s.waitForCurrentReports(ctx, request)
	}
	return s.store.Tags.ChangeRollout(ctx, request, func(event *protocol.TagEvent, state *rollout.State, source object.Digest) error {
		if condition := request.Condition; condition != nil && condition.Sequence != event.Sequence {
			return protocol.Errorf(protocol.CodeConflict, "tag %s has changed: expected sequence %d, actual sequence %d", request.Tag, condition.Sequence, event.Sequence)
		}
		fleet, err := s.describeFleetForCommand(ctx, request, *event)
		if err != nil {
			return err
		}
		command := rollout.Command{RolloutChange: request, Fleet: fleet}
		return wrap(event, func() error { return command.ModifyEvent(event, state, source) })
	}, guard.SelectGuards(request.IsForced)...)
}

// describeFleetForCommand checks the sites that request names, and reads only what deciding it needs.
func (s *Service) describeFleetForCommand(ctx context.Context, request protocol.RolloutChange, current protocol.TagEvent) (rollout.Fleet, error) {
	fleet, err := s.describeFleet(ctx, current)
	if err != nil || request.Action == protocol.RolloutUnpin { // A site that no longer exists can be unpinned.
		return fleet, err
	}
	if request.Selection != nil {
		return s.describeFleetForSelection(ctx, fleet, request)
	}
	if len(request.Robots) > 0 { // resolveRobots has found them.
		return fleet, nil
	}
	selectsByPercent := request.Percent > 0 && request.Percent < 100
	if selectsByPercent || len(request.Sites) > 0 {
		if fleet.Sites, err = s.listSites(ctx, request.Sites...); err != nil {
			return fleet, err
		}
	}
	switch {
	case selectsByPercent:
		fleet.Sites = s.selectReadingSites(slices.Clone(fleet.Sites), request.Tag.Repository)
		if len(access.GetPrincipal(ctx).StatedRepositories) > 0 && !protocol.IsSiteData(request.Tag.Repository) { // A site without patterns may be any customer's.
			fleet.IsHidden = func(site string) bool {
				return len(s.store.Sites.GetCachedRepositories(protocol.TokenInfo{Site: site})) == 0
			}
		}
		return preloadRobots(fleet, fleet.Sites), nil
	case request.Action == protocol.RolloutRollBack, request.Action == protocol.RolloutPin:
		return fleet, nil
	default:
		return preloadRobots(fleet, current.Rollout.ListSelectedSites()), nil
	}
}

// preloadRobots returns fleet with a snapshot of the robots at sites, which it reads in parallel. A rule reads them several times.
func preloadRobots(fleet rollout.Fleet, sites []string) rollout.Fleet {
	listRobots := fleet.ListRobots
	chunks, _ := batch.MapChunks(sites, sitesPerChunk, func(names []string) (robots [][]rollout.Robot, _ error) {
		for _, name := range names {
			robots = append(robots, listRobots(name))
		}
		return robots, nil
	})
	preloaded := make(map[string][]rollout.Robot, len(sites))
	for index, robots := range slices.Concat(chunks...) {
		preloaded[sites[index]] = robots
	}
	fleet.ListRobots = func(site string) []rollout.Robot {
		if robots, found := preloaded[site]; found {
			return robots
		}
		return listRobots(site)
	}
	return fleet
}

// describeFleet returns the state of the reports at the call, or a later one. It leaves Sites empty.
func (s *Service) describeFleet(ctx context.Context, event protocol.TagEvent) (rollout.Fleet, error) {
	listMembers, err := s.syncMembers(ctx)
	canNameRobots, formatErr := s.store.Format.HasRelease4Format(ctx)
	if err := errors.Join(err, formatErr, s.failures.mirror.Sync(ctx)); err != nil {
		return rollout.Fleet{}, err
	}
	failures, err := s.listCandidateFailures(ctx, event)
	listRobots := func(site string) []rollout.Robot { return describeMembers(site, listMembers(site), event.Reference()) }
	return rollout.Fleet{
		ListRobots: listRobots, Failures: failures, CanNameRobots: canNameRobots, GetSiteLabels: s.store.Labels.GetSiteLabels,
		FindRelease3Robot: func(site string) string { return findRelease3Member(listMembers(site)) },
	}, err
}

// describeMembers returns an element for each of members, which are those of site.
func describeMembers(site string, members []member, tag protocol.Reference) []rollout.Robot {
	robots := make([]rollout.Robot, 0, len(members))
	for _, robot := range members {
		robots = append(robots, rollout.Robot{
			ID: robot.getID(site), Name: robot.enrollment.Name,
			FollowsTag: slices.Contains(robot.listFollowedTags(members), tag), Image: robot.getImage(tag), IsOutdated: robot.record.IsOutdated,
		})
	}
	return robots
}

// listSites returns the sorted names of all sites, and fails unless they include required.
func (s *Service) listSites(ctx context.Context, required ...string) ([]string, error) {
	if err := s.store.Robots.SyncRobots(ctx); err != nil {
		return nil, err
	}
	sites := s.store.Robots.ListSites()
	for _, site := range required {
		if _, found := slices.BinarySearch(sites, site); !found {
			return nil, newSiteNotFoundError(site)
		}
	}
	return sites, nil
}

func newSiteNotFoundError(site string) error {
	return protocol.Errorf(protocol.CodeNotFound, "site %q not found: 'wisp token create --site' creates a site", site)
}
