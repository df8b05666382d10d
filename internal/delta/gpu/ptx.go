package gpu

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"strconv"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/recompress"
)

// A new compiler renumbers nearly every register and label of PTX. Normalization replaces each such number by a
// token that survives renumbering: its move-to-front rank, or a step in one of the recent series of new numbers.
const (
	seriesCount    = 4
	tokenNext      = 0x80                    // plus a series: its next number
	tokenStep      = tokenNext + seriesCount // plus a series, and then a varint difference
	tokenRank      = tokenStep + seriesCount // plus the rank
	tokenLargeRank = 0xFE                    // and then a varint rank
	tokenEscape    = 0xFF                    // and then a literal byte from tokenNext on

	maxDigitCount = 6
	// maxRank bounds the time of a search. A number that is older counts as a new one.
	maxRank = 1 << 14
	// maxTokenGrowth bounds the ratio of the tokens to their text.
	maxTokenGrowth = 2
)

const labelPrefix = "__BB"

// The spaces of the registers %r, %rd, %p, %rs, %f and %fd come before these.
const (
	spaceFunction = 6 + iota // the first number of a label
	spaceBlock               // its second number
	spaceCount
)

// numberSpace holds the numbers that followed one prefix.
type numberSpace struct {
	// recent ends with the latest number.
	recent []int32
	// seenBits has one bit for each number. Only normalizePTX sets it.
	seenBits []uint64
	series   [seriesCount]int
}

type numberSpaces [spaceCount]numberSpace

// findSpace returns the space of a number that follows text, or nil.
func (spaces *numberSpaces) findSpace(text []byte) *numberSpace {
	if len(text) < len(labelPrefix) {
		return nil
	}
	switch suffix := text[len(text)-len(labelPrefix):]; {
	case string(suffix[2:]) == "%r":
		return &spaces[0]
	case string(suffix[1:]) == "%rd":
		return &spaces[1]
	case string(suffix[2:]) == "%p":
		return &spaces[2]
	case string(suffix[1:]) == "%rs":
		return &spaces[3]
	case string(suffix[2:]) == "%f":
		return &spaces[4]
	case string(suffix[1:]) == "%fd":
		return &spaces[5]
	case string(suffix) == labelPrefix:
		return &spaces[spaceFunction]
	}
	if head, isCut := bytes.CutSuffix(text, []byte("_")); isCut && bytes.HasSuffix(bytes.TrimRight(head, "0123456789"), []byte(labelPrefix)) {
		return &spaces[spaceBlock]
	}
	return nil
}

func (s *numberSpace) moveToFront(rank int) int {
	moved := s.recent[len(s.recent)-1-rank:]
	number := moved[0]
	moved[copy(moved, moved[1:])] = number
	return int(number)
}

// addNumber advances series by step. A large step starts a series instead, which replaces the oldest.
func (s *numberSpace) addNumber(series, step int) int {
	number := s.series[series] + step
	if step < -8 || step > 32 {
		series = seriesCount - 1
	}
	copy(s.series[1:series+1], s.series[:series])
	s.series[0], s.recent = number, append(s.recent, int32(number))
	return number
}

// findRank returns the rank of number, or -1. It marks number as seen.
func (s *numberSpace) findRank(number int) int {
	if missingCount := number/64 + 1 - len(s.seenBits); missingCount > 0 {
		s.seenBits = append(s.seenBits, make([]uint64, missingCount)...)
	}
	word, bit := &s.seenBits[number/64], uint64(1)<<(number%64)
	if *word&bit == 0 {
		*word |= bit
		return -1
	}
	for rank := range min(len(s.recent), maxRank) {
		if s.recent[len(s.recent)-1-rank] == int32(number) {
			return rank
		}
	}
	return -1
}

func (s *numberSpace) appendToken(tokens []byte, number int) []byte {
	if rank := s.findRank(number); rank >= 0 {
		if s.moveToFront(rank); rank < tokenLargeRank-tokenRank {
			return append(tokens, byte(tokenRank+rank))
		}
		return binary.AppendUvarint(append(tokens, tokenLargeRank), uint64(rank))
	}

	series := 0
	measureCost := func(series int) int { return max(number-s.series[series], 4*(s.series[series]-number)) }
	for other := 1; other < seriesCount; other++ {
		if measureCost(other) < measureCost(series) {
			series = other
		}
	}
	step := number - s.series[series]
	if s.addNumber(series, step); step == 1 {
		return append(tokens, byte(tokenNext+series))
	}
	return binary.AppendVarint(append(tokens, byte(tokenStep+series)), int64(step))
}

// readNumber returns the number of the token at the start of tokens, and its size, which is not positive if it is invalid.
func (s *numberSpace) readNumber(tokens []byte) (number, size int) {
	token, rank := int(tokens[0]), uint64(tokens[0]-tokenRank)
	switch {
	case s == nil:
		return 0, 0
	case token < tokenStep:
		return s.addNumber(token-tokenNext, 1), 1
	case token < tokenRank:
		step, size := binary.Varint(tokens[1:])
		return s.addNumber(token-tokenStep, int(step)), size + min(size, 1)
	case token == tokenLargeRank:
		if rank, size = binary.Uvarint(tokens[1:]); size <= 0 {
			return 0, 0
		}
	}
	if rank >= uint64(min(len(s.recent), maxRank)) {
		return 0, 0
	}
	return s.moveToFront(int(rank)), size + 1
}

