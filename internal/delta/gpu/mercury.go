package gpu

import (
	"bytes"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
)

const templateCount = 1 << 12

// recordTemplate predicts the records of one kind for the instructions of one form.
type recordTemplate struct {
	key  int
	last [maxRecordSize]byte
	// excluded has, for each byte, one bit for each source that has mispredicted it.
	excluded [maxRecordSize]uint32
	// history has one bit for each recent record, which is set if it was mispredicted.
	history int
}

// mercuryModel codes a .nv.capmerc section from the instructions of its kernel, which it mostly restates.
type mercuryModel struct {
	*arith.Mixer
	mercuryCursor
	bytes     *byteModel
	templates [templateCount]recordTemplate
	// latestTemplates holds the index of the latest template of each opcode, from which a new one starts.
	latestTemplates [opcodeCount]uint16
	// kinds holds the latest kind of each hash of a form.
	kinds      [templateCount]recordKind
	missRates  arith.MissRates
	aligner    groupAligner
	lastHeader [maxMercuryHeaderSize / 4]uint32
}

// mercuryCursor is the state of mercuryModel within one section.
type mercuryCursor struct {
	section, code []byte
	// annotations holds those that are not yet placed, and records, in an encoder, the current and later ones.
	annotations []byte
	records     []mercuryRecord
	// offset is that of the next record, and index that of the next instruction.
	offset, index int
	// isMember is set if the next record belongs to the group with groupKey.
	isMember bool
	groupKey int
	// kindHistory has one byte for each recent record, and lastAnnotation is a hash.
	kindHistory, lastAnnotation int
}

// getForm packs the opcode and the modifiers of x.
func (x *instruction) getForm() int { return x.getOpcode() | int(littleEndian.Uint32(x[9:]))<<12 }

func (c *mercuryCursor) getInstruction(index int) *instruction {
	if uint(index) >= uint(len(c.code)/instructionSize) {
		return &noInstruction
	}
	return (*instruction)(c.code[index*instructionSize:])
}

// codeSection codes a section that visitRecords accepts. code starts with the instructions of its kernel.
func (m *mercuryModel) codeSection(section, code []byte, instructionCount int, bases [slotCount][]byte) error {
	if len(section) < maxMercuryHeaderSize {
		return newCorruptError("section of %d bytes has no header", len(section))
	}
	m.mercuryCursor = mercuryCursor{section: section, code: code}
	defer func() { m.mercuryCursor = mercuryCursor{} }()
	if !m.Decoding() {
		visitRecords(section, func(r mercuryRecord) { m.records = append(m.records, r) })
	}

	m.codeAnnotations(bases)
	headerSize, itemCount := m.codeHeader(instructionCount + len(m.annotations)/annotationSize)
	if m.offset = headerSize + getBitmapSize(itemCount); m.offset > len(section) {
		return newCorruptError("section of %d bytes has %d items", len(section), itemCount)
	}

	for item := 0; (item < itemCount || m.isMember) && m.Err() == nil; {
		isMember := m.isMember
		kind, err := m.codeRecord()
		if err != nil {
			return err
		} else if kind == kindNone && m.Decoding() {
			section[headerSize+item/8] |= 1 << (item % 8)
		}
		item += arith.ToInt(!isMember)
	}
	return nil
}

// codeHeader predicts a header from the previous one. Its first word is the index of the kernel's section.
func (m *mercuryModel) codeHeader(expectedCount int) (size, itemCount int) {
	size, _ = parseMercuryHeader(m.section)
	size = minMercuryHeaderSize + 4*arith.ToInt(m.CodeFlag(size == maxMercuryHeaderSize, groupStructureFlag, selectorMercuryHeader, -1))
	for index := range size / 4 {
		expected := m.lastHeader[index]
		if index == size/4-1 {
			expected += uint32(expectedCount) - expected%itemCountLimit
		}
		word := m.section[4*index:]
		m.lastHeader[index] = expected + uint32(m.CodeSigned(int(int32(littleEndian.Uint32(word)-expected)), groupStructure, selectorMercuryHeader, index))
		if m.Decoding() {
			littleEndian.PutUint32(word, m.lastHeader[index])
		}
	}
	return parseMercuryHeader(m.section)
}

