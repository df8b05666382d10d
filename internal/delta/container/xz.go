package container

import (
	"context"
	"fmt"

	"github.com/wisp-registry/wisp/internal/delta/xz"
)

// The stream of framingXZ is one block, with its header and check. The header, the index and the footer of an xz file stay
// as they are, so a file of many blocks can be cut between them.

// isXZStart reports whether a block starts data, as in a range that was cut between two blocks.
func isXZStart(data []byte) bool {
	_, _, err := xz.MeasureBlock(data, xz.MaxPlainSize)
	return err == nil
}

// addXZBlocks adds the consecutive blocks from start on to parent.streams, with the conditions of addFrame.
func (s *searcher) addXZBlocks(parent *layout, start, minSize int) {
	for next := -1; next != 0 && s.discardBudget > 0 && s.streamCount < maxStreamCount; start += next {
		data := parent.data[start:]
		size, plainSize, err := xz.MeasureBlock(data, xz.MaxPlainSize)
		if err != nil {
			s.discardBudget -= invalidFrameCost
			return
		}
		if next = xz.FindNextBlock(data, size); size < minSize || size > plainSize || plainSize-size > s.growthBudget {
			s.discardBudget, s.exceedsMaxSize = s.discardBudget-size, s.exceedsMaxSize || plainSize-size > s.growthBudget
			continue
		}

		plain := make([]byte, plainSize)
		if size, err = xz.Decompress(plain, data); err != nil || size > plainSize || (next != 0 && size > next) {
			s.discardBudget -= plainSize
			continue
		}
		found := stream{framing: framingXZ, startBit: 8 * start, endBit: 8 * (start + size), content: layout{data: plain}}
		s.chargeStream(&found, 1)
		parent.streams = append(parent.streams, found)
	}
}

// followXZBlocks adds a split point before each of the consecutive blocks from start on, and returns the end of the last.
func (b *indexBuilder) followXZBlocks(ctx context.Context, start int64) (end int64) {
	for next := -1; next != 0 && b.plainBudget > 0 && ctx.Err() == nil; start += int64(next) {
		size, plainSize, err := b.measureFrame(start, framingXZ, xz.MeasureBlock, xz.ErrTruncated)
		if err != nil {
			return end
		}
		b.addFrame(size, plainSize)

		// The window is aligned like the block, which determines its padding.
		end, next = start+int64(size), xz.FindNextBlock(b.window.readFrom(start+int64(size&^3)), size&3)
		if next != 0 {
			next += size &^ 3
			b.addPoint(splitPoint{offset: start + int64(next), expandedOffset: start + int64(next) + b.growth})
		}
	}
	return end
}

// decompressXZBlock requires that the block is all of data.
func decompressXZBlock(plain, data []byte) error {
	size, err := xz.Decompress(plain, data)
	if err == nil && size != len(data) {
		return fmt.Errorf("block has %d bytes, expected %d", size, len(data))
	}
	return err
}
