package lease

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// Record is a site's lease. Its methods do no I/O, so simulations share them.
type Record struct {
	// Epoch increases whenever the lease is granted to a robot that does not hold it.
	Epoch uint64 `cbor:"1,keyasint"`
	// Holder is empty if the lease is free.
	Holder        string              `cbor:"2,keyasint,omitempty"`
	HolderAddress string              `cbor:"3,keyasint,omitempty"`
	Transfers     []protocol.Transfer `cbor:"4,keyasint,omitempty"`
	// SessionCount increases with every grant, also to the holder, and so identifies the latest session.
	SessionCount uint64 `cbor:"5,keyasint,omitempty"`
}

// IsLatestGrant reports whether the session that obtained granted may still change r. A write that a paused node
// delays must not replace the transfers that a later session relies on.
func (r Record) IsLatestGrant(granted Record) bool {
	return r.IsHeldBy(granted.Holder, granted.Epoch) && r.SessionCount == granted.SessionCount
}

// IsHeldBy reports whether robot holds the lease at epoch.
func (r Record) IsHeldBy(robot string, epoch uint64) bool {
	return robot != "" && r.Holder == robot && r.Epoch == epoch
}

// NeedsProbe reports whether the holder must be probed before challenger can get the lease.
func (r Record) NeedsProbe(challenger string) bool { return r.Holder != "" && r.Holder != challenger }

// Decide returns the lease after a request by challenger. reply is nil if the holder was not probed or did not answer.
func (r Record) Decide(challenger string, request protocol.LeaseRequest, reply *protocol.ProbeReply) Record {
	if reply != nil && reply.IsDownloading && !reply.IsStalled {
		return r
	}
	if reply != nil && slices.Compare(r.rankRobot(r.Holder, reply.Peers, reply.IsStalled), r.rankRobot(challenger, request.Peers, request.IsStalled)) >= 0 {
		return r
	}
	if r.Holder != challenger {
		r.Epoch++
	}
	r.SessionCount++
	r.Holder, r.HolderAddress = challenger, request.Address
	return r
}

// Describe returns the lease as robot is told of it.
func (r Record) Describe(robot string) protocol.LeaseDecision {
	decision := protocol.LeaseDecision{IsGranted: r.IsHeldBy(robot, r.Epoch), Epoch: r.Epoch, Holder: r.Holder, HolderAddress: r.HolderAddress}
	if decision.IsGranted {
		decision.Transfers = r.Transfers
	}
	return decision
}

// ListLiveHolders returns the recorded holders among challenger and its peers.
func (r Record) ListLiveHolders(challenger string, request protocol.LeaseRequest) []string {
	return slices.DeleteFunc(append([]string{challenger}, request.Peers...), func(name string) bool {
		return !slices.ContainsFunc(r.Transfers, func(transfer protocol.Transfer) bool { return slices.Contains(transfer.Holders, name) })
	})
}

// rankRobot returns the criteria of protocol.OpenSession, most significant first. Higher values rank higher.
func (r Record) rankRobot(robot string, peers []string, isStalled bool) []int {
	var awaitedCount, runningCount, stallCount, reachableCount int
	for _, transfer := range r.Transfers {
		if !slices.ContainsFunc(transfer.Holders, func(holder string) bool { return holder == robot || slices.Contains(peers, holder) }) {
			continue
		}
		reachableCount++
		if transfer.IsAwaited {
			awaitedCount++
		} else if !transfer.Plan.IsZero() {
			runningCount++
		}
	}
	if isStalled {
		stallCount++
	}
	return []int{awaitedCount, runningCount, -stallCount, reachableCount}
}
