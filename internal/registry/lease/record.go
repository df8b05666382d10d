package lease

import (
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Record is a site's lease. Its methods do no I/O, so simulations share them.
type Record struct {
	// Epoch increases with every grant, except to a leader that reconnects.
	Epoch uint64 `cbor:"1,keyasint"`
	// Leader is empty if the lease is free.
	Leader          string              `cbor:"2,keyasint,omitempty"`
	LeaderAddresses []string            `cbor:"6,keyasint,omitempty"`
	Transfers       []protocol.Transfer `cbor:"4,keyasint,omitempty"`
	// UpdateID is the protocol.TransferUpdate.ID of Transfers in this epoch, or zero.
	UpdateID uint64 `cbor:"7,keyasint,omitempty"`
	// SessionCount increases with every grant, and so identifies the latest session.
	SessionCount uint64 `cbor:"5,keyasint,omitempty"`
	// Senders are the node processes that may have sent segments which Transfer.Sent lacks. A process adds itself
	// before it sends one.
	Senders []ProcessID `cbor:"8,keyasint,omitempty"`
	// Edges names the edge nodes among Senders, which a takeover calls in addition to all core nodes.
	Edges []string `cbor:"9,keyasint,omitempty"`
	// AddedPlans repeats the plans of Transfers. Only release 3 reads it, and skips the access check of a plan that it lacks.
	AddedPlans []object.Digest `cbor:"21,keyasint,omitempty"`
	// IsUnmetered is that of the latest granted request. A node of release 3 erases it, so that the site's budget applies.
	IsUnmetered bool `cbor:"42,keyasint,omitempty"`
	// ProcessNonce and RequestNumber are those of the latest granted request.
	ProcessNonce  uint32 `cbor:"22,keyasint,omitempty"`
	RequestNumber uint64 `cbor:"23,keyasint,omitempty"`
}

// ProcessID is a random number that identifies one run of a node.
type ProcessID uint64

// SentSegments is what one process has sent in one epoch, by plan ID.
type SentSegments map[object.Digest]protocol.SegmentSet

// IsLatestGrant reports whether the session that obtained granted may still change r. A write that a paused node
// delays must not replace the transfers that a later session relies on.
func (r Record) IsLatestGrant(granted Record) bool {
	return r.IsHeldBy(granted.Leader, granted.Epoch) && r.SessionCount == granted.SessionCount
}

// IsHeldBy reports whether robot holds the lease at epoch.
func (r Record) IsHeldBy(robot string, epoch uint64) bool {
	return robot != "" && r.Leader == robot && r.Epoch == epoch
}

// NeedsProbe reports whether the leader must be probed before challenger can get the lease.
func (r Record) NeedsProbe(challenger string) bool { return r.Leader != "" && r.Leader != challenger }

// ShouldTransferLease reports whether challenger takes the lease from a leader that has answered a probe with reply.
func (r Record) ShouldTransferLease(reply protocol.ProbeReply, challenger string, request protocol.LeaseRequest) bool {
	if reply.IsStalled != request.IsStalled {
		return reply.IsStalled
	}
	if slices.Contains(request.Peers, r.Leader) {
		return false // The challenger is about to learn of the leader.
	}

	// A robot that both sides name is the leader's, because its reply is the later statement.
	group := slices.DeleteFunc(slices.Clone(request.Peers), func(name string) bool { return slices.Contains(reply.Followers, name) })
	// A peer whose confirmation is only late is the leader's too, unless the challenger names it.
	unclaimed := slices.DeleteFunc(slices.Clone(reply.UnconfirmedPeers), func(name string) bool { return slices.Contains(group, name) })
	followers := slices.DeleteFunc(slices.Concat(reply.Followers, unclaimed), func(name string) bool { return name == challenger })
	if len(group) != len(followers) {
		return len(group) > len(followers)
	}
	return slices.ContainsFunc(reply.AwaitedHolders, func(name string) bool { return name == challenger || slices.Contains(group, name) })
}

// AddSession returns the lease after its leader has opened another session, on the node of process. The request states
// all that was sent until then, so the earlier senders need not answer a later takeover.
func (r Record) AddSession(request protocol.LeaseRequest, process ProcessID) Record {
	if request.Transfers.ID > r.UpdateID { // Otherwise the request was delayed, and more may have been sent since.
		r = r.replaceTransfers(request.Transfers)
		r.Senders, r.Edges = nil, nil
	}
	r.LeaderAddresses, r.IsUnmetered = request.Addresses, request.IsUnmetered
	r.ProcessNonce, r.RequestNumber = request.ProcessNonce, request.Number
	r.SessionCount++
	return r.AddSender(process)
}

func (r Record) replaceTransfers(update protocol.TransferUpdate) Record {
	var addedPlans []object.Digest
	for _, transfer := range update.Transfers {
		if !transfer.Plan.IsZero() {
			addedPlans = append(addedPlans, transfer.Plan)
		}
	}
	r.Transfers, r.UpdateID, r.AddedPlans = update.Transfers, update.ID, addedPlans
	return r
}

// AddSender returns r with process among its Senders.
func (r Record) AddSender(process ProcessID) Record {
	if !slices.Contains(r.Senders, process) {
		r.Senders = append(slices.Clone(r.Senders), process)
	}
	return r
}

// AddEdge returns r with name among its Edges, unless name is empty.
func (r Record) AddEdge(name string) Record {
	if name != "" && !slices.Contains(r.Edges, name) {
		r.Edges = append(slices.Clone(r.Edges), name)
	}
	return r
}

// HasRunningTransfer reports whether a takeover needs to know what the senders have sent.
func (r Record) HasRunningTransfer() bool {
	return slices.ContainsFunc(r.Transfers, func(transfer protocol.Transfer) bool { return !transfer.Plan.IsZero() })
}

// TakeOver returns the lease of a new epoch, for a session on the node of process. closed has the answers of the
// processes that have stopped sending for the current epoch. What any other sender has sent is unknown, not nothing.
func (r Record) TakeOver(challenger string, request protocol.LeaseRequest, process ProcessID, closed map[ProcessID]SentSegments) Record {
	isKnown := len(r.Senders) > 0 && !slices.ContainsFunc(r.Senders, func(sender ProcessID) bool {
		_, hasAnswered := closed[sender]
		return !hasAnswered
	})

	transfers := slices.Clone(r.Transfers)
	for index := range transfers {
		transfer := &transfers[index]
		for _, sent := range closed {
			transfer.Sent = transfer.Sent.Union(sent[transfer.Plan])
		}
		if !isKnown && !transfer.Plan.IsZero() {
			transfer.Sent = protocol.NewFullSegmentSet()
		}
	}

	return Record{
		Epoch: r.Epoch + 1, Leader: challenger, LeaderAddresses: request.Addresses, Transfers: transfers,
		SessionCount: r.SessionCount + 1, Senders: []ProcessID{process}, AddedPlans: r.AddedPlans, IsUnmetered: request.IsUnmetered,
		ProcessNonce: request.ProcessNonce, RequestNumber: request.Number,
	}
}

// DescribeRefusal returns the decision for a robot that does not hold the lease.
func (r Record) DescribeRefusal() protocol.LeaseDecision {
	return protocol.LeaseDecision{Epoch: r.Epoch, Leader: r.Leader, LeaderAddresses: r.LeaderAddresses}
}

// DescribeGrant returns the decision for the leader, without its Grant.
func (r Record) DescribeGrant(isContinued bool) protocol.LeaseDecision {
	decision := protocol.LeaseDecision{IsGranted: true, Epoch: r.Epoch, Leader: r.Leader, IsContinued: isContinued}
	if !isContinued {
		decision.Transfers = r.Transfers
	}
	return decision
}
