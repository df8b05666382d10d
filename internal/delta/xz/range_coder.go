package xz

import (
	"encoding/binary"
	"fmt"
	"math"
)

// probability is that of a 0 bit, in units of 1/probabilityScale.
type probability uint16

const (
	probabilityBits  = 11
	probabilityScale = 1 << probabilityBits
	adaptationShift  = 5
	minWidth         = 1 << 24
	// rangeHeaderSize counts a zero byte and the first 32 bits of the code.
	rangeHeaderSize = 5
)

// rangeCoder encodes or decodes the payload of one chunk. As in package arith, each method takes the value to encode,
// which a decoder ignores, and returns the coded value.
type rangeCoder struct {
	width uint32
	// input is nil when encoding. inputOffset exceeds its length after a truncated payload.
	input       []byte
	inputOffset int
	code        uint32
	// low has 32 bits and a carry into output.
	low    uint64
	output []byte
}

// startPayload starts to decode input, or to encode if it is nil.
func (r *rangeCoder) startPayload(input []byte) {
	*r = rangeCoder{width: math.MaxUint32, input: input, inputOffset: rangeHeaderSize, output: append(r.output[:0], 0)}
	if len(input) >= rangeHeaderSize {
		r.code = binary.BigEndian.Uint32(input[1:])
	}
}

// finishDecoding returns an error unless an encoder of the same bits yields exactly the input.
func (r *rangeCoder) finishDecoding() error {
	if r.inputOffset != len(r.input) || r.input[0] != 0 || r.code != 0 {
		return fmt.Errorf("%w: range coder ends at byte %d of %d with code %#x", ErrInvalid, r.inputOffset, len(r.input), r.code)
	}
	return nil
}

// finishEncoding returns the payload, which is valid until the next startPayload.
func (r *rangeCoder) finishEncoding() []byte {
	for range 4 {
		r.shiftByte()
	}
	return r.output
}

func (r *rangeCoder) shiftByte() {
	r.width <<= 8
	if r.input != nil {
		if r.code <<= 8; r.inputOffset < len(r.input) {
			r.code |= uint32(r.input[r.inputOffset])
		}
		r.inputOffset++
		return
	}
	// The coded number is below 1, so a carry ends before the initial zero byte.
	for index, hasCarry := len(r.output)-1, r.low>>32 != 0; hasCarry; index-- {
		r.output[index]++
		hasCarry = r.output[index] == 0
	}
	r.output, r.low = append(r.output, byte(r.low>>24)), uint64(uint32(r.low)<<8)
}

func (r *rangeCoder) codeBit(estimate *probability, bit uint32) uint32 {
	value := uint32(*estimate)
	bound := (r.width >> probabilityBits) * value
	if r.input != nil {
		bit = uint32((uint64(r.code)-uint64(bound))>>63) ^ 1
	}
	mask := -bit
	r.code, r.low = r.code-bound&mask, r.low+uint64(bound&mask)
	r.width = bound + (r.width-2*bound)&mask
	*estimate = probability(value + ((probabilityScale-value)>>adaptationShift)&^mask - (value>>adaptationShift)&mask)
	if r.width < minWidth {
		r.shiftByte()
	}
	return bit
}

// codeDirectBits codes the low bitCount bits of value without a model.
func (r *rangeCoder) codeDirectBits(value, bitCount uint32) (result uint32) {
	for ; bitCount > 0; bitCount-- {
		r.width >>= 1
		bit := value >> (bitCount - 1) & 1
		if r.input != nil {
			bit = uint32((uint64(r.code)-uint64(r.width))>>63) ^ 1
		}
		r.code, r.low, result = r.code-r.width&-bit, r.low+uint64(r.width&-bit), result<<1|bit
		if r.width < minWidth {
			r.shiftByte()
		}
	}
	return result
}

// codeTree codes the low bitCount bits of value, from the highest. The root is tree[1].
func (r *rangeCoder) codeTree(tree []probability, value, bitCount uint32) uint32 {
	node := uint32(1)
	for remaining := bitCount; remaining > 0; remaining-- {
		node = node<<1 | r.codeBit(&tree[node], value>>(remaining-1)&1)
	}
	return node - 1<<bitCount
}

// codeReversedTree is codeTree from the lowest bit.
func (r *rangeCoder) codeReversedTree(tree []probability, value, bitCount uint32) (result uint32) {
	node := uint32(1)
	for index := range bitCount {
		bit := r.codeBit(&tree[node], value>>index&1)
		node, result = node<<1|bit, result|bit<<index
	}
	return result
}
