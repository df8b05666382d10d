package gpu

import (
	"bytes"
	"errors"

	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/recompress"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

// unitEncoder divides a unit into operations.
type unitEncoder struct {
	*unitCoder
	planner planner
	// The pendingLength bytes at the position equal those of the base at pendingOffset, and are not yet coded.
	pendingOffset int64
	pendingLength int
}

func newUnitEncoder(unit *unitCoder) *unitEncoder {
	return &unitEncoder{unitCoder: unit, planner: planner{earlier: newPieceIndex(expectedUnitPieceCount), cache: &unit.cache}}
}

func (u *unitEncoder) encodeUnit() error {
	u.CodeBits(FormatVersion, formatVersionBits)
	library, err := Scan(u.ctx, bytes.NewReader(u.cache.target), int64(len(u.cache.target)))
	if err != nil {
		return err
	}

	for _, e := range library.entries {
		e.isInTarget = true
		if old := u.cache.base.Library.findEqual(e, u.getBaseCursor()); old != nil {
			err = u.encodeGap(int(e.offset))
			u.addCopy(old.offset, old.size)
		} else if e.isEncrypted {
			err = u.storeEntry(e)
		} else if err = u.encodeEntry(e); errors.Is(err, errUnsupportedEntry) {
			continue // It becomes part of the next gap.
		}
		if err != nil {
			return err
		}
	}

	err = u.encodeGap(len(u.cache.target))
	u.flushCopy()
	return err
}

// getBaseCursor returns the offset of the base that corresponds to the end of what was coded or is pending.
func (u *unitEncoder) getBaseCursor() int64 {
	if u.pendingLength > 0 {
		return u.pendingOffset + int64(u.pendingLength)
	}
	return u.baseCursor
}

func (u *unitEncoder) addCopy(offset int64, length int) {
	if offset != u.pendingOffset+int64(u.pendingLength) || u.pendingLength == 0 {
		u.flushCopy()
		u.pendingOffset = offset
	}
	u.pendingLength += length
}

func (u *unitEncoder) flushCopy() {
	if u.pendingLength > 0 {
		u.codeOperation(operationCopy)
		u.codeCopy(u.pendingOffset, u.pendingLength)
		u.pendingLength = 0
	}
}

// encodeGap codes the bytes up to end.
func (u *unitEncoder) encodeGap(end int) error {
	for start := u.position + u.pendingLength; start < end; start = u.position + u.pendingLength {
		gap := u.cache.target[start:min(end, start+classOther.getMaxSize())]
		old, err := u.cache.readBase(&scratch.Arena{}, u.getBaseCursor(), len(gap))
		if err != nil {
			return err
		} else if bytes.Equal(old, gap) {
			u.addCopy(u.getBaseCursor(), len(gap))
			continue
		}

		u.flushCopy()
		u.codeOperation(operationBytes)
		if err := u.codeGap(len(gap)); err != nil {
			return err
		}
	}
	return nil
}

// storeEntry codes the gap up to the payload of e, and then the payload as it is.
func (u *unitEncoder) storeEntry(e *entry) error {
	if err := u.encodeGap(int(e.offset) + e.headerSize); err != nil {
		return err
	}
	u.flushCopy()
	u.codeOperation(operationStored)
	return u.codeStored(e.payloadSize)
}

var errUnsupportedEntry = errors.New("entry cannot be rebuilt")

// encodeEntry codes e and the gap before it. It codes nothing if it returns errUnsupportedEntry.
func (u *unitEncoder) encodeEntry(e *entry) (err error) {
	arena := scratch.Arena{Directory: u.cache.directory}
	defer arena.Close()
	x, analysis, err := u.analyzeEntry(e, &arena)
	if errors.Is(err, lz.ErrInvalid) {
		return errUnsupportedEntry
	} else if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			x.arena.Close()
		}
	}()

	if err := u.encodeGap(int(e.offset)); err != nil {
		return err
	}
	u.flushCopy()
	if u.planner.base, err = u.cache.base.Library.loadIndex(u.ctx, u.cache.entrySource); err != nil {
		return err
	}

	tableTransform{}.transformPieces(x.plain, x.pieces)
	c := entryCoder{unitCoder: u.unitCoder, arena: &arena, target: x, plan: u.planner.planEntry(x, u.baseCursor), analysis: analysis}
	u.codeOperation(operationEntry)
	return c.codeEntry()
}

// analyzeEntry decompresses e, and checks that a decoder can rebuild it.
func (u *unitEncoder) analyzeEntry(e *entry, arena *scratch.Arena) (x *expandedEntry, analysis *recompress.Analysis, err error) {
	data := u.cache.target[e.offset:e.getEnd()][e.headerSize:]
	if len(bytes.TrimLeft(data[e.payloadSize:], "\x00")) > 0 {
		return nil, nil, lz.ErrInvalid
	}
	if x, err = u.cache.decompressEntry(e); err != nil || !e.isCompressed {
		return x, nil, err
	}
	if analysis, err = u.streams.Analyze(recompress.Stream{Format: e.format, Plain: x.plain, Arena: arena}, data[:e.payloadSize]); err != nil {
		x.arena.Close()
	}
	return x, analysis, err
}
