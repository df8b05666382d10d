package visibility

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// RemoveSiteData removes from roots the manifests that patterns allow only as site data. It keeps those that patterns do not
// allow, which must look like absent ones.
func (x *Index) RemoveSiteData(patterns protocol.RepositoryPatterns, roots []object.Digest) []object.Digest {
	if x == nil {
		return roots
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	isSharedAndAllowed := func(repository string) bool { return !protocol.IsSiteData(repository) && patterns.Allows(repository) }
	return slices.DeleteFunc(roots, func(root object.Digest) bool {
		return !slices.ContainsFunc(x.repositories[root], isSharedAndAllowed) && slices.ContainsFunc(x.repositories[root], patterns.Allows)
	})
}
