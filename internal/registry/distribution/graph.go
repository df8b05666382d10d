package distribution

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// recordGraph is a snapshot of all records, and an earlier one of some versions.
type recordGraph struct {
	versions []kv.Record[metadata.Version]
	records  []kv.Record[record]
	values   closure
	// rootKeys has the keys of the records that list each version digest.
	rootKeys map[object.Digest][]string
}

// loadGraph reads the versions whose keys start with versionPrefix.
func (s *Service) loadGraph(ctx context.Context, versionPrefix string) (recordGraph, error) {
	// Versions are read first, because the records of a version are written before it.
	versions, _, err := s.Metadata.Versions.Table().List(ctx, versionPrefix)
	if err != nil {
		return recordGraph{}, err
	}
	records, _, err := s.records.List(ctx, "")
	return newRecordGraph(versions, records), err
}

func newRecordGraph(versions []kv.Record[metadata.Version], records []kv.Record[record]) recordGraph {
	g := recordGraph{versions: versions, records: records, values: closure{}, rootKeys: map[object.Digest][]string{}}
	for _, stored := range g.records {
		g.values[stored.Key] = stored.Value
		for _, version := range stored.Value.Versions {
			g.rootKeys[version] = append(g.rootKeys[version], stored.Key)
		}
	}
	return g
}

// markKeys adds keys, and all keys that are reachable from them, to isMarked.
func (g recordGraph) markKeys(isMarked map[string]bool, keys ...string) {
	for pending := slices.Clone(keys); len(pending) > 0; pending = pending[1:] {
		if key := pending[0]; !isMarked[key] {
			isMarked[key], pending = true, append(pending, g.values[key].References...)
		}
	}
}

// markLiveKeys returns the keys that are reachable from the versions, and from the records that satisfy isRoot.
func (g recordGraph) markLiveKeys(isRoot func(*record) bool) map[string]bool {
	isLive := map[string]bool{}
	for _, version := range g.versions {
		g.markKeys(isLive, g.rootKeys[version.Value.Reference().Digest]...)
	}
	for _, stored := range g.records {
		if isRoot(&stored.Value) {
			g.markKeys(isLive, stored.Key)
		}
	}
	return isLive
}

// markVersion returns the keys that are reachable from version. They include the external layers of all pushes of
// its manifests, so they prove no access.
func (g recordGraph) markVersion(version metadata.Version) map[string]bool {
	isMarked := map[string]bool{}
	g.markKeys(isMarked, g.rootKeys[version.Reference().Digest]...)
	return isMarked
}

// listManifestsAbove returns those manifests of version from which key is reachable. A version has several if releases
// have generated different images from it.
func (g recordGraph) listManifestsAbove(version metadata.Version, key string) []string {
	return slices.DeleteFunc(slices.Clone(g.rootKeys[version.Reference().Digest]), func(rootKey string) bool {
		isMarked := map[string]bool{}
		g.markKeys(isMarked, rootKey)
		return !isManifestKey(rootKey) || !isMarked[key]
	})
}

// findManifestKey returns the key of the manifest that was pushed as version, or generated from it.
func (g recordGraph) findManifestKey(version metadata.Version) (key string, found bool) {
	for _, key := range g.rootKeys[version.Reference().Digest] {
		if isManifestKey(key) {
			return key, true
		}
	}
	return "", false
}
