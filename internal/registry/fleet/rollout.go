package fleet

import (
	"cmp"
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

func (s *Service) changeRollout(ctx context.Context, request protocol.RolloutChange) (record protocol.TagRecord, err error) {
	if request.Action.ChangesPins() {
		if err := access.GetPrincipal(ctx).CheckScope(protocol.ScopeAdmin); err != nil {
			return record, err
		}
	}

	guard := ingest.PlatformGuard{Metadata: s.store, ListFollowerPlatforms: s.ListFollowerPlatforms, Pages: s.config.Pages}
	if request.Action == protocol.RolloutPin {
		guard.ListFollowerPlatforms = func(ctx context.Context, tag protocol.Reference) ([]string, error) {
			return s.listPlatformsAtSites(ctx, tag, func() []string { return request.Sites })
		}
	}
	if request.Action == protocol.RolloutPin && request.Source == (protocol.Reference{}) {
		s.waitForCurrentReports(ctx, request)
	}
	return s.store.Tags.ChangeRollout(ctx, request, func(event *protocol.TagEvent, state *rollout.State, source object.Digest) error {
		fleet, err := s.describeFleet(ctx, request.Tag)
		if err == nil && request.Action != protocol.RolloutUnpin { // A site that no longer exists can be unpinned.
			fleet.Sites, err = s.listSites(ctx, request.Sites...)
		}
		if err != nil {
			return err
		}
		return rollout.Command{RolloutChange: request, Fleet: fleet}.ModifyEvent(event, state, source)
	}, guard.SelectGuards(request.IsForced)...)
}

// describeFleet returns the state of the reports at the call, or a later one. It leaves Sites empty.
func (s *Service) describeFleet(ctx context.Context, tag protocol.Reference) (rollout.Fleet, error) {
	listMembers, err := s.syncMembers(ctx)
	listRobots := func(site string) (robots []rollout.Robot) {
		members := listMembers(site)
		for _, robot := range members {
			robots = append(robots, rollout.Robot{
				Name: robot.enrollment.Name, KeyID: cmp.Or(robot.enrollment.KeyID, robot.record.KeyID),
				FollowsTag: slices.Contains(robot.listFollowedTags(members), tag), Image: robot.getImage(tag),
			})
		}
		return robots
	}
	return rollout.Fleet{ListRobots: listRobots, GetLatestKeyID: s.store.Robots.GetLatestKeyID}, err
}

// listSites returns the sorted names of all sites, and fails unless they include required.
func (s *Service) listSites(ctx context.Context, required ...string) ([]string, error) {
	if err := s.store.Robots.SyncRobots(ctx); err != nil {
		return nil, err
	}
	sites := s.store.Robots.ListSites()
	for _, site := range required {
		if _, found := slices.BinarySearch(sites, site); !found {
			return nil, protocol.Errorf(protocol.CodeNotFound, "site %q not found: 'wisp token create --site' creates a site", site)
		}
	}
	return sites, nil
}
