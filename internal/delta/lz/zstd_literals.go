package lz

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
)

// The literals section of a zstd block, as in sections 3.1.1.3.1 and 4.2 of RFC 8878.

const (
	// MaxWeight bounds the Huffman weights and code lengths.
	MaxWeight = 11
	// directWeightsFlag starts a description whose weights have 4 bits each.
	directWeightsFlag = 128
)

// The widths of the sizes in a section header, by its size format.
var (
	rawSizeWidths     = [4]int{5, 12, 5, 20}
	huffmanSizeWidths = [4]int{10, 10, 14, 18}
)

// SumWeights returns the code space that weights occupy.
func SumWeights(weights []byte) (sum int) {
	for _, weight := range weights {
		sum += 1 << weight >> 1
	}
	return sum
}

// readLiteralsHeader returns the count of literals, the rest of their section, and the bytes after it.
func (e *Entropy) readLiteralsHeader(block []byte) (count int, section, rest []byte, err error) {
	r := bitReader{data: block}
	e.LiteralsKind = r.readForward(2)
	format, size := r.readForward(2), 1
	if e.LiteralsKind >= LiteralsHuffman {
		count, size, e.HasFourStreams = r.readForward(huffmanSizeWidths[format]), r.readForward(huffmanSizeWidths[format]), format > 0
	} else {
		r.position -= 1 - format&1 // The shortest format has one bit.
		if count = r.readForward(rawSizeWidths[format]); e.LiteralsKind == LiteralsRaw {
			size = count
		}
	}

	start := r.position / 8
	if start+size >= len(block) {
		return 0, nil, nil, newInvalidError("literals of %d bytes exceed their block", size)
	}
	return count, block[start : start+size], block[start+size:], nil
}

func (e *Entropy) readWeights(section []byte) error {
	first := int(LoadWord(section) & 0xFF)
	switch count := first - directWeightsFlag + 1; {
	case first >= directWeightsFlag && (count+1)/2 < len(section):
		for index := range count {
			e.Weights = append(e.Weights, section[1+index/2]>>(4-index%2*4)&15)
		}
	case first < min(directWeightsFlag, len(section)):
		if err := e.readCompressedWeights(section[1 : 1+first]); err != nil {
			return err
		}
	default:
		return newInvalidError("Huffman weights exceed their section")
	}

	// The last weight completes the code.
	sum := SumWeights(e.Weights)
	e.Weights = append(e.Weights, byte(arith.GetBitLength(1<<arith.GetBitLength(sum)-sum)))
	return nil
}

func (e *Entropy) readCompressedWeights(data []byte) (err error) {
	var table fseTable
	if e.WeightDistribution, data, err = readDistribution(data); err != nil {
		return err
	}
	if err := table.build(e.WeightDistribution, MaxWeight+1); err != nil {
		return err
	}

	r := newBackwardReader(data)
	states := [2]int{r.readBackward(table.log), r.readBackward(table.log)}
	for isLast := false; !isLast && len(e.Weights) < 255; {
		state := &states[len(e.Weights)%2]
		e.Weights, isLast = append(e.Weights, table.getState(*state).symbol), r.position < 0
		*state = table.getState(*state).readNext(&r)
	}
	return nil
}

// appendWeights requires weights that huffmanCode.build accepts.
func (e *Entropy) appendWeights(data []byte) ([]byte, error) {
	weights, start := e.Weights[:len(e.Weights)-1], len(data)
	if e.WeightDistribution.Log == 0 {
		data = append(append(data, byte(directWeightsFlag-1+len(weights))), make([]byte, (len(weights)+1)/2)...)
		for index, weight := range weights {
			data[start+1+index/2] |= weight << (4 - index%2*4)
		}
		return data, nil
	}

	var table fseTable
	var histogram [MaxWeight + 1]int
	for _, weight := range weights {
		histogram[weight]++
	}
	if err := table.build(e.WeightDistribution, len(histogram)); err != nil {
		return nil, err
	} else if err := table.checkCoverage(histogram[:]); err != nil {
		return nil, err
	}

	w, states := bitWriter{data: appendDistribution(append(data, 0), e.WeightDistribution)}, [2]int{noState, noState}
	for index, weight := range slices.Backward(weights) {
		states[index%2] = table.writeSymbol(&w, states[index%2], weight)
	}
	w.writeBits(states[1], table.log)
	w.writeBits(states[0], table.log)
	data = w.finishBackward()
	data[start] = byte(len(data) - start - 1)
	return data, nil
}

