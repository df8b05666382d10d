package deflate

import "slices"

// codeLengths holds the two Huffman codes of a block.
type codeLengths struct {
	literals  [literalSymbolCount]uint8
	distances [distanceSymbolCount]uint8
}

var fixedCodeLengths = codeLengths{
	literals: [literalSymbolCount]uint8(slices.Concat(
		slices.Repeat([]uint8{8}, 144), slices.Repeat([]uint8{9}, 112), slices.Repeat([]uint8{7}, 24), slices.Repeat([]uint8{8}, 8))),
	distances: [distanceSymbolCount]uint8(slices.Repeat([]uint8{5}, distanceSymbolCount)),
}

// The alphabet of code lengths (RFC 1951, section 3.2.7).
const (
	repeatPreviousSymbol = 16
	shortZeroRunSymbol   = 17
	longZeroRunSymbol    = 18
	headerSymbolCount    = 19
	maxHeaderCodeLength  = 7
)

var (
	headerSymbolOrder    = [headerSymbolCount]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
	headerExtraBitCounts = [headerSymbolCount]int{repeatPreviousSymbol: 2, shortZeroRunSymbol: 3, longZeroRunSymbol: 7}
	headerMinRunLengths  = [headerSymbolCount]int{repeatPreviousSymbol: 3, shortZeroRunSymbol: 3, longZeroRunSymbol: 11}
)

// readHeader parses the header of a dynamic block, after its three type bits.
func readHeader(input *bitReader) (result codeLengths, isValid bool) {
	literalCount, distanceCount := input.readBits(5)+257, input.readBits(5)+1
	var headerLengths [headerSymbolCount]uint8
	for _, symbol := range headerSymbolOrder[:input.readBits(4)+4] {
		headerLengths[symbol] = uint8(input.readBits(3))
	}
	var decoder symbolDecoder
	if !decoder.setLengths(headerLengths[:]) {
		return result, false
	}
	lengths := make([]uint8, 0, 2*literalSymbolCount)
	for len(lengths) < literalCount+distanceCount {
		entry := decoder.decodeSymbol(input.peekBits())
		input.offset += int(entry & 15)
		symbol, repeated := entry>>4, uint8(0)
		switch {
		case symbol < repeatPreviousSymbol:
			lengths = append(lengths, uint8(symbol))
			continue
		case symbol >= headerSymbolCount, symbol == repeatPreviousSymbol && len(lengths) == 0:
			return result, false
		case symbol == repeatPreviousSymbol:
			repeated = lengths[len(lengths)-1]
		}
		for range headerMinRunLengths[symbol] + input.readBits(headerExtraBitCounts[symbol]) {
			lengths = append(lengths, repeated)
		}
	}
	copy(result.literals[:], lengths[:literalCount])
	copy(result.distances[:], lengths[literalCount:])
	return result, len(lengths) == literalCount+distanceCount
}

// headerStyle identifies how a compressor derives the header of a dynamic block from its tokens.
// Its values are part of the record format.
type headerStyle uint8

const (
	// headerZlib has zlib's codes, whose lengths are run-length coded separately.
	headerZlib headerStyle = iota
	// headerGo has optimal codes, whose lengths are run-length coded as one sequence.
	headerGo
	// headerKlauspost is headerGo for the first 65,535 bytes of a block that then continues with the same codes.
	headerKlauspost
	// headerKlauspostShallow is headerKlauspost with the tie-breaking of release 1.20.
	headerKlauspostShallow
	// headerKlauspostUntrimmed is headerKlauspost with the trailing zero lengths that release 1.17 writes.
	headerKlauspostUntrimmed
	predictedStyleCount
	// headerExplicit is stored in the record.
	headerExplicit headerStyle = 7
)

