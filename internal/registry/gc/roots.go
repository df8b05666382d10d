package gc

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// Roots is the table of everything that is in use besides the committed versions. Retention, marking, checks and
// backups all read it, and have no other rule.
type Roots struct {
	// Images are digests of versions or of manifests. Retention keeps each version that is or contains one, in every
	// repository. If its version is deleted by hand, an image's readable files are kept like CachedObjects.
	Images []object.Digest
	// CachedImages are like Images, but retention may delete their versions.
	CachedImages []object.Digest
	// Objects are kept with their chunks. They are not parsed as manifest pages.
	Objects []object.Digest
	// Recipes are the roots of layer recipes, which are kept like Objects with all that they reference. No pack may be
	// removed while one is unreadable.
	Recipes []object.Digest
	// CachedObjects are kept like Objects, but their absence costs only time or bytes, and is not an error.
	CachedObjects []object.Digest
	// ImageOmission, unless nil, states why Images is incomplete. Retention then deletes nothing.
	ImageOmission error
	// Dependencies describe the versions that Images lacks.
	Dependencies []VersionDependencies
}

// MaxDeletionConditionCount limits the result of VersionDependencies.ListDeletionConditions.
const MaxDeletionConditionCount = 32

// VersionDependencies describes versions by the records from which a provider has derived Roots.Images.
type VersionDependencies interface {
	// IsComponent reports whether version was pushed as a part of another, such as one platform of an OCI index.
	IsComponent(version object.Digest) bool
	// ListDeletionConditions returns conditions that fail once version may be in use. revision is that of the records.
	ListDeletionConditions(version protocol.Reference, revision int64) []kv.Condition
}

// RootProvider is a service whose metadata records reference objects. It must commit each new reference on the
// condition metadata.Store.IfGeneration, with the generation at which packstore.Store.Confirm found the object.
type RootProvider interface {
	// ExpireRoots deletes the records that are no longer needed. Each collection starts with it, except a dry run.
	// It measures ages by metadata.Store.GetUptime.
	ExpireRoots(ctx context.Context) error
	// ListRoots returns the roots of every record committed before the call. It must read linearizably.
	ListRoots(ctx context.Context) (Roots, error)
}

// RootEstimator is a RootProvider whose ExpireRoots releases objects, which a dry run must count.
type RootEstimator interface {
	// EstimateRoots returns the roots that ExpireRoots would leave if only versions existed.
	EstimateRoots(ctx context.Context, versions []kv.Record[metadata.Version]) (Roots, error)
}

// ContentLister is a RootProvider whose Roots.Images are expensive to list. A collection needs them only once.
type ContentLister interface {
	// ListContentRoots is ListRoots without Roots.Images.
	ListContentRoots(ctx context.Context) (Roots, error)
}

// PackPinner is a RootProvider that needs recent packs as they are, with their garbage. Safety does not depend on it.
type PackPinner interface {
	// GetPinnedRevision returns the revision after which the written packs must stay, or math.MaxInt64.
	GetPinnedRevision(ctx context.Context) (int64, error)
}

// ImageLister is a RootProvider that has only Roots.Images, which do not expire. Its metadata.ErrUnsavedReport becomes Roots.ImageOmission.
type ImageLister func(ctx context.Context) ([]object.Digest, error)

// ExpireRoots implements RootProvider.
func (ImageLister) ExpireRoots(context.Context) error { return nil }

// ListRoots implements RootProvider.
func (list ImageLister) ListRoots(ctx context.Context) (Roots, error) {
	images, err := list(kv.AtRevision(ctx, 0)) // A site starts a download while a tag names its version, and records it later.
	if errors.Is(err, metadata.ErrUnsavedReport) {
		return Roots{Images: images, ImageOmission: err}, nil
	}
	return Roots{Images: images}, err
}

// ListContentRoots implements ContentLister.
func (ImageLister) ListContentRoots(context.Context) (Roots, error) { return Roots{}, nil }

// DownloadLister is an ImageLister whose images can come into use without a tag, as in a pull by digest.
type DownloadLister struct {
	ImageLister
	// IfUnchangedSince returns a condition that fails if an image may have been added after revision.
	IfUnchangedSince func(revision int64) kv.Condition
}

