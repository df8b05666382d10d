package fleet

// What a status token with a site may see.

import (
	"context"
	"slices"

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
	selectSite := func(sites []string) []string {
		return slices.DeleteFunc(slices.Clone(sites), func(other string) bool { return other != site })
	}
	rollout := event.Rollout
	return protocol.TagEvent{
		TagRecord: event.TagRecord, UnixTime: event.UnixTime, ReleaseSequence: event.ReleaseSequence, ReleaseTime: event.ReleaseTime,
		Rollout: protocol.Rollout{Candidate: rollout.Candidate, IsPaused: rollout.IsPaused, Sites: selectSite(rollout.Sites), ReachedSites: selectSite(rollout.ReachedSites)},
	}
}
