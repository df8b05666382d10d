package manifest

import (
	"context"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// pageTree lists the pages of a manifest.
type pageTree struct {
	// upperPages holds the root, config and index pages.
	upperPages []object.Digest
	// entryPages and modTimePages are the leaves, in entry order.
	entryPages, modTimePages []treeNode
}

// ListPages returns the digests of all pages of a manifest. It reads the index pages, which are about 3% of them.
func ListPages(ctx context.Context, source object.Source, root object.Digest) ([]object.Digest, error) {
	loader := Loader{Source: source}
	page, err := loader.readRootPage(ctx, root)
	if err != nil {
		return nil, err
	}
	tree, err := loader.listTree(ctx, root, page)
	if err != nil {
		return nil, err
	}
	return slices.Concat(tree.upperPages, tree.listLeafDigests()), nil
}

func (t *pageTree) listLeafDigests() []object.Digest {
	return append(listNodeDigests(t.entryPages), listNodeDigests(t.modTimePages)...)
}

func listNodeDigests(nodes []treeNode) []object.Digest {
	digests := make([]object.Digest, len(nodes))
	for index, node := range nodes {
		digests[index] = node.digest
	}
	return digests
}

// loadTree returns the config of a manifest and the result of listTree.
func (l Loader) loadTree(ctx context.Context, root object.Digest) (config []byte, tree *pageTree, err error) {
	config, page, err := l.loadRoot(ctx, root)
	if err == nil {
		tree, err = l.listTree(ctx, root, page)
	}
	return config, tree, err
}

// listTree leaves treeNode.end unset.
func (l Loader) listTree(ctx context.Context, root object.Digest, page rootPage) (tree *pageTree, err error) {
	tree = &pageTree{upperPages: []object.Digest{root, page.config}}
	if tree.entryPages, err = l.listLeaves(ctx, tree, page.entryTree, entryPageRank); err == nil {
		tree.modTimePages, err = l.listLeaves(ctx, tree, page.modTimeTree, modTimePageRank)
	}
	if err != nil {
		return nil, fmt.Errorf("list the pages of manifest %s: %w", root, err)
	}
	return tree, nil
}

// listLeaves reads the index pages below top, and one leaf: all leaves of a canonical tree are on one level.
// A leaf gets the lowest rank that explains which index pages end with it, which is all that buildIndex needs.
func (l Loader) listLeaves(ctx context.Context, tree *pageTree, top object.Digest, leafRank uint8) ([]treeNode, error) {
	level := []treeNode{{digest: top, rank: leafRank}}
	for range maxTreeDepth {
		var isIndex bool
		err := l.readPages(ctx, listNodeDigests(level[:1]), maxTreePageSize, func(kind pageKind, body *wire.Reader) {
			isIndex = kind == kindIndex
			body.ReadRaw(body.Len())
		})
		if err != nil || !isIndex {
			return level, err
		}

		tree.upperPages = append(tree.upperPages, listNodeDigests(level)...)
		if level, err = l.listChildren(ctx, level, leafRank); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: tree %s has more than %d levels", ErrInvalid, top, maxTreeDepth)
}

func (l Loader) listChildren(ctx context.Context, parents []treeNode, leafRank uint8) (children []treeNode, err error) {
	err = l.readPages(ctx, listNodeDigests(parents), maxTreePageSize, func(kind pageKind, body *wire.Reader) {
		checkKind(body, kindIndex, kind)
		for _, digest := range readChildren(body) {
			children = append(children, treeNode{digest: digest, rank: leafRank})
		}
		children[len(children)-1].rank, parents = parents[0].rank+indexRankStep, parents[1:]
		if len(children) > MaxEntryCount {
			body.SetError(fmt.Errorf("tree level has more than %d pages", MaxEntryCount))
		}
	})
	return children, err
}

// span is a half-open range of indexes.
type span struct{ start, end int }

// A chunk is a minimal run of entries that consists of whole entry pages and whole mtime pages: about 1,000 entries.
// Its pages do not depend on the entries around it.
type chunk struct {
	entries, entryPages, modTimePages span
	// key is a hash of its pages.
	key object.Digest
}

// listChunks requires treeNode.end.
func (t *pageTree) listChunks() (chunks []chunk) {
	var previous chunk
	entryIndex := 0
	for modTimeIndex, page := range t.modTimePages {
		for entryIndex < len(t.entryPages)-1 && t.entryPages[entryIndex].end < page.end {
			entryIndex++
		}
		if t.entryPages[entryIndex].end != page.end {
			continue
		}

		next := chunk{
			entries: span{previous.entries.end, page.end}, entryPages: span{previous.entryPages.end, entryIndex + 1},
			modTimePages: span{previous.modTimePages.end, modTimeIndex + 1},
		}
		var digests wire.Writer
		for _, node := range slices.Concat(selectSpan(t.entryPages, next.entryPages), selectSpan(t.modTimePages, next.modTimePages)) {
			digests.WriteDigest(node.digest)
		}
		next.key = object.ComputeDigest(digests)
		chunks, previous = append(chunks, next), next
	}
	return chunks
}

func selectSpan[Element any](elements []Element, selected span) []Element {
	return elements[selected.start:selected.end]
}

// loadChunks returns the entries of a run of chunks, without validating them.
func (l Loader) loadChunks(ctx context.Context, tree *pageTree, run chunk, budget *sizeBudget) (entries []Entry, err error) {
	var pages [][]Entry
	var entryCount int
	err = l.readPages(ctx, listNodeDigests(selectSpan(tree.entryPages, run.entryPages)), maxTreePageSize, func(kind pageKind, body *wire.Reader) {
		checkKind(body, kindEntries, kind)
		page := make([]Entry, body.ReadCount(min(MaxEntryCount-entryCount, body.Len()/minEncodedEntrySize)))
		if err := readEntries(body, page, budget); err != nil {
			body.SetError(err)
		}
		pages, entryCount = append(pages, page), entryCount+len(page)
	})
	if err != nil {
		return nil, err
	}

	entries = slices.Concat(pages...)
	remaining := entries
	err = l.readPages(ctx, listNodeDigests(selectSpan(tree.modTimePages, run.modTimePages)), maxTreePageSize, func(kind pageKind, body *wire.Reader) {
		checkKind(body, kindModTimes, kind)
		remaining = readModTimes(body, remaining)
	})
	if err == nil && len(remaining) > 0 {
		err = fmt.Errorf("%w: %d entries have no mtime", ErrInvalid, len(remaining))
	}
	return entries, err
}
