package rootfs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Entries of a base's tree directory.
const (
	// originFile holds a baseOrigin. No further thin layer is built on a base without it.
	originFile = "origin"
	// pagesDirectory has a copy of the pages of the base's manifest, which the store will collect. A patch omits
	// those of the base below it.
	pagesDirectory = "pages"
)

// baseOrigin describes the manifest that a base was written from.
type baseOrigin struct {
	manifest.Counted
	// EntryCount is that of the manifest for a whole base, and that of the layer for a patch.
	EntryCount int `json:"entry_count"`
	// IsPartial means that the base omits entries: see selectBaseTree.
	IsPartial bool `json:"is_partial"`
}

// layerContent has the entries that show the manifest of origin above some base.
type layerContent struct {
	entries []manifest.Entry
	origin  baseOrigin
	// lowerRoot is the manifest of that base, or zero without one.
	lowerRoot object.Digest
}

// createWholeBase writes a base for the requested manifest, and returns it with the entries of that manifest's thin layer.
func (m *Manager) createWholeBase(ctx context.Context, request layerRequest) (layerStack, []manifest.Entry, error) {
	image, err := loadTree(ctx, request.source, request.root)
	if err != nil {
		return nil, nil, err
	}
	content, err := selectBaseTree(image)
	if err != nil {
		return nil, nil, err
	}
	unchanged, err := manifest.LoadChanges(ctx, request.source, manifest.Counted{Root: request.root}, request.root)
	if err != nil {
		return nil, nil, err
	}

	origin := baseOrigin{Counted: unchanged.Counted, EntryCount: len(image.Entries), IsPartial: len(content.Entries) < len(image.Entries)}
	base, err := m.createBase(ctx, request, nil, layerContent{entries: content.Entries, origin: origin})
	return base, image.ComputeLayer(content.Index), err
}

// createBase returns lower with a new base on top. The caller must close the result even after an error.
func (m *Manager) createBase(ctx context.Context, request layerRequest, lower layerStack, content layerContent) (layerStack, error) {
	prefix := basePrefix
	if lower != nil {
		prefix = lower[0].getName()
	}
	base, err := m.createTree(ctx, request, prefix, content.entries)
	if err != nil {
		return lower, err
	}

	if err = base.writeOrigin(ctx, pageSource{lower, request.source}, content); err == nil {
		err = base.writeRecord()
	}
	return slices.Insert(lower, 0, base), err
}

func (t *tree) writeOrigin(ctx context.Context, source object.Source, content layerContent) error {
	if err := os.Mkdir(t.getPath(pagesDirectory), 0o700); err != nil {
		return err
	}
	walker := manifest.Walker{Source: source, VisitPages: func(ctx context.Context, pages []object.Digest) error {
		for _, digest := range pages {
			page, err := object.ReadAll(ctx, source, digest, manifest.MaxPageSize)
			if err == nil {
				err = os.WriteFile(filepath.Join(t.getPath(pagesDirectory), digest.Hex()), page, 0o600)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}}
	if !content.lowerRoot.IsZero() {
		lowerPages, _ := manifest.ListPages(ctx, source, content.lowerRoot) // Without them, every page is copied.
		walker.Skip(lowerPages)
	}
	if err := walker.Walk(ctx, content.origin.Root); err != nil {
		return err
	}

	encoded, err := durable.EncodeJSON(content.origin)
	if err != nil {
		return err
	}
	return os.WriteFile(t.getPath(originFile), encoded, 0o600)
}

// pageSource reads the pages of a base and those of layerRequest.source. Its users verify what they read.
type pageSource struct {
	base   layerStack
	source object.Source
}

func (s pageSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.source.OpenObject(ctx, digest)
	if err == nil {
		return reader, nil
	}
	for _, layer := range s.base {
		if page, err := os.ReadFile(filepath.Join(layer.getPath(pagesDirectory), digest.Hex())); err == nil {
			return object.NewBytesReader(page), nil
		}
	}
	return nil, err
}

// computeLayer returns the layer that shows the requested manifest above base. It fails if another base is better.
func computeLayer(ctx context.Context, base layerStack, request layerRequest) (layerContent, error) {
	var origin baseOrigin
	for _, layer := range slices.Backward(base) { // A tree without an origin is damaged.
		if err := durable.ReadJSON(layer.getPath(originFile), &origin); err != nil {
			return layerContent{}, err
		}
	}
	source, root := pageSource{base, request.source}, request.root
	changes, err := manifest.LoadChanges(ctx, source, origin.Counted, root)
	if err != nil {
		return layerContent{}, err
	}

	maxEntryCount := origin.EntryCount / rebaseDivisor
	if len(base) > maxPatchCount || (len(base) > 1 && maxEntryCount < maxThinEntryCount) {
		maxEntryCount = maxThinEntryCount
	}
	var lower layerdiff.Tree
	var indexing sync.WaitGroup
	indexing.Go(func() { lower = layerdiff.NewTree(changes.Old) })
	upper := layerdiff.NewTree(changes.New)
	indexing.Wait()
	content := layerContent{entries: upper.ComputeLayer(lower.Index), origin: baseOrigin{Counted: changes.Counted}, lowerRoot: origin.Root}
	// The subsets may lack the other paths of a hardlink, and the entries that the base omits.
	if len(content.entries) <= maxEntryCount && (origin.IsPartial || !slices.Equal(lower.IndexHardlinks(), upper.IndexHardlinks())) {
		content.entries, err = computeWholeLayer(ctx, source, origin.Root, root)
	}
	if len(content.entries) > maxEntryCount {
		return layerContent{}, fmt.Errorf("%d entries differ, expected at most %d", len(content.entries), maxEntryCount)
	}
	content.origin.EntryCount = len(content.entries)
	return content, err
}

func computeWholeLayer(ctx context.Context, source object.Source, baseRoot, root object.Digest) ([]manifest.Entry, error) {
	lower, err := loadTree(ctx, source, baseRoot)
	if err == nil {
		lower, err = selectBaseTree(lower)
	}
	if err != nil {
		return nil, err
	}
	upper, err := loadTree(ctx, source, root)
	if err != nil {
		return nil, err
	}
	return upper.ComputeLayer(lower.Index), nil
}

func loadTree(ctx context.Context, source object.Source, root object.Digest) (layerdiff.Tree, error) {
	image, err := manifest.Loader{Source: source}.Load(ctx, root)
	if err != nil {
		return layerdiff.Tree{}, err
	}
	return layerdiff.NewTree(image), nil
}
