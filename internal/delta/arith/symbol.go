package arith

const (
	// MaxContexts is the largest number of contexts of one symbol or flag.
	MaxContexts = 13
	// HintCount is the largest number of hints of one symbol.
	HintCount = 3
	// GroupCount bounds group numbers. A group is a kind of value, with its own statistics and weights.
	GroupCount = 32
	// FirstPairedGroup starts the range in which groups 2n and 2n+1 share their context statistics.
	FirstPairedGroup = 20
	// HintContextCount bounds Hint.Context.
	HintContextCount = 64

	maxInputs      = MaxContexts + HintCount
	hintStateCount = 27 // Each hint is inactive, predicts 0 or predicts 1.
	coverageCount  = 4  // Quantization of the fraction of contexts that occurred before.
)

const (
	symbolWeightSum = 110000 // initial sum of the weights, in units of 1/65536
	// The learning rate decays to 1 from the sum of a slowly and a quickly decaying term.
	slowRateTerm, fastRateTerm = 4, 16
	// A bit whose probability is wrong by less than minResidual/65536 updates nothing.
	minResidual = 512
)

// Hash combines two context values.
func Hash(first, second uint32) uint32 {
	return uint32((uint64(first)<<32 | uint64(second^first>>15) + 1) * 0x9E3779B97F4A7C15 >> 32)
}

// Hint is a prediction of a whole symbol.
type Hint struct {
	Symbol uint8
	// Context selects the statistics of the hint's reliability. Zero means that there is no prediction.
	Context uint8
}

// counter holds a signed 12-bit probability, relative to one half, above a 4-bit observation count.
type counter int16

// counterRates are adaptation rates by observation count, in units of 1/65536.
var counterRates = [16]int32{
	43690, 26214, 18724, 14563, 11915, 10082, 8738, 7710, 6898, 6241, 5698, 5041, 4454, 3854, 3400, 3000,
}

// counterStep is the affine update of a counter's probability, and its next count.
type counterStep struct{ factor, offset, count, _ int32 }

// counterSteps is indexed by the observed bit and the count. It rounds toward the bit.
var counterSteps = func() (steps [2][16]counterStep) {
	for count, rate := range counterRates {
		next := int32(min(count+1, 15))
		steps[0][count] = counterStep{factor: 1<<16 - rate, offset: -2048 * rate, count: next}
		steps[1][count] = counterStep{factor: 1<<16 - rate, offset: 2047*rate + 0xFFFF, count: next}
	}
	return steps
}()

// slot holds a checksum of its context and the 15 counters of a binary tree of depth 4.
type slot [16]counter

type symbolGroup struct {
	// The weight of an input is the sum of one entry of each table.
	stateWeights [coverageCount * hintStateCount][maxInputs]int32
	countWeights [maxInputs][16]int32
	hintSlots    [HintCount][HintContextCount]slot
	symbolCount  int32
}

// SymbolModel codes symbols of up to 8 bits by logistic mixing of the predictions of hashed contexts and hints.
type SymbolModel struct {
	slots  []slot
	groups [GroupCount]*symbolGroup

	// The inputs of the current symbol: first the contexts, then the hints.
	contextCount, inputCount int
	selected                 [maxInputs]*slot
	// expected has the symbol of each hint below a leading 1, or 0.
	expected [maxInputs]uint32
	rate     int64
}

// Resize replaces the context statistics with an empty table of size bytes, a power of two.
// It keeps the mixer weights, and must precede the first Code.
func (m *SymbolModel) Resize(size int) { m.slots = MakeTable[slot](size / 32) }

func newSymbolGroup(inputCount int) *symbolGroup {
	group := new(symbolGroup)
	for input := range group.countWeights {
		for count := range group.countWeights[input] {
			group.countWeights[input][count] = symbolWeightSum / int32(inputCount+1)
		}
	}
	return group
}

// Code codes the low width bits of symbol. Within a group, the number and order of contexts and hints
// must not vary. With a nil coder, Code only trains the model.
func (m *SymbolModel) Code(coder *Coder, symbol uint32, width, group int, contexts []uint32, hints []Hint) uint32 {
	if m.groups[group] == nil {
		m.groups[group] = newSymbolGroup(len(contexts) + len(hints))
	}
	g := m.groups[group]
	g.symbolCount = min(g.symbolCount+1, 1<<20)
	m.rate = int64(1 + slowRateTerm<<17/(g.symbolCount+1<<17) + fastRateTerm<<11/(g.symbolCount+1<<11))
	m.contextCount, m.inputCount = len(contexts), len(contexts)+len(hints)
	for index, hint := range hints {
		m.selected[len(contexts)+index] = &g.hintSlots[index][hint.Context]
		m.expected[len(contexts)+index] = (uint32(hint.Symbol) | 1<<width) * ToBit(hint.Context != 0)
	}
	if group >= FirstPairedGroup {
		group &^= 1
	}
	prefix := uint32(1)
	for remaining := width; remaining > 0; remaining -= 4 {
		foundCount := m.findSlots(contexts, uint64(group), uint64(prefix))
		coverage := ToBit(foundCount == len(contexts)) + ToBit(4*foundCount > 2*len(contexts)) + ToBit(4*foundCount > len(contexts))
		prefix = m.codeNibble(coder, g, symbol, prefix, remaining, coverage)
	}
	return prefix - 1<<width
}

