package lz

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

// The matchers of zstd make the same decisions as lib/compress/zstd_double_fast.c of zstd 1.5.1 to 1.5.7, by Meta
// Platforms (BSD 3-Clause), with the parameters of clevels.h and the jobs of zstdmt_compress.c. That is the default level.

// inputMode states how the compressor received its input.
type inputMode int

const (
	// modeWhole is one call with all input.
	modeWhole inputMode = iota
	// modeJobs is the multithreaded mode, which the zstd command always uses. Each job starts with empty tables.
	modeJobs
	// modeRing is the single-threaded streaming mode, which copies the input to a ring buffer.
	modeRing
	modeCount
)

// zstdParameters are the fields of a MatcherID.
type zstdParameters struct {
	windowLog, shortLog, longLog, minMatch int
	mode                                   inputMode
	// isRecent is set from version 1.5.7.
	isRecent bool
}

const (
	minZstdWindowLog, maxZstdWindowLog = 10, 21
	minZstdTableLog, maxZstdTableLog   = 6, 18
	// zstdReadSize is the number of bytes that a hash reads.
	zstdReadSize = 8
	// zstdStepInterval is the number of literals after which the search takes longer steps.
	zstdStepInterval = 256
)

// zstdLevels holds the window, table and match sizes of the levels, by the largest input for which they apply.
var zstdLevels = []struct {
	maxSize int
	levels  [][4]int
}{
	{16 << 10, [][4]int{{14, 14, 15, 4}}},
	{128 << 10, [][4]int{{17, 15, 16, 5}, {17, 17, 17, 4}}},
	{256 << 10, [][4]int{{18, 16, 16, 4}, {18, 14, 14, 5}}},
	{MaxPlainSize, [][4]int{{21, 16, 17, 5}, {21, 18, 18, 5}}},
}

func (p zstdParameters) getID() MatcherID {
	return MatcherID(p.windowLog<<16 | p.shortLog<<11 | p.longLog<<6 | p.minMatch<<3 | int(p.mode)<<1 | arith.ToInt(p.isRecent))
}

func listZstdMatchers(frame *Frame) (ids []MatcherID) {
	size := frame.PlainSize()
	addLevel := func(level [4]int, maxWindowLog int) {
		p := zstdParameters{windowLog: min(level[0], maxWindowLog), minMatch: level[3]}
		p.shortLog, p.longLog = min(level[1], p.windowLog), min(level[2], p.windowLog+1)
		for p.windowLog = max(p.windowLog, minZstdWindowLog); p.mode < modeCount && (p.mode == modeWhole || size > 1<<p.windowLog); p.mode++ {
			for _, p.isRecent = range []bool{false, true} {
				if !slices.Contains(ids, p.getID()) {
					ids = append(ids, p.getID())
				}
			}
		}
	}

	// A compressor that knows the size reduces its tables.
	sized := zstdLevels
	for size > sized[0].maxSize {
		sized = sized[1:]
	}
	for _, level := range sized[0].levels {
		addLevel(level, max(getBitLength(size-1), minZstdTableLog))
	}
	for _, level := range zstdLevels[len(zstdLevels)-1].levels {
		addLevel(level, maxZstdWindowLog)
	}
	return ids
}

// zstdMatcher keeps the latest position, plus 1, of each hash of minMatch and of 8 bytes.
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

func newZstdMatcher(id MatcherID, plain []byte) (Matcher, error) {
	p := zstdParameters{int(id >> 16), int(id >> 11 & 31), int(id >> 6 & 31), int(id >> 3 & 7), inputMode(id >> 1 & 3), id&1 != 0}
	if p.windowLog < minZstdWindowLog || p.windowLog > maxZstdWindowLog || min(p.shortLog, p.longLog) < minZstdTableLog ||
		max(p.shortLog, p.longLog) > maxZstdTableLog || p.minMatch != 4 && p.minMatch != 5 || p.mode == modeCount {
		return nil, newInvalidError("zstd matcher %+v does not exist", p)
	}
	return &zstdMatcher{zstdParameters: p, plain: plain, shortTable: make([]int32, 1<<p.shortLog), longTable: make([]int32, 1<<p.longLog)}, nil
}

func (m *zstdMatcher) load32(position int) uint32 { return littleEndian.Uint32(m.plain[position:]) }
func (m *zstdMatcher) load64(position int) uint64 { return littleEndian.Uint64(m.plain[position:]) }

func (m *zstdMatcher) getShortSlot(position int) *int32 {
	if m.minMatch == 4 {
		return &m.shortTable[m.load32(position)*lz4Prime4>>((32-m.shortLog)&31)]
	}
	return &m.shortTable[m.load64(position)<<24*lz4Prime5>>((64-m.shortLog)&63)]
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

func (m *zstdMatcher) FindSequences(start, end int, repeats Repeats) []Sequence {
	m.sequences, m.literalStart, m.end = m.sequences[:0], start, end
	m.distances = [2]int{int(repeats[0]), int(repeats[1])}
	windowSize := 1 << m.windowLog
	if m.mode == modeJobs && start > 0 && start%max(4*windowSize, 1<<20) == 0 {
		m.startJob(start, windowSize/8)
	}

	m.lowLimit = max(m.historyStart, end-windowSize)
	if ringStart := start - start%(windowSize+MaxZstdBlockSize); m.mode == modeRing && ringStart > m.lowLimit {
		m.searchWrappedBlock(ringStart)
		return m.sequences
	}

	position := start + arith.ToInt(start == m.lowLimit)
	for index, distance := range m.distances {
		if distance > min(position-m.historyStart, windowSize) {
			m.distances[index] = 0
		}
	}
	for position >= 0 {
		position = m.searchSequence(position)
	}
	return m.sequences
}

// startJob replaces the tables by those of the overlapSize bytes before start.
func (m *zstdMatcher) startJob(start, overlapSize int) {
	const fillStep = 3
	clear(m.shortTable)
	clear(m.longTable)
	m.historyStart, m.distances = start-overlapSize, [2]int{}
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
	return (ringStart == 0 || source >= m.lowLimit && (source >= ringStart || source+4 <= ringStart)) && m.isRepeated(position, distance)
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
