package delta

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

// Predictors of the difference between the new and the old value of a 32-bit field, in the order of trial.
const (
	differenceZero     = iota
	differenceExact    // learned for this value
	differenceOrigin   // the value is an offset from the origin of its class
	differenceAddress  // the value is an address
	differenceRelative // the value is an offset from the origin that its label implies, or from the field
	differenceNear     // learned for values with the same high 26 bits
	differenceFar      // learned for values with the same high 20 bits
	differenceClass    // the latest in the class
	differenceLatest   // the latest in any class
	differenceSecond   // the one before that
	differenceRepeat   // the new value equals the previous one of the class
	differenceStep     // the new values of the class grow by a constant step
)

const (
	statelessPredictors = 1<<differenceZero | 1<<differenceOrigin | 1<<differenceAddress | 1<<differenceRelative
	maxHitCount         = 1 << 12
)

// fieldClass holds what is learned about the fields of one column, or of one shape.
type fieldClass struct {
	// origin is the base offset from which the values probably count.
	origin     uint32
	difference uint32
	// value is the latest new value, and step its distance from the one before.
	value, step uint32
	// votes holds the masks of the predictors that were correct, the latest in the low 16 bits.
	votes uint32
	// originScore rises when origin explains a change. missCount counts the changes since it last did.
	originScore, missCount uint16
	fileNumber             uint32
	// reliable is the mask of the stateless predictors that were correct for the last hitCount fields.
	hitCount uint16
	reliable uint8
}

type fieldState struct {
	// fieldDifferences are the latest distinct nonzero differences.
	fieldDifferences         [2]uint32
	fieldVotes, lastClassKey uint32
	// estimates holds the latest choices of codeMissedDifference, 2 bits each, and lastFieldError its latest error.
	estimates, lastFieldError uint32
	// objectOffset is the base offset to which the latest labeled address refers.
	objectOffset uint32
	// unitStart and unitEnd cache the result of findUnit.
	unitStart, unitEnd uint32
}

// field is a 32-bit value of the base.
type field struct {
	offset, value uint32
	label         executable.Label
	classKey      uint32
	class         *fieldClass
}

// fieldModel is a field with the proposals of all predictors.
type fieldModel struct {
	field
	// keys are those of the learned shifts: exact, near and far.
	keys       [3]uint32
	confidence uint32
	proposals  candidates
}

// classifyWord returns one of 8 ranges of magnitude.
func classifyWord(value uint32) uint32 {
	if value>>26 == 0x3F {
		return 7
	}
	return uint32("\x00\x01\x01\x01\x01\x01\x01\x01\x01\x02\x02\x02\x02\x03\x03\x03\x03\x04\x04\x04\x04\x04\x04\x05\x05\x05\x05\x05\x06\x06\x06\x06\x06"[bits.Len32(value)])
}

// predictField loads old. It returns the difference from the most reliable predictor of its class, and the gate
// that counts that predictor's errors. isPartial means that the field extends beyond the match.
func (f *fileCoder) predictField(old *field, baseOffset int, label executable.Label, isPartial bool) (uint32, *arith.Gate) {
	words := binary.LittleEndian.Uint64(f.base[baseOffset:])
	value, column := uint32(words), uint32(label)
	if label == executable.LabelWord {
		preceding := loadWord(f.base, baseOffset-8)
		column |= classifyWord(value)<<8 | classifyWord(uint32(words>>32))<<11 |
			classifyWord(uint32(preceding>>32))<<14 | classifyWord(uint32(preceding))<<17 | uint32(baseOffset&4)<<18
	} else if value+1 <= 1 {
		column |= 1 << 8
	}
	classKey := arith.Hash(f.region.Type, column)
	class := &f.classes[classKey>>20]
	if class.fileNumber != f.fileNumber {
		*class = fieldClass{fileNumber: f.fileNumber, votes: class.votes, reliable: class.reliable}
	}
	old.offset, old.value, old.label, old.classKey, old.class = uint32(baseOffset), value, label, classKey, class
	var difference, confidence uint32
	predictor := bits.TrailingZeros8(class.reliable)
	if predictor != differenceZero {
		difference, confidence, _ = f.predictDifference(old, predictor)
	}
	return difference, f.findGate(flagFieldCandidate, classKey+arith.ToBit(isPartial)+confidence<<1+uint32(predictor)<<3+quantize(int(class.hitCount))/2<<7)
}

func (f *fileCoder) codeField(baseOffset int, label executable.Label) {
	var old field
	// While one predictor is nearly always correct, the others are not evaluated.
	expected, gate := f.predictField(&old, baseOffset, label, f.offset+4 > f.current.TargetEnd())
	difference, isReliable := uint32(loadWord(f.target, f.offset))-old.value, gate.IsRare(gatePeriod)
	switch {
	case !isReliable || f.isMissExpected():
		difference = f.codeFieldDifference(difference, &fieldModel{field: old}, nil)
		gate.Update(difference != expected)
	case gate.Code(f.coder, difference != expected):
		difference = f.codeFieldDifference(difference, &fieldModel{field: old}, &expected)
	default:
		difference = expected
		f.recordHit(old.class, difference)
	}
	if difference != expected && (isReliable || f.isMissExpected()) {
		f.recordMiss()
	}
	f.recordField(&old, difference)
	f.recordChanges(uint64(arith.ToBit(difference != 0))<<3, 4)
	var content [4]byte
	binary.LittleEndian.PutUint32(content[:], old.value+difference)
	f.emitBytes(content[:])
}

