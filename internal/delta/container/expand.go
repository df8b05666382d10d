package container

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/member"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
	"github.com/wisp-registry/wisp/internal/delta/recompress"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/delta/xz"
	"github.com/wisp-registry/wisp/internal/wire"
)

const inflateTimePerByte = 4 * time.Nanosecond

// Expansion is a base and a target whose differing streams are replaced by their plain bytes.
type Expansion struct {
	Base, Target []byte
	// BaseSeparators and Separators are those of member.Archive.
	BaseSeparators, Separators []member.Extent
	// Record is the argument of ExpandBase and Rebuild. It is not compressed.
	Record []byte
	// DecodeTime estimates the CPU time of ExpandBase and Rebuild on one server core.
	DecodeTime time.Duration
	// XZTime is the part of DecodeTime that compresses xz blocks.
	XZTime time.Duration
	// RebuildSize bounds the temporary files of Rebuild, and RebuildSizeWithScratch those with a Buffers.Scratch of len(Target) bytes.
	RebuildSize, RebuildSizeWithScratch int
	// basePlainSizes has, for each depth, the plain bytes of the base's streams.
	basePlainSizes [maxDepth]int
	// IsExtended means that Record needs Options.IsExtended.
	IsExtended bool
	// ExceedsMaxSize means that Options.MaxSize or MaxNestingSize has left some streams of the target compressed.
	ExceedsMaxSize bool
}

// Options limits an expansion.
type Options struct {
	// MaxSize limits each expanded form.
	MaxSize int
	// IsExtended permits the framings and models that were added after release 3, whose decoders reject them.
	IsExtended bool
	// HasImageRanges permits the record for ranges of PNG files, which decoders before release 5 reject.
	HasImageRanges bool
	// MaxNestingSize, unless zero, is the expanded size of a side above which the streams within its streams stay compressed.
	MaxNestingSize int
	// Directory holds temporary files. Empty means os.TempDir().
	Directory string
}

// side is the base or the target during Expand.
type side struct {
	searcher
	root layout
	// level lists the layouts at the current depth.
	level []*layout
}

// Expand returns the expanded forms of base, which may be empty, and target.
// Streams that both have, and streams that do not fit, stay compressed. The result is nil if expansion
// would not change target. It depends only on the arguments: a failed temporary file is an error. After ctx ends, no further stream is analyzed.
func Expand(ctx context.Context, base, target Input, options Options) (*Expansion, error) {
	if !options.HasImageRanges || (!base.Index.IsImage() && !target.Index.IsImage()) {
		return expandRanges(ctx, base, target, options, false)
	}
	result, err := expandRanges(ctx, base.Index.getSeparators().stripInput(base), target.Index.getSeparators().stripInput(target), options, true)
	if result == nil || int64(len(result.Target)) < target.Length {
		return nil, err
	}
	record, err := describeSeparators(target)
	if err != nil {
		return nil, err
	}
	result.Record = append(record, result.Record...)
	return result, nil
}

// expandRanges is Expand. isStripped means that the inputs are stripped forms of PNG files.
func expandRanges(ctx context.Context, base, target Input, options Options, isStripped bool) (*Expansion, error) {
	// A range that ends within a stream shares the last byte of its last block with the next range.
	hasTrailingByte := target.Index.findLookback(target.Offset+target.Length) > 0
	if hasTrailingByte {
		target.Length++
	}
	if max(base.Length, target.Length) > int64(options.MaxSize) {
		return nil, nil
	}
	baseData, baseErr := base.readRange(nil, int(base.Length))
	targetData, targetErr := target.readRange(nil, int(target.Length))
	if err := cmp.Or(targetErr, baseErr); err != nil {
		return nil, err
	}
	record, isImage := wire.Writer{plainFormatVersion}, !isStripped && joinPNGChunks(targetData)
	if isImage {
		record = wire.Writer{FormatVersion}
		joinPNGChunks(baseData)
	}

	var baseSide, targetSide *side
	parallel.RunTasks(func() { baseSide, baseErr = openSide(base, baseData, options) }, func() { targetSide, targetErr = openSide(target, targetData, options) })
	if err := cmp.Or(targetErr, baseErr); err != nil || len(targetSide.root.streams) == 0 {
		return nil, err
	}
	result := &Expansion{}
	analyzer := &streamAnalyzer{deflate: deflate.Analyzer{IsImage: isImage || isStripped}, losses: recompress.MatcherLosses{}, Options: options}
	result.selectStreams(ctx, baseSide, targetSide, analyzer)
	if err := cmp.Or(ctx.Err(), analyzer.temporaryFileErr); err != nil {
		return nil, err
	}
	parallel.RunTasks(baseSide.root.enableMasks, targetSide.root.enableMasks)
	if len(targetSide.root.streams) == 0 && !targetSide.root.isMasked {
		return nil, nil
	}
	var lookback int64
	if baseSide.root.getHistorySize() > 0 {
		lookback = base.Index.findLookback(base.Offset)
	}
	var baseRecord wire.Writer
	baseRecord.WriteUnsigned(lookback)
	baseSide.root.writeLayout(&baseRecord, false)
	record.WriteString(string(baseRecord))
	record.WriteCount(packFlag(targetSide.root.getHistorySize(), hasTrailingByte))
	targetSide.root.writeLayout(&record, true)
	if short := describeDocuments(&baseSide.root, &targetSide.root); short != nil && !hasTrailingByte {
		record = short
	}
	result.ExceedsMaxSize, result.RebuildSize = targetSide.exceedsMaxSize, targetSide.root.measureRebuildFiles(0)
	result.RebuildSizeWithScratch = targetSide.root.measureRebuildFiles(targetSide.root.measureExpandedSize())
	baseSide.root.addPlainSizes(result.basePlainSizes[:])
	result.Record, result.BaseSeparators, result.Separators = record, baseSide.root.listSeparators(), targetSide.root.listSeparators()
	parallel.RunTasks(func() { result.Base = baseSide.root.expandInPlace() }, func() { result.Target = targetSide.root.expandInPlace() })
	return result, nil
}

