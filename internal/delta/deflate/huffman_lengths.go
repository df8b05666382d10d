package deflate

import (
	"slices"
)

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
			if len(lower) < 2 || (leafIndex < len(leaves) && leaves[leafIndex]>>16 < lower[0]+lower[1]+tieBreaker) {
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
