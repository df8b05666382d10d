package gpu

import (
	"bytes"
	"math/bits"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
)

const (
	// The sources of a piece are its bases, and then its own earlier bytes.
	sourceSelf  = slotCount
	sourceCount = slotCount + 1

	// Within a run of equal bytes, one flag confirms a chunk. After longRunLength bytes, chunks are longer.
	chunkSize     = 32
	longChunkSize = 256
	longRunLength = 4096
)

// The selectors of groupRealign.
const (
	selectorSource = iota
	selectorShift
)

// byteModel codes any data as one approximate match, which the encoder moves after a mismatch.
type byteModel struct {
	*arith.Mixer
	byteCursor
	// repeatHeads holds the latest target offset after each hash of 6 bytes.
	repeatHeads [1 << 16]int32
	missRates   arith.MissRates
	aligner     aligner
}

// byteCursor is the state of byteModel within one piece.
type byteCursor struct {
	target  []byte
	sources [sourceCount][]byte
	// shifts holds the offset of each source minus that of the target.
	shifts            [sourceCount]int
	source, offset    int
	class, recordSize int
	onAligned         alignmentFunc

	// recent holds the latest bytes, the last in its lowest bits.
	recent         uint64
	lastDifference byte
	lastJump       int
	// missHistory has one bit for each recent byte, which is set if the source did not predict it.
	missHistory, runLength, lastRunLength int
	// The bytes before chunkEnd are known to contain a mismatch.
	chunkEnd                   int
	repeatOffset, repeatLength int
}

// byteContexts holds the inputs of the mixer for one byte.
type byteContexts struct {
	predictions [4]arith.Prediction
	contexts    [5]int
	selector    int
}

// codeBytes codes target. It calls onAligned after each move to a base.
func (m *byteModel) codeBytes(target []byte, class pieceClass, bases [slotCount][]byte, onAligned alignmentFunc) {
	m.byteCursor = byteCursor{target: target, source: sourceSelf, class: int(class), recordSize: class.getRecordSize(), onAligned: onAligned}
	m.sources[sourceSelf], m.shifts[sourceSelf] = target, -1
	for slot := slotCount - 1; slot >= 0; slot-- {
		if m.sources[slot] = bases[slot]; len(bases[slot]) > 0 {
			m.source = slot
		}
	}
	m.aligner.reset()

	for m.offset < len(target) && m.Err() == nil {
		if aligned := m.getAlignedBytes(m.source); m.runLength < chunkSize || m.offset < m.chunkEnd || !m.codeChunk(aligned) {
			m.codeByte(lz.LoadWord(aligned))
		}
	}
	m.byteCursor = byteCursor{}
}

// getAlignedBytes returns the bytes of source that correspond to the offset and that a decoder has.
func (c *byteCursor) getAlignedBytes(source int) []byte {
	data, offset := c.sources[source], c.offset+c.shifts[source]
	if source == sourceSelf {
		data = data[:c.offset]
	}
	if uint(offset) >= uint(len(data)) {
		return nil
	}
	return data[offset:]
}

// codeChunk codes whether the next chunk equals aligned, and if so advances over it.
func (m *byteModel) codeChunk(aligned []byte) bool {
	size := chunkSize
	if m.runLength >= longRunLength {
		size = longChunkSize
	}
	if min(len(aligned), len(m.target)-m.offset) < size {
		return false
	}

	hash, lengthKey := size, arith.GetBitLength(m.runLength)
	for offset := 0; offset < chunkSize; offset += 8 {
		hash = arith.Combine(hash, int(littleEndian.Uint64(aligned[offset:])))
	}
	m.chunkEnd = m.offset + size
	if !m.CodeFlag(!m.Decoding() && bytes.Equal(aligned[:size], m.target[m.offset:m.chunkEnd]), groupChunk, min(lengthKey, 15)*16+m.class,
		(lengthKey*32+arith.GetBitLength(m.lastRunLength))*16+m.class, hash, arith.Combine(int(m.recent), int(littleEndian.Uint64(aligned)))) {
		return false
	}

	if m.Decoding() {
		copy(m.target[m.offset:], aligned[:size])
	}
	m.offset, m.runLength, m.missHistory, m.repeatLength = m.chunkEnd, m.runLength+size, 0, 0
	m.recent = bits.ReverseBytes64(littleEndian.Uint64(aligned[size-8:]))
	return true
}

