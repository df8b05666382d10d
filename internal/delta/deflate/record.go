package deflate

import (
	"fmt"

	"github.com/wisp-registry/wisp/internal/wire"
)

// A record starts with the varint modelID<<recordFlagCount | flags. docs/internals/archives-and-weights.md has the layout.
const (
	// recordHasEdgeBits: the bits before the first block and after the last one follow. Otherwise there
	// are none before, and zeros after.
	recordHasEdgeBits = 1 << iota
	// recordHasCorrections: the three columns of corrections follow.
	recordHasCorrections
	recordFlagCount = iota
)

// sizeRule states where a block ends. Its values are part of the record format.
type sizeRule uint8

const (
	sizeRemaining sizeRule = iota
	sizeSameTokenCount
	sizeSamePlainSize
	sizeExplicitTokenCount
)

// blockSize is the size of the last non-empty block, to which a sizeRule refers.
// Each byte of a block without matches counts as a token.
type blockSize struct{ tokenCount, plainSize int }

// initialBlockSize has the token count of zlib's blocks and the plain size of Go's at level 1.
var initialBlockSize = blockSize{tokenCount: 16383, plainSize: maxStoredSize}

// blockDescriptor is the first byte of each block's entry in a record.
type blockDescriptor struct {
	blockType  int
	isFinal    bool
	hasMatches bool
	sizeRule   sizeRule
	// style is headerExplicit in a stored block if its padding is not zero.
	style headerStyle
}

// blockLiterals is the encoded type of a dynamic block without matches.
const blockLiterals = 3

func (d blockDescriptor) encodeByte() byte {
	value := byte(d.blockType) | byte(d.sizeRule)<<2 | byte(d.style)<<4
	if d.blockType == blockDynamic && !d.hasMatches {
		value |= blockLiterals
	}
	if d.isFinal {
		value |= 1 << 7
	}
	return value
}

func decodeBlockDescriptor(value byte) blockDescriptor {
	encodedType := int(value & 3)
	return blockDescriptor{
		blockType: min(encodedType, blockDynamic), sizeRule: sizeRule(value >> 2 & 3), style: headerStyle(value >> 4 & 7),
		isFinal: value&(1<<7) != 0, hasMatches: encodedType == blockFixed || encodedType == blockDynamic,
	}
}

// Values of the length column. Those from 3 to 258 are match lengths.
const (
	lengthLiteral   = 0
	lengthPredicted = 1
	// lengthMaximal: the match has as many bytes as its source allows, and is longer than any nearer one.
	lengthMaximal   = 2
	lengthIrregular = maxMatchLength + 1
)

// maxRankedCandidates bounds the time of one correction.
const maxRankedCandidates = 512

// sourceRanker enumerates the possible matches at a position, so that a correction can name one by its
// rank, which is nearly always small, instead of its distance.
type sourceRanker struct {
	// chains holds every position in the window. Its tables are nil until the first correction.
	chains chainPredictor
}

func newSourceRanker(plain []byte) sourceRanker {
	return sourceRanker{chainPredictor{chainModel: chainModel{hash: hashZlib16}, plain: plain}}
}

func (r *sourceRanker) releaseTables() {
	if r.chains.tables != nil {
		hashTablesPool.Put(r.chains.tables)
	}
}

// findMatch returns the first match at position, nearest first, that has the given rank (from 1) or equals
// expected, and its rank; or a rank of 0. It counts the matches of the given length, which may be lengthMaximal.
func (r *sourceRanker) findMatch(position, length, expectedRank int, expected token) (match token, rank int) {
	chains, plain := &r.chains, r.chains.plain
	if chains.tables == nil {
		chains.tables = hashTablesPool.Get().(*hashTables)
		clear(chains.tables.heads[:1<<hashBitCounts[chains.hash]])
	}
	chains.insertedEnd = max(chains.insertedEnd, position-windowSize)
	chains.insertThrough(position)
	minLength, end := length, min(position+length, len(plain))
	if length == lengthMaximal {
		minLength, end = minMatchLength, min(position+maxMatchLength, len(plain))
	}
	for candidate, candidateCount := position, maxRankedCandidates; position+minLength <= end; {
		candidate, candidateCount = chains.tables.findSuffix(plain[minLength-2:], loadUint16(plain, position+minLength-2),
			chains.tables.getPrevious(candidate), max(position-windowSize, 0), candidateCount)
		if candidateCount < 0 {
			break
		}
		match = newMatch(measureMatch(plain, candidate, position, end), position-candidate)
		if match.getLength() < minLength {
			continue
		}
		if rank++; rank == expectedRank || match == expected {
			return match, rank
		}
		if length == lengthMaximal {
			minLength = match.getLength() + 1
		}
	}
	return literalToken, 0
}

// correctionWriter records mispredicted tokens in three columns, which compress better than rows.
type correctionWriter struct {
	// runs holds the number of correct predictions before each correction.
	runs, lengths wire.Writer
	// sources holds a rank for each match, or 0 and a distance.
	sources wire.Writer
	ranker  sourceRanker
}

func (w *correctionWriter) writeCorrection(runLength, position int, predicted, actual token) {
	w.runs.WriteCount(runLength)
	if actual == literalToken {
		w.lengths.WriteCount(lengthLiteral)
		return
	}
	lengthCode := lengthMaximal
	_, rank := w.ranker.findMatch(position, lengthMaximal, 0, actual)
	if rank == 0 {
		_, rank = w.ranker.findMatch(position, actual.getLength(), 0, actual&^irregularFlag)
		if lengthCode = actual.getLength(); actual&irregularFlag != 0 {
			lengthCode = lengthIrregular
		} else if lengthCode == predicted.getLength() {
			lengthCode = lengthPredicted
		}
	}
	w.lengths.WriteCount(lengthCode)
	if w.sources.WriteCount(rank); rank == 0 {
		w.sources.WriteCount(actual.getDistance() - 1)
	}
}

// correctionReader is the inverse of correctionWriter.
type correctionReader struct {
	runs, lengths, sources *wire.Reader
	ranker                 sourceRanker
	// runLength is the number of correct predictions before the next correction. It is negative if none follows.
	runLength int
}

func (r *correctionReader) readRunLength() {
	if r.runLength = -1; r.runs.Len() > 0 {
		r.runLength = r.runs.ReadCount(MaxPlainSize)
	}
}

// readCorrection returns a token that ends within the plain bytes.
func (r *correctionReader) readCorrection(position int, predicted token) (token, error) {
	r.readRunLength()
	length, flag := r.lengths.ReadCount(lengthIrregular), token(0)
	switch length {
	case lengthLiteral:
		return literalToken, r.lengths.Err()
	case lengthPredicted:
		length = max(predicted.getLength(), minMatchLength)
	case lengthIrregular:
		length, flag = maxMatchLength, irregularFlag
	}
	var match token
	if rank := r.sources.ReadCount(maxRankedCandidates); rank > 0 {
		match, _ = r.ranker.findMatch(position, length, rank, literalToken)
	} else {
		match = newMatch(length, r.sources.ReadCount(windowSize-1)+1)
	}
	if match.getLength() < minMatchLength || match.getDistance() > position || position+match.getLength() > len(r.ranker.chains.plain) {
		return literalToken, fmt.Errorf("correction at position %d names no match", position)
	}
	return match | flag, r.sources.Err()
}
