package planner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	// planLifetime is how long a plan that no lease pins stays cached.
	planLifetime = 7 * 24 * time.Hour
	// shortagePlanLifetime applies while updates stall for lack of space. A site pins its plan within that time.
	shortagePlanLifetime = 2 * time.Minute
	// maxExpiryAttempts limits the consecutive conflicts of bundle expiry while plans are being created.
	maxExpiryAttempts = 5
	// maxCachedArtifactCount limits the records of unpinned plans and their bundles that a collection leaves, to about 10 MB.
	maxCachedArtifactCount = 50_000
	latestPlanKey          = "latest"
)

// ArtifactRoots is the gc.RootProvider of plans, descriptors and bundles.
type ArtifactRoots struct {
	Planner *Service
	// ListPinnedPlans returns the IDs of the plans that sites are downloading.
	ListPinnedPlans func(context.Context) ([]object.Digest, error)
	// MaxArtifactCount, unless 0, replaces maxCachedArtifactCount.
	MaxArtifactCount int
}

// ListRoots implements gc.RootProvider. Bundles are encoded on demand, and would lose their deltas with the version
// that has their bases. So a plan keeps those bases from its commit until the bundle is recorded, and while it is pinned.
func (r ArtifactRoots) ListRoots(ctx context.Context) (gc.Roots, error) {
	records, pinnedIDs, err := r.listArtifacts(ctx)
	if err != nil {
		return gc.Roots{}, err
	}
	return r.buildRoots(ctx, records, pinnedIDs)
}

// EstimateRoots implements gc.RootEstimator.
func (r ArtifactRoots) EstimateRoots(ctx context.Context, versions []kv.Record[metadata.Version]) (gc.Roots, error) {
	records, pinnedIDs, listErr := r.listArtifacts(ctx)
	plans, plansErr := r.selectExpiredPlans(ctx, records, pinnedIDs, versions)
	records = subtractRecords(records, plans)
	bundles, bundlesErr := r.selectUnusedBundles(ctx, records, pinnedIDs)
	if err := errors.Join(listErr, plansErr, bundlesErr); err != nil {
		return gc.Roots{}, err
	}
	return r.buildRoots(ctx, subtractRecords(records, bundles), pinnedIDs)
}

func subtractRecords(records, removed []kv.Record[artifact]) []kv.Record[artifact] {
	isRemoved := indexKeys(removed)
	return slices.DeleteFunc(records, func(record kv.Record[artifact]) bool { return isRemoved[record.Key] })
}

func (r ArtifactRoots) listArtifacts(ctx context.Context) (records []kv.Record[artifact], pinnedIDs []object.Digest, err error) {
	records, _, recordsErr := r.Planner.artifactTable.List(ctx, "")
	pinnedIDs, pinsErr := r.ListPinnedPlans(ctx)
	return records, pinnedIDs, errors.Join(recordsErr, pinsErr)
}

func (r ArtifactRoots) buildRoots(ctx context.Context, records []kv.Record[artifact], pinnedIDs []object.Digest) (roots gc.Roots, err error) {
	roots.CachedObjects = listArtifactObjects(records...)
	isRecorded := indexKeys(records)
	// A site may pin a plan just after its record expired.
	err = r.Planner.visitPlans(ctx, records, pinnedIDs, func(stored *storedPlan) {
		roots.CachedObjects = append(roots.CachedObjects, stored.Plan.ID, cmp.Or(stored.parent, stored).Plan.ID, stored.Recipe)
		isPinned := slices.Contains(pinnedIDs, stored.Plan.ID)
		for index, key := range stored.bundleKeys {
			if isPinned || !isRecorded[key.Hex()] {
				roots.CachedObjects = append(roots.CachedObjects, listStoredBases(stored.Bundles[index:index+1], stored.Plan.Inputs)...)
			}
		}
	})
	return roots, err
}

