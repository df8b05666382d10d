package distribution

import (
	"context"
	"path"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/gc"
)

// splitLinkKey returns the keys of a link's child or subject, and of its index or referrer.
func splitLinkKey(key string) (target, source string) {
	return getManifestKey(getKeyDigest(path.Dir(key))), getManifestKey(getKeyDigest(key))
}

// addRetainedVersions returns roots with the versions that retention must keep for the records of g.
func (s *Service) addRetainedVersions(ctx context.Context, roots gc.Roots, g recordGraph, uptime time.Duration) (gc.Roots, error) {
	isLive := g.markLiveKeys(func(value *record) bool { return value.isPinned(uptime) })
	referrers, err := s.listReferrersOfUnexportedVersions(ctx, g, isLive)
	roots.Images = slices.Concat(g.listDependentVersions(isLive, uptime), referrers)
	roots.Dependencies = []gc.VersionDependencies{s.newVersionDependencies(g, isLive)}
	return roots, err
}

// listDependentVersions returns the versions of the children of live indexes and of the referrers of live manifests.
// It includes pinned manifests, which wait for their index or subject.
func (g recordGraph) listDependentVersions(isLive map[string]bool, uptime time.Duration) (versions []object.Digest) {
	isDependent := map[string]bool{}
	for key := range isLive { // A push references its links before it writes them.
		if dependent, retaining, isLink := splitDependency(key); isLink && isLive[retaining] {
			isDependent[dependent] = true
		}
	}
	for _, stored := range g.records {
		if isDependent[stored.Key] || stored.Value.isPinned(uptime) {
			versions = append(versions, stored.Value.Versions...)
		}
	}
	return versions
}
