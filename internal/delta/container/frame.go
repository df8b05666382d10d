package container

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/recompress"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/wire"
)

// A frame is a stream of zstd or LZ4. Unlike a deflate stream, it is expanded only as a whole. Its record names the
// frame of the base that predicts its matches, if any, and then has one stream of package recompress.

const (
	// maxFrameSize limits the compressed bytes of a frame.
	maxFrameSize = 96 << 20
	// invalidFrameCost is charged to a search for each signature that starts no frame. It bounds their number.
	invalidFrameCost = 1 << 20

	// minProbedSize is the plain size from which a frame's counterpart in the base is selected by content.
	minProbedSize = 256 << 10

	knownFrameTimePerByte   = 15 * time.Nanosecond
	unknownFrameTimePerByte = 60 * time.Nanosecond
	// frameSetupTime is spent on the models of each frame, whatever its size.
	frameSetupTime = 100 * time.Microsecond
)

func (f framing) isFrame() bool { return f == framingZstd || f == framingLZ4 }

func (f framing) getFormat() lz.Format {
	if f == framingZstd {
		return lz.FormatZstd
	}
	return lz.FormatLZ4Frame
}

// addFrame adds the frame at start to parent.streams, unless it is smaller than minSize, is not compressed, or
// exceeds a budget.
func (s *searcher) addFrame(parent *layout, start int, streamFraming framing, minSize int) {
	size, plainSize, err := lz.MeasureFrame(streamFraming.getFormat(), parent.data[start:], s.growthBudget+len(parent.data))
	if err != nil {
		s.discardBudget -= invalidFrameCost
		return
	} else if size < minSize || size > min(plainSize, maxFrameSize) || plainSize-size > s.growthBudget {
		s.discardBudget, s.exceedsMaxSize = s.discardBudget-size, s.exceedsMaxSize || plainSize-size > s.growthBudget
		return
	}

	found := stream{framing: streamFraming, startBit: 8 * start, endBit: 8 * (start + size), content: layout{data: make([]byte, plainSize)}}
	if lz.Decompress(streamFraming.getFormat(), found.content.data, parent.data[start:start+size]) != nil {
		s.discardBudget -= plainSize
		return
	}
	s.chargeStream(&found, 1)
	parent.streams = append(parent.streams, found)
}

// followFrame returns the end of the frame at start, or zero if there is none.
func (b *indexBuilder) followFrame(start int64, streamFraming framing) (end int64) {
	if b.plainBudget <= 0 {
		return 0
	}
	size, plainSize, err := b.measureFrame(start, streamFraming, func(data []byte, maxPlainSize int) (int, int, error) {
		return lz.MeasureFrame(streamFraming.getFormat(), data, min(maxPlainSize, lz.MaxPlainSize))
	}, lz.ErrTruncated)
	if err != nil {
		return 0
	}
	b.addFrame(size, plainSize)
	return start + int64(size)
}

// measureFrame calls measure with the bytes from start on, and again with more of them if it returns errTruncated.
func (b *indexBuilder) measureFrame(start int64, streamFraming framing, measure func(data []byte, maxPlainSize int) (size, plainSize int, err error),
	errTruncated error,
) (size, plainSize int, err error) {
	arena := scratch.Arena{Directory: b.directory}
	defer arena.Close()
	data := b.window.readFrom(start)
	size, plainSize, err = measure(data, int(b.plainBudget))
	for limit := min(b.window.size-start, maxFrameSize); errors.Is(err, errTruncated) && int64(len(data)) < limit; {
		arena.Close()
		if data, err = (Input{File: b.window.file, Offset: start, Length: min(4*int64(len(data)), limit)}).loadRange(&arena); err != nil {
			b.window.err = cmp.Or(b.window.err, err)
			break
		}
		b.plainBudget -= int64(len(data))
		size, plainSize, err = measure(data, int(b.plainBudget))
	}
	if err != nil {
		b.plainBudget -= invalidFrameCost
	} else if b.visit != nil {
		b.visitFrame(start, streamFraming, data, size, plainSize, &arena)
	}
	return size, plainSize, err
}

