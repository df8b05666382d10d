package rollout

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// SetSelection returns change with the limits of s. A stage with only a Percent is the command with only that, so 100 completes the rollout.
func (s Stage) SetSelection(change protocol.RolloutChange) protocol.RolloutChange {
	change.Sites, change.Percent, change.Selection = nil, s.Percent, nil
	if s.Selector != "" || s.RobotsPerSite != 0 {
		change.Percent, change.Selection = 0, &protocol.Selection{Percent: s.Percent, Selector: s.Selector, RobotsPerSite: s.RobotsPerSite}
	}
	return change
}

// Validate fails with protocol.CodeInvalid if s has no limit, or an invalid one.
func (s Stage) Validate() error {
	_, err := s.parseSelector()
	return err
}

func (s Stage) parseSelector() (Selector, error) {
	switch {
	case s == Stage{}:
		return Selector{}, protocol.Errorf(protocol.CodeInvalid, "invalid selection: expected a percentage, a selector or a number of robots per site")
	case s.Percent < 0, s.Percent > 100:
		return Selector{}, protocol.Errorf(protocol.CodeInvalid, "invalid percent %d: expected 1 to 100", s.Percent)
	case s.RobotsPerSite < 0:
		return Selector{}, protocol.Errorf(protocol.CodeInvalid, "invalid number of robots per site %d: expected 1 or more", s.RobotsPerSite)
	case s.Selector == "":
		return Selector{}, nil
	default:
		return ParseSelector(s.Selector)
	}
}

// applySelection evaluates c.Selection, and adds the result to rollout. It selects no pinned site or robot.
func (c Command) applySelection(rollout *protocol.Rollout) error {
	selection := *c.Selection
	selector, err := Stage{Percent: selection.Percent, Selector: selection.Selector, RobotsPerSite: selection.RobotsPerSite}.parseSelector()
	if err != nil {
		return err
	}
	if c.Percent != 0 || len(c.Sites) > 0 {
		return protocol.Errorf(protocol.CodeInvalid, "invalid selection: the change has a percentage or sites outside of it")
	}
	isEligible := func(robot Robot) bool {
		_, isPinned := rollout.FindPin(robot.ID)
		return robot.FollowsTag && !isPinned && selector.MatchesLabels(robot.Labels)
	}

	sites := c.Fleet.Sites
	if len(selection.Sites) > 0 {
		sites = uniteScopes(nil, selection.Sites)
	}
	if sites = c.Fleet.selectScopes(sites, isEligible); len(sites) == 0 {
		return protocol.Errorf(protocol.CodeNotFound, "the selection matches no robot that follows %s and has no pin: see 'wisp fleet status --selector'", c.Tag)
	}
	if selection.Percent > 0 {
		sites = selectShare(sites, selection.Percent, *rollout)
	}

	var addedSites, addedRobots []string
	isExcluded := func(robot Robot) bool { return !selector.MatchesLabels(robot.Labels) }
	for _, site := range sites {
		robots := c.Fleet.ListRobots(site)
		switch {
		case rollout.IsSelected(site):
		case selection.RobotsPerSite == 0 && selector.MatchesLabels(c.Fleet.GetSiteLabels(site)) && !slices.ContainsFunc(robots, isExcluded):
			addedSites = append(addedSites, site)
		default:
			addedRobots = append(addedRobots, selectRobots(robots, isEligible, selection.RobotsPerSite, *rollout)...)
		}
	}
	if err := c.Fleet.checkAgents(addedRobots); err != nil {
		return err
	}
	rollout.Sites, rollout.Robots = uniteScopes(rollout.Sites, addedSites), uniteScopes(rollout.Robots, addedRobots)
	return nil
}

// selectShare returns percent of sites. Those at which rollout has selected something come first.
func selectShare(sites []string, percent int, rollout protocol.Rollout) []string {
	var selected, others []string
	for _, site := range sites {
		if rollout.HasSelection(site) {
			selected = append(selected, site)
		} else {
			others = append(others, site)
		}
	}
	count := computeShare(len(sites), percent)
	return append(selectFirstRanks(selected, count, rollout.Candidate), selectFirstRanks(others, count-len(selected), rollout.Candidate)...)
}

// selectRobots returns the IDs of the further robots of one site with which maxCount eligible ones are selected, or all of
// them if that is zero. It prefers those that are online, because the rollout would wait for any other.
func selectRobots(robots []Robot, isEligible func(Robot) bool, maxCount int, rollout protocol.Rollout) []string {
	var online, offline []string
	missingCount := maxCount
	for _, robot := range robots {
		switch {
		case !isEligible(robot), !protocol.IsRobotID(robot.ID):
		case rollout.IsSelected(robot.ID):
			missingCount--
		case robot.IsOffline:
			offline = append(offline, robot.ID)
		default:
			online = append(online, robot.ID)
		}
	}
	if maxCount == 0 {
		return append(online, offline...)
	}
	return append(selectFirstRanks(online, missingCount, rollout.Candidate), selectFirstRanks(offline, missingCount-len(online), rollout.Candidate)...)
}

// selectFirstRanks returns at most count of scopes. Their order depends on the candidate, so that not always the same ones go first.
func selectFirstRanks(scopes []string, count int, candidate object.Digest) (selected []string) {
	if count <= 0 {
		return nil
	}
	type rankedScope struct {
		scope string
		rank  object.Digest
	}
	ranked, prefix := make([]rankedScope, len(scopes)), candidate.Hex()
	for index, scope := range scopes {
		ranked[index] = rankedScope{scope, object.ComputeDigest([]byte(prefix + scope))}
	}
	slices.SortFunc(ranked, func(left, right rankedScope) int { return left.rank.Compare(right.rank) })
	for _, entry := range ranked[:min(count, len(ranked))] {
		selected = append(selected, entry.scope)
	}
	return selected
}

// computeShare rounds up.
func computeShare(count, percent int) int { return (count*percent + 99) / 100 }

// uniteScopes returns a new, sorted list of the distinct elements of both lists.
func uniteScopes(scopes, added []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(scopes, added))))
}

// checkAgents fails if the site of a robot among scopes has an agent of release 3, which takes the site's version for its own.
func (f Fleet) checkAgents(scopes []string) error {
	var checkedSite string
	for _, scope := range scopes {
		site := protocol.GetScopeSite(scope)
		if site == scope || site == checkedSite {
			continue
		}
		if name := f.FindRelease3Robot(site); name != "" {
			return protocol.Errorf(protocol.CodeConflict,
				"site %q cannot give single robots a version, because robot %q runs an agent of release 3: upgrade it, run 'wisp robot remove' if it is gone, or select the whole site", site, name)
		}
		checkedSite = site
	}
	return nil
}
