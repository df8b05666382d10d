package lz

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	// LZ4Signature starts a frame.
	LZ4Signature = "\x04\x22\x4d\x18"
	// MaxLZ4Distance bounds the distance of a match.
	MaxLZ4Distance = 1<<16 - 1

	// lz4RawFlag marks the size of a block that is not compressed.
	lz4RawFlag = 1 << 31
	// No match starts in the last lz4MatchMargin bytes of a block, or covers its last lz4LiteralMargin bytes.
	lz4MatchMargin   = 12
	lz4LiteralMargin = 5
)

// lz4Reader reads the blocks of a stream, and passes their content to visit.
type lz4Reader struct {
	// visit receives literals and the match after them, which may be empty. It is nil if only sizes are needed.
	visit                  func(literals []byte, s Sequence)
	position, maxPlainSize int
	blocks                 []Block
	sequenceCounts         []int
}

// readStream returns the size of the header, and of the stream at the start of data.
func (r *lz4Reader) readStream(format Format, data []byte) (headerSize, size int, err error) {
	if format == FormatLZ4Block {
		return 0, len(data), r.readBlock(BlockCompressed, data)
	}

	// The flags must state version 1, no block checksums and no dictionary.
	const minHeaderSize, flagMask, expectedFlags, contentSizeFlag = 7, 0xD3, 0x40, 8
	if len(data) < minHeaderSize || string(data[:4]) != LZ4Signature || data[4]&flagMask != expectedFlags {
		return 0, 0, newInvalidError("frame header is malformed, or has block checksums or a dictionary")
	}
	headerSize = minHeaderSize + 8*arith.ToInt(data[4]&contentSizeFlag != 0)

	for size = headerSize; size+4 <= len(data) && err == nil; {
		header := littleEndian.Uint32(data[size:])
		start, kind := size+4, BlockCompressed
		if size = start + int(header&^lz4RawFlag); header == 0 && len(r.blocks) > 0 {
			return headerSize, size, nil
		} else if header&lz4RawFlag != 0 {
			kind = BlockRaw
		}
		if size <= len(data) {
			err = r.readBlock(kind, data[start:size])
		}
	}
	if err == nil {
		err = ErrTruncated
	}
	return 0, 0, err
}

// readLZ4Length adds the extension bytes at offset to a 4-bit length, and returns the offset after them.
func readLZ4Length(block []byte, offset, length int) (total, end int) {
	for isExtended := length == 15; isExtended && offset < len(block); offset++ {
		length, isExtended = length+int(block[offset]), block[offset] == 255
	}
	return length, offset
}

func (r *lz4Reader) readBlock(kind BlockKind, block []byte) error {
	if len(block) == 0 || len(r.blocks) == MaxBlockCount {
		return newInvalidError("block %d is empty or exceeds the limit", len(r.blocks))
	}

	start, sequenceCount := r.position, 0
	for offset := 0; offset < len(block); {
		literalCount, length, distance, token := len(block), 0, 0, int(block[offset])
		if kind == BlockCompressed {
			literalCount, offset = readLZ4Length(block, offset+1, token>>4)
		}
		if literalCount > len(block)-offset {
			return newInvalidError("%d literals exceed their block", literalCount)
		}
		literals := block[offset : offset+literalCount]
		if offset, r.position = offset+literalCount, r.position+literalCount; offset < len(block) {
			distance = int(LoadWord(block[offset:]) & MaxLZ4Distance)
			length, offset = readLZ4Length(block, offset+2, token&15)
			length, sequenceCount = length+4, sequenceCount+1
		}

		isInvalidMatch := length > 0 && (distance == 0 || distance > r.position || offset >= len(block))
		if isInvalidMatch || r.position+length > r.maxPlainSize {
			return newInvalidError("match of %d bytes at offset %d and distance %d is out of range", length, r.position, distance)
		}
		if r.visit != nil {
			r.visit(literals, Sequence{Start: int32(r.position), Length: int32(length), Distance: int32(distance)})
		}
		r.position += length
	}
	r.blocks, r.sequenceCounts = append(r.blocks, Block{Kind: kind, Start: start, End: r.position}), append(r.sequenceCounts, sequenceCount)
	return nil
}

