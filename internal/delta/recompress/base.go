package recompress

import (
	"sort"

	"github.com/wisp-registry/wisp/internal/delta/lz"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	// MaxBaseCount bounds the bases of one stream.
	MaxBaseCount = 2
	// shiftInterval is the resolution with which base offsets are mapped to the target.
	shiftInterval = 64
)

// Anchor states that from Offset on, the target resembles the base at Offset+Shift.
type Anchor struct{ Offset, Shift int32 }

// Base is a stream whose matches predict those of the target.
type Base struct {
	Frame *lz.Frame
	// Anchors is in ascending order.
	Anchors []Anchor
}

// baseCursor follows a Base while the target's sequences are coded in order.
type baseCursor struct {
	Base
	// inverseShifts holds the shift of each shiftInterval bytes of the base. It is empty if all are zero.
	inverseShifts              []int32
	anchorIndex, sequenceIndex int
	shift                      int32
	// history has one bit for each recent sequence, which is set if this base predicted it.
	history int
}

func newBaseCursor(base Base, arena *scratch.Arena) (baseCursor, error) {
	shifts, err := scratch.Make[int32](arena, base.Frame.PlainSize()/shiftInterval+1)
	for index, anchor := range base.Anchors {
		end := len(shifts)
		if index+1 < len(base.Anchors) {
			end = min(end, int(base.Anchors[index+1].Offset+anchor.Shift)/shiftInterval+1)
		}
		for interval := max(int(anchor.Offset+anchor.Shift)/shiftInterval, 0); interval < end; interval++ {
			shifts[interval] = anchor.Shift
		}
	}
	return baseCursor{Base: base, inverseShifts: shifts}, err
}

// mapOffset returns the base offset of a target offset, which must not be below that of the previous call.
func (b *baseCursor) mapOffset(position int32) int32 {
	for ; b.anchorIndex < len(b.Anchors) && b.Anchors[b.anchorIndex].Offset <= position; b.anchorIndex++ {
		b.shift = b.Anchors[b.anchorIndex].Shift
	}
	return position + b.shift
}

// findSequence returns the first sequence of the base at or after position, in target offsets, and its distance
// in the base. If there is none, its start is negative.
func (b *baseCursor) findSequence(position int32) (_ lz.Sequence, baseDistance int32) {
	const maxStepCount = 4
	offset, index, sequences := b.mapOffset(position), b.sequenceIndex, b.Frame.Sequences
	for limit := min(index+maxStepCount, len(sequences)); index < limit && sequences[index].Start < offset; {
		index++
	}
	if (index < len(sequences) && sequences[index].Start < offset) || (index > 0 && sequences[index-1].Start >= offset) {
		index = sort.Search(len(sequences), func(index int) bool { return sequences[index].Start >= offset })
	}
	if b.sequenceIndex = index; index == len(sequences) {
		return lz.Sequence{Start: -1}, 0
	}

	s := sequences[index]
	mapped := lz.Sequence{Start: s.Start - b.shift, Length: s.Length, Distance: s.Distance - b.shift}
	if interval := uint(s.Start-s.Distance) / shiftInterval; interval < uint(len(b.inverseShifts)) {
		mapped.Distance += b.inverseShifts[interval]
	}
	return mapped, s.Distance
}

// predictBlockEnd returns the end of the base's block at position, in target offsets.
func (b *baseCursor) predictBlockEnd(position int) int {
	offset, blocks := int(b.mapOffset(int32(position))), b.Frame.Blocks
	if len(blocks) == 0 {
		return position
	}
	return blocks[sort.Search(len(blocks)-1, func(index int) bool { return blocks[index].End > offset })].End - int(b.shift)
}
