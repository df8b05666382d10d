package manifest

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/wire"
)

// A path's rank is the number of leading zero bits of its SHA-256. A page ends after a path of sufficient
// rank, or when it is full. Boundaries thus survive changes to other entries, and versions share pages.
// These constants are part of the stored format.
const (
	entryPageRank   = 7  // 128 entries on average
	modTimePageRank = 10 // 1,024 mtimes on average
	indexRankStep   = 5  // 32 children on average

	entryPageSplitSize   = 64 << 10
	maxModTimePageLength = 8192
	maxIndexPageLength   = 1024
)

// Reserver is implemented by a sink that may already hold most pages. Store puts only the missing ones into it.
type Reserver interface {
	// Reserve keeps the held objects among digests, as if they had been put, and returns the others.
	Reserve(ctx context.Context, digests []object.Digest) (missing []object.Digest, err error)
}

// Store validates m, puts its pages into sink concurrently, and returns the root digest. It puts the root
// page only after all other pages have succeeded.
func Store(ctx context.Context, sink object.Sink, m *Manifest) (object.Digest, error) {
	encoded, err := encodeManifest(m)
	if err == nil {
		err = encoded.storePages(ctx, sink)
	}
	if err != nil {
		return object.Digest{}, err
	}
	return encoded.root, nil
}

// encodedManifest holds the distinct pages of a manifest.
type encodedManifest struct {
	root object.Digest
	// digests is in encoding order and excludes root.
	digests []object.Digest
	pages   map[object.Digest][]byte
}

func encodeManifest(m *Manifest) (*encodedManifest, error) {
	if err := m.Validate(); err != nil {
		return nil, err
	}
	encoded, _ := encodeValidManifest(m)
	return encoded, nil
}

func encodeValidManifest(m *Manifest) (*encodedManifest, *pageTree) {
	encoded := newEncodedManifest()
	leaves := buildLeaves(m.Entries, encoded.addPage)
	encoded.setRoot(buildRootPage(m.Config, leaves, encoded.addPage))
	return encoded, leaves
}

func newEncodedManifest() *encodedManifest {
	return &encodedManifest{pages: map[object.Digest][]byte{}}
}

func (e *encodedManifest) addPage(digest object.Digest, page []byte) {
	if e.pages[digest] == nil {
		e.digests, e.pages[digest] = append(e.digests, digest), page
	}
}

func (e *encodedManifest) setRoot(page []byte) {
	e.root = object.ComputeDigest(page)
	e.pages[e.root] = page
}

// OpenObject implements object.Source.
func (e *encodedManifest) OpenObject(_ context.Context, digest object.Digest) (object.Reader, error) {
	if e.pages[digest] == nil {
		return nil, fmt.Errorf("%w: %s", object.ErrNotFound, digest)
	}
	return object.NewBytesReader(e.pages[digest]), nil
}

