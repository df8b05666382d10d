package delta

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

const (
	statelessPredictors = 1<<differenceZero | 1<<differenceOrigin | 1<<differenceAddress | 1<<differenceRelative
	maxHitCount         = 1 << 12
)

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

// predictField loads old. It returns the difference from the most reliable predictor of its class, and the counter
// that counts that predictor's errors. isPartial means that the field extends beyond the match.
func (f *fileCoder) predictField(old *field, baseOffset int, label executable.Label, isPartial bool) (uint32, *arith.RareFlag) {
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
	return difference, f.findRareFlag(flagFieldCandidate, classKey+arith.ToBit(isPartial)+confidence<<1+uint32(predictor)<<3+getLengthContext(int(class.hitCount))/2<<7)
}

func (f *fileCoder) codeField(baseOffset int, label executable.Label) {
	var old field
	// While one predictor is nearly always correct, the others are not evaluated.
	expected, counter := f.predictField(&old, baseOffset, label, f.offset+4 > f.current.TargetEnd())
	difference, isReliable := uint32(loadWord(f.target, f.offset))-old.value, counter.IsRare(rarePeriod)
	switch {
	case !isReliable || f.isMissExpected():
		difference = f.codeFieldDifference(difference, &fieldModel{field: old}, nil)
		counter.Update(difference != expected)
	case counter.Code(f.coder, difference != expected):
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
		return getLengthContext(int(uint32(max(distance, -distance))))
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

// codeFieldFlag codes whether the proposed difference is wrong. remaining has the predictors not yet refuted.
func (f *fileCoder) codeFieldFlag(isWrong bool, old *fieldModel, difference, votes, remaining uint32) bool {
	isFirst := arith.ToBit(remaining == old.proposals.mask)
	isExpected := isFirst & arith.ToBit(f.isMissExpected())
	state := votes | isFirst<<12 | isExpected<<31
	classState := arith.Hash(old.classKey, state)
	counter := f.findRareFlag(flagFieldChanged, classState+remaining&^votes&(1<<differenceExact|1<<differenceOrigin)+old.confidence<<3+arith.ToBit(old.class.votes&votes == 0))
	if counter.IsRare(rarePeriod) {
		return counter.Code(f.coder, isWrong)
	}
	isWrong = f.codeMatchedFlag(isWrong, flagFieldChanged+int(isExpected), votes&31|isFirst<<5,
		state|remaining<<13|old.confidence<<25,
		classState+old.confidence,
		arith.Hash(state, f.fieldVotes&0xFFFFFF),
		arith.Hash(old.keys[2], difference),
		arith.Hash(old.value, votes&3),
		hashWord(f.byteChanges<<16>>8|uint64(votes&1|isFirst<<1|min(getLengthContext(max(f.current.TargetEnd()-f.offset, 0)), 4)<<2)),
		arith.Hash(classState, old.class.votes&0xFFFF),
		arith.Hash(votes&old.class.votes|votes<<16&old.class.votes, isFirst|votes&1<<1),
		arith.Hash(old.classKey, difference),
		arith.Hash(uint32(loadWord(f.base, int(old.offset)-4)), votes&31))
	counter.Update(isWrong)
	return isWrong
}
