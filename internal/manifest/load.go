package manifest

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	// maxTreeDepth exceeds the depth of every canonical tree: ranks end at 32, and above that only full
	// index pages end.
	maxTreeDepth = 12
	// maxEncodedSize exceeds the total size of the entry pages, or diff columns, of every valid manifest.
	maxEncodedSize = maxVariableSize + 128*MaxEntryCount
)

// Load reads, verifies and validates the manifest with the given root digest. It rejects pages that are
// not the canonical encoding, so Store of the result returns root. It does not read file contents.
func Load(ctx context.Context, source object.Source, root object.Digest) (*Manifest, error) {
	m, err := Loader{Source: source}.loadPages(ctx, root)
	var actual object.Digest
	if err == nil {
		actual, err = m.ComputeRoot()
	}
	if err == nil {
		err = compareRoots(root, actual, ErrInvalid)
	}
	if err != nil {
		return nil, fmt.Errorf("load manifest %s: %w", root, err)
	}
	return m, nil
}

// LoadConfig reads and verifies only the OCI config of the manifest with the given root digest.
func LoadConfig(ctx context.Context, source object.Source, root object.Digest) ([]byte, error) {
	config, _, err := Loader{Source: source}.loadRoot(ctx, root)
	if err != nil {
		return nil, fmt.Errorf("load config of manifest %s: %w", root, err)
	}
	return config, nil
}

// LoadTreeDigest returns a digest of all entries of the manifest with the given root digest, without its config. It reads one page.
func LoadTreeDigest(ctx context.Context, source object.Source, root object.Digest) (object.Digest, error) {
	page, err := Loader{Source: source}.readRootPage(ctx, root)
	return object.ComputeDigest(slices.Concat(page.entryTree[:], page.modTimeTree[:])), err
}

// Loader reads manifests that a registry has accepted. It verifies and validates them as Load does, but does not
// encode them again to check that their pages are canonical.
type Loader struct {
	Source object.Source
	// VisitPages is optional. It receives the distinct pages of each tree level before they are read, so it may fetch them.
	VisitPages func(ctx context.Context, pages []object.Digest) error
}

// Load returns the manifest with the given root digest.
func (l Loader) Load(ctx context.Context, root object.Digest) (*Manifest, error) {
	m, err := l.loadPages(ctx, root)
	if err == nil {
		err = m.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("load manifest %s: %w", root, err)
	}
	return m, nil
}

// LoadAll returns the manifests with the given root digests. It loads a few at once, but calls VisitPages for one at a time,
// so that a page which several have is fetched once.
func (l Loader) LoadAll(ctx context.Context, roots []object.Digest) (Bases, error) {
	const concurrency = 3
	if visitPages := l.VisitPages; visitPages != nil {
		turn := semaphore.NewWeighted(1)
		l.VisitPages = func(ctx context.Context, pages []object.Digest) error {
			if err := turn.Acquire(ctx, 1); err != nil {
				return err
			}
			defer turn.Release(1)
			return visitPages(ctx, pages)
		}
	}

	manifests := make(Bases, len(roots))
	loads, ctx := errgroup.WithContext(ctx)
	loads.SetLimit(concurrency)
	for index, root := range roots {
		loads.Go(func() (err error) {
			manifests[index], err = l.Load(ctx, root)
			return err
		})
	}
	return manifests, loads.Wait()
}

func (l Loader) readPages(ctx context.Context, digests []object.Digest, maxSize int64, visit pageVisitor) error {
	if l.VisitPages != nil {
		if err := l.VisitPages(ctx, slices.Compact(slices.SortedFunc(slices.Values(digests), object.Digest.Compare))); err != nil {
			return err
		}
	}
	return readPages(ctx, l.Source, digests, maxSize, visit)
}

// compareRoots returns an error that wraps mismatchError if the root digests differ.
func compareRoots(expected, actual object.Digest, mismatchError error) error {
	if actual != expected {
		return fmt.Errorf("%w: expected root digest %s, actual canonical root digest %s", mismatchError, expected, actual)
	}
	return nil
}

// rootPage holds the digests that a root page lists.
type rootPage struct{ config, entryTree, modTimeTree object.Digest }

func (l Loader) readRootPage(ctx context.Context, root object.Digest) (page rootPage, err error) {
	err = l.readPages(ctx, []object.Digest{root}, maxTreePageSize, func(kind pageKind, body *wire.Reader) {
		checkKind(body, kindRoot, kind)
		page = rootPage{body.ReadDigest(), body.ReadDigest(), body.ReadDigest()}
	})
	return page, err
}

