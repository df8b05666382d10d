package delta

import (
	"bytes"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

// After longRepeatLength correct bytes, one flag confirms repeatGroupSize more.
const (
	longRepeatLength = 256
	repeatGroupSize  = 64
)

func hashWord(value uint64) uint32 { return uint32((value + 1) * 0x9E3779B97F4A7C15 >> 32) }

// byteContext summarizes the preceding bytes.
type byteContext struct {
	// recent holds the last 8 bytes, the latest lowest. The other fields hold the bytes before them.
	recent, older, oldest uint64
	// word and previousWord are hashes of the current and the previous run of letters.
	word, previousWord uint32
}

func (c *byteContext) appendByte(value byte) {
	c.recent, c.older, c.oldest = c.recent<<8|uint64(value), c.older<<8|c.recent>>56, c.oldest<<8|c.older>>56
	if value|0x20-'a' < 26 || value == '_' {
		c.word = (c.word + uint32(value)) * 0x2F0B4C47
	} else if c.word != 0 {
		c.word, c.previousWord = 0, c.word
	}
}

func (c *byteContext) hashPrimary() uint32 { return hashWord(c.recent & (1<<32 - 1)) }

func (c *byteContext) hashSecondary() uint32 {
	return hashWord(c.recent + uint64(hashWord(c.older&(1<<32-1))))
}

// isAnchor selects the contexts that are recorded in stored blocks and long repeats.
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
	isStored := !f.coder.Decoding() && match.IsIncompressible(f.target[f.offset:end]) && !f.hasOccurrence(f.target[f.offset:end])
	if !f.codeControlFlag(isStored, fieldStored, 0) {
		return false
	}
	for context := f.loadByteContext(); f.offset < end; {
		f.emitUnmodeledByte(byte(f.coder.CodeBits(uint32(f.peekByte()), 8)), &context)
	}
	return true
}

func (f *fileCoder) emitUnmodeledByte(value byte, context *byteContext) {
	if hash := context.hashPrimary(); isAnchor(hash) {
		f.recordOccurrence(hash, f.getOutputLocation())
	}
	context.recent = context.recent<<8 | uint64(value)
	f.emitByte(value)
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
	f.primeModel(end - f.offset)
	context := f.loadByteContext()
	predictors := &f.predictors
	if f.offset == 0 || f.offset != f.literalEnd {
		*predictors = [arith.HintCount]predictor{predictorAligned: {location: f.getAlignedLocation()}}
	}
	f.literalEnd = end
	var hints [arith.HintCount]arith.Hint
	var lookups [2]uint32
	for f.offset < end {
		primary := &predictors[predictorPrimary]
		if primary.length >= longRepeatLength && primary.length%repeatGroupSize == 0 && end-f.offset >= repeatGroupSize &&
			f.codeRepeatedGroup(primary, &context) {
			for index := range f.hintCount {
				predictors[index].advanceLocation(repeatGroupSize, index == predictorPrimary)
			}
			continue
		}
		f.updateBytePredictor(primary, &lookups[0], context.hashPrimary(), context.recent)
		if f.hintCount > predictorSecondary {
			f.updateBytePredictor(&predictors[predictorSecondary], &lookups[1], context.hashSecondary(), context.recent)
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
		} else if f.codeRepeatFlag(f.peekByte() != value, primary, uint32(context.recent), &hints) {
			hints[predictorPrimary].Context = mispredictedContext
			value = f.codeLiteral(f.coder, f.peekByte(), &context, &hints)
		}
		for index := range f.hintCount {
			predictors[index].advanceLocation(1, hints[index].Symbol == value)
		}
		context.appendByte(value)
		f.emitByte(value)
	}
}

// codeRepeatedGroup codes whether primary predicts all of the next repeatGroupSize bytes, and if so emits them.
func (f *fileCoder) codeRepeatedGroup(primary *predictor, context *byteContext) bool {
	var group [repeatGroupSize]byte
	data, offset := f.resolveLocation(primary.location)
	copy(group[:], data[min(offset, len(data)):])
	if primary.location >= f.historyLocation { // The source may overlap the group.
		distance := (f.outputSize - offset) & (len(data) - 1)
		for index := distance; index < len(group); index++ {
			group[index] = group[index-distance]
		}
	}
	isWrong := !f.coder.Decoding() && !bytes.HasPrefix(f.target[f.offset:], group[:])
	if f.findRareFlag(flagLongRepeat, getLengthContext(primary.length)).Code(f.coder, isWrong) {
		return false
	}
	for _, value := range group {
		f.emitUnmodeledByte(value, context)
	}
	return true
}

// codeRepeatFlag codes whether the primary hint is wrong.
func (f *fileCoder) codeRepeatFlag(isWrong bool, primary *predictor, recent uint32, hints *[arith.HintCount]arith.Hint) bool {
	value, secondary := hints[predictorPrimary].Symbol, hints[predictorSecondary]
	state, text := min(getLengthContext(primary.length), 16)<<1|arith.ToBit(value == secondary.Symbol), recent<<8|uint32(value)
	contexts := [...]uint32{
		1<<31 | state | uint32(primary.misses)<<8 | uint32(secondary.Context)<<16,
		text & 0xFFFF,
		text,
		arith.Hash(recent, uint32(value)),
		text & 0xFFFFFF,
	}
	return f.flags.Code(f.coder, isWrong, flagByteRepeat, state, contexts[:min(len(contexts), f.literalContexts)]...)
}

// updateBytePredictor is updatePredictor with a check that the preceding bytes are equal. It uses each
// lookup one byte late, so that its cache miss overlaps with other work.
func (f *fileCoder) updateBytePredictor(p *predictor, lookup *uint32, hash uint32, recent uint64) {
	if location := int(*lookup) + 1; p.length < 8 && location > 1 && location < f.getLocationMask() && location != p.location {
		if length := f.countMatchingContext(location, recent); length > max(p.length, 3) {
			*p = predictor{location: location, length: length}
		}
	}
	*lookup = f.loadOccurrence(hash)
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
		if f.isExecutable() && len(f.matches) > 0 { // The new bytes of a recompiled file are mostly varints.
			index := 2 + 7*arith.ToBit(f.literalContexts == len(contexts))
			contexts[index] = 1<<31 | getLengthContext(int(recent&0xFF)) | getLengthContext(int(recent>>8&0xFF))<<4 | getLengthContext(int(recent>>16&0xFF))<<8
		}
	}
	return byte(f.symbols.Code(coder, uint32(value), 8, group, contexts[:f.literalContexts], hints[:f.hintCount]))
}
