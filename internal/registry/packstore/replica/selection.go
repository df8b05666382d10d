package replica

import "slices"

// Selection is the content of a pack that a check reads. The zero value is the whole file.
type Selection struct {
	// IsPartial limits the check to the table and the chunks at ChunkOffsets.
	IsPartial bool `cbor:"1,keyasint,omitempty"`
	// ChunkOffsets is strictly ascending.
	ChunkOffsets []int64 `cbor:"2,keyasint,omitempty"`
}

// Add returns the union of s and other.
func (s Selection) Add(other Selection) Selection {
	if !s.IsPartial || !other.IsPartial {
		return Selection{}
	}
	offsets := slices.Concat(s.ChunkOffsets, other.ChunkOffsets)
	slices.Sort(offsets)
	return Selection{IsPartial: true, ChunkOffsets: slices.Compact(offsets)}
}

// Subtract returns a selection that covers what other lacks of s, if it lacks anything.
func (s Selection) Subtract(other Selection) (remainder Selection, hasRemainder bool) {
	if !s.IsPartial || !other.IsPartial {
		return s, other.IsPartial
	}
	offsets := slices.DeleteFunc(slices.Clone(s.ChunkOffsets), other.hasOffset)
	return Selection{IsPartial: true, ChunkOffsets: offsets}, len(offsets) > 0
}

func (s Selection) hasOffset(offset int64) bool {
	_, found := slices.BinarySearch(s.ChunkOffsets, offset)
	return found
}
