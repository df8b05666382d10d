package container

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sort"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
)

const (
	// pointInterval is the expanded size between split points, unless a block is larger.
	pointInterval = 64 << 10
	// maxBlockSize and maxBlockPlainSize limit a block of a stream that can be split.
	maxBlockSize      = 2 << 20
	maxBlockPlainSize = 20 << 20
	// maxSkippedSize is the limit of plain bytes that are inflated only to resume a stream after them.
	// What follows in a longer stream stays compressed.
	maxSkippedSize = 1 << 30
	// maxHistorySize is the most that resuming a stream adds to the expanded size of a range.
	maxHistorySize = 64 << 10
)

// splitPoint is an offset at which a file can be cut without leaving a block unexpanded.
type splitPoint struct {
	offset, expandedOffset int64
	// lookback is the distance from the start of the stream that contains offset, or zero if there is none.
	lookback int64
	// frameSize is the number of compressed bytes of the frames before the next point.
	frameSize int64
}

// Index lists the split points of a file. It ignores nested streams. It is immutable.
type Index struct {
	// points starts at offset 0 and ends at the size of the file.
	points     []splitPoint
	hasStreams bool
	// maxFrameSize is the plain size of the largest frame.
	maxFrameSize int64
	isFrameRun   bool
	isImage      bool
	separators   separatorList
}

// IsImage reports whether i is that of a PNG file. i may be nil.
func (i *Index) IsImage() bool { return i != nil && i.isImage }

// HasSeparators reports whether i is that of a PNG file with several IDAT chunks, whose ranges need Options.HasImageRanges.
func (i *Index) HasSeparators() bool { return len(i.getSeparators()) > 0 }

func (i *Index) getSeparators() separatorList {
	if i == nil {
		return nil
	}
	return i.separators
}

// ExpandedSize returns the size of the file with its outermost streams expanded.
func (i *Index) ExpandedSize() int64 { return i.points[len(i.points)-1].expandedOffset }

// MaxFrameSize returns the plain size of the largest zstd or LZ4 frame or xz block, which Split cannot divide.
func (i *Index) MaxFrameSize() int64 { return i.maxFrameSize }

// HasStreams reports whether the file contains a stream.
func (i *Index) HasStreams() bool { return i.hasStreams }

// MeasureExpandedSize returns the size of content with its outermost streams expanded, including one that a PNG file divides.
func MeasureExpandedSize(ctx context.Context, content []byte) (int64, error) {
	// A window that has the whole file needs no temporary file.
	index, err := newIndexBuilder(fileWindow{size: int64(len(content)), data: joinStreams(content)}, "").scanFile(ctx, 0)
	if err != nil {
		return 0, err
	}
	return index.ExpandedSize(), nil
}

// MeasureRange returns the expanded size of a range between two split points.
func (i *Index) MeasureRange(offset, length int64) int64 {
	return i.points[i.findOffset(offset+length)].expandedOffset - i.points[i.findOffset(offset)].expandedOffset
}

// findOffset returns the index of the last point at or before offset, or 0.
func (i *Index) findOffset(offset int64) int {
	return max(sort.Search(len(i.points), func(index int) bool { return i.points[index].offset > offset })-1, 0)
}

// GetRange returns the offsets in the file between which i has split points.
func (i *Index) GetRange() (start, end int64) {
	return i.points[0].offset, i.points[len(i.points)-1].offset
}

// ListStreams returns an argument for Split for each stream with split points, in order. It extends to the points
// before and after the stream, so two may overlap.
func (i *Index) ListStreams() (streams []*Index) {
	getStreamStart := func(index int) int64 { return i.points[index].offset - i.points[index].lookback }
	first := 0
	for index := 1; index < len(i.points)-1; index++ {
		if getStreamStart(index) != getStreamStart(index-1) {
			first = index - 1
		}
		if i.points[index].lookback > 0 && getStreamStart(index) != getStreamStart(index+1) {
			streams = append(streams, i.newPartialIndex(i.points[first:index+2]))
		}
	}
	return streams
}

// SelectSuffix returns the argument for Split that covers the file from offset, which must be before its end and outside of streams.
func (i *Index) SelectSuffix(offset int64) *Index {
	next := slices.IndexFunc(i.points, func(point splitPoint) bool { return point.offset > offset })
	first := splitPoint{offset: offset, expandedOffset: i.points[next-1].expandedOffset + offset - i.points[next-1].offset}
	return i.newPartialIndex(append([]splitPoint{first}, i.points[next:]...))
}

// SkipPointsBefore returns the argument for Split that starts at the last split point at or before offset, and is not empty.
func (i *Index) SkipPointsBefore(offset int64) *Index {
	return i.newPartialIndex(i.points[min(i.findOffset(offset), len(i.points)-2):])
}

func (i *Index) newPartialIndex(points []splitPoint) *Index {
	partial := &Index{points: slices.Clone(points), separators: i.separators}
	for index := range points {
		partial.points[index].expandedOffset -= points[0].expandedOffset
		if index > 0 && partial.hasFrames(index-1) {
			partial.maxFrameSize = max(partial.maxFrameSize, points[index].expandedOffset-points[index-1].expandedOffset)
		}
	}
	return partial
}