// getHistorySize returns a positive size if l starts within a stream.
func (l *layout) getHistorySize() int {
	if len(l.streams) == 0 {
		return 0
	}
	return l.streams[0].historySize
}

// openSide finds the outermost streams in the data of input.
func openSide(input Input, data []byte, options Options) (*side, error) {
	result := &side{searcher: newSearcher(len(data), options), root: layout{data: data}}
	if lookback := input.Index.findLookback(input.Offset); lookback > 0 && len(data) > 0 {
		inflater, err := resumeStream(input, lookback)
		if err != nil {
			return nil, fmt.Errorf("resume stream at offset %d: %w", input.Offset, err)
		}
		result.addStream(&result.root, inflater, framingPartial, minStreamSize)
	} else if options.IsExtended && isXZStart(data) {
		result.addXZBlocks(&result.root, 0, minStreamSize)
	}
	result.level = []*layout{&result.root}
	result.findStreams(&result.root)
	return result, nil
}

// streamAnalyzer has what the analysis of a stream learns from the earlier ones.
type streamAnalyzer struct {
	deflate deflate.Analyzer
	losses  recompress.MatcherLosses
	Options
	// temporaryFileErr ends the analysis. It is no property of a stream, so it must not leave one compressed.
	temporaryFileErr error
}

// selectStreams decides, depth by depth, which streams are expanded. It sets the times of e and IsExtended.
func (e *Expansion) selectStreams(ctx context.Context, base, target *side, analyzer *streamAnalyzer) {
	for depth := range maxDepth {
		isTooLarge := depth == 1 && analyzer.MaxNestingSize > 0 && max(base.root.measureExpandedSize(), target.root.measureExpandedSize()) > analyzer.MaxNestingSize
		if depth > 0 {
			base.descendLevel()
			target.descendLevel()
		}
		baseHashes, targetHashes, changedBaseCount := base.hashStreams(), target.hashStreams(), 0
		if isTooLarge {
			target.exceedsMaxSize = target.exceedsMaxSize || !maps.Equal(baseHashes, targetHashes)
			base.retainStreams(func([]byte, *stream) bool { return false })
			target.retainStreams(func([]byte, *stream) bool { return false })
			return
		} else if depth == 0 && base.isExtended {
			base.root.markExecutableBlocks(targetHashes)
			target.root.markExecutableBlocks(baseHashes)
		}
		base.retainStreams(func(data []byte, found *stream) bool {
			if targetHashes[found.computeHash(data)] && !found.isRequired && !found.isAbbreviationTable(data) {
				return false
			}
			changedBaseCount++
			e.DecodeTime += time.Duration(len(found.content.data)) * inflateTimePerByte
			e.IsExtended = e.IsExtended || found.isExtended()
			return true
		})
		target.retainStreams(func(data []byte, found *stream) bool {
			// Without a base, compressing xz again takes longer than the download of what a stronger model saves. A document needs
			// the same form as its base.
			if changedBaseCount == 0 && (found.framing == framingXZ || (found.framing.isDocument() && len(base.root.data) > 0)) {
				return false
			}
			return !baseHashes[found.computeHash(data)] || found.isRequired || found.isAbbreviationTable(data)
		})
		target.analyzeLargeStreams(ctx, analyzer.deflate)

		nextBaseIndex := 0
		target.retainStreams(func(data []byte, found *stream) bool {
			var oldFrame frameBase
			if depth == 0 && found.framing.isFrame() {
				oldFrame = takeFrameBase(&base.root, &nextBaseIndex, found)
			}
			rebuildTime, isUseful := found.computeRecord(ctx, analyzer, data, oldFrame, changedBaseCount > 0)
			if e.DecodeTime += rebuildTime; found.framing == framingXZ {
				e.XZTime += rebuildTime
			}
			e.IsExtended = e.IsExtended || (isUseful && found.isExtended())
			return isUseful
		})
	}
}

