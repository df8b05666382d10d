package gpu

import (
	"math"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	// runLength is the number of instructions that one flag confirms, after 32 exact predictions.
	runLength = 16
	// selectorRun is the selector of that flag in groupInstruction.
	selectorRun = 255
)

// kernelModel codes SASS, one instruction at a time. Each tracker predicts it from a base, and the most reliable
// one is the leader.
type kernelModel struct {
	*arith.Mixer
	allTrackers [sourceCount]tracker
	// trackers lists those that have a base.
	trackers []*tracker
	target   []instruction

	recent    signatureWindow
	inputs    fieldInputs
	registers registerUses
	// dataflow has read the instructions before dataflowEnd.
	dataflow    dataflow
	dataflowEnd int
	// latest holds the two latest instructions of each opcode.
	latest    [opcodeCount][2]instruction
	missRates arith.MissRates
	// Each history has one bit for each recent flag.
	history, runHistory int
	// lastMissPattern is the missPattern of the latest instruction that was coded by field.
	lastMissPattern int
}

// codeKernel codes code, which has whole bundles. It calls onAligned for instructions that a base predicts exactly.
func (m *kernelModel) codeKernel(code []byte, architecture int, bases *[slotCount]basePiece, onAligned alignmentFunc) {
	m.target = unpackInstructions(m.target, code, architecture)
	m.startTrackers(bases)
	self := &m.allTrackers[sourceSelf]
	m.dataflowEnd = 0

	for index, runEnd := 0, 0; index < len(m.target) && m.Err() == nil; index++ {
		self.code = m.target[:index]
		leader := m.trackers[0]
		for _, t := range m.trackers[1:] {
			if t.score > leader.score {
				leader = t
			}
		}

		if uint32(leader.exactHistory) == math.MaxUint32 && index >= runEnd && index+runLength <= len(m.target) && leader.next+runLength <= len(leader.code) {
			if runEnd = index + runLength; m.codeRun(leader, index) {
				index = runEnd - 1
				continue
			}
		}
		m.codeInstruction(leader, index)
		m.learnInstruction(index, architecture, leader.score)

		for slot := range pairedSlotCount {
			if t := &m.allTrackers[slot]; architecture >= firstWideArchitecture && t.candidate < len(t.code) && t.exactHistory&1 != 0 {
				onAligned(slot, index*instructionSize, t.candidate*instructionSize)
			}
		}
	}

	if self.code = nil; m.Decoding() {
		packInstructions(code, m.target, architecture)
	}
}

func (m *kernelModel) startTrackers(bases *[slotCount]basePiece) {
	m.trackers = m.trackers[:0]
	for slot := range m.allTrackers {
		t, count := &m.allTrackers[slot], len(m.target)
		if t.registers, t.isSelf = &m.registers, slot == sourceSelf; !t.isSelf {
			t.code = unpackInstructions(t.code, bases[slot].data, bases[slot].architecture)
			count = len(t.code)
		}
		if count > 0 {
			t.startKernel(count)
			m.trackers = append(m.trackers, t)
		}
	}
}

// codeRun codes whether the next runLength instructions equal the predictions of leader, and if so, copies them.
func (m *kernelModel) codeRun(leader *tracker, index int) bool {
	var run [runLength]instruction
	for offset := range run {
		leader.predictInstruction(leader.next+offset, index+offset)
		run[offset] = leader.predicted
	}

	target := (*[runLength]instruction)(m.target[index:])
	hash := arith.Combine(arith.Combine(run[0].getShape(), run[runLength/2].getShape()), run[runLength-1].getShape())
	isEqual := m.CodeFlag(*target == run, groupInstruction, selectorRun, hash, 1<<20+m.runHistory&0xFF)
	if m.runHistory = m.runHistory<<1 | arith.ToInt(isEqual); !isEqual {
		return false
	}

	*target = run
	for offset := runLength - realignmentLength; offset < runLength; offset++ {
		m.recent.addInstruction(&run[offset])
	}
	for _, t := range m.trackers {
		t.skipRun(runLength, index+runLength)
	}
	return true
}

