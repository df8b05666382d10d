package arith

import "math/bits"

const (
	// SelectorCount bounds the weight selector of a flag.
	SelectorCount = 64
)

const (
	flagWeightSum    = 90000 // initial sum of the weights, in units of 1/65536
	flagLearningRate = 12
	maxFlagCount     = 255
	// minFlagResidual is like minResidual.
	minFlagResidual = 200
)

// RareFlag estimates how often a flag is set. While that is rare, the flag is coded without mixing, which
// is many times faster. The zero value is ready to use.
type RareFlag struct{ setCount, totalCount uint16 }

// IsRare reports whether the flag is set less than once in period times.
func (f *RareFlag) IsRare(period uint32) bool {
	return uint32(f.totalCount) > uint32(f.setCount)*period+period/2
}

// Code codes flag with the counter's own estimate, and updates it.
func (f *RareFlag) Code(coder *Coder, flag bool) bool {
	probability := (uint32(f.setCount)<<16 + 1<<14) / (uint32(f.totalCount) + 1)
	flag = coder.CodeBit(ToBit(flag), probability|1) == 1
	f.Update(flag)
	return flag
}

// Update records a flag that was coded by other means.
func (f *RareFlag) Update(flag bool) {
	f.setCount += uint16(ToBit(flag))
	f.totalCount++
	if f.setCount == 16 || f.totalCount == 0xFFFF {
		f.setCount, f.totalCount = f.setCount/2, f.totalCount/2
	}
}

// ToBit returns 1 for true and 0 for false.
func ToBit(flag bool) uint32 {
	if flag {
		return 1
	}
	return 0
}

// flagCounter holds, from the highest bits, a 16-bit probability, an 8-bit observation count and an 8-bit checksum.
type flagCounter uint32

type flagGroup struct {
	selectedWeights [SelectorCount][maxInputs]int32
	countWeights    [maxInputs][16]int32
}

// FlagModel codes binary decisions by logistic mixing.
type FlagModel struct {
	counters []flagCounter
	groups   [GroupCount]flagGroup
}

// Resize is like SymbolModel.Resize.
func (m *FlagModel) Resize(size int) { m.counters = MakeTable[flagCounter](size / 4) }

// flagStep holds what depends on the observation count of a counter.
type flagStep struct {
	increment         flagCounter
	rate, weightIndex uint16
}

var flagSteps = func() (steps [maxFlagCount + 1]flagStep) {
	for count := range steps {
		steps[count] = flagStep{flagCounter(ToBit(count < maxFlagCount) << 8), uint16(1 << 15 / (2*count + 3)), uint16(bits.Len(uint(count)))}
	}
	return steps
}()

// Code codes flag. selector chooses a set of mixer weights within group.
func (m *FlagModel) Code(coder *Coder, flag bool, group int, selector uint32, contexts ...uint32) bool {
	var (
		counters  [maxInputs]*flagCounter
		values    [maxInputs]flagCounter
		checksums [maxInputs]uint8
		inputs    [maxInputs]int32
		sum       int64
	)
	table, count := m.counters, min(len(contexts), MaxContexts)
	for index := range count { // A short loop without branches overlaps the cache misses.
		hash := Hash(contexts[index], uint32(group<<4|index))
		source := &table[int(hash>>12)&(len(table)-1)]
		counters[index], values[index], checksums[index] = source, *source, uint8(hash>>4)|1
	}
	g := &m.groups[group]
	weights, initialWeight := &g.selectedWeights[selector], flagWeightSum/int32(count)
	for index := range count {
		value := values[index]
		if initial := flagCounter(checksums[index]) | 1<<31; uint8(value) != uint8(initial) {
			value = initial
		}
		input := Stretch(uint16(value >> 16))
		values[index], inputs[index] = value, input
		sum += int64(input) * int64(initialWeight+weights[index]+g.countWeights[index][flagSteps[uint8(value>>8)].weightIndex&15])
	}
	probability := Squash(int32(sum>>16) + weights[MaxContexts]>>8)
	bit := coder.CodeBit(ToBit(flag), probability)
	residual := (int64(bit<<16) - int64(probability)) * flagLearningRate
	if max(residual, -residual) < minFlagResidual*flagLearningRate {
		return bit == 1
	}
	weights[MaxContexts] += int32(residual / 1024)
	for index := range count {
		change := int32((int64(inputs[index])*residual + 1<<17) >> 18)
		weights[index] += change
		g.countWeights[index][flagSteps[uint8(values[index]>>8)].weightIndex&15] += change
	}
	limit, rounding := int32(-bit&0xFFFF), int32(-bit&0x3FFF)
	for index, value := range values[:count] {
		step := &flagSteps[uint8(value>>8)]
		change := ((limit-int32(value>>16))*int32(step.rate) + rounding) >> 14
		*counters[index] = value + flagCounter(change<<16) + step.increment
	}
	return bit == 1
}
