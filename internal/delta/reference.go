package delta

import (
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

// A field within maxReferenceError of its estimate is coded as the difference.
const maxReferenceError = 256

type referenceState struct {
	// votes holds, by kind, the masks of the predictors that were correct, the latest in the lowest byte.
	votes [executable.KindAbsolute + 1]uint32
	// lastTargets holds, by kind, the latest target address.
	lastTargets [executable.KindAbsolute + 1]uint32
	// jumpTargets holds the latest distinct targets of jumps.
	jumpTargets [4]uint32
	// referenceMisses has one bit for each recent reference, set if the first candidate was wrong.
	referenceMisses uint32
	lastError       uint32
}

// getTargetKey returns the shift key of the base addresses that equal address outside the low bitCount bits.
func (f *fileCoder) getTargetKey(address, bitCount uint32) uint32 {
	return arith.Hash(f.getBaseNumber()<<5|bitCount, address>>bitCount)
}

// predictTarget returns the most likely target address for a base address.
func (f *fileCoder) predictTarget(address uint32) uint32 {
	if shift, found := f.findShift(f.getTargetKey(address, 0)); found {
		return address + shift
	}
	address, _ = f.translateAddress(address)
	return address
}

// codeMatchedReference codes the new field of aligned, a base instruction that moved to address.
func (f *fileCoder) codeMatchedReference(field uint32, aligned *executable.Instruction, address uint32) uint32 {
	// Predictors: the shift learned for this target, the offset map, shifts learned nearby, and no change.
	const mapPredictor, unchangedPredictor = 1, 4
	var proposals candidates
	var targets [unchangedPredictor + 1]uint32
	keys := [...]uint32{0: f.getTargetKey(aligned.Target, 0), 2: f.getTargetKey(aligned.Target, 6), 3: f.getTargetKey(aligned.Target, 11)}
	mapped, confidence := f.translateAddress(aligned.Target)
	for predictor, key := range keys {
		shift, found := mapped-aligned.Target, true
		if predictor != mapPredictor {
			shift, found = f.findShift(key)
		}
		if found {
			targets[predictor] = aligned.Target + shift
			proposals.proposeValue(predictor, aligned.EncodeTarget(targets[predictor], address), true)
		}
	}
	targets[unchangedPredictor] = mapped
	proposals.proposeValue(unchangedPredictor, aligned.Field(), true)
	if aligned.Kind == executable.KindPage { // The offset in the page is not known yet.
		keys[2], keys[3] = keys[0], keys[0]
	}
	first := bits.TrailingZeros32(proposals.mask)
	predictor := f.selectReference(field, &proposals, aligned, confidence)
	f.referenceMisses = f.referenceMisses<<1 | arith.ToBit(predictor != first)
	if predictor != first && (first == 0 || confidence >= minRunConfidence || f.isMissExpected()) {
		f.recordMiss()
	}
	if predictor >= 0 {
		field = proposals.values[predictor]
	} else {
		predictor, field = first, f.codeMissedReference(field, proposals.values[first], aligned, address, confidence)
	}
	votes, target := proposals.findVotes(field), aligned.DecodeTarget(field, address, targets[predictor])
	if votes|1<<unchangedPredictor != proposals.mask {
		for _, predictor := range [...]int{0, 2, 3} {
			f.recordShift(keys[predictor], target-aligned.Target)
		}
	}
	f.recordReference(aligned.Kind, votes, target)
	return field
}

func (f *fileCoder) recordReference(kind executable.Kind, votes, target uint32) {
	f.votes[kind], f.lastTargets[kind] = f.votes[kind]<<8|votes&0xFF, target
	if recent := &f.jumpTargets; kind <= executable.KindJump && target != recent[0] {
		if target != recent[1] {
			recent[3], recent[2] = recent[2], recent[1]
		}
		recent[1], recent[0] = recent[0], target
	}
}

// selectReference codes which predictor, if any, is the first to propose field. It returns -1 for none.
func (f *fileCoder) selectReference(field uint32, proposals *candidates, aligned *executable.Instruction, confidence uint32) int {
	kind := uint32(aligned.Kind)
	for remaining := proposals.mask; remaining != 0; {
		predictor := bits.TrailingZeros32(remaining)
		value := proposals.values[predictor]
		votes := proposals.findVotes(value)
		state := votes | remaining<<5 | proposals.mask<<10 | confidence<<15
		isWrong := value != field
		activity := min(getLengthContext(f.unchangedCount)/3, 3) | min(uint32(bits.OnesCount32(f.referenceMisses)), 3)<<2
		activity |= arith.ToBit(f.isMissExpected()) << 4
		if counter := f.findRareFlag(flagReference, state|kind<<17|activity<<21); counter.IsRare(rarePeriod) {
			isWrong = counter.Code(f.coder, isWrong)
		} else {
			change := aligned.SignExtend(value - aligned.Field())
			isWrong = f.flags.Code(f.coder, isWrong, flagReference, votes|arith.ToBit(remaining == proposals.mask)<<5,
				state|kind<<17|activity<<21,
				arith.Hash(votes|remaining<<5|kind<<10, f.votes[kind]&0xFFFF),
				state|f.referenceMisses&0x3F<<17,
				arith.Hash(votes|f.fileNumber<<5, aligned.Target),
				arith.Hash(votes|remaining<<5|f.fileNumber<<10, aligned.Target>>10),
				votes|confidence<<5|kind<<7|getLengthContext(int(uint32(max(change, -change))))<<11|remaining<<17)
			counter.Update(isWrong)
		}
		if !isWrong {
			return predictor
		}
		remaining &^= votes
	}
	return -1
}

func (f *fileCoder) codeMissedReference(field, estimate uint32, aligned *executable.Instruction, address, confidence uint32) uint32 {
	kind := uint32(aligned.Kind)
	if distance := aligned.SignExtend(aligned.Field()); aligned.Kind == executable.KindShortJump || (confidence < 2 && max(distance, -distance) < 1024 && aligned.Kind <= executable.KindJump) {
		estimate = aligned.Field()
	}
	difference := aligned.SignExtend(field - estimate)
	isNear := max(difference, -difference) < maxReferenceError
	if aligned.FieldWidth > 12 && !f.codeControlFlag(isNear, fieldNearReference, kind<<2|confidence) {
		return f.codeTarget(field, aligned, address)
	}
	f.lastError = uint32(f.symbols.CodeSigned(f.coder, difference, groupReferenceError, kind, arith.Hash(kind, f.lastError), arith.Hash(kind, aligned.DecodeTarget(estimate, address, 0)&15)))
	return (estimate + f.lastError) & aligned.FieldMask()
}

// codeUnmatchedReference codes the field of actual, whose other bits are known.
func (m *instructionModel) codeUnmatchedReference(field uint32, actual *executable.Instruction, address uint32) uint32 {
	var proposals candidates
	isJump, hash := actual.Kind <= executable.KindJump, actual.Hash()
	for index := range m.expected {
		if expected := &m.expected[index]; expected.Kind == actual.Kind && expected.FieldWidth == actual.FieldWidth {
			isReachable := !isJump || actual.DecodeTarget(expected.Field(), address, 0) == expected.Target
			proposals.proposeValue(index, expected.Field(), isReachable)
			proposals.proposeValue(arith.HintCount+index, expected.originalField, isJump)
		}
	}
	for index, target := range m.jumpTargets {
		value := actual.EncodeTarget(target, address)
		proposals.proposeValue(2*arith.HintCount+index, value, isJump && actual.DecodeTarget(value, address, 0) == target)
	}
	kind, votes := uint32(actual.Kind), uint32(0)
	for remaining := proposals.mask; remaining != 0; remaining, votes = remaining&^votes, 0 {
		predictor := bits.TrailingZeros32(remaining)
		value, expected := proposals.values[predictor], &m.expected[predictor%arith.HintCount]
		votes = proposals.findVotes(value)
		state, target, distance := votes|kind<<10, actual.DecodeTarget(value, address, 0), actual.SignExtend(value)
		if m.flags.Code(m.coder, value == field, flagLiteralReference, uint32(predictor)<<1|arith.ToBit(isJump),
			state|remaining<<14,
			state|uint32(expected.hintContext)<<14|arith.ToBit(expected.hash == hash)<<20|arith.ToBit(m.isMatched)<<21,
			state|m.votes[kind]<<16,
			arith.Hash(hash+uint32(predictor), m.hashes[0]),
			arith.Hash(m.fileNumber, target),
			arith.Hash(m.hashes[0], target),
			uint32(predictor)|kind<<4|getLengthContext(int(uint32(max(distance, -distance))))<<8|uint32(distance)>>31<<16|arith.ToBit(m.isMatched)<<17) {
			field = value
			break
		}
	}
	if votes == 0 {
		field = m.codeTarget(field, actual, address)
	}
	m.recordReference(actual.Kind, votes, actual.DecodeTarget(field, address, 0))
	return field
}

// codeTarget codes a field without a prediction: jumps by distance, and others by their target, which recurs.
func (f *fileCoder) codeTarget(field uint32, instruction *executable.Instruction, address uint32) uint32 {
	kind := uint32(instruction.Kind)
	if instruction.Kind <= executable.KindJump {
		distance := instruction.SignExtend(field)
		if instruction.Kind == executable.KindShortJump || (f.isARM64() && f.codeControlFlag(max(distance, -distance) < 48, fieldNearReference, kind<<8)) {
			return uint32(f.symbols.CodeSigned(f.coder, distance, groupDistance, kind, uint32(instruction.Opcode), arith.Hash(uint32(instruction.Opcode), f.hashes[0]))) & instruction.FieldMask()
		}
	}
	// origin makes the value independent of the instruction's address.
	origin := instruction.EncodeTarget(0, address)
	value, result := (field-origin)&instruction.FieldMask(), uint32(0)
	estimates := [...]uint32{f.lastTargets[kind] >> instruction.Scale, address >> instruction.Scale}
	group := groupTarget
	if instruction.Kind <= executable.KindJump {
		kind, group = 0, groupJumpTarget
	}
	for remaining := int(instruction.FieldWidth); remaining > 0; {
		width := (remaining-1)%8 + 1
		var hints [len(estimates)]arith.Hint
		for index, estimate := range estimates {
			if estimate>>remaining == result {
				hints[index] = arith.Hint{Symbol: uint8(estimate>>(remaining-width)) & (1<<width - 1), Context: uint8(kind<<2) + uint8(remaining+7)/8}
			}
		}
		remaining -= width
		prefix := arith.Hash(result, f.fileNumber<<10|kind<<6|uint32(remaining))
		contexts := [...]uint32{prefix, prefix + f.hashes[0], prefix + hashWord(uint64(estimates[0])), prefix + instruction.Hash(), arith.Hash(prefix, address>>11), uint32(remaining)<<4 | kind}
		result = result<<width | f.symbols.Code(f.coder, value>>remaining, width, group, contexts[:min(len(contexts), f.instructionContexts)], hints[:])
	}
	return (result + origin) & instruction.FieldMask()
}
