package match

import (
	"math/bits"
)

// path is a sequence of matches, linked from last to first.
type path struct {
	Match
	previous *path
}

// state is the cheapest known path to a target offset, among those that end in a given way.
type state struct {
	path
	cost int
}

// candidate is a state whose last match is still growing.
type candidate struct {
	state
	lastMismatch int
	// expiry is the offset from which the candidate is dropped instead of restarted.
	expiry int
	// differences holds the last 8 distinct byte differences. Moved references repeat them.
	differences uint64
}

func (m *matcher) findBestCandidate() candidate {
	result := candidate{state: m.best}
	for index := range m.beam {
		if m.beam[index].Diagonal() == m.best.Diagonal() {
			result.differences = m.beam[index].differences
		}
	}
	return result
}

func (m *matcher) estimateSwitchCost(from *state, diagonal int) int {
	distance := max(diagonal-from.Diagonal(), from.Diagonal()-diagonal)
	distance = min(distance, max(diagonal-m.stable[0], m.stable[0]-diagonal))
	return m.switchCost + distanceBitCost*bits.Len(uint(distance))
}

// addCandidate enters diagonal into the beam, starting at the cheapest offset up to offset.
func (m *matcher) addCandidate(offset, diagonal int) {
	worst := 0
	for index := range m.beam {
		if m.beam[index].Diagonal() == diagonal {
			return
		}
		if m.beam[index].cost > m.beam[worst].cost {
			worst = index
		}
	}
	bestStart, bestCost := offset, m.best.cost
	var extension candidate
	for start := offset - 1; start >= max(m.historyStart, offset-historyLength+1, -diagonal); start-- {
		if difference := m.target[start] - m.base[start+diagonal]; difference != 0 {
			extension.addMismatch(-start, difference, m.literalCost, m.mismatchPenalty)
		}
		cost := m.history[start%historyLength].cost + extension.cost
		if cost < bestCost {
			bestStart, bestCost = start, cost
		} else if cost > bestCost+m.switchCost {
			break
		}
	}
	if len(m.beam) < beamWidth {
		worst, m.beam = len(m.beam), m.beam[:len(m.beam)+1]
	}
	from := &m.history[bestStart%historyLength]
	next := Match{int32(bestStart), int32(bestStart + diagonal), int32(offset - bestStart)}
	m.beam[worst] = candidate{state: state{path{next, m.retainPath(from)}, bestCost + m.estimateSwitchCost(from, diagonal)}}
	m.beam[worst].differences = extension.differences
	m.beam[worst].expiry = offset + candidateRange/16
}

// retainPath returns a copy of from's path on the heap.
func (m *matcher) retainPath(from *state) *path {
	if m.retained == nil || *m.retained != from.path {
		m.retained = new(from.path)
	}
	return m.retained
}

func (c *candidate) addMismatch(offset int, difference byte, literalCost, penalty int) {
	const ones = 0x0101010101010101
	switch comparison := c.differences ^ uint64(difference)*ones; {
	case (comparison-ones)&^comparison&(ones<<7) != 0: // One of the bytes is zero.
		c.cost += repeatedMismatchCost
	case offset == c.lastMismatch+1:
		c.cost, c.differences = c.cost+max(nextMismatchCost, literalCost+8), c.differences<<8|uint64(difference)
	default:
		c.cost, c.differences = c.cost+max(firstMismatchCost, literalCost+16), c.differences<<8|uint64(difference)
	}
	c.cost, c.lastMismatch = c.cost+penalty, offset
}

// advanceStates extends every state by the target byte at offset.
func (m *matcher) advanceStates(offset int) {
	value := m.target[offset]
	leader, leaderCost := -1, m.best.cost+m.literalCost
	if value == 0 {
		leaderCost = m.best.cost + zeroLiteralCost
	}
	for index := 0; index < len(m.beam); index++ {
		c := &m.beam[index]
		baseOffset := offset + c.Diagonal()
		if baseOffset >= len(m.base) || (c.cost > m.best.cost+m.switchCost && !m.restartCandidate(c, offset)) {
			*c, m.beam = m.beam[len(m.beam)-1], m.beam[:len(m.beam)-1]
			index--
			continue
		}
		if difference := value - m.base[baseOffset]; difference != 0 {
			c.addMismatch(offset, difference, m.literalCost, m.mismatchPenalty)
		}
		if c.Length++; c.cost < leaderCost {
			leader, leaderCost = index, c.cost
		}
	}
	if m.best.cost = leaderCost; leader >= 0 {
		m.best.path, m.beam[leader].expiry = m.beam[leader].path, offset+candidateRange
	}
}

// restartCandidate restarts c's match at offset if that is cheaper. It returns false if c has expired.
func (m *matcher) restartCandidate(c *candidate, offset int) bool {
	if cost := m.best.cost + m.estimateSwitchCost(&m.best, c.Diagonal()); cost < c.cost {
		c.state = state{path{Match{int32(offset), int32(offset + c.Diagonal()), 0}, m.retainPath(&m.best)}, cost}
		return offset < c.expiry
	}
	return true
}
