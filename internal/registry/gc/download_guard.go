package gc

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// downloadGuard follows the images of every DownloadLister while retention deletes versions.
type downloadGuard struct {
	*Service
	// revision precedes the latest listing. isDownloaded is empty while that is the one of retentionInput.
	revision     int64
	isDownloaded map[object.Digest]bool
}

func (g *downloadGuard) listConditions() (conditions []kv.Condition) {
	for _, provider := range g.providers {
		if lister, isLister := provider.(DownloadLister); isLister {
			conditions = append(conditions, lister.IfUnchangedSince(g.revision))
		}
	}
	return conditions
}

func (g *downloadGuard) reloadImages(ctx context.Context) (err error) {
	if g.revision, err = g.metadata.KV.ReadRevision(ctx); err != nil {
		return err
	}
	roots, err := g.mergeRoots(func(provider RootProvider) (Roots, error) {
		if _, isLister := provider.(DownloadLister); isLister {
			return provider.ListRoots(ctx)
		}
		return Roots{}, nil
	})
	g.isDownloaded = map[object.Digest]bool{}
	for _, image := range roots.Images {
		g.isDownloaded[image] = true
	}
	return err
}

func (g *downloadGuard) includesVersion(version versionRecord) bool {
	images := append(version.Value.ListManifests(), version.Value.Reference().Digest)
	return slices.ContainsFunc(images, func(image object.Digest) bool { return g.isDownloaded[image] })
}
