package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
)

const (
	byteGroupSize = 16
	// Like rarePeriod, for single bytes and for groups.
	rareBytePeriod, rareGroupPeriod = 160, 32
)

type dataState struct {
	// region is the region of the base that is being coded.
	region *executable.Region
	// byteChanges has one bit for each recent matched byte, the latest lowest, set if it changed.
	byteChanges uint64
	// byteDifferences holds the latest nonzero differences of single bytes.
	byteDifferences uint32
	// lastChange is the target offset of the latest change, and lastInterval its distance from the one before.
	lastChange, lastInterval int
	// lastByteChange is the target offset of the latest change outside a field.
	lastByteChange int
	fieldState
}

// loadWord returns the 8 little-endian bytes at offset, or 0 if they are not all within data.
func loadWord(data []byte, offset int) uint64 {
	if offset < 0 || offset > len(data)-8 {
		return 0
	}
	return binary.LittleEndian.Uint64(data[offset:])
}

// codeMatchedData codes bytes up to end, or to the end of their region. The last field may extend beyond it.
func (f *fileCoder) codeMatchedData(end int) {
	regions, diagonal := f.structure.Regions, f.current.Diagonal()
	index := sort.Search(len(regions), func(index int) bool { return int(regions[index].Start) > f.offset+diagonal })
	f.region = &regions[index-1]
	end = min(end, int(regions[index].Start)-diagonal)
	lastField := min(f.size, len(f.base)-diagonal) - 8
	for f.offset < end {
		if f.canStartRun() && f.isExecutable() {
			f.codeRun(end, f.region.Type, (*fileCoder).predictFields)
		}
		stepEnd := min(end, f.offset+byteGroupSize)
		fieldOffset, label := f.findField(f.offset+diagonal, min(stepEnd, lastField+1)+diagonal)
		if label == executable.LabelNone {
			f.codeMatchedBytes(stepEnd)
			continue
		}
		f.codeMatchedBytes(fieldOffset - diagonal)
		f.codeField(fieldOffset, label)
	}
}

// findField returns the first field that starts at a base offset from start up to end.
func (f *fileCoder) findField(start, end int) (offset int, label executable.Label) {
	labels := f.region.Labels
	switch {
	case len(labels) > 1:
		index := start - int(f.region.Start)
		if index >= len(labels) {
			index %= len(labels)
		}
		for offset = start; offset < end; offset++ {
			if labels[index] != executable.LabelNone {
				return offset, labels[index]
			}
			if index++; index == len(labels) {
				index = 0
			}
		}
	case labels != nil:
	case f.region.IsAligned:
		if offset = (start + 3) &^ 3; offset < end {
			return offset, executable.LabelWord
		}
	case len(f.baseLayout.Segments) > 0:
		for offset = start; offset < end; offset++ {
			if value := loadWord(f.base, offset); value>>32 == 0 && value >= 1<<12 && f.isCodeAddress(uint32(value)) {
				return offset, executable.LabelAddress
			}
		}
	}
	return 0, executable.LabelNone
}

func (f *fileCoder) isCodeAddress(address uint32) bool {
	target, found := f.baseLayout.FindOffset(address)
	return found && target >= f.baseLayout.CodeStart && target <= f.baseLayout.CodeEnd
}

// recordChanges appends mask, which has one bit for each of the next count bytes, to the change history.
func (f *fileCoder) recordChanges(mask uint64, count int) {
	f.byteChanges = f.byteChanges<<count | mask
	if mask != 0 {
		if interval := f.offset - f.lastChange; interval > 1 {
			f.lastInterval = interval
		}
		f.lastChange = f.offset
	}
}

// codeMatchedBytes codes bytes up to end. Where changes are rare, one flag confirms a group of bytes.
func (f *fileCoder) codeMatchedBytes(end int) {
	for f.offset < end {
		group := f.base[f.getBaseOffset():][:min(end-f.offset, byteGroupSize)]
		context := f.region.Type + getLengthContext(f.offset-f.lastByteChange)<<5 + uint32(len(group))
		if len(group) < byteGroupSize {
			context += f.lastClassKey
		}
		counter := f.findRareFlag(flagByteGroup, context)
		isChanged := !f.coder.Decoding() && !bytes.HasPrefix(f.target[f.offset:], group)
		groupEnd := f.offset + len(group)
		switch {
		case !counter.IsRare(rareGroupPeriod) || f.isMissExpected():
			for f.offset < groupEnd {
				f.codeMatchedByte(0)
			}
			counter.Update(f.lastByteChange >= groupEnd-len(group))
		case counter.Code(f.coder, isChanged):
			for isFound := false; !isFound && f.offset < groupEnd; {
				isFound = f.codeMatchedByte(groupEnd - f.offset)
			}
		default:
			f.recordChanges(0, len(group))
			f.emitBytes(group)
		}
	}
}