func (b *indexBuilder) addFrame(size, plainSize int) {
	if b.plainBudget -= int64(plainSize); size >= minStreamSize && plainSize >= size {
		b.hasStreams, b.growth = true, b.growth+int64(plainSize-size)
		b.maxFrameSize = max(b.maxFrameSize, int64(plainSize))
		b.points[len(b.points)-1].frameSize += int64(size)
	}
}

// loadRange returns the range in a buffer of arena.
func (i Input) loadRange(arena *scratch.Arena) ([]byte, error) {
	buffer, err := scratch.Make[byte](arena, int(i.Length))
	if err != nil {
		return nil, err
	}
	return i.readRange(buffer, len(buffer))
}

// readBaseFrame decompresses the frame at start, whose sizes follow in the record.
func (r *layoutReader) readBaseFrame(data []byte, start int, streamFraming framing) stream {
	size := r.record.ReadCount(len(data) - start)
	plainSize := r.record.ReadCount(size + r.growthBudget)
	found := stream{framing: streamFraming, startBit: 8 * start, endBit: 8 * (start + size)}
	if r.record.Err() != nil {
		return found
	}

	if plainSize > cap(r.scratch) && !r.growScratch(plainSize, r.growthBudget+len(data)) {
		return found
	}
	found.content.data = r.scratch[:plainSize]
	if err := streamFraming.decompressWhole(found.content.data, data[start:start+size]); err != nil {
		r.record.SetError(fmt.Errorf("frame at offset %d: %w", start, err))
	}
	return found
}

// decompressWhole fills plain from a stream that is not deflate.
func (f framing) decompressWhole(plain, data []byte) error {
	if f == framingXZ {
		return decompressXZBlock(plain, data)
	} else if f.isDocument() {
		return f.expandDocument(plain, data)
	}
	return lz.Decompress(f.getFormat(), plain, data)
}

// frameBase is a frame of the base.
type frameBase struct {
	offset      int
	data, plain []byte
}

// newFrameStream describes plain to package recompress. loadBase returns a zero value if there is no base.
func newFrameStream(format lz.Format, plain []byte, arena *scratch.Arena, loadBase func() (frameBase, error)) recompress.Stream {
	return recompress.Stream{Format: format, Plain: plain, Arena: arena, LoadBases: func() ([]recompress.Base, error) {
		base, err := loadBase()
		if err != nil || base.data == nil {
			return nil, err
		}
		frame, err := lz.Parse(format, base.data, arena)
		if errors.Is(err, lz.ErrInvalid) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		anchors, err := recompress.FindAnchors(base.plain, plain, arena)
		return []recompress.Base{{Frame: frame, Anchors: anchors}}, err
	}}
}

func selectFrameTableSize(plain []byte) int {
	tableSize := 16 << 10
	for tableSize < min(len(plain), 4<<20) {
		tableSize *= 2
	}
	return tableSize
}

// computeFrameRecord sets s.record, unless s is not worth its description, and returns the time to rebuild s.
func (s *stream) computeFrameRecord(ctx context.Context, analyzer *streamAnalyzer, data []byte, base frameBase, hasBase bool) (time.Duration, error) {
	arena := scratch.Arena{Directory: analyzer.Directory}
	defer arena.Close()
	plain, output := s.content.data, arith.NewEncoder()
	coder := recompress.NewCoder(output, selectFrameTableSize(plain))
	description := newFrameStream(s.framing.getFormat(), plain, &arena, func() (frameBase, error) { return base, nil })
	coder.Losses, coder.AllowsExtended = analyzer.losses, analyzer.IsExtended
	analysis, err := coder.Analyze(description, data[s.getStartOffset():s.getEndOffset()])
	if err != nil {
		return 0, err
	}

	timePerByte := unknownFrameTimePerByte
	if analysis.IsCompressorKnown() {
		timePerByte, base = knownFrameTimePerByte, frameBase{}
	} else if !hasBase {
		return 0, errors.New("the matches of an unknown compressor cost more than a stronger model gains")
	}
	analysisSize := arena.MeasureFiles()
	if err := coder.Encode(ctx, description, analysis); err != nil {
		return 0, err
	}
	s.temporarySize = arena.MeasureFiles() - analysisSize + scratch.MeasureFileSize(len(base.data)) + scratch.MeasureFileSize(len(base.plain))

	var record wire.Writer
	if record.WriteCount(len(base.data)); base.data != nil {
		record.WriteCount(base.offset)
		record.WriteCount(len(base.plain))
	}
	record.WriteRaw(output.Finish())
	s.record, s.hasExtendedRecord = record, analysis.IsExtended()
	return frameSetupTime + timePerByte*time.Duration(len(plain)), nil
}

