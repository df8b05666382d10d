package lz

import (
	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

const (
	// zstdReadSize is the number of bytes that a hash reads.
	zstdReadSize = 8
	// zstdStepInterval is the number of literals after which the search takes longer steps.
	zstdStepInterval = 256
)

// zstdMatcher makes the same decisions as lib/compress/zstd_double_fast.c of zstd 1.5.1 to 1.5.7, by Meta Platforms
// (BSD 3-Clause). That is the default level. It keeps the latest position, plus 1, of each hash of minMatch and of 8 bytes.
type zstdMatcher struct {
	zstdParameters
	plain                 []byte
	shortTable, longTable []int32
	// historyStart is the first offset that the current job knows.
	historyStart int

	// The state of the current block. Matches lie at or after lowLimit.
	sequences                   []Sequence
	lowLimit, literalStart, end int
	// distances holds the two repeated distances. Zero is none.
	distances [2]int
}

func (m *zstdMatcher) load32(position int) uint32 { return littleEndian.Uint32(m.plain[position:]) }
func (m *zstdMatcher) load64(position int) uint64 { return littleEndian.Uint64(m.plain[position:]) }

func (m *zstdMatcher) getShortSlot(position int) *int32 {
	return &m.shortTable[m.load64(position)*m.getHashFactor()>>((64-m.shortLog)&63)]
}

func (m *zstdMatcher) getLongSlot(position int) *int32 {
	return &m.longTable[m.load64(position)*0xCF1BBCDCB7A56463>>((64-m.longLog)&63)]
}

// exchangeSlots returns the latest positions with the hashes of position, or -1, and replaces them.
func (m *zstdMatcher) exchangeSlots(position int) (shortSource, longSource int) {
	shortSlot, longSlot := m.getShortSlot(position), m.getLongSlot(position)
	shortSource, longSource = int(*shortSlot)-1, int(*longSlot)-1
	*shortSlot, *longSlot = int32(position+1), int32(position+1)
	return shortSource, longSource
}

// startBlock reports whether the block starts a job, which knows only the bytes from m.historyStart on.
func (m *zstdMatcher) startBlock(start, end int, repeats Repeats) (isNewJob bool) {
	m.sequences, m.literalStart, m.end = m.sequences[:0], start, end
	m.distances = [2]int{int(repeats[0]), int(repeats[1])}
	if isNewJob = m.mode == modeJobs && start > 0 && start%m.getJobSize() == 0; isNewJob {
		m.historyStart, m.distances = start-m.getOverlapSize(), [2]int{}
	}
	return isNewJob
}

// dropDistantRepeats clears the repeated distances that exceed the window at position.
func (m *zstdMatcher) dropDistantRepeats(position int) {
	for index, distance := range m.distances {
		if distance > min(position-m.historyStart, 1<<m.windowLog) {
			m.distances[index] = 0
		}
	}
}

func (m *zstdMatcher) FindSequences(start, end int, repeats Repeats) []Sequence {
	if m.startBlock(start, end, repeats) {
		m.indexOverlap(start)
	}
	windowSize := 1 << m.windowLog
	m.lowLimit = max(m.historyStart, end-windowSize)
	if ringStart := start - start%(windowSize+MaxZstdBlockSize); m.mode == modeRing && ringStart > m.lowLimit {
		m.searchWrappedBlock(ringStart)
		return m.sequences
	}

	position := start + arith.ToInt(start == m.lowLimit)
	for m.dropDistantRepeats(position); position >= 0; {
		position = m.searchSequence(position)
	}
	return m.sequences
}

// indexOverlap replaces the tables by those of the history before start.
func (m *zstdMatcher) indexOverlap(start int) {
	const fillStep = 3
	clear(m.shortTable)
	clear(m.longTable)
	for position := m.historyStart; position+fillStep-1 <= start-zstdReadSize; position += fillStep {
		m.exchangeSlots(position)
	}
}

func (m *zstdMatcher) measureMatch(position, source int) int {
	return match.CountEqual(m.plain[position:m.end], m.plain[source:])
}

func (m *zstdMatcher) isRepeated(position, distance int) bool {
	return distance > 0 && distance <= position && m.load32(position-distance) == m.load32(position)
}

// searchSequence adds the next sequences and returns their end, or -1 at the end of the block.
func (m *zstdMatcher) searchSequence(position int) int {
	minSource := m.lowLimit + arith.ToInt(!m.isRecent)
	for step, next, stepEnd := 1, position+1, position+zstdStepInterval; next <= m.end-zstdReadSize; position, next = next, next+step {
		shortSource, source := m.exchangeSlots(position)
		if m.isRepeated(position+1, m.distances[0]) {
			return m.finishSequence(position, m.addRepeat(position+1), 0)
		}

		start, nextSlot := position, m.getLongSlot(next)
		if source < minSource || m.load64(source) != m.load64(position) {
			if shortSource < minSource || m.load32(shortSource) != m.load32(position) {
				if next >= stepEnd {
					step, stepEnd = step+1, stepEnd+zstdStepInterval
				}
				continue
			}
			source = shortSource
			if later := int(*nextSlot) - 1; later > m.lowLimit && m.load64(later) == m.load64(next) &&
				(!m.isRecent || m.measureMatch(next, later) > m.measureMatch(position, source)) {
				start, source = next, later
			}
		}
		if step < 4 {
			*nextSlot = int32(next + 1)
		}
		return m.finishSequence(position, m.addMatch(start, source, m.lowLimit), 0)
	}
	return -1
}

// searchWrappedBlock is the search of a block whose window starts before the ring buffer does, at ringStart.
func (m *zstdMatcher) searchWrappedBlock(ringStart int) {
	for position := m.literalStart; position < m.end-zstdReadSize; {
		shortSource, source := m.exchangeSlots(position)
		start := position
		switch {
		case m.isWrappedRepeat(position+1, m.distances[0], ringStart):
			position = m.finishSequence(position, m.addRepeat(position+1), ringStart)
			continue
		case source > m.lowLimit && m.load64(source) == m.load64(position):
		case shortSource > m.lowLimit && m.load32(shortSource) == m.load32(position):
			slot := m.getLongSlot(position + 1)
			later := int(*slot) - 1
			if *slot, source = int32(position+2), shortSource; later > m.lowLimit && m.load64(later) == m.load64(position+1) {
				start, source = position+1, later
			}
		default:
			position += (position-m.literalStart)/zstdStepInterval + 1
			continue
		}

		minSource := m.lowLimit
		if source >= ringStart {
			minSource = ringStart
		}
		position = m.finishSequence(position, m.addMatch(start, source, minSource), ringStart)
	}
}

// isWrappedRepeat is isRepeated for a source that must not span ringStart, unless that is zero.
func (m *zstdMatcher) isWrappedRepeat(position, distance, ringStart int) bool {
	source := position - distance
	return (ringStart == 0 || (source >= m.lowLimit && (source >= ringStart || source+4 <= ringStart))) && m.isRepeated(position, distance)
}

// addRepeat adds a match at the first repeated distance, and returns its end.
func (m *zstdMatcher) addRepeat(start int) int {
	length := m.measureMatch(start, start-m.distances[0])
	m.sequences = append(m.sequences, Sequence{int32(start), int32(length), int32(m.distances[0]), 1})
	return start + length
}

// addMatch extends a match backward to minSource, adds it and returns its end.
func (m *zstdMatcher) addMatch(start, source, minSource int) int {
	end := start + m.measureMatch(start, source)
	for start > m.literalStart && source > minSource && m.plain[start-1] == m.plain[source-1] {
		start, source = start-1, source-1
	}
	m.sequences = append(m.sequences, Sequence{Start: int32(start), Length: int32(end - start), Distance: int32(start - source)})
	m.distances = [2]int{start - source, m.distances[0]}
	return end
}

// finishSequence indexes the match that was found at searched, adds the repeats that follow its end, and returns their end.
func (m *zstdMatcher) finishSequence(searched, end, ringStart int) int {
	if end <= m.end-zstdReadSize {
		*m.getLongSlot(searched + 2), *m.getShortSlot(searched + 2) = int32(searched+3), int32(searched+3)
		*m.getLongSlot(end - 2), *m.getShortSlot(end - 1) = int32(end-1), int32(end)
	}
	for end <= m.end-zstdReadSize && m.isWrappedRepeat(end, m.distances[1], ringStart) {
		m.distances = [2]int{m.distances[1], m.distances[0]}
		m.exchangeSlots(end)
		end = m.addRepeat(end)
	}
	m.literalStart = end
	return end
}
