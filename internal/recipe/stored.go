package recipe

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// ListYieldedObjects returns the objects of all bundles, with the digests from target, which must be the verified manifest of u.
func (u *Update) ListYieldedObjects(target *manifest.Manifest) []object.Info {
	return u.diff.FindOmitted(target)
}

// SkipStoredObjects makes Apply omit the groups that yield only objects which isStored accepts, and no sibling. Those objects become
// ReusedObjects. yielded is the result of ListYieldedObjects. Call it before u is used concurrently.
func (u *Update) SkipStoredObjects(yielded []object.Info, isStored func(object.Digest) bool) {
	u.skippedObjects, u.isBundleSkipped = map[int]object.Info{}, map[int]bool{}
	needsDecoding := func(index int) bool {
		return yielded[index].Digest.IsZero() || !isStored(yielded[index].Digest) || u.IsSibling(getSiblingDigest(index))
	}
	for _, group := range u.groups {
		if slices.ContainsFunc(group.objectIndexes, needsDecoding) {
			continue
		}
		for _, index := range group.objectIndexes {
			u.skippedObjects[index] = yielded[index]
		}
		for offset := range group.specs {
			u.isBundleSkipped[group.firstBundleIndex+offset] = true
		}
	}
}

// NeedsBundle reports whether Apply opens the bundle with the given zero-based index.
func (u *Update) NeedsBundle(index int) bool { return !u.isBundleSkipped[index] }
