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
	reader := changeReader{loader: Loader{Source: source}, entryCounts: map[object.Digest]int{}, entries: map[object.Digest][]Entry{}}
	var sides [2]*storedManifest
	for index, root := range []object.Digest{oldRoot, newRoot} {
		if sides[index], err = reader.openManifest(ctx, root); err != nil {
			return nil, nil, fmt.Errorf("load manifest %s: %w", root, err)
		}
	}

	isSelected, err := reader.selectChunks(ctx, sides)
	if err != nil {
		return nil, nil, fmt.Errorf("compare manifests %s and %s: %w", oldRoot, newRoot, err)
	}
	var subsets [2]*Manifest
	for index, side := range sides {
		subsets[index] = &Manifest{Config: side.config}
		for _, current := range side.chunks {
			if isSelected[current.key] {
				subsets[index].Entries = append(subsets[index].Entries, reader.entries[current.key]...)
			}
		}
	}
	return subsets[0], subsets[1], nil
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

// selectChunks loads the first chunk of each side, those that the other side lacks, and those with their ancestors.
func (r *changeReader) selectChunks(ctx context.Context, sides [2]*storedManifest) (map[object.Digest]bool, error) {
	sideCounts, isSelected := map[object.Digest]int{}, map[object.Digest]bool{}
	for _, current := range slices.Concat(sides[0].chunks, sides[1].chunks) {
		sideCounts[current.key]++
	}

	for _, side := range sides {
		for index, current := range side.chunks {
			if index == 0 || sideCounts[current.key] == 1 {
				if err := r.selectWithAncestors(ctx, side, index, isSelected); err != nil {
					return nil, err
				}
			}
		}
	}
	return isSelected, nil
}

func (r *changeReader) selectWithAncestors(ctx context.Context, m *storedManifest, chunkIndex int, isSelected map[object.Digest]bool) error {
	current := m.chunks[chunkIndex]
	entries, err := r.loadChunk(ctx, m, current)
	if err != nil || isSelected[current.key] {
		return err
	}
	isSelected[current.key] = true

	for _, ancestor := range listAncestors(entries[0].Path) {
		nextIndex := sort.Search(chunkIndex, func(index int) bool {
			candidate, loadErr := r.loadChunk(ctx, m, m.chunks[index])
			err = errors.Join(err, loadErr)
			return loadErr != nil || ComparePaths(candidate[0].Path, ancestor) > 0
		})
		if err == nil {
			err = r.selectWithAncestors(ctx, m, max(nextIndex-1, 0), isSelected)
		}
	}
	return err
}
