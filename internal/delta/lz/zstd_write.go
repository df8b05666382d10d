package lz

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// Histograms counts the symbols of one zstd block, from which a compressor derives its tables.
type Histograms struct {
	LiteralCount, SequenceCount int
	Literals                    [256]int
	Symbols                     [TableCount][maxSymbolCount]int
	// LastSymbols is set if there is a sequence.
	LastSymbols [TableCount]int
}

// sequenceField is a length or an offset, as a symbol and the low bitCount bits of extra.
type sequenceField struct {
	symbol, bitCount uint8
	extra            uint32
}

// zstdWriter holds the state that the blocks of a frame share, and the buffers of the current block.
type zstdWriter struct {
	hasChecksum bool
	tables      [TableCount]fseTable
	huffman     huffmanCode

	histograms        Histograms
	literals, section []byte
	fields            [][TableCount]sequenceField
}

func (z *zstdWriter) appendBlock(data, plain []byte, block *Block, isLast bool, setEntropy func(*Histograms)) (_ []byte, err error) {
	start, size := len(data), block.End-block.Start
	if size > MaxZstdBlockSize || block.Kind > BlockCompressed {
		return nil, newInvalidError("block has type %d and size %d", block.Kind, size)
	}

	data = append(data, make([]byte, zstdBlockHeaderSize)...)
	switch block.Kind {
	case BlockRaw:
		data = append(data, plain[block.Start:block.End]...)
	case BlockRepeatedByte:
		data = append(data, byte(LoadWord(plain[block.Start:])))
	case BlockCompressed:
		if z.symbolizeBlock(plain, block); setEntropy != nil {
			setEntropy(&z.histograms)
		}
		if data, err = z.appendLiterals(data, &block.Entropy); err != nil {
			return nil, err
		}
		if data, err = z.appendSequences(data, &block.Entropy); err != nil {
			return nil, err
		}
		size = len(data) - start - zstdBlockHeaderSize
	}

	header := size<<3 | int(block.Kind)<<1 | arith.ToInt(isLast)
	data[start], data[start+1], data[start+2] = byte(header), byte(header>>8), byte(header>>16)
	if isLast && z.hasChecksum {
		data = littleEndian.AppendUint32(data, uint32(xxhash.Sum64(plain)))
	}
	return data, nil
}

func (c *lengthCode) symbolizeLength(length int) sequenceField {
	symbol := length - c.bases[0]
	if symbol >= len(c.bases) || c.bases[symbol] != length {
		symbol, _ = slices.BinarySearch(c.bases, length+1)
		symbol--
	}
	return sequenceField{uint8(symbol), uint8(c.extraBitCounts[symbol]), uint32(length - c.bases[symbol])}
}

// symbolizeBlock sets the literals, the fields and the histograms.
func (z *zstdWriter) symbolizeBlock(plain []byte, block *Block) {
	h, position := &z.histograms, block.Start
	*h, z.literals, z.fields = Histograms{SequenceCount: len(block.Sequences)}, z.literals[:0], z.fields[:0]
	for _, s := range block.Sequences {
		offsetValue := s.RepeatCode
		if offsetValue == 0 {
			offsetValue = s.Distance + 3
		}
		offsetSymbol := uint8(arith.GetBitLength(int(offsetValue)) - 1)
		fields := [TableCount]sequenceField{
			literalLengthTable: literalLengthCode.symbolizeLength(int(s.Start) - position),
			offsetTable:        {offsetSymbol, offsetSymbol, uint32(offsetValue)},
			matchLengthTable:   matchLengthCode.symbolizeLength(int(s.Length)),
		}
		for table, field := range fields {
			h.Symbols[table][field.symbol]++
			h.LastSymbols[table] = int(field.symbol)
		}
		z.fields, z.literals, position = append(z.fields, fields), append(z.literals, plain[position:s.Start]...), int(s.End())
	}

	z.literals = append(z.literals, plain[position:block.End]...)
	h.LiteralCount = len(z.literals)
	for _, literal := range z.literals {
		h.Literals[literal]++
	}
}

// appendSequences appends the sequences section for z.fields.
func (z *zstdWriter) appendSequences(data []byte, e *Entropy) ([]byte, error) {
	switch count := len(z.fields); {
	case count == 0:
		return append(data, 0), nil
	case count < 128:
		data = append(data, byte(count))
	case count < longSequenceCount:
		data = append(data, byte(count>>8+128), byte(count))
	default:
		data = littleEndian.AppendUint16(append(data, 255), uint16(count-longSequenceCount))
	}
	if err := e.updateTables(&z.tables); err != nil {
		return nil, err
	}

	data = append(data, byte(e.Modes[0]<<6|e.Modes[1]<<4|e.Modes[2]<<2))
	for table, mode := range e.Modes {
		if err := z.tables[table].checkCoverage(z.histograms.Symbols[table][:]); err != nil {
			return nil, err
		}
		switch mode {
		case ModeRepeatedSymbol:
			data = append(data, byte(len(e.Distributions[table].Counts)-1))
		case ModeDescribed:
			data = appendDistribution(data, e.Distributions[table])
		}
	}
	return z.appendBitStream(data), nil
}

func (z *zstdWriter) appendBitStream(data []byte) []byte {
	w, states := bitWriter{data: data}, [TableCount]int{noState, noState, noState}
	for index := range slices.Backward(z.fields) {
		fields := &z.fields[index]
		for _, table := range [...]int{offsetTable, matchLengthTable, literalLengthTable} {
			states[table] = z.tables[table].writeSymbol(&w, states[table], fields[table].symbol)
		}
		for _, table := range [...]int{literalLengthTable, matchLengthTable, offsetTable} {
			w.writeBits(int(fields[table].extra), int(fields[table].bitCount))
		}
	}
	for _, table := range [...]int{matchLengthTable, offsetTable, literalLengthTable} {
		w.writeBits(states[table], z.tables[table].log)
	}
	return w.finishBackward()
}
