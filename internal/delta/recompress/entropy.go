package recompress

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
)

// The selectors of groupEntropy.
const (
	selectorIsPredicted = iota
	selectorLog
	selectorCount
	selectorMaxWeight
	selectorWeight
	selectorLiteralsKind
	selectorStreams
	selectorMode
)

// weightTable follows the tables of the sequences, as the table that compresses Huffman weights.
const weightTable = lz.TableCount

// entropyModel codes the tables of a zstd block as their differences from those that libzstd derives from its
// histograms. A decoder limits the values that it reads, and lz.Writer rejects inconsistent ones.
type entropyModel struct{ *arith.Mixer }

func (m entropyModel) codeEntropy(e *lz.Entropy, histograms *lz.Histograms) {
	countKey := arith.GetBitLength(histograms.LiteralCount)
	e.LiteralsKind = m.CodeNumber(e.LiteralsKind, groupEntropy, selectorLiteralsKind, countKey) & 3
	if e.LiteralsKind >= lz.LiteralsHuffman {
		e.HasFourStreams = m.CodeNumber(arith.ToInt(e.HasFourStreams), groupEntropy, selectorStreams, countKey*4+e.LiteralsKind) != 0
	}
	if e.LiteralsKind == lz.LiteralsHuffman {
		m.codeWeights(e, histograms)
	}

	for table, previousMode := 0, 0; table < lz.TableCount && histograms.SequenceCount > 0; table++ {
		mode := m.CodeNumber(e.Modes[table], groupEntropy, selectorMode, arith.GetBitLength(histograms.SequenceCount)*4+table, previousMode*4+table) & 3
		histogram, last := histograms.Symbols[table], histograms.LastSymbols[table]
		switch e.Modes[table], previousMode = mode, mode; mode {
		case lz.ModeRepeatedSymbol:
			e.Distributions[table].Counts = append(make([]int, last), 1)
		case lz.ModeDescribed:
			histogram[last] -= arith.ToInt(histogram[last] > 1) // The last symbol takes no bits.
			m.codeDistribution(&e.Distributions[table], histogram[:], table)
		}
	}
}

// codeWeights codes Huffman weights in the order of descending frequency, in which they rarely change.
func (m entropyModel) codeWeights(e *lz.Entropy, histograms *lz.Histograms) {
	frequencies := &histograms.Literals
	var symbols []int
	for symbol, frequency := range frequencies {
		if frequency > 0 {
			symbols = append(symbols, symbol)
		}
	}
	if len(symbols) == 0 {
		return
	} else if m.Decoding() {
		e.Weights = make([]byte, symbols[len(symbols)-1]+1)
	}
	slices.SortStableFunc(symbols, func(left, right int) int { return frequencies[right] - frequencies[left] })

	weight := m.CodeNumber(arith.GetBitLength(lz.SumWeights(e.Weights)>>1), groupEntropy, selectorMaxWeight, arith.GetBitLength(histograms.LiteralCount)) & 15
	remainingSpace, remainingCount := 1<<weight, histograms.LiteralCount
	for index, symbol := range symbols {
		// share is the symbol's ideal code space, in sixteenths of that of the current weight.
		share, slack := min(frequencies[symbol]*remainingSpace*32/remainingCount>>weight, 40), remainingSpace-(len(symbols)-index)<<weight>>1
		isTied := index > 0 && frequencies[symbol] == frequencies[symbols[index-1]]
		weight -= m.CodeSigned(weight-int(e.Weights[symbol]), groupEntropy, selectorWeight,
			share*2+arith.ToInt(isTied), min(max(slack*2>>weight, -40), 1)*16+weight, share*16+weight)
		weight &= 15
		e.Weights[symbol], remainingSpace, remainingCount = byte(weight), remainingSpace-1<<weight>>1, remainingCount-frequencies[symbol]
	}

	var histogram [16]int
	for _, weight := range e.Weights[:len(e.Weights)-1] {
		histogram[weight]++
	}
	m.codeDistribution(&e.WeightDistribution, histogram[:lz.MaxWeight+1], weightTable)
}

// isEntropyCodable reports whether codeEntropy conveys e: its Huffman code must have exactly the literals that occur.
func isEntropyCodable(e *lz.Entropy, histograms *lz.Histograms) bool {
	for symbol := 0; symbol < len(histograms.Literals) && e.LiteralsKind == lz.LiteralsHuffman; symbol++ {
		if (symbol < len(e.Weights) && e.Weights[symbol] > 0) != (histograms.Literals[symbol] > 0) {
			return false
		}
	}
	return true
}

func (m entropyModel) codeDistribution(d *lz.Distribution, histogram []int, table int) {
	total := 0
	for _, frequency := range histogram {
		total += frequency
	}
	if d.Log = min(m.CodeNumber(d.Log, groupEntropy, selectorLog, table*32+arith.GetBitLength(total)), lz.MaxDistributionLog); d.Log == 0 {
		return
	}

	predicted := normalizeHistogram(histogram, max(total, 1), d.Log, table != weightTable && total >= 2048)
	counts := append(slices.Clone(d.Counts), make([]int, len(predicted)-len(d.Counts))...)
	if m.CodeFlag(slices.Equal(counts, predicted), groupEntropy, selectorIsPredicted, table*2+arith.ToInt(slices.Min(predicted) < -1)) {
		counts = predicted
	} else {
		for symbol, count := range predicted {
			counts[symbol] = count + m.CodeSigned(counts[symbol]-count, groupEntropy, selectorCount, min(count, 8), table*64+arith.GetBitLength(histogram[symbol]))
		}
	}
	for len(counts) > 0 && counts[len(counts)-1] == 0 {
		counts = counts[:len(counts)-1]
	}
	d.Counts = counts
}

// normalizeHistogram rounds as FSE_normalizeCount in lib/compress/fse_compress.c of zstd 1.5 does (BSD 3-Clause),
// without its second method for rare histograms.
func normalizeHistogram(histogram []int, total, log int, allowsLowProbability bool) []int {
	roundingThresholds := [...]int{0, 473195, 504333, 520860, 550000, 700000, 750000, 830000} // in units of 2^-20
	counts, remaining, largest, scale := make([]int, len(histogram)), 1<<log, 0, 62-log
	for symbol, frequency := range histogram {
		if frequency <= total>>log {
			counts[symbol], remaining = min(frequency, 1)*(1-2*arith.ToInt(allowsLowProbability)), remaining-min(frequency, 1)
			continue
		}

		scaled := frequency * (1 << 62 / total)
		count := scaled >> scale
		if count < len(roundingThresholds) && scaled-count<<scale > roundingThresholds[count]<<(scale-20) {
			count++
		}
		if count > counts[largest] {
			largest = symbol
		}
		counts[symbol], remaining = count, remaining-count
	}
	counts[largest] += remaining
	return counts
}
