package deflate

import (
	"math/bits"
	"slices"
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

// computeGoLengths sets the code lengths that Go's compressor chooses, and older releases of klauspost's.
func computeGoLengths(lengths []uint8, frequencies []int32, maxLength int) {
	computeOptimalLengths(lengths, frequencies, maxLength, 0)
}

// computeKlauspostLengths sets the code lengths that klauspost/compress 1.20 chooses.
func computeKlauspostLengths(lengths []uint8, frequencies []int32, maxLength int) {
	if computeOptimalLengths(lengths, frequencies, maxLength+1, 1); int(slices.Max(lengths)) > maxLength {
		clear(lengths)
		computeGoLengths(lengths, frequencies, maxLength)
	}
}

// computeOptimalLengths sets the lengths of an optimal code of at most maxLength bits, by package-merge.
// Of a package and a leaf of equal weight, the package comes first if tieBreaker is 0, and the leaf if it is 1.
func computeOptimalLengths(lengths []uint8, frequencies []int32, maxLength int, tieBreaker int64) {
	leaves := make([]int64, 0, literalSymbolCount) // frequency<<16 | symbol
	for symbol, frequency := range frequencies {
		if frequency > 0 {
			leaves = append(leaves, int64(frequency)<<16|int64(symbol))
		}
	}
	if len(leaves) < 2 {
		lengths[uint16(append(leaves, 0)[0])] = 1
		return
	}
	slices.Sort(leaves)
	var weights [2][2 * literalSymbolCount]int64
	// leafCounts[level][n] is the number of leaves among the n lightest items of a level.
	var leafCounts [maxCodeLength + 1][2 * literalSymbolCount]uint16
	var lower []int64
	for level := range maxLength {
		merged, leafIndex := weights[level&1][:0], 0
		for leafIndex < len(leaves) || len(lower) >= 2 {
			if len(lower) < 2 || leafIndex < len(leaves) && leaves[leafIndex]>>16 < lower[0]+lower[1]+tieBreaker {
				merged = append(merged, leaves[leafIndex]>>16)
				leafIndex++
			} else {
				merged, lower = append(merged, lower[0]+lower[1]), lower[2:]
			}
			leafCounts[level][len(merged)] = uint16(leafIndex)
		}
		lower = merged
	}
	for level, itemCount := maxLength-1, 2*len(leaves)-2; level >= 0; level-- {
		leafCount := int(leafCounts[level][itemCount])
		for _, leaf := range leaves[:leafCount] {
			lengths[uint16(leaf)]++
		}
		itemCount = 2 * (itemCount - leafCount)
	}
}

// nodeHeap is a binary min-heap of frequency<<32 | height<<16 | node, which ignores node in comparisons.
// The order in which it yields equal keys determines zlib's codes, so container/heap cannot replace it.
type nodeHeap []uint64

func (h nodeHeap) siftDown(index int) {
	item := h[index]
	for child := 2*index + 1; child < len(h); index, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1]>>16 <= h[child]>>16 {
			child++
		}
		if item>>16 <= h[child]>>16 {
			break
		}
		h[index] = h[child]
	}
	h[index] = item
}

// computeZlibLengths sets the code lengths that zlib and GNU gzip choose.
func computeZlibLengths(lengths []uint8, frequencies []int32, maxLength int) {
	heap, lastSymbol := make(nodeHeap, 0, literalSymbolCount), -1
	for symbol, frequency := range frequencies {
		if frequency > 0 {
			heap, lastSymbol = append(heap, uint64(frequency)<<32|uint64(symbol)), symbol
		}
	}
	for len(heap) < 2 { // zlib always assigns two codes.
		symbol := 0
		if lastSymbol < 2 {
			lastSymbol++
			symbol = lastSymbol
		}
		heap = append(heap, 1<<32|uint64(symbol))
	}
	for index := len(heap)/2 - 1; index >= 0; index-- {
		heap.siftDown(index)
	}
	var parents [2 * literalSymbolCount]uint16
	mergeOrder := make([]uint16, 0, 2*literalSymbolCount)
	for node := uint16(literalSymbolCount); len(heap) > 1; node++ {
		first := heap[0]
		heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		heap.siftDown(0)
		second := heap[0]
		mergeOrder = append(mergeOrder, uint16(first), uint16(second))
		parents[uint16(first)], parents[uint16(second)] = node, node
		height := max(uint16(first>>16), uint16(second>>16)) + 1
		heap[0] = (first>>32+second>>32)<<32 | uint64(height)<<16 | uint64(node)
		heap.siftDown(0)
	}
	limitDepths(lengths, parents[:], mergeOrder, maxLength)
}

// limitDepths sets lengths to the depths of a tree's leaves, applying zlib's correction if one exceeds maxLength.
// mergeOrder lists all nodes but the root, the lightest first.
func limitDepths(lengths []uint8, parents, mergeOrder []uint16, maxLength int) {
	var depths [2 * literalSymbolCount]uint8
	var counts [maxCodeLength + 1]int
	overflowCount := 0
	for _, node := range slices.Backward(mergeOrder) {
		if depths[node] = depths[parents[node]] + 1; int(depths[node]) > maxLength {
			depths[node]--
			overflowCount++
		}
		if node < literalSymbolCount {
			lengths[node] = depths[node]
			counts[depths[node]]++
		}
	}
	if overflowCount == 0 {
		return
	}
	for ; overflowCount > 0; overflowCount -= 2 {
		length := maxLength - 1
		for counts[length] == 0 {
			length--
		}
		counts[length]--
		counts[length+1] += 2
		counts[maxLength]--
	}
	length := maxLength
	for _, node := range mergeOrder {
		if node < literalSymbolCount {
			for counts[length] == 0 {
				length--
			}
			lengths[node] = uint8(length)
			counts[length]--
		}
	}
}
