package transfer

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// descriptorSegment is the item.Segment that names a part's descriptor.
const descriptorSegment = -1

// item names one descriptor or segment of a plan: the unit of replication.
type item struct {
	_       struct{} `cbor:",toarray"`
	Part    int
	Segment int
}

// inventory is an immutable set of items. Its size depends on the number of gaps, not of segments.
type inventory struct {
	// Complete has the indexes of the parts with a descriptor and all segments.
	Complete protocol.IndexSet `cbor:"1,keyasint,omitempty"`
	// Partial has the segments of each other part with a descriptor.
	Partial map[int]protocol.IndexSet `cbor:"2,keyasint,omitempty"`
}

// buildInventoryLocked returns the descriptors of t and the segments that selectSegments returns.
func (t *Transfer) buildInventoryLocked(selectSegments func(*part) *bitset.BitSet) inventory {
	partial := map[int]protocol.IndexSet{}
	complete := protocol.NewIndexSet(t.plan.PartCount, func(partIndex int) bool {
		described := t.parts[partIndex]
		if described == nil {
			return false
		}
		segments := selectSegments(described.part)
		if described.isComplete(segments) {
			return true
		}
		partial[partIndex] = protocol.NewIndexSet(int(segments.Len()), func(index int) bool { return segments.Test(uint(index)) })
		return false
	})
	return inventory{complete, partial}
}

func (v inventory) containsItem(key item) bool {
	if segments, isPartial := v.Partial[key.Part]; isPartial {
		return key.Segment == descriptorSegment || containsIndex(segments, key.Segment)
	}
	return containsIndex(v.Complete, key.Part)
}

// subtractFrom clears, in segments, those that v has of the part at partIndex.
func (v inventory) subtractFrom(segments *bitset.BitSet, partIndex int) {
	if held, isPartial := v.Partial[partIndex]; isPartial {
		for index := range segments.EachSet() {
			segments.SetTo(index, !containsIndex(held, int(index)))
		}
	} else if containsIndex(v.Complete, partIndex) {
		segments.ClearAll()
	}
}

func containsIndex(set protocol.IndexSet, index int) bool {
	for runIndex, length := range set {
		if index -= int(length); index < 0 {
			return runIndex%2 == 1
		}
	}
	return false
}
