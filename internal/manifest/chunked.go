package manifest

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
)

// cachedLeafCount is that of about 40 images of 180,000 files.
const cachedLeafCount = 1 << 16

// Chunked is an immutable manifest that shares the memory of its chunks with the other results of its ChunkCache.
// Loading one, and comparing two, takes time in proportion to the chunks that differ.
type Chunked struct {
	root   object.Digest
	config []byte
	// source has the index pages.
	source   object.Source
	chunks   []chunk
	contents []*chunkContent
}

// chunkContent is a decoded chunk.
type chunkContent struct {
	entries []Entry
	// prefixes has the getPrefix of each entry's digest, in a compact form that is fast to scan.
	prefixes     []uint32
	variableSize int
}

func getPrefix(digest object.Digest) uint32 { return binary.LittleEndian.Uint32(digest[:]) }

func newChunkContent(entries []Entry) *chunkContent {
	content := &chunkContent{entries: entries, prefixes: make([]uint32, 0, len(entries))}
	for index := range entries {
		content.prefixes = append(content.prefixes, getPrefix(entries[index].Digest))
		content.variableSize += measureVariableSize(&entries[index])
	}
	return content
}

// NewChunked divides a valid manifest into its chunks.
func NewChunked(m *Manifest) *Chunked {
	encoded, tree := encodeValidManifest(m)
	result := &Chunked{root: encoded.root, config: m.Config, source: encoded, chunks: tree.listChunks()}
	for _, current := range result.chunks {
		result.contents = append(result.contents, newChunkContent(selectSpan(m.Entries, current.entries)))
	}
	return result
}

// Config returns Manifest.Config.
func (c *Chunked) Config() []byte { return c.config }

// EntryCount returns the number of entries.
func (c *Chunked) EntryCount() int { return c.chunks[len(c.chunks)-1].entries.end }

// Flatten returns a copy of the whole manifest.
func (c *Chunked) Flatten() *Manifest {
	return &Manifest{Config: c.config, Entries: c.copyEntries(span{end: c.EntryCount()})}
}

// copyEntries returns a run of whole chunks.
func (c *Chunked) copyEntries(selected span) []Entry {
	entries := make([]Entry, 0, selected.end-selected.start)
	for index, current := range c.chunks {
		if current.entries.start >= selected.start && current.entries.end <= selected.end {
			entries = append(entries, c.contents[index].entries...)
		}
	}
	return entries
}

// ChunkCache loads manifests that a registry has accepted. It verifies their pages but does not validate their
// entries. It keeps a chunk as long as any Chunked has it, and is safe for concurrent use.
type ChunkCache struct {
	reader     changeReader
	leafCounts *lru.Cache[object.Digest, int]
	// contents maps the key of a chunk to a weak.Pointer[chunkContent].
	contents sync.Map
}

// NewChunkCache returns an empty cache of the pages of source.
func NewChunkCache(source object.Source) *ChunkCache {
	leafCounts, _ := lru.New[object.Digest, int](cachedLeafCount) // Only a count below 1 is an error.
	return &ChunkCache{reader: changeReader{loader: Loader{Source: source}}, leafCounts: leafCounts}
}

// Load returns the manifest with the given root digest.
func (c *ChunkCache) Load(ctx context.Context, root object.Digest) (*Chunked, error) {
	result, err := c.loadChunks(ctx, root)
	if err != nil {
		return nil, fmt.Errorf("load manifest %s: %w", root, err)
	}
	return result, nil
}

func (c *ChunkCache) loadChunks(ctx context.Context, root object.Digest) (*Chunked, error) {
	loader := c.reader.loader
	config, tree, err := loader.loadTree(ctx, root)
	if err != nil {
		return nil, err
	}
	if err := c.numberLeaves(ctx, tree); err != nil {
		return nil, err
	}

	result := &Chunked{root: root, config: config, source: loader.Source, chunks: tree.listChunks()}
	if result.contents, err = c.loadContents(ctx, tree, result.chunks); err != nil {
		return nil, err
	}
	totalSize := 0
	for index, current := range result.chunks {
		content := result.contents[index]
		if totalSize += content.variableSize; totalSize > maxVariableSize || len(content.entries) != current.entries.end-current.entries.start {
			return nil, fmt.Errorf("%w: a chunk of %d entries contradicts its pages, or exceeds %d bytes of paths", ErrInvalid, len(content.entries), maxVariableSize)
		}
	}
	return result, nil
}

// loadContents decodes those of chunks that are not cached, concurrently.
func (c *ChunkCache) loadContents(ctx context.Context, tree *pageTree, chunks []chunk) ([]*chunkContent, error) {
	contents := make([]*chunkContent, len(chunks))
	var budget sizeBudget
	loads, ctx := errgroup.WithContext(ctx)
	loads.SetLimit(decodeConcurrency)
	for index, current := range chunks {
		if contents[index] = c.findContent(current); contents[index] == nil {
			loads.Go(func() (err error) {
				contents[index], err = c.loadContent(ctx, tree, current, &budget)
				return err
			})
		}
	}
	return contents, loads.Wait()
}

// numberLeaves sets treeNode.end.
func (c *ChunkCache) numberLeaves(ctx context.Context, tree *pageTree) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(pageConcurrency)
	countLeaves := func(leaves []treeNode, count func(context.Context, object.Digest) (int, error)) {
		for index := range leaves {
			leaf, found := &leaves[index], false
			if leaf.end, found = c.leafCounts.Get(leaf.digest); !found && ctx.Err() == nil {
				reads.Go(func() (err error) {
					if leaf.end, err = count(ctx, leaf.digest); err == nil {
						c.leafCounts.Add(leaf.digest, leaf.end)
					}
					return err
				})
			}
		}
	}
	countLeaves(tree.entryPages, c.reader.countEntries)
	countLeaves(tree.modTimePages, c.reader.countModTimes)
	interruption := ctx.Err()
	if err := cmp.Or(reads.Wait(), interruption); err != nil {
		return err
	}

	entryCount, modTimeCount := accumulateEnds(tree.entryPages), accumulateEnds(tree.modTimePages)
	if entryCount != modTimeCount || entryCount == 0 || entryCount > MaxEntryCount {
		return fmt.Errorf("%w: the pages have %d entries and %d mtimes, expected 1 to %d of both", ErrInvalid, entryCount, modTimeCount, MaxEntryCount)
	}
	return nil
}

// accumulateEnds replaces the entry count in each treeNode.end by the running total, which it returns.
func accumulateEnds(leaves []treeNode) (total int) {
	for index := range leaves {
		total += leaves[index].end
		leaves[index].end = total
	}
	return total
}

// findContent returns nil unless the chunk is cached.
func (c *ChunkCache) findContent(current chunk) *chunkContent {
	cached, _ := c.contents.Load(current.key)
	pointer, _ := cached.(weak.Pointer[chunkContent])
	return pointer.Value()
}

func (c *ChunkCache) loadContent(ctx context.Context, tree *pageTree, current chunk, budget *sizeBudget) (*chunkContent, error) {
	entries, err := c.reader.loader.loadChunks(ctx, tree, current, budget)
	if err != nil {
		return nil, err
	}
	content := newChunkContent(entries)

	pointer := weak.Make(content)
	c.contents.Store(current.key, pointer)
	runtime.AddCleanup(content, func(key object.Digest) { c.contents.CompareAndDelete(key, pointer) }, current.key)
	return content, nil
}
