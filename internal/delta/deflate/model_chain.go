package deflate

import (
	"math/bits"
	"time"
)

// hashFunction identifies the hash of a compressor's chains.
type hashFunction uint8

const (
	hashZlib15   hashFunction = iota // zlib with memLevel 8, GNU gzip and Info-ZIP
	hashZlib16                       // zlib with memLevel 9
	hashChromium                     // Chromium's zlib, as in Node.js
	hashGo
	hashZlibNG
	hashZlibNGRolling
)

var hashBitCounts = [...]int{hashZlib15: 15, hashZlib16: 16, hashChromium: 15, hashGo: 17, hashZlibNG: 16, hashZlibNGRolling: 15}

// computeHash hashes four bytes in little-endian order.
func (h hashFunction) computeHash(value uint32) uint32 {
	switch h {
	case hashZlib15, hashZlibNGRolling:
		return (value<<10 ^ value>>3&0x1fe0 ^ value>>16&0xff) & 0x7fff
	case hashZlib16:
		return (value<<12 ^ value>>2&0x3fc0 ^ value>>16&0xff) & 0xffff
	case hashZlibNG:
		return value * 2654435761 >> 16
	case hashChromium:
		return (value + 1) * 66521 >> 16 & 0x7fff
	}
	return bits.ReverseBytes32(value) * 0x1e35a7bd >> 15
}

const (
	// lookaheadSize is the part of the window that zlib reserves for unprocessed input.
	lookaheadSize = 262
	// maxShortMatchDistance is the distance past which a match of the minimum length is coded as literals.
	maxShortMatchDistance = 4096
)

// chainModel models the compressors that search hash chains.
type chainModel struct {
	hash hashFunction
	// maxInsertLength is the length of the longest match whose inner positions are added to the chains.
	maxInsertLength int
	// A match shorter than lazyLength is deferred if the next position has a longer one.
	// From goodLength on, that second search visits a quarter of the candidates.
	lazyLength, goodLength int
	// A search ends at a match of niceLength, or after candidateCount candidates.
	niceLength, candidateCount int
}

// listZlibModels returns levels 1 to 9.
func listZlibModels(hash hashFunction) []model {
	return []model{
		chainModel{hash, 4, 0, 4, 8, 4},
		chainModel{hash, 5, 0, 4, 16, 8},
		chainModel{hash, 6, 0, 4, 32, 32},
		chainModel{hash, maxMatchLength, 4, 4, 16, 16},
		chainModel{hash, maxMatchLength, 16, 8, 32, 32},
		chainModel{hash, maxMatchLength, 16, 8, 128, 128},
		chainModel{hash, maxMatchLength, 32, 8, 128, 256},
		chainModel{hash, maxMatchLength, 128, 32, 258, 1024},
		chainModel{hash, maxMatchLength, 258, 32, 258, 4096},
	}
}

// listGoModels returns levels 2 to 9 of compress/flate as of Go 1.26.
func listGoModels() []model {
	return []model{
		chainModel{hashGo, 5, 0, maxMatchLength, 16, 8},
		chainModel{hashGo, 6, 0, maxMatchLength, 32, 32},
		chainModel{hashGo, maxMatchLength, 4, maxMatchLength, 16, 16},
		chainModel{hashGo, maxMatchLength, 16, maxMatchLength, 32, 32},
		chainModel{hashGo, maxMatchLength, 16, maxMatchLength, 128, 128},
		chainModel{hashGo, maxMatchLength, 32, maxMatchLength, 128, 256},
		chainModel{hashGo, maxMatchLength, 128, maxMatchLength, 258, 1024},
		chainModel{hashGo, maxMatchLength, 258, maxMatchLength, 258, 4096},
	}
}

type chainPredictor struct {
	chainModel
	plain  []byte
	tables *hashTables
	// insertedEnd is the first position that is neither in the chains nor omitted from them.
	insertedEnd int
	// deferred is the match at the next position, if it caused the last prediction to be a literal.
	deferred token
	// maxDroppedLength is the length up to which a match is coded as literals.
	maxDroppedLength int
}

func (m chainModel) newPredictor(plain []byte, tables *hashTables) predictor {
	clear(tables.heads[:1<<hashBitCounts[m.hash]])
	return &chainPredictor{chainModel: m, plain: plain, tables: tables}
}

