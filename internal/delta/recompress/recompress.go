// Package recompress codes what a decoder needs, besides the plain bytes, to rebuild a zstd or LZ4 stream bit for
// bit. A stream of a known compressor costs a few bytes for each block. Of any other, the matches are coded, and
// predicted from those of base streams and from a search of the plain bytes. See docs/internals/gpu-code.md.
package recompress

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// The groups of the mixer.
const (
	groupStream = iota
	groupBlock
	groupPredicted
	groupMatchStart
	groupMatchChoice
	groupMatchCut
	groupEscape
	groupEntropy
	groupCount
)

// The selectors of groupStream and groupBlock.
const (
	selectorHeaderSize = iota
	selectorHeaderByte
	selectorCompressor
	selectorMatcher
	selectorUsesIndex
	selectorEndChoice
	selectorSize
	selectorKind
	selectorIsLast
	selectorIsExact
)

// Range is a range of plain bytes.
type Range struct{ Start, End int }

// Stream is what both sides know about a compressed stream.
type Stream struct {
	Format lz.Format
	Plain  []byte
	// CodeRanges lists, in order, the ranges in which nearly all distances are multiples of 4.
	CodeRanges []Range
	// LoadBases returns at most MaxBaseCount streams that resemble this one. It may be nil, and is called only if
	// no known compressor applies.
	LoadBases func() ([]Base, error)
	// Arena holds the buffers for this stream.
	Arena *scratch.Arena
}

// Coder encodes or decodes the descriptions of streams, which share its statistics. It is unusable after an error
// of Encode or Decode.
type Coder struct {
	// Losses is optional. Analyze updates it, and skips the matchers that keep losing on small streams.
	Losses MatcherLosses
	// AllowsExtended lets Analyze select a matcher for which lz.MatcherID.IsExtended holds.
	AllowsExtended bool

	mixer      *arith.Mixer
	sequences  sequenceModel
	lastHeader [lz.MaxHeaderSize]byte
	// lastCompressor reproduced the previous LZ4 stream that Analyze read.
	lastCompressor lz.LZ4Compressor
}

// NewCoder returns a Coder whose statistics take twice tableSize bytes, a power of two.
func NewCoder(coder *arith.Coder, tableSize int) *Coder {
	c := new(Coder)
	c.Reset(coder, tableSize)
	return c
}

// Reset makes c, which may be zero, equal to a result of NewCoder. It reuses most of the memory of c.
func (c *Coder) Reset(coder *arith.Coder, tableSize int) {
	mixer := c.mixer
	if mixer == nil {
		mixer = arith.NewMixer(coder, groupCount, tableSize)
	} else {
		mixer.Reset(coder, tableSize)
	}
	*c = Coder{mixer: mixer, lastCompressor: 1}
	c.sequences.Mixer = mixer
}

// Encode appends the description of the stream that analysis was made of.
func (c *Coder) Encode(ctx context.Context, stream Stream, analysis *Analysis) error {
	_, err := (&streamCoder{Coder: c, Stream: stream, Analysis: *analysis}).codeStream(ctx, nil)
	return err
}

// Decode appends the compressed stream to output. It fails if that exceeds the capacity of output.
func (c *Coder) Decode(ctx context.Context, stream Stream, output []byte) ([]byte, error) {
	return (&streamCoder{Coder: c, Stream: stream, Analysis: Analysis{frame: &lz.Frame{}}}).codeStream(ctx, output)
}

// streamCoder codes one stream. A decoder starts with an empty Analysis.
type streamCoder struct {
	*Coder
	Stream
	Analysis
	matcher lz.Matcher
	// buffer holds the sequences of a decoder's current block.
	buffer []lz.Sequence
}

func (c *streamCoder) codeStream(ctx context.Context, output []byte) ([]byte, error) {
	header := c.codeHeader(c.frame.Header)
	if err := c.codeMethod(cap(output) - len(output)); err != nil {
		return nil, err
	}
	writer := lz.NewWriter(c.Format, output, header, c.Plain)
	writer.Compressor = c.compressor

	for index, position, isLast := 0, 0, false; !isLast; index++ {
		block := lz.Block{Start: position}
		if !c.mixer.Decoding() {
			block = c.frame.Blocks[index]
		}
		err := c.codeBlock(&block)
		isLast = c.Format == lz.FormatLZ4Block ||
			(block.End == len(c.Plain) && c.mixer.CodeFlag(index == len(c.frame.Blocks)-1, groupBlock, selectorIsLast, selectorIsLast))
		if err == nil {
			err = c.writeBlock(writer, &block, isLast)
		}
		if err == nil && (index == lz.MaxBlockCount || (c.mixer.Decoding() && len(writer.Output) > cap(output))) {
			err = fmt.Errorf("%w: stream exceeds its size", lz.ErrInvalid)
		}
		if err = cmp.Or(ctx.Err(), c.mixer.Err(), err); err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
		position = block.End
	}
	return writer.Output, nil
}

// writeBlock codes the entropy tables. An encoder needs the writer only for their histograms.
func (c *streamCoder) writeBlock(writer *lz.Writer, block *lz.Block, isLast bool) error {
	if !c.mixer.Decoding() {
		if writer.Output = writer.Output[:0]; c.Format != lz.FormatZstd {
			return nil
		}
	}
	return writer.WriteBlock(block, isLast, func(histograms *lz.Histograms) { entropyModel{c.mixer}.codeEntropy(&block.Entropy, histograms) })
}

