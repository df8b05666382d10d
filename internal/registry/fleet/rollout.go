package fleet

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/ingest"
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
	change := rolloutChange{RolloutChange: request, getLatestKeyID: s.store.Robots.GetLatestKeyID}
	change.getHistory = func() ([]protocol.TagEvent, error) { return s.store.Tags.ListTagVersions(ctx, request.Tag) }
	if request.Action == protocol.RolloutPin && request.Source == (protocol.Reference{}) {
		s.waitForCurrentReports(ctx, change)
	}
	return s.store.Tags.ChangeRollout(ctx, request, func(event *protocol.TagEvent, source object.Digest) (err error) {
		if request.Action != protocol.RolloutUnpin { // A site that no longer exists can be unpinned.
			if change.allSites, err = s.listSites(ctx, request.Sites...); err != nil {
				return err
			}
		}
		if change.listMembers, err = s.syncMembers(ctx); err != nil {
			return err
		}
		return change.applyChange(event, source)
	}, guard.SelectGuards(request.IsForced)...)
}

// rolloutChange is a request with the facts that deciding it needs.
type rolloutChange struct {
	protocol.RolloutChange
	allSites    []string
	listMembers func(site string) []member
	getHistory  func() ([]protocol.TagEvent, error)
	// getLatestKeyID is metadata.Store.GetLatestKeyID.
	getLatestKeyID func(protocol.KeyID) protocol.KeyID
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
		rollout.ReachedSites, rollout.FailedKeys, rollout.IsPaused = c.listReachedSites(*event), c.collectFailures(*event).keys, true
	case protocol.RolloutResume:
		// The failures that the operator has seen must not pause the rollout again.
		failures := c.collectFailures(*event)
		rollout.FailedKeys, rollout.MaxFailureCount = failures.keys, max(rollout.MaxFailureCount, failures.count)
		rollout.ReachedSites, rollout.IsPaused, rollout.PauseReason = nil, false, ""
	default:
		return protocol.Errorf(protocol.CodeInvalid, "unknown rollout action %q", c.Action)
	}
	rollout.FailedReleaseSequence = event.ReleaseSequence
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
	case c.Action == protocol.RolloutExpand && c.collectFailures(*event).exceedsLimit(rollout.MaxFailureCount): // The pause may not be written yet.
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
	var others []string
	addedCount := (len(population)*c.Percent + 99) / 100
	for _, site := range population {
		if version, hasOverride := rollout.FindOverride(site); !hasOverride {
			others = append(others, site)
		} else if version == rollout.Candidate {
			addedCount--
		}
	}
	computeRank := func(site string) object.Digest { return object.ComputeDigest([]byte(rollout.Candidate.Hex() + site)) }
	slices.SortFunc(others, func(left, right string) int { return computeRank(left).Compare(computeRank(right)) })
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

// listReachedSites adds no site to a rollout that is already paused.
func (c rolloutChange) listReachedSites(event protocol.TagEvent) []string {
	sites := event.Rollout.Sites
	if event.Rollout.IsPaused {
		sites = event.Rollout.ReachedSites
	}
	return c.selectSites(sites, func(robot member, _ []member) bool {
		image := robot.getImage(c.Tag)
		return image.Digest == event.Rollout.Candidate && image.HealthFailure == "" && !image.IsHealthCheckPending
	})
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
