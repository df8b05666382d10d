package layerrecipe

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/delta/deflate"
	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// targetSegmentSize is the plain or compressed size after which a segment ends with the current deflate block.
	targetSegmentSize = 4 << 20
	// lookaheadSize limits the compressed size of a segment.
	lookaheadSize   = 3 * targetSegmentSize
	gzipTrailerSize = 8
	// segmentOverhead is about the size of a segment in the root object.
	segmentOverhead = 40
)

// gzipSplitter analyzes a batch of segments in parallel, one for each of its analyzers.
type gzipSplitter struct {
	input     *bufio.Reader
	records   io.Writer
	analyzers []deflate.Analyzer
	batch     []pendingSegment
	segments  []segment
	// isInputBuffered is set at the end of the input, where each unsatisfied Peek would move the buffer.
	isInputBuffered bool
	// recipeSize and layerSize count the analyzed segments.
	recipeSize, layerSize int64
}

type pendingSegment struct {
	segment
	data, history    []byte
	startBit, endBit int
}

// splitGzip returns the segments of all gzip members of input, and writes their records.
func splitGzip(ctx context.Context, input io.Reader, records io.Writer) ([]segment, error) {
	s := &gzipSplitter{
		// With twice the lookahead, Peek rarely moves the buffer.
		input: bufio.NewReaderSize(input, 2*lookaheadSize), records: records,
		analyzers: make([]deflate.Analyzer, min((runtime.GOMAXPROCS(0)+1)/2, 8)),
	}
	var headerParser gzip.Reader
	for {
		data, err := s.peekInput(ctx)
		if err != nil {
			return nil, err
		}
		if len(data) == 0 {
			break
		}
		remainder := bytes.NewReader(data)
		if err := headerParser.Reset(remainder); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnsuitable, err)
		}
		if err := s.splitMember(ctx, len(data)-remainder.Len()); err != nil {
			return nil, err
		}
	}
	if err := s.analyzeBatch(); err != nil {
		return nil, err
	}
	if s.recipeSize > s.layerSize/2 {
		return nil, fmt.Errorf("%w: its %d bytes need deflate records of %d bytes", ErrUnsuitable, s.layerSize, s.recipeSize)
	}
	return s.segments, nil
}

func (s *gzipSplitter) peekInput(ctx context.Context) ([]byte, error) {
	size := lookaheadSize
	if s.isInputBuffered {
		size = min(size, s.input.Buffered())
	}
	data, err := s.input.Peek(size)
	if errors.Is(err, io.EOF) {
		s.isInputBuffered = true
	} else if err != nil {
		return nil, err
	}
	return data, ctx.Err()
}

func (s *gzipSplitter) splitMember(ctx context.Context, headerSize int) error {
	if err := s.readLiteral(headerSize); err != nil {
		return err
	}
	for inflater := (&deflate.Inflater{}); !inflater.IsFinished; inflater.TrimHistory() {
		if err := s.readBlocks(ctx, inflater); err != nil {
			return err
		}
	}
	return s.readLiteral(gzipTrailerSize)
}

func (s *gzipSplitter) readLiteral(size int) error {
	data := make([]byte, size)
	if _, err := io.ReadFull(s.input, data); err != nil {
		return err
	}
	return s.addSegment(pendingSegment{segment: segment{output: object.ComputeInfo(data), isLiteral: true}, data: data})
}

// readBlocks reads one segment. A byte that two segments share is output of the second.
func (s *gzipSplitter) readBlocks(ctx context.Context, inflater *deflate.Inflater) error {
	data, err := s.peekInput(ctx)
	if err != nil {
		return err
	}
	pending := pendingSegment{history: bytes.Clone(inflater.Plain), startBit: inflater.BitOffset}
	for !inflater.IsFinished && max(len(inflater.Plain), inflater.BitOffset/8) < targetSegmentSize {
		if err := inflater.ReadBlock(data, maxSegmentSize); err != nil {
			return fmt.Errorf("%w: %w", ErrUnsuitable, err)
		}
	}
	pending.endBit, pending.data = inflater.BitOffset, bytes.Clone(data[:(inflater.BitOffset+7)/8])
	output := pending.data
	if !inflater.IsFinished {
		output = output[:pending.endBit/8]
	}
	pending.segment = segment{output: object.ComputeInfo(output), plainSize: len(inflater.Plain) - inflater.HistorySize, historySize: inflater.HistorySize}
	inflater.BitOffset %= 8
	_, _ = s.input.Discard(len(output)) // The bytes are buffered.
	return s.addSegment(pending)
}

func (s *gzipSplitter) addSegment(pending pendingSegment) error {
	if s.batch = append(s.batch, pending); len(s.batch) < len(s.analyzers) {
		return nil
	}
	return s.analyzeBatch()
}

func (s *gzipSplitter) analyzeBatch() error {
	var analyses errgroup.Group
	records := make([][]byte, len(s.batch))
	for index, pending := range s.batch {
		if records[index] = pending.data; !pending.isLiteral {
			analyses.Go(func() (err error) {
				records[index], err = s.analyzers[index].Analyze(pending.data, pending.startBit, pending.endBit, pending.history, maxSegmentSize)
				return err
			})
		}
	}
	if err := analyses.Wait(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsuitable, err)
	}
	for index, pending := range s.batch {
		if pending.recordSize = len(records[index]); pending.recordSize > maxSegmentSize || len(s.segments) == maxSegmentCount {
			return fmt.Errorf("%w: it exceeds the limit of %d segments or %d bytes for a record", ErrUnsuitable, maxSegmentCount, maxSegmentSize)
		}
		s.segments = append(s.segments, pending.segment)
		s.recipeSize, s.layerSize = s.recipeSize+int64(pending.recordSize+segmentOverhead), s.layerSize+pending.output.Size
		if _, err := s.records.Write(records[index]); err != nil {
			return err
		}
	}
	s.batch = nil
	return nil
}
