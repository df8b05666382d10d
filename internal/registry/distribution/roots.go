package distribution

import (
	"context"
	"errors"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// ListRoots implements gc.RootProvider.
func (s *Service) ListRoots(ctx context.Context) (gc.Roots, error) {
	uptime, uptimeErr := s.Metadata.Clock.GetUptime(ctx)
	graph, graphErr := s.loadGraph(ctx, "")
	if err := errors.Join(uptimeErr, graphErr); err != nil {
		return gc.Roots{}, err
	}
	return s.addRetainedVersions(ctx, listContentRoots(graph.values), graph, uptime)
}

// EstimateRoots implements gc.RootEstimator. It assumes that every conversion succeeds, and needs no further file.
func (s *Service) EstimateRoots(ctx context.Context, versions []kv.Record[metadata.Version]) (gc.Roots, error) {
	uptime, uptimeErr := s.Metadata.Clock.GetUptime(ctx)
	records, _, recordsErr := s.records.List(ctx, "")
	if err := errors.Join(uptimeErr, recordsErr); err != nil {
		return gc.Roots{}, err
	}
	graph, remaining := newRecordGraph(versions, records), closure{}
	for key := range graph.markLiveKeys(func(value *record) bool { return value.isPinned(uptime) }) {
		value := graph.values[key]
		if value.isConvertible() && !s.KeepsOriginalLayers {
			value.Parts = nil
		}
		remaining[key] = value
	}
	return s.addRetainedVersions(ctx, listContentRoots(remaining), graph, uptime)
}

// ListContentRoots implements gc.ContentLister.
func (s *Service) ListContentRoots(ctx context.Context) (gc.Roots, error) {
	records, _, err := s.records.List(ctx, "")
	return listContentRoots(newRecordGraph(nil, records).values), err
}

// listContentRoots returns the content of records and their cached listings.
func listContentRoots(records closure) (roots gc.Roots) {
	for _, value := range records {
		if !value.Scan.Listing.IsZero() {
			roots.CachedObjects = append(roots.CachedObjects, value.Scan.Listing)
		}
		if value.Recipe.IsZero() {
			roots.Objects = append(roots.Objects, object.ListDigests(value.Parts)...)
		} else {
			roots.Recipes = append(roots.Recipes, value.Recipe)
		}
	}
	return roots
}

// ExpireRoots implements gc.RootProvider. It also repairs generated images, and replaces layers with recipes.
func (s *Service) ExpireRoots(ctx context.Context) error {
	for _, step := range []func(context.Context) error{s.convertRelease1Pins, s.deleteDeadRecords, s.expireGrants, s.repairExports, s.regenerateLostContent} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	if s.KeepsOriginalLayers {
		return nil
	}
	return s.convertLayers(ctx)
}

// convertRelease1Pins lets the pins that a node of release 1 has written expire pinDuration from now.
func (s *Service) convertRelease1Pins(ctx context.Context) error {
	uptime, err := s.Metadata.Clock.GetUptime(ctx)
	if err != nil {
		return err
	}
	return s.rewriteRecords(ctx,
		func(stored kv.Record[record]) bool { return stored.Value.hasRelease1Pin() },
		func(value *record) { value.PinUptime = max(uptime, 1) })
}

// rewriteRecords applies modify to each record that satisfies isSelected.
func (s *Service) rewriteRecords(ctx context.Context, isSelected func(kv.Record[record]) bool, modify func(*record)) error {
	records, _, err := s.records.List(ctx, "")
	for _, stored := range records {
		if !isSelected(stored) {
			continue
		}
		if _, err := s.rewriteRecord(ctx, stored.Key, modify); err != nil && !isUnknown(err) {
			return err
		}
	}
	return err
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
	if _, err := kv.RetryOnConflict(func() (int64, error) { return s.incrementGeneration(ctx) }); err != nil {
		return err
	}
	confirmed, err := s.listDeadRecords(ctx)
	if err != nil {
		return err
	}
	var dead []kv.Record[record]
	for key, candidate := range candidates {
		if confirmed[key].Revision == candidate.Revision {
			dead = append(dead, candidate)
		}
	}
	if err := s.recordDeletedSubjects(ctx, dead); err != nil {
		return err
	}
	_, err = gc.DeleteUnchanged(ctx, s.Metadata, s.records, dead)
	return err
}

func (s *Service) incrementGeneration(ctx context.Context) (int64, error) {
	generation, err := s.Metadata.Versions.GetGeneration(ctx)
	if err != nil {
		return 0, err
	}
	return s.Metadata.KV.Commit(ctx, kv.Transaction{
		If: []kv.Condition{s.Metadata.Versions.IfGeneration(generation)}, Then: []kv.Operation{s.Metadata.Versions.IncrementGeneration(generation)},
	})
}

// listDeadRecords returns the records that are not live, by key.
func (s *Service) listDeadRecords(ctx context.Context) (map[string]kv.Record[record], error) {
	uptime, err := s.Metadata.Clock.GetUptime(ctx)
	if err != nil {
		return nil, err
	}

	records, isLive, err := s.markRecords(ctx, "", func(value *record) bool { return value.isPinned(uptime) })
	dead := map[string]kv.Record[record]{}
	for _, stored := range records {
		if !isLive[stored.Key] {
			dead[stored.Key] = stored
		}
	}
	return dead, err
}

// markRecords returns all records, and the keys that are reachable from the records that satisfy isRoot or have
// a version whose key starts with versionPrefix.
func (s *Service) markRecords(ctx context.Context, versionPrefix string, isRoot func(*record) bool) ([]kv.Record[record], map[string]bool, error) {
	graph, err := s.loadGraph(ctx, versionPrefix)
	return graph.records, graph.markLiveKeys(isRoot), err
}
