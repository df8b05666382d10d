// Package visibility decides which of the content that all repositories share a token with repository patterns may use.
// Knowing a digest grants nothing, because build logs and SBOMs publish digests.
package visibility

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// version is the part of a metadata.Version that every node keeps in memory.
type version struct {
	// Version has only the repository and the time of creation.
	metadata.Version
	digest    object.Digest
	manifests []object.Digest
	// debugManifest is zero, or one of manifests.
	debugManifest object.Digest
}

// UnmarshalCBOR decodes a metadata.Version.
func (v *version) UnmarshalCBOR(encoded []byte) error {
	if err := protocol.Unmarshal(encoded, &v.Version); err != nil {
		return err
	}
	v.digest, v.manifests = v.Reference().Digest, v.ListManifests()
	if decoded, err := manifest.DecodeVersion(v.Content); err == nil {
		v.debugManifest = decoded.FindDebugManifest()
	}
	v.Content, v.Layers, v.ShortLayers = nil, nil, nil
	return nil
}

// Index knows the manifests of each repository. It is safe for concurrent use. A nil Index hides nothing from callers
// without repository patterns.
type Index struct {
	metadata *metadata.Store
	packs    *packstore.Store
	// pages is the source of the manifests that a search reads.
	pages object.Source
	// versions has the existing versions, and deletedVersions those that sites may still hold.
	versions, deletedVersions *kv.Mirror[version]

	mutex sync.RWMutex
	// repositories is keyed by manifest. It only grows, because a repository's tokens could read whatever it once had.
	repositories map[object.Digest][]string
	// firstVersions has the earliest version of each manifest.
	firstVersions map[object.Digest]metadata.Version
}

// NewIndex returns an Index that stays current until store closes.
func NewIndex(ctx context.Context, store *metadata.Store, packs *packstore.Store) (_ *Index, err error) {
	x := &Index{metadata: store, packs: packs, pages: packs, repositories: map[object.Digest][]string{}, firstVersions: map[object.Digest]metadata.Version{}}
	if x.versions, err = kv.NewMirror(ctx, kv.NewView[version](store.Versions.Table())); err != nil {
		return nil, err
	}
	if x.deletedVersions, err = kv.NewMirror(ctx, kv.NewView[version](store.Versions.DeletedVersions())); err != nil {
		return nil, err
	}

	x.versions.Observe(x.addVersion)
	x.deletedVersions.Observe(x.addVersion)
	return x, nil
}

func (x *Index) addVersion(record kv.Record[version]) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, root := range record.Value.manifests {
		if first, found := x.firstVersions[root]; !found || record.Value.CompareCreation(first) < 0 {
			x.firstVersions[root] = record.Value.Version
		}
		if !slices.Contains(x.repositories[root], record.Value.Repository) {
			x.repositories[root] = append(x.repositories[root], record.Value.Repository)
		}
	}
}

// SortByDistance returns the manifests roots that were pushed before target, the latest first, then those that were
// pushed after it, the earliest first, and then the unknown ones.
func (x *Index) SortByDistance(target object.Digest, roots []object.Digest) []object.Digest {
	sorted := slices.SortedFunc(slices.Values(roots), object.Digest.Compare)
	if x == nil {
		return sorted
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()

	slices.SortStableFunc(sorted, func(left, right object.Digest) int {
		return x.firstVersions[left].CompareCreation(x.firstVersions[right])
	})
	var earlier, later, unknown []object.Digest
	targetVersion, isTargetKnown := x.firstVersions[target] // The mirror may lack the latest push.
	for _, root := range sorted {
		switch first, found := x.firstVersions[root]; {
		case !found:
			unknown = append(unknown, root)
		case isTargetKnown && first.CompareCreation(targetVersion) > 0:
			later = append(later, root)
		default:
			earlier = append(earlier, root)
		}
	}
	slices.Reverse(earlier)
	return slices.Concat(earlier, later, unknown)
}

// FindLatestVersion returns the version of repository that was pushed last, or zero. It may miss the latest pushes.
func (x *Index) FindLatestVersion(repository string) object.Digest {
	if x == nil {
		return object.Digest{}
	}
	var latest version
	for _, record := range x.versions.ListUnordered() {
		if record.Value.Repository == repository && cmp.Or(record.Value.CompareCreation(latest.Version), record.Value.digest.Compare(latest.digest)) >= 0 {
			latest = record.Value
		}
	}
	return latest.digest
}

// FindHiddenManifests returns, in order, those of roots that no repository of the caller of ctx has had. It returns
// none for a caller without repository patterns, and does no I/O if the result is empty.
func (x *Index) FindHiddenManifests(ctx context.Context, roots ...object.Digest) ([]object.Digest, error) {
	if caller := access.GetPrincipal(ctx); caller.IsLimited() {
		return x.findUnlisted(ctx, caller.Repositories, roots)
	}
	return nil, nil
}

// NarrowPatterns returns a few repositories that patterns allow and that together have had roots, or else patterns.
func (x *Index) NarrowPatterns(patterns protocol.RepositoryPatterns, roots []object.Digest) (narrowed protocol.RepositoryPatterns) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, root := range roots {
		index := slices.IndexFunc(x.repositories[root], patterns.Allows)
		if index < 0 {
			return patterns
		}
		narrowed = append(narrowed, x.repositories[root][index])
	}
	slices.Sort(narrowed)
	return slices.Compact(narrowed)
}

// FindUnknownManifests is FindHiddenManifests, but for a caller without repository patterns it returns those that are not stored.
func (x *Index) FindUnknownManifests(ctx context.Context, roots ...object.Digest) ([]object.Digest, error) {
	caller := access.GetPrincipal(ctx)
	unlisted, err := x.findUnlisted(ctx, caller.Repositories, roots)
	if len(unlisted) == 0 || caller.IsLimited() {
		return unlisted, err
	}

	sizes, err := x.packs.FindSizes(ctx, unlisted)
	return slices.DeleteFunc(unlisted, func(root object.Digest) bool { return sizes[root] > 0 }), err
}

// findUnlisted returns those of roots that no repository which patterns allow has had.
func (x *Index) findUnlisted(ctx context.Context, patterns protocol.RepositoryPatterns, roots []object.Digest) ([]object.Digest, error) {
	isVisible := func(root object.Digest) bool {
		x.mutex.RLock()
		defer x.mutex.RUnlock()
		return slices.ContainsFunc(x.repositories[root], patterns.Allows)
	}

	hidden := slices.DeleteFunc(slices.Clone(roots), isVisible)
	for _, mirror := range []*kv.Mirror[version]{x.versions, x.deletedVersions} {
		if len(hidden) == 0 {
			break
		}
		if err := mirror.Sync(ctx); err != nil {
			return nil, err
		}
		hidden = slices.DeleteFunc(hidden, isVisible)
	}
	return hidden, nil
}
