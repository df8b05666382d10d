package weights

import (
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// counter estimates the probability of a bit. It adapts quickly at first and then averages over 512 bits,
// because the statistics of weights are nearly stationary. The zero value is 1/2.
type counter struct {
	// bias is the probability of a 1, less 1/2, in units of 2^-30.
	bias  int32
	count uint32
}

func (c *counter) codeBit(coder *arith.Coder, bit uint32) uint32 {
	bit = coder.CodeBit(bit, uint32(c.bias>>14+1<<15)|1)
	c.count = min(c.count+1, 511)
	c.bias += (int32(bit)*(1<<30-1) - 1<<29 - c.bias) >> bits.Len32(c.count)
	return bit
}

// codeSymbol codes a symbol of depth bits with a binary tree of counters.
func codeSymbol(coder *arith.Coder, tree []counter, symbol uint32, depth int) uint32 {
	node := uint32(1)
	for index := depth - 1; index >= 0; index-- {
		node = node<<1 | tree[node].codeBit(coder, symbol>>index&1)
	}
	return node - 1<<depth
}

// integerModel codes signed integers of any size by their bit length.
type integerModel struct {
	isLonger [64]counter
	// secondBit is indexed by bit length.
	secondBit  [64]counter
	isNegative counter
}

func (m *integerModel) codeInteger(coder *arith.Coder, value int64) int64 {
	magnitude, bitLength := uint64(max(value, -value)), 0
	for bitLength < len(m.isLonger)-1 && m.isLonger[bitLength].codeBit(coder, arith.ToBit(bits.Len64(magnitude) > bitLength)) == 1 {
		bitLength++
	}
	if bitLength == 0 {
		return 0
	}

	result, remainingCount := uint64(1), bitLength-1
	if remainingCount > 0 {
		remainingCount--
		result = 2 | uint64(m.secondBit[bitLength].codeBit(coder, uint32(magnitude>>remainingCount&1)))
	}
	for remainingCount > 0 {
		width := min(remainingCount, 32)
		remainingCount -= width
		result = result<<width | uint64(coder.CodeBits(uint32(magnitude>>remainingCount), width))
	}
	if m.isNegative.codeBit(coder, arith.ToBit(value < 0)) == 1 {
		return -int64(result)
	}
	return int64(result)
}
