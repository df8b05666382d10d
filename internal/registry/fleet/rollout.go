package fleet

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

func (s *Service) changeRollout(ctx context.Context, request protocol.RolloutChange) (record protocol.TagRecord, err error) {
	if request.Action.ChangesPins() {
		if err := access.GetPrincipal(ctx).CheckScope(protocol.ScopeAdmin); err != nil {
			return record, err
		}
	}

	change := rolloutChange{RolloutChange: request}
	change.getHistory = func() ([]protocol.TagEvent, error) { return s.store.GetTagHistory(ctx, request.Tag) }
	return s.store.ChangeRollout(ctx, request, func(event *protocol.TagEvent, source object.Digest) (err error) {
		if request.Action != protocol.RolloutUnpin { // A site that no longer exists can be unpinned.
			if change.allSites, err = s.listSites(ctx, request.Sites...); err != nil {
				return err
			}
		}
		if change.listMembers, err = s.syncMembers(ctx); err != nil {
			return err
		}
		return change.applyChange(event, source)
	})
}

// rolloutChange is a request with the facts that deciding it needs.
type rolloutChange struct {
	protocol.RolloutChange
	allSites    []string
	listMembers func(site string) []member
	getHistory  func() ([]protocol.TagEvent, error)
}

func (c rolloutChange) applyChange(event *protocol.TagEvent, source object.Digest) error {
	rollout := &event.Rollout
	switch c.Action {
	case protocol.RolloutStart:
		*rollout = protocol.Rollout{Candidate: source, Pins: rollout.Pins}
	case protocol.RolloutRollBack:
		return c.rollBack(event)
	case protocol.RolloutPin, protocol.RolloutUnpin:
		return c.changePins(event, source)
	}
	if rollout.Candidate.IsZero() {
		return protocol.Errorf(protocol.CodeConflict, "tag %s has no staged rollout", c.Tag)
	}
	if c.Action != protocol.RolloutPause {
		assignIfSet(&rollout.MaxFailureCount, c.MaxFailureCount)
	}
	if rollout.MaxFailureCount < 0 {
		return protocol.Errorf(protocol.CodeInvalid, "invalid maximum of %d failures: expected 0 or more", rollout.MaxFailureCount)
	}

	switch c.Action {
	case protocol.RolloutStart, protocol.RolloutExpand:
		return c.expandRollout(event)
	case protocol.RolloutPause:
		rollout.ReachedSites, rollout.IsPaused = c.listReachedSites(*event), true
	case protocol.RolloutResume:
		// The failures that the operator has seen must not pause the rollout again.
		rollout.MaxFailureCount = max(rollout.MaxFailureCount, len(c.listFailedRobots(*rollout)))
		rollout.ReachedSites, rollout.IsPaused, rollout.PauseReason = nil, false, ""
	default:
		return protocol.Errorf(protocol.CodeInvalid, "unknown rollout action %q", c.Action)
	}
	return nil
}

// expandRollout adds the named sites, then others in an order that depends on the candidate, until Percent is reached.
func (c rolloutChange) expandRollout(event *protocol.TagEvent) error {
	rollout := &event.Rollout
	switch {
	case c.Percent < 0 || c.Percent > 100 || c.Percent == 0 && len(c.Sites) == 0:
		return protocol.Errorf(protocol.CodeInvalid, "invalid percent %d: expected 1 to 100, or named sites", c.Percent)
	case rollout.IsPaused:
		return protocol.Errorf(protocol.CodeConflict, "the rollout of %s is paused: resume it first", c.Tag)
	case c.Action == protocol.RolloutExpand && len(c.listFailedRobots(*rollout)) > rollout.MaxFailureCount: // The pause may not be written yet.
		return protocol.Errorf(protocol.CodeConflict, "the rollout of %s has failed its health check: see 'wisp rollout status', or raise --max-failures", c.Tag)
	case c.Percent == 100:
		event.Version, *rollout = rollout.Candidate, protocol.Rollout{Pins: rollout.Pins}
		return nil
	}
	rollout.Sites = slices.Compact(slices.Sorted(slices.Values(slices.Concat(rollout.Sites, c.Sites))))
	population := c.selectSites(c.allSites, func(robot member, siteMembers []member) bool {
		return slices.Contains(robot.listFollowedTags(siteMembers), c.Tag)
	})
	if len(population) == 0 {
		population = c.allSites
	}
	others := slices.DeleteFunc(slices.Clone(population), func(site string) bool {
		_, hasOverride := rollout.FindOverride(site)
		return hasOverride
	})
	computeRank := func(site string) object.Digest { return object.ComputeDigest([]byte(rollout.Candidate.Hex() + site)) }
	slices.SortFunc(others, func(left, right string) int { return computeRank(left).Compare(computeRank(right)) })
	addedCount := (len(population)*c.Percent+99)/100 - len(rollout.Sites)
	rollout.Sites = append(rollout.Sites, others[:max(0, min(addedCount, len(others)))]...)
	slices.Sort(rollout.Sites)
	return nil
}

