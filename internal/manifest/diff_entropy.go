package manifest

import (
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// These models never decay their counts, unlike those for file content, so their cost converges to the entropy of a
// stationary source. Their constants are part of the wire format.

const (
	lengthBitCount = 6
	// minMantissaCount is the number of values with one prefix after which the next bit is modelled too.
	minMantissaCount = 24
	// minConstantCount replaces minMantissaCount after a bit that has had only one value, as with timer ticks.
	minConstantCount = 3
)

// bitCounter counts the zeros and ones of one decision.
type bitCounter [2]uint32

func (c *bitCounter) codeBit(coder *arith.Coder, bit uint32) uint32 {
	probability := (2*uint64(c[1]) + 1) << 15 / (uint64(c[0]) + uint64(c[1]) + 1)
	bit = coder.CodeBit(bit, uint32(max(probability, 1)))
	c[bit]++
	return bit
}

func (c *bitCounter) codeFlag(coder *arith.Coder, flag bool) bool {
	var bit uint32
	if flag {
		bit = 1
	}
	return c.codeBit(coder, bit) == 1
}

// bitTree models each bit of a value in the context of the higher bits.
type bitTree struct {
	counter  bitCounter
	children [2]*bitTree
}

// codeBits codes the low bitCount bits of value. A prefix gets a node after more than minCount occurrences;
// until then the bits after it are uniform.
func (t *bitTree) codeBits(coder *arith.Coder, value uint64, bitCount int, minCount uint32) (result uint64) {
	for node := t; bitCount > 0; bitCount-- {
		bit := uint32(value >> (bitCount - 1) & 1)
		if node == nil {
			result = result<<1 | uint64(coder.CodeBit(bit, 1<<15))
			continue
		}
		bit = node.counter.codeBit(coder, bit)
		if node.children[bit] == nil && node.counter[bit] > min(minCount, minConstantCount+minCount*node.counter[1-bit]) {
			node.children[bit] = &bitTree{}
		}
		result, node = result<<1|uint64(bit), node.children[bit]
	}
	return result
}

// integerModel codes an integer as the bit length of its magnitude, its sign and the bits below the leading one.
type integerModel struct {
	lengths   bitTree
	signs     [1 << lengthBitCount]bitCounter
	mantissas [1 << lengthBitCount][2]bitTree
}

func (m *integerModel) codeSigned(coder *arith.Coder, value int64) int64 {
	magnitude := uint64(max(value, -value))
	length := int(m.lengths.codeBits(coder, uint64(bits.Len64(magnitude)), lengthBitCount, 0))
	if length == 0 {
		return 0
	}
	sign := m.signs[length].codeBit(coder, uint32(uint64(value)>>63))
	value = int64(1<<(length-1) | m.mantissas[length][sign].codeBits(coder, magnitude, length-1, minMantissaCount))
	if sign == 1 {
		return -value
	}
	return value
}
