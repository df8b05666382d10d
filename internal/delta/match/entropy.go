package match

import (
	"math/bits"

	"github.com/klauspost/compress/s2"
)

// EstimateLiteralBytes returns roughly how many bytes of block do not repeat earlier strings of block.
func EstimateLiteralBytes(block []byte) int {
	if size := s2.EstimateBlockSize(block); size >= 0 {
		return size
	}
	return len(block)
}

// countEqualPairs returns the number of unordered pairs of offsets in block that hold equal bytes.
func countEqualPairs(block []byte) (pairCount int) {
	var counts [256]int
	for _, value := range block {
		pairCount += counts[value]
		counts[value]++
	}
	return pairCount
}

// IsIncompressible reports whether block has nearly uniform bytes and no repeated strings.
func IsIncompressible(block []byte) bool {
	uniformPairs := len(block) * (len(block) - 1) / 512
	return countEqualPairs(block) < uniformPairs+uniformPairs/32+len(block)/8 && EstimateLiteralBytes(block) == len(block)
}

// estimateLiteralCost returns the cost of one unmatched byte of block, from its collision entropy.
func estimateLiteralCost(block []byte) int {
	if EstimateLiteralBytes(block) < len(block)*7/8 {
		return minLiteralCost
	}
	alphabetSize := 8 * len(block) * len(block) / (2*countEqualPairs(block) + len(block)) // in units of 1/8
	exponent := bits.Len(uint(alphabetSize)) - 4
	entropy := 8*exponent + alphabetSize>>exponent&7
	return max(entropy, minLiteralCost)
}