// selectSites returns those of sites that have a matching robot.
func (c rolloutChange) selectSites(sites []string, matches func(robot member, siteMembers []member) bool) (selected []string) {
	for _, site := range sites {
		if members := c.listMembers(site); slices.ContainsFunc(members, func(robot member) bool { return matches(robot, members) }) {
			selected = append(selected, site)
		}
	}
	return selected
}

func (c rolloutChange) listReachedSites(event protocol.TagEvent) []string {
	return c.selectSites(event.Rollout.Sites, func(robot member, _ []member) bool {
		image := robot.getImage(c.Tag)
		return image.Digest == event.Rollout.Candidate && image.HealthFailure == "" && !image.IsHealthCheckPending
	})
}

// rollBack withdraws the candidate or, without one, returns the tag to the version that it named before.
func (c rolloutChange) rollBack(event *protocol.TagEvent) error {
	if !event.Rollout.Candidate.IsZero() {
		event.Rollout = protocol.Rollout{Pins: event.Rollout.Pins}
		return nil
	}
	history, err := c.getHistory()
	// A return to an earlier version withdraws the later ones, so a second rollback does not release them again.
	var versions []object.Digest
	for _, earlier := range append(history, *event) {
		if index := slices.Index(versions, earlier.Version); index >= 0 {
			versions = versions[:index]
		}
		versions = append(versions, earlier.Version)
	}
	if len(versions) < 2 {
		return cmp.Or(err, protocol.Errorf(protocol.CodeConflict, "tag %s has no earlier version: select one with 'wisp tag set'", c.Tag))
	}
	event.Version = versions[len(versions)-2]
	return err
}

func (c rolloutChange) changePins(event *protocol.TagEvent, source object.Digest) error {
	if len(c.Sites) == 0 {
		return protocol.Errorf(protocol.CodeInvalid, "%s needs at least one site", c.Action)
	}
	pins := map[string]object.Digest{}
	maps.Copy(pins, event.Rollout.Pins)
	for _, site := range c.Sites {
		if c.Action == protocol.RolloutPin {
			pins[site] = cmp.Or(source, event.GetSiteRecord(site).Version)
		} else if delete(pins, site); event.Rollout.Pins[site].IsZero() {
			return protocol.Errorf(protocol.CodeNotFound, "site %q is not pinned for %s", site, c.Tag)
		}
	}
	event.Rollout.Pins = pins
	return nil
}

// listSites returns the sorted names of all sites, and fails unless they include required.
func (s *Service) listSites(ctx context.Context, required ...string) ([]string, error) {
	if err := s.store.SyncRobots(ctx); err != nil {
		return nil, err
	}
	sites := s.store.ListSites()
	for _, site := range required {
		if _, found := slices.BinarySearch(sites, site); !found {
			return nil, protocol.Errorf(protocol.CodeNotFound, "site %q not found: 'wisp token create --site' creates a site", site)
		}
	}
	return sites, nil
}
