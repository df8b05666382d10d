package gpu

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/recompress"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
	"github.com/wisp-registry/wisp/internal/wire"
)

const (
	formatVersionBits = 4
	// The sizes of the statistics of the plain bytes, and of the compressed streams.
	modelTableSize  = 16 << 20
	streamTableSize = 1 << 20
)

// The groups of the mixer.
const (
	groupStructure = iota
	groupStructureFlag
	groupInstruction
	groupField
	groupFieldBits
	groupChunk
	groupByte
	groupByteBits
	groupRealignFlag
	groupRealign
	groupRecord
	groupRecordBits
	groupCount
)

// The selectors of groupStructure.
const (
	selectorOperation = iota
	selectorCopyOffset
	selectorCopyLength
	selectorGapLength
	selectorStoredLength
	selectorIsNewEntry
	selectorEntryJump
	selectorEntryOffset
	selectorBareSize
	selectorArchitecture
	selectorHeaderSize
	selectorClass
	selectorCopySlot
	selectorHasReference
	selectorPieceJump
	selectorPieceSize
	selectorTokenCount
	selectorHasKernel
	selectorKernelJump
	selectorMercuryHeader
	selectorAnnotationCount
	selectorGroupLength
)

// A unit is a sequence of operations, each of which yields the next bytes.
const (
	// operationCopy is a range of the base.
	operationCopy = iota
	// operationBytes is anything between the supported entries.
	operationBytes
	operationEntry
	// operationStored is the payload of an encrypted entry, which no model predicts.
	operationStored
)

// unitCoder holds the state of one stream. Each code method takes the values to encode, which a decoder ignores.
type unitCoder struct {
	*arith.Mixer
	ctx     context.Context
	cache   entryCache
	kernels *kernelModel
	bytes   *byteModel
	mercury *mercuryModel
	streams *recompress.Coder

	// position is the number of bytes that the operations have yielded. baseCursor corresponds to it in the base.
	position         int
	baseCursor       int64
	operationHistory int
	// entries lists those that were coded or referenced, and entryIndexes is its inverse.
	entries             []*entry
	entryIndexes        map[*entry]int
	lastHeader, lastGap []byte
	lastPiece           piecePlan
}

func newUnitCoder(ctx context.Context, coder *arith.Coder, base Base, target []byte, directory string) *unitCoder {
	// A small unit needs only small tables.
	limit := 1 << max(arith.GetBitLength(len(target))+4, 16)
	mixer := arith.NewMixer(coder, groupCount, min(modelTableSize, limit))
	bytes := &byteModel{Mixer: mixer}
	return &unitCoder{
		Mixer: mixer, ctx: ctx, cache: entryCache{entrySource: entrySource{base, target, directory}}, entryIndexes: map[*entry]int{},
		kernels: &kernelModel{Mixer: mixer}, bytes: bytes, mercury: &mercuryModel{Mixer: mixer, bytes: bytes},
		streams: recompress.NewCoder(coder, min(streamTableSize, limit)),
	}
}

func (u *unitCoder) checkInterruption() error { return cmp.Or(u.ctx.Err(), u.Err()) }

func (u *unitCoder) codeStructureFlag(flag bool, selector, context int) bool {
	return u.CodeFlag(flag, groupStructureFlag, selector, context<<8|selector)
}

func (u *unitCoder) decodeUnit(output io.Writer) error {
	if version := u.CodeBits(0, formatVersionBits); version != FormatVersion {
		return cmp.Or(u.Err(), newCorruptError("format version %d, expected version %d", version, FormatVersion))
	}
	for u.position < len(u.cache.target) {
		start := u.position
		err := u.decodeOperation(output)
		if err = cmp.Or(u.checkInterruption(), err); err != nil {
			return fmt.Errorf("offset %d: %w", start, err)
		}
	}
	return u.Err()
}

func (u *unitCoder) decodeOperation(output io.Writer) (err error) {
	start := u.position
	switch u.codeOperation(0) {
	case operationCopy:
		offset, length := u.codeCopy(0, 0)
		if offset < 0 || u.baseCursor > u.cache.base.Size || u.position > len(u.cache.target) || u.Err() != nil {
			return newCorruptError("copy of %d bytes from offset %d is out of range", length, offset)
		}
		return wire.CopyExactly(output, io.NewSectionReader(u.cache.base.File, offset, int64(length)), int64(length))
	case operationBytes:
		err = u.codeGap(0)
	case operationStored:
		err = u.codeStored(0)
	default:
		arena := scratch.Arena{Directory: u.cache.directory}
		defer arena.Close()
		err = (&entryCoder{unitCoder: u, arena: &arena}).codeEntry()
	}

	if err = cmp.Or(u.Err(), err); err == nil {
		_, err = output.Write(u.cache.target[start:u.position])
	}
	return err
}

