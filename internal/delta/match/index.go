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
	// From minConcurrentIndexSize bytes, indexTaskCount tasks build an index.
	minConcurrentIndexSize, indexTaskCount = 2 << 20, 4
)

// index lists the offsets of a base by the hash of the seedLength bytes there.
type index struct {
	// offsets[starts[hash]:starts[hash+1]] is in ascending order.
	starts, offsets []int32
	hashShift       int
	// stride is the distance between indexed offsets. It is odd, so that it covers every alignment.
	stride int
}

// indexBuilder sorts the seeds of a base in two steps, each within a CPU cache: into partitions by the high bits of their hashes,
// and then each partition by the low bits. In between, an element of offsets has those low bits above the number of its seed.
type indexBuilder struct {
	*index
	base                []byte
	numberBits, lowBits int
	taskCount           int
}

func newIndex(base []byte) *index {
	x := &index{stride: max(len(base)/maxIndexEntries+1, min(len(base)>>20, largeBaseStride)) | 1}
	numberBits := bits.Len(uint(len(base) / x.stride))
	hashBits := max(numberBits-2, 1)
	b := indexBuilder{index: x, base: base, numberBits: numberBits, lowBits: min(hashBits, 32-numberBits), taskCount: 1}
	if x.hashShift = 64 - hashBits; len(base) >= minConcurrentIndexSize {
		b.taskCount = indexTaskCount
	}

	// positions has, for each task and partition, first the number of seeds, and then the position of the next one.
	partitionCount, positions := 1<<(hashBits-b.lowBits), make([][]int32, b.taskCount)
	b.runTasks(func(task int) { positions[task] = b.countSeeds(task, partitionCount) })
	partitionStarts, seedCount := make([]int32, partitionCount+1), int32(0)
	for partition := range partitionCount {
		for _, counts := range positions {
			counts[partition], seedCount = seedCount, seedCount+counts[partition]
		}
		partitionStarts[partition+1] = seedCount
	}

	x.starts, x.offsets = arith.MakeTable[int32](1<<hashBits+1), arith.MakeTable[int32](int(seedCount))
	x.starts[1<<hashBits] = seedCount
	b.runTasks(func(task int) { b.distributeSeeds(task, positions[task]) })
	b.runTasks(func(task int) {
		var buffer []int32
		for partition := partitionCount * task / b.taskCount; partition < partitionCount*(task+1)/b.taskCount; partition++ {
			buffer = append(buffer[:0], x.offsets[partitionStarts[partition]:partitionStarts[partition+1]]...)
			b.sortPartition(buffer, x.starts[partition<<b.lowBits:][:1<<b.lowBits], partitionStarts[partition])
		}
	})
	return x
}

func (b *indexBuilder) runTasks(run func(task int)) {
	tasks := make([]func(), b.taskCount)
	for task := range tasks {
		tasks[task] = func() { run(task) }
	}
	parallel.RunTasks(tasks...)
}

// selectSeeds returns the range of the numbers of the seeds of task, and the seed before it. A seed that equals its predecessor is omitted.
func (b *indexBuilder) selectSeeds(task int) (start, end int, previous uint64) {
	count := max(len(b.base)-seedLength+b.stride, 0) / b.stride
	if start, end = count*task/b.taskCount, count*(task+1)/b.taskCount; start == 0 {
		return start, end, 1
	}
	return start, end, binary.LittleEndian.Uint64(b.base[(start-1)*b.stride:])
}

func (b *indexBuilder) countSeeds(task, partitionCount int) []int32 {
	counts, base, stride, shift := make([]int32, partitionCount), b.base, b.stride, b.lowBits&63
	start, end, previous := b.selectSeeds(task)
	for offset := start * stride; offset < end*stride; offset += stride {
		if seed := binary.LittleEndian.Uint64(base[offset:]); seed != previous {
			previous = seed
			counts[b.hashSeed(seed)>>shift]++
		}
	}
	return counts
}

func (b *indexBuilder) distributeSeeds(task int, positions []int32) {
	offsets, base, stride, lowBits, numberBits := b.offsets, b.base, b.stride, b.lowBits&31, b.numberBits&31
	start, end, previous := b.selectSeeds(task)
	for number := start; number < end; number++ {
		if seed := binary.LittleEndian.Uint64(base[number*stride:]); seed != previous {
			hash := uint32(b.hashSeed(seed))
			position := &positions[hash>>lowBits]
			offsets[*position], previous = int32(hash&(1<<lowBits-1)<<numberBits|uint32(number)), seed
			*position++
		}
	}
}

// sortPartition is a counting sort of seeds, a copy of the partition that starts at position. starts is its part of b.starts.
func (b *indexBuilder) sortPartition(seeds, starts []int32, position int32) {
	offsets, stride, numberBits := b.offsets, int32(b.stride), b.numberBits&31
	for _, seed := range seeds {
		starts[uint32(seed)>>numberBits]++
	}
	for hash, count := range starts {
		position += count
		starts[hash] = position
	}
	for _, seed := range slices.Backward(seeds) {
		start := &starts[uint32(seed)>>numberBits]
		*start--
		offsets[*start] = seed & (1<<numberBits - 1) * stride
	}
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
