package rollout

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Robot is what the rules need to know about one robot and one tag.
type Robot struct {
	// ID is the robot's scope. It is that of its site if the registry lacks its enrollment.
	ID         string
	Name       string
	FollowsTag bool
	// Image is the latest reported image of the tag, or zero.
	Image protocol.ImageStatus
	// IsOutdated reports that later reports may have been lost, as in a restore.
	IsOutdated bool
	// Labels include those of the site. Labels and IsOffline are set only for a protocol.Selection.
	Labels    protocol.Labels
	IsOffline bool
}

// Fleet describes the robots for one tag.
type Fleet struct {
	// Sites has the sorted names of all sites. Only a percentage and a protocol.Selection read it.
	Sites      []string
	ListRobots func(site string) []Robot
	// Failures is the result of MergeFailures for the tag's current rollout.
	Failures      []Failure
	GetSiteLabels func(site string) protocol.Labels
	// FindRelease3Robot returns the name of a robot of site that ignores protocol.TagRecord.Robots, or "".
	FindRelease3Robot func(site string) string
	// IsHidden, unless nil, reports whether the caller may learn of site only as a follower of the tag.
	IsHidden func(site string) bool
	// CanNameRobots is false while a node of release 3 may read the tag.
	CanNameRobots bool
}

// listRobotsIn returns the robots of a site, or the one with an ID.
func (f Fleet) listRobotsIn(scope string) []Robot {
	robots := f.ListRobots(protocol.GetScopeSite(scope))
	if !protocol.IsRobotID(scope) {
		return robots
	}
	if index := slices.IndexFunc(robots, func(robot Robot) bool { return robot.ID == scope }); index >= 0 {
		return robots[index : index+1]
	}
	return nil
}

// selectScopes returns those of scopes that have a robot which matches.
func (f Fleet) selectScopes(scopes []string, matches func(Robot) bool) (selected []string) {
	for _, scope := range scopes {
		if slices.ContainsFunc(f.listRobotsIn(scope), matches) {
			selected = append(selected, scope)
		}
	}
	return selected
}

// Command is a rollout subcommand, with the facts that deciding it needs. The Sites of a pin or unpin include the IDs of its Robots.
type Command struct {
	protocol.RolloutChange
	Fleet Fleet
	// ShowsFailures is set for a pause whose reason states the failures.
	ShowsFailures bool
}

// ModifyEvent sets the version and rollout of event, which describes state, to those after c. source is the version that
// c.Source names, or zero. It modifies no slice or map of event.
func (c Command) ModifyEvent(event *protocol.TagEvent, state *State, source object.Digest) (err error) {
	rollout := &event.Rollout
	switch c.Action {
	case protocol.RolloutStart:
		*rollout = protocol.Rollout{Candidate: source, Pins: rollout.Pins}
	case protocol.RolloutRollBack:
		if rollout.Candidate.IsZero() {
			event.Version, err = state.FindRollbackTarget(c.Tag)
		}
		*rollout = protocol.Rollout{Pins: rollout.Pins}
		return err
	case protocol.RolloutPin, protocol.RolloutUnpin:
		return c.changePins(event, source)
	}
	if rollout.Candidate.IsZero() {
		return protocol.Errorf(protocol.CodeConflict, "tag %s has no staged rollout", c.Tag)
	}
	if c.Action != protocol.RolloutPause && c.MaxFailureCount != nil {
		rollout.MaxFailureCount = *c.MaxFailureCount
	}
	if rollout.MaxFailureCount < 0 {
		return protocol.Errorf(protocol.CodeInvalid, "invalid maximum of %d failures: expected 0 or more", rollout.MaxFailureCount)
	}

	switch c.Action {
	case protocol.RolloutStart, protocol.RolloutExpand:
		return c.expandRollout(event)
	case protocol.RolloutPause:
		c.pauseRollout(rollout)
	case protocol.RolloutResume:
		rollout.ReachedSites, rollout.ReachedRobots, rollout.IsPaused, rollout.PauseReason = nil, nil, false, ""
		return c.acceptFailures(event)
	default:
		return protocol.Errorf(protocol.CodeInvalid, "unknown rollout action %q", c.Action)
	}
	return nil
}

