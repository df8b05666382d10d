package xz

// A price is a code length in units of 1/16 bit. liblzma caches the prices of lengths and distances, and its parse depends
// on how stale they are, so the model refreshes them at the same tokens.
const (
	priceShift    = 4
	infinitePrice = 1 << 30

	distanceRefreshInterval  = 128
	alignmentRefreshInterval = 1 << alignmentBits
)

// bitPrices is indexed by a probability divided by 16. Each squaring yields one more bit of the logarithm.
var bitPrices = func() (prices [256]uint8) {
	for index := range probabilityScale / 16 {
		value, logarithm := uint32(16*index+8), 0
		for range priceShift {
			for value, logarithm = value*value, 2*logarithm; value >= 1<<16; value >>= 1 {
				logarithm++
			}
		}
		prices[index] = uint8(probabilityBits<<priceShift - 15 - logarithm)
	}
	return prices
}()

func (p probability) getPrice(bit uint32) uint32 {
	return uint32(bitPrices[uint8((uint32(p)^-bit&(probabilityScale-1))>>4)])
}

func computeTreePrice(tree []probability, value, bitCount uint32) (price uint32) {
	for node := value | 1<<bitCount; node > 1; node >>= 1 {
		price += tree[node>>1].getPrice(node & 1)
	}
	return price
}

func computeReversedTreePrice(tree []probability, value, bitCount uint32) (price uint32) {
	node := uint32(1)
	for index := range bitCount {
		bit := value >> index & 1
		price, node = price+tree[node].getPrice(bit), node<<1|bit
	}
	return price
}

// computePlainPrice is the price of a literal after a literal. It is unrolled, because the parser calls it for most bytes.
func (m *literalModel) computePlainPrice(value byte) uint32 {
	node := uint32(value) | 1<<8
	return m[1].getPrice(node>>7&1) + m[node>>7].getPrice(node>>6&1) + m[node>>6].getPrice(node>>5&1) + m[node>>5].getPrice(node>>4&1) +
		m[node>>4].getPrice(node>>3&1) + m[node>>3].getPrice(node>>2&1) + m[node>>2].getPrice(node>>1&1) + m[node>>1].getPrice(node&1)
}

// computeMatchedPrice is the price of a literal after a match, which would have continued with predicted.
func (m *literalModel) computeMatchedPrice(value, predicted byte) (price uint32) {
	// mask is 256 while the bits agree, and then 0.
	node, other, mask := uint32(value)|1<<8, uint32(predicted), uint32(1<<8)
	for range 8 {
		other <<= 1
		price += m[mask+other&mask+node>>8].getPrice(node >> 7 & 1)
		node <<= 1
		mask &^= other ^ node
	}
	return price
}

// computeRepeatPrice is the price of the index of a recent distance, for a length above 1.
func (m *tokenModel) computeRepeatPrice(index uint32, current state, phase int) uint32 {
	current %= stateCount
	switch index {
	case 0:
		return m.isOlderThan0[current].getPrice(0) + m.isLongRepeat[current][phase].getPrice(1)
	case 1:
		return m.isOlderThan0[current].getPrice(1) + m.isOlderThan1[current].getPrice(0)
	}
	return m.isOlderThan0[current].getPrice(1) + m.isOlderThan1[current].getPrice(1) + m.isOlderThan2[current].getPrice(index&1)
}

// lengthPrices is indexed by length, up to the nice length.
type lengthPrices [maxMatchLength + 1]uint32

type priceTables struct {
	niceLength int
	// lengths and lengthCountdowns are indexed like tokenModel.lengths, and by phase.
	lengths          [2][maxPhaseCount]lengthPrices
	lengthCountdowns [2][maxPhaseCount]int
	// slots includes the direct bits, and shortDistances the slot.
	slots          [1 << slotBits][lengthClassCount]uint32
	shortDistances [shortDistanceCount][lengthClassCount]uint32
	alignment      [1 << alignmentBits]uint32
	// distanceCount and alignmentCount are the uses of these models since their prices were refreshed.
	distanceCount, alignmentCount int
}

func (t *priceTables) resetPrices(coder *tokenCoder) {
	t.distanceCount, t.alignmentCount = distanceRefreshInterval, alignmentRefreshInterval
	for phase := range coder.phaseMask + 1 {
		t.refreshLengths(coder, 0, phase)
		t.refreshLengths(coder, 1, phase)
	}
}

// countLength precedes the coding of a length, so a refresh does not yet see that length.
func (t *priceTables) countLength(coder *tokenCoder, modelIndex, phase int) {
	if t.lengthCountdowns[modelIndex][phase]--; t.lengthCountdowns[modelIndex][phase] == 0 {
		t.refreshLengths(coder, modelIndex, phase)
	}
}

func (t *priceTables) refreshLengths(coder *tokenCoder, modelIndex, phase int) {
	model, prices := &coder.lengths[modelIndex], t.lengths[modelIndex][phase][minMatchLength:t.niceLength+1]
	t.lengthCountdowns[modelIndex][phase] = len(prices)
	for value := range uint32(len(prices)) {
		switch {
		case value < 8:
			prices[value] = model.isAboveLow.getPrice(0) + computeTreePrice(model.low[phase][:], value, 3)
		case value < 16:
			prices[value] = model.isAboveLow.getPrice(1) + model.isHigh.getPrice(0) + computeTreePrice(model.middle[phase][:], value-8, 3)
		default:
			prices[value] = model.isAboveLow.getPrice(1) + model.isHigh.getPrice(1) + computeTreePrice(model.high[:], value-16, 8)
		}
	}
}

func (t *priceTables) countDistance(slot uint32) {
	if t.distanceCount++; slot >= firstAlignedSlot {
		t.alignmentCount++
	}
}

// refreshDistances updates the tables whose interval has passed.
func (t *priceTables) refreshDistances(model *tokenModel) {
	if t.alignmentCount >= alignmentRefreshInterval {
		t.alignmentCount = 0
		for value := range t.alignment {
			t.alignment[value] = computeReversedTreePrice(model.alignment[:], uint32(value), alignmentBits)
		}
	}
	if t.distanceCount < distanceRefreshInterval {
		return
	}

	t.distanceCount = 0
	for slot := range uint32(len(t.slots)) {
		for class := range lengthClassCount {
			if t.slots[slot][class] = computeTreePrice(model.slots[class][:], slot, slotBits); slot >= firstAlignedSlot {
				t.slots[slot][class] += (getExtraBitCount(slot) - alignmentBits) << priceShift
			}
		}
	}
	for distance := range uint32(shortDistanceCount) {
		slot, extraPrice := getSlot(distance), uint32(0)
		if slot >= firstExtendedSlot {
			extraPrice = computeReversedTreePrice(model.shortDistances[slot][:], distance, getExtraBitCount(slot))
		}
		for class, slotPrice := range t.slots[slot] {
			t.shortDistances[distance][class] = slotPrice + extraPrice
		}
	}
}

// getDistancePrices returns two terms whose sum is the price of a distance less 1. The first is indexed by length class.
func (t *priceTables) getDistancePrices(distance uint32) (*[lengthClassCount]uint32, uint32) {
	if distance < shortDistanceCount {
		return &t.shortDistances[distance], 0
	}
	return &t.slots[getSlot(distance)%(1<<slotBits)], t.alignment[distance%(1<<alignmentBits)]
}
