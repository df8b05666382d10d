package deflate

import (
	"math/bits"
)

// code is a Huffman code with its bits in stream order.
type code struct{ value, length uint16 }

// assignCodes fills codes with the canonical code for lengths.
func assignCodes(codes []code, lengths []uint8) {
	var next [maxCodeLength + 2]uint16
	for _, length := range lengths {
		next[length+1]++
	}
	next[1] = 0
	for length := 2; length <= maxCodeLength; length++ {
		next[length] = (next[length-1] + next[length]) << 1
	}
	for symbol, length := range lengths {
		codes[symbol] = code{bits.Reverse16(next[length]) >> (16 - length), uint16(length)}
		next[length]++
	}
}

const lookupBitCount = 10

// symbolDecoder decodes a canonical Huffman code, which may be incomplete.
type symbolDecoder struct {
	// lookup holds symbol<<4 | length for codes of up to lookupBitCount bits, and otherwise zero.
	lookup [1 << lookupBitCount]uint16
	counts [maxCodeLength + 1]uint16
	// symbols is sorted by code.
	symbols [literalSymbolCount]uint16
}

// setLengths reports whether lengths describes a prefix code.
func (d *symbolDecoder) setLengths(lengths []uint8) bool {
	*d = symbolDecoder{}
	for _, length := range lengths {
		d.counts[length]++
	}
	var indexes [maxCodeLength + 2]uint16
	unusedCount := 1
	for length := 1; length <= maxCodeLength; length++ {
		if unusedCount = 2*unusedCount - int(d.counts[length]); unusedCount < 0 {
			return false
		}
		indexes[length+1] = indexes[length] + d.counts[length]
	}
	var codes [literalSymbolCount]code
	assignCodes(codes[:], lengths)
	for symbol, length := range lengths {
		if length == 0 {
			continue
		}
		d.symbols[indexes[length]] = uint16(symbol)
		indexes[length]++
		for index := int(codes[symbol].value); length <= lookupBitCount && index < len(d.lookup); index += 1 << length {
			d.lookup[index] = uint16(symbol<<4) | uint16(length)
		}
	}
	return true
}

// decodeSymbol returns symbol<<4 | length for the code at the start of input.
// The symbol of an unassigned code is literalSymbolCount.
func (d *symbolDecoder) decodeSymbol(input uint64) uint16 {
	if entry := d.lookup[input%(1<<lookupBitCount)]; entry != 0 {
		return entry
	}
	return d.decodeLongSymbol(input)
}

func (d *symbolDecoder) decodeLongSymbol(input uint64) uint16 {
	rank, index := 0, 0
	for length := 1; length <= maxCodeLength; length++ {
		rank = rank<<1 | int(input&1)
		count := int(d.counts[length])
		if rank < count {
			return d.symbols[index+rank]<<4 | uint16(length)
		}
		rank, index, input = rank-count, index+count, input>>1
	}
	return literalSymbolCount<<4 | maxCodeLength
}
