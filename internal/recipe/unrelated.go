package recipe

import (
	"context"
	"slices"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/delta/container"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/object"
)

// A name alone can give a file a base. That trains the models, which saves nothing on content that no model predicts. But the base is
// part of the bundle's key, so all other files of the bundle would be encoded again for each image with another content of that name.
// See journal/pushed-build.md.

// maxOpacityCheckSize limits the files and bases that hasUselessBase reads.
const maxOpacityCheckSize = 2 << 20

// removeUselessBase returns the pieces of current without their base if that can save no byte. The file keeps its position among
// the deltas, because a further bundle would cost a descriptor.
func removeUselessBase(ctx context.Context, source object.Source, current *file, pieces []piece) []piece {
	if len(pieces) != 1 || pieces[0].Kind != bundle.KindEncoded || pieces[0].Base.Digest != current.base.Digest || !hasUselessBase(ctx, source, current) {
		return pieces
	}
	return []piece{{Item: bundle.NewItem(current.Object(), object.Info{}), workSize: current.Size}}
}

// hasUselessBase returns false if a file is unreadable.
func hasUselessBase(ctx context.Context, source object.Source, current *file) bool {
	if !current.isBaseDissimilar || max(current.Size, current.base.Size) > maxOpacityCheckSize || !isOpaque(ctx, source, current.Object()) {
		return false
	}
	// A sketch misses a small share of the larger file.
	lists := readChunkLists(ctx, source, []object.Info{current.Object(), current.base}, minExcerptChunkSize, 1)
	return lists[0] != nil && lists[1] != nil && lists[1].countMatches(lists[0].chunks) == 0
}

// isOpaque reports whether info is incompressible throughout, and has no stream that a codec expands.
func isOpaque(ctx context.Context, source object.Source, info object.Info) bool {
	const blockSize = 16 << 10
	result, err := loadSummary(ctx, source, summaryKey{info.Digest, kindOpacity}, func() (summary, error) {
		content, err := object.ReadAll(ctx, source, info.Digest, info.Size)
		if err != nil {
			return summary{}, err
		}
		for block := range slices.Chunk(content, (len(content)-1)/max(len(content)/blockSize, 1)+1) {
			if !match.IsIncompressible(block) {
				return summary{isOpaque: new(false)}, nil
			}
		}
		expandedSize, err := container.MeasureExpandedSize(ctx, content)
		if err != nil {
			return summary{}, err
		}
		return summary{isOpaque: new(expandedSize == info.Size)}, nil
	})
	return err == nil && *result.isOpaque
}
