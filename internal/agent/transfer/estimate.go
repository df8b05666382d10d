package transfer

import "github.com/wisp-registry/wisp/internal/object"

// EstimateFraction returns the share of a plan's bytes that this robot holds. It assumes that each part without
// a descriptor is as large as the last one before it.
func (s *Store) EstimateFraction(plan object.Digest) float64 {
	for _, stored := range s.List() {
		if stored.ID() != plan {
			continue
		}
		var partSize, totalSize int64
		for index := range stored.Plan().PartCount {
			if descriptor, found := stored.Descriptor(index); found {
				partSize = descriptor.Part.Size
			} else if index == 1 {
				return 0 // The recipe's size gives no information about the bundles.
			}
			totalSize += partSize
		}
		return min(1, float64(stored.Progress().LocalBytes)/float64(max(totalSize, 1)))
	}
	return 0
}
