package gpu

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

const (
	seedSize   = 12
	seedStride = 4
	// Only seeds up to seedLookahead bytes past the alignment are indexed, so that the nearest are found first.
	seedLookahead    = 64 << 10
	seedAttemptCount = 12
	// scoredLength limits the bytes that score an alignment, and goodScore ends the search.
	scoredLength = 256
	goodScore    = 100
)

// seedIndex links the seeds of one source that have the same hash. A link is a seed's index plus 1.
type seedIndex struct{ heads, links []int32 }

// aligner is the encoder's search for byteModel. Unlike package match, it chooses among several sources and
// decides at the mismatch, which suits the many short pieces of a cubin. It is no part of the format.
type aligner struct {
	indexes [sourceCount]seedIndex
	// The best alignment of the current search.
	source, shift, score int
}

func hashSeed(data []byte) int {
	return arith.Combine(int(littleEndian.Uint64(data)), int(littleEndian.Uint32(data[8:]))) & (1<<31 - 1)
}

func (a *aligner) reset() {
	for source, index := range a.indexes {
		a.indexes[source] = seedIndex{index.heads[:0], index.links[:0]}
	}
}

// findAlignment returns a better alignment than the current one, or a negative source.
func (a *aligner) findAlignment(c *byteCursor) (source, shift int) {
	a.source, a.score = -1, scoreAlignment(c, c.source, c.offset+c.shifts[c.source])
	if a.score > goodScore || c.offset+seedSize+seedStride > len(c.target) {
		return -1, 0
	}
	for source := range c.sources {
		if len(c.sources[source]) > 0 {
			a.searchNearby(c, source)
			a.searchSeeds(c, source)
		}
	}
	return a.source, a.shift
}

// scoreAlignment returns the best score of a prefix: its equal bytes, less a penalty for each unequal one.
func scoreAlignment(c *byteCursor, source, sourceOffset int) (best int) {
	const mismatchPenalty, maxDrop = 4, 16
	if sourceOffset < 0 || sourceOffset >= len(c.sources[source]) || (source == sourceSelf && sourceOffset >= c.offset) {
		return 0
	}
	base, target := c.sources[source][sourceOffset:], c.target[c.offset:min(c.offset+scoredLength, len(c.target))]
	for offset, score := 0, 0; offset < min(len(base), len(target)) && score > best-maxDrop; offset++ {
		length := match.CountEqual(base[offset:], target[offset:])
		offset, best = offset+length, max(best, score+length)
		score += length - mismatchPenalty
	}
	return best
}

func (a *aligner) tryAlignment(c *byteCursor, source, sourceOffset int) {
	const switchPenalty = 8
	if sourceOffset < 0 || c.sources[source][sourceOffset] != c.target[c.offset] {
		return
	}
	jump := sourceOffset - c.offset - c.shifts[source]
	penalty := switchPenalty + 2*arith.GetBitLength(max(jump, -jump))
	if scoredLength-penalty <= a.score {
		return
	}
	if score := scoreAlignment(c, source, sourceOffset) - penalty; score > max(a.score, 0) {
		a.source, a.shift, a.score = source, sourceOffset-c.offset, score
	}
}

func (a *aligner) searchNearby(c *byteCursor, source int) {
	base, word := c.sources[source], littleEndian.Uint32(c.target[c.offset:])
	center, radius := c.offset+c.shifts[source], 32+160*arith.ToInt(source == c.source)
	for offset := max(center-radius, 0); offset <= min(center+radius, len(base)-4); offset++ {
		if littleEndian.Uint32(base[offset:]) == word {
			a.tryAlignment(c, source, offset)
		}
	}
}

func (a *aligner) searchSeeds(c *byteCursor, source int) {
	base, x := c.sources[source], &a.indexes[source]
	if len(x.heads) == 0 {
		count := 1 << arith.GetBitLength(len(base)/seedStride)
		x.heads = slices.Grow(x.heads, count)[:count]
		clear(x.heads)
	}
	end := min(len(base)-seedSize, max(c.offset+c.shifts[source], c.offset)+seedLookahead)
	if source == sourceSelf {
		end = min(end, c.offset)
	}
	for len(x.links)*seedStride < end {
		head := &x.heads[hashSeed(base[len(x.links)*seedStride:])&(len(x.heads)-1)]
		x.links = append(x.links, *head)
		*head = int32(len(x.links))
	}

	for skip := range seedStride {
		link := x.heads[hashSeed(c.target[c.offset+skip:])&(len(x.heads)-1)]
		for attempt := 0; link > 0 && attempt < seedAttemptCount; attempt, link = attempt+1, x.links[link-1] {
			a.tryAlignment(c, source, int(link-1)*seedStride-skip)
		}
	}
}
