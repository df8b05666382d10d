package gc

import (
	"context"

	"github.com/wisp-registry/wisp/internal/object"
)

// Roots are objects that a collection keeps in addition to the objects of versions.
type Roots struct {
	// Objects are kept with their chunks. They are not parsed as manifest pages.
	Objects []object.Digest
	// CachedObjects are kept like Objects, but can be recomputed, so their absence is not an error.
	CachedObjects []object.Digest
}

// RootProvider is a service whose metadata records reference objects. It must commit each new reference on the
// condition metadata.Store.IfGeneration, with the generation at which packstore.Store.Confirm found the object.
type RootProvider interface {
	// ExpireRoots deletes the records that are no longer needed. Each collection starts with it, except a dry run.
	ExpireRoots(ctx context.Context) error
	// ListRoots returns the objects of every record committed before the call. It must read linearizably.
	ListRoots(ctx context.Context) (Roots, error)
}

// VersionProtector returns digests of versions that retention must keep, in every repository. To exclude a
// deletion that is in progress, the transaction that creates a protection also rewrites the version's record
// in metadata.Store.Versions, on the condition that the record is unchanged.
type VersionProtector func(ctx context.Context) ([]object.Digest, error)

// AddRootProvider must be called before StartScheduler and before any request is served.
func (s *Service) AddRootProvider(provider RootProvider) { s.providers = append(s.providers, provider) }

// AddVersionProtector must be called before StartScheduler and before any request is served.
func (s *Service) AddVersionProtector(protector VersionProtector) {
	s.protectors = append(s.protectors, protector)
}

// ListProviderRoots returns the roots of all providers.
func (s *Service) ListProviderRoots(ctx context.Context) (all Roots, err error) {
	for _, provider := range s.providers {
		roots, err := provider.ListRoots(ctx)
		if err != nil {
			return Roots{}, err
		}
		all.Objects = append(all.Objects, roots.Objects...)
		all.CachedObjects = append(all.CachedObjects, roots.CachedObjects...)
	}
	return all, nil
}