// findSlots selects one slot for each context, and returns how many of them existed.
func (m *SymbolModel) findSlots(contexts []uint32, group, prefix uint64) (foundCount int) {
	var hashes [maxInputs]uint64
	var checksums [maxInputs]counter
	table, mask := m.slots, uint64(len(m.slots)-1)
	for index, context := range contexts { // A loop without branches overlaps the cache misses.
		hash := (uint64(context)<<20 | group<<4 | uint64(index)) * 0x9E3779B97F4A7C15
		hash = (hash ^ hash>>32) * 0x9E3779B97F4A7C15 >> 24
		// prefix selects the checksum and a slot within one 4 KiB page, which saves a TLB miss.
		hash ^= (hash | 1) * prefix * 0x9E3779B97F4A7C15 >> 41
		hashes[index], checksums[index] = hash, table[hash>>16&mask][0]
	}
	for index, hash := range hashes[:len(contexts)] {
		first, second, checksum := &table[hash>>16&mask], &table[hash>>16&mask^1], counter(hash|1)
		switch checksum {
		case checksums[index]:
			foundCount++
		case second[0]:
			first = second
			foundCount++
		default:
			if second[1]&15 < first[1]&15 {
				first = second
			}
			*first = slot{checksum}
		}
		m.selected[index] = first
	}
	return foundCount
}

// codeNibble codes up to 4 of the remaining bits of symbol, and appends them to prefix.
// It is the inner loop of the codec: its indexes are masked to avoid bounds checks.
func (m *SymbolModel) codeNibble(coder *Coder, g *symbolGroup, symbol, prefix uint32, remaining int, coverage uint32) uint32 {
	var inputs mixerInputs
	for node := uint32(1); node < 16 && remaining > 0; {
		remaining--
		state := coverage
		for index := range m.contextCount {
			inputs.counters[index&15] = &m.selected[index&15][node]
		}
		for index := m.contextCount; index < m.inputCount; index++ {
			vote := m.expected[index&15]>>(remaining&7) ^ prefix<<1
			vote = (vote + 1) & uint32(int32(vote-2)>>31) // 0 if inactive, else the bit plus 1
			inputs.counters[index&15], state = &m.selected[index&15][(vote+4*ToBit(prefix == 1))&15], 3*state+vote
		}
		weights, bit := &g.stateWeights[state], symbol>>(remaining&7)&1
		probability := inputs.predictBit(g, weights, m.inputCount)
		if coder != nil {
			bit = coder.CodeBit(bit, probability)
		}
		if residual := int32(bit<<16) - int32(probability); uint32(residual+minResidual) >= 2*minResidual {
			inputs.updateModel(g, weights, m.inputCount, int64(residual)*m.rate, &counterSteps[bit&1])
		}
		node, prefix = node<<1|bit, prefix<<1|bit
	}
	return prefix
}

type mixerInputs struct {
	counters [maxInputs]*counter
	logits   [maxInputs]int64
}

func (m *mixerInputs) predictBit(g *symbolGroup, weights *[maxInputs]int32, count int) uint32 {
	var sum int64
	for index := range min(count, maxInputs) {
		value := *m.counters[index]
		logit := int64(Stretch(uint16(value) ^ 0x8000))
		m.logits[index] = logit
		sum += logit * int64(weights[index]+g.countWeights[index][value&15])
	}
	return Squash(int32(sum >> 16))
}

//go:noinline
func (m *mixerInputs) updateModel(g *symbolGroup, weights *[maxInputs]int32, count int, residual int64, steps *[16]counterStep) {
	for index := range min(count, maxInputs) {
		source, change := m.counters[index], int32((m.logits[index]*residual+1<<17)>>18)
		value := int32(*source)
		step := &steps[value&15]
		weights[index] += change
		g.countWeights[index][value&15] += change
		*source = counter((value>>4*step.factor+step.offset)>>16<<4 | step.count)
	}
}
