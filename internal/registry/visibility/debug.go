package visibility

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// ListDebugManifests returns the manifests of manifest.DebugPlatform in the existing versions that the caller of ctx
// may read, the oldest first.
func (x *Index) ListDebugManifests(ctx context.Context) (roots []object.Digest, err error) {
	if err := x.versions.Sync(ctx); err != nil {
		return nil, err
	}
	records := slices.DeleteFunc(x.versions.List(), func(record kv.Record[version]) bool { return record.Value.debugManifest.IsZero() })
	records = access.SelectAllowed(ctx, records, func(record kv.Record[version]) string { return record.Value.Repository })
	slices.SortStableFunc(records, func(left, right kv.Record[version]) int { return left.Value.CompareCreation(right.Value.Version) })
	for _, record := range records {
		roots = append(roots, record.Value.debugManifest)
	}
	return roots, nil
}
