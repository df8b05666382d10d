// Package deflate converts a deflate stream (RFC 1951) to its plain bytes and a small record, and rebuilds
// the stream from them bit for bit. The record holds only what a frozen model of the original compressor
// mispredicts. Any run of whole blocks can be converted by itself, so memory does not depend on the size
// of a stream. See docs/internals/archives-and-weights.md.
package deflate

import (
	"encoding/binary"
	"errors"
	"slices"
)

// MaxBlockTokenCount is the limit of literals and matches in one block. zlib writes at most 65,535.
const MaxBlockTokenCount = 4 << 20

// Errors of Inflater.ReadBlock.
var (
	ErrInvalid   = errors.New("invalid deflate block")
	ErrTruncated = errors.New("truncated deflate block")
	ErrTooLarge  = errors.New("deflate block exceeds the size limit")
)

// Inflater decodes a stream block by block. The zero value is at the start of a stream.
type Inflater struct {
	// Plain is the history followed by the bytes of the blocks read since the last call of TrimHistory.
	Plain []byte
	// HistorySize is the number of bytes in Plain that only serve as the source of matches.
	HistorySize int
	// BitOffset is the position of the next block in the argument of ReadBlock.
	// A caller that slides its input buffer adjusts it.
	BitOffset int
	// IsFinished means that the last block was the final one.
	IsFinished bool
	// DiscardedSize counts the plain bytes of the blocks that failed, so that a search for streams can bound its time.
	DiscardedSize int
	// UsesRuns selects the faster runDecoder, whose tokens do not count toward MaxBlockTokenCount.
	UsesRuns bool
}

// block describes a decoded block.
type block struct {
	blockType int
	isFinal   bool
	// start and end are positions in the plain bytes.
	start, end int
	// padding holds the bits that precede the size of a stored block.
	padding int
	// header is at the start of the header of a dynamic block.
	header         bitReader
	headerBitCount int
	tokens         []token
	usesRuns       bool
}

// hasMatches reports whether the block's tokens are predicted, rather than known to be literals.
func (b *block) hasMatches() bool {
	return b.blockType == blockFixed || (b.blockType == blockDynamic && len(b.tokens) < b.end-b.start)
}

// TrimHistory turns Plain into history and shortens it to less than 64 KiB, in place.
// It removes a multiple of 32 KiB, because some models depend on the position within that period.
func (f *Inflater) TrimHistory() {
	f.Plain = f.Plain[:copy(f.Plain, f.Plain[max(len(f.Plain)/windowSize-1, 0)*windowSize:])]
	f.HistorySize = len(f.Plain)
}

// ReadBlock decodes the block at f.BitOffset in data. f.Plain may grow to maxSize bytes past the history.
// An error changes only f.DiscardedSize.
func (f *Inflater) ReadBlock(data []byte, maxSize int) error {
	_, err := f.readBlock(data, maxSize, nil)
	return err
}

// readBlock appends the block's tokens to tokens, unless that is nil.
func (f *Inflater) readBlock(data []byte, maxSize int, tokens []token) (block, error) {
	input := bitReader{data, f.BitOffset}
	result := block{isFinal: input.readBits(1) == 1, blockType: input.readBits(2), start: len(f.Plain), tokens: tokens, usesRuns: f.UsesRuns}
	plain, err := result.readContent(&input, f.Plain, f.HistorySize+maxSize)
	if input.isPastEnd() {
		err = ErrTruncated
	}
	if err != nil {
		f.DiscardedSize += max(len(plain)-len(f.Plain), 0)
		return block{}, err
	}
	result.end = len(plain)
	f.Plain, f.BitOffset, f.IsFinished = plain, input.offset, result.isFinal
	return result, nil
}

func (b *block) readContent(input *bitReader, plain []byte, maxSize int) ([]byte, error) {
	switch b.blockType {
	case blockStored:
		return b.readStored(input, plain, maxSize)
	case blockFixed:
		return b.readTokens(input, fixedDecoder, nil, plain, maxSize)
	case blockDynamic:
		b.header = *input
		lengths, isValid := readHeader(input)
		b.headerBitCount = input.offset - b.header.offset
		if decoder := new(blockDecoder); isValid && decoder.setLengths(&lengths) {
			var runs *runDecoder
			if b.usesRuns {
				runs = new(runDecoder)
				runs.setLengths(&lengths)
			}
			return b.readTokens(input, decoder, runs, plain, maxSize)
		}
	}
	return nil, ErrInvalid
}