func (l Loader) loadRoot(ctx context.Context, root object.Digest) (config []byte, page rootPage, err error) {
	if page, err = l.readRootPage(ctx, root); err == nil {
		err = l.readPages(ctx, []object.Digest{page.config}, MaxPageSize, func(kind pageKind, body *wire.Reader) {
			checkKind(body, kindConfig, kind)
			config = append(config, body.ReadRaw(body.Len())...)
		})
	}
	return config, page, err
}

func (l Loader) loadPages(ctx context.Context, root object.Digest) (*Manifest, error) {
	config, page, err := l.loadRoot(ctx, root)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Config: config}
	if m.Entries, err = l.loadEntries(ctx, page.entryTree); err != nil {
		return nil, err
	}
	remaining := m.Entries
	modTimes := treeReader{loader: l, leafKind: kindModTimes, maxLevelLength: len(m.Entries)}
	return m, modTimes.readLeaves(ctx, page.modTimeTree, func(body *wire.Reader) { remaining = readModTimes(body, remaining) })
}

// loadEntries reads all entry pages before it decodes them. The result is then allocated once, with a
// length that is proportional to the bytes read.
func (l Loader) loadEntries(ctx context.Context, tree object.Digest) ([]Entry, error) {
	type entryPage struct {
		entryCount int
		data       []byte
	}
	var pages []entryPage
	entryCount, totalSize := 0, 0
	reader := treeReader{loader: l, leafKind: kindEntries, maxLevelLength: MaxEntryCount, seen: map[object.Digest]bool{}}
	err := reader.readLeaves(ctx, tree, func(body *wire.Reader) {
		count := body.ReadCount(min(MaxEntryCount-entryCount, body.Len()/minEncodedEntrySize))
		entryCount += count
		if totalSize += body.Len(); totalSize > maxEncodedSize {
			body.SetError(fmt.Errorf("entry pages exceed the limit of %d bytes", maxEncodedSize))
		}
		pages = append(pages, entryPage{count, body.ReadRaw(body.Len())})
	})
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, entryCount)
	remaining := entries
	var budget sizeBudget
	var decoders errgroup.Group
	decoders.SetLimit(decodeConcurrency)
	for index, page := range pages {
		pageEntries := remaining[:page.entryCount]
		remaining = remaining[page.entryCount:]
		decoders.Go(func() error {
			if err := readEntries(wire.NewReader(page.data), pageEntries, &budget); err != nil {
				return fmt.Errorf("%w: entry page %d: %w", ErrInvalid, index, err)
			}
			return nil
		})
	}
	return entries, decoders.Wait()
}

// treeReader reads one tree. It bounds the expansion of index pages that reference a child repeatedly.
type treeReader struct {
	loader         Loader
	leafKind       pageKind
	maxLevelLength int
	// seen holds the referenced pages. It is nil if pages may repeat.
	seen map[object.Digest]bool
}

// readLeaves visits the leaves below top level by level, which is entry order in a canonical tree.
func (r *treeReader) readLeaves(ctx context.Context, top object.Digest, visitLeaf func(body *wire.Reader)) error {
	level := []object.Digest{top}
	for range maxTreeDepth {
		var nextLevel []object.Digest
		err := r.loader.readPages(ctx, level, maxTreePageSize, func(kind pageKind, body *wire.Reader) {
			if kind == kindIndex {
				nextLevel = r.appendChildren(nextLevel, body)
				return
			}
			checkKind(body, r.leafKind, kind)
			visitLeaf(body)
		})
		if err != nil || len(nextLevel) == 0 {
			return err
		}
		level = nextLevel
	}
	return fmt.Errorf("%w: tree %s has more than %d levels", ErrInvalid, top, maxTreeDepth)
}

func (r *treeReader) appendChildren(level []object.Digest, body *wire.Reader) []object.Digest {
	for _, child := range readChildren(body) {
		if r.seen[child] {
			body.SetError(fmt.Errorf("repeated child page %s", child))
		} else if r.seen != nil {
			r.seen[child] = true
		}
		level = append(level, child)
	}
	if len(level) > r.maxLevelLength {
		body.SetError(fmt.Errorf("tree level has more than %d pages", r.maxLevelLength))
	}
	return level
}