// codeMatchedByte codes one byte and reports whether it changed.
// A nonzero changeRange means that one of that many bytes is known to change.
func (f *fileCoder) codeMatchedByte(changeRange int) bool {
	baseOffset, known := f.getBaseOffset(), getLengthContext(changeRange)
	if f.isMissExpected() {
		known = getLengthContext(min(f.missEnd-f.offset, missRange))
	}
	value, preceding := f.base[baseOffset], loadWord(f.base, baseOffset-8)
	isChanged, run := f.peekByte() != value, f.offset-f.lastChange
	pair := uint32(preceding>>56)<<8 | uint32(value)
	changes := &f.changes[arith.Hash(pair, uint32(preceding>>48))>>16]
	if counter := f.findRareFlag(flagByte, f.region.Type+getLengthContext(run)<<2+uint32(*changes&3)+known<<8); counter.IsRare(rareBytePeriod) {
		isChanged = counter.Code(f.coder, isChanged)
	} else {
		recent, following := uint32(f.byteChanges), uint32(loadWord(f.base, baseOffset))
		isChanged = f.codeMatchedFlag(isChanged, flagByte, max(min(getLengthContext(run), 10), min(known, 1)*10+known)<<2|uint32(*changes&3),
			recent&0xFFFF+known<<16+f.region.Type,
			pair|recent&3<<16,
			hashWord(preceding>>48|uint64(recent&7)<<16),
			arith.Hash(following, recent&1),
			arith.Hash(uint32(run), uint32(f.lastInterval)),
			following&0xFFFF|f.byteDifferences<<24|recent&1<<16,
			hashWord(preceding>>32|uint64(value)<<32),
			uint32(*changes)|getLengthContext(run)<<8|min(getLengthContext(f.current.TargetEnd()-f.offset), 6)<<16,
			arith.Hash(pair>>8|recent&1<<8, uint32(f.outputSize>>10)))
		counter.Update(isChanged)
	}
	*changes = *changes<<1 | uint8(arith.ToBit(isChanged))
	if isChanged {
		value += f.codeByteDifference(f.peekByte()-value, baseOffset)
		f.lastByteChange = f.offset
		f.recordMiss()
	}
	f.recordChanges(uint64(arith.ToBit(isChanged)), 1)
	f.emitByte(value)
	return isChanged
}

func (f *fileCoder) codeByteDifference(difference byte, baseOffset int) byte {
	// Line numbers and indexes change by the same amount many times in a row.
	last := byte(f.byteDifferences)
	counter := f.findRareFlag(flagRepeat, f.region.Type+arith.ToBit(f.byteDifferences == uint32(last)*0x01010101)+uint32(f.byteChanges&1)<<1)
	isRare := counter.IsRare(rareGroupPeriod)
	if isRare && !counter.Code(f.coder, difference != last) {
		f.byteDifferences = f.byteDifferences<<8 | uint32(last)
		return last
	}
	value, preceding := uint32(f.base[baseOffset]), uint32(bits.ReverseBytes64(loadWord(f.base, baseOffset-8)))
	output, recent := uint32(f.readHistory(0)), uint32(f.byteChanges)
	contexts := [...]uint32{
		f.region.Type + recent&7,
		f.byteDifferences&0xFF | recent&3<<8 | arith.ToBit(byte(output) < byte(preceding))<<10,
		f.byteDifferences & 0xFFFFFF,
		value | recent&1<<8,
		arith.Hash(value|preceding&0xFF<<8, uint32(f.outputSize>>12)),
		arith.Hash(preceding&0xFFFF|recent&3<<16, uint32(f.outputSize>>11)),
		value | output&0xFF<<8 | preceding&0xFF<<16,
		value | output<<8,
		uint32(loadWord(f.base, baseOffset)),
	}
	group, count := groupDifference, len(contexts)
	if limit := f.getMatchedContextCount() - 1; limit < count {
		group, count = groupShortDifference, limit
	}
	difference = byte(f.symbols.Code(f.coder, uint32(difference), 8, group, contexts[:count], nil))
	if !isRare {
		counter.Update(difference != last)
	}
	f.byteDifferences = f.byteDifferences<<8 | uint32(difference)
	return difference
}
