package gpu

import (
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	// unknownShift marks an instruction of a base that has predicted none of the target.
	unknownShift = math.MinInt32
	// opcodeMismatch is the mismatchCount of a tracker that predicted another opcode.
	opcodeMismatch = 3
	// initialScore is that of a base at the start of a kernel. Above it, whole instructions are predicted.
	initialScore = 300

	// reorderingRange is the number of instructions around the expected one that may have changed places.
	reorderingRange = 32
	// realignmentLength is the number of candidates of a realignment, and of the instructions that score each.
	realignmentLength = 12
	shapeIndexBits    = 15
	windowSize        = 2 * realignmentLength
	lowestBits        = 0x0101010101010101
)

// findZeroBytes returns the lowest bit of each byte of word that is zero.
func findZeroBytes(word uint64) uint64 {
	const mask = 0x7F * lowestBits
	return ^(word&mask + mask | word) >> 7 & lowestBits
}

// signatureWindow holds the signatures of the latest realignmentLength instructions, the last in the highest bits.
type signatureWindow [windowSize / 8]uint64

func (w *signatureWindow) addInstruction(x *instruction) {
	w[0], w[1], w[2] = w[0]>>16|w[1]<<48, w[1]>>16|w[2]<<48, w[2]>>16|uint64(x.getSignature())<<48
}

// registerUses holds, for each opcode, one bit for each of registerBytes that has been nonzero.
type registerUses [opcodeCount]uint16

func (r *registerUses) isRegister(x *instruction, field int) bool {
	return r[x.getOpcode()]>>field&1 != 0
}

// tracker follows one base of a kernel, or the kernel's own earlier instructions. Encoder and decoder both derive
// its alignment, which is therefore not transmitted.
type tracker struct {
	code      []instruction
	isSelf    bool
	registers *registerUses
	// next is the index of the expected instruction, and candidate that of the one from which predicted was made.
	next, candidate, previousCandidate int
	predicted                          instruction
	// mismatchCount counts the bytes of predicted that the current instruction has contradicted, up to 2.
	mismatchCount int

	// shifts holds the target's index minus the base's for each used instruction, and branchShifts for branch targets.
	shifts, branchShifts []int32
	// forwardShift is the latest change of a branch offset.
	forwardShift int32
	// renaming maps the base's registers to the target's, for each register file.
	renaming, renamingHistory [2][256]byte

	// score is a moving average of the equal bytes. Each history has one bit for each recent instruction.
	score, exactHistory, shapeHistory int
	fieldHistory                      [instructionSize]uint8

	// The index of code by the shapes of three instructions. It is built when a realignment needs it.
	heads, links []int32
	// signatures has windowSize zero bytes, and then two bytes for each indexed instruction.
	signatures []byte
	// No realignment starts before the target has realignmentIndex instructions.
	realignmentIndex int
}

// startKernel prepares t for a base of count instructions.
func (t *tracker) startKernel(count int) {
	t.shifts, t.branchShifts = slices.Grow(t.shifts[:0], count)[:count], slices.Grow(t.branchShifts[:0], count)[:count]
	for index := range count {
		t.shifts[index], t.branchShifts[index] = unknownShift, unknownShift
	}
	t.realignmentIndex = realignmentLength
	for register := range 256 {
		t.renaming[0][register], t.renaming[1][register] = byte(register), byte(register)
	}
	t.next, t.score, t.shapeHistory, t.renamingHistory, t.links = 0, initialScore*arith.ToInt(!t.isSelf), 0, [2][256]byte{}, t.links[:0]
}

// getCandidate returns the base's instruction from which t.predicted was made, or a zero one.
func (t *tracker) getCandidate() *instruction {
	return t.getFollowing(t.candidate - 1)
}

// getFollowing returns the base's instruction after index, or a zero one.
func (t *tracker) getFollowing(index int) *instruction {
	if index+1 < len(t.code) {
		return &t.code[index+1]
	}
	return &noInstruction
}

var noInstruction instruction