// findLookback returns the lookback of the split point at offset, or zero. i may be nil.
func (i *Index) findLookback(offset int64) int64 {
	if i == nil {
		return 0
	}
	index, exists := slices.BinarySearchFunc(i.points, offset, func(point splitPoint, offset int64) int { return cmp.Compare(point.offset, offset) })
	if !exists {
		return 0
	}
	return i.points[index].lookback
}

// findPoint returns the index of the last point at or before expandedOffset, or 0.
func (i *Index) findPoint(expandedOffset int64) int {
	return max(sort.Search(len(i.points), func(index int) bool { return i.points[index].expandedOffset > expandedOffset })-1, 0)
}

// fileWindow reads the first size bytes of a file in ascending order.
type fileWindow struct {
	file         io.ReaderAt
	size, offset int64
	data         []byte
	// err is the first read error. After one, the data is undefined.
	err error
}

// readFrom returns at least maxBlockSize bytes from offset, or all that remain.
func (w *fileWindow) readFrom(offset int64) []byte {
	if offset < w.offset || min(offset+maxBlockSize, w.size) > w.offset+int64(len(w.data)) {
		size := int(min(3*maxBlockSize, w.size-offset))
		w.offset, w.data = offset, slices.Grow(w.data[:0], size)[:size]
		_, err := io.ReadFull(io.NewSectionReader(w.file, offset, int64(size)), w.data)
		w.err = cmp.Or(w.err, err)
	}
	return w.data[offset-w.offset:]
}

// streamCursor inflates a stream of a file in bounded memory.
type streamCursor struct {
	// Inflater holds the history, and a bit position within the byte at offset.
	deflate.Inflater
	offset, plainSize int64
	// visit may be nil.
	visit VisitPlainFunc
}

// readBlock appends the next block to c.Plain.
func (c *streamCursor) readBlock(window *fileWindow) error {
	data := window.readFrom(c.offset)
	if err := cmp.Or(window.err, c.ReadBlock(data[:min(len(data), maxBlockSize)], maxBlockPlainSize)); err != nil {
		return err
	}
	c.offset, c.BitOffset = c.offset+int64(c.BitOffset/8), c.BitOffset%8
	return nil
}

func (c *streamCursor) skipBlock(window *fileWindow) error {
	offset := c.offset
	if err := c.readBlock(window); err != nil {
		return err
	} else if c.visit != nil {
		c.visit(offset, c.Plain[c.HistorySize:])
	}
	c.plainSize += int64(len(c.Plain) - c.HistorySize)
	c.TrimHistory()
	return nil
}

// resumeStream returns the state of the stream that starts lookback bytes before input, at the block
// that starts in the first byte of input.
func resumeStream(input Input, lookback int64) (deflate.Inflater, error) {
	window, cursor := fileWindow{file: input.File, size: input.Offset + 1}, streamCursor{offset: input.Offset - lookback}
	for cursor.offset < input.Offset && cursor.plainSize <= maxSkippedSize && !cursor.IsFinished {
		if err := cursor.skipBlock(&window); err != nil {
			return deflate.Inflater{}, err
		}
	}
	if cursor.offset != input.Offset || cursor.IsFinished {
		return deflate.Inflater{}, errors.New("no block starts there")
	}
	return cursor.Inflater, nil
}

// indexBuilder is the state of BuildIndex.
type indexBuilder struct {
	Index
	window fileWindow
	// growth is the expanded offset less the file offset, after the last stream.
	growth int64
	// plainBudget bounds the time spent on a decompression bomb, or on many invalid streams.
	plainBudget int64
	directory   string
	// visit may be nil.
	visit VisitPlainFunc
}

func newIndexBuilder(window fileWindow, directory string) *indexBuilder {
	return &indexBuilder{Index: Index{points: []splitPoint{{}}}, window: window, plainBudget: 32*window.size + 64<<20, directory: directory}
}

// BuildIndex reads a file once, inflating its streams, in about 32 MiB of memory. A large frame needs a temporary file in directory.
func BuildIndex(ctx context.Context, file io.ReaderAt, size int64, directory string) (*Index, error) {
	// Beyond this ratio, which sparse maps reach, rebuilding a file takes longer than its download at 1 Mbit/s.
	const maxUsefulRatio = 256
	separators, isImage, err := readSeparators(file, size)
	if err != nil {
		return nil, err
	}
	b := newIndexBuilder(fileWindow{file: separators.stripFile(file), size: separators.stripOffset(size)}, directory)
	b.plainBudget = max(b.plainBudget, min(maxUsefulRatio*size, maxSkippedSize))
	index, err := b.scanFile(ctx, 0)
	if err == nil && isImage {
		index.points, index.separators, index.isImage = convertPoints(index.points, separators.restoreOffset), separators, true
	}
	return index, err
}