// lineMap has an anchor for the lines of normalized PTX at which the shift to the original text changes.
type lineMap []recompress.Anchor

func (m lineMap) addLine(tokenOffset, textOffset int) lineMap {
	if shift := int32(textOffset - tokenOffset); len(m) == 0 || m[len(m)-1].Shift != shift {
		return append(m, recompress.Anchor{Offset: int32(tokenOffset), Shift: shift})
	}
	return m
}

func (m lineMap) findOriginal(offset int) int {
	if index := sort.Search(len(m), func(index int) bool { return int(m[index].Offset) > offset }); index > 0 {
		return offset + int(m[index-1].Shift)
	}
	return offset
}

func isDigit(value byte) bool { return value-'0' < 10 }

// isOrdinary marks the bytes that normalizePTX copies without any other action.
var isOrdinary = func() (table [256]bool) {
	for value := range byte(tokenNext) {
		table[value] = value != '\n' && !isDigit(value)
	}
	return table
}()

// normalizePTX accepts any text.
func normalizePTX(text []byte) (tokens []byte, lines lineMap) {
	var spaces numberSpaces
	tokens, lines = make([]byte, 0, len(text)), make(lineMap, 0, len(text)/32)
	for offset := 0; offset < len(text); {
		if value := text[offset]; !isDigit(value) {
			if value >= tokenNext {
				tokens = append(tokens, tokenEscape)
			}
			end := offset + 1
			for value != '\n' && end < len(text) && isOrdinary[text[end]] {
				end++
			}
			if tokens, offset = append(tokens, text[offset:end]...), end; value == '\n' {
				lines = lines.addLine(len(tokens), offset)
			}
			continue
		}

		end, number := offset, 0
		for ; end < len(text) && isDigit(text[end]); end++ {
			number = number*10 + int(text[end]-'0')
		}
		if space := spaces.findSpace(text[:offset]); space != nil && end-offset <= maxDigitCount && (text[offset] != '0' || end == offset+1) {
			tokens = space.appendToken(tokens, number)
		} else {
			tokens = append(tokens, text[offset:end]...)
		}
		offset = end
	}
	return tokens, lines
}

// restorePTX is the inverse of normalizePTX. It fills output.
func restorePTX(output, tokens []byte) (lines lineMap, err error) {
	var spaces numberSpaces
	text, offset := output[:0:len(output)], 0
	for offset < len(tokens) && len(text) < len(output) {
		if token := tokens[offset]; token < tokenNext {
			if text, offset = append(text, token), offset+1; token == '\n' {
				lines = lines.addLine(offset, len(text))
			}
		} else if token == tokenEscape && offset+1 < len(tokens) {
			text, offset = append(text, tokens[offset+1]), offset+2
		} else if number, size := spaces.findSpace(text).readNumber(tokens[offset:]); size > 0 {
			text, offset = strconv.AppendInt(text, int64(number), 10), offset+size
		} else {
			break
		}
	}

	if offset != len(tokens) || len(text) != len(output) {
		return nil, newCorruptError("%d of %d PTX tokens yield %d bytes, expected %d", offset, len(tokens), len(text), len(output))
	}
	return lines, nil
}

// codePTX codes text in its normalized form.
func (m *byteModel) codePTX(text []byte, bases [slotCount][]byte, onAligned alignmentFunc) (err error) {
	var tokens []byte
	var lines lineMap
	var baseLines [slotCount]lineMap
	expectedSize := len(text)
	for slot, base := range slices.Backward(bases[:]) {
		if bases[slot], baseLines[slot] = normalizePTX(base); len(base) > 0 {
			expectedSize = len(text) * len(bases[slot]) / len(base)
		}
	}
	if !m.Decoding() {
		tokens, lines = normalizePTX(text)
	}
	size := expectedSize + m.CodeSigned(len(tokens)-expectedSize, groupStructure, selectorTokenCount, arith.GetBitLength(len(text)))
	if size < 0 || size > maxTokenGrowth*len(text) {
		return newCorruptError("%d bytes of PTX have %d tokens", len(text), size)
	} else if m.Decoding() {
		tokens = make([]byte, size)
	}

	type alignment struct{ slot, offset, baseOffset int32 }
	var alignments []alignment
	m.codeBytes(tokens, classPTX, bases, func(slot, offset, baseOffset int) {
		alignments = append(alignments, alignment{int32(slot), int32(offset), int32(baseOffset)})
	})
	if m.Decoding() {
		if lines, err = restorePTX(text, tokens); err != nil {
			return err
		}
	}

	for _, a := range alignments {
		// The start of the next line is mapped exactly on both sides.
		const maxLineSize = 1 << 10
		skip := bytes.IndexByte(tokens[a.offset:min(int(a.offset)+maxLineSize, len(tokens))], '\n') + 1
		onAligned(int(a.slot), lines.findOriginal(int(a.offset)+skip)-skip, baseLines[a.slot].findOriginal(int(a.baseOffset)+skip)-skip)
	}
	return nil
}
