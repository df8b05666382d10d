package planner

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	// planLifetime is how long a plan that no lease pins stays cached.
	planLifetime = 7 * 24 * time.Hour
	// maxExpiryAttempts limits the retries of bundle expiry while plans are being created.
	maxExpiryAttempts = 5
	latestPlanKey     = "latest"
)

// ArtifactRoots is the gc.RootProvider of plans, descriptors and bundles.
type ArtifactRoots struct {
	Planner *Service
	// ListPinnedPlans returns the IDs of the plans that sites are downloading.
	ListPinnedPlans func(context.Context) (map[object.Digest]bool, error)
}

// ListRoots implements gc.RootProvider.
func (r ArtifactRoots) ListRoots(ctx context.Context) (roots gc.Roots, err error) {
	records, _, err := r.Planner.artifactTable.List(ctx, "")
	if err != nil {
		return roots, err
	}
	roots.CachedObjects = listArtifactObjects(records...)
	// A site may pin a plan just after its record expired.
	pinnedPlans, err := r.loadPlans(ctx, nil)
	for _, stored := range pinnedPlans {
		roots.CachedObjects = append(roots.CachedObjects, stored.Plan.ID, stored.Recipe)
		// Bundles are encoded on demand, and would lose their deltas with the version that has their bases.
		roots.CachedObjects = append(roots.CachedObjects, bundle.ListBaseDigests(stored.Bundles)...)
	}
	return roots, err
}

// ExpireRoots implements gc.RootProvider. A plan expires if no lease pins it and it is older than planLifetime
// or its version was deleted. A bundle expires with the last plan that contains it.
func (r ArtifactRoots) ExpireRoots(ctx context.Context) error {
	for _, expire := range []func(context.Context) error{r.expireLostArtifacts, r.expirePlans} {
		if err := expire(ctx); err != nil && !errors.Is(err, metadata.ErrConflict) {
			return err
		}
	}
	for range maxExpiryAttempts {
		if err := r.expireBundles(ctx); !errors.Is(err, metadata.ErrConflict) {
			return err
		}
	}
	return nil
}

// expireLostArtifacts deletes the records of which no node has all objects, so that they are computed again.
func (r ArtifactRoots) expireLostArtifacts(ctx context.Context) error {
	records, _, err := r.Planner.artifactTable.List(ctx, "")
	if err != nil {
		return err
	}
	packs := r.Planner.config.Packs
	missing, err := packs.FindMissing(ctx, listArtifactObjects(records...))
	if err != nil {
		return err
	}
	// A missing object may only be in a condemned pack, or on an unreachable node.
	isLost := map[object.Digest]bool{}
	for _, digest := range missing {
		_, err := object.ReadAll(ctx, packs, digest, maxArtifactSize)
		isLost[digest] = packstore.IsDataLoss(err)
	}
	return r.deleteRecords(ctx, slices.DeleteFunc(records, func(record metadata.Record[artifact]) bool {
		return !slices.ContainsFunc(listArtifactObjects(record), func(digest object.Digest) bool { return isLost[digest] })
	}))
}

func listArtifactObjects(records ...metadata.Record[artifact]) (digests []object.Digest) {
	for _, record := range records {
		digests = append(digests, record.Value.Part.Digest, record.Value.Descriptor, record.Value.Plan)
	}
	return slices.DeleteFunc(digests, object.Digest.IsZero)
}

func (r ArtifactRoots) expirePlans(ctx context.Context) error {
	records, _, recordsErr := r.Planner.artifactTable.List(ctx, "")
	isCommitted, manifestsErr := r.listCommittedManifests(ctx)
	isPinned, pinsErr := r.ListPinnedPlans(ctx)
	if err := errors.Join(recordsErr, manifestsErr, pinsErr); err != nil {
		return err
	}
	var expired []metadata.Record[artifact]
	for _, record := range records {
		if record.Value.Plan.IsZero() || isPinned[record.Value.Plan] {
			continue
		}
		stored, err := r.Planner.loadPlan(ctx, record.Value.Plan)
		if err != nil && !isPlanLost(err) {
			return err
		}
		if err != nil || !isCommitted[stored.Plan.Manifest] || time.Since(time.Unix(record.Value.UnixTime, 0)) > planLifetime {
			expired = append(expired, record)
		}
	}
	return r.deleteRecords(ctx, expired)
}

