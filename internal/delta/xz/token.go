package xz

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	minMatchLength = 2
	maxMatchLength = 273
	repeatCount    = 4
	sourceLiteral  = math.MaxUint32
)

// token is a literal, a match at one of the recent distances (a repeat), or a match with its own distance.
type token struct {
	// length is 1 only for a literal and for a repeat of the latest distance.
	length uint32
	// source is sourceLiteral, the index of a recent distance, or repeatCount plus the distance less 1.
	source uint32
}

var (
	literalToken     = token{1, sourceLiteral}
	shortRepeatToken = token{1, 0}
)

// recentDistances holds distances less 1, latest first.
type recentDistances [repeatCount]uint32

func (d *recentDistances) getDistance(index int) int { return int(d[index]) + 1 }

// useSource moves the distance of a token other than a literal to the front.
func (d *recentDistances) useSource(source uint32) {
	switch source {
	case 0:
	case 1:
		d[0], d[1] = d[1], d[0]
	case 2:
		d[0], d[1], d[2] = d[2], d[0], d[1]
	case 3:
		d[0], d[1], d[2], d[3] = d[3], d[0], d[1], d[2]
	default:
		d[0], d[1], d[2], d[3] = source-repeatCount, d[0], d[1], d[2]
	}
}

// state summarizes the kinds of the latest tokens. It is below 12.
type state uint8

const (
	firstMatchState = 7
	// stateCount is a power of two, which spares bounds checks.
	stateCount = 16
)

func (s state) followsMatch() bool { return s >= firstMatchState }

func (s state) addLiteral() state {
	return [stateCount]state{0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 4, 5}[s%stateCount]
}

func (s state) addToken(next token) state {
	switch {
	case next.source == sourceLiteral:
		return s.addLiteral()
	case next.source >= repeatCount && s.followsMatch():
		return 10
	case next.source >= repeatCount:
		return 7
	case s.followsMatch():
		return 11
	case next.length == 1:
		return 9
	}
	return 8
}

const (
	// A phase is the low bits of a position.
	maxPhaseCount    = 16
	lengthClassCount = 4
	slotBits         = 6
	// Slots below firstExtendedSlot are distances. From firstAlignedSlot on, only alignmentBits low bits have a model.
	firstExtendedSlot = 4
	firstAlignedSlot  = 14
	alignmentBits     = 4
	// shortDistanceCount is the first distance of firstAlignedSlot.
	shortDistanceCount = 128
)

// properties are the numbers lc, lp and pb of the specification, the last two as masks.
type properties struct{ contextBits, literalPhaseMask, phaseMask int }

func parseProperties(encoded byte) (_ properties, isValid bool) {
	contextBits, literalPhaseBits, phaseBits := int(encoded%9), int(encoded/9%5), int(encoded/45)
	return properties{contextBits, 1<<literalPhaseBits - 1, 1<<phaseBits - 1}, contextBits+literalPhaseBits <= 4 && phaseBits <= 4
}

// lengthModel has three ranges: 8 low, 8 middle and 256 high lengths.
type lengthModel struct {
	isAboveLow, isHigh probability
	low, middle        [maxPhaseCount][8]probability
	high               [256]probability
}

// literalModel has a tree for a literal alone, and one for each value of the next bit at the latest distance.
type literalModel [3 << 8]probability

type tokenModel struct {
	isMatch, isLongRepeat                              [stateCount][maxPhaseCount]probability
	isRepeat, isOlderThan0, isOlderThan1, isOlderThan2 [stateCount]probability
	slots                                              [lengthClassCount][1 << slotBits]probability
	shortDistances                                     [firstAlignedSlot][32]probability
	alignment                                          [1 << alignmentBits]probability
	// lengths is indexed by 1 for a repeat.
	lengths  [2]lengthModel
	literals [16]literalModel
}

var initialModel = func() (model tokenModel) {
	fillTrees := func(trees ...[]probability) {
		for _, tree := range trees {
			for index := range tree {
				tree[index] = probabilityScale / 2
			}
		}
	}
	fillTrees(model.isRepeat[:], model.isOlderThan0[:], model.isOlderThan1[:], model.isOlderThan2[:], model.alignment[:])
	for index := range 16 {
		lengths := &model.lengths[0]
		lengths.isAboveLow, lengths.isHigh = probabilityScale/2, probabilityScale/2
		fillTrees(model.isMatch[index][:], model.isLongRepeat[index][:], model.slots[index%lengthClassCount][:],
			model.shortDistances[index%firstAlignedSlot][:], model.literals[index][:], lengths.low[index][:], lengths.middle[index][:], lengths.high[:])
	}
	model.lengths[1] = model.lengths[0]
	return model
}()

// tokenCoder encodes or decodes the LZMA tokens of plain. Every recent distance is at most position, or 1 at position 0.
type tokenCoder struct {
	rangeCoder
	properties
	state     state
	distances recentDistances
	plain     []byte
	// position <= chunkEnd <= len(plain)
	position, chunkEnd int
	// literal is the value of the latest literal.
	literal byte
	// prices is nil unless an optimal parser follows the coder.
	prices *priceTables
	tokenModel
}

