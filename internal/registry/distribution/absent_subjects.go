package distribution

import (
	"context"
	"slices"
	"strings"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// absentSubject describes the subject of a referrer while it is not live.
type absentSubject struct {
	// isUnknown reports that the subject was never stored, so any version may generate it.
	isUnknown bool
	// sources is as in record.Sources.
	sources []object.Digest
}

// listReferrersOfUnexportedVersions returns the versions of the referrers whose subject may be a manifest that has not
// been generated yet from a version of their repository.
func (s *Service) listReferrersOfUnexportedVersions(ctx context.Context, g recordGraph, isLive map[string]bool) (referrers []object.Digest, err error) {
	subjects, sourcesByRepository := g.findAbsentSubjects(isLive), map[string]map[object.Digest]bool{}
	for _, version := range g.versions {
		reference := version.Value.Reference()
		subject, found := subjects[reference.Digest]
		if !found {
			continue
		}
		isSource, isLoaded := sourcesByRepository[reference.Repository]
		if !isLoaded {
			if isSource, err = s.loadUnexportedSources(ctx, g, reference.Repository); err != nil {
				return nil, err
			}
			sourcesByRepository[reference.Repository] = isSource
		}
		mayNameAnySource := subject.isUnknown && len(isSource) > 0
		if mayNameAnySource || slices.ContainsFunc(subject.sources, func(source object.Digest) bool { return isSource[source] }) {
			referrers = append(referrers, reference.Digest)
		}
	}
	return referrers, nil
}

// findAbsentSubjects returns, by the version of each referrer, the subjects that are not live and may be generated.
func (g recordGraph) findAbsentSubjects(isLive map[string]bool) map[object.Digest]absentSubject {
	subjects, sourcesByKey := map[object.Digest]absentSubject{}, g.groupSources(g.records)
	for _, link := range g.records {
		target, referrer := splitLinkKey(link.Key)
		if !strings.HasPrefix(link.Key, referrerPrefix) || isLive[target] {
			continue
		}
		_, isStored := g.values[target]
		subject := absentSubject{isUnknown: !isStored && !link.Value.HasDeletedSubject, sources: slices.Concat(link.Value.Sources, sourcesByKey[target])}
		if subject.isUnknown || len(subject.sources) > 0 {
			for _, version := range g.values[referrer].Versions {
				subjects[version] = subject
			}
		}
	}
	return subjects
}

// groupSources returns, for each key, the Versions and Sources of those exports among records from which it is reachable.
func (g recordGraph) groupSources(records []kv.Record[record]) map[string][]object.Digest {
	sourcesByKey := map[string][]object.Digest{}
	for _, export := range records {
		if !strings.HasPrefix(export.Key, exportPrefix) {
			continue
		}
		isReachable := map[string]bool{}
		g.markKeys(isReachable, export.Value.References...)
		for key := range isReachable {
			sourcesByKey[key] = slices.Concat(sourcesByKey[key], export.Value.Versions, export.Value.Sources)
		}
	}
	return sourcesByKey
}

// loadUnexportedSources returns the set of the digests and tree digests of the versions of repository that have no manifest.
func (s *Service) loadUnexportedSources(ctx context.Context, g recordGraph, repository string) (map[object.Digest]bool, error) {
	isSource := map[object.Digest]bool{}
	for _, version := range g.versions {
		if version.Value.Repository != repository {
			continue
		}
		if _, found := g.findManifestKey(version.Value); found {
			continue
		}
		trees, err := s.listTreeDigests(ctx, version.Value)
		if err != nil {
			return nil, err
		}
		for _, source := range append(trees, version.Value.Reference().Digest) {
			isSource[source] = true
		}
	}
	return isSource, nil
}

// recordDeletedSubjects updates HasDeletedSubject and Sources in the links of referrers, before the deletion of deleted.
func (s *Service) recordDeletedSubjects(ctx context.Context, deleted []kv.Record[record]) error {
	records, _, err := s.records.List(ctx, "")
	isDeleted, sourcesByKey := map[string]bool{}, newRecordGraph(nil, records).groupSources(deleted)
	for _, stored := range deleted {
		isDeleted[stored.Key] = true
	}
	for _, stored := range records {
		subject, _ := splitLinkKey(stored.Key)
		isSubjectUnaffected := !isDeleted[subject] && len(sourcesByKey[subject]) == 0
		if !strings.HasPrefix(stored.Key, referrerPrefix) || isDeleted[stored.Key] || isSubjectUnaffected {
			continue
		}
		if _, err := s.rewriteRecord(ctx, stored.Key, func(link *record) {
			link.HasDeletedSubject = link.HasDeletedSubject || isDeleted[subject]
			link.Sources = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(link.Sources, sourcesByKey[subject])), object.Digest.Compare))
		}); err != nil && !isUnknown(err) {
			return err
		}
	}
	return err
}
