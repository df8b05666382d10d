package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/layerrecipe"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/markset"
	"github.com/wisp-registry/wisp/internal/registry/jobs"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

const (
	// maxMarkAttempts allows for roots that are deleted, and collected by another collector, while they are marked.
	maxMarkAttempts = 5
	// walkBatchLength is the number of versions whose pages are read together.
	walkBatchLength = 16
)

const (
	// flagRequired is set for objects that cannot be recomputed, and flagCached for Roots.CachedObjects and Roots.Images.
	flagRequired markset.Flags = 1 << iota
	flagCached
)

// markSink receives the marks of a marker, possibly more than once.
type markSink interface {
	// addMark does no network I/O. Its calls do not overlap.
	addMark(digest object.Digest, flag markset.Flags)
	// flushMarks is called between walks.
	flushMarks(ctx context.Context) error
}

// marker passes the objects that are reachable from roots to a sink. Its memory grows with the roots, not with the objects.
//
// Every digest in markedRoots and markedRecipes, or in a cache of required or cached, has been passed to the sink with all that it references.
// So an eviction from a cache only repeats work.
type marker struct {
	service *Service
	sink    markSink
	// required walks committed versions and recipes, and cached the other Roots.Images.
	required, cached *treeMarker
	recipes          layerrecipe.Lister
	// markedRoots has versions and manifests that are marked with flagRequired.
	markedRoots, markedRecipes map[object.Digest]bool
	// knownDeletions has the keys of the versions that were deleted by hand before markAllRoots.
	knownDeletions map[string]bool
	// mutex protects the sink and the caches during a walk.
	mutex sync.Mutex

	// isExcluded is nil, except in a dry run. It then has the keys of the versions that count as deleted.
	isExcluded map[string]bool
	// keptVersionCount is that of markAllRoots.
	keptVersionCount int
}

func newMarker(service *Service, sink markSink) *marker {
	m := &marker{service: service, sink: sink, markedRoots: map[object.Digest]bool{}, markedRecipes: map[object.Digest]bool{}, knownDeletions: map[string]bool{}}
	m.required, m.cached = newTreeMarker(m, flagRequired), newTreeMarker(m, flagCached)
	m.recipes.Source = service.packs
	return m
}

// markAllRoots marks every root committed before the call. It fails if a page, recipe or chunk list is unreadable,
// because the objects that it references are then unknown.
func (m *marker) markAllRoots(ctx context.Context) error {
	deletions, _, err := m.service.metadata.Versions.DeletedVersions().List(ctx, "")
	if err != nil {
		return err
	}
	for _, record := range deletions {
		m.knownDeletions[record.Key] = true
	}

	return retryAfterDataLoss(func() error {
		versions, err := m.service.listVersionsForWalk(ctx)
		if err != nil {
			return err
		}
		versions = slices.DeleteFunc(versions, func(record versionRecord) bool { return m.isExcluded[record.Key] })
		m.keptVersionCount = len(versions)
		if err := m.markVersionRecords(ctx, versions); err != nil {
			return err
		}
		jobs.SetProgress(ctx, "marking layers, plans and images in use", 0, 0)
		roots, err := m.listProviderRoots(ctx, versions)
		if err != nil {
			return err
		}
		return m.markProviderRoots(ctx, roots)
	})
}

// markNewRoots is markAllRoots for a marker that has finished that. It lists no robots or leases. The images that they have
// begun to use since were committed versions, so it marks those, and the versions that have been deleted by hand meanwhile.
func (m *marker) markNewRoots(ctx context.Context) error {
	return retryAfterDataLoss(func() error {
		listContext, endBarrier := m.service.metadata.KV.WithBarrier(ctx)
		defer endBarrier()
		versions, err := m.service.listVersionDigests(listContext)
		if err != nil {
			return err
		}
		if err := m.markVersions(ctx, versions); err != nil {
			return err
		}
		roots, rootsErr := m.service.listContentRoots(listContext)
		deletions, _, deletionsErr := m.service.metadata.Versions.DeletedVersions().List(listContext, "")
		if err := errors.Join(rootsErr, deletionsErr); err != nil {
			return err
		}
		for _, record := range deletions {
			if !m.knownDeletions[record.Key] {
				roots.CachedImages = append(roots.CachedImages, record.Value.Reference().Digest)
			}
		}
		return m.markProviderRoots(ctx, roots)
	})
}

