package gpu

import "github.com/wisp-registry/wisp/internal/delta/arith"

// fieldInputs holds the inputs of the mixer for one byte of an instruction.
type fieldInputs struct {
	contexts        [3]int
	predictions     [arith.MaxMixerFeatures]arith.Prediction
	predictionCount uint
}

func (i *fieldInputs) addPrediction(value byte, context int) {
	p := &i.predictions[i.predictionCount%arith.MaxMixerFeatures]
	p.Value, p.Context = value, context
	i.predictionCount++
}

// predictFromBases adds the predictions that all fields have. Those of the guess itself only tell its reliability.
func (m *kernelModel) predictFromBases(f *fieldState, isRegister bool) {
	inputs, field, leader, latest := &m.inputs, f.field%instructionSize, f.leader, &m.latest[f.opcode]
	fieldKey, opcodeKey, agreement := field*2+arith.ToInt(isRegister), f.opcode*16+field, 0
	for _, t := range m.trackers {
		agreement = agreement*8 + t.mismatchCount*2 + arith.ToInt(t.predicted[field] == f.guess)
	}
	inputs.addPrediction(leader.getCandidate()[field], opcodeKey*4+leader.mismatchCount)
	inputs.addPrediction(2*latest[0][field]-latest[1][field], opcodeKey*2+arith.ToInt(latest[0][field] == latest[1][field]))
	inputs.addPrediction(f.guess, (f.missPattern*4+leader.mismatchCount)<<16|opcodeKey)
	inputs.addPrediction(f.guess, (agreement*8+len(m.trackers))*32+fieldKey)

	for _, t := range m.trackers {
		state := int(t.fieldHistory[field] & 7)
		if isRegister && t.candidate < len(t.code) {
			register := t.code[t.candidate][field]
			state = int(t.renamingHistory[f.known.getRegisterFile()][register]&3)*2 + arith.ToInt(register == t.predicted[field])
		}
		inputs.addPrediction(t.predicted[field], ((fieldKey*4+t.mismatchCount)*8+state)*8+t.score/57)
	}
}

// predictRegister uses that an operand is often an unread result, and that a result often replaces a recent operand.
func (m *kernelModel) predictRegister(f *fieldState) {
	inputs, d, file, opcodeKey := &m.inputs, &m.dataflow, f.known.getRegisterFile(), f.opcode*16+f.field
	addCandidate := func(register byte) { inputs.addPrediction(register, d.describeRegister(file, register)<<16|opcodeKey) }
	addCandidate(f.guess)
	inputs.addPrediction(f.guess, int(d.registers[file][f.guess].opcode)<<16|opcodeKey)

	if f.field == destinationByte {
		base := f.leader.getCandidate()
		for _, field := range &sourceBytes {
			inputs.addPrediction(f.known[field], (d.describeRegister(file, f.known[field])>>3*2+arith.ToInt(base[destinationByte] == base[field]))<<16|opcodeKey)
		}
		for age := range 3 {
			addCandidate(byte(d.consumed >> (8 * age)))
		}
		addCandidate(byte(d.pending) + 1)
		return
	}
	for age := range 5 {
		addCandidate(byte(d.pending >> (8 * age)))
	}
	inputs.addPrediction(d.nextSources[f.field/4][m.latest[f.opcode][0][f.field]], opcodeKey)
	addCandidate(d.nextResults[byte(d.consumed)])
	reused := d.reused[f.field/4]
	inputs.addPrediction(byte(reused), reused>>8<<16|opcodeKey)
}

// predictOpcode adds the instructions that the leader may have to skip to, and those whose results are unread.
func (m *kernelModel) predictOpcode(f *fieldState) {
	inputs, t, d := &m.inputs, f.leader, &m.dataflow
	if inputs.contexts[0] = arith.Combine(int(f.known[0])*2+f.field, f.previous.getOpcode()<<12|f.secondPrevious.getOpcode()); f.field != 0 {
		return
	}
	history := t.shapeHistory & 15 << 8
	inputs.addPrediction(t.getFollowing(t.next)[0], history|int(f.guess))
	inputs.addPrediction(t.getFollowing(t.next + 1)[0], history)
	inputs.addPrediction(t.getFollowing(t.previousCandidate)[0], history|(t.previousCandidate-t.next)&63)
	inputs.contexts[2] = arith.Combine(int(f.previous[0])<<8|int(f.previous[13]&63),
		int(d.registers[0][byte(d.pending)].opcode)<<8|int(d.registers[0][byte(d.pending>>8)].opcode))
}

func (m *kernelModel) predictWaitMask(f *fieldState) {
	mask, opcodeKey := m.dataflow.predictWaitMask(&f.known, m.registers[f.opcode]), f.opcode*16+f.field
	value := f.guess&15 | byte(mask<<4)
	if f.field > waitMaskByte {
		value = f.guess&^3 | byte(mask>>4)
	}
	m.inputs.addPrediction(value, opcodeKey*2+min(mask, 1))
	m.inputs.contexts[2] = opcodeKey<<24 | mask<<16 | int(value)<<8 | int(f.known[f.previousField])
}
