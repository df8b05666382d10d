package recompress

import (
	"encoding/binary"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

const (
	minCandidateLength = 3
	// maxCandidateLength bounds the time of one comparison. A longer match is coded as an escape.
	maxCandidateLength = lz.MaxZstdBlockSize
	// The origin of a candidate has its repeat code in the lowest bits, and above those one bit for each base.
	originRepeatMask = 3
	originFirstBase  = 4
)

// candidate is a match that the compressor may have chosen.
type candidate struct {
	length, distance int32
	origin           int
}

func (c candidate) getRepeatCode() int { return c.origin & originRepeatMask }

// estimateGain approximates, in quarter bits, what the compressor saves with c.
func (c candidate) estimateGain() int {
	if c.getRepeatCode() != 0 {
		return int(c.length)*8 - c.getRepeatCode()
	}
	return int(c.length)*8 - 8 - 2*arith.GetBitLength(int(c.distance))
}

// quantizeLength returns a value below 32.
func quantizeLength(length int32) int {
	if length < 20 {
		return int(length)
	}
	return min(15+arith.GetBitLength(int(length)), 31)
}

// measureMatch returns the number of bytes from position to end that equal those distance bytes earlier.
func (m *sequenceModel) measureMatch(position, distance, end int32) int32 {
	if distance <= 0 || distance > position || position >= end {
		return 0
	}
	return int32(match.CountEqual(m.plain[position:min(end, position+maxCandidateLength)], m.plain[position-distance:]))
}

// getCandidate returns the zero value after the last one.
func (m *sequenceModel) getCandidate(rank int) candidate {
	if rank < len(m.candidates) {
		return m.candidates[rank]
	}
	return candidate{}
}

// addCandidate records distance if it yields a match, and returns the length of that.
func (m *sequenceModel) addCandidate(position, distance int32, origin int) int32 {
	for index := range m.candidates {
		if c := &m.candidates[index]; c.distance == distance {
			if c.getRepeatCode() != 0 {
				origin &^= originRepeatMask
			}
			c.origin |= origin
			return c.length
		}
	}

	length := m.measureMatch(position, distance, m.blockEnd)
	if length >= minCandidateLength {
		m.candidates = append(m.candidates, candidate{length, distance, origin})
	}
	return length
}

// findCandidates lists the matches of the repeats and the bases at position, best first. It returns the sequence that a base starts there, if
// any, and a context for the state of the bases.
func (m *sequenceModel) findCandidates(position int32, hasLiterals bool) (predicted lz.Sequence, baseKey int) {
	m.candidates = m.candidates[:0]
	for code := int32(1); code <= originRepeatMask && m.format == lz.FormatZstd; code++ {
		m.addCandidate(position, m.repeats.GetDistance(code, hasLiterals), int(code))
	}

	for index := range m.bases {
		base := &m.bases[index]
		s, baseDistance := base.findSequence(position)
		if baseKey = baseKey*8 + arith.ToInt(base.history&7 != 0); s.Start == position {
			if m.addCandidate(position, s.Distance, originFirstBase<<index) < minCandidateLength {
				m.addCandidate(position, baseDistance, originFirstBase<<index)
			}
			if baseKey += 2; predicted.Length == 0 || base.history&15 > m.bases[0].history&15 {
				predicted = s
			}
		} else if s.Start > position && s.Start < position+4 {
			baseKey += 4
		}
	}

	m.sortCandidates()
	return predicted, baseKey
}

// sortCandidates is a stable insertion sort, because there are few.
func (m *sequenceModel) sortCandidates() {
	for end := 1; end < len(m.candidates); end++ {
		inserted, index := m.candidates[end], end
		for gain := inserted.estimateGain(); index > 0 && m.candidates[index-1].estimateGain() < gain; index-- {
			m.candidates[index] = m.candidates[index-1]
		}
		m.candidates[index] = inserted
	}
}

// searchIndex adds the nearest match of each length, which are those that a compressor considers.
func (m *sequenceModel) searchIndex(position int32) {
	if !m.usesIndex {
		return
	}
	window := position
	if m.format != lz.FormatZstd {
		window = min(window, lz.MaxLZ4Distance)
	}
	distances := m.index.findDistances(int(position), window, &m.distanceBuffer)
	if len(distances) == 0 {
		return
	}

	var differences [keyCount * rowSize]uint64
	word := binary.LittleEndian.Uint64(m.plain[position:])
	for index, distance := range distances { // A loop without branches overlaps the cache misses.
		differences[index] = binary.LittleEndian.Uint64(m.plain[position-distance:]) ^ word
	}

	bestLength, bestDistance := int32(minCandidateLength-1), int32(0)
	for index, distance := range distances {
		length, end := int32(bits.TrailingZeros64(differences[index])/8), position+bestLength
		if length == 8 && distance > bestDistance && end < m.blockEnd && m.plain[end] == m.plain[end-distance] {
			length = m.measureMatch(position, distance, m.blockEnd)
		}
		if length > bestLength {
			bestLength, bestDistance = m.addCandidate(position, distance, 0), distance
		}
	}
	m.sortCandidates()
}