func retryAfterDataLoss(mark func() error) (err error) {
	for range maxMarkAttempts {
		if err = mark(); !packstore.IsDataLoss(err) {
			return err
		}
	}
	return protocol.Errorf(protocol.CodeConflict, "a referenced object is unreadable; run wisp fsck, then push the damaged versions again or delete them: %w", err)
}

func (m *marker) markVersionRecords(ctx context.Context, records []versionRecord) error {
	for start := 0; start < len(records); start += walkBatchLength {
		jobs.SetProgress(ctx, "marking versions", start, len(records))
		var versions, manifests []object.Digest
		for _, record := range records[start:min(start+walkBatchLength, len(records))] {
			versions, manifests = append(versions, record.Value.Reference().Digest), append(manifests, record.Value.ListManifests()...)
		}
		if err := m.markVersions(ctx, versions); err != nil {
			return err
		}
		for _, root := range manifests {
			m.markedRoots[root] = true
		}
	}
	return nil
}

func (m *marker) markVersions(ctx context.Context, versions []object.Digest) error {
	versions = slices.DeleteFunc(versions, func(version object.Digest) bool { return m.markedRoots[version] })
	for batch := range slices.Chunk(versions, walkBatchLength) {
		if err := m.required.walker.Walk(ctx, batch...); err != nil {
			return err
		}
		for _, version := range batch {
			m.markedRoots[version] = true
		}
		if err := m.sink.flushMarks(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (m *marker) listProviderRoots(ctx context.Context, keptVersions []versionRecord) (Roots, error) {
	ctx, endBarrier := m.service.metadata.KV.WithBarrier(ctx)
	defer endBarrier()
	if isDryRun := m.isExcluded != nil; isDryRun {
		return m.service.estimateProviderRoots(ctx, keptVersions)
	}
	return m.service.ListProviderRoots(ctx)
}

func (m *marker) markProviderRoots(ctx context.Context, roots Roots) error {
	for _, root := range roots.Recipes {
		if err := m.markRecipe(ctx, root); err != nil {
			return err
		}
	}
	if err := m.markUnlessAbsent(ctx, roots.Objects); err != nil {
		return err
	}
	for _, digest := range roots.CachedObjects {
		if err := m.cached.markWithChunks(ctx, digest); err != nil && !packstore.IsDataLoss(err) {
			return err
		}
	}
	if err := m.markImages(ctx, slices.Concat(roots.Images, roots.CachedImages)); err != nil {
		return err
	}
	return m.sink.flushMarks(ctx)
}

func (m *marker) markRecipe(ctx context.Context, root object.Digest) error {
	if m.markedRecipes[root] {
		return nil
	}
	var files []object.Info
	m.recipes.Objects, m.recipes.VisitFile = nil, func(file object.Info) { files = append(files, file) }
	err := m.recipes.AddRecipe(ctx, root)
	if err == nil {
		err = m.markUnlessAbsent(ctx, append(m.recipes.Objects, m.required.markSmallObjects(files)...))
	}
	if err != nil {
		// The lister would skip pages whose files are not marked.
		m.recipes = layerrecipe.Lister{Source: m.service.packs}
		return fmt.Errorf("read layer recipe %s: %w", root, err)
	}
	m.markedRecipes[root] = true
	return m.sink.flushMarks(ctx)
}

// markUnlessAbsent skips an object that no pack lists, because it has no chunks to keep.
func (m *marker) markUnlessAbsent(ctx context.Context, digests []object.Digest) error {
	for _, digest := range digests {
		err := m.required.markWithChunks(ctx, digest)
		if isAbsent := packstore.IsDataLoss(err) && m.service.packs.IsUnlisted(ctx, digest); err != nil && !isAbsent {
			return err
		}
	}
	return nil
}

// markImages marks what remains of the images whose versions were deleted. Robots may report any digest.
func (m *marker) markImages(ctx context.Context, images []object.Digest) error {
	for _, image := range images {
		if m.markedRoots[image] {
			continue
		}
		if err := m.cached.walker.Walk(ctx, image); protocol.HasCode(err, protocol.CodeUnavailable) || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}
