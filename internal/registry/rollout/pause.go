package rollout

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// pauseRollout leaves the candidate only to the robots that run it. It gives the candidate to no further robot of a rollout
// that is already paused. An outdated report counts, because the pause would otherwise roll its robot back.
func (c Command) pauseRollout(rollout *protocol.Rollout) {
	sites, robots := rollout.Sites, rollout.Robots
	if rollout.IsPaused {
		sites, robots = rollout.ReachedSites, rollout.ReachedRobots
	}
	isActive := func(robot Robot) bool {
		return robot.Image.Digest == rollout.Candidate && robot.Image.IsReady() && robot.Image.ActiveDigest.IsZero()
	}
	isHeldBack := func(robot Robot) bool { return robot.FollowsTag && !isActive(robot) }

	var reachedSites, addedRobots []string
	for _, site := range c.Fleet.selectScopes(sites, isActive) {
		members := c.Fleet.ListRobots(site)
		if !slices.ContainsFunc(members, isHeldBack) {
			reachedSites = append(reachedSites, site)
			continue
		}
		if !c.Fleet.CanNameRobots || c.Fleet.FindRelease3Robot(site) != "" {
			continue // Release 3 has one version for a whole site, so its active robots return too.
		}
		for _, robot := range members {
			if isActive(robot) && protocol.IsRobotID(robot.ID) {
				addedRobots = append(addedRobots, robot.ID)
			}
		}
	}
	rollout.ReachedSites, rollout.ReachedRobots = reachedSites, uniteScopes(c.Fleet.selectScopes(robots, isActive), addedRobots)
	// Their sites are selected already, but only a selection or a pin gives a robot its own state.
	rollout.Robots = uniteScopes(rollout.Robots, addedRobots)

	// A resumption accepts FailedKeys. An operator's pause prints the status, and the registry's shows only its reason.
	if !rollout.IsPaused && (rollout.PauseReason == "" || c.ShowsFailures) {
		rollout.FailedKeys = c.Fleet.listFailedKeys(*rollout)
	}
	rollout.IsPaused = true
}

// RecomputePause returns paused, which has a PauseReason, as if it were paused only now. It may give the candidate to further robots.
func (c Command) RecomputePause(paused protocol.Rollout) protocol.Rollout {
	paused.IsPaused = false
	c.pauseRollout(&paused)
	return paused
}
