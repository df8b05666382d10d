package delta

import (
	"encoding/binary"

	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

// A run is a range of a match whose fields and references all have a reliable prediction. One flag confirms
// the whole run, so the cost of modelling follows the number of changes instead of the size of the file.
const (
	maxRunLength = 4 << 10
	// The first wrong byte of a run is located to within missRange bytes.
	missRange = 16
	// A run starts at least minMissDistance bytes after the latest miss.
	minMissDistance = 1024
	// runMargin bytes at the end of a match belong to no run, because changes are frequent there.
	runMargin = 32
	// A run includes the references whose targets the offset map translates with minRunConfidence.
	minRunConfidence = 2
)

type runState struct {
	// lastMiss is the target offset of the latest change that a run did not predict, or would not have predicted.
	lastMiss int
	// A miss is known to precede the target offset missEnd.
	missEnd int
	// patches holds the words by which the current run differs from the base.
	patches    []patch
	prediction [maxRunLength]byte
}

type patch struct{ baseOffset, value uint32 }

// isMissExpected is true between a run that failed and the change that made it fail.
func (f *fileCoder) isMissExpected() bool { return f.offset < f.missEnd }

func (f *fileCoder) recordMiss() { f.lastMiss, f.missEnd = f.offset, 0 }

// canStartRun is the inlined precondition of codeRun.
func (f *fileCoder) canStartRun() bool {
	return f.offset >= max(f.lastMiss+minMissDistance, f.missEnd)
}

// codeRun codes a run that ends by end, and reports whether it advanced. predictRun appends to f.patches for the
// base offsets from start up to at most limit, and returns the offset at which it stopped.
func (f *fileCoder) codeRun(end int, context uint32, predictRun func(f *fileCoder, start, limit int) int) bool {
	missDistance, start, objectOffset := f.offset-f.lastMiss, f.getBaseOffset(), f.objectOffset
	maxLength := min(min(end, f.current.TargetEnd()-runMargin)-f.offset, missDistance, maxRunLength)
	if maxLength < missRange {
		return false
	}
	run := f.buildRun(start, predictRun(f, start, start+maxLength))
	if len(run) == 0 {
		return false
	}
	equalLength := 0
	if !f.coder.Decoding() {
		equalLength = match.CountEqual(run, f.target[f.offset:])
	}
	if f.findRareFlag(flagRun, context+getLengthContext(len(run))+getLengthContext(missDistance)/2<<4).Code(f.coder, equalLength < len(run)) {
		length := missRange * f.coder.CodeIndex(equalLength/missRange, (len(run)+missRange-1)/missRange)
		f.missEnd, f.objectOffset = f.offset+min(length+missRange, len(run)), objectOffset
		run = f.buildRun(start, predictRun(f, start, start+length))
	}
	f.recordChanges(0, len(run))
	f.emitBytes(run)
	return len(run) > 0
}

// buildRun returns a range of the base with f.patches applied, and clears them.
func (f *fileCoder) buildRun(start, end int) []byte {
	run := f.prediction[:copy(f.prediction[:], f.base[start:end])]
	for _, current := range f.patches {
		binary.LittleEndian.PutUint32(run[int(current.baseOffset)-start:], current.value)
	}
	f.patches = f.patches[:0]
	return run
}

// predictFields is the predictRun of data. It stops before a field whose class has no reliable predictor.
func (f *fileCoder) predictFields(start, limit int) int {
	var old field
	for {
		offset, label := f.findField(start, limit)
		if label == executable.LabelNone {
			return limit
		}
		if start = offset + 4; start > limit {
			return offset
		}
		difference, counter := f.predictField(&old, offset, label, false)
		if !counter.IsRare(rarePeriod) {
			return offset
		}
		counter.Update(false)
		f.recordHit(old.class, difference)
		if f.recordField(&old, difference); difference != 0 {
			f.patches = append(f.patches, patch{old.offset, old.value + difference})
		}
	}
}

// predictReferences is the predictRun of code. It stops before a reference whose new target is uncertain.
func (f *fileCoder) predictReferences(start, limit int) int {
	var instruction executable.Instruction
	baseBias := f.baseLayout.FindAddress(uint32(start)) - uint32(start)
	targetBias := f.targetLayout.FindAddress(uint32(f.offset)) - uint32(start)
	matchAddress := uint32(f.current.BaseStart) + baseBias
	for offset := start; ; offset += int(instruction.Length) {
		offset = f.baseLayout.SkipPlainInstructions(f.base, offset, limit)
		if f.baseLayout.Decode(&instruction, f.base, offset, uint32(offset)+baseBias); offset+int(instruction.Length) > limit {
			return offset
		}
		if instruction.Kind == executable.KindNone || (instruction.Kind <= executable.KindData && instruction.Target-matchAddress < uint32(f.current.Length)) {
			continue
		}
		shift, isLearned := f.findShift(f.getTargetKey(instruction.Target, 0))
		target, confidence := instruction.Target+shift, uint32(minRunConfidence)
		if !isLearned {
			target, confidence = f.translateAddress(instruction.Target)
		}
		if confidence < minRunConfidence || instruction.Kind == executable.KindShortJump {
			return offset
		}
		instruction.SetField(instruction.EncodeTarget(target, uint32(offset)+targetBias))
		f.patches = append(f.patches, patch{uint32(offset) + uint32(instruction.FieldOffset), binary.LittleEndian.Uint32(instruction.Bytes[instruction.FieldOffset:])})
	}
}
