package manifest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// maxEntryPageHeaderSize covers the page header and the entry count.
const maxEntryPageHeaderSize = 16

// LoadChanges returns the entries in which two manifests differ, among equal ones nearby and with all directories
// above them. An entry that only one result has is absent from the other manifest. Hardlink groups may be incomplete.
// It decodes only those entries, and reads a few bytes of the other pages.
func LoadChanges(ctx context.Context, source object.Source, oldRoot, newRoot object.Digest) (oldSubset, newSubset *Manifest, err error) {
	reader := changeReader{
		loader: Loader{Source: source}, entryCounts: map[object.Digest]int{}, entries: map[object.Digest][]Entry{},
		sideCounts: map[object.Digest]int{}, isAncestor: map[string]bool{RootPath: true},
	}
	var sides [2]*storedManifest
	for index, root := range []object.Digest{oldRoot, newRoot} {
		if sides[index], err = reader.openManifest(ctx, root); err != nil {
			return nil, nil, fmt.Errorf("load manifest %s: %w", root, err)
		}
	}

	if err := reader.selectEntries(ctx, sides); err != nil {
		return nil, nil, fmt.Errorf("compare manifests %s and %s: %w", oldRoot, newRoot, err)
	}
	return reader.buildSubset(sides[0]), reader.buildSubset(sides[1]), nil
}

// storedManifest is a manifest whose entries are not loaded.
type storedManifest struct {
	config []byte
	tree   *pageTree
	chunks []chunk
}

// changeReader reads each page and chunk once, even if both manifests have it.
type changeReader struct {
	loader      Loader
	entryCounts map[object.Digest]int
	entries     map[object.Digest][]Entry
	budget      sizeBudget
	// sideCounts has the number of manifests with each chunk, and isAncestor the directories above the unshared ones.
	sideCounts map[object.Digest]int
	isAncestor map[string]bool
}

func (r *changeReader) openManifest(ctx context.Context, root object.Digest) (_ *storedManifest, err error) {
	m := &storedManifest{}
	if m.config, _, _, err = r.loader.loadRoot(ctx, root); err != nil {
		return nil, err
	}
	if m.tree, err = r.loader.loadTree(ctx, root); err != nil {
		return nil, err
	}

	entryCount, entryErr := r.numberLeaves(ctx, m.tree.entryPages, r.countEntries)
	modTimeCount, modTimeErr := r.numberLeaves(ctx, m.tree.modTimePages, r.countModTimes)
	if err := errors.Join(entryErr, modTimeErr); err != nil {
		return nil, err
	}
	if entryCount != modTimeCount { // The entry counts are read without verification.
		return nil, fmt.Errorf("%w: the pages have %d entries and %d mtimes", object.ErrCorrupt, entryCount, modTimeCount)
	}
	m.chunks = m.tree.listChunks()
	return m, nil
}

// numberLeaves sets treeNode.end, and returns its last value.
func (r *changeReader) numberLeaves(ctx context.Context, leaves []treeNode, count func(context.Context, object.Digest) (int, error)) (end int, err error) {
	for index, leaf := range leaves {
		if r.entryCounts[leaf.digest] == 0 {
			if r.entryCounts[leaf.digest], err = count(ctx, leaf.digest); err != nil {
				return 0, err
			}
		}
		end += r.entryCounts[leaf.digest]
		leaves[index].end = end
	}
	return end, nil
}

func (r *changeReader) countEntries(ctx context.Context, page object.Digest) (int, error) {
	reader, err := r.loader.Source.OpenObject(ctx, page)
	if err != nil {
		return 0, err
	}
	defer reader.Close()

	header := make([]byte, maxEntryPageHeaderSize)
	if _, err := reader.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	kind, body := parsePage(header)
	checkKind(body, kindEntries, kind)
	return body.ReadCount(MaxEntryCount), body.Err()
}

func (r *changeReader) countModTimes(ctx context.Context, page object.Digest) (count int, err error) {
	err = r.loader.readPages(ctx, []object.Digest{page}, maxTreePageSize, func(kind pageKind, body *wire.Reader) {
		for checkKind(body, kindModTimes, kind); body.Len() > 0 && body.Err() == nil; readTimestamp(body) {
			count += body.ReadCount(maxModTimePageLength) + 1
		}
	})
	return count, err
}

func (r *changeReader) loadChunk(ctx context.Context, m *storedManifest, current chunk) (entries []Entry, err error) {
	if entries = r.entries[current.key]; entries != nil {
		return entries, nil
	}
	if entries, err = r.loader.loadChunks(ctx, m.tree, current, &r.budget); err == nil && len(entries) == 0 {
		err = fmt.Errorf("%w: empty entry page", ErrInvalid)
	}
	if err == nil {
		r.entries[current.key] = entries
	}
	return entries, err
}

// selectEntries loads the chunks that only one side has, and those that hold the directories above them.
func (r *changeReader) selectEntries(ctx context.Context, sides [2]*storedManifest) error {
	for _, current := range slices.Concat(sides[0].chunks, sides[1].chunks) {
		r.sideCounts[current.key]++
	}

	for _, side := range sides {
		if err := r.loadPath(ctx, side, RootPath); err != nil {
			return err
		}
		for _, current := range side.chunks {
			if r.sideCounts[current.key] == 1 {
				if err := r.loadWithAncestors(ctx, side, current); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// loadWithAncestors needs only those of the first entry: the others' are among them or in the chunk.
func (r *changeReader) loadWithAncestors(ctx context.Context, m *storedManifest, current chunk) error {
	entries, err := r.loadChunk(ctx, m, current)
	if err != nil {
		return err
	}
	for _, ancestor := range listAncestors(entries[0].Path) {
		if !r.isAncestor[ancestor] {
			r.isAncestor[ancestor], err = true, errors.Join(err, r.loadPath(ctx, m, ancestor))
		}
	}
	return err
}

// loadPath loads the chunk that holds path, by a binary search that visits it.
func (r *changeReader) loadPath(ctx context.Context, m *storedManifest, path string) (err error) {
	sort.Search(len(m.chunks), func(index int) bool {
		entries, loadErr := r.loadChunk(ctx, m, m.chunks[index])
		err = errors.Join(err, loadErr)
		return loadErr != nil || ComparePaths(entries[0].Path, path) > 0
	})
	return err
}

func (r *changeReader) buildSubset(m *storedManifest) *Manifest {
	subset := &Manifest{Config: m.config}
	for _, current := range m.chunks {
		for _, entry := range r.entries[current.key] {
			if r.sideCounts[current.key] == 1 || r.isAncestor[entry.Path] {
				subset.Entries = append(subset.Entries, entry)
			}
		}
	}
	return subset
}
