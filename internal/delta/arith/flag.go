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
)

// Gate estimates how often a flag is set. While that is rare, the flag is coded without mixing, which
// is many times faster. The zero value is ready to use.
type Gate struct{ setCount, totalCount uint16 }

// IsRare reports whether the flag is set less than once in period times.
func (g *Gate) IsRare(period uint32) bool {
	return uint32(g.totalCount) > uint32(g.setCount)*period+period/2
}

// Code codes flag with the gate's own estimate, and updates it.
func (g *Gate) Code(coder *Coder, flag bool) bool {
	probability := (uint32(g.setCount)<<16 + 1<<14) / (uint32(g.totalCount) + 1)
	flag = coder.CodeBit(ToBit(flag), probability|1) == 1
	g.Update(flag)
	return flag
}

// Update records a flag that was coded by other means.
func (g *Gate) Update(flag bool) {
	g.setCount += uint16(ToBit(flag))
	g.totalCount++
	if g.setCount == 16 || g.totalCount == 0xFFFF {
		g.setCount, g.totalCount = g.setCount/2, g.totalCount/2
	}
}

// ToBit returns 1 for true and 0 for false.
func ToBit(flag bool) uint32 {
	if flag {
		return 1
	}
	return 0
}

type flagCounter struct {
	probability     uint16
	count, checksum uint8
}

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

var flagRates = func() (rates [256]int32) {
	for count := range rates {
		rates[count] = int32(1 << 15 / (2*count + 3))
	}
	return rates
}()

// Code codes flag. selector chooses a set of mixer weights within group.
func (m *FlagModel) Code(coder *Coder, flag bool, group int, selector uint32, contexts ...uint32) bool {
	var (
		counters [MaxContexts]*flagCounter
		shared   [MaxContexts]*int32
		inputs   [MaxContexts]int32
		sum      int64
	)
	g := &m.groups[group]
	weights, initialWeight := &g.selectedWeights[selector], flagWeightSum/int32(len(contexts))
	for index, context := range contexts {
		hash := Hash(context, uint32(group<<4|index))
		source := &m.counters[int(hash>>12)&(len(m.counters)-1)]
		if checksum := uint8(hash>>4) | 1; source.checksum != checksum {
			*source = flagCounter{probability: 1 << 15, checksum: checksum}
		}
		counters[index], inputs[index] = source, Stretch(source.probability)
		shared[index] = &g.countWeights[index][bits.Len8(source.count)]
		sum += int64(inputs[index]) * int64(initialWeight+weights[index]+*shared[index])
	}
	probability := Squash(int32(sum>>16) + weights[MaxContexts]>>8)
	bit := coder.CodeBit(ToBit(flag), probability)
	residual := (int64(bit<<16) - int64(probability)) * flagLearningRate
	weights[MaxContexts] += int32(residual / 1024)
	for index, source := range counters[:len(contexts)] {
		step := int32((int64(inputs[index])*residual + 1<<17) >> 18)
		weights[index] += step
		*shared[index] += step
		distance := int32(-bit&0xFFFF) - int32(source.probability)
		source.probability += uint16((distance*flagRates[source.count] + int32(-bit&0x3FFF)) >> 14)
		source.count = min(source.count, maxFlagCount-1) + 1
	}
	return bit == 1
}