// codeAnnotations sets m.annotations. The instructions do not predict them, but those of the bases do.
func (m *mercuryModel) codeAnnotations(bases [slotCount][]byte) {
	m.annotations = extractAnnotations(m.section)
	count := min(m.CodeNumber(len(m.annotations)/annotationSize, groupStructure, selectorAnnotationCount, 0, len(bases[slotOld])), len(m.section)/annotationSize)
	if count == 0 {
		return
	} else if m.Decoding() {
		m.annotations = make([]byte, count*annotationSize)
	}
	for slot, base := range bases {
		bases[slot] = extractAnnotations(base)
	}
	m.bytes.codeBytes(m.annotations, classAnnotations, bases, ignoreAlignment)
}

// codeRecord codes the next item or member, and advances over its instructions.
func (m *mercuryModel) codeRecord() (kind recordKind, _ error) {
	x, isMember := m.getInstruction(m.index), m.isMember
	if !m.Decoding() {
		kind, m.records = m.records[0].kind, m.records[1:]
	}
	kind = m.codeKind(kind, x)
	size := kind.getSize()
	if m.offset+size > len(m.section) || (size == 0 && (isMember || kind != kindNone)) {
		return 0, newCorruptError("record of kind %#x does not fit at offset %d", kind, m.offset)
	}
	record := m.section[m.offset:][:size]
	m.offset, m.isMember = m.offset+size, kind.isGroup()

	if kind == kindAnnotation {
		m.lastAnnotation = int(lz.LoadWord(m.annotations))
		m.annotations = m.annotations[copy(record, m.annotations):]
	} else if m.lastAnnotation = 0; size > 0 {
		m.codeOperands(record, kind, x)
	}

	switch {
	case kind.isGroup():
		m.groupKey = int(lz.LoadWord(record))
	case isMember:
		key, length := m.groupKey<<16|int(lz.LoadWord(record)&0xFFFF), 0
		if !m.Decoding() {
			length = m.aligner.findGroupLength(&m.mercuryCursor)
		}
		m.index += m.CodeSigned(length, groupStructure, selectorGroupLength, key, arith.Combine(key, x.getForm()))
	case kind != kindAnnotation:
		m.index++
	}
	if !m.Decoding() && !isMember && kind != kindAnnotation {
		m.aligner.addVote(x, kind)
	}
	return kind, nil
}

func (m *mercuryModel) codeKind(kind recordKind, x *instruction) recordKind {
	form := x.getForm()<<8 | arith.ToInt(m.isMember)
	latest := &m.kinds[arith.Combine(form, 0)&(templateCount-1)]
	state := arith.ToInt(len(m.annotations) > 0) + arith.ToInt(m.lastAnnotation != 0)
	guess, missRate := *latest, m.missRates.Find(form*4+state)
	if isRare := missRate.IsRare(); isRare && missRate.CodeHit(m.Coder, kind == guess) {
		kind = guess
	} else {
		low, high := x.getHalves()
		annotation, opcodes := int(lz.LoadWord(m.annotations)), m.getInstruction(m.index-1).getOpcode()<<12|m.getInstruction(m.index+1).getOpcode()
		contexts := [...]int{
			arith.Combine(form, m.kindHistory&0xFFFF*4+state), arith.Combine(annotation, m.lastAnnotation), arith.Combine(annotation+state, form),
			arith.Combine(int(low)+state, int(high)+form), arith.Combine(opcodes*4+state, form), arith.Combine(annotation+state, int(low)),
			arith.Combine(annotation, m.kindHistory),
		}
		switch {
		case !isRare && m.CodeGuess(byte(kind), byte(guess), groupRecord, state, nil, contexts[:]):
			kind = guess
		case state > 0 && m.CodeFlag(kind == kindAnnotation, groupRecord, 3, ^form):
			kind = kindAnnotation
		default:
			kind = recordKind(m.CodeOtherByte(byte(kind), byte(guess), groupRecordBits, 0, nil, []int{form & 1, ^form, contexts[3]}))
		}
	}

	if missRate.Update(kind == guess); kind != kindAnnotation {
		*latest = kind
	}
	m.kindHistory = m.kindHistory<<8 | int(kind)
	return kind
}