// expireBundles fails with metadata.ErrConflict if a plan, which may contain any bundle, is recorded meanwhile.
func (r ArtifactRoots) expireBundles(ctx context.Context) error {
	latestPlanTable := r.Planner.getLatestPlanTable()
	latestPlan, err := latestPlanTable.Get(ctx, latestPlanKey)
	if err != nil {
		return err
	}
	records, _, err := r.Planner.artifactTable.List(ctx, "")
	if err != nil {
		return err
	}
	plans, err := r.loadPlans(ctx, records)
	if err != nil {
		return err
	}
	isUsed := map[string]bool{}
	for _, stored := range plans {
		for _, key := range stored.bundleKeys {
			isUsed[key.Hex()] = true
		}
	}
	unused := slices.DeleteFunc(records, func(record metadata.Record[artifact]) bool {
		return !record.Value.Plan.IsZero() || isUsed[record.Key]
	})
	return r.deleteRecords(ctx, unused, latestPlanTable.IfUnchanged(latestPlan))
}

// loadPlans returns the pinned plans and the plans of records, except those that are no longer stored.
func (r ArtifactRoots) loadPlans(ctx context.Context, records []metadata.Record[artifact]) (plans []*storedPlan, err error) {
	planIDs, err := r.ListPinnedPlans(ctx)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		planIDs[record.Value.Plan] = true
	}
	delete(planIDs, object.Digest{})
	for planID := range planIDs {
		if stored, err := r.Planner.loadPlan(ctx, planID); err == nil {
			plans = append(plans, stored)
		} else if !isPlanLost(err) {
			return nil, err
		}
	}
	return plans, nil
}

func isPlanLost(err error) bool {
	return protocol.HasCode(err, protocol.CodeNotFound) || errors.Is(err, object.ErrCorrupt)
}

func (r ArtifactRoots) listCommittedManifests(ctx context.Context) (map[object.Digest]bool, error) {
	records, _, err := r.Planner.config.Metadata.Versions().List(ctx, "")
	manifests := map[object.Digest]bool{}
	for _, record := range records {
		version, err := manifest.DecodeVersion(record.Value.Content)
		if err != nil {
			return nil, err
		}
		for _, platform := range version.Platforms {
			manifests[platform.Manifest] = true
		}
	}
	return manifests, err
}

func (r ArtifactRoots) deleteRecords(ctx context.Context, records []metadata.Record[artifact], conditions ...metadata.Condition) error {
	for batch := range slices.Chunk(records, metadata.MaxTransactionSize-len(conditions)) {
		transaction := metadata.Transaction{If: slices.Clone(conditions)}
		for _, record := range batch {
			transaction.If = append(transaction.If, r.Planner.artifactTable.IfUnchanged(record))
			transaction.Then = append(transaction.Then, r.Planner.artifactTable.Delete(record.Key))
		}
		if _, err := r.Planner.config.Metadata.Commit(ctx, transaction); err != nil {
			return err
		}
	}
	return nil
}

// getLatestPlanTable returns a table whose only record changes whenever a plan is recorded.
func (s *Service) getLatestPlanTable() *metadata.Table[object.Digest] {
	return metadata.NewTable[object.Digest](s.config.Metadata, "latest-plan")
}

// newArtifactWrites returns the operations that record result under key.
func (s *Service) newArtifactWrites(key string, result artifact) []metadata.Operation {
	writes := []metadata.Operation{s.artifactTable.Put(key, result)}
	if !result.Plan.IsZero() {
		writes = append(writes, s.getLatestPlanTable().Put(latestPlanKey, result.Plan))
	}
	return writes
}

// getRecordedArtifact is s.artifacts.get, except that its result was the record of jobKey, and therefore a root,
// at some time during the call. The objects of an expired record may have been collected.
func (s *Service) getRecordedArtifact(ctx context.Context, jobKey, cacheKey object.Digest, load func(context.Context) (artifact, error)) (artifact, error) {
	for {
		if _, err := s.artifacts.getValue(ctx, cacheKey, load); err != nil {
			return artifact{}, err
		}
		if record, err := s.artifactTable.Get(ctx, jobKey.Hex()); err != nil || record.Exists() {
			return record.Value, err
		}
		// Records expire in groups, and a stale entry would also suppress encoding ahead.
		s.artifacts.removeAll()
	}
}
