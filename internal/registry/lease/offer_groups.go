package lease

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// maxOfferGroupCount limits one node's response to about 1 MiB besides the names of sites.
	maxOfferGroupCount = 1024
	// An offer with a longer platform or more codecs is in no group, so that one leader cannot exceed the size of the response.
	maxPlatformLength, maxCodecCount = 64, 256
)

// offersRoute takes a repository.
var offersRoute = protocol.NewRoute[string, []protocol.OfferGroup]("node/offers", protocol.ScopeNode)

// offerGroups is keyed by the encoding of each group without its sites.
type offerGroups map[string]protocol.OfferGroup

func (g offerGroups) addGroup(group protocol.OfferGroup) {
	sites := group.Sites
	group.Sites = nil
	key := string(protocol.Marshal(group))
	group.Sites = g[key].Sites
	group.Sites = append(group.Sites, sites...)
	g[key] = group
}

// listLargest returns at most maxCount groups, in the same order on every node.
func (g offerGroups) listLargest(maxCount int) (groups []protocol.OfferGroup) {
	keys := slices.SortedFunc(maps.Keys(g), func(left, right string) int {
		return cmp.Or(cmp.Compare(len(g[right].Sites), len(g[left].Sites)), cmp.Compare(left, right))
	})
	for _, key := range keys[:min(len(keys), maxCount)] {
		groups = append(groups, g[key])
	}
	return groups
}

// ListOffers returns the standing offers for tags of repository on all core nodes, which also run the sessions of edges.
// It omits those of a node that does not answer within nodeTimeout, or is of release 3.
func (s *Service) ListOffers(ctx context.Context, repository string) ([]protocol.OfferGroup, error) {
	results, err := callNodes(ctx, s, nil, offersRoute, repository, nodeTimeout)
	if err != nil {
		return nil, err
	}
	groups := offerGroups{}
	for result := range results {
		for _, group := range result {
			groups.addGroup(group)
		}
	}
	return groups.listLargest(len(groups)), nil
}

func (s *Service) listLocalOffers(_ context.Context, repository string) ([]protocol.OfferGroup, error) {
	groups := offerGroups{}
	for _, value := range s.sessions.Range {
		current := value.(*session)
		group := current.offer.describeOffer(repository)
		if len(group.Platforms) == 0 || len(group.Codecs) > maxCodecCount || !current.caller.Repositories.Allows(repository) {
			continue
		}
		group.Bases = s.config.Visibility.RemoveSiteData(current.caller.Repositories, group.Bases)
		slices.SortFunc(group.Bases, object.Digest.Compare)
		group.Sites = []string{current.caller.Site}
		groups.addGroup(group)
	}
	return groups.listLargest(maxOfferGroupCount), nil
}

// describeOffer returns a group without sites, and with a copy of the bases. It has no platform unless a target is in repository.
func (o *standingOffer) describeOffer(repository string) (group protocol.OfferGroup) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, target := range o.allTargets {
		if target.Reference.Repository == repository && len(target.Platform) <= maxPlatformLength && !slices.Contains(group.Platforms, target.Platform) {
			group.Platforms = append(group.Platforms, target.Platform)
		}
	}
	slices.Sort(group.Platforms)
	group.Bases, group.Codecs = slices.Clone(o.Bases), o.Codecs
	return group
}
