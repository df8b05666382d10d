package deflate

import "time"

// klauspostModel models level 1 or level 5, the default, of github.com/klauspost/compress/flate. Both divide the
// input into chunks of 65,535 bytes, find a match of any length, extend it backward and split it into tokens.
type klauspostModel struct{ level int }

const (
	// klauspostMargin is the number of bytes at the end of a chunk that are not probed.
	klauspostMargin = 11
	// Offsets in hashTables.heads of level 5's tables of the last and second-last position of a 7-byte hash.
	longTableOffset  = 1 << 15
	olderTableOffset = 1 << 15
)

// longMatch is a match of any length. An empty one marks the end of a run of literals.
type longMatch struct{ start, end, distance int }

func (m longMatch) getLength() int { return m.end - m.start }

type klauspostPredictor struct {
	klauspostModel
	plain    []byte
	tables   *hashTables
	chunkEnd int
	// nextProbe is the position that the last search would have probed next.
	nextProbe int
	// match is preceded by literals and yields the tokens up to its end.
	match     longMatch
	predicted token
}

func (m klauspostModel) newPredictor(plain []byte, tables *hashTables) predictor {
	clear(tables.heads[:3<<15])
	return &klauspostPredictor{klauspostModel: m, plain: plain, tables: tables}
}

func (m klauspostModel) estimateTimePerByte() time.Duration { return time.Duration(10 + 4*m.level) }

func (p *klauspostPredictor) startBlock(position int) {
	p.chunkEnd, p.match = min(position+maxStoredSize, len(p.plain)), longMatch{position, position, 0}
}

func (p *klauspostPredictor) predictToken(position int) token {
	if position >= p.chunkEnd {
		p.startBlock(position)
	}
	if position >= p.match.end {
		p.match = p.findMatch(position)
	}
	switch length := p.match.end - position; {
	case position < p.match.start || length < minMatchLength:
		p.predicted = literalToken
	case length > maxMatchLength && length <= maxMatchLength+minMatchLength:
		p.predicted = newMatch(maxMatchLength-minMatchLength, p.match.distance)
	default:
		p.predicted = newMatch(min(length, maxMatchLength), p.match.distance)
	}
	return p.predicted
}

func (p *klauspostPredictor) acceptToken(position int, actual token) {
	if actual != p.predicted && actual != literalToken {
		p.match, p.nextProbe = p.extendForward(position-actual.getDistance(), position, p.chunkEnd), position
	}
}

// findMatch returns the next match at or after literalStart, which is where p.match ends.
func (p *klauspostPredictor) findMatch(literalStart int) (match longMatch) {
	probe, isAfterMatch := literalStart, p.match.getLength() > 0
	if isAfterMatch {
		probe = max(probe, p.nextProbe+1)
	}
	switch {
	case probe >= p.chunkEnd-klauspostMargin:
	case p.level == 1:
		match = p.searchLevel1(literalStart, probe, isAfterMatch)
	default:
		if isAfterMatch {
			p.indexMatch(probe-p.match.getLength(), probe)
		}
		match = p.improveMatch(p.searchLevel5(literalStart, probe))
	}
	if match.getLength() == 0 {
		return longMatch{p.chunkEnd, p.chunkEnd, 0}
	}
	for match.start > max(literalStart, match.distance) && p.plain[match.start-1] == p.plain[match.start-1-match.distance] {
		match.start--
	}
	return match
}

func (p *klauspostPredictor) extendForward(source, position, end int) longMatch {
	return longMatch{position, position + measureMatch(p.plain, source, position, end), position - source}
}

// checkCandidate returns the match of source at position, of 4 to maxLength bytes, or an empty one.
func (p *klauspostPredictor) checkCandidate(source, position, maxLength int) longMatch {
	if source >= position || position-source >= windowSize || source < 0 || loadUint32(p.plain, source) != loadUint32(p.plain, position) {
		return longMatch{}
	}
	return p.extendForward(source, position, min(position+maxLength, p.chunkEnd))
}

