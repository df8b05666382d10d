package lz

import "github.com/wisp-registry/wisp/internal/delta/match"

const (
	lz4IndependentID MatcherID = 1
	lz4LinkedID      MatcherID = 2
	// maxLZ4MatcherBlockSize bounds the memory of the predicted sequences. It is the largest block of a frame.
	maxLZ4MatcherBlockSize = 4 << 20

	lz4Prime5 = 889523592379
	// An independent block below lz4SmallBlockSize uses a table of twice as many slots.
	lz4SmallBlockSize = 1<<16 + lz4MatchMargin - 1
)

// lz4Matcher makes the same decisions as LZ4_compress_generic in lib/lz4.c of LZ4 1.9 and 1.10 on a 64-bit machine,
// by Yann Collet (BSD 2-Clause). That is the default level.
type lz4Matcher struct {
	plain             []byte
	isLinked, isSmall bool
	// lowLimit is the first offset that the current block may match.
	lowLimit  int
	table     [1 << 13]int32
	sequences []Sequence
}

// exchangeSlot returns the latest position with the hash of position, and replaces it.
func (m *lz4Matcher) exchangeSlot(position int) (source int) {
	word := littleEndian.Uint64(m.plain[position:])
	slot := &m.table[word<<24*lz4Prime5>>52]
	if m.isSmall {
		slot = &m.table[uint32(word)*lz4Prime4>>19]
	}
	source, *slot = m.lowLimit+int(*slot), int32(position-m.lowLimit)
	return source
}

func (m *lz4Matcher) isMatch(position, source int) bool {
	return source < position && position-source <= MaxLZ4Distance && littleEndian.Uint32(m.plain[source:]) == littleEndian.Uint32(m.plain[position:])
}

// searchMatch returns a position of limit if there is no match. Its step grows with each 64 attempts.
func (m *lz4Matcher) searchMatch(position, limit int) (_, source int) {
	for attempt, step := 64, 1; position+step <= limit; attempt++ {
		if source = m.exchangeSlot(position); m.isMatch(position, source) {
			return position, source
		}
		position, step = position+step, attempt>>6
	}
	return limit, 0
}

func (m *lz4Matcher) FindSequences(start, end int, _ Repeats) []Sequence {
	if m.sequences = m.sequences[:0]; end-start <= lz4MatchMargin || end-start > maxLZ4MatcherBlockSize {
		return nil
	}
	if !m.isLinked {
		m.lowLimit, m.isSmall, m.table = start, end-start < lz4SmallBlockSize, [len(m.table)]int32{}
	}
	m.exchangeSlot(start)

	for literalStart, limit := start, end-lz4MatchMargin+1; literalStart < limit; {
		position, source := m.searchMatch(literalStart+1, limit)
		if position == limit {
			break
		}
		for position > literalStart && source > m.lowLimit && m.plain[position-1] == m.plain[source-1] {
			position, source = position-1, source-1
		}

		for isMatch := true; isMatch; {
			length := 4 + match.CountEqual(m.plain[position+4:end-lz4LiteralMargin], m.plain[source+4:])
			m.sequences = append(m.sequences, Sequence{Start: int32(position), Length: int32(length), Distance: int32(position - source)})
			if position += length; position >= limit {
				break
			}
			m.exchangeSlot(position - 2)
			source = m.exchangeSlot(position)
			isMatch = m.isMatch(position, source)
		}
		literalStart = position
	}
	return m.sequences
}
