package manifest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// maxEntryPageHeaderSize covers the page header and the entry count.
const maxEntryPageHeaderSize = 16

// Counted names a manifest, with what a comparison would otherwise read from each of its leaves.
type Counted struct {
	Root object.Digest `json:"manifest"`
	// LeafCounts is optional. It has the entry count of each entry page, and then that of each mtime page.
	LeafCounts []int `json:"leaf_counts"`
}

// Comparison is the result of LoadChanges.
type Comparison struct {
	// Old and New have the entries in which the manifests differ, among equal ones nearby and with all directories above
	// them. An entry that only one has is absent from the other manifest. Hardlink groups may be incomplete.
	Old, New *Manifest
	// Counted is the new manifest.
	Counted Counted
}

// LoadChanges compares two manifests. With old.LeafCounts, it reads few pages other than index pages and those that differ.
func LoadChanges(ctx context.Context, source object.Source, old Counted, newRoot object.Digest) (_ Comparison, err error) {
	reader := changeReader{
		loader: Loader{Source: source}, entryCounts: map[object.Digest]int{}, entries: map[object.Digest][]Entry{},
		firstPaths: map[object.Digest]string{}, sideCounts: map[object.Digest]int{}, isAncestor: map[string]bool{RootPath: true},
	}
	var sides [2]*storedManifest
	for index, side := range []Counted{old, {Root: newRoot}} {
		if sides[index], err = reader.openManifest(ctx, side); err != nil {
			return Comparison{}, fmt.Errorf("load manifest %s: %w", side.Root, err)
		}
	}
	if err := reader.selectEntries(ctx, sides); err != nil {
		return Comparison{}, fmt.Errorf("compare manifests %s and %s: %w", old.Root, newRoot, err)
	}

	result := Comparison{Old: reader.buildSubset(sides[0]), New: reader.buildSubset(sides[1]), Counted: Counted{Root: newRoot}}
	for _, leaf := range sides[1].tree.listLeafDigests() {
		result.Counted.LeafCounts = append(result.Counted.LeafCounts, reader.entryCounts[leaf])
	}
	return result, nil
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
	firstPaths  map[object.Digest]string
	budget      sizeBudget
	// sideCounts has the number of manifests with each chunk, and isAncestor the directories above the unshared ones.
	sideCounts map[object.Digest]int
	isAncestor map[string]bool
}

func (r *changeReader) openManifest(ctx context.Context, counted Counted) (_ *storedManifest, err error) {
	m := &storedManifest{}
	if m.config, m.tree, err = r.loader.loadTree(ctx, counted.Root); err != nil {
		return nil, err
	}
	if leaves := m.tree.listLeafDigests(); len(leaves) == len(counted.LeafCounts) {
		for index, leaf := range leaves {
			r.entryCounts[leaf] = counted.LeafCounts[index]
		}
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
		if r.entryCounts[leaf.digest] <= 0 {
			return 0, fmt.Errorf("%w: page %s has no entry", ErrInvalid, leaf.digest)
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
	if entries, err = r.decodeChunk(ctx, m, current); err == nil {
		r.entries[current.key] = entries
	}
	return entries, err
}

// decodeChunk is safe for concurrent use.
func (r *changeReader) decodeChunk(ctx context.Context, m *storedManifest, current chunk) (entries []Entry, err error) {
	if entries, err = r.loader.loadChunks(ctx, m.tree, current, &r.budget); err == nil && len(entries) == 0 {
		err = fmt.Errorf("%w: empty entry page", ErrInvalid)
	}
	return entries, err
}

// loadUnsharedChunks adds the chunks that only m has to r.entries. It decodes them concurrently.
func (r *changeReader) loadUnsharedChunks(ctx context.Context, m *storedManifest) error {
	var mutex sync.Mutex
	loads, ctx := errgroup.WithContext(ctx)
	loads.SetLimit(decodeConcurrency)
	for _, current := range m.chunks {
		if r.sideCounts[current.key] != 1 {
			continue
		}
		loads.Go(func() error {
			entries, err := r.decodeChunk(ctx, m, current)
			mutex.Lock()
			defer mutex.Unlock()
			r.entries[current.key] = entries
			return err
		})
	}
	return loads.Wait()
}

// selectEntries loads the chunks that only one side has, and those that hold the directories above them.
func (r *changeReader) selectEntries(ctx context.Context, sides [2]*storedManifest) error {
	for _, current := range slices.Concat(sides[0].chunks, sides[1].chunks) {
		r.sideCounts[current.key]++
	}
	for _, side := range sides {
		if err := r.loadUnsharedChunks(ctx, side); err != nil {
			return err
		}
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

// loadPath loads the chunk that holds path.
func (r *changeReader) loadPath(ctx context.Context, m *storedManifest, path string) (err error) {
	index := sort.Search(len(m.chunks)-1, func(index int) bool {
		nextPath, readErr := r.readFirstPath(ctx, m.tree.entryPages[m.chunks[index+1].entryPages.start].digest)
		err = errors.Join(err, readErr)
		return readErr != nil || ComparePaths(nextPath, path) > 0
	})
	if err == nil {
		_, err = r.loadChunk(ctx, m, m.chunks[index])
	}
	return err
}

func (r *changeReader) readFirstPath(ctx context.Context, page object.Digest) (_ string, err error) {
	if r.firstPaths[page] == "" {
		err = r.loader.readPages(ctx, []object.Digest{page}, maxTreePageSize, func(kind pageKind, body *wire.Reader) {
			checkKind(body, kindEntries, kind)
			body.ReadCount(MaxEntryCount)
			readAttributes(body, &Entry{})
			r.firstPaths[page] = readPath(body, "")
			body.ReadRaw(body.Len())
		})
	}
	return r.firstPaths[page], err
}

func (r *changeReader) buildSubset(m *storedManifest) *Manifest {
	maxEntryCount := len(r.isAncestor)
	for _, current := range m.chunks {
		if r.sideCounts[current.key] == 1 {
			maxEntryCount += len(r.entries[current.key])
		}
	}

	subset := &Manifest{Config: m.config, Entries: make([]Entry, 0, maxEntryCount)}
	for _, current := range m.chunks {
		for _, entry := range r.entries[current.key] {
			if r.sideCounts[current.key] == 1 || r.isAncestor[entry.Path] {
				subset.Entries = append(subset.Entries, entry)
			}
		}
	}
	return subset
}
