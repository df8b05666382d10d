package fleet

// What the rollouts of its repositories show to a token with patterns, which does not see the fleet.

import (
	"context"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// siteAccessReason precedes the patterns of a site.
const siteAccessReason = "the robot's site allows only the repositories "

// hideOtherRepositories returns reason, which describes robot, or a general one if it names a repository that the caller of ctx may not use.
func hideOtherRepositories(ctx context.Context, robot *protocol.RobotStatus, reason string) string {
	caller := access.GetPrincipal(ctx)
	isHidden := func(tag protocol.TagProgress) bool {
		return !caller.Repositories.Allows(tag.Tag.Repository) && strings.Contains(reason, tag.Tag.Repository)
	}
	switch {
	case len(caller.StatedRepositories) == 0:
		return reason
	case strings.HasPrefix(reason, siteAccessReason):
		return "the robot's site does not allow this repository"
	case reason == robot.StallReason && slices.ContainsFunc(robot.Tags, isHidden):
		return "the robot reports a problem with another repository"
	}
	return reason
}

// selectReadingSites returns those of sites that may read repository. It modifies sites.
func (s *Service) selectReadingSites(sites []string, repository string) []string {
	return slices.DeleteFunc(sites, func(site string) bool { return !s.store.Sites.MaySiteRead(site, repository) })
}
