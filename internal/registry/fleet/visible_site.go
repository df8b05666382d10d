package fleet

// What a status token with a site may see.

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// selectVisibleSite returns the site that a request for requestedSite covers. Empty stands for all sites.
func selectVisibleSite(ctx context.Context, requestedSite string) (string, error) {
	switch visibleSite := access.GetPrincipal(ctx).VisibleSite; {
	case visibleSite == "":
		return requestedSite, nil
	case requestedSite != "" && requestedSite != visibleSite:
		return "", protocol.Errorf(protocol.CodeForbidden, "the token allows only the site %s, not %.64q", visibleSite, requestedSite)
	default:
		return visibleSite, nil
	}
}

// GetVisibleStatus implements protocol.GetFleetStatus. It is GetStatus for the sites that the caller of ctx may see.
func (s *Service) GetVisibleStatus(ctx context.Context, query protocol.FleetQuery) (protocol.FleetStatus, error) {
	visibleSite := access.GetPrincipal(ctx).VisibleSite
	if visibleSite == "" {
		return s.GetStatus(ctx, query)
	}
	for _, site := range query.Sites {
		if _, err := selectVisibleSite(ctx, site); err != nil {
			return protocol.FleetStatus{}, err
		}
	}

	query.Sites = []string{visibleSite}
	status, err := s.GetStatus(ctx, query)
	for index := range status.Tags {
		status.Tags[index].Event = omitOtherSites(status.Tags[index].Event, visibleSite)
	}
	return status, err
}

// omitOtherSites lists the fields that it keeps, so that a new field is hidden.
func omitOtherSites(event protocol.TagEvent, site string) protocol.TagEvent {
	isAtOtherSite := func(scope string) bool { return protocol.GetScopeSite(scope) != site }
	selectScopes := func(scopes []string) []string { return slices.DeleteFunc(slices.Clone(scopes), isAtOtherSite) }
	rollout, pins := event.Rollout, maps.Clone(event.Rollout.Pins)
	maps.DeleteFunc(pins, func(scope string, _ object.Digest) bool { return isAtOtherSite(scope) })
	return protocol.TagEvent{
		TagRecord: event.TagRecord, UnixTime: event.UnixTime, ReleaseSequence: event.ReleaseSequence, ReleaseTime: event.ReleaseTime,
		Rollout: protocol.Rollout{
			Candidate: rollout.Candidate, IsPaused: rollout.IsPaused, Sites: selectScopes(rollout.Sites), ReachedSites: selectScopes(rollout.ReachedSites),
			Robots: selectScopes(rollout.Robots), ReachedRobots: selectScopes(rollout.ReachedRobots), Pins: pins,
		},
	}
}
