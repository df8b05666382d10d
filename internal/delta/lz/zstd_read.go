package lz

import (
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// longSequenceCount is the first count that takes three bytes.
const longSequenceCount = 0x7F00

// ZstdSizes describes the frame at the start of some data.
type ZstdSizes struct {
	Size int
	// PlainSize is the size that the header states, or 0.
	PlainSize                 int
	headerSize, sequenceCount int
}

// MeasureZstdFrame reads only the headers of the frame at the start of data, and of its blocks.
func MeasureZstdFrame(data []byte) (ZstdSizes, error) {
	var header zstd.Header
	if err := header.Decode(data); errors.Is(err, io.ErrUnexpectedEOF) {
		return ZstdSizes{}, ErrTruncated
	} else if err != nil || header.Skippable || header.DictionaryID != 0 || header.FrameContentSize > MaxPlainSize {
		return ZstdSizes{}, newInvalidError("frame header is malformed, has a dictionary or exceeds %d plain bytes", MaxPlainSize)
	}

	sizes, rest := ZstdSizes{PlainSize: int(header.FrameContentSize), headerSize: header.HeaderSize}, data[header.HeaderSize:]
	for range MaxBlockCount {
		block, err := readZstdBlock(rest)
		if err != nil {
			return ZstdSizes{}, err
		}
		if rest, sizes.sequenceCount = rest[block.size:], sizes.sequenceCount+block.sequenceCount; !block.isLast {
			continue
		}
		if sizes.Size = len(data) - len(rest); header.HasCheckSum {
			sizes.Size += zstdChecksumSize
		}
		if sizes.Size > len(data) {
			return ZstdSizes{}, ErrTruncated
		}
		return sizes, nil
	}
	return ZstdSizes{}, newInvalidError("frame has more than %d blocks", MaxBlockCount)
}

// zstdBlock is a block whose headers have been read.
type zstdBlock struct {
	Block
	isLast                            bool
	size, literalCount, sequenceCount int
	// sequencesSection starts after the count.
	literalsSection, sequencesSection []byte
}

func readZstdBlock(data []byte) (block zstdBlock, err error) {
	header := int(LoadWord(data) & (1<<(8*zstdBlockHeaderSize) - 1))
	block.isLast, block.Kind, block.literalCount = header&1 != 0, BlockKind(header>>1&3), header>>3
	if block.size = zstdBlockHeaderSize + block.literalCount; block.Kind == BlockRepeatedByte {
		block.size = zstdBlockHeaderSize + 1
	}
	switch {
	case block.Kind > BlockCompressed || block.literalCount > MaxZstdBlockSize:
		return block, newInvalidError("block has type %d and size %d", block.Kind, block.literalCount)
	case block.size > len(data):
		return block, ErrTruncated
	case block.Kind != BlockCompressed:
		return block, nil
	}

	var rest []byte
	if block.literalCount, block.literalsSection, rest, err = block.Entropy.readLiteralsHeader(data[zstdBlockHeaderSize:block.size]); err != nil {
		return block, err
	}
	countSize, next := 1, int(LoadWord(rest[1:])&0xFFFF)
	if block.sequenceCount = int(rest[0]); rest[0] == 255 {
		block.sequenceCount, countSize = next+longSequenceCount, 3
	} else if rest[0] >= 128 {
		block.sequenceCount, countSize = int(rest[0]-128)<<8+next&0xFF, 2
	}
	isTruncated := block.sequenceCount > 0 && countSize >= len(rest)
	if isTruncated || block.sequenceCount > MaxZstdBlockSize/3 {
		return block, newInvalidError("block cannot hold %d sequences", block.sequenceCount)
	}
	block.sequencesSection = rest[min(countSize, len(rest)):]
	return block, nil
}

// zstdParser holds the state that the blocks of a frame share.
type zstdParser struct {
	Frame
	tables   [TableCount]fseTable
	repeats  Repeats
	position int
}

// checkFrame returns an error unless the frame is all of data, and has a plausible number of sequences.
func (s ZstdSizes) checkFrame(data []byte) error {
	// Real frames need several bits for each sequence, so more than this is a decompression bomb.
	const maxSequencesPerByte = 16
	if s.Size != len(data) || s.sequenceCount > MaxZstdBlockSize+maxSequencesPerByte*len(data) {
		return newInvalidError("frame has %d of %d bytes, and %d sequences", s.Size, len(data), s.sequenceCount)
	}
	return nil
}

// measureZstdPlainSize holds the sequences of only one block, so it needs no temporary file.
func measureZstdPlainSize(data []byte, sizes ZstdSizes) (int, error) {
	p, err := &zstdParser{repeats: InitialRepeats}, sizes.checkFrame(data)
	for rest, isLast := data[sizes.headerSize:], false; !isLast && err == nil; {
		block, _ := readZstdBlock(rest) // MeasureZstdFrame has read it.
		err = p.parseBlock(&block)
		p.Sequences, rest, isLast = p.Sequences[:0], rest[block.size:], block.isLast
	}
	return p.position, err
}

func parseZstdFrame(data []byte, arena *scratch.Arena) (*Frame, error) {
	sizes, err := MeasureZstdFrame(data)
	if err != nil {
		return nil, err
	} else if err := sizes.checkFrame(data); err != nil {
		return nil, err
	}
	sequences, err := scratch.Make[Sequence](arena, sizes.sequenceCount)
	if err != nil {
		return nil, err
	}

	p := &zstdParser{Frame: Frame{Header: data[:sizes.headerSize], Sequences: sequences[:0]}, repeats: InitialRepeats}
	for rest, isLast := data[sizes.headerSize:], false; !isLast; {
		block, _ := readZstdBlock(rest) // MeasureZstdFrame has read it.
		if err := p.parseBlock(&block); err != nil {
			return nil, err
		}
		p.Blocks, rest, isLast = append(p.Blocks, block.Block), rest[block.size:], block.isLast
	}
	return new(p.Frame), nil
}

func (p *zstdParser) parseBlock(block *zstdBlock) error {
	if block.Start = p.position; block.Entropy.LiteralsKind == LiteralsHuffman {
		if err := block.Entropy.readWeights(block.literalsSection); err != nil {
			return err
		}
	}
	if block.sequenceCount > 0 {
		bitStream, err := block.Entropy.readDistributions(block.sequencesSection)
		if err != nil {
			return err
		} else if err := block.Entropy.updateTables(&p.tables); err != nil {
			return err
		} else if err := p.readSequences(block, bitStream); err != nil {
			return err
		}
	}

	p.position += block.literalCount
	if block.End = p.position; block.literalCount < 0 || block.End > min(block.Start+MaxZstdBlockSize, MaxPlainSize) {
		return newInvalidError("block at offset %d ends at offset %d with %d literals", block.Start, block.End, block.literalCount)
	}
	return nil
}

// readDistributions returns the bit stream of a sequences section.
func (e *Entropy) readDistributions(section []byte) (rest []byte, err error) {
	e.Modes, rest = [TableCount]int{int(section[0] >> 6), int(section[0] >> 4 & 3), int(section[0] >> 2 & 3)}, section[1:]
	for table, mode := range e.Modes {
		if mode == ModeRepeatedSymbol && len(rest) > 0 {
			e.Distributions[table].Counts, rest = append(make([]int, rest[0]), 1), rest[1:]
		} else if mode == ModeDescribed {
			if e.Distributions[table], rest, err = readDistribution(rest); err != nil {
				return nil, err
			}
		}
	}
	return rest, nil
}

// readSequences deducts the literals before the sequences from block.literalCount.
func (p *zstdParser) readSequences(block *zstdBlock, bitStream []byte) error {
	r, firstIndex := newBackwardReader(bitStream), len(p.Sequences)
	var states [TableCount]int
	for table := range states {
		states[table] = r.readBackward(p.tables[table].log)
	}

	for range block.sequenceCount {
		literalState := p.tables[literalLengthTable].getState(states[literalLengthTable])
		offsetState, matchState := p.tables[offsetTable].getState(states[offsetTable]), p.tables[matchLengthTable].getState(states[matchLengthTable])
		offsetValue := int32(1<<offsetState.symbol + r.readBackward(int(offsetState.symbol)))
		length := matchLengthCode.readLength(&r, matchState.symbol)
		literalCount := literalLengthCode.readLength(&r, literalState.symbol)

		s := Sequence{Start: int32(p.position + literalCount), Length: int32(length), Distance: offsetValue - 3}
		if offsetValue <= 3 {
			s.RepeatCode, s.Distance = offsetValue, p.repeats.GetDistance(offsetValue, literalCount > 0)
		}
		if r.position < 0 || s.Distance <= 0 || s.Distance > s.Start || int(s.End()) > block.Start+MaxZstdBlockSize {
			return newInvalidError("sequence %+v is out of range", s)
		}
		p.repeats.AddSequence(s, literalCount > 0)
		p.Sequences, p.position, block.literalCount = append(p.Sequences, s), int(s.End()), block.literalCount-literalCount

		states[literalLengthTable], states[matchLengthTable], states[offsetTable] = literalState.readNext(&r), matchState.readNext(&r), offsetState.readNext(&r)
	}
	block.Sequences = p.Sequences[firstIndex:]
	return nil
}

func (c *lengthCode) readLength(r *bitReader, symbol uint8) int {
	return c.bases[symbol] + r.readBackward(c.extraBitCounts[symbol])
}

// ReadZstdPlainSize returns the size that the frame header at the start of data states, or 0, and whether there is one.
func ReadZstdPlainSize(data []byte) (size int, isFrame bool) {
	var header zstd.Header
	if header.Decode(data) != nil || header.Skippable {
		return 0, false
	}
	return int(min(header.FrameContentSize, MaxPlainSize+1)), true
}
