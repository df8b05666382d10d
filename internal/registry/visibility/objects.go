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
// found, up to maxSearchedEntries. Uploading the rest is then about as fast as searching on.
const (
	minSearchedEntries    = 1 << 20
	maxSearchedEntries    = 1 << 24
	bytesPerSearchedEntry = 1 << 10
	// Opening a version takes as long as reading entriesPerVersion entries.
	entriesPerVersion = 256
)

// FindHiddenObjects returns the set of those digests that the caller of ctx must upload before it may reference them:
// it has not uploaded them, and they were not found in its repositories. The search begins at sources, which it reads
// whatever that costs. Its extent depends on statedSizes, which may be incomplete, and not on what other repositories
// store. The set is empty for a caller without repository patterns.
func (x *Index) FindHiddenObjects(ctx context.Context, digests []object.Digest, statedSizes map[object.Digest]int64, sources ...protocol.Reference,
) (map[object.Digest]bool, error) {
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
	s := newSearch(x.pages, digests, statedSizes)
	s.searchVersions(ctx, versions[:requiredCount], func() bool { return true })

	isOwn, err := x.packs.FindUploads(ctx, slices.Collect(maps.Keys(s.isPending)), caller.GetOwnerID())
	if err != nil {
		return nil, err
	}
	for digest := range isOwn {
		delete(s.isPending, digest) // Its size still counts, so that a commit searches as far as the request before the upload did.
	}

	s.entryCount = 0
	s.searchVersions(ctx, versions[requiredCount:], func() bool {
		return len(s.isPending) > 0 && s.entryCount < min(minSearchedEntries+s.pendingBytes/bytesPerSearchedEntry, maxSearchedEntries)
	})
	return s.isPending, ctx.Err()
}

// search removes the objects of versions from isPending.
type search struct {
	walker     manifest.Walker
	entryCount int64
	isPending  map[object.Digest]bool
	// pendingBytes is the sum of the statedSizes of the objects that were not found.
	statedSizes  map[object.Digest]int64
	pendingBytes int64
}

func (s *search) getStatedSize(digest object.Digest) int64 {
	return min(max(s.statedSizes[digest], 0), object.MaxSize)
}

func newSearch(source object.Source, digests []object.Digest, statedSizes map[object.Digest]int64) *search {
	s := &search{isPending: make(map[object.Digest]bool, len(digests)), statedSizes: statedSizes}
	for _, digest := range digests {
		if !s.isPending[digest] {
			s.isPending[digest], s.pendingBytes = true, s.pendingBytes+s.getStatedSize(digest)
		}
	}
	s.walker = manifest.Walker{Source: source, VisitPages: s.removePending, VisitObjects: func(ctx context.Context, found []object.Info) error {
		return s.removePending(ctx, object.ListDigests(found))
	}}
	return s
}

func (s *search) removePending(_ context.Context, found []object.Digest) error {
	s.entryCount += int64(len(found))
	for _, digest := range found {
		if s.isPending[digest] {
			s.pendingBytes -= s.getStatedSize(digest)
			delete(s.isPending, digest)
		}
	}
	return nil
}

func (s *search) searchVersions(ctx context.Context, versions []object.Digest, shouldContinue func() bool) {
	for ; len(versions) > 0 && ctx.Err() == nil && shouldContinue(); versions = versions[1:] {
		_ = s.walker.Walk(ctx, versions[0]) // An unreadable version only costs an upload.
		s.entryCount += entriesPerVersion
	}
}

// resolveSources returns the versions of those sources that exist in the repositories of the caller of ctx.
func (x *Index) resolveSources(ctx context.Context, sources []protocol.Reference) (digests []object.Digest) {
	for _, source := range access.SelectAllowed(ctx, slices.Clone(sources), func(source protocol.Reference) string { return source.Repository }) {
		if resolution, err := x.metadata.Tags.Resolve(ctx, source); err == nil {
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
	for _, record := range x.versions.ListUnordered() {
		if patterns.Allows(record.Value.Repository) {
			candidates = append(candidates, candidate{version: &record.Value})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(b.CompareCreation(a.Version), a.digest.Compare(b.digest), cmp.Compare(a.Repository, b.Repository))
	})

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