// huffmanCode holds the code word of each literal. An unused literal has no bits.
type huffmanCode [256]struct{ word, bitCount uint16 }

func (c *huffmanCode) build(weights []byte) error {
	if len(weights) == 0 || len(weights) > len(c) || slices.Max(weights) > MaxWeight {
		return newInvalidError("Huffman weights %v are out of range", weights)
	}

	var positions [MaxWeight + 2]int
	for _, weight := range weights {
		positions[weight+1] += 1 << weight >> 1
	}
	for weight := 1; weight < len(positions); weight++ {
		positions[weight] += positions[weight-1]
	}

	*c = huffmanCode{}
	lengthSum := arith.GetBitLength(positions[MaxWeight+1]) // A weight and its code length add up to it.
	for symbol, weight := range weights {
		if weight > 0 {
			c[symbol].word, c[symbol].bitCount = uint16(positions[weight]>>(weight-1)), uint16(lengthSum-int(weight))
			positions[weight] += 1 << (weight - 1)
		}
	}
	return nil
}

func (c *huffmanCode) appendStreams(data, literals []byte, streamCount int) []byte {
	jumpTable, streamSize := len(data), (len(literals)+streamCount-1)/streamCount
	data = append(data, make([]byte, 2*(streamCount-1))...)
	for index := range streamCount {
		w, start := bitWriter{data: data}, len(data)
		for _, literal := range slices.Backward(literals[min(index*streamSize, len(literals)):min((index+1)*streamSize, len(literals))]) {
			w.writeBits(int(c[literal].word), int(c[literal].bitCount))
		}
		if data = w.finishBackward(); index < streamCount-1 {
			littleEndian.PutUint16(data[jumpTable+2*index:], uint16(len(data)-start))
		}
	}
	return data
}

// appendLiterals appends the literals section for z.literals.
func (z *zstdWriter) appendLiterals(data []byte, e *Entropy) (_ []byte, err error) {
	w, count := bitWriter{data: data}, len(z.literals)
	w.writeBits(e.LiteralsKind, 2)
	if e.LiteralsKind < LiteralsHuffman {
		format := arith.ToInt(count >= 1<<5) + 2*arith.ToInt(count >= 1<<12)
		w.writeBits(format, 1+format&1)
		if w.writeBits(count, rawSizeWidths[format]); e.LiteralsKind == LiteralsRepeatedByte {
			count = min(count, 1)
		}
		return append(w.finishForward(), z.literals[:count]...), nil
	}

	if z.section = z.section[:0]; e.LiteralsKind == LiteralsHuffman {
		if err := z.huffman.build(e.Weights); err != nil {
			return nil, err
		}
		if z.section, err = e.appendWeights(z.section); err != nil {
			return nil, err
		}
	}
	z.section = z.huffman.appendStreams(z.section, z.literals, 1+3*arith.ToInt(e.HasFourStreams))

	format := arith.ToInt(e.HasFourStreams) + arith.ToInt(count >= 1<<10) + arith.ToInt(count >= 1<<14)
	w.writeBits(format, 2)
	w.writeBits(count, huffmanSizeWidths[format])
	w.writeBits(len(z.section), huffmanSizeWidths[format])
	return append(w.finishForward(), z.section...), nil
}