// takeFrameBase returns the next outermost frame of the base that resembles found in kind and size, if any.
func takeFrameBase(base *layout, next *int, found *stream) frameBase {
	if len(base.streams) == 0 {
		return frameBase{}
	}
	const lookahead, maxSizeFactor = 8, 2
	*next = min(*next, len(base.streams)-1)
	candidates := base.streams[*next:min(*next+lookahead, len(base.streams))]
	index := slices.IndexFunc(candidates, func(old stream) bool {
		return old.framing == found.framing && old.getSize() <= maxSizeFactor*found.getSize() && found.getSize() <= maxSizeFactor*old.getSize()
	})
	if index >= 0 {
		index += *next
	}
	if len(found.content.data) >= minProbedSize {
		index = findSimilarFrame(base.streams[:*next+len(candidates)], max(*next-1, 0), index, found)
	}
	if index < 0 {
		return frameBase{}
	}
	old := &base.streams[index]
	*next = index + 1
	return frameBase{old.getStartOffset(), base.data[old.getStartOffset():old.getEndOffset()], old.content.data}
}

// findSimilarFrame returns the index, from firstIndex on, of the frame that has the most samples of found. It prefers defaultIndex, which may be -1.
// The base range of a piece may start with the predecessor of its frame.
func findSimilarFrame(streams []stream, firstIndex, defaultIndex int, found *stream) (bestIndex int) {
	const sampleCount, sampleSize = 8, 256
	countSamples := func(index int) (count int) {
		for sampleIndex := 0; index >= 0 && sampleIndex < sampleCount && streams[index].framing == found.framing; sampleIndex++ {
			offset := len(found.content.data) / (2 * sampleCount) * (2*sampleIndex + 1)
			if bytes.Contains(streams[index].content.data, found.content.data[offset:][:sampleSize]) {
				count++
			}
		}
		return count
	}
	if len(streams)-firstIndex == 1 && defaultIndex >= 0 {
		return defaultIndex
	}
	bestIndex, bestCount := defaultIndex, countSamples(defaultIndex)
	for index := firstIndex; index < len(streams) && bestCount <= sampleCount/2; index++ {
		if index == defaultIndex {
			continue
		} else if count := countSamples(index); count > bestCount {
			bestIndex, bestCount = index, count
		}
	}
	return bestIndex
}

// rebuildFrame appends the frame with the content plain to output, up to maxSize bytes in all.
func (r *layoutReader) rebuildFrame(ctx context.Context, output, plain, record []byte, streamFraming framing, maxSize int) ([]byte, error) {
	arena, format, fields := scratch.Arena{Directory: r.buffers.Directory}, streamFraming.getFormat(), wire.NewReader(record)
	defer arena.Close()
	baseInput, basePlainSize := r.buffers.Base, 0
	baseSize := fields.ReadUnsigned(min(baseInput.Length, maxFrameSize))
	if baseSize > 0 {
		baseInput.Offset, baseInput.Length = baseInput.Offset+fields.ReadUnsigned(baseInput.Length-baseSize), baseSize
		basePlainSize = fields.ReadCount(r.buffers.ExpandedBaseSize)
	}
	input := bytes.NewReader(fields.ReadRaw(fields.Len()))
	if err := fields.Err(); err != nil {
		return nil, err
	}

	description := newFrameStream(format, plain, &arena, func() (base frameBase, err error) {
		if baseSize == 0 {
			return base, nil
		} else if base.data, err = baseInput.loadRange(&arena); err != nil {
			return base, err
		} else if base.plain, err = scratch.Make[byte](&arena, basePlainSize); err != nil {
			return base, err
		}
		return base, lz.Decompress(format, base.plain, base.data)
	})
	limit := max(maxSize, len(output))
	output = slices.Grow(output, limit-len(output))[:len(output):limit]
	if r.frameCoder == nil {
		r.frameCoder = new(recompress.Coder)
	}
	r.frameCoder.Reset(arith.NewDecoder(input), selectFrameTableSize(plain))
	return r.frameCoder.Decode(ctx, description, output)
}
