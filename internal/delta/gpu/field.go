package gpu

import "github.com/wisp-registry/wisp/internal/delta/arith"

// fieldOrder lists the bytes of an instruction in the order of coding: its shape, its operands, and its control.
var fieldOrder = [instructionSize]int{0, 1, 9, 11, 7, 6, 5, 4, 3, 8, 10, 2, 12, 14, 13, 15}

// reorderingFieldCount is the number of first fields whose mismatch makes a tracker look for a reordered instruction.
const reorderingFieldCount = 4

// fieldState describes the byte of an instruction that is being coded.
type fieldState struct {
	// known holds the bytes that were coded.
	known                    instruction
	previous, secondPrevious *instruction
	leader                   *tracker
	field, previousField     int
	opcode                   int
	guess                    byte
	knownHash                int
	// missPattern has one bit for each coded byte, which is set if its guess was wrong.
	missPattern int
}

// codeFields codes the instruction at index one byte at a time.
func (m *kernelModel) codeFields(leader *tracker, index int) {
	f := fieldState{leader: leader, previous: m.getEarlier(index, 1), secondPrevious: m.getEarlier(index, 2)}
	m.updateDataflow(index)

	for rank, field := range &fieldOrder {
		f.field, f.guess = field, f.leader.predicted[field]
		latest := m.latest[f.opcode][0][field]
		if f.leader.mismatchCount == opcodeMismatch && rank > 1 {
			f.guess = latest
		}
		hasDissent, isUnanimous := false, true
		for _, t := range m.trackers {
			if t.predicted[field] != f.guess {
				hasDissent, isUnanimous = hasDissent || t.mismatchCount <= f.leader.mismatchCount, false
			}
		}

		value := m.target[index][field]
		missRate := m.missRates.Find((f.opcode<<5|arith.ToInt(hasDissent)<<4|arith.ToInt(latest == f.guess)<<3|
			arith.ToInt(f.leader.fieldHistory[field] == 255)<<2|f.leader.mismatchCount)<<4 | field)
		if isRare := missRate.IsRare(); isRare && missRate.CodeHit(m.Coder, value == f.guess) {
			value = f.guess
		} else {
			value = m.codeField(value, &f, isRare)
		}
		missRate.Update(value == f.guess)

		f.known[field], f.previousField = value, field
		f.knownHash, f.missPattern = arith.Combine(f.knownHash, int(value)), f.missPattern*2+arith.ToInt(value != f.guess)
		if rank <= 1 {
			f.opcode = f.known.getOpcode()
		}
		if value != f.guess || !isUnanimous {
			m.countMismatches(&f, rank, index)
		}
	}
	m.target[index], m.lastMissPattern = f.known, f.missPattern
}

// countMismatches updates the trackers that mispredicted the latest byte, and then the leader.
func (m *kernelModel) countMismatches(f *fieldState, rank, index int) {
	value := f.known[f.field]
	for _, t := range m.trackers {
		if t.predicted[f.field] == value || t.mismatchCount == opcodeMismatch ||
			(rank < reorderingFieldCount && t.mismatchCount == 0 && t.findReordered(&f.known, rank+1, index)) {
			continue
		}
		if t.mismatchCount = min(t.mismatchCount+1, 2); rank == 0 || (rank == 1 && t.predicted.getOpcode() != f.opcode) {
			t.mismatchCount = opcodeMismatch
		}
	}

	for _, t := range m.trackers {
		if value != f.guess && t.score-t.mismatchCount*64 > f.leader.score-f.leader.mismatchCount*64 {
			f.leader = t
		}
	}
}

// codeField codes value by mixing. If isMiss, it is known to differ from the guess.
func (m *kernelModel) codeField(value byte, f *fieldState, isMiss bool) byte {
	isRegister := f.field > 1 && m.registers.isRegister(&f.known, f.field)
	fieldKey, opcodeKey := f.field*2+arith.ToInt(isRegister), f.opcode*16+f.field
	inputs := &m.inputs
	inputs.predictionCount = 0
	inputs.contexts[0] = f.knownHash + f.field
	inputs.contexts[1] = opcodeKey<<24 | int(f.leader.getCandidate()[f.field])<<16 | int(f.guess)<<8 | int(f.known[f.previousField])
	inputs.contexts[2] = opcodeKey<<16 | int(m.latest[f.opcode][0][f.field])<<8 | int(f.previous[f.field])

	m.predictFromBases(f, isRegister)
	switch {
	case isRegister:
		m.predictRegister(f)
	case f.field <= 1:
		m.predictOpcode(f)
	case f.field >= waitMaskByte:
		m.predictWaitMask(f)
	case f.known.isBranch() && f.field/4 == 1:
		inputs.addPrediction(byte((f.leader.getCandidate().getImmediate()+f.leader.forwardShift)>>(f.field%4*8)), opcodeKey)
	}

	predictions := inputs.predictions[:inputs.predictionCount]
	if !isMiss && m.CodeGuess(value, f.guess, groupField, f.field*16+f.leader.mismatchCount*4+len(m.trackers)-1, predictions, inputs.contexts[2:]) {
		return f.guess
	}
	return m.CodeOtherByte(value, f.guess, groupFieldBits, fieldKey, predictions, inputs.contexts[:])
}
