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
	// Described has the parts whose descriptors are stored under a current key, with all their segments.
	Described protocol.SegmentSet `cbor:"4,keyasint,omitempty"`
	// Synced is the part of Present that survives a power loss.
	Present protocol.SegmentSet `cbor:"5,keyasint,omitempty"`
	Synced  protocol.SegmentSet `cbor:"6,keyasint,omitempty"`
}

func (t *Transfer) buildInventoryLocked() (held inventory) {
	for index := range t.plan.PartCount {
		if described := t.parts[index]; described != nil {
			if !described.isRetired {
				held.Described = held.Described.Union(protocol.NewPartSet(index, index+1))
			}
			held.Present = held.Present.Union(described.convertSegments(described.present))
			held.Synced = held.Synced.Union(described.convertSegments(described.synced))
		}
	}
	return held
}

// convertSegments returns segments at the position of p in its plan.
func (p *describedPart) convertSegments(segments *bitset.BitSet) (set protocol.SegmentSet) {
	index := p.descriptor.Index
	if p.isComplete(segments) {
		return protocol.NewPartSet(index, index+1)
	}

	for first, found := segments.NextSet(0); found; {
		end, hasGap := segments.NextClear(first)
		if !hasGap {
			end = segments.Len()
		}
		set = set.Union(protocol.NewSegmentSet(protocol.SegmentRange{Part: index, FirstSegment: int(first), SegmentCount: int(end - first)}, p.descriptor.Part.Size))
		first, found = segments.NextSet(end)
	}
	return set
}

func (v inventory) containsItem(key item) bool {
	if key.Segment == descriptorSegment {
		return v.Described.HasSegment(key.Part, 0)
	}
	return v.Present.HasSegment(key.Part, key.Segment)
}
