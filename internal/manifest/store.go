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

// Store validates m, puts its pages into sink concurrently, and returns the root digest. It puts the root
// page only after all other pages have succeeded.
func Store(ctx context.Context, sink object.Sink, m *Manifest) (object.Digest, error) {
	if err := m.Validate(); err != nil {
		return object.Digest{}, err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pageConcurrency)
	rootPage := encodePages(m, func(page []byte) {
		group.Go(func() error {
			_, err := putPage(groupCtx, sink, page)
			return err
		})
	})
	if err := group.Wait(); err != nil {
		return object.Digest{}, err
	}
	return putPage(ctx, sink, rootPage)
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
	return object.ComputeDigest(encodePages(m, func([]byte) {})), nil
}

// encodePages returns the root page of the valid manifest m and passes every other page to emitPage.
func encodePages(m *Manifest, emitPage func(page []byte)) []byte {
	builder := treeBuilder{entries: m.Entries, ranks: computeRanks(m.Entries), emitPage: emitPage}
	root := newPage(kindRoot)
	root.WriteDigest(builder.addPage(append(newPage(kindConfig), m.Config...), 0).digest)
	root.WriteDigest(builder.buildIndex(builder.buildEntryPages(), entryPageRank))
	root.WriteDigest(builder.buildIndex(builder.buildModTimePages(), modTimePageRank))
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
	emitPage func(page []byte)
}

// treeNode is a page and the rank of the last path that it covers.
type treeNode struct {
	digest object.Digest
	rank   uint8
}

func (b *treeBuilder) addPage(page []byte, rank uint8) treeNode {
	b.emitPage(page)
	return treeNode{object.ComputeDigest(page), rank}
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
			nodes = append(nodes, b.addPage(page, rank))
			body, start, previousPath = body[:0], end, ""
		}
	}
	return nodes
}

func (b *treeBuilder) buildModTimePages() (nodes []treeNode) {
	start := 0
	for index, rank := range b.ranks {
		if end := index + 1; rank >= modTimePageRank || end-start == maxModTimePageLength || end == len(b.entries) {
			nodes = append(nodes, b.addPage(encodeModTimePage(b.entries[start:end]), rank))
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
			parents = append(parents, b.addPage(page, node.rank))
			page, start = newPage(kindIndex), end
		}
	}
	return b.buildIndex(parents, boundaryRank)
}