// predictInstruction adapts the base's instruction at candidate to the target's index.
func (t *tracker) predictInstruction(candidate, index int) {
	t.candidate = candidate
	x := t.getCandidate()
	if t.predicted = *x; candidate >= len(t.code) {
		return
	}

	uses, renaming := t.registers[x.getOpcode()], &t.renaming[x.getRegisterFile()]
	renameField := func(field int) uint64 {
		return uint64(x[field]^renaming[x[field]]) & -uint64(uses>>field&1) << (field % 8 * 8)
	}
	low, high := x.getHalves()
	littleEndian.PutUint64(t.predicted[:], low^renameField(destinationByte)^renameField(firstSourceByte)^renameField(secondSourceByte))
	littleEndian.PutUint64(t.predicted[8:], high^renameField(thirdSourceByte))
	if !x.isBranch() {
		return
	}

	shift := int32(index - candidate)
	switch target := x.getBranchTarget(candidate); {
	case target <= 0:
		t.predicted.setImmediate(x.getImmediate() - shift*instructionSize)
	case target >= len(t.code):
	case t.branchShifts[target] != unknownShift:
		t.predicted.setImmediate(x.getImmediate() + (t.branchShifts[target]-shift)*instructionSize)
	case target < candidate && t.shifts[target] != unknownShift:
		t.predicted.setImmediate(x.getImmediate() + (t.shifts[target]-shift)*instructionSize)
	}
}

// findReordered looks near t.next for an unused instruction that agrees with x in the first fieldCount of fieldOrder.
func (t *tracker) findReordered(x *instruction, fieldCount, index int) bool {
	previous := t.candidate
	for _, distance := range &reorderingDistances {
		candidate := t.next + int(distance)
		if uint(candidate) >= uint(len(t.code)) || t.code[candidate][0] != x[0] || candidate == previous || (!t.isSelf && t.shifts[candidate] != unknownShift) {
			continue
		}
		// The first four fields are neither registers nor an offset, so they need no adaptation.
		if base := &t.code[candidate]; (fieldCount < 2 || base[1] == x[1]) && (fieldCount < 3 || base[9] == x[9]) && (fieldCount < 4 || base[11] == x[11]) {
			t.predictInstruction(candidate, index)
			return true
		}
	}
	return false
}

// reorderingDistances alternates between two steps forward and one backward.
var reorderingDistances = func() (distances [reorderingRange]int8) {
	for step := range distances {
		if distances[step] = int8(step - step/3); step%3 == 2 {
			distances[step] = int8(-1 - step/3)
		}
	}
	return distances
}()

// skipRun advances over count instructions that end at the target's index end.
func (t *tracker) skipRun(count, end int) {
	for baseEnd := min(t.next+count, len(t.code)); t.next < baseEnd; t.next++ {
		t.shifts[t.next] = int32(end - baseEnd)
	}
}

// learnInstruction updates t from the last instruction of target.
func (t *tracker) learnInstruction(target []instruction, recent *signatureWindow, leaderScore int) {
	x := &target[len(target)-1]
	isExact, equalCount := t.predicted == *x, instructionSize
	if !isExact {
		equalCount = 0
		for offset := 0; offset < instructionSize; offset += 8 {
			isEqual := findZeroBytes(littleEndian.Uint64(t.predicted[offset:]) ^ littleEndian.Uint64(x[offset:]))
			littleEndian.PutUint64(t.fieldHistory[offset:], littleEndian.Uint64(t.fieldHistory[offset:])<<1&^lowestBits|isEqual)
			equalCount += int(isEqual * lowestBits >> 56)
		}
	}

	isSameOpcode := t.candidate < len(t.code) && t.code[t.candidate].getOpcode() == x.getOpcode()
	isSameShape := isSameOpcode && (isExact || t.predicted.getShape() == x.getShape())
	t.score += (equalCount*16 + 128*arith.ToInt(isExact) + 64*arith.ToInt(t.candidate == t.next) - t.score) >> 3
	t.exactHistory = t.exactHistory<<1 | arith.ToInt(isExact && t.candidate == t.next)
	if t.shapeHistory = t.shapeHistory<<1 | arith.ToInt(!isSameShape); isSameOpcode {
		t.learnOperands(x, len(target)-1)
		t.advance(len(target)-1, isSameShape)
	}
	if t.shapeHistory&7 != 0 && t.shapeHistory&0xF8 != 0 && len(target) >= t.realignmentIndex {
		t.realign(recent)
		// A tracker that is far behind the leader searches less often.
		t.realignmentIndex = len(target) + 1 + 4*arith.ToInt(t.score+60 < leaderScore)
	}
}