func (m *mercuryModel) findTemplate(kind recordKind, x *instruction) *recordTemplate {
	key := x.getForm()<<8 | int(kind)
	index, latest := arith.Combine(key, 0)&(templateCount-1), &m.latestTemplates[x.getOpcode()]
	t := &m.templates[index]
	if t.key != key {
		*t = m.templates[*latest]
		t.key, t.history, t.last[0] = key, -1, byte(kind)
	}
	*latest = uint16(index)
	return t
}

// codeOperands codes record, whose first byte is kind.
func (m *mercuryModel) codeOperands(record []byte, kind recordKind, x *instruction) {
	var operands [32]byte
	extractOperands(x, &operands)
	t := m.findTemplate(kind, x)
	predictByte := func(offset, source int) byte { return t.last[offset]&operandKeptBits[source%32] | operands[source%32] }
	var predicted [maxRecordSize]byte
	for offset := range record {
		predicted[offset] = predictByte(offset, bits.TrailingZeros32(^t.excluded[offset]))
	}

	low, high := x.getHalves()
	hash, missRate := arith.Combine(int(low), int(uint32(high))<<8|int(kind)), m.missRates.Find(^t.key)
	isHit := bytes.Equal(record, predicted[:len(record)])
	if missRate.IsRare() {
		isHit = missRate.CodeHit(m.Coder, isHit)
	} else {
		predictedHash := int(xxhash.Sum64(predicted[:len(record)]))
		isHit = m.CodeFlag(isHit, groupRecord, 4, t.history&0xFF<<8|int(kind), t.key*4+t.history&3, hash+predictedHash, predictedHash+m.kindHistory&0xFFFFFF)
	}
	missRate.Update(isHit)
	t.history = t.history<<1 | arith.ToInt(!isHit)

	for offset, prefixHash, missCount := 1, int(kind), 0; offset < len(record) && !isHit; offset++ {
		key := (x.getOpcode()<<8|int(kind))*maxRecordSize + offset
		value := m.codeOperandByte(record[offset], predicted[offset], key, missCount, [...]int{hash + offset, prefixHash, key<<8 | int(predicted[offset-1])})
		var excluded uint32
		for source := range operandCount {
			excluded |= arith.ToBit(predictByte(offset, source) != value) << source
		}
		// If no source remains, those that predict this value get another chance, or else all.
		if t.excluded[offset] |= excluded; t.excluded[offset] == 1<<operandCount-1 {
			t.excluded[offset] = excluded % (1<<operandCount - 1)
		}
		missCount += arith.ToInt(value != predicted[offset])
		predicted[offset], prefixHash = value, arith.Combine(prefixHash, int(value))
	}
	if t.last = predicted; m.Decoding() {
		copy(record, predicted[:])
	}
}

// codeOperandByte codes one byte of a mispredicted record. key has its offset in the lowest bits.
func (m *mercuryModel) codeOperandByte(value, guess byte, key, missCount int, hashes [3]int) byte {
	contexts := [...]int{key*2 + min(missCount, 1), hashes[0], hashes[1], hashes[2]}
	missRate := m.missRates.Find(1<<62 | contexts[0])
	isHit := false
	if missRate.IsRare() {
		isHit = missRate.CodeHit(m.Coder, value == guess)
	} else {
		m.SetFeatures(groupRecord, contexts[0])
		isHit = m.CodeGuess(value, guess, groupRecord, 5+min(missCount, 1), nil, contexts[:])
	}
	if missRate.Update(isHit); isHit {
		return guess
	}
	return m.CodeOtherByte(value, guess, groupRecordBits, key, nil, contexts[:])
}
