package match

import "bytes"

// Sparse data, such as an occupancy map, has so few distinct seeds that the index proposes only diagonals near the current one.

const (
	sparseSampleSize = 1 << 10
	// minLostBlockCost is the cost of a block of costBlockSize bytes from which its diagonal may be wrong.
	minLostBlockCost = 1000
	// A scan reads the whole base, so the number of lost blocks before the next one doubles after each failure.
	minLostBlockCount, maxScanCount = 2, 32
)

// sparseSearch is the state of scanForSparseSample.
type sparseSearch struct {
	previousCost, lostBlockCount, failureCount, scanCount int
}

// scanForSparseSample is called at the start of each block. After several expensive blocks of sparse data, it moves to the diagonal
// on which the base has a long sample of the target at offset.
func (m *matcher) scanForSparseSample(offset int) {
	s, sample := &m.sparse, m.target[offset:min(offset+sparseSampleSize, len(m.target))]
	blockCost := m.best.cost - s.previousCost
	if s.previousCost = m.best.cost; blockCost < minLostBlockCost || s.scanCount == maxScanCount || !isSparse(sample) {
		return
	}
	if baseOffset := offset + m.best.Diagonal(); baseOffset < len(m.base) && bytes.HasPrefix(m.base[baseOffset:], sample) {
		return
	}
	if s.lostBlockCount++; s.lostBlockCount < minLostBlockCount<<s.failureCount {
		return
	}

	s.lostBlockCount, s.scanCount = 0, s.scanCount+1
	// A rare first byte makes the scan fast.
	skippedSize := 1 + CountEqual(sample, sample[1:])
	if baseOffset := bytes.Index(m.base, sample[skippedSize:]) - skippedSize; baseOffset >= 0 && skippedSize < len(sample)/2 {
		s.failureCount = 0
		// A mismatch costs so little that the beam would drop the diagonal before it has paid for its switch.
		next := state{path{Match{int32(offset), int32(baseOffset), 0}, m.retainPath(&m.best)}, m.best.cost + m.switchCost}
		m.best, m.beam, m.historyStart = next, append(m.beam[:0], candidate{state: next}), offset
		m.history[offset%historyLength] = next
	} else {
		s.failureCount++
	}
}

// isSparse reports whether sample is complete, and consists of runs of one byte that are 8 bytes long on average.
func isSparse(sample []byte) bool {
	const minChangeCount = 8 // Fewer do not identify a position.
	changeCount := 0
	for index := 1; index < len(sample); index++ {
		if sample[index] != sample[index-1] {
			changeCount++
		}
	}
	return len(sample) == sparseSampleSize && changeCount >= minChangeCount && changeCount <= len(sample)/8
}