// recordHit records that the difference of predictField was correct.
func (f *fileCoder) recordHit(class *fieldClass, difference uint32) {
	class.hitCount = min(class.hitCount+1, maxHitCount)
	f.recordDifference(class, difference)
}

func (f *fileCoder) recordField(old *field, difference uint32) {
	value := old.value + difference
	f.lastClassKey, old.class.value, old.class.step = old.classKey, value, value-old.class.value
	switch old.label {
	case executable.LabelAddress:
		f.objectOffset, _ = f.baseLayout.FindOffset(old.value)
	case executable.LabelRelative:
		f.objectOffset = old.offset + old.value
	}
}

// codeFieldDifference codes the change of old. excluded, unless nil, is a difference known to be wrong.
func (f *fileCoder) codeFieldDifference(difference uint32, old *fieldModel, excluded *uint32) uint32 {
	f.proposeDifferences(old)
	proposals := &old.proposals
	remaining := proposals.mask
	if excluded != nil {
		remaining &^= proposals.findVotes(*excluded)
	}
	for remaining != 0 {
		value := proposals.values[bits.TrailingZeros32(remaining)]
		votes := proposals.findVotes(value)
		if !f.codeFieldFlag(value != difference, old, value, votes, remaining) {
			f.learnDifference(old, value, votes)
			return value
		}
		remaining &^= votes
	}
	return f.codeMissedDifference(difference, old)
}

// codeMissedDifference codes difference relative to the nearest of three estimates.
func (f *fileCoder) codeMissedDifference(difference uint32, old *fieldModel) uint32 {
	predictors, proposals := [...]int{differenceZero, differenceClass, differenceRepeat}, &old.proposals
	if proposals.mask>>differenceFar&1 != 0 {
		predictors[1] = differenceFar
	}
	measureError := func(predictor int) uint32 {
		distance := int32(difference - proposals.values[predictor])
		return quantize(int(uint32(max(distance, -distance))))
	}
	best := slices.MinFunc(predictors[:], func(left, right int) int { return cmp.Compare(measureError(left), measureError(right)) })
	index := uint32(0)
	for index < 2 && f.flags.Code(f.coder, predictors[index] != best, flagEstimate, index, index, old.classKey+index, f.estimates&15<<2|index, arith.Hash(old.classKey+index, f.fieldVotes&0xFFF)) {
		index++
	}
	estimate, context := proposals.values[predictors[index]], old.classKey+index
	difference = estimate + uint32(f.symbols.CodeSigned(f.coder, int32(difference-estimate), groupFieldError,
		context, f.region.Type+index, arith.Hash(context, old.value+estimate), arith.Hash(context, f.lastFieldError)))
	f.estimates, f.lastFieldError = f.estimates<<2|index, difference-estimate
	f.learnDifference(old, difference, 0)
	return difference
}

// predictOffsetChange returns the change of a value that counts from origin, a base offset.
func (f *fileCoder) predictOffsetChange(origin, value uint32) (difference, confidence uint32, isValid bool) {
	if int(origin+value) > len(f.base) {
		return 0, 0, false
	}
	originShift, _ := f.offsets.findShift(origin)
	shift, confidence := f.offsets.findShift(origin + value)
	return shift - originShift, confidence, true
}

// predictDifference evaluates one of statelessPredictors. Any other predictor yields 0.
func (f *fileCoder) predictDifference(old *field, predictor int) (difference, confidence uint32, isValid bool) {
	switch {
	case predictor == differenceOrigin && old.class.origin != 0:
		return f.predictOffsetChange(old.class.origin, old.value)
	case predictor == differenceAddress:
		address, confidence := f.translateAddress(old.value)
		return address - old.value, confidence, confidence != 0 || address != old.value
	case predictor != differenceRelative:
		return 0, 0, false
	case old.label == executable.LabelSize:
		return f.predictOffsetChange(f.objectOffset, old.value-1)
	case old.label == executable.LabelUnitOffset:
		return f.predictOffsetChange(f.findUnit(old.offset), old.value)
	default:
		return f.predictOffsetChange(old.offset, old.value)
	}
}

// findUnit returns the start of the DWARF unit that contains a base offset.
func (f *fileCoder) findUnit(offset uint32) uint32 {
	if units := f.structure.Units; offset <= f.unitStart || offset > f.unitEnd {
		index, _ := slices.BinarySearch(units, offset)
		if f.unitStart, f.unitEnd = units[max(index-1, 0)], MaxSize; index < len(units) {
			f.unitEnd = units[index]
		}
	}
	return f.unitStart
}

