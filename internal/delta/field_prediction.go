package delta

import (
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
		if f.unitStart, f.unitEnd = units[max(index-1, 0)], MaxExecutableSize; index < len(units) {
			f.unitEnd = units[index]
		}
	}
	return f.unitStart
}

func (f *fileCoder) proposeDifferences(old *fieldModel) {
	proposals := &old.proposals
	proposals.proposeValue(differenceZero, 0, true)
	scope := f.getBaseNumber()<<10 + f.region.Type + uint32(old.label)<<2
	old.keys = [...]uint32{arith.Hash(scope, old.value), arith.Hash(scope+1, old.value>>6), arith.Hash(scope+2, old.value>>12)}
	for index, predictor := range [...]int{differenceExact, differenceNear, differenceFar} {
		shift, found := f.findShift(old.keys[index])
		proposals.proposeValue(predictor, shift, found)
	}
	for _, predictor := range [...]int{differenceOrigin, differenceAddress, differenceRelative} {
		difference, confidence, isValid := f.predictDifference(&old.field, predictor)
		proposals.proposeValue(predictor, difference, isValid)
		old.confidence = old.confidence<<1 | confidence>>1
	}
	proposals.proposeValue(differenceClass, old.class.difference, true)
	proposals.proposeValue(differenceLatest, f.fieldDifferences[0], true)
	proposals.proposeValue(differenceSecond, f.fieldDifferences[1], true)
	proposals.proposeValue(differenceRepeat, old.class.value-old.value, true)
	proposals.proposeValue(differenceStep, old.class.value+old.class.step-old.value, true)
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
