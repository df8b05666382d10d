package arith

import "math/bits"

const (
	// MaxMixerContexts limits the contexts of one Mixer decision.
	MaxMixerContexts = 8
	// MaxMixerFeatures limits its features and predictions together.
	MaxMixerFeatures = 32

	mixerSelectorCount = 256
	maxMixerCount      = 30
	initialMixerWeight = 16000
	maxFeatureCount    = 1 << 20
	// A bit whose probability is wrong by at most minMixerResidual/65536 updates nothing.
	minMixerResidual = 1200
)

// mixerCounter holds, from the highest bits, a 16-bit probability, an 8-bit checksum and an 8-bit observation count.
type mixerCounter uint32

// mixerStep holds what depends on the observation count of a counter.
type mixerStep struct {
	rate                  uint16
	increment, countClass uint8
}

var mixerSteps = func() (steps [256]mixerStep) {
	for count := range steps {
		steps[count] = mixerStep{uint16(1 << 15 / (2*count + 3)), uint8(ToBit(count < maxMixerCount)), uint8(min(bits.Len(uint(count)), 6))}
	}
	return steps
}()

// feature holds a logit in units of 1/65536, above an 8-bit count of its errors.
type feature int32

// featureRates holds the learning rate for each count.
var featureRates = func() (rates [256]int32) {
	for count := range rates {
		rates[count] = int32(2816/(count+20) + 2)
	}
	return rates
}()

// mixerWeights has, for each context, one weight for each count class, and a last one that is added to those.
type mixerWeights [MaxMixerContexts][8]int32

// Mixer codes flags, numbers and bytes from a sum of logits. Unlike SymbolModel, it accepts many predictions of a
// whole byte and has 16-bit probabilities, which suits content that several bases predict almost always.
//
// A context selects a counter, whose logit is weighted. It learns from one observation, so it may have millions of
// values. A feature selects a logit that is added as it is. It is several times faster, but should have few values.
//
// A group is a kind of decision, with its own statistics. A selector, taken modulo 256, chooses a set of weights
// within the group.
type Mixer struct {
	*Coder
	counters []mixerCounter
	features []feature
	weights  [][mixerSelectorCount]mixerWeights
	// bitRates holds how often a bit of CodeOtherByte is 1, by group, selector and earlier bits, offset by one half.
	bitRates [][32][256]int16

	// The counter of a context is at its index XOR a node. The 16 nodes share a cache line.
	indexes       [MaxMixerContexts]uint32
	emptyCounters [MaxMixerContexts]mixerCounter
	values        [MaxMixerContexts]mixerCounter
	logits        [MaxMixerContexts]int32

	featureIndexes [MaxMixerFeatures]uint32
	featureCount   uint
}

// NewMixer returns a Mixer with groupCount groups, and counters of tableSize bytes, a power of two up to 64 MiB.
// The features take as much again, up to 4 MiB.
func NewMixer(coder *Coder, groupCount, tableSize int) *Mixer {
	m := &Mixer{weights: make([][mixerSelectorCount]mixerWeights, groupCount), bitRates: make([][32][256]int16, groupCount)}
	m.Reset(coder, tableSize)
	return m
}

// Reset makes m equal to a result of NewMixer with the same groups, whose memory it reuses.
func (m *Mixer) Reset(coder *Coder, tableSize int) {
	clear(m.bitRates)
	*m = Mixer{
		Coder: coder, counters: MakeTable[mixerCounter](tableSize / 4), features: MakeTable[feature](min(tableSize/4, maxFeatureCount)),
		weights: m.weights, bitRates: m.bitRates,
	}
	var initial mixerWeights
	for input := range initial {
		initial[input][7] = initialMixerWeight
	}
	for group := range m.weights {
		for selector := range mixerSelectorCount {
			m.weights[group][selector] = initial
		}
	}
}

// Combine hashes two Mixer contexts into one.
func Combine(first, second int) int {
	hash := (uint64(first)*0x2545F4914F6CDD1D + uint64(second) + 1) * 0x9E3779B97F4A7C15
	return int(hash ^ hash>>32)
}

// ToInt returns 1 for true and 0 for false.
func ToInt(flag bool) int { return int(ToBit(flag)) }

func hashInput(input, context, group int) uint32 {
	return uint32((uint64(context) + uint64(group*MaxMixerFeatures+input)*0x632BE59BD9B4E019) * 0x9E3779B97F4A7C15 >> 32)
}

