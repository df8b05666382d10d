package match

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/parallel"
)

const (
	seedLength      = 8
	maxIndexEntries = 8 << 20
	seedBatchSize   = 256
	// minConcurrentIndexSize is the size of base from which cache misses outweigh scanning it once for each task.
	minConcurrentIndexSize = 2 << 20
)

// index lists the offsets of a base by the hash of the seedLength bytes there.
type index struct {
	// offsets[starts[hash]:starts[hash+1]] is in ascending order.
	starts, offsets []int32
	hashShift       int
	// stride is the distance between indexed offsets. It is odd, so that it covers every alignment.
	stride int
}

func newIndex(base []byte) *index {
	x := &index{stride: max(len(base)/maxIndexEntries+1, min(len(base)>>20, largeBaseStride)) | 1}
	hashBits := max(bits.Len(uint(len(base)/x.stride))-2, 1)
	x.hashShift, x.starts = 64-hashBits, arith.MakeTable[int32](1<<hashBits+2)
	// A counting sort: the second pass moves each start to the preceding element of starts.
	x.visitSeeds(base, func(seeds []hashedSeed) {
		for _, seed := range seeds {
			x.starts[seed.hash+2]++
		}
	})
	for hash := 2; hash < len(x.starts); hash++ {
		x.starts[hash] += x.starts[hash-1]
	}

	x.offsets = arith.MakeTable[int32](int(x.starts[len(x.starts)-1]))
	x.visitSeeds(base, func(seeds []hashedSeed) {
		// Two loops, because the cache misses of each overlap only if no address depends on a miss.
		var positions [seedBatchSize]int32
		for index, seed := range seeds {
			positions[index] = x.starts[seed.hash+1]
			x.starts[seed.hash+1]++
		}
		for index, seed := range seeds {
			x.offsets[positions[index]] = seed.offset
		}
	})
	return x
}

type hashedSeed struct{ hash, offset int32 }

// visitSeeds calls visit concurrently for disjoint ranges of hashes, and within each in ascending order of offset.
func (x *index) visitSeeds(base []byte, visit func([]hashedSeed)) {
	rangeBits := 0
	if len(base) >= minConcurrentIndexSize {
		rangeBits = 2
	}
	tasks := make([]func(), 1<<rangeBits)
	for hashRange := range tasks {
		tasks[hashRange] = func() { x.visitHashRange(base, uint64(hashRange), 64-x.hashShift-rangeBits, visit) }
	}
	parallel.RunTasks(tasks...)
}

// visitHashRange visits the seeds for which hash>>rangeShift is hashRange.
func (x *index) visitHashRange(base []byte, hashRange uint64, rangeShift int, visit func([]hashedSeed)) {
	batch, count, previous := new([seedBatchSize]hashedSeed), 0, uint64(1)
	for offset := 0; offset+seedLength <= len(base); offset += x.stride {
		seed := binary.LittleEndian.Uint64(base[offset:])
		if seed == previous {
			continue
		}
		hash := x.hashSeed(seed)
		batch[count], previous = hashedSeed{int32(hash), int32(offset)}, seed
		if count += int((hash>>(rangeShift&63) ^ hashRange - 1) >> 63); count == seedBatchSize { // Adds 1 within the range, without a branch.
			visit(batch[:])
			count = 0
		}
	}
	visit(batch[:count])
}

func (x *index) hashSeed(seed uint64) uint64 { return seed * 0x9E3779B97F4A7C15 >> (x.hashShift & 63) }

// findOffsets returns up to 2*radius offsets that may hold seed, those nearest to center.
func (x *index) findOffsets(seed uint64, center, radius int) []int32 {
	hash := x.hashSeed(seed)
	offsets := x.offsets[x.starts[hash]:x.starts[hash+1]]
	if len(offsets) <= 2*radius {
		return offsets
	}
	middle, _ := slices.BinarySearch(offsets, int32(center))
	return offsets[max(middle-radius, 0):min(middle+radius, len(offsets))]
}

// CountEqual returns the length of the common prefix of left and right.
func CountEqual(left, right []byte) int {
	limit, count := min(len(left), len(right)), 0
	for ; count+8 <= limit; count += 8 {
		if difference := binary.LittleEndian.Uint64(left[count:]) ^ binary.LittleEndian.Uint64(right[count:]); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}
