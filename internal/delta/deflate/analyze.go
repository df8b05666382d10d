package deflate

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/wisp-registry/wisp/internal/wire"
)

// MaxPlainSize is the limit of the plain bytes of one record, history included.
const MaxPlainSize = 1 << 30

const (
	// defaultModelID is zlib at level 6.
	defaultModelID = 5
	// sampleTokenCount is the number of tokens on which models are compared.
	sampleTokenCount = 1 << 15
	// maxSampleSize is the position past which a block without matches ends the sample.
	maxSampleSize = 1 << 20
	// maxBlockCount bounds the memory that a stream of empty blocks takes.
	maxBlockCount = 1 << 20
	// initialSearchBudget is the number of predictions that an Analyzer may spend on comparing models,
	// in addition to one for each token that it has analyzed.
	initialSearchBudget = 1 << 20
)

// Analyzer computes records. It first tries the model of its previous stream, so the members of one
// archive should share an Analyzer. The zero value is ready; it is not safe for concurrent use.
type Analyzer struct {
	// IsImage adds the models of PNG encoders. Layer recipes must not use them, because release 1 reads those too.
	IsImage bool
	// modelOffset is the last model's ID relative to defaultModelID.
	modelOffset int
	// searchCost is the number of predictions spent on comparing models, less the number of analyzed tokens.
	searchCost int
}

// fragment is a run of decoded blocks.
type fragment struct {
	Inflater
	blocks     []block
	tokenCount int
}

// Analyze returns the record of the blocks from startBit to endBit of data, which follow history and yield at most
// maxSize bytes. From it, Rebuild yields data[startBit/8 : (endBit+7)/8]. The record is not compressed, and the
// format that contains it must have a version. Memory use is at most about 6 bytes for each plain byte.
func (a *Analyzer) Analyze(data []byte, startBit, endBit int, history []byte, maxSize int) ([]byte, error) {
	const maxExpectedRatio = 8
	plain := append(make([]byte, 0, len(history)+min(maxSize, maxExpectedRatio*(endBit-startBit)/8)+runOutputMargin), history...)
	source := fragment{Inflater: Inflater{Plain: plain, HistorySize: len(history), BitOffset: startBit}}
	for tokens := []token{}; source.BitOffset < endBit && !source.IsFinished; {
		current, err := source.readBlock(data, min(maxSize, MaxPlainSize-len(history)), tokens[:0])
		if err != nil {
			return nil, fmt.Errorf("read block at bit %d: %w", source.BitOffset, err)
		}
		tokens, current.tokens = current.tokens, slices.Clone(current.tokens)
		source.blocks = append(source.blocks, current)
		source.tokenCount += len(tokens)
		if len(source.blocks) > maxBlockCount {
			return nil, fmt.Errorf("more than %d blocks: %w", maxBlockCount, ErrTooLarge)
		}
	}
	if source.BitOffset != endBit {
		return nil, fmt.Errorf("expected blocks to end at bit %d, actual bit %d: %w", endBit, source.BitOffset, ErrInvalid)
	}
	tables := hashTablesPool.Get().(*hashTables)
	defer hashTablesPool.Put(tables)
	modelID, isExact := a.chooseModel(&source, tables)
	corrections := correctionWriter{ranker: newSourceRanker(source.Plain)}
	defer corrections.ranker.releaseTables()
	if !isExact {
		source.compareTokens(modelID, tables, math.MaxInt, math.MaxInt, &corrections)
	}

	flags, body := 0, wire.Writer(nil)
	leadingBits := (&bitReader{data, startBit &^ 7}).readBits(startBit & 7)
	if trailingBits := (&bitReader{data, endBit}).readBits(-endBit & 7); startBit&7 != 0 || trailingBits != 0 {
		flags |= recordHasEdgeBits
		body = append(body, byte(startBit&7), byte(leadingBits), byte(trailingBits))
	}
	if len(corrections.runs) > 0 {
		flags |= recordHasCorrections
		for _, column := range []wire.Writer{corrections.runs, corrections.lengths, corrections.sources} {
			body.WriteString(string(column))
		}
	}
	var record wire.Writer
	record.WriteCount(modelID<<recordFlagCount | flags)
	record.WriteRaw(body)
	source.describeBlocks(&record)
	return record, nil
}

