package lz

import "github.com/wisp-registry/wisp/internal/delta/arith"

const (
	// An element of a row is a position plus 1, modulo 1<<24, above tagBits further bits of its hash.
	tagBits              = 8
	minRowLog, maxRowLog = 4, 6
	// Up to maxChainWindowLog, zstd searches hash chains. They are equivalent to a row without tags for each hash.
	maxChainWindowLog = 14
	// After a match of over maxIndexedLength bytes, only some of its positions are indexed.
	maxIndexedLength = 384
	// With steps above maxIndexedStep, recent versions index only the positions that they search.
	maxIndexedStep = 8
)

// lazyMatcher makes the same decisions as lib/compress/zstd_lazy.c of zstd 1.5.1 to 1.5.7, by Meta Platforms
// (BSD 3-Clause). That includes level 5, which is the default for fatbins.
type lazyMatcher struct {
	*zstdMatcher
	// rows has 1<<rowLog elements for each hash, of which the latest rowCapacity are valid.
	rows []uint32
	// cursors holds the index of the latest element of each row.
	cursors                        []uint8
	rowLog, rowCapacity, hashShift int
	tagMask                        uint32
	// No search starts in the last margin bytes of a block.
	margin, indexedEnd int
	isSkipping         bool
}

// lazyMatch has a distance of 0 for the first repeated distance.
type lazyMatch struct{ start, length, distance int }

// estimateGain weighs each byte of c by factor against the bits of its offset.
func (c lazyMatch) estimateGain(factor int) int {
	return c.length*factor - (arith.GetBitLength(c.distance+3)-1)*arith.ToInt(c.distance > 0)
}

// newLazyMatcher returns nil if the tables of parameters are too large.
func newLazyMatcher(parameters *zstdMatcher) *lazyMatcher {
	m, rowCountLog := &lazyMatcher{zstdMatcher: parameters, rowLog: parameters.searchLog, margin: zstdReadSize}, parameters.longLog
	if m.windowLog > maxChainWindowLog {
		m.rowLog, m.tagMask, m.margin = max(m.rowLog, minRowLog), 1<<tagBits-1, 2*zstdReadSize
		rowCountLog -= m.rowLog
	}
	if m.rowLog > maxRowLog || rowCountLog+m.rowLog > maxExtendedTableLog {
		return nil
	}
	m.rowCapacity, m.hashShift = 1<<m.rowLog-arith.ToInt(m.isRecent && m.tagMask != 0), 64-tagBits-rowCountLog
	m.rows, m.cursors = make([]uint32, 1<<(rowCountLog+m.rowLog)), make([]uint8, 1<<rowCountLog)
	return m
}

func (m *lazyMatcher) FindSequences(start, end int, repeats Repeats) []Sequence {
	if m.startBlock(start, end, repeats) {
		clear(m.rows)
		m.indexRange(m.historyStart, start-zstdReadSize)
		m.indexedEnd = start
	}
	if excess := start - m.indexedEnd - maxIndexedLength; excess > 0 {
		m.indexedEnd = start - min(excess, maxIndexedLength/2)
	}

	m.lowLimit = max(m.historyStart, start-1<<m.windowLog)
	position, limit := max(start, 1), end-m.margin
	m.dropDistantRepeats(position)
	for m.isSkipping = false; position < limit; {
		if best := m.selectMatch(position, limit); best.length > 0 {
			position, m.isSkipping = m.addSequences(best, limit), false
			continue
		}
		step := (position-m.literalStart)/zstdStepInterval + 1
		position, m.isSkipping = position+step, m.isRecent && step > maxIndexedStep
	}
	return m.sequences
}

