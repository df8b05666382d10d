package site_test

import (
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

type simulatedSession struct {
	granted  lease.Record
	updateID uint64
	// commitTime is that of the latest update. A session delivers its messages in order.
	commitTime time.Duration
}

// simulatedUpdate is a transfer update in transit. It may reach the registry after its session has ended.
type simulatedUpdate struct {
	protocol.TransferUpdate
	sender                       *simulatedRobot
	session                      *simulatedSession
	commitTime, confirmationTime time.Duration
	isDelivered                  bool
}

func (s *simulation) openSession(r *simulatedRobot, view site.View) {
	request, reply := protocol.LeaseRequest{Peers: view.ListPeerNames(), IsStalled: view[0].IsStalled()}, s.probeHolder(r)
	if reply != nil {
		s.findHolder().machine.HandleLiveHolders(s.lease.ListLiveHolders(r.name, request))
	}
	s.lease = s.lease.Decide(r.name, request, reply)
	r.session = &simulatedSession{granted: s.lease}
	r.machine.HandleDecision(s.lease.Describe(r.name))
}

func (s *simulation) sendUpdate(r *simulatedRobot, decision site.Decision) {
	if decision.UpdateID <= r.session.updateID {
		return
	}
	r.session.updateID, r.session.commitTime = decision.UpdateID, max(r.session.commitTime, s.now+s.drawDelay(s.maxControlDelay))
	s.updates = append(s.updates, simulatedUpdate{
		TransferUpdate: protocol.TransferUpdate{ID: decision.UpdateID, Transfers: decision.Transfers}, sender: r, session: r.session,
		commitTime: r.session.commitTime, confirmationTime: r.session.commitTime + s.drawDelay(s.maxControlDelay),
	})
}

func (s *simulation) deliverUpdates() {
	remaining := s.updates[:0]
	for _, update := range s.updates {
		if !update.isDelivered && s.now >= update.commitTime {
			if update.isDelivered = true; s.lease.IsLatestGrant(update.session.granted) {
				s.lease.Transfers = update.Transfers
				s.checkInvariant()
			}
		}
		if s.now < update.confirmationTime {
			remaining = append(remaining, update)
		} else if r := update.sender; r.machine != nil && r.session == update.session && s.lease.IsLatestGrant(r.session.granted) {
			r.machine.HandleTransfersSaved(update.ID)
		}
	}
	s.updates = remaining
}

// maintainSession answers r's lease requests, and reports whether the registry accepts r's epoch.
func (s *simulation) maintainSession(r *simulatedRobot, view site.View) bool {
	state := view[0].Lease
	switch {
	case state.Role == site.RoleFollower || !r.hasFailedUplink && s.lease.IsHeldBy(r.name, state.Epoch):
		if r.responseTime = 0; state.Role == site.RoleLeader && r.session == nil {
			s.openSession(r, view)
			return false
		}
		return state.Role == site.RoleLeader
	case state.Role == site.RoleLeader && !r.hasFailedUplink:
		r.machine.HandleDecision(s.lease.Describe(""))
	case r.responseTime == 0:
		r.responseTime = s.now + leaseLatency
		if s.lease.NeedsProbe(r.name) && s.probeHolder(r) == nil {
			r.responseTime += probeLatency
		}
	case s.now < r.responseTime:
	case r.hasFailedUplink:
		r.machine.HandleFailure("registry is unreachable")
	default:
		holder := s.findHolder()
		s.openSession(r, view)
		if holder != nil && holder != r && holder.missesProbes {
			holder.missesProbes = false
		}
	}
	return false
}

func (s *simulation) probeHolder(challenger *simulatedRobot) *protocol.ProbeReply {
	holder := s.findHolder()
	if holder == nil || holder == challenger || !holder.isRunning() || holder.hasFailedUplink || holder.hasDroppedConnection ||
		holder.missesProbes || holder.published.Lease.Role == site.RoleFollower {
		return nil
	}
	return new(s.exchangeWithPeers(holder).BuildProbeReply(1))
}

func (s *simulation) findHolder() *simulatedRobot {
	for _, r := range s.robots {
		if r.name == s.lease.Holder {
			return r
		}
	}
	return nil
}
