package arith

import "math/bits"

const (
	// MaxMixerInputs is the largest number of contexts and predictions of one Mixer decision.
	MaxMixerInputs = 16

	mixerSelectorCount = 256
	initialMixerWeight = 12000
	maxMixerCount      = 60
	// A bit whose probability is wrong by at most minMixerResidual/65536 updates nothing.
	minMixerResidual = 256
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
		steps[count] = mixerStep{uint16(1 << 15 / (2*count + 3)), uint8(ToBit(count < maxMixerCount)), uint8(min(bits.Len(uint(count)), 7))}
	}
	return steps
}()

type mixerGroup struct {
	// The weight of an input is the sum of one entry of each table.
	selectedWeights [mixerSelectorCount][MaxMixerInputs]int32
	countWeights    [MaxMixerInputs][8]int32
}

// Mixer codes flags, numbers and bytes by logistic mixing. Unlike SymbolModel, it accepts many predictions of a
// whole byte and has 16-bit probabilities, which suits content that several bases predict almost always.
//
// A group is a kind of decision, with its own statistics. A selector, taken modulo 256, chooses a set of weights
// within the group.
type Mixer struct {
	*Coder
	counters []mixerCounter
	groups   []mixerGroup
	// An input's counter is at its index XOR its node. The 16 nodes of an input share a cache line.
	indexes, nodes [MaxMixerInputs]uint32
	emptyCounters  [MaxMixerInputs]mixerCounter
	// weightIndexes holds the position of each input before CodeOtherByte dropped any.
	weightIndexes [MaxMixerInputs]uint8
}

// NewMixer returns a Mixer with groupCount groups, and statistics of tableSize bytes, a power of two up to 64 MiB.
func NewMixer(coder *Coder, groupCount, tableSize int) *Mixer {
	m := &Mixer{Coder: coder, counters: MakeTable[mixerCounter](tableSize / 4), groups: make([]mixerGroup, groupCount)}
	for group := range m.groups {
		for input := range MaxMixerInputs {
			for index := 1; index < 8; index++ {
				m.groups[group].countWeights[input][index] = initialMixerWeight
			}
		}
	}
	return m
}

// Combine hashes two Mixer contexts into one.
func Combine(first, second int) int {
	hash := (uint64(first)*0x2545F4914F6CDD1D + uint64(second) + 1) * 0x9E3779B97F4A7C15
	return int(hash ^ hash>>32)
}

// ToInt returns 1 for true and 0 for false.
func ToInt(flag bool) int { return int(ToBit(flag)) }

func (m *Mixer) setInput(input, context, group int) { m.setWeightedInput(input, input, context, group) }

func (m *Mixer) setWeightedInput(input, weightIndex, context, group int) {
	hash := uint32((uint64(context) + uint64(group*MaxMixerInputs+weightIndex)*0x632BE59BD9B4E019) * 0x9E3779B97F4A7C15 >> 32)
	input &= MaxMixerInputs - 1
	m.weightIndexes[input] = uint8(weightIndex)
	m.indexes[input], m.nodes[input], m.emptyCounters[input] = hash>>8&uint32(len(m.counters)-1), 0, mixerCounter(1<<31|hash&0xFF<<8)
}

// codeMixedBit codes bit from the first inputCount inputs. It is the inner loop of the models that use m.
func (m *Mixer) codeMixedBit(bit uint32, group, selector, inputCount int) uint32 {
	var (
		counters [MaxMixerInputs]*mixerCounter
		values   [MaxMixerInputs]mixerCounter
		logits   [MaxMixerInputs]int32
		sum      int64
	)
	table, g := m.counters, &m.groups[group]
	weights := &g.selectedWeights[uint8(selector)]
	inputCount = min(inputCount, MaxMixerInputs)
	for input := range inputCount { // A short loop without branches overlaps the cache misses.
		counter := &table[m.indexes[input]^m.nodes[input]]
		counters[input], values[input] = counter, *counter
	}
	for input := range inputCount {
		value, empty := values[input], m.emptyCounters[input]
		if (value^empty)&0xFF00 != 0 {
			value = empty
		}
		logit := Stretch(uint16(value >> 16))
		values[input], logits[input] = value, logit
		weightIndex := m.weightIndexes[input] % MaxMixerInputs
		sum += int64(logit) * int64(weights[weightIndex]+g.countWeights[weightIndex][mixerSteps[uint8(value)].countClass&7])
	}

	probability := Squash(int32(sum >> 16))
	bit = m.CodeBit(bit, probability)

	limit := int32(-bit & 0xFFFF)
	residual := limit - int32(probability)
	if uint32(residual+minMixerResidual) <= 2*minMixerResidual {
		return bit
	}
	for input := range inputCount {
		value, change := values[input], (logits[input]*residual+1<<13)>>14
		step, weightIndex := mixerSteps[uint8(value)], m.weightIndexes[input]%MaxMixerInputs
		weights[weightIndex] += change
		g.countWeights[weightIndex][step.countClass&7] += change / 2
		if other := *counters[input]; uint8(value) == 0 && uint8(other) > 1 {
			*counters[input] = other - mixerCounter(uint8(other)/2) // A new context only ages the counter of a frequent one.
			continue
		}
		*counters[input] = value + mixerCounter((limit-int32(value>>16))*int32(step.rate)>>14<<16) + mixerCounter(step.increment)
	}
	return bit
}