func decompressLZ4(format Format, plain, data []byte) error {
	r := lz4Reader{maxPlainSize: min(len(plain), MaxPlainSize), visit: func(literals []byte, s Sequence) {
		// Most copies are short, and may write past their end what the next ones overwrite.
		const chunkSize = 16
		hasSlack := int(s.End())+chunkSize <= len(plain)
		if output := plain[int(s.Start)-len(literals):]; hasSlack && len(literals) <= chunkSize && cap(literals) >= chunkSize {
			*(*[chunkSize]byte)(output) = [chunkSize]byte(literals[:chunkSize])
		} else {
			copy(output, literals)
		}
		if hasSlack && s.Distance >= chunkSize {
			for position := s.Start; position < s.End(); position += chunkSize {
				*(*[chunkSize]byte)(plain[position:]) = [chunkSize]byte(plain[position-s.Distance:])
			}
			return
		}
		for position, source := s.Start, s.Start-s.Distance; position < s.End(); {
			position += int32(copy(plain[position:s.End()], plain[source:position]))
		}
	}}
	if _, size, err := r.readStream(format, slices.Clip(data)); err != nil {
		return err
	} else if size != len(data) || r.position != len(plain) {
		return newInvalidError("stream has %d and %d plain bytes, expected %d and %d", size, r.position, len(data), len(plain))
	}
	return nil
}

func parseLZ4(format Format, data []byte, arena *scratch.Arena) (*Frame, error) {
	const minSequenceSize = 3
	sequences, err := scratch.Make[Sequence](arena, len(data)/minSequenceSize)
	if err != nil {
		return nil, err
	}

	frame := &Frame{Sequences: sequences[:0]}
	r := lz4Reader{maxPlainSize: MaxPlainSize, visit: func(_ []byte, s Sequence) {
		if s.Length > 0 {
			frame.Sequences = append(frame.Sequences, s)
		}
	}}
	headerSize, size, err := r.readStream(format, data)
	if err != nil {
		return nil, err
	} else if size != len(data) {
		return nil, newInvalidError("stream has %d of %d bytes", size, len(data))
	}

	frame.Header, frame.Blocks, sequences = data[:headerSize], r.blocks, frame.Sequences
	for index, count := range r.sequenceCounts {
		frame.Blocks[index].Sequences, sequences = sequences[:count], sequences[count:]
	}
	return frame, nil
}

// lz4Writer appends the sequences of one block.
type lz4Writer struct {
	plain, output []byte
	literalStart  int
}

// lz4Match is a Sequence in the integer type of the compressors.
type lz4Match struct{ start, length, distance int }

func (m lz4Match) getEnd() int { return m.start + m.length }

// writeSequence writes the pending literals and m. A match of length 0 ends the block.
func (w *lz4Writer) writeSequence(m lz4Match) {
	literals := w.plain[w.literalStart:m.start]
	w.output = append(w.output, byte(min(len(literals), 15)<<4|min(max(m.length-4, 0), 15)))
	w.output = append(appendLZ4Length(w.output, len(literals)), literals...)
	if m.length > 0 {
		w.output = appendLZ4Length(littleEndian.AppendUint16(w.output, uint16(m.distance)), m.length-4)
	}
	w.literalStart = m.getEnd()
}

func appendLZ4Length(output []byte, length int) []byte {
	for length -= 15; length >= 0; length -= 255 {
		output = append(output, byte(min(length, 255)))
	}
	return output
}

func (w *Writer) appendLZ4Block(block *Block, isLast bool) {
	start, header := len(w.Output), uint32(0)
	if w.format == FormatLZ4Frame {
		w.Output = append(w.Output, 0, 0, 0, 0)
	}

	switch {
	case block.Kind != BlockCompressed:
		w.Output, header = append(w.Output, w.plain[block.Start:block.End]...), lz4RawFlag
	case w.Compressor != 0:
		w.Output = w.Compressor.AppendBlock(w.Output, w.plain[block.Start:block.End])
	default:
		sequences := lz4Writer{w.plain, w.Output, block.Start}
		for _, s := range block.Sequences {
			sequences.writeSequence(lz4Match{int(s.Start), int(s.Length), int(s.Distance)})
		}
		sequences.writeSequence(lz4Match{start: block.End})
		w.Output = sequences.output
	}

	if w.format == FormatLZ4Frame {
		littleEndian.PutUint32(w.Output[start:], header|uint32(len(w.Output)-start-4))
		w.Output = append(w.Output, make([]byte, 4*arith.ToInt(isLast))...)
	}
}
