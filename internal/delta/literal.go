package delta

import (
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

func hashWord(value uint64) uint32 { return uint32((value + 1) * 0x9E3779B97F4A7C15 >> 32) }

// byteContext summarizes the preceding bytes.
type byteContext struct {
	// recent holds the last 8 bytes, the latest lowest. The other fields hold the bytes before them.
	recent, older, oldest uint64
	// word and previousWord are hashes of the current and the previous run of letters.
	word, previousWord uint32
}

func (c *byteContext) append(value byte) {
	c.recent, c.older, c.oldest = c.recent<<8|uint64(value), c.older<<8|c.recent>>56, c.oldest<<8|c.older>>56
	if value|0x20-'a' < 26 || value == '_' {
		c.word = (c.word + uint32(value)) * 0x2F0B4C47
	} else if c.word != 0 {
		c.word, c.previousWord = 0, c.word
	}
}

const primShift = 24

func (c *byteContext) hashPrimary() uint32 { return hashWord(c.recent << primShift >> primShift) }

func (c *byteContext) hashSecondary() uint32 {
	return hashWord(c.recent + c.older<<32*0xD6E8FEB86659FD93>>7)
}

// isAnchor selects the contexts that are recorded in stored blocks.
func isAnchor(hash uint32) bool { return hash>>3&15 == 0 }

func (f *fileCoder) loadByteContext() byteContext {
	return byteContext{recent: f.readHistory(0), older: f.readHistory(8), oldest: f.readHistory(16)}
}

// countMatchingContext returns how many of the 8 bytes before location equal those of recent.
func (f *fileCoder) countMatchingContext(location int, recent uint64) int {
	data, offset := f.resolveLocation(location)
	return bits.TrailingZeros64(bits.ReverseBytes64(loadWord(data, offset-8))^recent) / 8
}

// codeStoredBlock codes whether the bytes up to end are stored, and if so codes them.
func (f *fileCoder) codeStoredBlock(end int) bool {
	isStored := !f.coder.Decoding() && isIncompressible(f.target[f.offset:end]) && !f.hasOccurrence(f.target[f.offset:end])
	if !f.codeControlFlag(isStored, fieldStored, 0) {
		return false
	}
	for context := f.loadByteContext(); f.offset < end; {
		if hash := context.hashPrimary(); isAnchor(hash) {
			f.recordOccurrence(hash, f.getOutputLocation())
		}
		value := byte(f.coder.CodeBits(uint32(f.peekByte()), 8))
		context.recent = context.recent<<8 | uint64(value)
		f.emitByte(value)
	}
	return true
}

// hasOccurrence reports whether about 1% of block, or more, repeats earlier content.
func (f *fileCoder) hasOccurrence(block []byte) bool {
	var context byteContext
	count := 0
	for _, value := range block {
		context.recent = context.recent<<8 | uint64(value)
		if hash := context.hashPrimary(); isAnchor(hash) {
			if location := f.findOccurrence(hash); location != 0 && f.countMatchingContext(location, context.recent) == 8 {
				count++
			}
		}
	}
	return count > len(block)>>11
}

// codeLiterals codes unmatched bytes that are not instructions.
func (f *fileCoder) codeLiterals(end int) {
	f.primeModel(end-f.offset, false)
	context := f.loadByteContext()
	predictors := [arith.HintCount]predictor{predictorAligned: {location: f.getAlignedLocation()}}
	var hints [arith.HintCount]arith.Hint
	for f.offset < end {
		primary := &predictors[predictorPrimary]
		f.updateBytePredictor(primary, context.hashPrimary(), context.recent)
		if f.hintCount > predictorSecondary {
			f.updateBytePredictor(&predictors[predictorSecondary], context.hashSecondary(), context.recent)
		}
		for index := range f.hintCount {
			hints[index] = arith.Hint{}
			if data, offset := f.resolveLocation(predictors[index].location); offset < len(data) {
				hints[index] = arith.Hint{Symbol: data[offset], Context: predictors[index].getHintContext()}
			}
		}
		value := hints[predictorPrimary].Symbol
		if primary.length < f.repeatLength {
			value = f.codeLiteral(f.coder, f.peekByte(), &context, &hints)
		} else if agreement := arith.ToBit(value == hints[predictorSecondary].Symbol); f.flags.Code(f.coder, f.peekByte() != value, flagRepeat, 2+agreement,
			quantize(primary.length)<<8|agreement, uint32(context.recent)&0xFF<<8|uint32(value), uint32(context.recent)<<8|uint32(value)) {
			hints[predictorPrimary].Context = arith.HintContextCount - 1
			value = f.codeLiteral(f.coder, f.peekByte(), &context, &hints)
		}
		for index := range f.hintCount {
			predictors[index].advance(1, hints[index].Symbol == value)
		}
		context.append(value)
		f.emitByte(value)
	}
}

// updateBytePredictor is updatePredictor with a check that the preceding bytes are equal.
func (f *fileCoder) updateBytePredictor(p *predictor, hash uint32, recent uint64) {
	if p.length < 8 {
		if location := f.findOccurrence(hash); location != 0 && location != p.location {
			if length := f.countMatchingContext(location, recent); length > max(p.length, 3) {
				*p = predictor{location: location, length: length}
			}
		}
	}
	f.recordOccurrence(hash, f.getOutputLocation())
}

func (f *fileCoder) codeLiteral(coder *arith.Coder, value byte, c *byteContext, hints *[arith.HintCount]arith.Hint) byte {
	recent, group := uint32(c.recent), groupLiteral
	contexts := [...]uint32{
		recent & 0xFF,
		recent & 0xFFFF,
		recent,
		recent & 0xFFFFFF,
		c.word + recent&0xFF,
		uint32(hints[predictorPrimary].Symbol) | uint32(hints[predictorSecondary].Symbol)<<8,
		hashWord(c.recent << 16 >> 16),
		c.word + c.previousWord*5 + recent&0xFF,
		uint32(hints[predictorAligned].Symbol),
		recent & 0xFFFF00,
		recent>>24 | uint32(c.recent>>56)<<8,
	}
	// Strings have no control characters. In other data, the columns of tables predict better than words.
	if ((c.recent|c.recent<<1|c.recent<<4)&^(c.recent>>1)|c.recent<<3)&0x40404040 != 0x40404040 {
		group++
		contexts[4] = uint32(c.recent>>56) | uint32(c.oldest>>56)<<8 | recent>>24<<16
		contexts[7] = uint32(c.oldest>>56) | uint32(c.older>>56)<<8 | recent&0xFF<<16
	}
	return byte(f.symbols.Code(coder, uint32(value), 8, group, contexts[:f.literalContexts], hints[:f.hintCount]))
}
