package bundle

import "github.com/wisp-registry/wisp/internal/delta"

// Limits has the sizes, in bytes, by which the planner divides files and the encoder expands them. Both must use the same
// value: an item that exceeds the encoder's limit is sent without a delta of its plain bytes.
type Limits struct {
	// MaxWholeSize is the size up to which a file needs no windows, and the expanded size of a piece of a larger archive.
	MaxWholeSize int64
	// MaxWholeArchiveSize is the expanded size up to which an archive is one item.
	MaxWholeArchiveSize int64
	// WindowSize limits a window of a larger file, and the work of a bundle with several items.
	WindowSize int64
	// MinIndexedSize is the size from which the planner indexes an archive, and MinMeasuredSize that from which deflate can expand a
	// file beyond MaxWholeArchiveSize.
	MinIndexedSize, MinMeasuredSize int64
	// MaxIndexedSize is the size above which recompressing an archive exceeds the encode budget.
	MaxIndexedSize int64

	maxExpandedSize, decoderMemory, streamMemory, archiveMemory int64
}

// DefaultLimits follows from the memory of the decoders of all releases.
var DefaultLimits = ScaleLimits(1)

// ScaleLimits returns DefaultLimits divided by divisor, so that tests reach every limit with small files.
func ScaleLimits(divisor int64) Limits {
	const maxWholeArchiveSize, maxDeflateRatio = 64 << 20, 1024
	return Limits{
		MaxWholeSize:        (32 << 20) / divisor,
		MaxWholeArchiveSize: maxWholeArchiveSize / divisor,
		WindowSize:          (16 << 20) / divisor,
		MinIndexedSize:      (2 << 20) / divisor,
		MinMeasuredSize:     maxWholeArchiveSize / maxDeflateRatio / divisor,
		MaxIndexedSize:      (1 << 30) / divisor,
		maxExpandedSize:     MaxExpandedSize / divisor,
		decoderMemory:       DecoderMemory / divisor,
		streamMemory:        delta.DecoderMemory / divisor,
		archiveMemory:       archiveMemory / divisor,
	}
}

// GetMaxExpandedSize returns the largest expansion from which a decoder rebuilds the only item of a bundle, which has size bytes.
// isArchive means that the item may need CodecArchive.
func (l Limits) GetMaxExpandedSize(size int64, isArchive bool) int64 {
	return min(l.maxExpandedSize, l.getItemMemory(isArchive)-size)
}

// GetMaxSharedExpandedSize is GetMaxExpandedSize for an item that is not decoded through a temporary file, because its bundle has
// other items or its base has several extents. size includes such a base.
func (l Limits) GetMaxSharedExpandedSize(size int64, isArchive bool) int64 {
	return min(l.maxExpandedSize, max(l.getItemMemory(isArchive)-l.streamMemory-size, 0)/2)
}

func (l Limits) getItemMemory(isArchive bool) int64 {
	if isArchive {
		return l.decoderMemory - l.archiveMemory
	}
	return l.decoderMemory
}
