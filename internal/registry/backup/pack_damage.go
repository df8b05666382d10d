package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"golang.org/x/time/rate"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// findDamage walks content with bounded memory. It trusts the entries of the packs that verifyPacks has not found damaged.
// It takes an object from spare only if packs lack it, and returns those of spare that it needed.
func (c *packCheck) findDamage(ctx context.Context, content protocol.MetadataSnapshot, packs, spare []protocol.PackInfo) (_ Damage, needed []protocol.PackInfo, err error) {
	source, err := c.openSource(ctx, slices.Concat(packs, spare))
	if err != nil {
		return Damage{}, nil, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()

	versionFailures, err := source.checkVersions(ctx, content)
	if err != nil {
		return Damage{}, nil, err
	}
	blobFailures, err := source.checkBlobs(ctx, content)
	if err != nil {
		return Damage{}, nil, err
	}
	for position, info := range spare {
		if source.isUsed[len(packs)+position].Load() {
			needed = append(needed, info)
		}
	}

	if len(versionFailures)+len(blobFailures) == 0 {
		return newDamage(), needed, nil
	}
	content.Objects = slices.Collect(maps.Keys(blobFailures))
	return describeDamage(ctx, content, source, blobFailures, func(version object.Digest) error { return versionFailures[version] }), needed, ctx.Err()
}

func (s *packSource) checkVersions(ctx context.Context, content protocol.MetadataSnapshot) (failures, error) {
	walker := manifest.Walker{Source: s, VisitedCapacity: gc.DefaultLimits.CachedPageCount, VisitObjects: func(_ context.Context, files []object.Info) error {
		missing, err := s.findMissing(object.ListDigests(files))
		if len(missing) > 0 {
			return s.newMissingError(missing[0])
		}
		return err
	}}

	failed, progress := failures{}, rate.Sometimes{Interval: progressInterval}
	versions := kv.DecodeRecords[metadata.Version](content.Records, "versions")
	gc.SortForWalk(versions)
	for position, record := range versions {
		progress.Do(func() {
			if position > 0 {
				slog.Info("checking versions", "done_count", position, "total_count", len(versions))
			}
		})
		version := record.Value.Reference().Digest
		if err := walker.Walk(ctx, version); packstore.IsDataLoss(err) {
			failed[version] = err
		} else if err != nil {
			return nil, fmt.Errorf("check version %s: %w", record.Key, err)
		}
	}
	return failed, nil
}

// checkBlobs returns the failures among content.Objects and the objects of content.Recipes.
func (s *packSource) checkBlobs(ctx context.Context, content protocol.MetadataSnapshot) (failures, error) {
	failed := failures{}
	checkObjects := func(digests []object.Digest) error {
		missing, err := s.findMissing(digests)
		for _, digest := range missing {
			failed[digest] = s.newMissingError(digest)
		}
		return err
	}

	lister := layerrecipe.Lister{Source: s}
	for _, root := range content.Recipes {
		lister.Objects = nil
		if err := lister.AddRecipe(ctx, root); packstore.IsDataLoss(err) {
			failed[lister.Objects[len(lister.Objects)-1]] = err
		} else if err != nil {
			return nil, err
		}
		if err := checkObjects(lister.Objects); err != nil {
			return nil, err
		}
	}
	return failed, checkObjects(content.Objects)
}
