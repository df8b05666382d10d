package gpu

import (
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	noBarrier = 7
	// maxReplayCount bounds the instructions of a run that dataflow reads.
	maxReplayCount = 48
)

// The scheduling control names the barriers that an instruction holds until it has written its result and read its
// operands, the barriers that it awaits, and the operands that a later instruction reuses.
func (x *instruction) getControl() uint32     { return littleEndian.Uint32(x[12:]) >> 9 }
func (x *instruction) getWriteBarrier() uint8 { return uint8(x.getControl() >> 5 & 7) }
func (x *instruction) getReadBarrier() uint8  { return uint8(x.getControl() >> 8 & 7) }
func (x *instruction) getWaitMask() uint32    { return x.getControl() >> 11 & 63 }
func (x *instruction) getReuseMask() uint32   { return x.getControl() >> 17 & 7 }

// registerState describes the current value of a register. Times count instructions.
type registerState struct {
	writeTime, readTime       uint32
	opcode                    uint8
	readCount                 uint8
	writeBarrier, readBarrier uint8
}

// dataflow follows the registers and barriers of a kernel as if it had no branches.
type dataflow struct {
	time      uint32
	registers [2][256]registerState
	waitTimes [8]uint32
	// reused holds the latest register of each of sourceBytes, plus 256 if it is marked for reuse.
	reused [len(sourceBytes)]int
	// pending holds the latest results that have not been read, the latest in the lowest byte.
	pending uint64
	// consumed holds the latest results that were read for the first time, in the same order.
	consumed uint64
	// nextSources holds, for each of sourceBytes, the register that was read after each one.
	nextSources [len(sourceBytes)][256]byte
	// nextResults holds the register that was written after each one.
	nextResults [256]byte
	lastResult  byte
}

var sourceBytes = [...]int{firstSourceByte, secondSourceByte, thirdSourceByte}

// removeByte removes the lowest byte of list that equals value, if any.
func removeByte(list uint64, value byte) uint64 {
	flags := findZeroBytes(list ^ lowestBits*uint64(value))
	lower := flags&-flags - 1
	return list&lower | (list>>8|0xFF<<56)&^lower
}

// addInstruction advances d over x. uses has one bit for each byte of x that names a register.
func (d *dataflow) addInstruction(x *instruction, uses uint16) {
	d.time++
	for mask := x.getWaitMask(); mask != 0; mask &= mask - 1 {
		d.waitTimes[bits.TrailingZeros32(mask)%8] = d.time
	}
	file := x.getRegisterFile()
	registers := &d.registers[file]
	for slot, field := range &sourceBytes {
		if uses>>field&1 == 0 || x[field] == zeroRegister {
			continue
		}
		r := &registers[x[field]]
		if r.readCount == 0 && file == 0 {
			d.pending, d.consumed = removeByte(d.pending, x[field]), d.consumed<<8|uint64(x[field])
		}
		r.readTime, r.readCount, r.readBarrier = d.time, min(r.readCount+1, 3), x.getReadBarrier()
		d.nextSources[slot][byte(d.reused[slot])] = x[field]
		d.reused[slot] = int(x.getReuseMask()>>slot&1)<<8 | int(x[field])
	}

	if uses>>destinationByte&1 == 0 || x[destinationByte] == zeroRegister {
		return
	} else if file == 0 {
		d.nextResults[d.lastResult], d.lastResult = x[destinationByte], x[destinationByte]
		d.pending = removeByte(d.pending, x[destinationByte])<<8 | uint64(x[destinationByte])
	}
	for offset := range x.countResults() {
		registers[x[destinationByte]+offset] = registerState{writeTime: d.time, readTime: d.time, opcode: x[0] + offset<<6, writeBarrier: x.getWriteBarrier(), readBarrier: noBarrier}
	}
}

// countResults returns the number of consecutive registers that the common wide instructions write.
func (x *instruction) countResults() byte {
	const wideMultiply, firstDouble, lastDouble, firstLoad, lastLoad = 0x25, 0x28, 0x2b, 0x80, 0x84
	if x[0] >= firstLoad && x[0] <= lastLoad && x[1]&1 != 0 {
		return [8]byte{1, 1, 1, 1, 1, 2, 4, 4}[x[9]>>1&7]
	}
	return 1 + byte(arith.ToInt(x[0] == wideMultiply || (x[0] >= firstDouble && x[0] <= lastDouble)))
}

// describeRegister returns a context below 32.
func (d *dataflow) describeRegister(file int, register byte) int {
	r := &d.registers[file][register]
	return int(r.readCount)<<3 | min(arith.GetBitLength(int(d.time-r.readTime)), 7)
}

// predictWaitMask returns the barriers that guard the registers of x.
func (d *dataflow) predictWaitMask(x *instruction, uses uint16) (mask int) {
	registers := &d.registers[x.getRegisterFile()]
	for _, field := range &registerBytes {
		r := &registers[x[field]]
		mask |= int(uses>>field) & arith.ToInt(r.writeTime >= d.waitTimes[r.writeBarrier%8]) << r.writeBarrier
	}
	r := &registers[x[destinationByte]]
	mask |= int(uses>>destinationByte) & arith.ToInt(r.readTime >= d.waitTimes[r.readBarrier%8]) << r.readBarrier
	return mask & 63
}
