package lz

import "github.com/wisp-registry/wisp/internal/delta/match"

// The compressors here make the same decisions as those of lib/lz4hc.c in LZ4, by Yann Collet (BSD 2-Clause):
// LZ4MID_compress of version 1.10.0, and LZ4HC_compress_hashChain of version 1.9.4. They are part of the format.

// LZ4Compressor identifies a compressor of independent blocks. Zero is none, 1 is level 2 of LZ4 1.10, and
// 2 to LastLZ4Compressor are those levels of LZ4 HC 1.9.
type LZ4Compressor uint8

// LastLZ4Compressor is the last level without pattern analysis.
const LastLZ4Compressor LZ4Compressor = 8

const (
	// lz4IndexOffset is added to the positions in hash tables, so that an empty slot is out of range.
	lz4IndexOffset = 1 << 16
	lz4Prime4      = 2654435761
	lz4Prime7      = 58295818150454627
)

// AppendBlock appends the compressed form of plain to output.
func (c LZ4Compressor) AppendBlock(output, plain []byte) []byte {
	w := &lz4Writer{plain: plain, output: output}
	if len(plain) > lz4MatchMargin && c == 1 {
		(&twoTableCompressor{lz4Writer: w}).writeMatches()
	} else if len(plain) > lz4MatchMargin {
		(&chainCompressor{lz4Writer: w, attemptCount: 1 << (c - 1)}).writeMatches()
	}
	w.writeSequence(lz4Match{start: len(plain)})
	return w.output
}

// twoTableCompressor keeps the latest position of each hash of 4 and of 7 bytes.
type twoTableCompressor struct {
	*lz4Writer
	shortTable, longTable [1 << 14]int32
}

func (c *twoTableCompressor) getShortSlot(position int) *int32 {
	return &c.shortTable[littleEndian.Uint32(c.plain[position:])*lz4Prime4>>18]
}

func (c *twoTableCompressor) getLongSlot(position int) *int32 {
	return &c.longTable[littleEndian.Uint64(c.plain[position:])<<8*lz4Prime7>>50]
}

func (c *twoTableCompressor) measureMatch(position int, slot *int32) lz4Match {
	m := lz4Match{start: position, distance: position + lz4IndexOffset - int(*slot)}
	if m.distance > 0 && m.distance <= MaxLZ4Distance {
		m.length = match.CountEqual(c.plain[position:len(c.plain)-lz4LiteralMargin], c.plain[position-m.distance:])
	}
	return m
}

// findMatch returns a match that is shorter than 4 bytes if there is none.
func (c *twoTableCompressor) findMatch(position int) lz4Match {
	index, slot := int32(position+lz4IndexOffset), c.getLongSlot(position)
	m := c.measureMatch(position, slot)
	if *slot = index; m.length >= 4 {
		return m
	}

	slot = c.getShortSlot(position)
	m = c.measureMatch(position, slot)
	if *slot = index; m.length < 4 {
		return m
	}

	slot = c.getLongSlot(position + 1)
	if later := c.measureMatch(position+1, slot); position < len(c.plain)-lz4MatchMargin && later.length > m.length {
		m, *slot = later, index+1
	}
	return m
}

func (c *twoTableCompressor) writeMatches() {
	for position, limit := 0, len(c.plain)-lz4MatchMargin; position <= limit; {
		m, index := c.findMatch(position), int32(position+lz4IndexOffset)
		if m.length < 4 {
			position += 1 + (position-c.literalStart)>>9
			continue
		}
		for m.start > max(c.literalStart, m.distance) && c.plain[m.start-1] == c.plain[m.start-1-m.distance] {
			m.start, m.length = m.start-1, m.length+1
		}

		// LZ4 hashes at the extended start here, but stores the position of the search.
		*c.getLongSlot(m.start + 1), *c.getLongSlot(m.start + 2), *c.getShortSlot(m.start + 1) = index+1, index+2, index+1
		c.writeSequence(m)
		if position = m.getEnd(); position > limit {
			return
		}

		index = int32(position + lz4IndexOffset)
		if position > 5 {
			*c.getLongSlot(position - 5) = index - 5
		}
		*c.getLongSlot(position - 3), *c.getLongSlot(position - 2) = index-3, index-2
		*c.getShortSlot(position - 2), *c.getShortSlot(position - 1) = index-2, index-1
	}
}