// ExpireRoots implements gc.RootProvider. A plan expires if no lease pins it and it is older than planLifetime
// or its version was deleted, or newer plans need maxCachedArtifactCount records. A bundle expires with the last plan that contains it.
func (r ArtifactRoots) ExpireRoots(ctx context.Context) error {
	steps := []func(context.Context) error{r.expireLostArtifacts, r.expirePlans, r.Planner.attempts.expireAttempts, r.expireBundles, r.Planner.expireMoves}
	for _, expire := range steps {
		if err := expire(ctx); err != nil {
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
	missing, err := r.Planner.config.Packs.FindMissing(ctx, listArtifactObjects(records...))
	if err != nil {
		return err
	}
	// A missing object may only be in a condemned pack, or on an unreachable node.
	isLost := map[object.Digest]bool{}
	for _, digest := range missing {
		isLost[digest] = packstore.IsDataLoss(r.Planner.config.Packs.VerifyObject(ctx, digest))
	}
	return r.Planner.deleteRecords(ctx, slices.DeleteFunc(records, func(record kv.Record[artifact]) bool {
		return !slices.ContainsFunc(listArtifactObjects(record), func(digest object.Digest) bool { return isLost[digest] })
	}))
}

func indexKeys(records []kv.Record[artifact]) map[string]bool {
	isRecorded := map[string]bool{}
	for _, record := range records {
		isRecorded[record.Key] = true
	}
	return isRecorded
}

func listArtifactObjects(records ...kv.Record[artifact]) (digests []object.Digest) {
	for _, record := range records {
		digests = append(digests, record.Value.Part.Digest, record.Value.Descriptor, record.Value.Plan)
	}
	return slices.DeleteFunc(digests, object.Digest.IsZero)
}

func (r ArtifactRoots) expirePlans(ctx context.Context) error {
	records, _, recordsErr := r.Planner.artifactTable.List(ctx, "")
	versions, _, versionsErr := r.Planner.config.Metadata.Versions.Table().List(ctx, "")
	pinnedIDs, pinsErr := r.ListPinnedPlans(ctx)
	if err := errors.Join(recordsErr, versionsErr, pinsErr); err != nil {
		return err
	}
	expired, err := r.selectExpiredPlans(ctx, records, pinnedIDs, versions)
	if err != nil {
		return err
	}
	return r.Planner.deleteRecords(ctx, expired)
}

func (r ArtifactRoots) selectExpiredPlans(ctx context.Context, records []kv.Record[artifact], pinnedIDs []object.Digest, versions []kv.Record[metadata.Version],
) (expired []kv.Record[artifact], err error) {
	isCommitted, manifestsErr := listManifests(versions)
	uptime, uptimeErr := r.Planner.config.Metadata.Clock.GetUptime(ctx)
	if err := errors.Join(manifestsErr, uptimeErr); err != nil {
		return nil, err
	}

	lifetime := planLifetime
	if r.Planner.config.Packs.LacksSpaceForUpdates() {
		lifetime = shortagePlanLifetime
	}
	isPinned, isRecorded, isKept := map[object.Digest]bool{}, indexKeys(records), map[string]bool{}
	for _, planID := range pinnedIDs {
		isPinned[planID] = true
	}
	newestFirst := func(left, right kv.Record[artifact]) int { return cmp.Compare(right.Value.Uptime, left.Value.Uptime) }
	for _, record := range slices.SortedStableFunc(slices.Values(records), newestFirst) {
		if record.Value.Plan.IsZero() || isPinned[record.Value.Plan] {
			continue
		}
		stored, err := r.Planner.loadPlan(ctx, record.Value.Plan)
		if err != nil && !isPlanLost(err) {
			return nil, err
		}
		isOutdated := record.Value.IsProvisional || uptime-record.Value.Uptime > lifetime || len(isKept) >= cmp.Or(r.MaxArtifactCount, maxCachedArtifactCount)
		if err != nil || !isCommitted[stored.Plan.Manifest] || isOutdated {
			expired = append(expired, record)
			continue
		}
		isKept[record.Key] = true
		for _, key := range stored.bundleKeys {
			if isRecorded[key.Hex()] {
				isKept[key.Hex()] = true
			}
		}
	}
	return expired, nil
}

// expireBundles deletes only while no plan is recorded, because that may contain any bundle. After a conflict it examines only the new
// plans, so that the next attempt is short. It gives up after maxExpiryAttempts without a deletion.
func (r ArtifactRoots) expireBundles(ctx context.Context) error {
	latestPlanTable := r.Planner.getLatestPlanTable()
	latestPlan, err := latestPlanTable.Get(ctx, latestPlanKey)
	if err != nil {
		return err
	}
	records, pinnedIDs, err := r.listArtifacts(ctx)
	if err != nil {
		return err
	}
	unused, err := r.selectUnusedBundles(ctx, records, pinnedIDs)
	if err != nil {
		return err
	}

	for failureCount := 0; len(unused) > 0 && failureCount < maxExpiryAttempts; failureCount++ {
		deleted, err := gc.DeleteUnchanged(ctx, r.Planner.config.Metadata, r.Planner.artifactTable, unused, latestPlanTable.IfUnchanged(latestPlan))
		if !errors.Is(err, kv.ErrConflict) {
			return err
		}
		if len(deleted) > 0 {
			failureCount = 0
		}
		examinedRevision := latestPlan.Revision
		if latestPlan, err = latestPlanTable.Get(ctx, latestPlanKey); err != nil {
			return err
		}
		if unused, err = r.reviewUnusedBundles(ctx, unused, examinedRevision); err != nil {
			return err
		}
	}
	return nil
}

// reviewUnusedBundles returns those of unused whose records are unchanged, and that no plan contains that was recorded after examinedRevision.
func (r ArtifactRoots) reviewUnusedBundles(ctx context.Context, unused []kv.Record[artifact], examinedRevision int64) ([]kv.Record[artifact], error) {
	mirror := r.Planner.recordedPlans.artifacts
	if err := mirror.Sync(ctx); err != nil {
		return nil, err
	}
	unused = slices.DeleteFunc(unused, func(record kv.Record[artifact]) bool { return mirror.Get(record.Key).Revision != record.Revision })
	var newPlanIDs []object.Digest
	for _, record := range mirror.ListUnordered() {
		if record.Revision > examinedRevision && !record.Value.Plan.IsZero() {
			newPlanIDs = append(newPlanIDs, record.Value.Plan)
		}
	}
	return r.selectUnusedBundles(ctx, unused, newPlanIDs)
}

func (r ArtifactRoots) selectUnusedBundles(ctx context.Context, records []kv.Record[artifact], pinnedIDs []object.Digest) ([]kv.Record[artifact], error) {
	isUsed, isPinned := map[string]bool{}, map[string]bool{}
	err := r.Planner.visitPlans(ctx, records, pinnedIDs, func(stored *storedPlan) {
		isPlanPinned := slices.Contains(pinnedIDs, stored.Plan.ID)
		for _, key := range stored.bundleKeys {
			isUsed[key.Hex()], isPinned[key.Hex()] = true, isPinned[key.Hex()] || isPlanPinned
		}
	})
	return slices.DeleteFunc(slices.Clone(records), func(record kv.Record[artifact]) bool {
		return !record.Value.Plan.IsZero() || isPinned[record.Key] || (isUsed[record.Key] && !record.Value.IsProvisional)
	}), err
}

// visitPlans visits the plans of records and of otherIDs once each, except those that are no longer stored.
func (s *Service) visitPlans(ctx context.Context, records []kv.Record[artifact], otherIDs []object.Digest, visit func(*storedPlan)) error {
	planIDs := slices.Clone(otherIDs)
	for _, record := range records {
		planIDs = append(planIDs, record.Value.Plan)
	}
	slices.SortFunc(planIDs, object.Digest.Compare)

	for _, planID := range slices.DeleteFunc(slices.Compact(planIDs), object.Digest.IsZero) {
		if stored, err := s.loadPlan(ctx, planID); err == nil {
			visit(stored)
		} else if !isPlanLost(err) {
			return err
		}
	}
	return nil
}

func isPlanLost(err error) bool { return protocol.HasCode(err, protocol.CodeNotFound) }

func listManifests(records []kv.Record[metadata.Version]) (map[object.Digest]bool, error) {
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
	return manifests, nil
}

func (s *Service) deleteRecords(ctx context.Context, records []kv.Record[artifact], conditions ...kv.Condition) error {
	_, err := gc.DeleteUnchanged(ctx, s.config.Metadata, s.artifactTable, records, conditions...)
	return err
}

// getLatestPlanTable returns a table whose only record changes whenever a plan is recorded.
func (s *Service) getLatestPlanTable() *kv.Table[object.Digest] {
	return kv.NewTable[object.Digest](s.config.Metadata.KV, "latest-plan")
}

// newArtifactWrites returns the operations that record result under key.
func (s *Service) newArtifactWrites(key string, result artifact) []kv.Operation {
	writes := []kv.Operation{s.artifactTable.Put(key, result)}
	if !result.Plan.IsZero() {
		writes = append(writes, s.getLatestPlanTable().Put(latestPlanKey, result.Plan))
	}
	return writes
}

type mirroredRecordsKey struct{}

// withMirroredRecords lets getRecordedArtifact return a record of this node's mirror, without a read. If that has just expired,
// the client requests the plan again.
func withMirroredRecords(ctx context.Context) context.Context {
	return context.WithValue(ctx, mirroredRecordsKey{}, true)
}

// getRecordedArtifact is s.artifacts.get, except that its result was the record of jobKey, and therefore a root,
// at some time during the call. The objects of an expired record may have been collected.
func (s *Service) getRecordedArtifact(ctx context.Context, jobKey, cacheKey object.Digest, load func(context.Context) (artifact, error)) (artifact, error) {
	if record := s.recordedPlans.artifacts.Get(jobKey.Hex()); record.Exists() && ctx.Value(mirroredRecordsKey{}) != nil {
		return record.Value, nil
	}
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