// expandRollout adds c.Selection, or else the named sites, and then others until c.Percent is reached.
func (c Command) expandRollout(event *protocol.TagEvent) error {
	rollout := &event.Rollout
	selectsNothing := c.Percent == 0 && len(c.Sites) == 0 && c.Selection == nil
	switch {
	case c.Percent < 0, c.Percent > 100, selectsNothing:
		return protocol.Errorf(protocol.CodeInvalid, "invalid percent %d: expected 1 to 100, or named sites, a selector or a number of robots per site", c.Percent)
	case rollout.IsPaused:
		return protocol.Errorf(protocol.CodeConflict, "the rollout of %s is paused: resume it first", c.Tag)
	case c.Action == protocol.RolloutExpand && c.Fleet.DescribeExcessFailures(*event) != "": // The pause may not be written yet.
		return protocol.Errorf(protocol.CodeConflict, "the rollout of %s %w: see 'wisp rollout status', or raise --max-failures", c.Tag, ErrCandidateFailed)
	case c.Selection != nil:
		return c.applySelection(rollout)
	case c.Percent == 100:
		event.Version, *rollout = rollout.Candidate, protocol.Rollout{Pins: rollout.Pins}
		return nil
	}
	rollout.Sites = uniteScopes(rollout.Sites, c.Sites)
	if c.Percent > 0 {
		rollout.Sites = uniteScopes(rollout.Sites, c.selectByPercent(*rollout))
	}
	return nil
}

// selectByPercent returns the further sites with which c.Percent of the following ones are selected and get the candidate.
func (c Command) selectByPercent(rollout protocol.Rollout) []string {
	population := c.Fleet.selectScopes(c.Fleet.Sites, func(robot Robot) bool { return robot.FollowsTag })
	if len(population) == 0 {
		population = slices.DeleteFunc(slices.Clone(c.Fleet.Sites), func(site string) bool { return c.Fleet.IsHidden != nil && c.Fleet.IsHidden(site) })
	}

	var others []string
	missingCount := computeShare(len(population), c.Percent)
	for _, site := range population {
		if version, hasOverride := rollout.FindOverride(site); !hasOverride {
			others = append(others, site)
		} else if version == rollout.Candidate && rollout.IsSelected(site) {
			missingCount--
		}
	}
	return selectFirstRanks(others, missingCount, rollout.Candidate)
}

func (c Command) changePins(event *protocol.TagEvent, source object.Digest) error {
	if len(c.Sites) == 0 {
		return protocol.Errorf(protocol.CodeInvalid, "%s needs at least one site", c.Action)
	}
	if c.Action == protocol.RolloutPin && source.IsZero() {
		if err := c.CheckSitesAreCurrent(*event); err != nil {
			return err
		}
	}
	if c.Action == protocol.RolloutPin {
		if err := c.Fleet.checkAgents(c.Sites); err != nil {
			return err
		}
	}
	pins := map[string]object.Digest{}
	maps.Copy(pins, event.Rollout.Pins)
	for _, site := range c.Sites {
		switch {
		case c.Action == protocol.RolloutPin:
			pins[site] = cmp.Or(source, event.GetSiteRecord(site).Version)
		case event.Rollout.Pins[site].IsZero():
			return protocol.Errorf(protocol.CodeNotFound, "%s is not pinned for %s", c.Fleet.describeScope(site), c.Tag)
		default:
			delete(pins, site)
		}
	}
	event.Rollout.Pins = pins
	return nil
}

// CheckSitesAreCurrent fails if the robots of one of c.Sites have reported only other versions than event gives it.
func (c Command) CheckSitesAreCurrent(event protocol.TagEvent) error {
	for _, site := range c.Sites {
		var reported []object.Digest
		for _, robot := range c.Fleet.listRobotsIn(site) {
			if !robot.Image.Digest.IsZero() && !robot.IsOutdated {
				reported = append(reported, robot.Image.Digest)
			}
		}
		if expected := event.GetSiteRecord(site).Version; len(reported) > 0 && !slices.Contains(reported, expected) {
			return protocol.Errorf(protocol.CodeConflict, "%s was not pinned, because it has reported %s@%s and is to get %[2]s@%[4]s: name one of them as the source",
				c.Fleet.describeScope(site), c.Tag.Repository, reported[0], expected)
		}
	}
	return nil
}
