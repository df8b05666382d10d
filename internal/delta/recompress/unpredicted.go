package recompress

import (
	"bytes"
	"encoding/binary"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
)

// The selectors of groupEscape.
const (
	selectorLength = iota
	selectorMethod
	selectorAlignment
	selectorDistance
	selectorInterval
)

// scanStepCount is the number of distances in the interval that a decoder searches for an escaped match.
const scanStepCount = 4096

// scanStrides holds the stride of that search for each method. The method after them is an explicit distance.
var scanStrides = [...]int{16, 4, 1}

// search is the state at the start of an unpredicted match.
type search struct {
	position int32
	// word holds the bytes at position.
	word uint64
	// rejected is the prediction that failed, and predicted is the sequence that a base starts at position.
	rejected, predicted lz.Sequence
}

// codeUnpredicted codes where actual starts, which candidate it is, and by how much it is shorter than that.
func (m *sequenceModel) codeUnpredicted(actual lz.Sequence, literalStart int32, rejected lz.Sequence) lz.Sequence {
	s := search{position: literalStart, rejected: rejected}
	for ; s.position+minCandidateLength <= m.blockEnd && m.Err() == nil; s.position++ {
		if !m.codeStartFlag(actual.Start == s.position, &s, int(s.position-literalStart)) {
			continue
		}
		if chosen, isCandidate := m.codeChoice(actual, &s); isCandidate {
			m.lastCut = m.codeCut(int(chosen.length-actual.Length), chosen, &s)
			return lz.Sequence{Start: s.position, Length: max(chosen.length-int32(min(m.lastCut, lz.MaxPlainSize)), 0), Distance: chosen.distance}
		}
		escaped := m.codeEscape(actual, &s)
		m.lastCut = int(m.measureMatch(s.position, escaped.Distance, m.blockEnd) - escaped.Length)
		return escaped
	}
	return lz.Sequence{Start: m.blockEnd}
}

// codeStartFlag finds the candidates at s.position, and codes whether a match starts there.
func (m *sequenceModel) codeStartFlag(isStart bool, s *search, literalCount int) bool {
	var baseKey int
	s.predicted, baseKey = m.findCandidates(s.position, literalCount > 0)
	s.word = lz.LoadWord(m.plain[s.position:])
	if literalCount = min(literalCount, 4); literalCount == 0 && m.lastCut > 0 {
		literalCount = 5
	}

	// A repeated distance one byte later competes with a match here.
	nextLength := quantizeLength(m.measureMatch(s.position+1, m.repeats[0], min(m.blockEnd, s.position+40)))
	cheap := m.getCandidate(0)
	missRate := m.missRates.Find(((((nextLength/4*8+quantizeLength(cheap.length)/4)*8+literalCount)*64+baseKey)*4+
		arith.ToInt(s.rejected.Start == s.position)*2+arith.ToInt(m.usesIndex))*16 + int(s.position&15))
	if missRate.IsBelow(16) { // Most literals need no search.
		if isStart = !missRate.CodeHit(m.Coder, !isStart); isStart {
			m.searchIndex(s.position)
		}
	} else {
		m.searchIndex(s.position)
		isStart = m.mixStartFlag(isStart, s, literalCount, nextLength, baseKey)
	}
	missRate.Update(!isStart)
	return isStart
}

func (m *sequenceModel) mixStartFlag(isStart bool, s *search, literalCount, nextLength, baseKey int) bool {
	best := m.getCandidate(0)
	length := quantizeLength(best.length)
	bestKey := length*128 + best.getRepeatCode()
	if best.getRepeatCode() == 0 {
		bestKey += arith.GetBitLength(int(best.distance)) / 2 * 8
	}
	m.SetFeatures(groupMatchStart,
		(bestKey*8+literalCount)*2+arith.ToInt(m.usesIndex),
		(length*32+nextLength)*32+literalCount*4+best.getRepeatCode(),
		(bestKey*16+int(s.position&15))*2+min(literalCount, 1),
		((baseKey*8+literalCount)*32+best.origin)*2+arith.ToInt(s.rejected.Start == s.position),
		int(s.word&0xFF)<<16|(nextLength/4*32+length/2)*8+literalCount)
	return m.CodeFlag(isStart, groupMatchStart, 0)
}

// codeChoice codes, for each candidate in turn, whether actual has its distance.
func (m *sequenceModel) codeChoice(actual lz.Sequence, s *search) (_ candidate, isCandidate bool) {
	for index, c := range m.candidates {
		next, length, end := m.getCandidate(index+1), quantizeLength(c.length), s.position+c.length
		rank, originKey := min(index, 3)*2+arith.ToInt(next.length == 0), c.origin*4+next.getRepeatCode()
		distanceKey := arith.GetBitLength(int(c.distance))*2 + arith.ToInt(c.distance&15 == 0)
		baseKey := arith.ToInt(c.length == s.predicted.Length)*2 + arith.ToInt(s.rejected.Start == s.position && s.rejected.Distance == c.distance)
		// A compressor prefers a match whose distance continues after one unequal byte.
		resumedLength := m.measureMatch(end+1, c.distance, min(m.blockEnd, end+33))
		m.SetFeatures(groupMatchChoice,
			(min((c.estimateGain()-next.estimateGain())/4, 24)*128+originKey)*16+rank*2+arith.ToInt(m.usesIndex),
			((length*32+quantizeLength(next.length))*16+int(end&15))*8+rank,
			(distanceKey*32+arith.GetBitLength(int(next.distance)))*128+originKey,
			(quantizeLength(resumedLength)*32+c.origin)*8+rank,
			baseKey*4096+m.history&15*256+c.origin*8+rank)
		if m.CodeFlag(actual.Distance == c.distance && actual.Length <= c.length, groupMatchChoice, 0) {
			return c, true
		}
	}
	return candidate{}, false
}

