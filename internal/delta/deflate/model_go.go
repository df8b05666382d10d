package deflate

import "time"

// goFastModel models level 1 of compress/flate as of Go 1.26, with which the Go linker compresses debug sections.
// That compressor divides its input into chunks of 65,535 bytes and probes a table without chains, at intervals
// that grow while it finds no match.
type goFastModel struct{}

// goFastMargin is the number of bytes at the end of a chunk that are not probed.
const goFastMargin = 15

type goFastPredictor struct {
	plain    []byte
	tables   *hashTables
	chunkEnd int
	// probe is the next position to look up.
	probe int
	// searchStart is the position from which the probe interval grows. It is probe+1 directly after a match.
	searchStart int
}

func (goFastModel) newPredictor(plain []byte, tables *hashTables) predictor {
	clear(tables.heads[:1<<14])
	return &goFastPredictor{plain: plain, tables: tables}
}

func (goFastModel) estimateTimePerByte() time.Duration { return 12 }

func (p *goFastPredictor) startBlock(position int) {
	p.chunkEnd, p.probe, p.searchStart = min(position+maxStoredSize, len(p.plain)), position, position
}

func hashGoFast(word uint32) uint32 { return word * 0x1e35a7bd >> 18 }

func (p *goFastPredictor) replaceHead(position int) int {
	return p.tables.replaceHead(hashGoFast(loadUint32(p.plain, position)), position)
}

func (p *goFastPredictor) predictToken(position int) token {
	if position >= p.chunkEnd {
		p.startBlock(position)
	}
	if position != p.probe {
		return literalToken
	}
	if p.probe += 1 + (position-p.searchStart)/32; p.probe > p.chunkEnd-goFastMargin {
		p.probe = p.chunkEnd
		return literalToken
	}
	if position < p.searchStart {
		p.replaceHead(position - 1)
	}
	candidate := p.replaceHead(position)
	if position-candidate > windowSize || loadUint32(p.plain, candidate) != loadUint32(p.plain, position) {
		return literalToken
	}
	return newMatch(4+measureMatch(p.plain, candidate+4, position+4, min(position+maxMatchLength, p.chunkEnd)), position-candidate)
}

func (p *goFastPredictor) acceptToken(position int, actual token) {
	if actual != literalToken {
		p.probe = position + actual.getLength()
		p.searchStart = p.probe + 1
	}
}

// appendChunk appends the predicted tokens of the chunk that startBlock began at position. It equals a loop of
// predictToken and acceptToken, at twice the speed.
func (p *goFastPredictor) appendChunk(tokens []token, position int) []token {
	plain, heads, count := p.plain[:p.chunkEnd], &p.tables.heads, len(tokens)
	tokens = append(tokens, make([]token, len(plain)-position)...)
	for probe, searchStart := position, position; ; {
		next := probe + 1 + (probe-searchStart)/32
		if next > len(plain)-goFastMargin {
			return tokens[:count+len(plain)-position]
		}
		if probe < searchStart {
			heads[hashGoFast(loadUint32(plain, probe-1))] = int32(probe - 1 + positionBias)
		}
		word := loadUint32(plain, probe)
		head := &heads[hashGoFast(word)]
		candidate := int(*head) - positionBias
		if *head = int32(probe + positionBias); probe-candidate > windowSize || loadUint32(plain, candidate) != word {
			probe = next
			continue
		}
		length := 4 + measureMatch(plain, candidate+4, probe+4, min(probe+maxMatchLength, len(plain)))
		count += probe - position + 1
		tokens[count-1], position = newMatch(length, probe-candidate), probe+length
		probe, searchStart = position, position+1
	}
}