func (e *encodedManifest) storePages(ctx context.Context, sink object.Sink) (err error) {
	missing := e.digests
	if reserver, isReserver := sink.(Reserver); isReserver {
		if missing, err = reserver.Reserve(ctx, e.digests); err != nil {
			return err
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pageConcurrency)
	for _, digest := range missing {
		group.Go(func() error {
			_, err := putPage(groupCtx, sink, e.pages[digest])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = putPage(ctx, sink, e.pages[e.root])
	return err
}

func putPage(ctx context.Context, sink object.Sink, page []byte) (object.Digest, error) {
	if err := ctx.Err(); err != nil {
		return object.Digest{}, err
	}
	info, err := sink.PutObject(ctx, object.NewBytesReader(page))
	if err != nil {
		return object.Digest{}, fmt.Errorf("store manifest page: %w", err)
	}
	return info.Digest, nil
}

// ComputeRoot validates m and returns the digest that Store returns for it.
func (m *Manifest) ComputeRoot() (object.Digest, error) {
	if err := m.Validate(); err != nil {
		return object.Digest{}, err
	}
	discardPage := func(object.Digest, []byte) {}
	return object.ComputeDigest(buildRootPage(m.Config, buildLeaves(m.Entries, discardPage), discardPage)), nil
}

// buildLeaves passes the leaves for valid entries, which are whole chunks, to emitPage.
func buildLeaves(entries []Entry, emitPage func(digest object.Digest, page []byte)) *pageTree {
	builder := treeBuilder{entries: entries, ranks: computeRanks(entries), emitPage: emitPage}
	return &pageTree{entryPages: builder.buildEntryPages(), modTimePages: builder.buildModTimePages()}
}

// buildRootPage passes the config page and the index pages above leaves to emitPage.
func buildRootPage(config []byte, leaves *pageTree, emitPage func(digest object.Digest, page []byte)) []byte {
	builder := treeBuilder{emitPage: emitPage}
	root := newPage(kindRoot)
	root.WriteDigest(builder.addPage(append(newPage(kindConfig), config...), 0, 0).digest)
	root.WriteDigest(builder.buildIndex(leaves.entryPages, entryPageRank))
	root.WriteDigest(builder.buildIndex(leaves.modTimePages, modTimePageRank))
	return root
}

func computeRanks(entries []Entry) []uint8 {
	ranks := make([]uint8, len(entries))
	var path []byte
	for index := range entries {
		path = append(path[:0], entries[index].Path...)
		digest := object.ComputeDigest(path)
		ranks[index] = uint8(bits.LeadingZeros32(binary.BigEndian.Uint32(digest[:])))
	}
	return ranks
}

type treeBuilder struct {
	entries  []Entry
	ranks    []uint8
	emitPage func(digest object.Digest, page []byte)
}

// treeNode is a page and the rank of the last path that it covers.
type treeNode struct {
	digest object.Digest
	rank   uint8
	// end is the index of the entry after that path.
	end int
}

func (b *treeBuilder) addPage(page []byte, rank uint8, end int) treeNode {
	digest := object.ComputeDigest(page)
	b.emitPage(digest, page)
	return treeNode{digest, rank, end}
}

func (b *treeBuilder) buildEntryPages() (nodes []treeNode) {
	var body wire.Writer
	start, previousPath := 0, ""
	for index, rank := range b.ranks {
		writeEntry(&body, &b.entries[index], previousPath)
		previousPath = b.entries[index].Path
		if end := index + 1; rank >= entryPageRank || len(body) >= entryPageSplitSize || end == len(b.entries) {
			page := newPage(kindEntries)
			page.WriteCount(end - start)
			page.WriteRaw(body)
			nodes = append(nodes, b.addPage(page, rank, end))
			body, start, previousPath = body[:0], end, ""
		}
	}
	return nodes
}

func (b *treeBuilder) buildModTimePages() (nodes []treeNode) {
	start := 0
	for index, rank := range b.ranks {
		if end := index + 1; rank >= modTimePageRank || end-start == maxModTimePageLength || end == len(b.entries) {
			nodes = append(nodes, b.addPage(encodeModTimePage(b.entries[start:end]), rank, end))
			start = end
		}
	}
	return nodes
}

// buildIndex adds levels of index pages above nodes, which end at boundaryRank, until one page remains.
func (b *treeBuilder) buildIndex(nodes []treeNode, boundaryRank uint8) object.Digest {
	if len(nodes) == 1 {
		return nodes[0].digest
	}
	boundaryRank += indexRankStep
	var parents []treeNode
	page, start := newPage(kindIndex), 0
	for index, node := range nodes {
		page.WriteDigest(node.digest)
		if end := index + 1; node.rank >= boundaryRank || end-start == maxIndexPageLength || end == len(nodes) {
			parents = append(parents, b.addPage(page, node.rank, node.end))
			page, start = newPage(kindIndex), end
		}
	}
	return b.buildIndex(parents, boundaryRank)
}
