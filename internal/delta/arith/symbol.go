package arith

const (
	// MaxContexts is the largest number of contexts of one symbol or flag.
	MaxContexts = 13
	// HintCount is the largest number of hints of one symbol.
	HintCount = 3
	// GroupCount bounds group numbers. A group is a kind of value, with its own statistics and weights.
	GroupCount = 32
	// From FirstPairedGroup on, groups 2n and 2n+1 share their context statistics.
	FirstPairedGroup = 20
	// HintContextCount bounds Hint.Context.
	HintContextCount = 64

	maxInputs      = MaxContexts + HintCount
	hintStateCount = 27 // Each hint is inactive, predicts 0 or predicts 1.
	coverageCount  = 4  // Quantization of the fraction of contexts that occurred before.
)

const (
	symbolWeight = 110000
	symbolRate   = 3
	symbolBoost  = 16
	symbolSkip   = 256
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
	43690, 26214, 18724, 14563, 11915, 10082, 8738, 7710, 6898, 6241, 5698, 5041, 4454, 3854, 3200, int32(2200),
}

func (c counter) update(bit uint32) counter {
	count, probability := int32(c&15), int32(c>>4)
	probability += ((int32(-bit&4095)-2048-probability)*counterRates[count] + int32(-bit&0xFFFF)) >> 16
	return counter(probability<<4 | (count + 1 - (count+1)>>4))
}

// slot holds a checksum of its context and the 15 counters of a binary tree of depth 4.
type slot [16]counter

type symbolGroup struct {
	// The weight of an input is the sum of one entry of each table.
	stateWeights [coverageCount * hintStateCount][maxInputs]int32
	countWeights [maxInputs][16]int32
	hintCounters [HintCount][HintContextCount][4]counter
	symbolCount  int32
}

// SymbolModel codes symbols of up to 8 bits by logistic mixing of the predictions of hashed contexts and hints.
type SymbolModel struct {
	slots  []slot
	groups [GroupCount]*symbolGroup
}

// Resize replaces the context statistics with an empty table of size bytes, a power of two.
// It keeps the mixer weights, and must precede the first Code.
func (m *SymbolModel) Resize(size int) { m.slots = MakeTable[slot](size / 32) }

// MakeTable returns length zero entries. It writes them, because an untouched page that is read
// and then written causes two page faults.
func MakeTable[Entry any](length int) []Entry {
	table := make([]Entry, length)
	clear(table)
	return table
}

func newSymbolGroup(inputCount int) *symbolGroup {
	group := new(symbolGroup)
	for input := range group.countWeights {
		for count := range group.countWeights[input] {
			group.countWeights[input][count] = symbolWeight / int32(inputCount+1)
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
	rate := symbolRate + symbolBoost<<11/(g.symbolCount+1<<11)
	var (
		slots    [maxInputs]*slot
		counters [maxInputs]*counter
		unused   counter
	)
	inputCount := len(contexts) + len(hints)
	prefix := uint32(1)
	if group >= FirstPairedGroup {
		group &^= 1
	}
	for remaining := width; remaining > 0; {
		coverage := m.findSlots(&slots, contexts, prefix<<5|uint32(group)) * coverageCount / (len(contexts) + 1)
		for node := uint32(1); node < 16 && remaining > 0; {
			remaining--
			for index, slot := range slots[:len(contexts)] {
				counters[index] = &slot[node]
			}
			state := coverage
			unused = 0
			for index, hint := range hints {
				expected, source := (uint32(hint.Symbol)|1<<(width&15))>>(remaining&7), &unused
				state *= 3
				if hint.Context != 0 && expected>>1 == prefix {
					source = &g.hintCounters[index][hint.Context][expected&1|min(prefix-1, 1)<<1]
					state += int(1 + expected&1)
				}
				counters[len(contexts)+index] = source
			}
			bit := g.codeBit(coder, symbol>>(remaining&7)&1, counters[:inputCount], &g.stateWeights[state], rate)
			node, prefix = node<<1|bit, prefix<<1|bit
		}
	}
	return prefix - 1<<width
}

// findSlots selects one slot for each context, and returns how many of them existed.
func (m *SymbolModel) findSlots(slots *[maxInputs]*slot, contexts []uint32, salt uint32) (foundCount int) {
	var hashes [maxInputs]uint64
	var checksums [maxInputs]counter
	table, mask := m.slots, uint64(len(m.slots)-1)
	for index, context := range contexts { // A loop without branches overlaps the cache misses.
		hash := (uint64(context)<<20 | uint64(salt)<<4 | uint64(index)) * 0x9E3779B97F4A7C15
		hash = (hash ^ hash>>32) * 0x9E3779B97F4A7C15 >> 24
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
		slots[index] = first
	}
	return foundCount
}

func (g *symbolGroup) codeBit(coder *Coder, bit uint32, counters []*counter, weights *[maxInputs]int32, rate int32) uint32 {
	var inputs [maxInputs]int32
	var sum int64
	counters = counters[:min(len(counters), maxInputs)]
	for index, source := range counters {
		value := *source
		input := Stretch(uint16(value) ^ 0x8000)
		inputs[index] = input
		sum += int64(input) * int64(weights[index]+g.countWeights[index][value&15])
	}
	probability := Squash(int32(sum >> 16))
	if coder != nil {
		bit = coder.CodeBit(bit, probability)
	}
	residual := int32(bit<<16) - int32(probability)
	if uint32(residual+symbolSkip) < uint32(2*symbolSkip) {
		return bit
	}
	residual *= rate
	for index, source := range counters {
		value, step := *source, int32((int64(inputs[index])*int64(residual)+1<<17)>>18)
		weights[index] += step
		g.countWeights[index][value&15] += step
		*source = value.update(bit)
	}
	return bit
}