func (u *unitCoder) codeOperation(operation int) int {
	operation = u.CodeNumber(operation, groupStructure, selectorOperation, u.operationHistory&3, u.operationHistory&0xFFF, u.operationHistory&0xFFFFFFFF)
	u.operationHistory = u.operationHistory<<2 | operation&3
	return operation
}

func (u *unitCoder) codeCopy(offset int64, length int) (int64, int) {
	offset = u.baseCursor + int64(u.CodeSigned(int(offset-u.baseCursor), groupStructure, selectorCopyOffset, u.operationHistory&15))
	length = 1 + u.CodeNumber(length-1, groupStructure, selectorCopyLength, 0)
	u.position, u.baseCursor = u.position+length, offset+int64(length)
	return offset, length
}

// codeGap codes length bytes against those at the base cursor.
func (u *unitCoder) codeGap(length int) error {
	length = 1 + u.CodeNumber(length-1, groupStructure, selectorGapLength, 0, u.position&63)
	if length > min(len(u.cache.target)-u.position, classOther.getMaxSize()) {
		return newCorruptError("gap of %d bytes is too long", length)
	}
	old, err := u.cache.readBase(&scratch.Arena{}, u.baseCursor, length+length/4)
	if err != nil {
		return err
	}

	gap := u.cache.target[u.position:][:length]
	u.bytes.codeBytes(gap, classOther, [slotCount][]byte{old, u.lastGap}, ignoreAlignment)
	u.position, u.baseCursor, u.lastGap = u.position+length, u.baseCursor+int64(length), gap
	return u.checkInterruption()
}

// codeStored codes length bytes without a model.
func (u *unitCoder) codeStored(length int) error {
	length = 1 + u.CodeNumber(length-1, groupStructure, selectorStoredLength, 0)
	if length > len(u.cache.target)-u.position {
		return newCorruptError("%d stored bytes exceed the unit", length)
	}
	for end := u.position + length; u.position < end && u.Err() == nil; u.position++ {
		if value := u.CodeBits(uint32(u.cache.target[u.position]), 8); u.Decoding() {
			u.cache.target[u.position] = byte(value)
		}
	}
	return u.checkInterruption()
}

func (u *unitCoder) addEntry(e *entry) int {
	u.entryIndexes[e], u.entries = len(u.entries), append(u.entries, e)
	return len(u.entries) - 1
}

// codeEntryIndex codes the index of e in u.entries, near expectedIndex. It adds an entry of the base that is not
// yet there.
func (u *unitCoder) codeEntryIndex(e *entry, expectedIndex, context int) (int, error) {
	index, isKnown := u.entryIndexes[e]
	if u.codeStructureFlag(!isKnown, selectorIsNewEntry, context) {
		return u.codeBaseEntry(e, context)
	}
	index = expectedIndex + u.CodeSigned(index-expectedIndex, groupStructure, selectorEntryJump, context)
	if index < 0 || index >= len(u.entries) {
		return 0, newCorruptError("entry %d does not exist", index)
	}
	return index, nil
}

// codeBaseEntry codes where e is, so that a decoder need not search the base.
func (u *unitCoder) codeBaseEntry(e *entry, context int) (int, error) {
	if u.Decoding() {
		e = &entry{}
	}
	offset := u.baseCursor + int64(u.CodeSigned(int(e.offset-u.baseCursor), groupStructure, selectorEntryOffset, context))
	header, err := u.cache.readBase(&scratch.Arena{}, offset, minEntryHeaderSize)
	if err != nil {
		return 0, err
	}

	found := parseEntryHeader(header, offset)
	if plainSize, isBare := lz.ReadZstdPlainSize(header); isBare {
		found = newBareEntry(offset, u.CodeNumber(e.size, groupStructure, selectorBareSize, arith.GetBitLength(plainSize)), plainSize)
	}
	if found == nil || !found.isWithinLimits() || found.getEnd() > u.cache.base.Size || len(u.entries) >= 2*maxEntryCount {
		return 0, newCorruptError("base has no entry at offset %d", offset)
	} else if u.Decoding() {
		e = found
	}
	return u.addEntry(e), nil
}