func (m *Mixer) findFeature(input, value, group int) uint32 {
	return uint32(uint64(hashInput(input, value, group)) * uint64(len(m.features)) >> 32)
}

// findPackedFeature puts the values that differ in their lowest 4 bits into one cache line.
func (m *Mixer) findPackedFeature(input, value, group int) uint32 {
	return m.findFeature(input, value>>4, group) ^ uint32(value&15)
}

func (m *Mixer) setInput(input, context, group int) {
	hash := hashInput(input, context, group)
	input &= MaxMixerContexts - 1
	m.indexes[input], m.emptyCounters[input] = hash>>8&uint32(len(m.counters)-1), mixerCounter(1<<31|hash&0xFF<<8)
}

func (m *Mixer) getWeights(group, selector int) *mixerWeights {
	return &m.weights[group][uint8(selector)]
}

// SetFeatures sets the features of the next decision: a flag, a guess or a number.
func (m *Mixer) SetFeatures(group int, features ...int) {
	for input, value := range features {
		m.featureIndexes[input%MaxMixerFeatures] = m.findPackedFeature(input, value, group)
	}
	m.featureCount = uint(len(features))
}

// codeMixedBit codes bit from the first inputCount contexts and the features, which it resets. It is the inner loop of
// the models that use m.
func (m *Mixer) codeMixedBit(bit uint32, weights *mixerWeights, node uint32, inputCount int) uint32 {
	table, features, featureIndexes := m.counters, m.features, m.featureIndexes[:m.featureCount]
	inputCount, m.featureCount = min(inputCount, MaxMixerContexts), 0
	for input := range inputCount { // A short loop without branches overlaps the cache misses.
		m.values[input] = table[m.indexes[input]^node]
	}
	var sum int64
	for _, index := range featureIndexes {
		sum += int64(features[index^node])
	}
	for input := range inputCount {
		value, empty := m.values[input], m.emptyCounters[input]
		value ^= (value ^ empty) & mixerCounter(-int32((value^empty)&0xFF00)>>31) // Another checksum makes it empty.
		logit := Stretch(uint16(value >> 16))
		m.values[input], m.logits[input] = value, logit
		sum += int64(logit) * int64(weights[input][7]+weights[input][mixerSteps[uint8(value)].countClass&7])
	}

	probability := Squash(int32(sum >> 16))
	bit = m.CodeBit(bit, probability)

	limit := int32(-bit & 0xFFFF)
	residual := limit - int32(probability)
	magnitude := max(residual, -residual)
	if magnitude <= minMixerResidual {
		return bit
	}
	for _, index := range featureIndexes {
		f := &features[index^node]
		count := int32(uint8(*f))
		*f = (*f+feature(residual*featureRates[count]))&^0xFF | feature(min(count+1+magnitude>>13, 0xFF))
	}
	for input := range inputCount {
		value, product, counter := m.values[input], m.logits[input]*residual, &table[m.indexes[input]^node]
		step := &mixerSteps[uint8(value)]
		weights[input][7] += (product + 1<<13) >> 14
		weights[input][step.countClass&7] += (product + 1<<14) >> 15
		updated := value + mixerCounter((limit-int32(value>>16))*int32(step.rate)>>14<<16) + mixerCounter(step.increment)
		// A new context only ages the counter of a frequent one.
		age := *counter & 0xFF >> 1 & mixerCounter((int32(value&0xFF)-1)>>31)
		*counter = updated ^ (updated^(*counter-age))&mixerCounter(-int32(age)>>31)
	}
	return bit
}

// CodeFlag codes flag.
func (m *Mixer) CodeFlag(flag bool, group, selector int, contexts ...int) bool {
	for input, context := range contexts {
		m.setInput(input, context, group)
	}
	return m.codeMixedBit(ToBit(flag), m.getWeights(group, selector), 0, len(contexts)) == 1
}

