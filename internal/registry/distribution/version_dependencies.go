package distribution

import (
	"slices"
	"strings"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// versionDependencies implements gc.VersionDependencies for the records of one revision.
type versionDependencies struct {
	service *Service
	graph   recordGraph
	// getIndex is called only by retention.
	getIndex func() dependencyIndex
}

type dependencyIndex struct {
	// revisions and retainingKeys are by the key of a manifest. retainingKeys has its indexes and its subject.
	revisions      map[string]int64
	retainingKeys  map[string][]string
	absentSubjects map[object.Digest]absentSubject
}

func (s *Service) newVersionDependencies(g recordGraph, isLive map[string]bool) versionDependencies {
	return versionDependencies{service: s, graph: g, getIndex: sync.OnceValue(func() dependencyIndex {
		index := dependencyIndex{revisions: map[string]int64{}, retainingKeys: map[string][]string{}, absentSubjects: g.findAbsentSubjects(isLive)}
		for _, stored := range g.records {
			if !isManifestKey(stored.Key) {
				continue
			}
			index.revisions[stored.Key] = stored.Revision
			for _, key := range stored.Value.References {
				if dependent, retaining, isLink := splitDependency(key); isLink {
					index.retainingKeys[dependent] = append(index.retainingKeys[dependent], retaining)
				}
			}
		}
		return index
	})}
}

// splitDependency returns the keys of the child and index, or of the referrer and subject, that the link with key joins.
func splitDependency(key string) (dependent, retaining string, found bool) {
	if !isLink(key) {
		return "", "", false
	}
	target, source := splitLinkKey(key)
	if strings.HasPrefix(key, parentPrefix) {
		return target, source, true
	}
	return source, target, true
}

// IsComponent implements gc.VersionDependencies.
func (d versionDependencies) IsComponent(version object.Digest) bool {
	return slices.ContainsFunc(d.graph.rootKeys[version], func(key string) bool {
		hasIndex := slices.ContainsFunc(d.getIndex().retainingKeys[key], func(retaining string) bool {
			return slices.Contains(d.graph.values[retaining].References, key)
		})
		return hasIndex || d.graph.values[key].IsComponent
	})
}

// ListDeletionConditions implements gc.VersionDependencies. It compares the manifests of version and those that would retain
// them: a pin rewrites its manifest, and a push also all manifests below it.
func (d versionDependencies) ListDeletionConditions(version protocol.Reference, revision int64) (conditions []kv.Condition) {
	index, records := d.getIndex(), d.service.records
	keys := slices.DeleteFunc(slices.Clone(d.graph.rootKeys[version.Digest]), func(key string) bool { return !isManifestKey(key) })
	for position := 0; position < len(keys) && len(keys) < gc.MaxDeletionConditionCount; position++ {
		for _, retaining := range index.retainingKeys[keys[position]] {
			if !slices.Contains(keys, retaining) {
				keys = append(keys, retaining)
			}
		}
	}
	if len(keys) >= gc.MaxDeletionConditionCount {
		conditions = append(conditions, records.IfNoPutAfter(manifestPrefix, revision))
	} else {
		for _, key := range keys {
			conditions = append(conditions, records.IfRevision(key, index.revisions[key]))
		}
	}

	// A version from `wisp push` may yield the subject, and its commit writes no record.
	if _, found := index.absentSubjects[version.Digest]; found {
		conditions = append(conditions, d.service.Metadata.Versions.Table().IfNoPutAfter(version.Repository+"@", revision))
	}
	return conditions
}
