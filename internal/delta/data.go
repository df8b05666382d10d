package delta

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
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
	for labels := f.region.Labels; f.offset < end; {
		label, baseOffset := executable.LabelNone, f.offset+diagonal
		switch {
		case f.offset > lastField:
		case labels != nil:
			label = labels[(uint32(baseOffset)-f.region.Start)%uint32(len(labels))]
		case !f.region.IsAligned:
			if len(f.baseLayout.Segments) > 0 && f.isUnalignedAddress(baseOffset) {
				label = executable.LabelAddress
			}
		case baseOffset%4 == 0:
			label = executable.LabelWord
		}
		if label == executable.LabelNone {
			f.codeMatchedByte(baseOffset)
		} else {
			f.codeField(baseOffset, label)
		}
	}
}

// isUnalignedAddress reports whether the base probably has a 64-bit code address at offset.
func (f *fileCoder) isUnalignedAddress(offset int) bool {
	value := binary.LittleEndian.Uint64(f.base[offset:])
	if value>>32 != 0 || value < 1<<12 {
		return false
	}
	target, found := f.baseLayout.FindOffset(uint32(value))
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

func (f *fileCoder) codeMatchedByte(baseOffset int) {
	value, preceding := f.base[baseOffset], loadWord(f.base, baseOffset-8)
	isChanged, run := f.peekByte() != value, f.offset-f.lastChange
	pair := uint32(preceding>>56)<<8 | uint32(value)
	changes := &f.changes[arith.Hash(pair, uint32(preceding>>48))>>16]
	if gate := f.findGate(flagByte, f.region.Type+quantize(run)<<2+uint32(*changes&3)); gate.IsQuiet() {
		isChanged = gate.Code(f.coder, isChanged)
	} else {
		recent, following := uint32(f.byteChanges), uint32(loadWord(f.base, baseOffset))
		isChanged = f.flags.Code(f.coder, isChanged, flagByte, min(quantize(run), 15)<<2|uint32(*changes&3),
			recent&0xFFFF+f.region.Type,
			pair|recent&3<<16,
			hashWord(preceding>>48|uint64(recent&7)<<16),
			hashWord(preceding>>32|uint64(value)<<32),
			arith.Hash(following, recent&1),
			arith.Hash(uint32(run), uint32(f.lastInterval)),
			uint32(*changes)|quantize(run)<<8|min(quantize(f.current.TargetEnd()-f.offset), 6)<<16,
			arith.Hash(pair>>8|recent&1<<8, uint32(f.outputSize>>10)),
			following&0xFFFF|f.byteDifferences<<24|recent&1<<16)
		gate.Update(isChanged)
	}
	*changes = *changes<<1 | uint8(arith.ToBit(isChanged))
	if isChanged {
		value += f.codeByteDifference(f.peekByte()-value, baseOffset)
	}
	f.recordChanges(uint64(arith.ToBit(isChanged)), 1)
	f.emitByte(value)
}

func (f *fileCoder) codeByteDifference(difference byte, baseOffset int) byte {
	value, preceding := uint32(f.base[baseOffset]), uint32(bits.ReverseBytes64(loadWord(f.base, baseOffset-8)))
	output, recent := uint32(f.readHistory(0)), uint32(f.byteChanges)
	contexts := [...]uint32{
		f.region.Type + recent&7,
		f.byteDifferences&0xFF | recent&3<<8 | arith.ToBit(byte(output) < byte(preceding))<<10,
		f.byteDifferences & 0xFFFFFF,
		value | output&0xFF<<8 | preceding&0xFF<<16,
		arith.Hash(value|preceding&0xFF<<8, uint32(f.outputSize>>12)),
		arith.Hash(preceding&0xFFFF|recent&3<<16, uint32(f.outputSize>>11)),
		value | output<<8,
		uint32(loadWord(f.base, baseOffset)),
	}
	difference = byte(f.symbols.Code(f.coder, uint32(difference), 8, groupDifference, contexts[:], nil))
	f.byteDifferences = f.byteDifferences<<8 | uint32(difference)
	return difference
}