func (b *block) readStored(input *bitReader, plain []byte, maxSize int) ([]byte, error) {
	b.padding = input.readBits(-input.offset & 7)
	size := input.readBits(16)
	if input.readBits(16) != size^0xffff {
		return nil, ErrInvalid
	}
	if input.offset += 8 * size; input.isPastEnd() {
		return nil, ErrTruncated
	} else if len(plain)+size > maxSize {
		return nil, ErrTooLarge
	}
	return append(plain, input.data[input.offset/8-size:input.offset/8]...), nil
}

type blockDecoder struct{ literals, distances symbolDecoder }

func (d *blockDecoder) setLengths(lengths *codeLengths) bool {
	return d.literals.setLengths(lengths.literals[:]) && d.distances.setLengths(lengths.distances[:])
}

var fixedDecoder = func() *blockDecoder {
	decoder := new(blockDecoder)
	decoder.setLengths(&fixedCodeLengths)
	return decoder
}()

// readTokens decodes the tokens that runs leaves, or all tokens if runs is nil.
func (b *block) readTokens(input *bitReader, decoder *blockDecoder, runs *runDecoder, plain []byte, maxSize int) ([]byte, error) {
	for tokenCount := 0; tokenCount <= MaxBlockTokenCount && len(plain) <= maxSize && !input.isPastEnd(); tokenCount++ {
		if runs != nil {
			if plain = runs.appendRun(input, plain); len(plain) > maxSize {
				break
			}
		}
		pending := input.peekBits()
		entry := decoder.literals.decodeSymbol(pending)
		input.offset += int(entry & 15)
		current := literalToken
		switch symbol := int(entry >> 4); {
		case symbol < endOfBlockSymbol:
			plain = append(plain, byte(symbol))
		case symbol == endOfBlockSymbol:
			return plain, nil
		default:
			current = decoder.readMatch(input, symbol, pending>>(entry&15))
			if current == literalToken || current.getDistance() > len(plain) {
				return plain, ErrInvalid
			}
			plain = appendMatch(plain, current.getLength(), current.getDistance())
		}
		if b.tokens != nil {
			b.tokens = append(b.tokens, current)
		}
	}
	return plain, ErrTooLarge
}

// readMatch reads what follows a length symbol; pending holds the next bits of input.
// It returns literalToken for an invalid symbol.
func (d *blockDecoder) readMatch(input *bitReader, symbol int, pending uint64) token {
	length, flag := maxMatchLength, token(0)
	if symbol > 285 {
		return literalToken
	} else if symbol < 285 {
		extraBitCount := max(symbol-261, 0) >> 2 & 7
		length = (symbol-257-4*extraBitCount)<<extraBitCount + int(pending&(1<<extraBitCount-1)) + minMatchLength
		pending >>= extraBitCount
		input.offset += extraBitCount
		if length == maxMatchLength {
			flag = irregularFlag
		}
	}
	entry := d.distances.decodeSymbol(pending)
	input.offset += int(entry & 15)
	if symbol = int(entry >> 4); symbol > 29 {
		return literalToken
	}
	extraBitCount := max(symbol-2, 0) >> 1 & 15
	input.offset += extraBitCount
	return flag | newMatch(length, (symbol-2*extraBitCount)<<extraBitCount+int(pending>>(entry&15)&(1<<extraBitCount-1))+1)
}

func appendMatch(plain []byte, length, distance int) []byte {
	start, end := len(plain), len(plain)+length
	if cap(plain) < end+8 {
		plain = slices.Grow(plain, length+8+len(plain)/2)
	}
	plain = plain[:end+8]
	if distance >= 8 {
		for position := start; position < end; position += 8 {
			binary.LittleEndian.PutUint64(plain[position:], loadUint64(plain, position-distance))
		}
	} else {
		for position := start; position < end; {
			position += copy(plain[position:end], plain[start-distance:position])
		}
	}
	return plain[:end]
}