// CodeNumber codes a non-negative value as a zero flag, a bit length and the remaining bits. selector is taken
// modulo 64, and also separates the statistics. A decoder returns a value below 2^46.
func (m *Mixer) CodeNumber(value, group, selector int, contexts ...int) int {
	const maxLength = 46
	featureCount, prefix, node := m.featureCount, 1, uint32(16)
	codeBit := func(bit, stage int) int {
		if node >= 16 {
			node = 1
			for input, context := range contexts {
				m.setInput(input, Combine(context, prefix*mixerSelectorCount+selector), group)
			}
			for input, index := range m.featureIndexes[:featureCount] {
				m.featureIndexes[input] = m.findFeature(input, prefix<<32|int(index), group)
			}
		}
		m.featureCount = featureCount
		bit = int(m.codeMixedBit(uint32(bit), m.getWeights(group, selector*4+stage), node, len(contexts)))
		node, prefix = node*2+uint32(bit), prefix*2+bit
		return bit
	}

	// The first lengths are unary, because most numbers are small.
	expectedLength, length := bits.Len(uint(value)), 0
	for length < 3 && codeBit(ToInt(expectedLength > length), min(length, 1)) == 1 {
		length++
	}
	if length == 3 {
		for length < maxLength && codeBit(ToInt(expectedLength >= length+4), 2) == 1 {
			length += 4
		}
		length += 2 * codeBit(ToInt(expectedLength >= length+2), 2)
		length += codeBit(ToInt(expectedLength > length), 2)
	}
	result := min(length, 1)
	for shift := min(length, maxLength) - 2; shift >= 0; shift-- {
		result = result*2 + codeBit(value>>shift&1, 3)
	}
	return result
}

// CodeSigned is CodeNumber for a value of either sign.
func (m *Mixer) CodeSigned(value, group, selector int, contexts ...int) int {
	folded := m.CodeNumber(value<<1^value>>63, group, selector, contexts...)
	return folded>>1 ^ -(folded & 1)
}

// Prediction is a candidate for a byte. Its Context describes its reliability, not its value.
type Prediction struct {
	Value   byte
	Context int
}

// CodeGuess codes whether value equals guess.
func (m *Mixer) CodeGuess(value, guess byte, group, selector int, predictions []Prediction, contexts []int) bool {
	for index, context := range contexts {
		m.setInput(index, context*257+int(guess), group)
	}
	count := m.featureCount
	for index := range predictions {
		p := &predictions[index]
		m.featureIndexes[count%MaxMixerFeatures] = m.findPackedFeature(int(count), p.Context*2+ToInt(p.Value == guess), group)
		count++
	}
	m.featureCount = count
	return m.codeMixedBit(ToBit(value == guess), m.getWeights(group, selector), 0, len(contexts)) == 1
}

// CodeOtherByte codes a value that is known to differ from guess. selector is taken modulo 32. It mixes only the
// predictions that are still possible, and one that excludes guess.
func (m *Mixer) CodeOtherByte(value, guess byte, group, selector int, predictions []Prediction, contexts []int) byte {
	// Each element has the index of a cache line of features above a predicted value.
	var possible [MaxMixerFeatures]uint32
	possible[0] = m.findFeature(MaxMixerFeatures-1, selector, group)<<8 | uint32(guess)
	count := uint(1)
	for index := range predictions {
		p := &predictions[index]
		possible[count%MaxMixerFeatures] = m.findFeature(index, p.Context, group)<<8 | uint32(p.Value)
		count += uint(ToBit(p.Value != guess))
	}

	for index, context := range contexts {
		m.setInput(index, context, group)
	}
	prefix, node := uint32(1), uint32(1)
	for shift := uint32(7); shift < 8; shift-- {
		if shift == 3 { // The second cache line is in the same page, which saves a TLB miss.
			node = prefix<<4 | 1
		}
		bit, rate := uint32(value>>shift&1), &m.bitRates[group][selector&31][uint8(prefix)]
		if max(*rate, -*rate) > 1<<15-minMixerResidual/2 { // The bit is nearly constant.
			bit = m.CodeBit(bit, uint32(int32(*rate)+1<<15))
		} else {
			for index, element := range possible[:count] {
				m.featureIndexes[index] = element>>8 ^ (2*shift + element>>shift&1) ^ node
			}
			m.featureCount = count
			bit = m.codeMixedBit(bit, m.getWeights(group, selector*8+int(shift)), node, len(contexts))
		}
		*rate += int16((int32(bit)*0xFFFE - 0x7FFF - int32(*rate)) / 128)
		prefix, node = prefix*2+bit, node&^15|node*2&15|bit

		keptCount := uint(0)
		for _, element := range possible[:count] {
			possible[keptCount%MaxMixerFeatures] = element
			keptCount += uint(^(element>>shift ^ bit) & 1)
		}
		count = keptCount
	}
	return byte(prefix)
}