// addSequences adds best and the repeats that follow it up to limit, and returns their end.
func (m *lazyMatcher) addSequences(best lazyMatch, limit int) (end int) {
	if best.distance == 0 {
		end = m.addRepeat(best.start)
	} else {
		end = m.addMatch(best.start, best.start-best.distance, m.lowLimit)
	}
	for end <= limit && m.isRepeated(end, m.distances[1]) {
		m.distances = [2]int{m.distances[1], m.distances[0]}
		end = m.addRepeat(end)
	}
	m.literalStart = end
	return end
}

// selectMatch returns the match at position, or a better one that starts up to limit, or the zero value.
func (m *lazyMatcher) selectMatch(position, limit int) lazyMatch {
	best := m.findRepeat(position + 1)
	if best.length > 0 && m.strategy == strategyGreedy {
		return best
	}
	if found := m.searchRow(position); found.length > best.length {
		best = found
	}

	for depth := 1; best.length > 0 && depth <= m.strategy-strategyGreedy && position < limit; depth++ {
		position++
		if repeat := m.findRepeat(position); repeat.length > 0 && repeat.estimateGain(2+depth) > best.estimateGain(2+depth)+1 {
			best = repeat
		}
		if found := m.searchRow(position); found.length > 0 && found.estimateGain(4) > best.estimateGain(4)+1+3*depth {
			best, depth = found, 0
		}
	}
	return best
}

func (m *lazyMatcher) findRepeat(position int) lazyMatch {
	if !m.isRepeated(position, m.distances[0]) {
		return lazyMatch{}
	}
	return lazyMatch{start: position, length: m.measureMatch(position, position-m.distances[0])}
}

// searchRow returns the nearest of the longest matches at position, or the zero value.
func (m *lazyMatcher) searchRow(position int) (best lazyMatch) {
	m.indexUpTo(position)
	hash := m.load64(position) * m.getHashFactor() >> (m.hashShift & 63)
	row, cursor := m.rows[hash>>tagBits<<m.rowLog:][:1<<m.rowLog], int(m.cursors[hash>>tagBits])
	window, attemptCount, probe := min(position-m.historyStart, 1<<m.windowLog), 1<<m.searchLog, position
	for age := 0; age < m.rowCapacity && attemptCount > 0 && probe+4 <= m.end; age++ {
		element := row[(cursor-age)&(len(row)-1)]
		if (element^uint32(hash))&m.tagMask != 0 {
			continue
		}
		distance := (position + 1 - int(element>>tagBits)) & (1<<(32-tagBits) - 1)
		if distance == 0 || distance > window {
			break
		}
		// The 4 bytes at probe end with the first that a longer match must have.
		if attemptCount--; m.load32(probe) == m.load32(probe-distance) {
			if length := m.measureMatch(position, position-distance); length > best.length {
				best, probe = lazyMatch{position, length, distance}, position+length-3
			}
		}
	}

	if m.tagMask != 0 {
		m.indexRange(position, position+1)
		m.indexedEnd++
	}
	return best
}

func (m *lazyMatcher) indexUpTo(end int) {
	const headCount, tailCount = 96, 32
	switch start := m.indexedEnd; {
	case m.isSkipping:
		m.indexRange(start, min(end, start+arith.ToInt(m.tagMask == 0)))
	case m.tagMask != 0 && end-start > maxIndexedLength:
		m.indexRange(start, start+headCount)
		m.indexRange(end-tailCount, end)
	default:
		m.indexRange(start, end)
	}
	m.indexedEnd = end
}

func (m *lazyMatcher) indexRange(start, end int) {
	plain, rows, cursors, factor, shift, rowLog := m.plain, m.rows, m.cursors, m.getHashFactor(), m.hashShift&63, m.rowLog&7
	for position := start; position < end; position++ {
		hash := littleEndian.Uint64(plain[position:position+8]) * factor >> shift
		cursor := cursors[hash>>tagBits] + 1
		cursors[hash>>tagBits] = cursor
		rows[hash>>tagBits<<rowLog|uint64(cursor)&(1<<rowLog-1)] = uint32(position+1)<<tagBits | uint32(uint8(hash))
	}
}
