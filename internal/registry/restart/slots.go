package restart

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// uptimeLag bounds how far the stored uptime is behind the time that has passed.
	uptimeLag = 2 * metadata.UptimeStep
	// A robot's monotonic clock may be slower than the nodes' by one part in clockRateDivisor.
	clockRateDivisor = 64
	// maxReleasedCount limits Slots.ReleasedIDs. A later duplicate of a request only occupies a slot until that expires.
	maxReleasedCount = 16
)

// Slots is the record of one site's restart slots. It performs no I/O, and reads no clock.
//
// Invariant: a robot that may use a slot by its own monotonic clock is in Holders, unless the cluster has lost that write.
// In that case no slot is granted before HoldEndUptime.
type Slots struct {
	Holders []Holder `cbor:"1,keyasint,omitempty"`
	// ReleasedIDs are the latest released slots, which a delayed request must not acquire again.
	ReleasedIDs []uint64 `cbor:"2,keyasint,omitempty"`
	// CounterFloor identifies the latest loss of writes that HoldEndUptime covers.
	CounterFloor  uint64        `cbor:"3,keyasint,omitempty"`
	HoldEndUptime time.Duration `cbor:"4,keyasint,omitempty"`
}

// Holder is one granted slot.
type Holder struct {
	SlotID    uint64        `cbor:"1,keyasint"`
	Robot     string        `cbor:"2,keyasint"`
	EndUptime time.Duration `cbor:"3,keyasint"`
}

// Cluster has the results of linearizable reads that began after a request arrived.
type Cluster struct {
	Policy       protocol.ActivationPolicy
	Uptime       time.Duration
	CounterFloor uint64
}

// ApplyRequest returns the successor of s, and whether request.SlotID is granted. It modifies no slice of s.
func (s Slots) ApplyRequest(request protocol.PermitRequest, cluster Cluster) (_ Slots, isGranted bool) {
	s.Holders = slices.DeleteFunc(s.ListHolders(cluster.Uptime), func(holder Holder) bool { return holder.SlotID == request.ReleasedSlotID })
	if request.ReleasedSlotID != 0 && !slices.Contains(s.ReleasedIDs, request.ReleasedSlotID) {
		kept := s.ReleasedIDs[max(0, len(s.ReleasedIDs)+1-maxReleasedCount):]
		s.ReleasedIDs = append(slices.Clone(kept), request.ReleasedSlotID)
	}
	if request.SlotID == 0 || slices.Contains(s.ReleasedIDs, request.SlotID) {
		return s, false
	}

	endUptime := cluster.Uptime + uptimeLag + request.SlotDuration + request.SlotDuration/clockRateDivisor
	if s.CounterFloor < cluster.CounterFloor {
		s.CounterFloor = cluster.CounterFloor
		if mayHaveLostSlots := cluster.Policy.Revision <= cluster.CounterFloor; mayHaveLostSlots {
			s.HoldEndUptime = endUptime
		}
	}
	if index := slices.IndexFunc(s.Holders, func(holder Holder) bool { return holder.SlotID == request.SlotID }); index >= 0 {
		s.Holders[index].EndUptime = max(s.Holders[index].EndUptime, endUptime)
		return s, true
	}
	if len(s.Holders) >= cluster.Policy.MaxConcurrent || cluster.Uptime < s.HoldEndUptime {
		return s, false
	}
	s.Holders = append(s.Holders, Holder{SlotID: request.SlotID, Robot: request.Robot, EndUptime: endUptime})
	return s, true
}

// ListHolders returns a copy of the holders whose slots have not expired at uptime.
func (s Slots) ListHolders(uptime time.Duration) []Holder {
	return slices.DeleteFunc(slices.Clone(s.Holders), func(holder Holder) bool { return holder.EndUptime <= uptime })
}
