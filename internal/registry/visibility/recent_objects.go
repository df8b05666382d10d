package visibility

import (
	"context"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// FindRecentObjects reads at most maxRecentVersionCount versions, and starts none after it has found recentObjectCount objects.
const maxRecentVersionCount, recentObjectCount = 16, 200_000

// FindRecentObjects returns the set of the pages and files of the newest versions that patterns allow, starting with repository. It
// replaces FindHiddenObjects for a stream of objects, and does not depend on what other repositories store either.
func (x *Index) FindRecentObjects(ctx context.Context, patterns protocol.RepositoryPatterns, repository string) map[object.Digest]bool {
	isFound := map[object.Digest]bool{}
	addDigests := func(_ context.Context, digests []object.Digest) error {
		for _, digest := range digests {
			isFound[digest] = true
		}
		return nil
	}
	walker := manifest.Walker{Source: x.pages, VisitPages: addDigests, VisitObjects: func(ctx context.Context, found []object.Info) error {
		return addDigests(ctx, object.ListDigests(found))
	}}

	// An outdated mirror or an unreadable version only costs writes.
	_ = x.versions.Sync(ctx)
	for index, version := range x.listVersions(patterns, []protocol.Reference{{Repository: repository}}) {
		if index == maxRecentVersionCount || len(isFound) >= recentObjectCount {
			break
		}
		_ = walker.Walk(ctx, version)
	}
	return isFound
}
