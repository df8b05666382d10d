package manifest

import (
	"math/bits"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// A diff has one arithmetic-coded stream of mtimes. For each entry, it states whether the mtime equals each of
// a few candidates in turn. If none does, a difference from an origin follows. All of it is part of the wire format.

// modTimeClassCount counts one class for each Type, one for inserted entries and one for changed content.
const modTimeClassCount = int(TypeFIFO) + 2

// The candidates for an mtime.
const (
	candidateReplaced  = iota // what last replaced the mtime of the reference, or else that mtime
	candidateUnchanged        // the mtime of the reference
	candidateRepeated         // the latest explicit mtime
	candidateShifted          // the mtime of the reference, shifted as the latest explicit mtime was
	candidateCount
)

// The origins of explicit mtimes. A stream uses one.
const (
	originClass     = iota // the latest explicit mtime of the class
	originPrevious         // the latest changed mtime of any class
	originFixed            // the first explicit mtime of the class
	originReference        // the mtime of the reference, shifted as that first mtime was
	originCount
)

const (
	// maxReplacementCount bounds the memory of a modTimeClass.
	maxReplacementCount = 1 << 14
	// minTrialCount is the number of explicit mtimes from which the encoder tries every origin.
	minTrialCount = 32
	// maxNearSeconds is the largest difference that is coded in a unit below a second.
	maxNearSeconds = 1 << 32
)

// modTimeUnits lists the precisions of an explicit mtime, in nanoseconds.
var modTimeUnits = [...]int64{1e9, 1e6, 1e3, 1}

// The unit indexes after those of modTimeUnits. Their differences are in seconds.
const (
	unitEqualNanoseconds = len(modTimeUnits) + iota // the nanoseconds are those of the origin
	unitRawNanoseconds                              // the nanoseconds follow
	unitCount
)

// modTimeSample is the input of the model for one entry.
type modTimeSample struct {
	class             int
	reference, actual timestamp
}

// selectModTimeClass separates the entries whose mtimes a build changes independently.
func selectModTimeClass(entryType Type, flags int) int {
	switch {
	case flags&flagInserted != 0:
		return 0
	case flags&contentMask != 0:
		return modTimeClassCount - 1
	}
	return int(entryType)
}

type modTimeClass struct {
	explicit, shift           timestamp
	firstExplicit, firstShift timestamp
	hasExplicit               bool
	replacements              map[timestamp]timestamp
	// outcome is the previous entry's candidate, or candidateCount.
	outcome int
	// decisions is indexed by outcome and by the set of candidates that have the value in question.
	decisions [candidateCount + 1][1 << candidateCount]bitCounter
}

// modTimeModel encodes or decodes a stream of mtimes.
type modTimeModel struct {
	coder         *arith.Coder
	origin        uint32
	classes       [modTimeClassCount]modTimeClass
	previous      timestamp
	explicitCount int
	units         bitTree
	differences   [unitCount]integerModel
}

// newModTimeModel codes the stream's header. A decoder ignores origin.
func newModTimeModel(coder *arith.Coder, origin uint32) *modTimeModel {
	return &modTimeModel{coder: coder, origin: coder.CodeBits(origin, bits.Len(originCount-1))}
}

// encodeModTimes returns the stream of samples with the origin that gives the fewest bytes.
func encodeModTimes(samples []modTimeSample) (shortest []byte) {
	for origin := range uint32(originCount) {
		model := newModTimeModel(arith.NewEncoder(), origin)
		for _, sample := range samples {
			model.codeModTime(sample)
		}
		if stream := model.coder.Finish(); shortest == nil || len(stream) < len(shortest) {
			shortest = stream
		}
		if model.explicitCount < minTrialCount {
			break
		}
	}
	return shortest
}

// codeModTime returns the mtime of an entry. A decoder ignores sample.actual.
func (m *modTimeModel) codeModTime(sample modTimeSample) timestamp {
	class := &m.classes[sample.class]
	replacement, found := class.replacements[sample.reference]
	if !found {
		replacement = sample.reference
	}
	candidates := [candidateCount]timestamp{
		candidateReplaced: replacement, candidateUnchanged: sample.reference,
		candidateRepeated: class.explicit, candidateShifted: sample.reference.addOffset(class.shift),
	}
	if class.outcome = m.codeCandidate(class, &candidates, sample.actual); class.outcome < candidateCount {
		sample.actual = candidates[class.outcome]
	} else {
		sample.actual = m.codeExplicit(class, sample)
	}
	if sample.actual != replacement {
		if class.replacements == nil || len(class.replacements) == maxReplacementCount {
			class.replacements = map[timestamp]timestamp{}
		}
		class.replacements[sample.reference] = sample.actual
	}
	if sample.actual != sample.reference {
		m.previous = sample.actual
	}
	return sample.actual
}

// codeCandidate codes the index of the first candidate that equals actual, or candidateCount.
func (m *modTimeModel) codeCandidate(class *modTimeClass, candidates *[candidateCount]timestamp, actual timestamp) int {
	for index, candidate := range candidates {
		var equalSet uint
		for otherIndex, other := range candidates {
			if other == candidate {
				equalSet |= 1 << otherIndex
			}
		}
		if bits.TrailingZeros(equalSet) == index && class.decisions[class.outcome][equalSet].codeFlag(m.coder, actual == candidate) {
			return index
		}
	}
	return candidateCount
}

func (m *modTimeModel) codeExplicit(class *modTimeClass, sample modTimeSample) timestamp {
	origin := m.previous
	if class.hasExplicit {
		origin = [originCount]timestamp{
			originClass: class.explicit, originPrevious: m.previous,
			originFixed: class.firstExplicit, originReference: sample.reference.addOffset(class.firstShift),
		}[m.origin]
	}
	class.explicit = m.codeDifference(origin, sample.actual)
	class.shift = class.explicit.computeDifference(sample.reference)
	if !class.hasExplicit {
		class.firstExplicit, class.firstShift, class.hasExplicit = class.explicit, class.shift, true
	}
	m.explicitCount++
	return class.explicit
}

// codeDifference codes actual relative to origin, in the coarsest unit of which actual is a multiple.
func (m *modTimeModel) codeDifference(origin, actual timestamp) timestamp {
	seconds := actual.seconds - origin.seconds
	unitIndex := slices.IndexFunc(modTimeUnits[:], func(unit int64) bool { return actual.nanoseconds%unit == 0 })
	if unitIndex > 0 && actual.nanoseconds == origin.nanoseconds {
		unitIndex = unitEqualNanoseconds
	} else if unitIndex > 0 && max(seconds, -seconds) > maxNearSeconds {
		unitIndex = unitRawNanoseconds
	}
	unitIndex = min(int(m.units.codeBits(m.coder, uint64(unitIndex), bits.Len(uint(unitCount-1)), 0)), unitCount-1)
	model := &m.differences[unitIndex]
	switch unitIndex {
	case unitEqualNanoseconds:
		return origin.addOffset(timestamp{seconds: model.codeSigned(m.coder, seconds)})
	case unitRawNanoseconds:
		whole := timestamp{seconds: origin.seconds + model.codeSigned(m.coder, seconds)}
		return whole.addOffset(timestamp{nanoseconds: int64(m.coder.CodeBits(uint32(actual.nanoseconds), bits.Len64(uint64(nanosecondsPerSecond))))})
	}
	unit := modTimeUnits[unitIndex]
	unitsPerSecond, originUnits := nanosecondsPerSecond/unit, origin.nanoseconds/unit
	units := originUnits + model.codeSigned(m.coder, seconds*unitsPerSecond+actual.nanoseconds/unit-originUnits)
	return timestamp{seconds: origin.seconds + units/unitsPerSecond - 1}.addOffset(timestamp{nanoseconds: nanosecondsPerSecond + units%unitsPerSecond*unit})
}
