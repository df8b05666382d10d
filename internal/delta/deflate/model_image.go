package deflate

import "time"

// maxFilteredLength is the length up to which zlib's strategy Z_FILTERED codes a match as literals.
const maxFilteredLength = 5

// listImageModels returns the strategies of zlib that PNG encoders select: Z_FILTERED, the default of libpng and
// Pillow, at each level that heeds it, and Z_RLE, the default of OpenCV.
func listImageModels() (result []model) {
	const firstLazyLevel, firstZlibNGLazyLevel = 4, 7
	for _, levels := range [][]model{
		listZlibModels(hashZlib15)[firstLazyLevel-1:], listZlibModels(hashZlib16)[firstLazyLevel-1:], listZlibNGModels()[firstZlibNGLazyLevel-1:],
	} {
		for _, level := range levels {
			result = append(result, filteredModel{level.(chainModel)})
		}
	}
	return append(result, runModel{})
}

type filteredModel struct{ chainModel }

func (m filteredModel) newPredictor(plain []byte, tables *hashTables) predictor {
	result := m.chainModel.newPredictor(plain, tables).(*chainPredictor)
	result.maxDroppedLength = maxFilteredLength
	return result
}

// runModel matches only repetitions of the previous byte.
type runModel struct{ plain []byte }

func (runModel) newPredictor(plain []byte, _ *hashTables) predictor { return runModel{plain} }

func (runModel) estimateTimePerByte() time.Duration { return 10 }

func (runModel) startBlock(int) {}

func (runModel) acceptToken(int, token) {}

func (m runModel) predictToken(position int) token {
	if position > 0 {
		if length := measureMatch(m.plain, position-1, position, min(position+maxMatchLength, len(m.plain))); length >= minMatchLength {
			return newMatch(length, 1)
		}
	}
	return literalToken
}