// CodeFlag codes flag.
func (m *Mixer) CodeFlag(flag bool, group, selector int, contexts ...int) bool {
	for input, context := range contexts {
		m.setInput(input, context, group)
	}
	return m.codeMixedBit(ToBit(flag), group, selector, len(contexts)) == 1
}

// CodeNumber codes a non-negative value as a zero flag, a bit length and the remaining bits. selector is taken
// modulo 64, and also separates the statistics. A decoder returns a value below 2^46.
func (m *Mixer) CodeNumber(value, group, selector int, contexts ...int) int {
	const longLength = 31 // A longer value has 4 more bits of length.
	prefix := 1
	codeBits := func(value, bitCount, stage int) (result int) {
		for bitCount > 0 {
			for input, context := range contexts {
				m.setInput(input, Combine(context, prefix*mixerSelectorCount+selector), group)
			}
			for node := uint32(1); bitCount > 0 && node < 16; bitCount-- {
				for input := range contexts {
					m.nodes[input] = node
				}
				bit := m.codeMixedBit(uint32(value>>(bitCount-1)&1), group, selector*4+stage, len(contexts))
				node, result, prefix = node*2+bit, result*2+int(bit), prefix*2+int(bit)
			}
		}
		return result
	}

	if codeBits(ToInt(value != 0), 1, 1) == 0 {
		return 0
	}
	expectedLength := bits.Len(uint(value)) - 1
	length := codeBits(min(expectedLength, longLength), 5, 2)
	if length == longLength {
		length += min(codeBits(expectedLength-longLength, 4, 0), 14)
	}
	return 1<<length | codeBits(value, length, 3)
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
	for index, prediction := range predictions {
		m.setInput(len(contexts)+index, prediction.Context*2+ToInt(prediction.Value == guess), group)
	}
	return m.codeMixedBit(ToBit(value == guess), group, selector, len(contexts)+len(predictions)) == 1
}

// CodeOtherByte codes a value that is known to differ from guess. selector is taken modulo 32. It mixes only the
// predictions that are still possible, and one that excludes guess.
func (m *Mixer) CodeOtherByte(value, guess byte, group, selector int, predictions []Prediction, contexts []int) byte {
	var values [MaxMixerInputs]uint32
	inputCount, hasGuess := len(contexts), false
	for index, prediction := range predictions {
		if prediction.Value == guess && hasGuess {
			continue
		}
		hasGuess = hasGuess || prediction.Value == guess
		m.setWeightedInput(inputCount, len(contexts)+index, prediction.Context*2+ToInt(prediction.Value == guess), group)
		values[inputCount] = 256 | uint32(prediction.Value)
		inputCount++
	}

	prefix, node := uint32(1), uint32(0)
	for shift := 7; shift >= 0; shift-- {
		if shift%4 == 3 {
			node = 1
			for index, context := range contexts {
				m.setInput(index, context*257+int(prefix), group)
			}
		}
		for index := range contexts {
			m.nodes[index] = node
		}
		inputCount = m.keepPossible(&values, len(contexts), inputCount, shift, prefix)
		bit := m.codeMixedBit(uint32(value>>shift&1), group, selector*8+shift, inputCount)
		prefix, node = prefix*2+bit, node*2+bit
	}
	return byte(prefix)
}

// keepPossible drops the inputs from start to end whose values contradict prefix, and selects the nodes of the others
// for the bit at shift. It returns the new end.
func (m *Mixer) keepPossible(values *[MaxMixerInputs]uint32, start, end, shift int, prefix uint32) int {
	for input := start; input < min(end, MaxMixerInputs); input++ {
		value, kept := values[input], start&(MaxMixerInputs-1)
		remaining := value >> (shift & 7)
		values[kept], m.nodes[kept] = value, uint32(2+shift&^1)+remaining&1
		m.indexes[kept], m.emptyCounters[kept], m.weightIndexes[kept] = m.indexes[input], m.emptyCounters[input], m.weightIndexes[input]
		start += ToInt(remaining>>1 == prefix)
	}
	return start
}

// MissRate estimates how often a prediction fails, in units of 1/65536. While that is rare, its flag is coded
// without mixing, which is many times faster. The zero value is ready to use.
type MissRate uint16

const (
	// initialMissRate is the offset of the stored value.
	initialMissRate = 5536
	rareMissRate    = 1 << 16 / 64
)

// MissRates holds a MissRate for each hash of a context.
type MissRates [1 << 16]MissRate

// Find returns the estimate of context.
func (r *MissRates) Find(context int) *MissRate { return &r[uint64(context)*0x9E3779B97F4A7C15>>48] }

// IsRare reports whether fewer than one in 64 predictions fail.
func (r MissRate) IsRare() bool { return r+initialMissRate < rareMissRate }

// CodeHit codes isHit with this estimate alone. It does not update r.
func (r MissRate) CodeHit(coder *Coder, isHit bool) bool {
	return coder.CodeBit(ToBit(isHit), 1<<16-max(uint32(r+initialMissRate), 1)) == 1
}

// Update records the result of a prediction.
func (r *MissRate) Update(isHit bool) {
	rate, shift := uint32(*r+initialMissRate), 5+2*ToBit(r.IsRare())
	if isHit {
		*r -= MissRate((rate + 31) >> shift & -ToBit(rate > 0))
	} else {
		*r += MissRate((0xFFFF - rate) >> shift)
	}
}