func (m chainModel) estimateTimePerByte() time.Duration {
	return time.Duration(25 + min(m.candidateCount/8, 60))
}

func (p *chainPredictor) startBlock(int) {}

func (p *chainPredictor) predictToken(position int) token {
	match := p.deferred
	if match == literalToken {
		match = p.findMatch(position, minMatchLength-1)
	}
	p.deferred = literalToken
	if match != literalToken && match.getLength() < p.lazyLength {
		if p.deferred = p.findMatch(position+1, match.getLength()); p.deferred != literalToken {
			return literalToken
		}
	}
	return match
}

func (p *chainPredictor) acceptToken(position int, actual token) {
	if actual != literalToken {
		p.deferred = literalToken
	}
	if actual.getLength() > p.maxInsertLength {
		end := position + actual.getLength()
		if p.hash == hashZlibNG && p.maxInsertLength > 0 {
			end-- // zlib-ng inserts the last position of a long match.
		}
		p.insertedEnd = max(p.insertedEnd, end)
	}
}

// insertThrough adds the positions from p.insertedEnd to last, inclusive, to the chains.
func (p *chainPredictor) insertThrough(last int) {
	plain, tables, hash, position := p.plain, p.tables, p.hash, p.insertedEnd
	for ; position <= last; position++ {
		tables.insertPosition(hash.computeHash(uint32(loadPadded(plain, position))), position)
	}
	p.insertedEnd = position
}

// findMatch returns the compressor's match at position if it is longer than minLength, or literalToken.
func (p *chainPredictor) findMatch(position, minLength int) token {
	p.insertThrough(position)
	candidateCount := p.candidateCount
	if minLength >= p.goodLength {
		candidateCount /= 4
	}
	if p.hash == hashGo {
		// Go's window slides by 32 KiB when the position comes within lookaheadSize of its end.
		lowest := max(position-windowSize, (position+lookaheadSize-1)&-windowSize-windowSize, 0)
		return dropDistantMatch(p.searchChain(position, lowest, max(minLength, 3), candidateCount), 4)
	}
	// zlib reserves position 0, and only its first candidate may be at the maximum distance.
	lowest := position - windowSize + lookaheadSize
	if p.tables.getPrevious(position) != lowest {
		lowest++
	}
	match := p.searchChain(position, max(lowest, 1), minLength, candidateCount)
	if match.getLength() <= p.maxDroppedLength {
		return literalToken
	}
	if p.lazyLength == 0 || p.hash == hashZlibNGRolling {
		return match
	}
	return dropDistantMatch(match, minMatchLength)
}

func dropDistantMatch(match token, shortLength int) token {
	if match.getLength() == shortLength && match.getDistance() > maxShortMatchDistance {
		return literalToken
	}
	return match
}

// searchChain returns the nearest of the longest matches that exceed bestLength and start at or after lowest.
func (p *chainPredictor) searchChain(position, lowest, bestLength, candidateCount int) (best token) {
	plain, tables := p.plain, p.tables
	end := min(position+maxMatchLength, len(plain))
	for candidate := tables.getPrevious(position); candidate >= lowest && position+bestLength < end; candidate = tables.getPrevious(candidate) {
		candidate, candidateCount = tables.findSuffix(plain[bestLength-1:], loadUint16(plain, position+bestLength-1), candidate, lowest, candidateCount)
		if candidateCount < 0 {
			break
		}
		if length := measureMatch(plain, candidate, position, end); length > bestLength {
			if best, bestLength = newMatch(length, position-candidate), length; length >= p.niceLength {
				break
			}
		}
	}
	return best
}

// findSuffix follows a chain from candidate to the first position at which shifted holds suffix. It also returns
// how many of candidateCount remain, or -1 if there is no such position. This loop dominates the time of a rebuild;
// inlined, its variables would not stay in registers.
//
//go:noinline
func (t *hashTables) findSuffix(shifted []byte, suffix uint16, candidate, lowest, candidateCount int) (int, int) {
	for ; candidate >= lowest; candidate = t.getPrevious(candidate) {
		if candidateCount--; candidateCount < 0 || loadUint16(shifted, candidate) == suffix {
			return candidate, candidateCount
		}
	}
	return 0, -1
}
