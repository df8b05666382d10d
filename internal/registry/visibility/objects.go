package visibility

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

// Beyond its sources, a search ends after minSearchedEntries manifest entries, and one more for each bytesPerSearchedEntry that it has not
// found. Uploading the rest is then about as fast as searching on.
const (
	minSearchedEntries    = 1 << 20
	bytesPerSearchedEntry = 1 << 10
)

// FindHiddenObjects returns the set of those digests that the caller of ctx must upload before it may reference them:
// it has not uploaded them, and they were not found in its repositories. The search begins at sources, which it reads
// whatever that costs. The set is empty for a caller without repository patterns.
func (x *Index) FindHiddenObjects(ctx context.Context, digests []object.Digest, sources ...protocol.Reference) (map[object.Digest]bool, error) {
	caller := access.GetPrincipal(ctx)
	if !caller.IsLimited() || len(digests) == 0 {
		return map[object.Digest]bool{}, nil
	}
	if err := x.versions.Sync(ctx); err != nil {
		return nil, err
	}

	required := x.resolveSources(ctx, sources)
	versions := slices.Concat(required, x.listVersions(caller.Repositories, sources))
	// The first version usually has nearly all objects, and reading it is faster than looking them up.
	requiredCount := min(max(len(required), 1), len(versions))
	s := newSearch(x.pages, digests)
	s.searchVersions(ctx, versions[:requiredCount], func() bool { return true })

	origins, err := x.packs.FindOrigins(ctx, slices.Collect(maps.Keys(s.isPending)), caller.TokenID)
	if err != nil {
		return nil, err
	}
	for digest, origin := range origins {
		if origin.IsOwn {
			delete(s.isPending, digest)
		} else {
			s.storedSizes[digest], s.storedBytes = origin.Size, s.storedBytes+origin.Size
		}
	}

	s.entryCount = 0
	s.searchVersions(ctx, versions[requiredCount:], func() bool {
		return len(s.storedSizes) > 0 && s.entryCount < minSearchedEntries+s.storedBytes/bytesPerSearchedEntry
	})
	return s.isPending, ctx.Err()
}

// search removes the objects of versions from isPending.
type search struct {
	walker     manifest.Walker
	entryCount int64
	isPending  map[object.Digest]bool
	// storedSizes has the pending objects that are known to be stored, and storedBytes is their sum.
	storedSizes map[object.Digest]int64
	storedBytes int64
}

func newSearch(source object.Source, digests []object.Digest) *search {
	s := &search{isPending: make(map[object.Digest]bool, len(digests)), storedSizes: map[object.Digest]int64{}}
	for _, digest := range digests {
		s.isPending[digest] = true
	}
	s.walker = manifest.Walker{Source: source, VisitPages: s.removePending, VisitObjects: func(ctx context.Context, found []object.Info) error {
		return s.removePending(ctx, object.ListDigests(found))
	}}
	return s
}

func (s *search) removePending(_ context.Context, found []object.Digest) error {
	s.entryCount += int64(len(found))
	for _, digest := range found {
		s.storedBytes -= s.storedSizes[digest]
		delete(s.storedSizes, digest)
		delete(s.isPending, digest)
	}
	return nil
}

func (s *search) searchVersions(ctx context.Context, versions []object.Digest, shouldContinue func() bool) {
	for ; len(versions) > 0 && ctx.Err() == nil && shouldContinue(); versions = versions[1:] {
		_ = s.walker.Walk(ctx, versions[0]) // An unreadable version only costs an upload.
	}
}

// resolveSources returns the versions of those sources that exist in the repositories of the caller of ctx.
func (x *Index) resolveSources(ctx context.Context, sources []protocol.Reference) (digests []object.Digest) {
	for _, source := range access.SelectAllowed(ctx, slices.Clone(sources), func(source protocol.Reference) string { return source.Repository }) {
		if resolution, err := x.metadata.Resolve(ctx, source); err == nil {
			digests = append(digests, object.ComputeDigest(resolution.Version))
		}
	}
	return digests
}

// listVersions returns the versions that patterns allow: the newest of each repository, then the second newest, and so on.
// In each round, the repositories of sources come first.
func (x *Index) listVersions(patterns protocol.RepositoryPatterns, sources []protocol.Reference) []object.Digest {
	type candidate struct {
		*version
		rank int
	}
	var candidates []candidate
	for _, record := range x.versions.List() {
		if patterns.Allows(record.Value.Repository) {
			candidates = append(candidates, candidate{version: &record.Value})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return b.CompareCreation(a.Version) })

	nextRanks := map[string]int{}
	for _, source := range sources {
		nextRanks[source.Repository] = -1
	}
	for index, next := range candidates {
		candidates[index].rank = nextRanks[next.Repository]
		nextRanks[next.Repository] += 2
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })

	digests := make([]object.Digest, len(candidates))
	for index, next := range candidates {
		digests[index] = next.digest
	}
	return digests
}
