package distribution

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

// splitLinkKey returns the keys of a link's child or subject, and of its index or referrer.
func splitLinkKey(key string) (target, source string) {
	return getManifestKey(getKeyDigest(path.Dir(key))), getManifestKey(getKeyDigest(key))
}

// listRetainedVersions returns the versions that retention must keep for the records of g.
func (s *Service) listRetainedVersions(ctx context.Context, g recordGraph, uptime time.Duration) ([]object.Digest, error) {
	isLive := g.markLiveKeys(func(value *record) bool { return value.isPinned(uptime) })
	referrers, err := s.listReferrersOfUnexportedVersions(ctx, g, isLive)
	return slices.Concat(g.listDependentVersions(isLive, uptime), referrers), err
}

// listDependentVersions returns the versions of the children of live indexes and of the referrers of live manifests.
// It includes pinned manifests, which wait for their index or subject.
func (g recordGraph) listDependentVersions(isLive map[string]bool, uptime time.Duration) (versions []object.Digest) {
	isDependent := map[string]bool{}
	for _, link := range g.records {
		target, source := splitLinkKey(link.Key)
		if strings.HasPrefix(link.Key, parentPrefix) && isLive[source] {
			isDependent[target] = true
		} else if strings.HasPrefix(link.Key, referrerPrefix) && isLive[target] {
			isDependent[source] = true
		}
	}
	for _, stored := range g.records {
		if isDependent[stored.Key] || stored.Value.isPinned(uptime) {
			versions = append(versions, stored.Value.Versions...)
		}
	}
	return versions
}