// AddRootProvider must be called before StartScheduler and before any request is served.
func (s *Service) AddRootProvider(provider RootProvider) { s.providers = append(s.providers, provider) }

// ListProviderRoots returns the roots of all providers. Images are sorted and distinct.
func (s *Service) ListProviderRoots(ctx context.Context) (Roots, error) {
	return s.mergeRoots(func(provider RootProvider) (Roots, error) { return provider.ListRoots(ctx) })
}

// estimateProviderRoots is ListProviderRoots for a dry run that keeps versions.
func (s *Service) estimateProviderRoots(ctx context.Context, versions []versionRecord) (Roots, error) {
	return s.mergeRoots(func(provider RootProvider) (Roots, error) {
		if estimator, isEstimator := provider.(RootEstimator); isEstimator {
			return estimator.EstimateRoots(ctx, versions)
		}
		return provider.ListRoots(ctx)
	})
}

// listContentRoots is ListProviderRoots that may omit Roots.Images.
func (s *Service) listContentRoots(ctx context.Context) (Roots, error) {
	return s.mergeRoots(func(provider RootProvider) (Roots, error) {
		if lister, isLister := provider.(ContentLister); isLister {
			return lister.ListContentRoots(ctx)
		}
		return provider.ListRoots(ctx)
	})
}

// getPinnedRevision returns the lowest revision of any PackPinner.
func (s *Service) getPinnedRevision(ctx context.Context) (int64, error) {
	lowest := int64(math.MaxInt64)
	for _, provider := range s.providers {
		if pinner, isPinner := provider.(PackPinner); isPinner {
			revision, err := pinner.GetPinnedRevision(ctx)
			if err != nil {
				return 0, err
			}
			lowest = min(lowest, revision)
		}
	}
	return lowest, nil
}

func (s *Service) mergeRoots(listRoots func(RootProvider) (Roots, error)) (all Roots, err error) {
	for _, provider := range s.providers {
		roots, err := listRoots(provider)
		if err != nil {
			return Roots{}, err
		}
		all.Images, all.ImageOmission = append(all.Images, roots.Images...), errors.Join(all.ImageOmission, roots.ImageOmission)
		all.CachedImages = append(all.CachedImages, roots.CachedImages...)
		all.Dependencies = append(all.Dependencies, roots.Dependencies...)
		all.Recipes = append(all.Recipes, roots.Recipes...)
		all.Objects = append(all.Objects, roots.Objects...)
		all.CachedObjects = append(all.CachedObjects, roots.CachedObjects...)
	}

	slices.SortFunc(all.Images, object.Digest.Compare)
	all.Images = slices.DeleteFunc(slices.Compact(all.Images), object.Digest.IsZero)
	return all, nil
}

// DeleteUnchanged deletes those of records that have not been written since they were read, and returns them. A
// service keeps a root from expiring by rewriting its record. With conditions, any conflict is metadata.ErrConflict.
func DeleteUnchanged[V any](ctx context.Context, store *metadata.Store, table *kv.Table[V], records []kv.Record[V],
	conditions ...kv.Condition,
) (deleted []kv.Record[V], err error) {
	pending := slices.Collect(slices.Chunk(records, kv.MaxTransactionSize-len(conditions)))
	for ; len(pending) > 0; pending = pending[1:] {
		batch, transaction := pending[0], kv.Transaction{If: slices.Clone(conditions)}
		for _, record := range batch {
			transaction.If = append(transaction.If, table.IfUnchanged(record))
			transaction.Then = append(transaction.Then, table.Delete(record.Key))
		}

		switch _, err := store.KV.Commit(ctx, transaction); {
		case err == nil:
			deleted = append(deleted, batch...)
		case !errors.Is(err, kv.ErrConflict) || len(conditions) > 0:
			return deleted, err
		case len(batch) > 1:
			pending = slices.Insert(pending, 1, batch[:len(batch)/2], batch[len(batch)/2:])
		}
	}
	return deleted, nil
}
