package distribution

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ListRoots implements gc.RootProvider.
func (s *Service) ListRoots(ctx context.Context) (roots gc.Roots, err error) {
	records, _, err := s.records.List(ctx, "")
	if err != nil {
		return roots, err
	}
	all := closure{}
	for _, stored := range records {
		if all[stored.Key] = stored.Value; !stored.Value.Scan.Listing.IsZero() {
			roots.CachedObjects = append(roots.CachedObjects, stored.Value.Scan.Listing)
		}
	}
	roots.Objects, err = s.listObjects(ctx, all)
	return roots, err
}

// ExpireRoots implements gc.RootProvider. It deletes dead records, and replaces layers with recipes.
func (s *Service) ExpireRoots(ctx context.Context) error {
	if err := s.deleteDeadRecords(ctx); err != nil || s.KeepsOriginalLayers {
		return err
	}
	return s.convertLayers(ctx)
}

// deleteDeadRecords deletes the records that are dead, at one revision, both before and after an increment of the
// generation. A push reads the generation, calls renewRecords, and commits if the generation is unchanged. If it
// commits before the increment, the second listing sees its version. If it reads the generation after the
// increment, its renewal follows the first listing, so either the deletion or the renewal fails.
func (s *Service) deleteDeadRecords(ctx context.Context) error {
	candidates, err := s.listDeadRevisions(ctx)
	if err != nil || len(candidates) == 0 {
		return err
	}
	if _, err := metadata.RetryOnConflict(func() (int64, error) { return s.incrementGeneration(ctx) }); err != nil {
		return err
	}
	confirmed, err := s.listDeadRevisions(ctx)
	if err != nil {
		return err
	}
	var keys []string
	for key, revision := range candidates {
		if confirmed[key] == revision {
			keys = append(keys, key)
		}
	}
	_, err = mapRecords(ctx, keys, func(ctx context.Context, key string) (record, error) {
		_, err := s.Metadata.Commit(ctx, metadata.Transaction{
			If: []metadata.Condition{s.records.IfRevision(key, candidates[key])}, Then: []metadata.Operation{s.records.Delete(key)},
		})
		if errors.Is(err, metadata.ErrConflict) {
			err = nil
		}
		return record{}, err
	})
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

// listDeadRevisions returns the revision of each record that is not live, by key.
func (s *Service) listDeadRevisions(ctx context.Context) (map[string]int64, error) {
	records, isLive, err := s.markRecords(ctx, "", (*record).isPinned)
	revisions := map[string]int64{}
	for _, stored := range records {
		if !isLive[stored.Key] {
			revisions[stored.Key] = stored.Revision
		}
	}
	return revisions, err
}

// markRecords returns all records, and the keys that are reachable from the records that satisfy isRoot or have
// a version whose key starts with versionPrefix.
func (s *Service) markRecords(ctx context.Context, versionPrefix string, isRoot func(*record) bool) ([]metadata.Record[record], map[string]bool, error) {
	// Versions are read first, because the records of a version are written before it.
	versions, _, err := s.Metadata.Versions().List(ctx, versionPrefix)
	if err != nil {
		return nil, nil, err
	}
	isCommitted := map[object.Digest]bool{}
	for _, version := range versions {
		isCommitted[version.Value.Reference().Digest] = true
	}
	records, _, err := s.records.List(ctx, "")
	references, isLive := map[string][]string{}, map[string]bool{}
	var pending []string
	for _, stored := range records {
		references[stored.Key] = stored.Value.References
		if isRoot(&stored.Value) || slices.ContainsFunc(stored.Value.Versions, func(version object.Digest) bool { return isCommitted[version] }) {
			pending = append(pending, stored.Key)
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		if key := pending[0]; !isLive[key] {
			isLive[key], pending = true, append(pending, references[key]...)
		}
	}
	return records, isLive, err
}

// ListDependentVersions is a gc.VersionProtector for the children of live indexes and the referrers of live manifests.
// It also protects pinned referrers, because a client may push a referrer before its subject.
func (s *Service) ListDependentVersions(ctx context.Context) (versions []object.Digest, err error) {
	records, isLive, err := s.markRecords(ctx, "", (*record).isPinned)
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
		if isDependent[stored.Key] || isReferrer[stored.Key] && stored.Value.isPinned() {
			versions = append(versions, stored.Value.Versions...)
		}
	}
	return versions, err
}
