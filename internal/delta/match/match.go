// Package match aligns a target with a base. Hashed seeds propose diagonals (differences between base
// and target offsets), and a beam search finds the cheapest path through diagonals and literal bytes.
// Only encoders use the search, so it can change without a change of format.
package match

import (
	"context"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/parallel"
)

// Match is a range of the target that resembles a range of the base. The ranges need not be equal.
type Match struct{ TargetStart, BaseStart, Length int32 }

// TargetEnd returns the target offset that follows the match.
func (m Match) TargetEnd() int { return int(m.TargetStart + m.Length) }

// Diagonal returns the base offset minus the target offset.
func (m Match) Diagonal() int { return int(m.BaseStart - m.TargetStart) }

// Estimated costs, in 1/8 bit.
const (
	minLiteralCost       = 22
	zeroLiteralCost      = 12
	firstMismatchCost    = 60
	nextMismatchCost     = 40
	repeatedMismatchCost = 12
	distanceBitCost      = 15
	largeBaseStride      = 3
	candidateRange       = 600
)

// Limits on the search. Intervals and thresholds are costs; ranges and lengths are bytes.
const (
	searchInterval = 36
	globalRange    = 48
	skipLength     = 64
)

const (
	costBlockSize = 8 << 10
	beamWidth     = 8
	historyLength = 256 // Limit on the backward extension of a seed.
	localRange    = 512 // Base bytes ahead of the current diagonal that are indexed with 4-byte seeds.
	localBits     = 12
	stableLength  = 48 // A match of this length sets the expected diagonal.
)

// A large target is searched in parts, concurrently. Their number depends only on its size.
const (
	minPartSize  = 6 << 20
	maxPartCount = 4
)

// tuning holds the parameters that depend on the kind of change.
type tuning struct{ switchCost, mismatchPenalty, searchRadius, minGlobalCost int }

var (
	defaultTuning = tuning{switchCost: 210, searchRadius: 8, minGlobalCost: 192}
	// Reordered text is cheapest as many short and exact matches from anywhere in the base.
	reorderedTextTuning = tuning{switchCost: 110, mismatchPenalty: 40, searchRadius: 32}
	repetitiveTuning    = tuning{switchCost: 550, mismatchPenalty: 40, searchRadius: 32, minGlobalCost: 192}
)

type matcher struct {
	base, target []byte
	index        *index
	beam         []candidate
	// best is the cheapest state at the current offset, and history has those from historyStart on.
	best         state
	history      [historyLength]state
	historyStart int
	retained     *path
	// stable holds the diagonals of the latest long matches, most recent first.
	stable   [4]int
	local    [1 << localBits]int32
	localEnd int
	// nextSearchCost is the cost of the best path from which the next search is due.
	nextSearchCost int
	// literalCost applies to the target offsets before literalCostEnd.
	literalCost, literalCostEnd int
	// tuning is the current one. It is usualTuning except in reordered text.
	tuning
	usualTuning tuning
	sparse      sparseSearch
}

// Find returns matches in ascending target order. They do not overlap in the target.
// base and target must be smaller than 2 GiB.
func Find(ctx context.Context, base, target []byte) ([]Match, error) {
	return findMatches(ctx, base, target, defaultTuning)
}

// FindInRepetitive is Find for content whose short matches the models predict for less than a match costs, such as bytecode.
func FindInRepetitive(ctx context.Context, base, target []byte) ([]Match, error) {
	return findMatches(ctx, base, target, repetitiveTuning)
}

func findMatches(ctx context.Context, base, target []byte, usualTuning tuning) ([]Match, error) {
	if len(base) == 0 {
		return nil, ctx.Err()
	}
	baseIndex, partCount := newIndex(base), min(len(target)/minPartSize+1, maxPartCount)
	parts, tasks := make([][]Match, partCount), make([]func(), partCount)
	for part := range partCount {
		tasks[part] = func() {
			parts[part] = findInPart(ctx, baseIndex, base, target[:len(target)*(part+1)/partCount], len(target)*part/partCount, usualTuning)
		}
	}
	parallel.RunTasks(tasks...)
	return joinParts(parts), ctx.Err()
}

// joinParts concatenates parts, and merges the matches that continue across their boundaries.
func joinParts(parts [][]Match) (matches []Match) {
	for _, part := range parts {
		if len(matches) > 0 && len(part) > 0 {
			if last := &matches[len(matches)-1]; last.Diagonal() == part[0].Diagonal() && int(part[0].TargetStart)-last.TargetEnd() < historyLength {
				last.Length, part = int32(part[0].TargetEnd())-last.TargetStart, part[1:]
			}
		}
		matches = append(matches, part...)
	}
	return matches
}

// findInPart returns the matches of target[start:], or nil if ctx ends.
func findInPart(ctx context.Context, baseIndex *index, base, target []byte, start int, usualTuning tuning) []Match {
	m := &matcher{base: base, target: target, index: baseIndex, beam: make([]candidate, 0, beamWidth), historyStart: start, usualTuning: usualTuning}
	m.best.Match = Match{int32(start), int32(min(start, len(base)-1)), 0}
	if m.addCandidate(start, m.best.Diagonal()); start == 0 {
		m.beam[0].cost = 0
	}
	for offset, nextSearch, stepCount := start, 0, 0; offset < len(target); offset, stepCount = offset+1, stepCount+1 {
		if stepCount&0xFFFF == 0 && ctx.Err() != nil {
			return nil
		}
		m.history[offset%historyLength] = m.best
		if offset >= m.literalCostEnd {
			m.literalCostEnd = min(offset+costBlockSize, len(target))
			m.literalCost = estimateLiteralCost(target[offset:m.literalCostEnd])
			m.tuning = m.selectTuning(offset)
			m.scanForSparseSample(offset)
		}
		if offset >= nextSearch {
			offset, nextSearch = m.searchDiagonals(offset)
		}
		m.advanceStates(offset)
	}
	var matches []Match
	for node := &m.best.path; node != nil; node = node.previous {
		if node.Length > 0 {
			matches = append(matches, node.Match)
		}
	}
	slices.Reverse(matches)
	return matches
}