// codeHeader predicts each byte from the previous header, and from the bytes of the plain size.
func (c *streamCoder) codeHeader(header []byte) []byte {
	if c.Format == lz.FormatLZ4Block {
		return nil
	}

	sizeKey := bits.Len(uint(len(c.Plain)))
	size := min(c.mixer.CodeNumber(len(header), groupStream, selectorHeaderSize, int(c.Format), sizeKey), lz.MaxHeaderSize)
	header = append(slices.Clone(header), make([]byte, size-len(header))...)
	for index := range header {
		guess, key := c.lastHeader[index], int(c.Format)<<16|size<<8|index
		predictions := []arith.Prediction{{Value: guess, Context: key}}
		for _, value := range [...]int{len(c.Plain), len(c.Plain) >> 8, len(c.Plain) >> 16, len(c.Plain)>>8 - 1} {
			predictions = append(predictions, arith.Prediction{Value: byte(value), Context: key})
		}
		if c.mixer.CodeGuess(header[index], guess, groupStream, selectorHeaderByte, predictions, nil) {
			header[index] = guess
		} else {
			header[index] = c.mixer.CodeOtherByte(header[index], guess, groupEscape, 31, predictions, nil)
		}
	}
	copy(c.lastHeader[:], header)
	return header
}

// codeMethod codes how the sequences are obtained, and prepares that. maxSize bounds a decoder's output.
func (c *streamCoder) codeMethod(maxSize int) (err error) {
	c.sequences.startStream(c.Stream)
	if c.Format != lz.FormatZstd {
		compressor := c.mixer.CodeNumber(int(c.compressor), groupStream, selectorCompressor, 0)
		if c.compressor = lz.LZ4Compressor(min(compressor, int(lz.LastLZ4Compressor))); c.compressor != 0 {
			return nil
		}
	}
	if c.mixer.Decoding() {
		// A sequence covers at least 3 bytes of a zstd block, and takes as many of an LZ4 block.
		if maxSize = min(maxSize, len(c.Plain)); c.Format == lz.FormatZstd {
			maxSize = min(len(c.Plain), lz.MaxZstdBlockSize)
		}
		if c.buffer, err = scratch.Make[lz.Sequence](c.Arena, maxSize/3); err != nil {
			return err
		}
	}

	if c.matcherID = lz.MatcherID(c.mixer.CodeNumber(int(c.matcherID), groupStream, selectorMatcher, int(c.Format))); c.matcherID != 0 {
		c.matcher, err = lz.NewMatcher(c.Format, c.matcherID, c.Plain)
		return err
	}
	if err := c.sequences.loadBases(c.Stream); err != nil {
		return err
	}
	if c.mixer.CodeFlag(!c.mixer.Decoding() && c.sequences.isIndexUseful(c.frame), groupStream, selectorUsesIndex, selectorUsesIndex) {
		c.sequences.enableIndex(c.CodeRanges)
	}
	return nil
}

// codeBlock codes everything but the entropy tables.
func (c *streamCoder) codeBlock(block *lz.Block) error {
	if c.Format == lz.FormatLZ4Block {
		block.Kind, block.End = lz.BlockCompressed, len(c.Plain)
	} else if err := c.codeBlockRange(block); err != nil {
		return err
	}

	var predicted []lz.Sequence
	if c.matcher != nil { // A compressor also searches the blocks that it then stores.
		predicted = c.matcher.FindSequences(block.Start, block.End, c.sequences.repeats)
	}
	switch {
	case block.Kind != lz.BlockCompressed || c.compressor != 0:
		return nil
	case c.matcher == nil:
	case c.mixer.CodeFlag(slices.Equal(predicted, block.Sequences), groupBlock, selectorIsExact, selectorIsExact):
		block.Sequences = predicted
		c.sequences.repeats.AddBlock(block)
		return nil
	default:
		c.sequences.setPrediction(predicted)
	}
	if c.mixer.Decoding() {
		block.Sequences = c.buffer[:0]
	}
	return c.sequences.codeSequences(block)
}

// codeBlockRange codes the kind and the end of block.
func (c *streamCoder) codeBlockRange(block *lz.Block) error {
	m := &c.sequences
	ends := []int{block.Start + m.lastBlockSize, block.Start | (lz.MaxZstdBlockSize - 1) + 1, block.Start + lz.MaxZstdBlockSize}
	for index := range m.bases {
		ends = append(ends, m.bases[index].predictBlockEnd(block.Start))
	}
	equalKey := 0
	for index := range ends {
		ends[index] = min(ends[index], len(c.Plain))
		equalKey = equalKey*8 + slices.Index(ends, ends[index])
	}

	choice := c.mixer.CodeNumber(slices.Index(ends, block.End)+1, groupBlock, selectorEndChoice, equalKey, equalKey*16+m.history&15, int(c.Format))
	if choice > 0 && choice <= len(ends) {
		block.End = ends[choice-1]
	} else {
		block.End = block.Start + c.mixer.CodeNumber(block.End-block.Start, groupBlock, selectorSize, 0)
	}
	kind := c.mixer.CodeNumber(int(block.Kind), groupBlock, selectorKind, 0, bits.Len(uint(block.End-block.Start)))
	exceedsZstdLimit := c.Format == lz.FormatZstd && block.End-block.Start > lz.MaxZstdBlockSize
	if block.End < block.Start || block.End > len(c.Plain) || kind > int(lz.BlockCompressed) || exceedsZstdLimit {
		return fmt.Errorf("%w: block of kind %d from offset %d to %d", lz.ErrInvalid, kind, block.Start, block.End)
	}
	block.Kind, m.lastBlockSize = lz.BlockKind(kind), max(block.End-block.Start, m.lastBlockSize)
	return nil
}
