package distribution

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ListRoots implements gc.RootProvider.
func (s *Service) ListRoots(ctx context.Context) (roots gc.Roots, err error) {
	uptime, err := s.Metadata.GetUptime(ctx)
	if err != nil {
		return roots, err
	}
	records, isLive, err := s.markRecords(ctx, "", func(value *record) bool { return value.isPinned(uptime) })
	if err != nil {
		return roots, err
	}

	roots.Images = listDependentVersions(records, isLive, uptime)
	all := closure{}
	for _, stored := range records {
		if all[stored.Key] = stored.Value; !stored.Value.Scan.Listing.IsZero() {
			roots.CachedObjects = append(roots.CachedObjects, stored.Value.Scan.Listing)
		}
	}
	roots.Objects, err = s.listObjects(ctx, all)
	return roots, err
}

// ExpireRoots implements gc.RootProvider. It also repairs generated images, and replaces layers with recipes.
func (s *Service) ExpireRoots(ctx context.Context) error {
	for _, step := range []func(context.Context) error{s.deleteDeadRecords, s.expireGrants, s.repairExports} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	if s.KeepsOriginalLayers {
		return nil
	}
	return s.convertLayers(ctx)
}

// deleteDeadRecords deletes the records that are dead, at one revision, both before and after an increment of the
// generation. A push reads the generation, calls renewRecords, and commits if the generation is unchanged. If it
// commits before the increment, the second listing sees its version. If it reads the generation after the
// increment, its renewal follows the first listing, so either the deletion or the renewal fails.
func (s *Service) deleteDeadRecords(ctx context.Context) error {
	candidates, err := s.listDeadRecords(ctx)
	if err != nil || len(candidates) == 0 {
		return err
	}
	if _, err := metadata.RetryOnConflict(func() (int64, error) { return s.incrementGeneration(ctx) }); err != nil {
		return err
	}
	confirmed, err := s.listDeadRecords(ctx)
	if err != nil {
		return err
	}
	var dead []metadata.Record[record]
	for key, candidate := range candidates {
		if confirmed[key].Revision == candidate.Revision {
			dead = append(dead, candidate)
		}
	}
	_, err = gc.DeleteUnchanged(ctx, s.Metadata, s.records, dead)
	return err
}

func (s *Service) incrementGeneration(ctx context.Context) (int64, error) {
	generation, err := s.Metadata.GetGeneration(ctx)
	if err != nil {
		return 0, err
	}
	return s.Metadata.Commit(ctx, metadata.Transaction{
		If: []metadata.Condition{s.Metadata.IfGeneration(generation)}, Then: []metadata.Operation{s.Metadata.IncrementGeneration(generation)},
	})
}

// listDeadRecords returns the records that are not live, by key.
func (s *Service) listDeadRecords(ctx context.Context) (map[string]metadata.Record[record], error) {
	uptime, err := s.Metadata.GetUptime(ctx)
	if err != nil {
		return nil, err
	}

	records, isLive, err := s.markRecords(ctx, "", func(value *record) bool { return value.isPinned(uptime) })
	dead := map[string]metadata.Record[record]{}
	for _, stored := range records {
		if !isLive[stored.Key] {
			dead[stored.Key] = stored
		}
	}
	return dead, err
}

// markRecords returns all records, and the keys that are reachable from the records that satisfy isRoot or have
// a version whose key starts with versionPrefix.
func (s *Service) markRecords(ctx context.Context, versionPrefix string, isRoot func(*record) bool) ([]metadata.Record[record], map[string]bool, error) {
	graph, err := s.loadGraph(ctx, versionPrefix)
	isLive := map[string]bool{}
	for _, version := range graph.versions {
		graph.markKeys(isLive, graph.rootKeys[version.Value.Reference().Digest]...)
	}
	for _, stored := range graph.records {
		if isRoot(&stored.Value) {
			graph.markKeys(isLive, stored.Key)
		}
	}
	return graph.records, isLive, err
}

// listDependentVersions returns the versions of the children of live indexes and of the referrers of live manifests.
// It includes pinned referrers, because a client may push a referrer before its subject.
func listDependentVersions(records []metadata.Record[record], isLive map[string]bool, uptime time.Duration) (versions []object.Digest) {
	isDependent, isReferrer := map[string]bool{}, map[string]bool{}
	for _, stored := range records {
		target, source := getManifestKey(getKeyDigest(path.Dir(stored.Key))), getManifestKey(getKeyDigest(stored.Key))
		if strings.HasPrefix(stored.Key, parentPrefix) && isLive[source] {
			isDependent[target] = true
		} else if strings.HasPrefix(stored.Key, referrerPrefix) {
			isReferrer[source], isDependent[source] = true, isDependent[source] || isLive[target]
		}
	}
	for _, stored := range records {
		if isDependent[stored.Key] || isReferrer[stored.Key] && stored.Value.isPinned(uptime) {
			versions = append(versions, stored.Value.Versions...)
		}
	}
	return versions
}