// codeCut codes by how many bytes the match is shorter than chosen.
func (m *sequenceModel) codeCut(cut int, chosen candidate, s *search) int {
	end, baseCut := s.position+chosen.length, -1
	if s.predicted.Length > 0 {
		baseCut = min(max(int(chosen.length-s.predicted.Length), -1), 64)
	}
	overlaps := m.measureOverlap(end, m.repeats[0], chosen.length)*32 + m.measureOverlap(end, m.repeats[1], chosen.length)
	length, tail := quantizeLength(chosen.length), lz.LoadWord(m.plain[max(end-4, 0):])
	missRate := m.missRates.Find(^((((length*16+int(end&15))*4+chosen.getRepeatCode())*4+min(baseCut, 2)+1)*2 + min(overlaps, 1)))
	if missRate.IsRare() && missRate.CodeHit(m.Coder, cut == 0) {
		missRate.Update(true)
		return 0
	}

	resumedLength := int(m.measureMatch(end+1, chosen.distance, min(m.blockEnd, end+4)))
	m.SetFeatures(groupMatchCut, (length*16+int(end&15))*4+chosen.getRepeatCode(), (baseCut*16+m.history&15)*2+arith.ToInt(s.rejected.Start == s.position), overlaps*32+length,
		(resumedLength*16+int(end&15))*32+m.measureOverlap(end, m.repeats[2], chosen.length), int(tail>>24&0xFF)<<8|int(end&15)<<4|length/2)
	cut = m.CodeNumber(cut, groupMatchCut, length+32*arith.ToInt(baseCut >= 0), arith.Combine(int(s.word), int(chosen.length)))
	missRate.Update(cut == 0)
	return cut
}

// measureOverlap returns how far before end a match at distance starts that also covers end, or 0.
func (m *sequenceModel) measureOverlap(end, distance, limit int32) int {
	if m.measureMatch(end, distance, min(m.blockEnd, end+1)) == 0 {
		return 0
	}
	overlap := int32(1)
	for overlap < min(limit, 31) && end-overlap >= distance && m.plain[end-overlap] == m.plain[end-overlap-distance] {
		overlap++
	}
	return int(overlap)
}

// codeEscape codes a match that is no candidate: its length, and then its source, which is usually the nearest one
// in an interval of distances.
func (m *sequenceModel) codeEscape(actual lz.Sequence, s *search) lz.Sequence {
	position, phase, distance := int(s.position), int(s.position&15), int(actual.Distance)
	m.SetFeatures(groupEscape, quantizeLength(m.getCandidate(0).length)*16+phase, min(int(s.predicted.Length), 256)*2+arith.ToInt(m.usesIndex))
	length := m.CodeNumber(int(actual.Length), groupEscape, selectorLength, int(s.word&0xFFFF)<<4|phase, arith.Combine(int(s.word), phase))
	length = min(length, int(m.blockEnd)-position)

	method, interval := 0, 0
	for ; !m.Decoding() && method < len(scanStrides); method++ {
		stride := scanStrides[method]
		if interval = (distance - 1) / (stride * scanStepCount); distance%stride == 0 && m.findNearest(position, length, stride, interval) == distance {
			break
		}
	}
	method = m.CodeNumber(method, groupEscape, selectorMethod, quantizeLength(int32(length))*16+m.escapeHistory&15, m.escapeHistory&0xFFF, int(s.word&0xFFFF))
	m.escapeHistory = m.escapeHistory<<2 | method

	if method >= len(scanStrides) {
		alignment := m.CodeNumber(distance&15, groupEscape, selectorAlignment, phase, int(s.word&0xFFFF))
		distance = m.CodeNumber(distance>>4, groupEscape, selectorDistance, min(alignment, 1)*32+arith.GetBitLength(length), m.lastEscapeDistance>>8)<<4 | alignment
		m.lastEscapeDistance = distance
	} else if interval = m.CodeNumber(interval, groupEscape, selectorInterval, quantizeLength(int32(length))*4+method,
		arith.GetBitLength(position)*4+method, arith.Combine(m.lastEscapeInterval, method)); m.Decoding() {
		distance = m.findNearest(position, length, scanStrides[method], min(interval, lz.MaxPlainSize))
	}
	m.lastEscapeInterval = interval * arith.ToInt(method < len(scanStrides))
	return lz.Sequence{Start: s.position, Length: int32(length), Distance: int32(min(distance, lz.MaxPlainSize))}
}

// findNearest returns the smallest multiple of stride in an interval of distances at which length bytes match, or 0.
func (m *sequenceModel) findNearest(position, length, stride, interval int) int {
	// maxComparisonCount bounds the time in periodic data.
	const maxComparisonCount = 256
	start, limit := stride*(interval*scanStepCount+1), min(position, stride*(interval+1)*scanStepCount)
	if position+length+8 > len(m.plain) {
		return 0
	}

	// The end of a match is compared first, because its start is often common.
	plain, probe, mask := m.plain, position+max(length-8, 0), ^uint64(0)>>(8*max(8-length, 0))
	word, comparisonCount := binary.LittleEndian.Uint64(plain[probe:]), 0
	for distance := start; distance <= limit && comparisonCount < maxComparisonCount; distance += stride {
		if (binary.LittleEndian.Uint64(plain[probe-distance:])^word)&mask != 0 {
			continue
		}
		if comparisonCount++; bytes.Equal(plain[position:][:length], plain[position-distance:][:length]) {
			return distance
		}
	}
	return 0
}