// analyzeLargeStreams works concurrently, each stream with a copy of analyzer. Small streams need its shared state.
func (s *side) analyzeLargeStreams(ctx context.Context, analyzer deflate.Analyzer) {
	const minPlainSize = 512 << 10
	var tasks []func()
	for _, parent := range s.level {
		for index := range parent.streams {
			if found, own := &parent.streams[index], analyzer; found.framing.isDeflate() && len(found.content.data) >= minPlainSize {
				tasks = append(tasks, func() {
					if ctx.Err() == nil {
						_ = found.analyzeDeflate(&own, parent.data) // computeRecord gets the error again.
					}
				})
			}
		}
	}
	parallel.RunTasks(tasks...)
}

// analyzeDeflate sets s.record, unless it is set.
func (s *stream) analyzeDeflate(analyzer *deflate.Analyzer, data []byte) (err error) {
	if s.record == nil {
		s.record, err = analyzer.Analyze(data, s.startBit, s.endBit, s.content.data[:s.historySize], len(s.content.data))
	}
	return err
}

// computeRecord sets s.record and reports whether it is small enough for expansion to save bytes. Without
// a base, the only gain is that of a stronger compressor.
func (s *stream) computeRecord(ctx context.Context, analyzer *streamAnalyzer, data []byte, oldFrame frameBase, hasBase bool) (rebuildTime time.Duration, isUseful bool) {
	if ctx.Err() != nil || analyzer.temporaryFileErr != nil {
		return 0, false
	}
	maxRecordSize := s.getSize() / 8
	if hasBase {
		maxRecordSize *= 8
	}
	var err error
	switch {
	case s.framing.isFrame():
		rebuildTime, err = s.computeFrameRecord(ctx, analyzer, data, oldFrame, hasBase)
	case s.framing == framingXZ:
		s.record, err = xz.Analyze(ctx, data[s.getStartOffset():s.getEndOffset()], s.content.data, analyzer.Directory)
		rebuildTime, s.temporarySize = xz.EstimateRebuildTime(s.getSize(), len(s.content.data)), xz.MeasureTemporarySize(s.record, len(s.content.data))
	case s.framing.isDocument():
		rebuildTime, err = documentTimePerByte*time.Duration(len(data)), s.checkDocument(data)
	default:
		if err = s.analyzeDeflate(&analyzer.deflate, data); err == nil {
			rebuildTime = deflate.EstimateRebuildTime(s.record, len(s.content.data))
		}
	}
	if errors.Is(err, scratch.ErrTemporaryFile) {
		analyzer.temporaryFileErr = err
	}
	if err != nil || len(s.record) > maxRecordSize {
		return 0, false
	}
	return rebuildTime, true
}

// isAbbreviationTable reports whether s is the .debug_abbrev section of data. It is expanded even if it is
// unchanged, because the delta codec needs it to find the references in .debug_info.
func (s *stream) isAbbreviationTable(data []byte) bool {
	start, end := executable.LocateSection(data, ".debug_abbrev")
	prefixSize, _ := s.framing.measureSectionMargins()
	return start != end && int(start)+int(prefixSize) == s.getStartOffset()
}

// computeHash identifies the compressed bytes of s. A collision only leaves a stream unexpanded.
func (s *stream) computeHash(data []byte) uint64 {
	return xxhash.Sum64(data[s.getStartOffset():s.getEndOffset()])
}

func (s *side) hashStreams() map[uint64]bool {
	hashes := map[uint64]bool{}
	for _, parent := range s.level {
		for index := range parent.streams {
			hashes[parent.streams[index].computeHash(parent.data)] = true
		}
	}
	return hashes
}

// retainStreams removes the streams at the current depth for which isRetained returns false.
func (s *side) retainStreams(isRetained func(data []byte, found *stream) bool) {
	for _, parent := range s.level {
		var retained []stream
		for _, found := range parent.streams {
			if isRetained(parent.data, &found) {
				retained = append(retained, found)
			} else {
				s.chargeStream(&found, -1)
			}
		}
		parent.streams = retained
	}
}

// descendLevel finds the streams within the streams at the current depth.
func (s *side) descendLevel() {
	var children []*layout
	for _, parent := range s.level {
		for index := range parent.streams {
			if found := &parent.streams[index]; !found.framing.isDocument() {
				s.findStreams(&found.content)
				children = append(children, &found.content)
			}
		}
	}
	s.level = children
}

// enableMasks sets isMasked, in l and below, wherever masks apply, are reversible and leave the streams intact.
func (l *layout) enableMasks() {
	if len(l.streams) > 0 && l.streams[0].framing.isDocument() {
		return
	}
	if _, _, _, isZip := findZipDirectory(l.data); !isZip && len(l.streams) == 0 {
		return
	}
	masked, spans := slices.Clone(l.data), l.listSpans()
	applyMasks(masked, spans)
	l.isMasked = !slices.ContainsFunc(spans, func(s span) bool { return !bytes.Equal(masked[s.start:s.end], l.data[s.start:s.end]) })
	removeMasks(masked, spans)
	l.isMasked = l.isMasked && bytes.Equal(masked, l.data)
	for index := range l.streams {
		l.streams[index].content.enableMasks()
	}
}
