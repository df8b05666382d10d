package rootfs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/wisp-registry/wisp/internal/agent/layerdiff"
	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/durable"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
)

// Entries of a base's tree directory.
const (
	// originFile holds a baseOrigin. No further thin layer is built on a base without it.
	originFile = "origin"
	// pagesDirectory has a copy of the pages of the base's manifest, which the store will collect.
	pagesDirectory = "pages"
)

// baseOrigin describes the manifest that a base was written from.
type baseOrigin struct {
	Manifest   object.Digest `json:"manifest"`
	EntryCount int           `json:"entry_count"`
	// IsPartial means that the base omits entries: see selectBaseTree.
	IsPartial bool `json:"is_partial"`
}

// createBase writes a base for the requested manifest, and returns it with the entries of that manifest's thin layer.
func (m *Manager) createBase(ctx context.Context, request layerRequest) (*tree, []manifest.Entry, error) {
	image, err := loadTree(ctx, m.store, request.root)
	if err != nil {
		return nil, nil, err
	}
	content, err := selectBaseTree(image)
	if err != nil {
		return nil, nil, err
	}
	base, err := m.createTree(ctx, request, basePrefix, content.Entries)
	if err != nil {
		return nil, nil, err
	}

	origin := baseOrigin{Manifest: request.root, EntryCount: len(image.Entries), IsPartial: len(content.Entries) < len(image.Entries)}
	if err := base.writeOrigin(ctx, m.store, origin); err != nil {
		return nil, nil, errors.Join(err, base.lock.Close())
	}
	return base, image.ComputeLayer(content.Index), nil
}

func (t *tree) writeOrigin(ctx context.Context, source object.Source, origin baseOrigin) error {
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
	if err := walker.Walk(ctx, origin.Manifest); err != nil {
		return err
	}

	encoded, err := durable.EncodeJSON(origin)
	if err != nil {
		return err
	}
	return os.WriteFile(t.getPath(originFile), encoded, 0o600)
}

// pageSource reads the pages of a base and those of the store. Its users verify what they read.
type pageSource struct {
	base  *tree
	store *store.Store
}

func (s pageSource) OpenObject(ctx context.Context, digest object.Digest) (object.Reader, error) {
	reader, err := s.store.OpenObject(ctx, digest)
	if err == nil {
		return reader, nil
	}
	page, copyErr := os.ReadFile(filepath.Join(s.base.getPath(pagesDirectory), digest.Hex()))
	if copyErr != nil {
		return nil, err
	}
	return object.NewBytesReader(page), nil
}

// computeThinLayer returns the entries that show the manifest root above base, or nil if a new base is better.
func (m *Manager) computeThinLayer(ctx context.Context, base *tree, root object.Digest) ([]manifest.Entry, error) {
	var origin baseOrigin
	if err := durable.ReadJSON(base.getPath(originFile), &origin); err != nil {
		return nil, err
	}
	source := pageSource{base, m.store}
	lowerSubset, upperSubset, err := manifest.LoadChanges(ctx, source, origin.Manifest, root)
	if err != nil {
		return nil, err
	}

	lower, upper := layerdiff.NewTree(lowerSubset), layerdiff.NewTree(upperSubset)
	entries := upper.ComputeLayer(lower.Index)
	isTooLarge := func() bool { return len(entries) > origin.EntryCount/rebaseDivisor }
	// The subsets may lack the other paths of a hardlink, and the entries that the base omits.
	if !isTooLarge() && (origin.IsPartial || !slices.Equal(lower.IndexHardlinks(), upper.IndexHardlinks())) {
		if entries, err = computeWholeLayer(ctx, source, origin.Manifest, root); err != nil {
			return nil, err
		}
	}
	if isTooLarge() {
		return nil, nil
	}
	return entries, nil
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
