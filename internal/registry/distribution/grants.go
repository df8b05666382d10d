package distribution

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// A grant is an element of record.PushedTo. It lets the tokens of that repository use the record without a version.

// maxGrantCount limits the grants of one record among the repositories of one token.
const maxGrantCount = 64

// addGrant requires that the caller of ctx has the content of r. It displaces no grant of a repository hidden from that caller.
func (r *record) addGrant(ctx context.Context, repository string) {
	r.removeGrant(repository)
	if own := access.SelectAllowed(ctx, slices.Clone(r.PushedTo), func(name string) string { return name }); len(own) >= maxGrantCount {
		r.removeGrant(own[0])
	}
	r.PushedTo = append(r.PushedTo, repository)
	r.DeletedFrom = slices.DeleteFunc(r.DeletedFrom, func(name string) bool { return name == repository })
}

func (r *record) removeGrant(repository string) {
	r.PushedTo = slices.DeleteFunc(r.PushedTo, func(name string) bool { return name == repository })
	delete(r.UnusedGrants, repository)
}

// addGrants adds repository to the records of keys. It completes a commit, so it succeeds even if the token has expired since.
func (s *Service) addGrants(ctx context.Context, repository string, keys []string) error {
	ctx = access.WithPrincipal(ctx, access.Principal{Repositories: access.GetPrincipal(ctx).Repositories})
	_, err := mapRecords(ctx, keys, func(ctx context.Context, key string) (record, error) {
		return s.rewriteRecord(ctx, key, func(value *record) { value.addGrant(ctx, repository) })
	})
	return err
}

// expireGrants removes the grants that are older than pinDuration, unless a version of their repository reaches the record.
func (s *Service) expireGrants(ctx context.Context) error {
	uptime, uptimeErr := s.Metadata.Clock.GetUptime(ctx)
	graph, graphErr := s.loadGraph(ctx, "")
	if err := errors.Join(uptimeErr, graphErr); err != nil {
		return err
	}
	isUsed := map[string]map[string]bool{}
	for _, version := range graph.versions {
		reference := version.Value.Reference()
		if isUsed[reference.Repository] == nil {
			isUsed[reference.Repository] = map[string]bool{}
		}
		graph.markKeys(isUsed[reference.Repository], graph.rootKeys[reference.Digest]...)
	}

	for _, stored := range graph.records {
		if !stored.Value.ageGrants(uptime, func(repository string) bool { return isUsed[repository][stored.Key] }) {
			continue
		}
		if _, err := s.records.CompareAndPut(ctx, stored.Key, stored.Revision, stored.Value); err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}

// ageGrants updates r.UnusedGrants and removes the expired grants.
func (r *record) ageGrants(uptime time.Duration, isUsed func(repository string) bool) (isChanged bool) {
	previous, previousCount := r.UnusedGrants, len(r.PushedTo)
	r.UnusedGrants = map[string]time.Duration{}
	r.PushedTo = slices.DeleteFunc(r.PushedTo, func(repository string) bool {
		if isUsed(repository) {
			return false
		}
		grantUptime, found := previous[repository]
		if !found {
			grantUptime = r.PinUptime
		}
		if uptime-grantUptime >= pinDuration {
			return true
		}
		r.UnusedGrants[repository] = grantUptime
		return false
	})
	return len(r.PushedTo) != previousCount || !maps.Equal(previous, r.UnusedGrants)
}
