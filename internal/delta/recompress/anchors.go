package recompress

import (
	"encoding/binary"

	"github.com/wisp-registry/wisp/internal/delta/arith"
	"github.com/wisp-registry/wisp/internal/delta/match"
	"github.com/wisp-registry/wisp/internal/delta/scratch"
)

const (
	// The seedSize bytes at each multiple of seedSize in the base propose a shift.
	seedSize = 32
	// ambiguousSeed marks a hash that has several offsets.
	ambiguousSeed  = -1
	maxAnchorCount = 1 << 19
)

// FindAnchors aligns target with base, for a caller that has no alignment of its own. Encoder and decoder both
// call it, so it is part of the format.
func FindAnchors(base, target []byte, arena *scratch.Arena) (anchors []Anchor, _ error) {
	// A slot holds the index of a seed plus 1.
	slots, err := scratch.Make[int32](arena, 2<<arith.GetBitLength(len(base)/seedSize))
	if err != nil {
		return nil, err
	}
	getSlot := func(data []byte) *int32 {
		hash := 0
		for offset := 0; offset < seedSize; offset += 8 {
			hash = arith.Combine(hash, int(binary.LittleEndian.Uint64(data[offset:])))
		}
		return &slots[hash&(len(slots)-1)]
	}
	for index := range len(base) / seedSize {
		if slot := getSlot(base[index*seedSize:]); *slot == 0 {
			*slot = int32(index + 1)
		} else {
			*slot = ambiguousSeed
		}
	}

	for offset, shift, matchedEnd := 0, 0, 0; offset+seedSize <= len(target) && len(anchors) < maxAnchorCount; offset++ {
		length := match.CountEqual(base[min(offset+shift, len(base)):], target[offset:])
		if length < seedSize {
			source := (int(*getSlot(target[offset:])) - 1) * seedSize
			if source < 0 {
				continue
			} else if length = match.CountEqual(base[source:], target[offset:]); length < seedSize {
				continue
			}

			start := offset
			for shift = source - offset; start > max(matchedEnd, -shift) && target[start-1] == base[start-1+shift]; {
				start--
			}
			anchors = append(anchors, Anchor{int32(start), int32(shift)})
		}
		offset += length
		matchedEnd = offset
	}
	return anchors, nil
}