// chainCompressor links each position to the previous one with its hash.
type chainCompressor struct {
	*lz4Writer
	attemptCount, indexedEnd int
	heads                    [1 << 15]int32
	chain                    [1 << 16]uint16
}

func (c *chainCompressor) writeMatches() {
	for position := 0; position <= len(c.plain)-lz4MatchMargin; position = max(position+1, c.literalStart) {
		if m := c.findLongerMatch(position, lz4Match{start: position, length: 3}); m.length > 3 {
			c.writeOverlappingMatches(m)
		}
	}
}

// findLongerMatch returns a match that covers position, starts at or after current.start and is longer than
// current. If there is none, it returns current.
func (c *chainCompressor) findLongerMatch(position int, current lz4Match) lz4Match {
	plain, best := c.plain, current
	for offset := c.indexedEnd; offset < position; offset++ {
		head, index := &c.heads[littleEndian.Uint32(plain[offset:])*lz4Prime4>>17], int32(offset+lz4IndexOffset)
		c.chain[uint16(offset)], *head = uint16(min(index-*head, MaxLZ4Distance)), index
	}
	c.indexedEnd = position

	word := littleEndian.Uint32(plain[position:])
	source := int(c.heads[word*lz4Prime4>>17]) - lz4IndexOffset
	for attempt := 0; attempt < c.attemptCount && source >= max(0, position-MaxLZ4Distance); attempt++ {
		distance, probe := position-source, current.start+best.length-1
		if distance > 0 && probe >= distance && littleEndian.Uint32(plain[source:]) == word &&
			littleEndian.Uint16(plain[probe:]) == littleEndian.Uint16(plain[probe-distance:]) {
			start := position
			for start > max(current.start, distance) && plain[start-1] == plain[start-1-distance] {
				start--
			}
			if end := position + 4 + match.CountEqual(plain[position+4:len(plain)-lz4LiteralMargin], plain[source+4:]); end-start > best.length {
				best = lz4Match{start, end - start, distance}
			}
		}
		source -= int(c.chain[uint16(source)])
	}
	return best
}

// findOverlappingMatch searches from overlap bytes before the end of m, and reports whether it found a longer match.
func (c *chainCompressor) findOverlappingMatch(m lz4Match, overlap int) (lz4Match, bool) {
	if m.getEnd() > len(c.plain)-lz4MatchMargin {
		return m, false
	}
	next := c.findLongerMatch(m.getEnd()-overlap, m)
	return next, next.length > m.length
}

// trimStart moves the start of m forward to start, if it is lower.
func (m *lz4Match) trimStart(start int) {
	if start > m.start {
		m.start, m.length = start, m.getEnd()-start
	}
}

// writeOverlappingMatches resolves the run of overlapping matches that begins with first.
func (c *chainCompressor) writeOverlappingMatches(first lz4Match) {
	for skipped := first; first.length > 0; {
		second, isFound := c.findOverlappingMatch(first, 2)
		if !isFound {
			c.writeSequence(first)
			return
		}
		if skipped.start < first.start && second.start < first.start+skipped.length {
			first = skipped
		}
		if second.start-first.start < 3 {
			first = second
		} else {
			first, skipped = c.writeFirstMatch(first, second)
		}
	}
}

// writeFirstMatch writes at least first. It returns the next match and the one that it replaces, or empty
// matches at the end of the run.
func (c *chainCompressor) writeFirstMatch(first, second lz4Match) (next, skipped lz4Match) {
	const maxTokenLength = 18 // the longest match that needs no length byte
	for {
		second.trimStart(min(first.start+min(first.length, maxTokenLength), second.getEnd()-4))
		third, isFound := c.findOverlappingMatch(second, 3)
		trimmed := lz4Match{first.start, min(first.length, second.start-first.start), first.distance}
		switch {
		case !isFound:
			c.writeSequence(trimmed)
			c.writeSequence(second)
			return lz4Match{}, lz4Match{}
		case third.start >= first.getEnd()+3:
			c.writeSequence(trimmed)
			first = second
		case third.start >= first.getEnd():
			if second.trimStart(first.getEnd()); second.length < 4 {
				second = third
			}
			c.writeSequence(first)
			return third, second
		}
		second = third
	}
}