// chooseModel returns the model with the fewest mispredictions in a sample, and whether it predicts all of source.
// Rounds with a growing tolerance reject most models after a few tokens.
func (a *Analyzer) chooseModel(source *fragment, tables *hashTables) (modelID int, isExact bool) {
	a.searchCost -= source.tokenCount
	modelCount := generalModelCount
	if a.IsImage {
		modelCount = len(models)
	}
	modelID = defaultModelID + a.modelOffset
	bestCount, sampledCount := source.compareTokens(modelID, tables, sampleTokenCount, math.MaxInt, nil)
	for _, tolerance := range []int{1, 16, 256, sampleTokenCount} {
		for candidateID := 0; candidateID < modelCount && bestCount > 0 && a.searchCost < initialSearchBudget; candidateID++ {
			limit := min(tolerance, bestCount)
			errorCount, tokenCount := source.compareTokens(candidateID, tables, sampleTokenCount, limit, nil)
			if a.searchCost += tokenCount; errorCount < limit {
				modelID, bestCount = candidateID, errorCount
			}
		}
		if bestCount <= tolerance {
			break
		}
	}
	a.modelOffset = modelID - defaultModelID
	return modelID, bestCount == 0 && sampledCount == source.tokenCount
}

// compareTokens counts the mispredictions of a model, up to either limit, and writes them to corrections unless that is nil.
func (f *fragment) compareTokens(modelID int, tables *hashTables, maxTokenCount, maxErrorCount int, corrections *correctionWriter) (errorCount, tokenCount int) {
	predictor, runStart := startPredictor(modelID, f.Plain, f.HistorySize, tables), 0
	for index := range f.blocks {
		current := &f.blocks[index]
		position := current.start
		if predictor.startBlock(position); !current.hasMatches() {
			if corrections == nil && current.end > maxSampleSize {
				break
			}
			skipBytes(predictor, position, current.end)
			continue
		}
		for _, actual := range current.tokens {
			if predicted := predictor.predictToken(position); predicted != actual {
				if errorCount++; corrections != nil {
					corrections.writeCorrection(tokenCount-runStart, position, predicted, actual)
				}
				runStart = tokenCount + 1
			}
			if tokenCount++; tokenCount == maxTokenCount || errorCount == maxErrorCount {
				return errorCount, tokenCount
			}
			predictor.acceptToken(position, actual)
			position += actual.getPlainSize()
		}
	}
	return errorCount, tokenCount
}

// describeBlocks appends a descriptor for each block to record, followed by the fields that cannot be predicted.
func (f *fragment) describeBlocks(record *wire.Writer) {
	previous, style := initialBlockSize, headerZlib
	for index := range f.blocks {
		current := &f.blocks[index]
		descriptor := blockDescriptor{blockType: current.blockType, isFinal: current.isFinal, hasMatches: current.hasMatches()}
		size := blockSize{len(current.tokens), current.end - current.start}
		if !descriptor.hasMatches {
			size.tokenCount = size.plainSize
		}
		var fields wire.Writer
		switch {
		case current.end == len(f.Plain):
			descriptor.sizeRule = sizeRemaining
		case size.tokenCount == previous.tokenCount:
			descriptor.sizeRule = sizeSameTokenCount
		case size.plainSize == previous.plainSize:
			descriptor.sizeRule = sizeSamePlainSize
		default:
			descriptor.sizeRule = sizeExplicitTokenCount
			fields.WriteCount(size.tokenCount)
		}
		if size.plainSize > 0 {
			previous = size
		}
		if current.padding != 0 {
			descriptor.style = headerExplicit
			fields.WriteCount(current.padding)
		} else if current.blockType == blockDynamic {
			style = current.describeHeader(&fields, f.Plain[current.start:current.end], style)
			descriptor.style = style
		}
		*record = append(append(*record, descriptor.encodeByte()), fields...)
	}
}

// describeHeader returns a style that predicts the header of b, trying firstStyle first.
// If there is none, it writes the header to fields.
func (b *block) describeHeader(fields *wire.Writer, plain []byte, firstStyle headerStyle) headerStyle {
	var actual bitWriter
	actual.copyBits(b.header, b.headerBitCount)
	actual.alignToByte(0)
	for offset := range predictedStyleCount {
		var predicted bitWriter
		style := (firstStyle + offset) % predictedStyleCount
		writeHeader(&predicted, style, b.tokens, plain)
		// A header is self-delimiting, so equal bytes imply equal bit counts.
		if predicted.alignToByte(0); bytes.Equal(predicted.data, actual.data) {
			return style
		}
	}
	fields.WriteString(string(actual.data))
	return headerExplicit
}
