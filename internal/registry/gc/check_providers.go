package gc

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// VersionChecker is a RootProvider without whose records some clients cannot pull a version.
type VersionChecker interface {
	// CheckVersions returns the versions that lack such a record, or whose records need an object of failures.
	CheckVersions(ctx context.Context, failures map[object.Digest]error) ([]protocol.DamagedVersion, error)
}

func (c *storageCheck) checkProviderRoots(ctx context.Context) error {
	err := c.visitProviderObjects(ctx, func(digests []object.Digest) error {
		if err := c.verifyObjects(ctx, digests); !packstore.IsDataLoss(err) {
			return err
		}
		for _, digest := range digests {
			if err := c.verifyObjects(ctx, []object.Digest{digest}); packstore.IsDataLoss(err) {
				c.rootFailures[digest] = err
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || len(c.rootFailures) == 0 {
		return err
	}

	// A root that has expired since the first listing may have been collected.
	isDamaged := map[object.Digest]bool{}
	err = c.visitProviderObjects(ctx, func(digests []object.Digest) error {
		for _, digest := range digests {
			if c.rootFailures[digest] != nil {
				isDamaged[digest] = true
			}
		}
		return nil
	})
	c.Report.DamagedBlobs = append(c.Report.DamagedBlobs, slices.SortedFunc(maps.Keys(isDamaged), object.Digest.Compare)...)
	return err
}

// visitProviderObjects visits Roots.Objects, and the objects of each recipe up to the first that is unreadable.
func (c *storageCheck) visitProviderObjects(ctx context.Context, visit func([]object.Digest) error) error {
	roots, err := c.listContentRoots(ctx)
	if err != nil {
		return err
	}
	lister := layerrecipe.Lister{Source: c.packs}
	for index, root := range roots.Recipes {
		jobs.SetProgress(ctx, "verifying layers", index, len(roots.Recipes))
		lister.Objects = nil
		if err := lister.AddRecipe(ctx, root); err != nil && !packstore.IsDataLoss(err) {
			return err
		}
		if err := visit(lister.Objects); err != nil {
			return err
		}
	}
	return visit(roots.Objects)
}

func (c *storageCheck) checkProviderVersions(ctx context.Context) error {
	for _, provider := range c.providers {
		checker, isChecker := provider.(VersionChecker)
		if !isChecker {
			continue
		}
		damaged, err := checker.CheckVersions(ctx, c.rootFailures)
		if err != nil {
			return err
		}
		for _, version := range damaged {
			if !slices.ContainsFunc(c.Report.DamagedVersions, func(other protocol.DamagedVersion) bool { return other.Reference == version.Reference }) {
				c.Report.DamagedVersions = append(c.Report.DamagedVersions, version)
			}
		}
	}
	return nil
}
