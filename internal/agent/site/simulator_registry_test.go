package site_test

import (
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

const (
	// An uplink carries segmentsPerTick, which is 2 Mbit/s, with a round trip of twice oneWayLatency.
	segmentsPerTick = 2
	oneWayLatency   = tickDuration
	// handshakeLatency precedes the first request of a robot, and probeTimeout is the wait for a silent leader.
	handshakeLatency, probeTimeout = 4 * oneWayLatency, 2500 * time.Millisecond
	// silenceTimeout is when a robot notices a broken connection, and retryTimeout when a call fails.
	silenceTimeout, retryTimeout = 4 * time.Second, 8 * time.Second
)

// registry is one node with the site's lease, and the uplink from it.
type registry struct {
	record  lease.Record
	process lease.ProcessID
	sent    lease.SentSegments
	// queue has the credited segments that have not crossed the uplink yet.
	queue []queuedSegment
	// hasLargeBuffers makes the node write all credited segments to its sockets at once, which a takeover does not recall.
	hasLargeBuffers bool
}

type session struct {
	granted  lease.Record
	isBroken bool
	updateID uint64
	// commitTime is that of the latest update. A session delivers its messages in order.
	commitTime time.Duration
}

// runningCredit is a site.Credit that has reached the node.
type runningCredit struct {
	site.Credit
	receiver       *robot
	process        *process
	result         site.Result
	remainingCount int
	isEnded        bool
}

type queuedSegment struct {
	credit *runningCredit
	index  int
}

func newRegistry() registry { return registry{process: 1, sent: lease.SentSegments{}} }

func (s *simulation) restartNode() {
	s.registry.process++
	s.registry.sent, s.hasNodeFailed = lease.SentSegments{}, true
	for _, r := range s.robots {
		s.breakConnection(r)
	}
}

// breakConnection ends the session and the credits of r. The robot notices that later.
func (s *simulation) breakConnection(r *robot) {
	for _, queued := range s.registry.queue {
		if queued.credit.receiver == r {
			s.endCredit(queued.credit, silenceTimeout, site.RegistryFailed)
		}
	}
	if r.process == nil || r.session == nil || r.session.isBroken {
		return
	}

	broken := r.session
	broken.isBroken = true
	s.deliver(r, silenceTimeout, func(time.Duration) {
		if r.session == broken {
			r.session = nil
			r.machine.HandleDisconnection("")
		}
	})
}

// maintainSession does for r what package coordinator does.
func (s *simulation) maintainSession(r *robot, decision site.Decision) {
	current := r.session
	switch {
	case current == nil && decision.Lease.Role != site.RoleFollower && !r.isRequesting:
		s.requestLease(r)
	case current == nil:
	case decision.Lease.Role != site.RoleLeader:
		r.session = nil
		s.sendToRegistry(current, func() { s.registry.record.Leader = "" })
	case current.isBroken:
	case s.registry.record.Epoch != current.granted.Epoch:
		r.session = nil
		r.machine.HandleDecision(s.now-r.startTime, s.registry.record.DescribeRefusal())
	case decision.Update.ID > current.updateID:
		current.updateID = decision.Update.ID
		s.sendToRegistry(current, func() { s.saveUpdate(r, current, decision.Update) })
	}
}

// sendToRegistry runs handle if the session still has the lease when its message arrives.
func (s *simulation) sendToRegistry(sender *session, handle func()) {
	if sender.isBroken {
		return
	}
	sender.commitTime = max(sender.commitTime, s.now+oneWayLatency+s.drawDuration(s.maxControlDelay))
	s.schedule(sender.commitTime-s.now, func() {
		if s.registry.record.IsLatestGrant(sender.granted) {
			handle()
		}
	})
}

func (s *simulation) saveUpdate(r *robot, sender *session, update protocol.TransferUpdate) {
	s.registry.record.Transfers, s.registry.record.UpdateID = update.Transfers, update.ID
	for _, transfer := range update.Transfers {
		s.tracef("the record of image %d has plan %.7x, holders %v, absent holders %v, withheld %v",
			getImageIndex(transfer.Manifest), transfer.Plan[:], transfer.Holders, transfer.AbsentHolders, transfer.Withheld)
	}
	if r.process != nil && r.session == sender && !sender.isBroken {
		s.deliver(r, oneWayLatency+s.drawDuration(s.maxControlDelay), func(time.Duration) { r.machine.HandleTransfersSaved(update.ID) })
	}
}

func (s *simulation) requestLease(r *robot) {
	r.isRequesting = true
	sender, request := r.process, r.machine.BuildLeaseRequest()
	s.retryUntilConnected(r, s.now+retryTimeout, handshakeLatency+oneWayLatency, func() {
		s.answerLeaseRequest(r, sender, request)
	}, func() {
		s.deliver(r, 0, func(time.Duration) {
			r.isRequesting = false
			r.machine.HandleDisconnection("registry is unreachable")
		})
	})
}

// retryUntilConnected runs succeed once a request of the current process of r has arrived, or else fail at deadline.
func (s *simulation) retryUntilConnected(r *robot, deadline, latency time.Duration, succeed, fail func()) {
	sender, wasConnected := r.process, !r.hasFailedUplink
	s.schedule(latency, func() {
		switch {
		case r.process != sender:
		case wasConnected && !r.hasFailedUplink:
			succeed()
		case s.now >= deadline:
			fail()
		default:
			s.retryUntilConnected(r, deadline, latency, succeed, fail)
		}
	})
}

func (s *simulation) answerLeaseRequest(r *robot, sender *process, request protocol.LeaseRequest) {
	node := &s.registry
	if node.record.IsHeldBy(r.name, request.Epoch) {
		node.record = node.record.AddSession(request, node.process)
		s.sendDecision(r, sender, node.record.DescribeGrant(true))
		return
	}

	probed, latency := node.record, time.Duration(0)
	var reply *protocol.ProbeReply
	if probed.NeedsProbe(r.name) {
		if reply, latency = s.probeLeader(append([]string{r.name}, request.Peers...)), 2*oneWayLatency; reply == nil {
			latency = probeTimeout
		}
	}

	s.schedule(latency, func() {
		if node.record.SessionCount != probed.SessionCount || reply != nil && !probed.ShouldTransferLease(*reply, r.name, request) {
			s.sendDecision(r, sender, node.record.DescribeRefusal())
			return
		}
		if reply != nil && s.hasRegrouped {
			s.countInterruption(s.now) // The lease moves once more, to the side of a split LAN that is now the larger one.
		}
		s.hasRegrouped = reply == nil && probed.Leader != ""
		node.record = node.record.TakeOver(r.name, request, node.process, map[lease.ProcessID]lease.SentSegments{node.process: node.sent})
		node.sent = lease.SentSegments{}
		s.tracef("%s gets epoch %d", r.name, node.record.Epoch)
		s.sendDecision(r, sender, node.record.DescribeGrant(false))
	})
}

func (s *simulation) probeLeader(challengers []string) *protocol.ProbeReply {
	leader := s.findLeader()
	if !leader.isRunning() || leader.missesProbe || leader.hasFailedUplink || !leader.isRequesting && (leader.session == nil || leader.session.isBroken) {
		if leader.missesProbe {
			leader.missesProbe = false
			s.countInterruption(s.now + probeTimeout)
		}
		return nil
	}
	leader.machine.HandleChallenge(s.now-leader.startTime, challengers)
	return new(leader.machine.BuildProbeReply(1))
}

func (s *simulation) sendDecision(r *robot, receiver *process, decision protocol.LeaseDecision) {
	if r.process != receiver {
		return
	}
	opened, node := &session{granted: s.registry.record}, s.registry.process
	s.deliver(r, oneWayLatency, func(now time.Duration) {
		r.isRequesting = false
		r.machine.HandleDecision(now, decision)
		if decision.IsGranted {
			r.session = opened
		}
		if r.hasFailedUplink || s.registry.process != node {
			s.breakConnection(r)
		}
	})
}

// callRegistry runs answer when the response arrives, and passes the result to the machine.
func (s *simulation) callRegistry(r *robot, result site.Result, latency time.Duration, answer func(*site.Result)) {
	s.retryUntilConnected(r, s.now+retryTimeout, latency+oneWayLatency, func() {
		answer(&result)
		s.deliverResult(r, oneWayLatency, result)
	}, func() {
		result.Outcome = site.RegistryFailed
		s.deliverResult(r, 0, result)
	})
}

func (s *simulation) callWithEpoch(r *robot, result site.Result, epoch uint64, latency time.Duration, answer func(*site.Result)) {
	s.callRegistry(r, result, latency, func(result *site.Result) {
		switch {
		case !s.registry.record.IsHeldBy(r.name, epoch):
			result.Outcome = site.EpochRefused
		case r.isDiskFull:
			result.Outcome = site.DiskFull
		default:
			answer(result)
		}
	})
}

func (s *simulation) startCredit(r *robot, credit site.Credit, result site.Result) {
	running := &runningCredit{Credit: credit, receiver: r, process: r.process, result: result, remainingCount: credit.Segments.SegmentCount}
	s.retryUntilConnected(r, s.now+retryTimeout, oneWayLatency, func() {
		node := &s.registry
		if !node.record.IsHeldBy(r.name, credit.Epoch) {
			s.endCredit(running, oneWayLatency, site.EpochRefused)
			return
		}

		node.record = node.record.AddSender(node.process)
		for index := range credit.Segments.SegmentCount {
			queued := queuedSegment{running, credit.Segments.FirstSegment + index}
			if node.queue = append(node.queue, queued); node.hasLargeBuffers {
				s.recordSent(queued)
			}
		}
	}, func() { s.endCredit(running, 0, site.RegistryFailed) })
}

// withdrawCredit has no effect on the segments that the node has written to its sockets.
func (s *simulation) withdrawCredit(r *robot, id uint64) {
	sender := r.process
	s.schedule(oneWayLatency, func() {
		for _, queued := range s.registry.queue {
			if queued.credit.process == sender && queued.credit.result.ID == id && !s.registry.hasLargeBuffers {
				s.endCredit(queued.credit, oneWayLatency, site.RegistryRefused)
			}
		}
	})
}

func (s *simulation) recordSent(queued queuedSegment) {
	credit := queued.credit
	segments := protocol.SegmentRange{Part: credit.Segments.Part, FirstSegment: queued.index, SegmentCount: 1}
	partSize := decodePlan(credit.Plan).listPartSizes()[segments.Part]
	s.registry.sent[credit.Plan] = s.registry.sent[credit.Plan].Union(protocol.NewSegmentSet(segments, partSize))
	s.sentPlans[decodePlan(credit.Plan)] = true
	s.countCrossing(credit.receiver, decodePlan(credit.Plan).image, queued.getContent())
}

func (q queuedSegment) getContent() (c content) {
	c[decodePlan(q.credit.Plan).listFiles()[q.credit.Segments.Part-1]] = 1 << q.index
	return c
}

func (s *simulation) endCredit(credit *runningCredit, delay time.Duration, outcome site.Outcome) {
	if !credit.isEnded && credit.receiver.process == credit.process {
		credit.result.Outcome = outcome
		s.deliverResult(credit.receiver, delay, credit.result)
	}
	credit.isEnded = true
}

// transmitSegments sends what the uplink carries in one tick.
func (s *simulation) transmitSegments() {
	node := &s.registry
	node.queue = slices.DeleteFunc(node.queue, func(queued queuedSegment) bool {
		if !node.hasLargeBuffers && queued.credit.Epoch != node.record.Epoch {
			s.endCredit(queued.credit, oneWayLatency, site.EpochRefused)
		}
		return queued.credit.isEnded
	})

	for count := 0; count < segmentsPerTick && len(node.queue) > 0; count++ {
		if node.queue[0].credit.receiver.isSlow && (count > 0 || s.now%time.Second != 0) {
			return
		}
		index := s.selectQueuedSegment()
		queued := node.queue[index]
		if node.queue = slices.Delete(node.queue, index, index+1); !node.hasLargeBuffers {
			s.recordSent(queued)
		}
		s.activityTime = s.now
		s.receiveSegment(queued)
	}
}

func (s *simulation) selectQueuedSegment() (selected int) {
	queue := s.registry.queue
	if s.hasDelays {
		return s.random.IntN(len(queue))
	}
	for index := range queue {
		if queue[index].credit.Priority < queue[selected].credit.Priority {
			selected = index
		}
	}
	return selected
}

func (s *simulation) receiveSegment(queued queuedSegment) {
	credit, r := queued.credit, queued.credit.receiver
	if r.process != credit.process {
		return
	}
	s.deliver(r, 0, func(now time.Duration) {
		switch {
		case !r.machine.IsLeader() || r.published.Lease.Epoch != credit.Epoch: // The end of the lease cancels the request.
			credit.isEnded = true
		case r.isDiskFull:
			s.endCredit(credit, 0, site.DiskFull)
		default:
			r.stored = r.stored.add(queued.getContent())
			if credit.remainingCount--; credit.remainingCount == 0 && !credit.isEnded {
				credit.isEnded = true
				r.machine.HandleResult(now, credit.result)
			}
		}
	})
}
