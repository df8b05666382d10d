package lz

import "github.com/wisp-registry/wisp/internal/delta/arith"

// Finite State Entropy, as in section 4.1 of RFC 8878.

const (
	minDistributionLog = 5
	// MaxDistributionLog bounds Distribution.Log.
	MaxDistributionLog = 9
	// maxSymbolCount is that of the largest alphabet, the match lengths.
	maxSymbolCount = 53
)

// Distribution holds normalized counts that sum to 2^Log. A count of -1 is a probability below 2^-Log.
type Distribution struct {
	Log    int
	Counts []int
}

// readDistribution returns a table description and the bytes after it.
func readDistribution(data []byte) (Distribution, []byte, error) {
	r := bitReader{data: data}
	d := Distribution{Log: r.readForward(4) + minDistributionLog, Counts: make([]int, 0, maxSymbolCount)}
	for remaining := 1<<d.Log + 1; remaining > 1 && len(d.Counts) <= maxSymbolCount; {
		bitCount := arith.GetBitLength(remaining) - 1
		shortCount := 2<<bitCount - 1 - remaining
		value := r.readForward(bitCount)
		if value >= shortCount && r.readForward(1) != 0 {
			value += 1<<bitCount - shortCount
		}
		d.Counts, remaining = append(d.Counts, value-1), remaining-max(value-1, 1-value)

		for zeroCount := 3; value == 1 && zeroCount == 3 && len(d.Counts) <= maxSymbolCount; {
			zeroCount = r.readForward(2)
			d.Counts = append(d.Counts, make([]int, zeroCount)...)
		}
	}
	if size := (r.position + 7) / 8; size <= len(data) {
		return d, data[size:], nil
	}
	return d, nil, newInvalidError("distribution exceeds its block")
}

// appendDistribution is the inverse of readDistribution, for a distribution that fseTable.build accepts.
func appendDistribution(data []byte, d Distribution) []byte {
	w := bitWriter{data: data}
	w.writeBits(d.Log-minDistributionLog, 4)
	for symbol, remaining := 0, 1<<d.Log+1; remaining > 1; {
		bitCount, count := arith.GetBitLength(remaining)-1, d.Counts[symbol]
		shortCount, value := 2<<bitCount-1-remaining, count+1
		w.writeBits(value+shortCount*arith.ToInt(value >= 1<<bitCount), bitCount+arith.ToInt(value >= shortCount))
		symbol, remaining = symbol+1, remaining-max(count, -count)

		for zeroCount := 3; count == 0 && zeroCount == 3; symbol += zeroCount {
			for zeroCount = 0; zeroCount < 3 && d.Counts[symbol+zeroCount] == 0; {
				zeroCount++
			}
			w.writeBits(zeroCount, 2)
		}
	}
	return w.finishForward()
}

type fseState struct {
	symbol, bitCount uint8
	base             uint16
}

// fseTable decodes and encodes the symbols of one distribution.
type fseTable struct {
	log     int
	isBuilt bool
	states  [1 << MaxDistributionLog]fseState
	// A symbol's states are the stateCounts[symbol] elements of sortedStates from firstIndexes[symbol] on.
	sortedStates              [1 << MaxDistributionLog]uint16
	firstIndexes, stateCounts [maxSymbolCount]uint16
}

// build replaces t by the table of d, whose alphabet has symbolCount symbols.
func (t *fseTable) build(d Distribution, symbolCount int) error {
	if err := t.countStates(d, symbolCount); err != nil {
		return err
	}
	t.spreadSymbols(d)

	var usedCounts [maxSymbolCount]uint16
	for index := range t.states[:1<<d.Log] {
		state := &t.states[index]
		usedCount := usedCounts[state.symbol]
		rank := int(t.stateCounts[state.symbol] + usedCount)
		state.bitCount = uint8(d.Log + 1 - arith.GetBitLength(rank))
		state.base = uint16(rank<<state.bitCount - 1<<d.Log)
		t.sortedStates[t.firstIndexes[state.symbol]+usedCount] = uint16(index)
		usedCounts[state.symbol]++
	}
	t.log, t.isBuilt = d.Log, true
	return nil
}

func (t *fseTable) countStates(d Distribution, symbolCount int) error {
	hasInvalidLog := d.Log != 0 && (d.Log < minDistributionLog || d.Log > MaxDistributionLog)
	if hasInvalidLog || len(d.Counts) > symbolCount {
		return newInvalidError("distribution has accuracy %d and %d symbols", d.Log, len(d.Counts))
	}
	clear(t.stateCounts[:])
	total := 0
	for symbol, count := range d.Counts {
		if count < -1 || count > 1<<d.Log {
			return newInvalidError("symbol %d has count %d", symbol, count)
		}
		t.firstIndexes[symbol], t.stateCounts[symbol] = uint16(total), uint16(max(count, -count))
		total += max(count, -count)
	}
	if total != 1<<d.Log {
		return newInvalidError("counts sum to %d, expected %d", total, 1<<d.Log)
	}
	return nil
}

func (t *fseTable) spreadSymbols(d Distribution) {
	size := 1 << d.Log
	limit, position := size, 0
	for symbol, count := range d.Counts {
		if count < 0 {
			limit--
			t.states[limit].symbol = uint8(symbol)
		}
	}
	for symbol, count := range d.Counts {
		for range count {
			t.states[position].symbol = uint8(symbol)
			for isFree := false; !isFree; isFree = position < limit {
				position = (position + size/2 + size/8 + 3) & (size - 1)
			}
		}
	}
}

// checkCoverage returns an error unless t can encode each symbol that occurs in histogram.
func (t *fseTable) checkCoverage(histogram []int) error {
	for symbol, frequency := range histogram {
		if frequency > 0 && (!t.isBuilt || t.stateCounts[symbol] == 0) {
			return newInvalidError("table lacks symbol %d", symbol)
		}
	}
	return nil
}

func (t *fseTable) getState(state int) fseState { return t.states[state&(len(t.states)-1)] }

func (s fseState) readNext(r *bitReader) int { return int(s.base) + r.readBackward(int(s.bitCount)) }

// noState precedes the last symbol of a stream, which is written first.
const noState = -1

// writeSymbol returns the state that yields symbol and is followed by state.
func (t *fseTable) writeSymbol(w *bitWriter, state int, symbol uint8) int {
	first, count := int(t.firstIndexes[symbol]), int(t.stateCounts[symbol])
	if state == noState {
		return int(t.sortedStates[first])
	}
	state += 1 << (t.log & 63)
	bitCount := t.log + 1 - arith.GetBitLength(count)
	bitCount -= arith.ToInt(state>>(bitCount&63) < count)
	w.writeBits(state, bitCount)
	return int(t.sortedStates[first+state>>(bitCount&63)-count])
}