// codeByte codes the next byte. upcoming holds the aligned bytes.
func (m *byteModel) codeByte(upcoming uint64) {
	head := &m.repeatHeads[m.recent<<16*0x9E3779B97F4A7C15>>48]
	if m.repeatLength == 0 {
		m.repeatOffset = int(*head)
	}
	*head = int32(m.offset)
	value, guess, repeated := m.target[m.offset], byte(upcoming), byte(0)
	if m.repeatOffset < m.offset {
		repeated = m.target[m.repeatOffset]
	}

	column := int(uint32(m.offset)%uint32(m.recordSize))*16 + m.class
	missRate := m.missRates.Find((((int(m.recent&0xFF)<<8|int(guess))*4+min(m.runLength/4, 3))*2+arith.ToInt(repeated == guess))*1024 + column)
	isRare := missRate.IsRare()
	isHit := isRare && missRate.CodeHit(m.Coder, value == guess)
	if !isHit {
		inputs := m.computeContexts(upcoming, repeated, column)
		if isHit = !isRare && m.CodeGuess(value, guess, groupByte, inputs.selector, inputs.predictions[:], inputs.contexts[:3]); !isHit {
			value = m.codeMismatch(value, guess, column, &inputs)
		}
	}
	if missRate.Update(isHit); isHit {
		value = guess
		m.runLength++
	}

	if m.Decoding() {
		m.target[m.offset] = value
	}
	if m.repeatLength++; value != repeated || m.repeatOffset >= m.offset {
		m.repeatLength = 0
	}
	m.offset, m.repeatOffset = m.offset+1, m.repeatOffset+1
	m.recent, m.missHistory = m.recent<<8|uint64(value), m.missHistory<<1|arith.ToInt(!isHit)
}

func (c *byteCursor) computeContexts(upcoming uint64, repeated byte, column int) byteContexts {
	guess, runKey, other := byte(upcoming), min(c.runLength, 24), lz.LoadWord(c.getAlignedBytes(arith.ToInt(c.source == slotOld)))
	return byteContexts{
		predictions: [...]arith.Prediction{
			{Value: repeated, Context: (min(c.repeatLength, 16)*32+runKey)*16 + c.class},
			{Value: guess, Context: c.missHistory&0xFFF*1024 + column},
			{Value: guess + c.lastDifference, Context: (arith.ToInt(c.runLength == c.lastRunLength)*32+runKey)*1024 + column},
			{Value: byte(other), Context: (arith.ToInt(other == upcoming)*32+runKey)*16 + c.class},
		},
		contexts: [...]int{
			arith.Combine(int(c.recent&0xFFFFFF), int(upcoming&0xFFFFFF)*16+c.class),
			arith.Combine(int(c.recent), int(upcoming)),
			arith.Combine(int(c.recent&0xFFFF), c.missHistory&15*1024+column),
			arith.Combine(int(c.recent&0xFFFFFFFFFF), c.class),
			arith.Combine(int(c.recent&0xFF), int(guess)*1024+column),
		},
		selector: c.class*16 + min(c.runLength, 3)*4 + min(arith.GetBitLength(c.missHistory&0xFFF>>3)/3, 3),
	}
}

// codeMismatch codes a value that differs from guess, either as a new alignment that predicts it or by itself.
func (m *byteModel) codeMismatch(value, guess byte, column int, inputs *byteContexts) byte {
	source, shift, contexts := -1, 0, &inputs.contexts
	if !m.Decoding() {
		source, shift = m.aligner.findAlignment(&m.byteCursor)
	}
	m.lastRunLength, m.runLength = m.runLength, 0
	m.SetFeatures(groupRealignFlag, m.missHistory&0xFF*1024+column)
	if !m.CodeFlag(source >= 0, groupRealignFlag, inputs.selector, contexts[0], contexts[1], contexts[2]) {
		value = m.CodeOtherByte(value, guess, groupByteBits, m.class, inputs.predictions[:], contexts[:])
		m.lastDifference = value - guess
		return value
	}

	m.source = m.CodeNumber(source, groupRealign, selectorSource, m.source*16+m.class, contexts[1]) % sourceCount
	m.lastJump = m.CodeSigned(shift-m.shifts[m.source], groupRealign, selectorShift, m.source*16+m.class, m.lastJump*4+m.source, contexts[0], contexts[1])
	m.shifts[m.source] += m.lastJump
	if m.missHistory, m.chunkEnd = 0, 0; m.source != sourceSelf {
		m.onAligned(m.source, m.offset, m.offset+m.shifts[m.source])
	}
	return byte(lz.LoadWord(m.getAlignedBytes(m.source)))
}