func (m *kernelModel) codeInstruction(leader *tracker, index int) {
	for _, t := range m.trackers {
		t.mismatchCount = 0
		t.predictInstruction(t.next, index)
	}

	isHit := leader.score > initialScore && m.codeWholeFlag(leader, index)
	if m.history = m.history<<1 | arith.ToInt(isHit); !isHit {
		m.codeFields(leader, index)
		return
	}
	x := &m.target[index]
	*x = leader.predicted
	for _, t := range m.trackers {
		if t.predicted.getOpcode() != x.getOpcode() {
			t.findReordered(x, 2, index)
		}
	}
}

// codeWholeFlag codes whether the instruction at index equals the prediction of leader.
func (m *kernelModel) codeWholeFlag(leader *tracker, index int) bool {
	guess, agreement, agreementCount := &leader.predicted, 0, 0
	for _, t := range m.trackers {
		isAgreeing := arith.ToInt(t.predicted == *guess)
		agreement, agreementCount = agreement*16+t.exactHistory&7*2+isAgreeing, agreementCount+isAgreeing
	}
	isAdapted := arith.ToInt(*leader.getCandidate() != *guess)

	isHit := m.target[index] == *guess
	missRate := m.missRates.Find(^(guess.getOpcode()<<8 | agreementCount<<5 | isAdapted<<4 | bits.TrailingZeros32(^uint32(m.history))/4))
	if missRate.IsRare() {
		isHit = missRate.CodeHit(m.Coder, isHit)
	} else {
		low, high := guess.getHalves()
		m.updateDataflow(index)
		uses, file, previous := m.registers[guess.getOpcode()], guess.getRegisterFile(), m.getEarlier(index, 1)
		waitMask := m.dataflow.predictWaitMask(guess, uses)
		m.SetFeatures(groupInstruction, m.history&0x3FF, agreement*2+isAdapted, guess.getOpcode()<<8|leader.score/32*2+isAdapted,
			waitMask<<6|int(guess.getWaitMask()),
			m.dataflow.describeRegister(file, guess[destinationByte])&31<<12|guess.getOpcode(),
			m.dataflow.describeRegister(file, guess[firstSourceByte])<<8|int(guess[0]),
			int(guess[0])<<16|int(previous[0])<<8|int(previous[13]&0x3E)|m.history&1,
			m.lastMissPattern<<2|m.history&3, guess.getShape()*4+m.history&3)
		isHit = m.CodeFlag(isHit, groupInstruction, m.history&7*8+agreementCount,
			arith.Combine(arith.Combine(int(low), int(high)), previous.getShape()),
			arith.Combine(arith.Combine(guess.getOpcode()<<12|previous.getOpcode(), int(high>>8)), leader.getFollowing(leader.candidate).getShape()*4+m.history&3))
	}
	missRate.Update(isHit)
	return isHit
}

// updateDataflow advances m.dataflow to index.
func (m *kernelModel) updateDataflow(index int) {
	for earlier := max(m.dataflowEnd, index-maxReplayCount); earlier < index; earlier++ {
		x := &m.target[earlier]
		m.dataflow.addInstruction(x, m.registers[x.getOpcode()])
	}
	m.dataflowEnd = index
}

// getEarlier returns the instruction at distance before index, or a zero one.
func (m *kernelModel) getEarlier(index, distance int) *instruction {
	if index < distance {
		return &noInstruction
	}
	return &m.target[index-distance]
}

func (m *kernelModel) learnInstruction(index, architecture, leaderScore int) {
	x := &m.target[index]
	if !x.isBranch() {
		hasSecondSource := x.hasSecondSource() || (architecture < firstWideArchitecture && x[0]>>4 == narrowRegisterOpcodeGroup)
		m.registers[x.getOpcode()] |= uint16(min(x[destinationByte], 1))<<destinationByte | uint16(min(x[firstSourceByte], 1))<<firstSourceByte |
			uint16(arith.ToInt(x[secondSourceByte] != 0 && hasSecondSource))<<secondSourceByte | uint16(min(x[thirdSourceByte], 1))<<thirdSourceByte
	}

	m.recent.addInstruction(x)
	latest := &m.latest[x.getOpcode()]
	latest[0], latest[1] = *x, latest[0]
	for _, t := range m.trackers {
		t.learnInstruction(m.target[:index+1], &m.recent, leaderScore)
	}
}