// learnOperands updates the renaming and the branch shifts from x, which has the opcode of the candidate.
func (t *tracker) learnOperands(x *instruction, index int) {
	base, file, uses := &t.code[t.candidate], x.getRegisterFile(), t.registers[x.getOpcode()]
	for _, field := range &registerBytes {
		if register := base[field]; uses>>field&1 != 0 && register != zeroRegister && x[field] != zeroRegister {
			history := &t.renamingHistory[file][register]
			*history = *history<<1 | uint8(arith.ToInt(t.renaming[file][register] == x[field]))
			// One wrong source of a badly predicted instruction does not replace a confirmed renaming.
			if field == destinationByte || *history&3 != 2 || t.mismatchCount < 2 {
				t.renaming[file][register] = x[field]
			}
		}
	}

	// The further registers of a wide result move with the first.
	if x[destinationByte] < zeroRegister-3 && base[destinationByte] < zeroRegister-3 {
		for offset := x.countResults() - 1; offset > 0; offset-- {
			t.renaming[file][base[destinationByte]+offset] = x[destinationByte] + offset
		}
	}

	if x.isBranch() {
		if target := base.getBranchTarget(t.candidate); uint(target) < uint(len(t.code)) {
			t.branchShifts[target] = int32(x.getBranchTarget(index) - target)
		}
		if difference := x.getImmediate() - base.getImmediate(); difference != 0 {
			t.forwardShift = difference
		}
	}
}

// advance marks the candidate as used. One instruction out of order may be a coincidence, so only two consecutive
// ones move the alignment.
func (t *tracker) advance(index int, isSameShape bool) {
	isInOrder := t.candidate == t.next || t.candidate == t.previousCandidate+1
	if t.previousCandidate = t.candidate; isInOrder {
		t.next = t.candidate + 1
	}
	if isInOrder || isSameShape {
		t.shifts[t.candidate] = int32(index - t.candidate)
	}
	for !t.isSelf && t.next < len(t.code)-1 && t.shifts[t.next] != unknownShift {
		t.next++
	}
}

// getSignature packs hashes of the shape and of the destination of x into one byte each.
func (x *instruction) getSignature() uint16 {
	return uint16(uint64(x.getShape())*0x9E3779B97F4A7C15>>56) | uint16(x[destinationByte])<<8
}

// getHead returns the head of the chain for the shapes in the last three of four signatures.
func (t *tracker) getHead(signatures uint64) *int32 {
	return &t.heads[int(signatures>>16&0xFF00FF00FF*0x9E3779B97F4A7C15>>40)&(len(t.heads)-1)]
}

func (t *tracker) updateIndex() {
	if len(t.links) == 0 {
		count := 1 << min(arith.GetBitLength(len(t.shifts))+1, shapeIndexBits)
		t.heads, t.signatures = slices.Grow(t.heads[:0], count)[:count], append(t.signatures[:0], make([]byte, windowSize)...)
		clear(t.heads)
	}
	latest := littleEndian.Uint64(t.signatures[len(t.signatures)-8:])
	for index := len(t.links); index < len(t.code); index++ {
		head, signature := t.getHead(latest), t.code[index].getSignature()
		t.links, *head = append(t.links, *head), int32(index)
		t.signatures, latest = littleEndian.AppendUint16(t.signatures, signature), latest>>16|uint64(signature)<<48
	}
}

// realign moves t to the occurrence of the latest shapes that has the most similar instructions before it.
func (t *tracker) realign(recent *signatureWindow) {
	const switchPenalty, reusedCount = 12, 64
	t.updateIndex()
	next := int(*t.getHead(recent[len(recent)-1]))
	if next == 0 {
		return
	}

	scoreAlignment := func(next int) int {
		const shapeBytes = 0x00FF00FF00FF00FF
		window := t.signatures[2*next:][:windowSize]
		counts := findZeroBytes(littleEndian.Uint64(window)^recent[0]) + findZeroBytes(littleEndian.Uint64(window[8:])^recent[1]) +
			findZeroBytes(littleEndian.Uint64(window[16:])^recent[2])
		// A shape counts four times as much as a destination.
		return int((counts+3*(counts&shapeBytes))*lowestBits>>56) - arith.GetBitLength(max(next-t.next, t.next-next))/2
	}

	best, bestScore := t.next, scoreAlignment(min(t.next, len(t.code)))+switchPenalty
	for attempt := 0; next > 0 && attempt < realignmentLength; attempt, next = attempt+1, int(t.links[next]) {
		if score := scoreAlignment(next); score > bestScore {
			best, bestScore = next, score
		}
	}
	if best != t.next {
		t.next = best
		for index := best; index < min(best+reusedCount, len(t.code)); index++ {
			t.shifts[index] = unknownShift
		}
	}
}
