package bundle

import "github.com/wisp-registry/wisp/internal/delta"

// These are the values of the same fields of DefaultLimits.
const (
	MaxWholeSize = 32 << 20
	WindowSize   = 16 << 20
)

// Limits has the sizes, in bytes, by which the planner divides files and the encoder expands them. Both must use the same
// value: an item that exceeds the encoder's limit is sent without a delta of its plain bytes.
type Limits struct {
	// MaxWholeSize is the size up to which a file needs no windows, and the expanded size of a piece of a larger archive.
	MaxWholeSize int64
	// MaxWholeArchiveSize is the expanded size up to which an archive is one item.
	MaxWholeArchiveSize int64
	// WindowSize limits a window of a larger file, and the work of a bundle with several items.
	WindowSize int64
	// MinIndexedSize is the size from which the planner indexes an archive, and MinMeasuredSize that from which it measures whether
	// the streams of any file expand beyond MaxWholeSize.
	MinIndexedSize, MinMeasuredSize int64
	// MaxIndexedSize is the size above which recompressing an archive exceeds the encode budget.
	MaxIndexedSize int64

	maxExpandedSize, decoderMemory, streamMemory, archiveMemory int64
}

// DefaultLimits follows from the memory of the decoders of all releases.
var DefaultLimits = ScaleLimits(1)

// ScaleLimits returns DefaultLimits divided by divisor, so that tests reach every limit with small files.
func ScaleLimits(divisor int64) Limits {
	return Limits{
		MaxWholeSize:        MaxWholeSize / divisor,
		MaxWholeArchiveSize: (64 << 20) / divisor,
		WindowSize:          WindowSize / divisor,
		MinIndexedSize:      (2 << 20) / divisor,
		MinMeasuredSize:     (128 << 10) / divisor,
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

// GetMaxPieceBaseSize returns the expanded size of the base range of a piece, for a base whose largest frame has maxFrameSize plain bytes.
// Shifted content of one frame is in two of the base, or in three after a deletion.
func (l Limits) GetMaxPieceBaseSize(maxFrameSize int64) int64 {
	const frameCount = 3
	return min(max(l.MaxWholeArchiveSize, frameCount*maxFrameSize+l.WindowSize/4), l.maxExpandedSize)
}

// getMaxHeapNestingSize returns the expanded size up to which a decoder without OptionLargeStreams, which needs about 3.4 times
// that for a nested archive, stays within the memory of an agent.
func (l Limits) getMaxHeapNestingSize() int64 { return l.maxExpandedSize * 2 / 3 }
