package gpu

import (
	"errors"
	"slices"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/recompress"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// A piece has up to one base in each slot. The first two slots also have a paired entry.
const (
	// slotOld is the same kernel in the base.
	slotOld = iota
	// slotSibling is the same kernel in an earlier entry of the unit, usually for another architecture.
	slotSibling
	// slotSimilar is the most similar earlier piece of the unit, usually from the same template.
	slotSimilar
	slotCount
	pairedSlotCount = slotSimilar
)

// maxAnchorCount bounds the memory of the alignment with one paired entry.
const maxAnchorCount = 1 << 18

// reference names a piece. Its entry is nil for none.
type reference struct {
	entry *entry
	piece int
}

// piecePlan describes how one piece is coded.
type piecePlan struct {
	class      pieceClass
	size       int
	references [slotCount]reference
	// copySlot is that of a base that equals the piece, or -1.
	copySlot int
	// kernel is the index of the piece whose instructions predict one of classMercury, or 0.
	kernel int
}

// basePiece is the content of a reference.
type basePiece struct {
	data                []byte
	start, architecture int
}

// alignmentFunc receives an offset of a piece and the corresponding one of its base in slot.
type alignmentFunc func(slot, offset, baseOffset int)

func ignoreAlignment(int, int, int) {}

// entryCoder codes one entry: its paired entries, its header, its pieces, and how they were compressed.
type entryCoder struct {
	*unitCoder
	arena *scratch.Arena
	// A decoder starts without these.
	target   *expandedEntry
	plan     *entryPlan
	analysis *recompress.Analysis

	paired  [pairedSlotCount]*entry
	anchors [pairedSlotCount][]recompress.Anchor
	// latest holds the indexes of the entry and the piece of the latest reference in each slot.
	latest       [slotCount]struct{ entry, piece int }
	latestKernel int
}

// codeEntry passes c.target to the cache if it succeeds.
func (c *entryCoder) codeEntry() (err error) {
	if err := c.codePairedEntries(); err != nil {
		return err
	}
	e, err := c.codeHeader()
	if err != nil {
		return err
	}
	if c.Decoding() {
		if c.target, err = c.cache.allocateEntry(e); err != nil {
			return err
		}
	}
	if e.isBare() {
		c.target.architecture = c.CodeNumber(c.target.architecture, groupStructure, selectorArchitecture, 0)
	}
	c.latest[slotSimilar].entry = c.addEntry(e)

	if err = c.codePieces(); err == nil {
		err = c.codePayload()
	}
	if err != nil {
		c.target.arena.Close()
		return err
	}
	c.cache.addEntry(c.target)
	if c.position += e.size; c.paired[slotOld] != nil {
		c.baseCursor = c.paired[slotOld].getEnd()
	}
	return nil
}

func (c *entryCoder) codePairedEntries() (err error) {
	for slot := range c.paired {
		if c.plan != nil && c.plan.paired[slot] != nil {
			c.paired[slot] = c.plan.paired[slot].entry
		}
		c.latest[slot].entry, c.latest[slot].piece = len(c.entries)-1, -1
		if !c.codeStructureFlag(c.paired[slot] != nil, selectorOperation, c.operationHistory&0xFFC|slot) {
			continue
		}
		if c.latest[slot].entry, err = c.codeEntryIndex(c.paired[slot], len(c.entries)-1, -1-slot); err != nil {
			return err
		}
		c.paired[slot] = c.entries[c.latest[slot].entry]
	}
	return nil
}

// codeHeader returns the entry at the position. A decoder writes its header.
func (c *entryCoder) codeHeader() (e *entry, err error) {
	if e = (&entry{}); c.target != nil {
		e = c.target.entry
	}
	var oldHeader []byte
	var old entry
	if c.paired[slotOld] != nil {
		old = *c.paired[slotOld]
		if oldHeader, err = c.cache.readEntry(c.arena, &old, 0, old.headerSize); err != nil {
			return nil, err
		}
	}

	var coded *entry
	remaining, offset := c.cache.target[c.position:], int64(c.position)
	if size := c.CodeNumber(e.headerSize, groupStructure, selectorHeaderSize, len(oldHeader), len(c.lastHeader)); size == 0 {
		size = old.size + c.CodeSigned(e.size-old.size, groupStructure, selectorBareSize, -1)
		coded = newBareEntry(offset, size, old.plainSize+c.CodeSigned(e.plainSize-old.plainSize, groupStructure, selectorBareSize, -2))
	} else if size <= min(len(remaining), maxEntryHeaderSize) {
		c.bytes.codeBytes(remaining[:size], classSectionHeaders, [slotCount][]byte{oldHeader, c.lastHeader}, ignoreAlignment)
		coded, c.lastHeader = parseEntryHeader(remaining[:size], offset), remaining[:size]
	}

	if coded == nil || !coded.isWithinLimits() || coded.size > len(remaining) {
		return nil, newCorruptError("entry header is invalid")
	} else if c.Decoding() {
		e, coded.isInTarget = coded, true
	}
	return e, nil
}

func (c *entryCoder) codePieces() error {
	for index, offset := 0, 0; offset < len(c.target.plain); index++ {
		var plan piecePlan
		if !c.Decoding() {
			plan = c.plan.planPiece(index)
		}
		if err := c.codeReferences(&plan); err != nil {
			return err
		}
		bases, err := c.loadBases(&plan, index)
		if err != nil {
			return err
		}

		size := c.codeSize(&plan, &bases)
		isMisaligned := plan.class == classCode && size%bundleSize != 0
		if size <= 0 || size > min(len(c.target.plain)-offset, plan.class.getMaxSize()) || isMisaligned || index >= 4*maxPieceCount {
			return newCorruptError("piece %d of class %d has size %d", index, plan.class, size)
		}
		if err := c.codeContent(offset, size, &plan, &bases); err != nil {
			return err
		}
		if c.Decoding() {
			c.target.pieces = append(c.target.pieces, piece{class: plan.class, start: offset, end: offset + size})
		}
		offset += size
	}
	return nil
}

// codeReferences codes the class and the bases of plan, relative to those of the previous piece.
func (c *entryCoder) codeReferences(plan *piecePlan) error {
	last := &c.lastPiece
	plan.class = pieceClass(c.CodeNumber(int(plan.class), groupStructure, selectorClass, int(last.class)))
	key := int(plan.class)*4 + last.copySlot + 1
	plan.copySlot = c.CodeNumber(plan.copySlot+1, groupStructure, selectorCopySlot, key, key*16+int(last.class), key*2+arith.ToInt(c.paired[slotSibling] != nil)) - 1
	if plan.class >= classCount || plan.copySlot >= slotCount {
		return newCorruptError("piece has class %d and copies slot %d", plan.class, plan.copySlot)
	}

	for slot := range plan.references {
		r, latest, key := &plan.references[slot], &c.latest[slot], (int(plan.class)*4+plan.copySlot+1)*4+slot
		if slot != plan.copySlot && !c.codeStructureFlag(r.entry != nil, selectorHasReference, key*2+arith.ToInt(last.references[slot].entry != nil)) {
			continue
		}
		index, err := c.codeEntryIndex(r.entry, latest.entry, key)
		if err != nil {
			return err
		}
		r.entry = c.entries[index]
		r.piece = latest.piece + c.CodeSigned(r.piece-latest.piece, groupStructure, selectorPieceJump, key*2+arith.ToInt(index != latest.entry), latest.piece*4+slot)
		latest.entry, latest.piece = index, r.piece
	}
	*last = *plan
	return nil
}

// loadBases returns the content of the references of the piece at index.
func (c *entryCoder) loadBases(plan *piecePlan, index int) (bases [slotCount]basePiece, err error) {
	for slot, r := range plan.references {
		if r.entry == nil {
			continue
		}
		owner, pieceCount := c.target, index
		if r.entry != c.target.entry {
			if owner, err = c.cache.loadEntry(r.entry); err != nil {
				return bases, err
			}
			pieceCount = len(owner.pieces)
		}
		if r.piece < 0 || r.piece >= pieceCount {
			return bases, newCorruptError("entry at offset %d has no piece %d", r.entry.offset, r.piece)
		}
		p := owner.pieces[r.piece]
		bases[slot] = basePiece{owner.plain[p.start:min(p.end, p.start+plan.class.getMaxSize())], p.start, owner.architecture}
	}
	return bases, nil
}

func (c *entryCoder) codeSize(plan *piecePlan, bases *[slotCount]basePiece) int {
	if plan.copySlot >= 0 {
		return len(bases[plan.copySlot].data)
	}
	expected := 0
	if slot := slices.IndexFunc(bases[:], func(base basePiece) bool { return base.data != nil }); slot >= 0 {
		expected = len(bases[slot].data)
	}
	return expected + c.CodeSigned(plan.size-expected, groupStructure, selectorPieceSize, int(plan.class), int(plan.class)*32+arith.GetBitLength(expected))
}

// codeContent codes the piece at offset, and records its alignment with the paired entries.
func (c *entryCoder) codeContent(offset, size int, plan *piecePlan, bases *[slotCount]basePiece) (err error) {
	addAnchor := func(slot, pieceOffset, baseOffset int) {
		if slot >= pairedSlotCount || c.paired[slot] == nil || plan.references[slot].entry != c.paired[slot] {
			return
		}
		anchor := recompress.Anchor{Offset: int32(offset + pieceOffset), Shift: int32(bases[slot].start + baseOffset - offset - pieceOffset)}
		if count := len(c.anchors[slot]); count == 0 || (c.anchors[slot][count-1].Shift != anchor.Shift && count < maxAnchorCount) {
			c.anchors[slot] = append(c.anchors[slot], anchor)
		}
	}
	addAnchor(slotOld, 0, 0)
	addAnchor(slotSibling, 0, 0)

	data, baseData := c.target.plain[offset:offset+size], [slotCount][]byte{bases[0].data, bases[1].data, bases[2].data}
	switch {
	case plan.copySlot >= 0:
		copy(data, baseData[plan.copySlot])
	case plan.class == classCode:
		c.kernels.codeKernel(data, c.target.architecture, bases, addAnchor)
	case plan.class == classMercury && c.codeStructureFlag(plan.kernel > 0, selectorHasKernel, 0):
		err = c.codeMercury(offset, data, plan.kernel, baseData)
	case plan.class == classPTX:
		err = c.bytes.codePTX(data, baseData, addAnchor)
	default:
		c.bytes.codeBytes(data, plan.class, baseData, addAnchor)
	}
	return errors.Join(c.checkInterruption(), err)
}

// codeMercury codes section, which is at offset, from the earlier piece with the index kernel.
func (c *entryCoder) codeMercury(offset int, section []byte, kernel int, bases [slotCount][]byte) error {
	c.latestKernel += c.CodeSigned(kernel-c.latestKernel, groupStructure, selectorKernelJump, 0)
	if uint(c.latestKernel) >= uint(len(c.target.pieces)) {
		return newCorruptError("kernel %d does not precede offset %d", c.latestKernel, offset)
	}
	p := c.target.pieces[c.latestKernel]
	// A long kernel continues in the next pieces.
	return c.mercury.codeSection(section, c.target.plain[p.start:offset], (p.end-p.start)/instructionSize, bases)
}

// codePayload codes how the plain bytes were compressed. A decoder writes the payload.
func (c *entryCoder) codePayload() error {
	x := c.target
	tableTransform{isInverse: true}.transformPieces(x.plain, x.pieces)
	defer tableTransform{}.transformPieces(x.plain, x.pieces)

	stream := recompress.Stream{Format: x.format, Plain: x.plain, LoadBases: c.parsePairedEntries, Arena: c.arena}
	for _, p := range x.pieces {
		if p.class == classCode {
			stream.CodeRanges = append(stream.CodeRanges, recompress.Range{Start: p.start, End: p.end})
		}
	}

	payload := c.cache.target[c.position+x.headerSize:][:x.payloadSize:x.payloadSize]
	switch {
	case !x.isCompressed && c.Decoding():
		copy(payload, x.plain)
	case x.isCompressed && c.Decoding():
		output, err := c.streams.Decode(c.ctx, stream, payload[:0])
		if err == nil && len(output) != len(payload) {
			return newCorruptError("payload has %d bytes, expected %d", len(output), len(payload))
		}
		return err
	case x.isCompressed:
		return c.streams.Encode(c.ctx, stream, c.analysis)
	}
	return nil
}

// parsePairedEntries omits those of another format.
func (c *entryCoder) parsePairedEntries() (bases []recompress.Base, _ error) {
	for slot, e := range c.paired {
		if e == nil || !e.isCompressed || e.format != c.target.format {
			continue
		}
		payload, err := c.cache.readEntry(c.arena, e, e.headerSize, e.payloadSize)
		if err != nil {
			return nil, err
		}
		if frame, err := lz.Parse(e.format, payload, c.arena); err == nil {
			bases = append(bases, recompress.Base{Frame: frame, Anchors: c.anchors[slot]})
		} else if !errors.Is(err, lz.ErrInvalid) {
			return nil, err
		}
	}
	return bases, nil
}
