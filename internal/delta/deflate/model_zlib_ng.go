package deflate

// listZlibNGModels returns levels 1 to 9 of zlib-ng 2.3. They approximate its search, which differs between releases.
func listZlibNGModels() []model {
	return []model{
		chainModel{hashZlibNG, 0, 0, 4, 258, 1},
		chainModel{hashZlibNG, 4, 0, 4, 8, 4},
		chainModel{hashZlibNG, 96, 0, 4, 16, 6},
		chainModel{hashZlibNG, 192, 0, 4, 32, 24},
		absorbingModel{chainModel{hashZlibNG, maxAbsorbingLength, 0, 8, 32, 32}},
		absorbingModel{chainModel{hashZlibNG, maxAbsorbingLength, 0, 8, 128, 128}},
		chainModel{hashZlibNG, maxMatchLength, 32, 8, 128, 256},
		chainModel{hashZlibNG, maxMatchLength, 128, 32, 258, 1024},
		chainModel{hashZlibNGRolling, maxMatchLength, 258, 32, 258, 4096},
	}
}

// absorbingModel models zlib-ng's medium strategy. It searches at the end of each match, and drops that match
// if the next one extends backward over all of it, or over all but its first byte.
type absorbingModel struct{ chainModel }

// maxAbsorbingLength is the length up to which a match is extended backward.
const maxAbsorbingLength = 256

type absorbingPredictor struct{ *chainPredictor }

func (m absorbingModel) newPredictor(plain []byte, tables *hashTables) predictor {
	return absorbingPredictor{m.chainModel.newPredictor(plain, tables).(*chainPredictor)}
}

func (p absorbingPredictor) predictToken(position int) token {
	match := p.chainPredictor.predictToken(position)
	for match != literalToken && match.getLength() < maxAbsorbingLength {
		end := position + match.getLength()
		next, start := p.findMatch(end, minMatchLength), end
		lowest := max(position, end+next.getLength()-maxAbsorbingLength, next.getDistance()+1)
		for next != literalToken && start > lowest && p.plain[start-1] == p.plain[start-1-next.getDistance()] {
			start--
		}
		if start > position+1 {
			break
		}
		if match = newMatch(end+next.getLength()-start, next.getDistance()); start > position {
			p.deferred = match
			return literalToken
		}
	}
	return match
}