// startChunk starts to decode a compressed chunk at c.position, or to encode it if it has no payload.
func (c *tokenCoder) startChunk(current chunk) {
	if current.control >= controlResetProperties {
		c.properties, _ = parseProperties(current.properties)
	}
	if current.control >= controlResetState {
		c.tokenModel, c.state, c.distances = initialModel, 0, recentDistances{}
		if c.prices != nil {
			c.prices.resetPrices(c)
		}
	}
	c.startPayload(current.payload)
	c.chunkEnd = c.position + current.plainSize
}

// codeToken codes next and advances past it. It does not modify plain.
func (c *tokenCoder) codeToken(next token) (token, error) {
	phase := c.position & c.phaseMask
	switch {
	case !c.codeFlag(&c.isMatch[c.state][phase], next.source != sourceLiteral):
		c.codeLiteral()
		c.state, c.position = c.state.addLiteral(), c.position+1
		return literalToken, nil
	case c.codeFlag(&c.isRepeat[c.state], next.source < repeatCount):
		next = c.codeRepeat(next, phase)
	default:
		next.length = c.codeLength(0, next.length, phase)
		next.source = min(c.codeDistance(next.source-repeatCount, next.length), MaxPlainSize) + repeatCount
	}

	c.distances.useSource(next.source)
	if c.distances.getDistance(0) > c.position || int(next.length) > c.chunkEnd-c.position {
		return next, fmt.Errorf("%w: match of length %d and distance %d at position %d, in a chunk that ends at %d",
			ErrInvalid, next.length, c.distances.getDistance(0), c.position, c.chunkEnd)
	}
	c.state, c.position = c.state.addToken(next), c.position+int(next.length)
	return next, nil
}

func (c *tokenCoder) codeFlag(estimate *probability, flag bool) bool {
	return c.codeBit(estimate, arith.ToBit(flag)) == 1
}

// selectLiteralModel takes the byte before position.
func (c *tokenCoder) selectLiteralModel(position int, previous byte) *literalModel {
	return &c.literals[((position&c.literalPhaseMask)<<(c.contextBits&7)+int(previous)>>((8-c.contextBits)&15))&15]
}

func (c *tokenCoder) codeLiteral() {
	var previous byte
	if c.position > 0 {
		previous = c.plain[c.position-1]
	}
	model, value := c.selectLiteralModel(c.position, previous), uint32(c.plain[c.position])
	node, remaining := uint32(1), uint32(8)
	if c.state.followsMatch() {
		predicted := uint32(c.plain[c.position-c.distances.getDistance(0)])
		for isEqual := true; isEqual && remaining > 0; {
			remaining--
			predictedBit := predicted >> remaining & 1
			node = node<<1 | c.codeBit(&model[(1+predictedBit)<<8+node], value>>remaining&1)
			isEqual = node&1 == predictedBit
		}
	}
	for ; remaining > 0; remaining-- {
		node = node<<1 | c.codeBit(&model[node], value>>(remaining-1)&1)
	}
	c.literal = byte(node)
}

func (c *tokenCoder) codeRepeat(next token, phase int) token {
	switch {
	case !c.codeFlag(&c.isOlderThan0[c.state], next.source > 0):
		if next.source = 0; !c.codeFlag(&c.isLongRepeat[c.state][phase], next.length > 1) {
			return shortRepeatToken
		}
	case !c.codeFlag(&c.isOlderThan1[c.state], next.source > 1):
		next.source = 1
	default:
		next.source = 2 + c.codeBit(&c.isOlderThan2[c.state], next.source&1)
	}
	return token{c.codeLength(1, next.length, phase), next.source}
}

func (c *tokenCoder) codeLength(modelIndex int, length uint32, phase int) uint32 {
	if c.prices != nil {
		c.prices.countLength(c, modelIndex, phase)
	}
	model, value := &c.lengths[modelIndex], length-minMatchLength
	switch {
	case !c.codeFlag(&model.isAboveLow, value >= 8):
		return minMatchLength + c.codeTree(model.low[phase][:], value, 3)
	case !c.codeFlag(&model.isHigh, value >= 16):
		return minMatchLength + 8 + c.codeTree(model.middle[phase][:], value-8, 3)
	}
	return minMatchLength + 16 + c.codeTree(model.high[:], value-16, 8)
}

func getLengthClass(length uint32) uint32 { return min(length-minMatchLength, lengthClassCount-1) }

// getSlot returns the bit length of distance together with its second bit.
func getSlot(distance uint32) uint32 {
	if distance < firstExtendedSlot {
		return distance
	}
	highest := uint32(bits.Len32(distance)) - 1
	return 2*highest + distance>>(highest-1)&1
}

// getExtraBitCount returns the number of bits of a distance that a slot from firstExtendedSlot on leaves open.
func getExtraBitCount(slot uint32) uint32 { return slot/2 - 1 }

// codeDistance codes a distance less 1.
func (c *tokenCoder) codeDistance(distance, length uint32) uint32 {
	slot := c.codeTree(c.slots[getLengthClass(length)][:], getSlot(distance), slotBits)
	if c.prices != nil {
		c.prices.countDistance(slot)
	}
	if slot < firstExtendedSlot {
		return slot
	}

	bitCount := getExtraBitCount(slot)
	first := (2 | slot&1) << bitCount
	if slot < firstAlignedSlot {
		return first | c.codeReversedTree(c.shortDistances[slot][:], distance, bitCount)
	}
	middle := c.codeDirectBits(distance>>alignmentBits, bitCount-alignmentBits)
	return first | middle<<alignmentBits | c.codeReversedTree(c.alignment[:], distance, alignmentBits)
}