func (f *fileCoder) proposeDifferences(old *fieldModel) {
	proposals := &old.proposals
	proposals.propose(differenceZero, 0, true)
	scope := f.fileNumber<<10 + f.region.Type + uint32(old.label)<<2
	old.keys = [...]uint32{arith.Hash(scope, old.value), arith.Hash(scope+1, old.value>>6), arith.Hash(scope+2, old.value>>12)}
	for index, predictor := range [...]int{differenceExact, differenceNear, differenceFar} {
		shift, found := f.findShift(old.keys[index])
		proposals.propose(predictor, shift, found)
	}
	for _, predictor := range [...]int{differenceOrigin, differenceAddress, differenceRelative} {
		difference, confidence, isValid := f.predictDifference(&old.field, predictor)
		proposals.propose(predictor, difference, isValid)
		old.confidence = old.confidence<<1 | confidence>>1
	}
	proposals.propose(differenceClass, old.class.difference, true)
	proposals.propose(differenceLatest, f.fieldDifferences[0], true)
	proposals.propose(differenceSecond, f.fieldDifferences[1], true)
	proposals.propose(differenceRepeat, old.class.value-old.value, true)
	proposals.propose(differenceStep, old.class.value+old.class.step-old.value, true)
}

// codeFieldFlag codes whether the proposed difference is wrong. remaining has the predictors not yet refuted.
func (f *fileCoder) codeFieldFlag(isWrong bool, old *fieldModel, difference, votes, remaining uint32) bool {
	isFirst := arith.ToBit(remaining == old.proposals.mask)
	isExpected := isFirst & arith.ToBit(f.isMissExpected())
	state := votes | isFirst<<12 | isExpected<<31
	classState := arith.Hash(old.classKey, state)
	gate := f.findGate(flagFieldChanged, classState+remaining&^votes&(1<<differenceExact|1<<differenceOrigin)+old.confidence<<3+arith.ToBit(old.class.votes&votes == 0))
	if gate.IsRare(gatePeriod) {
		return gate.Code(f.coder, isWrong)
	}
	isWrong = f.codeMatchedFlag(isWrong, flagFieldChanged+int(isExpected), votes&31|isFirst<<5,
		state|remaining<<13|old.confidence<<25,
		classState+old.confidence,
		arith.Hash(state, f.fieldVotes&0xFFFFFF),
		arith.Hash(old.keys[2], difference),
		arith.Hash(old.value, votes&3),
		hashWord(f.byteChanges<<16>>8|uint64(votes&1|isFirst<<1|min(quantize(max(f.current.TargetEnd()-f.offset, 0)), 4)<<2)),
		arith.Hash(classState, old.class.votes&0xFFFF),
		arith.Hash(votes&old.class.votes|votes<<16&old.class.votes, isFirst|votes&1<<1),
		arith.Hash(old.classKey, difference),
		arith.Hash(uint32(loadWord(f.base, int(old.offset)-4)), votes&31))
	gate.Update(isWrong)
	return isWrong
}

func (f *fileCoder) recordDifference(class *fieldClass, difference uint32) {
	if difference != 0 {
		if class.difference = difference; difference != f.fieldDifferences[0] {
			f.fieldDifferences = [2]uint32{difference, f.fieldDifferences[0]}
		}
	}
}

func (f *fileCoder) learnDifference(old *fieldModel, difference, votes uint32) {
	class := old.class
	class.votes, f.fieldVotes = class.votes<<16|votes, f.fieldVotes<<12|votes
	for index, predictor := range [...]int{differenceExact, differenceNear, differenceFar} {
		if difference != 0 || old.proposals.mask>>predictor&1 != 0 {
			f.recordShift(old.keys[index], difference)
		}
	}
	class.hitCount = min(class.hitCount+1, maxHitCount)
	if class.reliable &= uint8(votes); class.reliable == 0 {
		class.reliable, class.hitCount = uint8(votes&statelessPredictors), 0
	}
	if f.recordDifference(class, difference); difference == 0 {
		return
	}
	const maxOriginScore, eagerSearchCount = 4, 16
	switch {
	case votes>>differenceOrigin&1 != 0:
		class.originScore, class.missCount = min(class.originScore+1, maxOriginScore), 0
	case votes&(1<<differenceAddress|1<<differenceRelative) != 0 && old.label == executable.LabelWord:
	case class.originScore > 0:
		class.originScore--
	default:
		if class.missCount++; class.missCount < eagerSearchCount || class.missCount%eagerSearchCount == 0 {
			f.searchOrigin(old, difference)
		}
	}
}

// searchOrigin moves the class of old to the next origin, in cyclic order, that explains difference.
func (f *fileCoder) searchOrigin(old *fieldModel, difference uint32) {
	origins := f.structure.Origins
	first := slices.Index(origins, old.class.origin) + 1
	for index := range origins {
		origin := origins[(first+index)%len(origins)]
		if predicted, _, isValid := f.predictOffsetChange(origin, old.value); isValid && predicted == difference {
			old.class.origin = origin
			return
		}
	}
}
