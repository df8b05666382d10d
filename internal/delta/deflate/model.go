package deflate

import (
	"slices"
	"sync"
	"time"
)

// predictor is the state of a model while it follows the actual tokens of a stream. Positions never decrease.
type predictor interface {
	startBlock(position int)
	// predictToken returns a token that is valid at position. It is called at most once for a position.
	predictToken(position int) token
	// acceptToken reports the actual token at the position of the last prediction.
	acceptToken(position int, actual token)
}

// model describes the match search of one compressor at one level.
type model interface {
	newPredictor(plain []byte, tables *hashTables) predictor
	// estimateTimePerByte returns the typical CPU time of Rebuild for one plain byte.
	estimateTimePerByte() time.Duration
}

// models is indexed by the model ID of a record. The order and every prediction are part of the
// record format: append new models, and never change one.
var models = slices.Concat(
	listZlibModels(hashZlib15),
	[]model{goFastModel{}},
	listGoModels(),
	listZlibModels(hashChromium),
	listZlibModels(hashZlib16),
	[]model{klauspostModel{level: 1}, klauspostModel{level: 5}},
	listZlibNGModels(),
	listImageModels(),
)

// generalModelCount excludes the image models.
var generalModelCount = len(models) - len(listImageModels())

// skipBytes advances p over bytes whose tokens are unknown, assuming that they are the predicted ones.
func skipBytes(p predictor, position, end int) {
	for position < end {
		predicted := p.predictToken(position)
		if position+predicted.getLength() > end {
			predicted = literalToken
		}
		p.acceptToken(position, predicted)
		position += predicted.getPlainSize()
	}
}

// startPredictor returns the predictor of a model, positioned after the history.
func startPredictor(modelID int, plain []byte, historySize int, tables *hashTables) predictor {
	result := models[modelID].newPredictor(slices.Clip(plain), tables)
	result.startBlock(0)
	skipBytes(result, 0, historySize)
	return result
}

// positionBias is added to the positions in hashTables.heads, so that zero is outside every window.
const positionBias = 2 * windowSize

// hashTables is the reusable memory of a predictor.
type hashTables struct {
	heads [1 << 17]int32
	// links holds, for each position in the window, the distance to the previous one with the same hash, at most 65,535.
	links [windowSize]uint16
}

var hashTablesPool = sync.Pool{New: func() any { return new(hashTables) }}

func (t *hashTables) getHead(hash uint32) int {
	return int(t.heads[hash%uint32(len(t.heads))]) - positionBias
}

// replaceHead makes position the head of hash and returns the previous head.
func (t *hashTables) replaceHead(hash uint32, position int) int {
	previous := t.getHead(hash)
	t.heads[hash%uint32(len(t.heads))] = int32(position + positionBias)
	return previous
}

func (t *hashTables) insertPosition(hash uint32, position int) {
	t.links[uint(position)%windowSize] = uint16(min(position-t.replaceHead(hash, position), 0xffff))
}

func (t *hashTables) getPrevious(position int) int {
	return position - int(t.links[uint(position)%windowSize])
}