// writeHeader writes the header that style predicts for tokens, which yield plain, and returns its codes.
func writeHeader(output *bitWriter, style headerStyle, tokens []token, plain []byte) (lengths codeLengths) {
	computeLengths := computeZlibLengths
	switch style {
	case headerGo, headerKlauspost, headerKlauspostUntrimmed:
		computeLengths = computeGoLengths
	case headerKlauspostShallow:
		computeLengths = computeKlauspostLengths
	}
	if style != headerZlib && style != headerGo {
		plain = plain[:min(len(plain), maxStoredSize)]
	}
	literalFrequencies, distanceFrequencies := countSymbols(tokens, plain)
	computeLengths(lengths.literals[:], literalFrequencies[:], maxCodeLength)
	computeLengths(lengths.distances[:], distanceFrequencies[:], maxCodeLength)

	literals, distances := trimZeros(lengths.literals[:], 257), trimZeros(lengths.distances[:], 1)
	if style == headerKlauspostUntrimmed {
		literals, distances = lengths.literals[:286], lengths.distances[:30]
	}
	runs := make([]lengthRun, 0, literalSymbolCount+distanceSymbolCount)
	if style == headerZlib {
		runs = appendRuns(appendRuns(runs, literals), distances)
	} else {
		runs = appendRuns(runs, slices.Concat(literals, distances))
	}
	var frequencies [headerSymbolCount]int32
	for _, run := range runs {
		frequencies[run.symbol]++
	}
	var headerLengths [headerSymbolCount]uint8
	computeLengths(headerLengths[:], frequencies[:], maxHeaderCodeLength)
	output.writeBits(len(literals)-257, 5)
	output.writeBits(len(distances)-1, 5)
	writeRuns(output, runs, headerLengths[:])
	return lengths
}

// countSymbols counts the symbols of the tokens that start within plain, and one end of block.
func countSymbols(tokens []token, plain []byte) (literals [literalSymbolCount]int32, distances [distanceSymbolCount]int32) {
	for index, position := 0, 0; position < len(plain); index++ {
		current := tokens[index]
		if current == literalToken {
			literals[plain[position]]++
			position++
			continue
		}
		lengthSymbol, _, _ := current.splitLength()
		distanceSymbol, _, _ := current.splitDistance()
		literals[lengthSymbol]++
		distances[distanceSymbol]++
		position += current.getLength()
	}
	literals[endOfBlockSymbol] = 1
	return literals, distances
}

func trimZeros(lengths []uint8, minCount int) []uint8 {
	for len(lengths) > minCount && lengths[len(lengths)-1] == 0 {
		lengths = lengths[:len(lengths)-1]
	}
	return lengths
}

// lengthRun is a symbol of the code length alphabet and the value of its extra bits.
type lengthRun struct{ symbol, extra uint8 }

// appendRuns appends the greedy run-length coding of lengths.
func appendRuns(runs []lengthRun, lengths []uint8) []lengthRun {
	for index := 0; index < len(lengths); {
		symbol, count := lengths[index], 1
		for index+count < len(lengths) && lengths[index+count] == symbol && count < 138 {
			count++
		}
		switch {
		case symbol == 0 && count >= 11:
			runs = append(runs, lengthRun{longZeroRunSymbol, uint8(count - 11)})
		case symbol == 0 && count >= 3:
			runs = append(runs, lengthRun{shortZeroRunSymbol, uint8(count - 3)})
		case count >= 3 && index > 0 && lengths[index-1] == symbol:
			count = min(count, 6)
			runs = append(runs, lengthRun{repeatPreviousSymbol, uint8(count - 3)})
		default:
			count = 1
			runs = append(runs, lengthRun{symbol, 0})
		}
		index += count
	}
	return runs
}

func writeRuns(output *bitWriter, runs []lengthRun, headerLengths []uint8) {
	var permuted [headerSymbolCount]uint8
	for index, symbol := range headerSymbolOrder {
		permuted[index] = headerLengths[symbol]
	}
	transmitted := trimZeros(permuted[:], 4)
	output.writeBits(len(transmitted)-4, 4)
	for _, length := range transmitted {
		output.writeBits(int(length), 3)
	}
	var codes [headerSymbolCount]code
	assignCodes(codes[:], headerLengths)
	for _, run := range runs {
		output.writeBits(int(codes[run.symbol].value), int(codes[run.symbol].length))
		output.writeBits(int(run.extra), headerExtraBitCounts[run.symbol])
	}
}
