package delta

import (
	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/executable"
	"github.com/wisp-registry/wisp/internal/delta/match"
)

const (
	maxMatchCount = 1 << 18
	// A match's diagonal is coded relative to one of this many recent diagonals, or to the end of the previous match.
	recentDiagonalCount = 15
)

// Fields of the control information, which serve as contexts.
const (
	fieldLayout = iota
	fieldMatchCount
	fieldGap
	fieldMatchLength
	fieldDiagonal
	fieldCopyLength
	fieldModelLength
	fieldStored
	fieldNearReference
)

func (f *fileCoder) codeControlFlag(flag bool, field, context uint32) bool {
	return f.flags.Code(f.coder, flag, flagControl, field, field, arith.Hash(field, context))
}

// codeCount codes a value from 0 to limit. A decoded value above limit sets f.err and yields 0.
func (f *fileCoder) codeCount(value, limit int, field, context uint32) int {
	value = int(f.symbols.CodeUnsigned(f.coder, uint32(value), groupUnsigned, field, arith.Hash(field, context&0xFF), arith.Hash(field, context)))
	if value > limit {
		f.setErrorf("field %d has value %d, expected at most %d", field, value, limit)
		return 0
	}
	return value
}

// codeLayout codes the target's layout as differences from the base's. Only the derivations need validation.
func (f *fileCoder) codeLayout() {
	base, target := &f.baseLayout, &f.targetLayout
	segmentCount := f.codeCount(len(target.Segments), executable.MaxSegments, fieldLayout, uint32(len(base.Segments)))
	if segmentCount == 0 {
		*target = executable.Layout{}
		return
	}
	var index, changes uint32
	codeValue := func(value, baseValue uint32) uint32 {
		index++
		isChanged := f.flags.Code(f.coder, value != baseValue, flagLayout, 0, changes&7, index, index<<3|changes&7)
		if changes = changes<<1 | arith.ToBit(isChanged); !isChanged {
			return baseValue
		}
		return baseValue + uint32(f.symbols.CodeSigned(f.coder, int32(value-baseValue), groupSigned, fieldLayout, index, f.fileNumber))
	}
	layout := executable.Layout{CodeStart: codeValue(target.CodeStart, base.CodeStart), CodeEnd: codeValue(target.CodeEnd, base.CodeEnd)}
	layout.Architecture = executable.Architecture(codeValue(uint32(target.Architecture), uint32(base.Architecture)) & 3)
	layout.AbsoluteStart = codeValue(target.AbsoluteStart, base.AbsoluteStart)
	layout.AbsoluteSize = codeValue(target.AbsoluteSize, base.AbsoluteSize)
	var segments, baseSegments [executable.MaxSegments]executable.Segment
	copy(segments[:], target.Segments)
	copy(baseSegments[:], base.Segments)
	for index, segment := range segments[:segmentCount] {
		layout.Segments = append(layout.Segments, executable.Segment{
			Offset:  codeValue(segment.Offset, baseSegments[index].Offset),
			Address: codeValue(segment.Address, baseSegments[index].Address),
			Size:    codeValue(segment.Size, baseSegments[index].Size),
		})
	}
	for kind, table := range target.Derivations {
		baseTable := base.Derivations[kind]
		if table.Size = codeValue(table.Size, baseTable.Size); table.Size != 0 {
			table.Start = codeValue(table.Start, baseTable.Start)
			table.SourceStart = codeValue(table.SourceStart, baseTable.SourceStart)
			table.SourceSize = codeValue(table.SourceSize, baseTable.SourceSize)
			layout.Derivations[kind] = table
		}
	}
	if *target = layout; !executable.CheckDerivations(layout.Derivations, f.size) {
		f.setErrorf("derived tables %v overlap or are out of range", layout.Derivations)
	}
}

// codeMatchList codes f.matches. Unless it sets f.err, they are ordered, not empty, and within base and target.
func (f *fileCoder) codeMatchList() {
	if len(f.base) == 0 {
		return
	}
	count := f.codeCount(len(f.matches), min(f.maxMatchCount, f.size), fieldMatchCount, getLengthContext(max(f.size-len(f.base), len(f.base)-f.size)))
	if f.coder.Decoding() {
		f.matches = make([]match.Match, count)
	}
	var previous match.Match
	var diagonals diagonalCache
	for index, m := range f.matches {
		start := previous.TargetEnd()
		area := arith.ToBit(index == 0) | arith.ToBit(start >= int(f.targetLayout.CodeStart) && start < int(f.targetLayout.CodeEnd))<<1
		gap := f.codeCount(int(m.TargetStart)-start, f.size-start, fieldGap, area|uint32(start&3)<<2|getLengthContext(int(previous.Length))<<8)
		start += gap
		baseStart := start + f.codeDiagonal(&diagonals, m.Diagonal(), gap, area)
		limit := min(f.size-start, len(f.base)-baseStart)
		if baseStart < 0 || limit <= 0 {
			f.setErrorf("match %d at base offset %d and target offset %d is out of range", index, baseStart, start)
		}
		if f.err != nil {
			return
		}
		length := limit
		if index < count-1 || !f.codeControlFlag(int(m.Length) == limit, fieldMatchLength, 0) {
			length = 1 + f.codeCount(int(m.Length)-1, limit-1, fieldMatchLength, area|diagonals.lastDistance/2<<2|uint32(start&3)<<8)
		}
		previous = match.Match{TargetStart: int32(start), BaseStart: int32(baseStart), Length: int32(length)}
		if f.coder.Decoding() {
			f.matches[index] = previous
		}
	}
}

type diagonalCache struct {
	// entries[0] continues at the end of the previous match in the base. The others are recent diagonals, latest first.
	entries                 [1 + recentDiagonalCount]int
	lastIndex, lastDistance uint32
}

const nearDistance = 8

func (f *fileCoder) codeDiagonal(cache *diagonalCache, diagonal, gap int, area uint32) int {
	cache.entries[0] = cache.entries[1] - gap
	index, lowestCost := uint32(0), ^uint32(0)
	for candidate, entry := range cache.entries {
		if cost := 2*getLengthContext(max(diagonal-entry, entry-diagonal)) + 3*getLengthContext(max(candidate-1, 1-candidate)); cost < lowestCost {
			index, lowestCost = uint32(candidate), cost
		}
	}
	contexts := [...]uint32{area, getLengthContext(gap)<<2 | area, arith.Hash(cache.lastDistance/2, min(cache.lastIndex, 3)<<1|arith.ToBit(gap == 0))}
	index = f.symbols.Code(f.coder, index, 4, groupDiagonal, contexts[:], nil)
	context := arith.Hash(fieldDiagonal, min(index, 3)<<2|area)
	distance := int(f.symbols.CodeSigned(f.coder, int32(diagonal-cache.entries[index]), groupSigned,
		context, arith.Hash(context, uint32(min(gap, 32))), arith.Hash(context, cache.lastDistance)))
	diagonal = cache.entries[index] + distance
	cache.lastIndex, cache.lastDistance = index, getLengthContext(max(distance, -distance))
	if cache.lastDistance > nearDistance {
		index = recentDiagonalCount
	}
	copy(cache.entries[2:], cache.entries[1:max(index, 1)])
	cache.entries[1] = diagonal
	return diagonal
}
