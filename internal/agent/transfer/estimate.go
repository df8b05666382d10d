package transfer

import "github.com/wisp-registry/wisp/internal/object"

// SizeEstimate describes the segments of a plan.
type SizeEstimate struct {
	HeldBytes, TotalBytes int64
	// IsUpperBound reports that no bundle's size is known, so that TotalBytes counts the plan's files in full.
	IsUpperBound bool
}

// EstimateSize returns zero for an unknown plan. It assumes that each part without a descriptor is as large as the last one before it.
func (s *Store) EstimateSize(plan object.Digest) (estimate SizeEstimate) {
	for _, stored := range s.List() {
		if stored.ID() != plan {
			continue
		}
		var partSize int64
		for index := range stored.Plan().PartCount {
			if descriptor, found := stored.Descriptor(index); found {
				partSize = descriptor.Part.Size
			} else if estimate.IsUpperBound = index == 1; estimate.IsUpperBound { // The recipe's size gives no information about the bundles.
				estimate.TotalBytes += stored.Plan().OutputSize
				break
			}
			estimate.TotalBytes += partSize
		}
		estimate.HeldBytes = min(estimate.TotalBytes, stored.Progress().LocalBytes)
	}
	return estimate
}

// EstimateFraction returns the share of a plan's bytes that this robot holds, or 0 if that is unknown.
func (s *Store) EstimateFraction(plan object.Digest) float64 {
	if estimate := s.EstimateSize(plan); !estimate.IsUpperBound {
		return float64(estimate.HeldBytes) / float64(max(estimate.TotalBytes, 1))
	}
	return 0
}
