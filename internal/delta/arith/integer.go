package arith

import "math/bits"

// GetBitLength returns the number of bits of a non-negative value, or 64 for a negative one.
func GetBitLength(value int) int { return bits.Len(uint(value)) }

// CodeUnsigned codes value as its bit length and its remaining bits. It uses group and group+1.
func (m *SymbolModel) CodeUnsigned(coder *Coder, value uint32, group int, contexts ...uint32) uint32 {
	length := int(m.Code(coder, uint32(min(bits.Len32(value), 31)), 5, group, contexts, nil))
	result, remaining := uint32(min(length, 1)), length-1
	if length == 31 {
		result, remaining = 0, 32
	}
	var refined [MaxContexts]uint32
	for remaining > 0 {
		width := (remaining-1)%4 + 1
		remaining -= width
		for index, context := range contexts {
			refined[index] = Hash(context, result<<5+uint32(length)) + uint32(remaining)
		}
		// The last context ignores the high bits, so that it learns alignment.
		refined[len(contexts)] = Hash(contexts[0], uint32(remaining<<3|width))
		digit := m.Code(coder, value>>remaining, width, group+1, refined[:len(contexts)+1], nil)
		result = result<<width | digit
	}
	return result
}

// CodeSigned codes value as a sign and a magnitude. It uses group to group+2.
func (m *SymbolModel) CodeSigned(coder *Coder, value int32, group int, contexts ...uint32) int32 {
	magnitude := m.CodeUnsigned(coder, uint32(max(value, -value)), group, contexts...)
	if magnitude == 0 {
		return 0
	}
	var refined [MaxContexts]uint32
	for index, context := range contexts {
		refined[2*index], refined[2*index+1] = context, Hash(context, magnitude)
	}
	if m.Code(coder, uint32(value)>>31, 1, group+2, refined[:2*len(contexts)], nil) == 1 {
		return -int32(magnitude)
	}
	return int32(magnitude)
}
