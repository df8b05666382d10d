package deflate

import "encoding/binary"

// An entry of a runDecoder is value<<16 | flag | codeLength<<8 | codeLength+extraBitCount. It is zero for a code
// that is longer than its table's index, is invalid, or ends the block.
const (
	literalEntryFlag  = 1 << 15
	literalTableSize  = 1 << 11
	distanceTableSize = 1 << 9
	// runOutputMargin is the most that one iteration of appendRun writes.
	runOutputMargin = maxMatchLength + 32
)

// runDecoder decodes the common tokens of a block with one table lookup for each code.
type runDecoder struct {
	literals  [literalTableSize]uint32
	distances [distanceTableSize]uint32
}

// literalEntries and distanceEntries have the entry of each symbol, without its code length.
var literalEntries, distanceEntries = func() (literals [literalSymbolCount]uint32, distances [distanceSymbolCount]uint32) {
	for symbol := range endOfBlockSymbol {
		literals[symbol] = uint32(symbol<<16 | literalEntryFlag)
	}
	for symbol := endOfBlockSymbol + 1; symbol < 285; symbol++ {
		extraBitCount := max(symbol-261, 0) >> 2
		literals[symbol] = uint32(((symbol-257-4*extraBitCount)<<extraBitCount+minMatchLength)<<16 | extraBitCount)
	}
	literals[285] = maxMatchLength << 16
	for symbol := range 30 {
		extraBitCount := max(symbol-2, 0) >> 1
		distances[symbol] = uint32(((symbol-2*extraBitCount)<<extraBitCount+1)<<16 | extraBitCount)
	}
	return literals, distances
}()

// setLengths requires a zero d, and lengths that describe prefix codes.
func (d *runDecoder) setLengths(lengths *codeLengths) {
	fillTable(d.literals[:], lengths.literals[:], literalEntries[:])
	fillTable(d.distances[:], lengths.distances[:], distanceEntries[:])
}

func fillTable(table []uint32, lengths []uint8, entries []uint32) {
	var codes [literalSymbolCount]code
	assignCodes(codes[:], lengths)
	for symbol, length := range lengths {
		if step := 1 << length; length > 0 && step <= len(table) && entries[symbol] != 0 {
			entry := entries[symbol] + uint32(length)<<8 + uint32(length)
			for index := int(codes[symbol].value); index < len(table); index += step {
				table[index] = entry
			}
		}
	}
}

// decodeValue returns the value of entry plus the extra bits that follow its code in pending.
func decodeValue(entry uint32, pending uint64) int {
	return int(entry>>16) + int(pending&(1<<(entry&63)-1)>>(entry>>8&63))
}

// appendRun decodes tokens into the capacity of plain. It stops before a token that has no entry or is invalid, and
// near the end of input or of that capacity.
func (d *runDecoder) appendRun(input *bitReader, plain []byte) []byte {
	// pending holds the pendingCount bits that precede data[dataIndex]. Its higher bits are zero or the following ones.
	data, dataIndex := input.data[:len(input.data):len(input.data)], input.offset>>3+7
	pending, pendingCount := input.peekBits(), uint32(56-input.offset&7)
	output, position := plain[:cap(plain)], len(plain)
	entry := d.literals[pending%literalTableSize]
	for entry != 0 && dataIndex+8 <= len(data) && position+runOutputMargin <= len(output) {
		pending |= binary.LittleEndian.Uint64(data[dataIndex:dataIndex+8:dataIndex+8]) << (pendingCount & 63)
		dataIndex, pendingCount = dataIndex+int(63-pendingCount)>>3, pendingCount|56
		if entry&literalEntryFlag != 0 {
			// Each literal needs 11 bits, and the next lookup 11 more.
			for hasLiteral := true; hasLiteral; hasLiteral = entry&literalEntryFlag != 0 && pendingCount >= 22 {
				output[position] = byte(entry >> 16)
				position, pending, pendingCount = position+1, pending>>(entry&63), pendingCount-entry&63
				entry = d.literals[pending%literalTableSize]
			}
			continue
		}
		remaining := pending >> (entry & 63)
		distanceEntry := d.distances[remaining%distanceTableSize]
		source, end := position-decodeValue(distanceEntry, remaining), position+decodeValue(entry, pending)
		if distanceEntry == 0 || source < 0 {
			break
		}
		pending, pendingCount = remaining>>(distanceEntry&63), pendingCount-(entry+distanceEntry)&63
		entry = d.literals[pending%literalTableSize]
		// Of each 16 bytes, only those within the distance are final. The source stays, so the distance doubles.
		for position-source < 16 && position < end {
			*(*[16]byte)(output[position : position+16 : position+16]) = load16Bytes(output, source)
			position += position - source
		}
		for ; position < end; position, source = position+16, source+16 {
			*(*[16]byte)(output[position : position+16 : position+16]) = load16Bytes(output, source)
		}
		position = end
	}
	input.offset = 8*dataIndex - int(pendingCount)
	return output[:position]
}

func load16Bytes(data []byte, index int) [16]byte { return [16]byte(data[index : index+16 : index+16]) }