func (b *indexBuilder) scanFile(ctx context.Context, start int64) (*Index, error) {
	size := b.window.size
	for offset := start; offset < size && (b.visit == nil || b.plainBudget > 0); {
		data := b.window.readFrom(offset)
		limit := min(pointInterval, len(data))
		headerStart, streamStart, streamFraming := findHeader(data, 0, limit)
		next := offset + int64(headerStart)
		switch b.addPoint(splitPoint{offset: next, expandedOffset: next + b.growth}); {
		case headerStart == limit:
		case streamFraming.isDeflate():
			next = max(next+1, b.followStream(ctx, offset+int64(streamStart)))
		case streamFraming == framingXZ:
			next = max(next+1, b.followXZBlocks(ctx, offset+int64(streamStart)))
		default:
			next = max(next+1, b.followFrame(next, streamFraming))
		}
		if err := cmp.Or(ctx.Err(), b.window.err); err != nil {
			return nil, err
		}
		offset = next
	}
	return &Index{points: append(b.points, splitPoint{offset: size, expandedOffset: size + b.growth}), hasStreams: b.hasStreams, maxFrameSize: b.maxFrameSize}, nil
}

func (b *indexBuilder) addPoint(point splitPoint) {
	if last := b.points[len(b.points)-1]; point.expandedOffset >= last.expandedOffset+pointInterval && point.offset < b.window.size {
		b.points = append(b.points, point)
	}
}

// followStream adds the split points of the stream at start, and returns its end, or zero if it is not a stream.
func (b *indexBuilder) followStream(ctx context.Context, start int64) (end int64) {
	cursor, initialGrowth := streamCursor{Inflater: deflate.Inflater{UsesRuns: true}, offset: start, visit: b.visit}, b.growth
	for ctx.Err() == nil && !cursor.IsFinished && cursor.plainSize < min(b.plainBudget, maxSkippedSize-maxBlockPlainSize) && cursor.skipBlock(&b.window) == nil {
		size := cursor.offset - start
		if size < minStreamSize {
			continue
		}
		end, b.hasStreams, b.growth = cursor.offset, true, max(b.growth, initialGrowth+cursor.plainSize-size)
		if !cursor.IsFinished && cursor.plainSize >= pointInterval {
			b.addPoint(splitPoint{offset: cursor.offset, expandedOffset: cursor.offset + b.growth, lookback: size})
		}
	}
	b.plainBudget -= cursor.plainSize + int64(cursor.DiscardedSize)
	return end
}

// Piece is a range of a target with the range of the base that corresponds to it.
type Piece struct {
	TargetOffset, TargetLength int64
	BaseOffset, BaseLength     int64
	// ExpandedSize is that of the target range.
	ExpandedSize int64
}

// Split cuts target into consecutive pieces of similar size. The limits are expanded sizes; a target range exceeds
// its limit only if one block does, and Expand then leaves it compressed. Each base range is centered on the same
// relative position as its target range, so baseLimit should exceed targetLimit by twice the expected shift.
// base may be nil.
func Split(base, target *Index, targetLimit, baseLimit int64) []Piece {
	var pieces []Piece
	maxSize := max(targetLimit-maxHistorySize-1, pointInterval)
	for index := 0; index < len(target.points)-1; {
		first := target.points[index]
		remainingSize := target.ExpandedSize() - first.expandedOffset
		index = max(index+1, target.findPoint(first.expandedOffset+remainingSize/(remainingSize/maxSize+1)))
		last := target.points[index]
		piece := Piece{TargetOffset: first.offset, TargetLength: last.offset - first.offset, ExpandedSize: last.expandedOffset - first.expandedOffset}
		if base != nil {
			center := float64(first.expandedOffset+piece.ExpandedSize/2) / float64(max(target.ExpandedSize(), 1))
			piece.BaseOffset, piece.BaseLength = base.selectRange(int64(center*float64(base.ExpandedSize())), baseLimit-maxHistorySize)
		}
		pieces = append(pieces, piece)
	}
	return pieces
}

// SelectBaseRange returns the base range that Split gives a piece whose center corresponds to offset in the file of i.
func (i *Index) SelectBaseRange(offset, baseLimit int64) (start, length int64) {
	index := sort.Search(len(i.points)-1, func(index int) bool { return i.points[index].offset >= offset })
	return i.selectRange(i.points[index].expandedOffset, baseLimit-maxHistorySize)
}

// selectRange returns the range of at most maxSize expanded bytes around the expanded offset center, or else the frame there.
func (i *Index) selectRange(center, maxSize int64) (offset, length int64) {
	centerIndex := min(i.findPoint(center), len(i.points)-2)
	last := i.points[max(i.findPoint(max(center+maxSize/2, maxSize)), centerIndex+1)]
	first := i.points[0]
	if start := last.expandedOffset - max(maxSize, 0); start > 0 {
		first = i.points[min(i.findPoint(start-1)+1, centerIndex)]
	}
	return first.offset, last.offset - first.offset
}