// selectTuning detects text whose latest matches are short and from distant parts of the base.
func (m *matcher) selectTuning(offset int) tuning {
	const minJumpCount, recentSize = 12, 4 << 10
	jumpCount := 0
	for node := &m.best.path; node.previous != nil && int(node.TargetStart) > offset-recentSize; node = node.previous {
		if distance := node.Diagonal() - node.previous.Diagonal(); max(distance, -distance) > localRange {
			jumpCount++
		}
	}
	if jumpCount < minJumpCount || slices.ContainsFunc(m.target[offset:m.literalCostEnd], func(value byte) bool { return value < '\t' }) {
		return m.usualTuning
	}
	return reorderedTextTuning
}

// searchDiagonals skips a long exact run, or looks for diagonals. It returns the current offset and that of the next search.
func (m *matcher) searchDiagonals(offset int) (current, next int) {
	literalLength := offset - m.best.TargetEnd()
	if literalLength == 0 {
		length := CountEqual(m.base[offset+m.best.Diagonal():], m.target[offset:])
		if length >= skipLength && m.best.Length > 0 {
			m.skipEqualRun(offset, length-seedLength)
			return offset + length - seedLength, 0
		}
		if length >= seedLength {
			return offset, offset + length - seedLength + 1
		}
	}
	// Seeds extend backward, so a search can wait until the best path has become more expensive.
	if offset+seedLength <= len(m.target) && m.best.cost >= m.nextSearchCost {
		m.nextSearchCost = m.best.cost + max(searchInterval, m.literalCost)
		m.proposeDiagonals(offset)
	}
	// Searches thin out in unmatched data. A power of two is coprime with the index stride.
	return offset, offset + 1<<min(bits.Len(uint(literalLength>>9)), 5)
}

// skipEqualRun advances over length bytes that equal the base on the best diagonal.
func (m *matcher) skipEqualRun(offset, length int) {
	m.best.Length += int32(length)
	m.beam = append(m.beam[:0], m.findBestCandidate())
	m.historyStart = offset + length
	m.history[m.historyStart%historyLength] = m.best
}

// proposeDiagonals adds at most two candidates at offset: the best recent or nearby diagonal, and the best of the whole base.
func (m *matcher) proposeDiagonals(offset int) {
	if diagonal := m.best.Diagonal(); m.best.Length >= stableLength && diagonal != m.stable[0] {
		copy(m.stable[1:], m.stable[:])
		m.stable[0] = diagonal
	}
	window := m.target[offset:min(offset+historyLength, len(m.target))]
	seed, center := binary.LittleEndian.Uint64(window), offset+m.stable[0]
	bestDiagonal, bestScore := 0, -1<<30
	scoreOffset := func(baseOffset int) {
		if baseOffset < 0 || baseOffset+4 > len(m.base) || binary.LittleEndian.Uint32(m.base[baseOffset:]) != uint32(seed) {
			return
		}
		diagonal := baseOffset - offset
		score := CountEqual(m.base[baseOffset:], window)*m.literalCost - m.estimateSwitchCost(&m.best, diagonal)
		if score > bestScore {
			bestDiagonal, bestScore = diagonal, score
		}
	}
	addBestDiagonal := func() {
		if bestScore > -1<<30 {
			m.addCandidate(offset, bestDiagonal)
		}
	}
	for _, diagonal := range m.stable {
		scoreOffset(offset + diagonal)
	}
	scoreOffset(m.findLocalOffset(uint32(seed), center))
	addBestDiagonal()
	// The index of the whole base costs cache misses, so it is used only after an expensive range.
	if m.best.cost-m.history[max(offset-globalRange, m.historyStart)%historyLength].cost < m.minGlobalCost {
		return
	}
	offsets, equalMask := m.index.findOffsets(seed, center, m.searchRadius), uint64(0)
	for index, baseOffset := range offsets { // A loop without branches overlaps the cache misses.
		equalMask |= uint64(bits.TrailingZeros64(binary.LittleEndian.Uint64(m.base[baseOffset:])^seed)>>6) << index
	}
	for ; equalMask != 0; equalMask &= equalMask - 1 {
		scoreOffset(int(offsets[bits.TrailingZeros64(equalMask)]))
	}
	addBestDiagonal()
}

// findLocalOffset returns an offset near center that may hold seed.
func (m *matcher) findLocalOffset(seed uint32, center int) int {
	hashSeed := func(seed uint32) uint32 { return seed * 0x9E3779B1 >> (32 - localBits) }
	end := min(center+localRange, len(m.base)-3)
	if m.localEnd > end+localRange || m.localEnd < center {
		m.localEnd = max(center, 0)
	}
	for baseOffset := end - 1; baseOffset >= m.localEnd; baseOffset-- { // The nearest offset takes precedence.
		m.local[hashSeed(binary.LittleEndian.Uint32(m.base[baseOffset:]))] = int32(baseOffset)
	}
	m.localEnd = max(m.localEnd, end)
	return int(m.local[hashSeed(seed)])
}
