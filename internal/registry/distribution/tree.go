package distribution

import (
	"context"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage/ocihttp"
	"github.com/wisp-registry/wisp/internal/registry/packstore"
)

// documentTree is a document with the records below it. It follows descriptors instead of record.References, which
// also has the external layers that other pushes of the same manifest supplied.
type documentTree struct {
	document *document
	// children has the manifests and blobs below document, at all depths.
	children closure
	// isRequired has the keys of children that some descriptor lists as other than an external layer.
	isRequired map[string]bool
	// linkKeys has the links of document and of the manifests among children.
	linkKeys []string
}

// loadTree omits the external layers that are absent or hidden from the caller of ctx. For any other such child, it
// fails with newUnknownError.
func (s *Service) loadTree(ctx context.Context, root *document) (*documentTree, error) {
	tree := &documentTree{document: root, children: closure{}, isRequired: map[string]bool{}}
	return tree, s.addChildren(ctx, tree, root)
}

// loadStoredTree is loadTree for the manifest with the given key.
func (s *Service) loadStoredTree(ctx context.Context, key string, value record) (*documentTree, error) {
	root, err := s.loadDocument(ctx, key, value)
	if err != nil {
		return nil, convertDataLoss(key, err)
	}
	return s.loadTree(ctx, root)
}

func (s *Service) addChildren(ctx context.Context, tree *documentTree, parent *document) error {
	for pending := []string{}; ; pending = pending[1:] {
		added, err := s.loadLevel(ctx, tree, parent)
		if err != nil {
			return err
		}
		maps.Copy(tree.children, added)
		tree.linkKeys = append(tree.linkKeys, parent.listLinkKeys()...)
		if len(tree.children) > maxClosureSize {
			return ocihttp.Errorf(ocihttp.ManifestInvalid, "the referenced manifests and blobs exceed the limit of %d", maxClosureSize)
		}
		if pending = append(pending, slices.DeleteFunc(added.listKeys(), func(key string) bool { return !isManifestKey(key) })...); len(pending) == 0 {
			return nil
		}
		if parent, err = s.loadDocument(ctx, pending[0], tree.children[pending[0]]); err != nil {
			return convertDataLoss(pending[0], err)
		}
	}
}

// loadLevel returns the direct children of parent that tree lacks, and updates tree.isRequired.
func (s *Service) loadLevel(ctx context.Context, tree *documentTree, parent *document) (closure, error) {
	requested := closure{}
	for _, child := range parent.listChildren() {
		key := parent.getChildKey(child)
		tree.isRequired[key] = tree.isRequired[key] || parent.isIndex() || !isExternal(child)
		if _, isLoaded := tree.children[key]; !isLoaded {
			requested[key] = record{}
		}
	}
	level, err := mapRecords(ctx, requested.listKeys(), func(ctx context.Context, key string) (record, error) {
		stored, err := s.getRecord(ctx, key)
		// Whoever may read a stored manifest may read its required children.
		if err == nil && (parent == tree.document || !tree.isRequired[key]) {
			_, err = s.authorizeRecord(ctx, stored)
		}
		if isUnknown(err) {
			return record{}, nil
		}
		return stored.Value, err
	})
	if err != nil {
		return nil, err
	}
	// The order is that of parent, because the first lookup to fail would distinguish absent children from hidden ones.
	for _, child := range parent.listChildren() {
		key := parent.getChildKey(child)
		if value, found := level[key]; found && value.Content.Digest.IsZero() {
			if delete(level, key); tree.isRequired[key] {
				return nil, newUnknownError(key)
			}
		}
	}
	return level, nil
}

func (s *Service) loadDocument(ctx context.Context, key string, value record) (*document, error) {
	content, err := object.ReadAll(ctx, s.Packs, value.Content.Digest, maxManifestSize)
	if err != nil {
		return nil, err
	}
	return parseDocument(content, value.MediaType, getKeyDigest(key).Algorithm())
}

// convertDataLoss reports lost content as unknown, so that a push repairs it.
func convertDataLoss(key string, err error) error {
	if packstore.IsDataLoss(err) {
		return newUnknownError(key)
	}
	return err
}

// listChildKeys returns the distinct keys of the direct children of t.document that t has.
func (t *documentTree) listChildKeys() (keys []string) {
	for _, child := range t.document.listChildren() {
		key := t.document.getChildKey(child)
		if _, found := t.children[key]; found {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (t *documentTree) listExternalKeys() []string {
	return slices.DeleteFunc(t.children.listKeys(), func(key string) bool { return t.isRequired[key] })
}

func (t *documentTree) checkChildSizes() error {
	for _, child := range t.document.listChildren() {
		if stored, found := t.children[t.document.getChildKey(child)]; found && stored.Content.Size != child.Size {
			return ocihttp.Errorf(ocihttp.ManifestInvalid, "descriptor %s: stated size %d, actual size %d", child.Digest, child.Size, stored.Content.Size)
		}
	}
	return nil
}
