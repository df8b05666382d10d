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
	knownHash, previousHash  int
	// missPattern has one bit for each coded byte, which is set if its guess was wrong.
	missPattern int
}

// codeFields codes the instruction at index one byte at a time.
func (m *kernelModel) codeFields(leader *tracker, index int) {
	f := fieldState{leader: leader, previous: m.getEarlier(index, 1), secondPrevious: m.getEarlier(index, 2)}
	low, high := f.previous.getHalves()
	f.previousHash = arith.Combine(int(low), int(uint32(high)))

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
		missRate := m.missRates.Find((f.opcode*16+field)<<5 | arith.ToInt(hasDissent)<<4 | arith.ToInt(latest == f.guess)<<3 |
			arith.ToInt(f.leader.fieldHistory[field] == 255)<<2 | f.leader.mismatchCount)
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
	m.target[index] = f.known
}

// countMismatches updates the trackers that mispredicted the latest byte, and then the leader.
func (m *kernelModel) countMismatches(f *fieldState, rank, index int) {
	value := f.known[f.field]
	for _, t := range m.trackers {
		if t.predicted[f.field] == value || t.mismatchCount == opcodeMismatch ||
			rank < reorderingFieldCount && t.mismatchCount == 0 && t.findReordered(&f.known, rank+1, index) {
			continue
		}
		if t.mismatchCount = min(t.mismatchCount+1, 2); rank == 0 || rank == 1 && t.predicted.getOpcode() != f.opcode {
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
	var buffer [arith.MaxMixerInputs]arith.Prediction
	predictions := m.appendPredictions(buffer[:0], f, isRegister)

	contexts := [...]int{
		f.knownHash + f.field,
		arith.Combine(f.knownHash+f.field, f.previousHash),
		arith.Combine(opcodeKey, int(f.leader.getCandidate()[f.field])<<16|int(f.guess)<<8|int(f.known[f.previousField])),
		arith.Combine(opcodeKey, int(m.latest[f.opcode][0][f.field])<<8|int(f.previous[f.field])),
	}
	if f.field <= 1 {
		contexts[0] = arith.Combine(int(f.known[0])*2+f.field, f.previous.getOpcode()<<12|f.secondPrevious.getOpcode())
	}
	if !isMiss && m.CodeGuess(value, f.guess, groupField, f.field*16+f.leader.mismatchCount*4+len(m.trackers)-1, predictions, contexts[:]) {
		return f.guess
	}
	return m.CodeOtherByte(value, f.guess, groupFieldBits, fieldKey, predictions, contexts[:])
}

func (m *kernelModel) appendPredictions(predictions []arith.Prediction, f *fieldState, isRegister bool) []arith.Prediction {
	field, leader, base, latest := f.field, f.leader, f.leader.getCandidate(), &m.latest[f.opcode]
	fieldKey, opcodeKey, agreement := field*2+arith.ToInt(isRegister), f.opcode*16+field, 0
	for _, t := range m.trackers {
		agreement = agreement*8 + t.mismatchCount*2 + arith.ToInt(t.predicted[field] == f.guess)
	}
	predictions = append(predictions,
		arith.Prediction{Value: base[field], Context: opcodeKey*4 + leader.mismatchCount},
		arith.Prediction{Value: 2*latest[0][field] - latest[1][field], Context: opcodeKey*2 + arith.ToInt(latest[0][field] == latest[1][field])},
		arith.Prediction{Value: f.guess, Context: arith.Combine(opcodeKey, f.missPattern*4+leader.mismatchCount)},
		arith.Prediction{Value: f.guess, Context: (agreement*8+len(m.trackers))*32 + fieldKey})

	for _, t := range m.trackers {
		state := int(t.fieldHistory[field] & 7)
		if isRegister && t.candidate < len(t.code) {
			register := t.code[t.candidate][field]
			state = int(t.renamingHistory[f.known.getRegisterFile()][register]&3)*2 + arith.ToInt(register == t.predicted[field])
		}
		predictions = append(predictions, arith.Prediction{Value: t.predicted[field], Context: ((fieldKey*4+t.mismatchCount)*8+state)*8 + t.score/57})
	}

	switch {
	case isRegister:
		// An operand is often the result of a recent instruction, and a result often replaces the first operand.
		other := arith.Prediction{Value: f.secondPrevious[destinationByte], Context: opcodeKey<<12 + f.secondPrevious.getOpcode()}
		if field == destinationByte {
			other = arith.Prediction{Value: f.known[firstSourceByte], Context: opcodeKey<<12 + arith.ToInt(base[destinationByte] == base[firstSourceByte])}
		}
		stallCount := int(f.previous[13] >> 1 & 15)
		return append(predictions, arith.Prediction{Value: f.previous[destinationByte], Context: opcodeKey<<16 + f.previous.getOpcode()*16 + stallCount}, other)
	case f.known.isBranch() && field/4 == 1:
		return append(predictions, arith.Prediction{Value: byte((base.getImmediate() + leader.forwardShift) >> (field % 4 * 8)), Context: opcodeKey})
	}
	return predictions
}