func (p *klauspostPredictor) hashFiveBytes(position int) uint32 {
	return uint32(loadUint64(p.plain, position) << 24 * 889523592379 >> 49)
}

func (p *klauspostPredictor) probeLevel1(position int) longMatch {
	return p.checkCandidate(p.tables.replaceHead(p.hashFiveBytes(position), position), position, maxStoredSize)
}

func (p *klauspostPredictor) searchLevel1(literalStart, probe int, isAfterMatch bool) longMatch {
	if isAfterMatch {
		p.tables.replaceHead(p.hashFiveBytes(probe-2), probe-2)
		if match := p.probeLevel1(probe); match.getLength() > 0 {
			return match
		}
		probe++
	}
	for ; ; probe = p.nextProbe {
		second := probe + 2 + (probe-literalStart)>>5
		if second > p.chunkEnd-klauspostMargin {
			return longMatch{}
		}
		match := p.probeLevel1(probe)
		if p.nextProbe = second; match.getLength() == 0 {
			match = p.probeLevel1(second)
			p.nextProbe++
		}
		if match.getLength() > 0 {
			p.tables.replaceHead(p.hashFiveBytes(second), p.nextProbe)
			return match
		}
	}
}

func (p *klauspostPredictor) hashSevenBytes(position int) uint32 {
	return longTableOffset + uint32(loadUint64(p.plain, position)<<8*58295818150454627>>49)
}

func (p *klauspostPredictor) insertShort(position int) int {
	return p.tables.replaceHead(loadUint32(p.plain, position)*2654435761>>17, position)
}

func (p *klauspostPredictor) insertLong(position int) [2]int {
	hash := p.hashSevenBytes(position)
	last := p.tables.replaceHead(hash, position)
	return [2]int{last, p.tables.replaceHead(hash+olderTableOffset, last)}
}

func chooseLonger(preferred, other longMatch) longMatch {
	if other.getLength() > preferred.getLength() {
		return other
	}
	return preferred
}

func (p *klauspostPredictor) checkCandidates(sources [2]int, position int) longMatch {
	return chooseLonger(p.checkCandidate(sources[0], position, maxMatchLength), p.checkCandidate(sources[1], position, maxMatchLength))
}

func (p *klauspostPredictor) searchLevel5(literalStart, probe int) longMatch {
	for ; ; probe = p.nextProbe {
		if p.nextProbe = probe + 1 + (probe-literalStart)>>6; p.nextProbe > p.chunkEnd-klauspostMargin {
			return longMatch{}
		}
		shortSource := p.insertShort(probe)
		if match := p.checkCandidates(p.insertLong(probe), probe); match.getLength() > 0 {
			p.insertShort(p.nextProbe)
			p.insertLong(p.nextProbe)
			return match
		}
		if match := p.checkCandidate(shortSource, probe, maxMatchLength); match.getLength() > 0 {
			p.insertShort(p.nextProbe)
			return chooseLonger(match, p.checkCandidates(p.insertLong(p.nextProbe), p.nextProbe))
		}
	}
}

// improveMatch extends a match of the maximum token length. For a short match, it tries the source
// that the bytes after the match suggest, starting two bytes later.
func (p *klauspostPredictor) improveMatch(match longMatch) longMatch {
	switch length := match.getLength(); {
	case length == maxMatchLength:
		return p.extendForward(match.start-match.distance, match.start, p.chunkEnd)
	case length > 0 && length < 30 && match.end < p.chunkEnd-klauspostMargin:
		source := p.tables.getHead(p.hashSevenBytes(match.end)) - length
		return chooseLonger(match, p.checkCandidate(source+2, match.start+2, maxStoredSize))
	}
	return match
}

// indexMatch adds the positions that level 5 samples from a match to the tables.
func (p *klauspostPredictor) indexMatch(start, end int) {
	p.insertShort(start + 1)
	p.insertLong(start + 1)
	p.insertLong(start + 2)
	p.insertShort(start + 3)
	for position := start + 5; position < end-1; position += 3 {
		p.insertLong(position)
		p.insertShort(position + 1)
	}
	p.insertShort(end - 1)
	p.insertLong(end - 1)
}
