package lz

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

const (
	// ZstdSignature starts a frame.
	ZstdSignature = "\x28\xb5\x2f\xfd"
	// MaxZstdBlockSize limits the plain bytes of a block.
	MaxZstdBlockSize = 128 << 10

	zstdBlockHeaderSize = 3
	zstdChecksumSize    = 4
)

// The tables of a sequences section, in the order of their descriptions.
const (
	literalLengthTable = iota
	offsetTable
	matchLengthTable
	TableCount
)

// The values of Entropy.Modes.
const (
	ModePredefined = iota
	ModeRepeatedSymbol
	ModeDescribed
	ModePrevious
)

// The values of Entropy.LiteralsKind.
const (
	LiteralsRaw = iota
	LiteralsRepeatedByte
	LiteralsHuffman
	LiteralsPreviousHuffman
)

// Entropy describes the entropy coding of one zstd block.
type Entropy struct {
	LiteralsKind   int
	HasFourStreams bool
	// Weights holds the Huffman weights, up to the last used symbol.
	Weights []byte
	// WeightDistribution has a Log of 0 if the weights are stored in 4 bits each.
	WeightDistribution Distribution
	Modes              [TableCount]int
	// Distributions has a Log of 0 for ModeRepeatedSymbol.
	Distributions [TableCount]Distribution
}

// lengthCode maps the symbols of a length to their ranges.
type lengthCode struct{ bases, extraBitCounts []int }

func newLengthCode(minLength int, extraBitCounts []int) (code lengthCode) {
	for _, bitCount := range extraBitCounts {
		code.bases, minLength = append(code.bases, minLength), minLength+1<<bitCount
	}
	code.extraBitCounts = extraBitCounts
	return code
}

// The constants of section 3.1.1.3.2 of RFC 8878.
var (
	literalLengthCode = newLengthCode(0, append(make([]int, 16), 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16))
	matchLengthCode   = newLengthCode(3, append(make([]int, 32), 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16))

	symbolCounts = [TableCount]int{36, 31, maxSymbolCount}

	predefinedDistributions = [TableCount]Distribution{
		{6, slices.Concat([]int{4, 3}, slices.Repeat([]int{2}, 11), []int{1, 1, 1}, slices.Repeat([]int{2}, 9), []int{3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1})},
		{5, slices.Concat([]int{1, 1, 1, 1, 1, 1, 2, 2, 2}, slices.Repeat([]int{1}, 15), slices.Repeat([]int{-1}, 5))},
		{6, slices.Concat([]int{1, 4, 3, 2, 2, 2, 2, 2, 2}, slices.Repeat([]int{1}, 37), slices.Repeat([]int{-1}, 7))},
	}
)

// updateTables builds the tables that e does not take from the previous block.
func (e *Entropy) updateTables(tables *[TableCount]fseTable) error {
	for table, mode := range e.Modes {
		distribution := e.Distributions[table]
		switch {
		case mode == ModePredefined:
			distribution = predefinedDistributions[table]
		case mode == ModePrevious && tables[table].isBuilt:
			continue
		case mode >= ModePrevious || (mode == ModeRepeatedSymbol) != (distribution.Log == 0):
			return newInvalidError("table %d has mode %d and accuracy %d", table, mode, distribution.Log)
		}
		if err := tables[table].build(distribution, symbolCounts[table]); err != nil {
			return err
		}
	}
	return nil
}

// Repeats holds the distances that zstd's repeat codes name.
type Repeats [3]int32

// InitialRepeats applies at the start of a frame.
var InitialRepeats = Repeats{1, 4, 8}

// GetDistance returns the distance of a repeat code from 1 to 3.
func (r *Repeats) GetDistance(repeatCode int32, hasLiterals bool) int32 {
	if index := repeatCode - int32(arith.ToBit(hasLiterals)); index < 3 {
		return r[index]
	}
	return r[0] - 1
}

// AddSequence advances r over s.
func (r *Repeats) AddSequence(s Sequence, hasLiterals bool) {
	if index := s.RepeatCode - int32(arith.ToBit(hasLiterals)); s.RepeatCode == 0 || index >= 2 {
		*r = Repeats{s.Distance, r[0], r[1]}
	} else if index == 1 {
		r[0], r[1] = r[1], r[0]
	}
}

// AddBlock advances r over the sequences of block.
func (r *Repeats) AddBlock(block *Block) {
	position := int32(block.Start)
	for _, s := range block.Sequences {
		r.AddSequence(s, s.Start > position)
		position = s.End()
	}
}

// zstdDecoder allocates no output of its own. Its options are valid, so it has no error.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(2*MaxPlainSize))

func decompressZstd(plain, data []byte) error {
	output, err := zstdDecoder.DecodeAll(data, plain[:0:len(plain)])
	if err != nil {
		return newInvalidError("%v", err)
	} else if len(output) != len(plain) {
		return newInvalidError("frame has %d plain bytes, expected %d", len(output), len(plain))
	}
	if len(plain) > 0 && &output[0] != &plain[0] {
		copy(plain, output)
	}
	return nil
}
