package distribution

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// splitLinkKey returns the keys of a link's child or subject, and of its index or referrer.
func splitLinkKey(key string) (target, source string) {
	return getManifestKey(getKeyDigest(path.Dir(key))), getManifestKey(getKeyDigest(key))
}

// listDependentVersions returns the versions of the children of live indexes and of the referrers of live manifests.
// It includes pinned manifests, which wait for their index or subject, and referrers whose unknown
// subject may be a manifest that has not been generated yet.
func (g recordGraph) listDependentVersions(uptime time.Duration) (versions []object.Digest) {
	isLive := g.markLiveKeys(func(value *record) bool { return value.isPinned(uptime) })
	isDependent, hasUnknownSubject := map[string]bool{}, map[object.Digest]bool{}
	for _, link := range g.records {
		target, source := splitLinkKey(link.Key)
		if strings.HasPrefix(link.Key, parentPrefix) && isLive[source] {
			isDependent[target] = true
		} else if referrer := g.values[source]; strings.HasPrefix(link.Key, referrerPrefix) {
			isDependent[source] = isDependent[source] || isLive[target]
			_, isKnown := g.values[target]
			for _, version := range referrer.Versions {
				hasUnknownSubject[version] = !isKnown && !link.Value.HasDeletedSubject
			}
		}
	}
	for _, stored := range g.records {
		if isDependent[stored.Key] || stored.Value.isPinned(uptime) {
			versions = append(versions, stored.Value.Versions...)
		}
	}
	return slices.Concat(versions, g.selectBesideUnexportedVersions(hasUnknownSubject))
}

// selectBesideUnexportedVersions returns the versions of isCandidate whose repository has a version without a manifest.
func (g recordGraph) selectBesideUnexportedVersions(isCandidate map[object.Digest]bool) (selected []object.Digest) {
	hasUnexportedVersion := map[string]bool{}
	for _, version := range g.versions {
		if _, found := g.findManifestKey(version.Value); !found {
			hasUnexportedVersion[version.Value.Repository] = true
		}
	}
	for _, version := range g.versions {
		if reference := version.Value.Reference(); isCandidate[reference.Digest] && hasUnexportedVersion[reference.Repository] {
			selected = append(selected, reference.Digest)
		}
	}
	return selected
}

// recordDeletedSubjects sets HasDeletedSubject in the links of the referrers of deleted.
func (s *Service) recordDeletedSubjects(ctx context.Context, deleted []metadata.Record[record]) error {
	isDeleted := map[string]bool{}
	for _, stored := range deleted {
		isDeleted[stored.Key] = true
	}
	return s.rewriteRecords(ctx, referrerPrefix, func(link metadata.Record[record]) bool {
		subject, _ := splitLinkKey(link.Key)
		return isDeleted[subject] && !isDeleted[link.Key]
	}, func(link *record) { link.HasDeletedSubject = true })
}
