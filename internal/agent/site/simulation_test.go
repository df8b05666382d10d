package site_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

var scheduleCount = flag.Uint64("schedules", 300, "number of simulated fault schedules")

const (
	tickDuration   = 250 * time.Millisecond
	segmentCount   = 400
	windowSegments = site.WindowSize / protocol.SegmentSize
	// leaseLatency is two handshakes and a request, and probeLatency the wait for a holder that does not answer.
	leaseLatency, probeLatency = 2 * time.Second, 2500 * time.Millisecond
	// detectionLatency is the time for which a peer's last state outlives its reachability.
	detectionLatency = 1500 * time.Millisecond
)

// simulatedRobot holds a prefix of the segments of one plan. Its machine is nil while it is powered off.
type simulatedRobot struct {
	name            string
	machine         *site.Machine
	startTime       time.Duration
	published       site.Member
	contacts        []contact
	answerTime      time.Duration
	storedCount     int
	requestedCount  int
	inFlightCount   int
	lanSide         int
	isPaused        bool
	hasFailedUplink bool
	faultEndTime    time.Duration
}

type contact struct {
	member      site.Member
	storedCount int
	expiryTime  time.Duration
}

// simulation drives the production Machine and lease.Record with a model of the LAN, the uplink and the disks.
type simulation struct {
	random          *rand.Rand
	now             time.Duration
	holderTimeout   time.Duration
	robots          []*simulatedRobot
	lease           lease.Record
	downloadedCount int
	faultCount      int
}

func newSimulation(seed uint64, holderTimeout time.Duration) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), holderTimeout: holderTimeout}
	s.robots = make([]*simulatedRobot, 1+s.random.IntN(7))
	for index := range s.robots {
		s.robots[index] = &simulatedRobot{name: fmt.Sprint("robot-", index)}
	}
	return s
}

// runSchedule injects faults during the first 100 s, and reports whether every robot then obtains the image.
func (s *simulation) runSchedule() (isComplete bool) {
	for s.now < 15*time.Minute {
		if s.now < 100*time.Second && s.random.IntN(100) == 0 {
			s.injectFault()
		}
		s.advanceTime()
		if !slices.ContainsFunc(s.robots, func(r *simulatedRobot) bool { return r.storedCount < segmentCount }) {
			return true
		}
	}
	return false
}

func (s *simulation) advanceTo(endTime time.Duration) {
	for s.now < endTime {
		s.advanceTime()
	}
}

func (s *simulation) advanceTime() {
	s.now += tickDuration
	for _, index := range s.random.Perm(len(s.robots)) {
		s.stepRobot(s.robots[index])
	}
}

// injectFault applies one kind of fault to the lease holder, to a random subset of the robots, or to both.
func (s *simulation) injectFault() {
	s.faultCount++
	kind, share, includesHolder := s.random.IntN(4), s.random.Float64()*1.5-0.4, s.random.IntN(4) > 0
	for _, r := range s.robots {
		if s.random.Float64() >= share && (!includesHolder || r.name != s.lease.Holder) {
			continue
		}
		r.faultEndTime = s.now + time.Duration(s.random.Int64N(int64(time.Minute)))
		switch kind {
		case 0:
			r.machine = nil
		case 1:
			r.isPaused = true
		case 2:
			r.hasFailedUplink = true
		default:
			r.lanSide = s.faultCount
		}
	}
}

func (r *simulatedRobot) isRunning() bool { return r.machine != nil && !r.isPaused }

func (s *simulation) stepRobot(r *simulatedRobot) {
	if s.now >= r.faultEndTime {
		r.isPaused, r.hasFailedUplink, r.lanSide = false, false, 0
		if r.machine == nil {
			*r = simulatedRobot{name: r.name, storedCount: r.storedCount, startTime: s.now, contacts: make([]contact, len(s.robots))}
			r.machine = site.NewMachine(site.Config{HolderTimeout: s.holderTimeout, Random: s.random})
		}
	}
	if !r.isRunning() {
		return
	}
	view, replicatedCount := s.exchangeWithPeers(r)
	decision := r.machine.Step(s.now-r.startTime, view)
	r.published = view[0]
	if !s.maintainSession(r, view) {
		r.requestedCount, r.inFlightCount = 0, 0
		return
	}
	s.lease.Transfers = decision.Transfers
	if r.inFlightCount > 0 {
		r.inFlightCount--
		r.storedCount = max(r.storedCount, r.requestedCount-r.inFlightCount)
	}
	r.requestedCount = max(r.requestedCount, r.storedCount)
	unreplicatedBytes := int64(r.storedCount-replicatedCount) * protocol.SegmentSize
	for decision.Download == testTarget && r.requestedCount < segmentCount && site.CountRequestableSegments(int64(r.inFlightCount)*protocol.SegmentSize, unreplicatedBytes) > 0 {
		r.inFlightCount++
		r.requestedCount++
		s.downloadedCount++
	}
}

// exchangeWithPeers copies segments and states from reachable robots, and returns the resulting view.
func (s *simulation) exchangeWithPeers(r *simulatedRobot) (view site.View, replicatedCount int) {
	for index, other := range s.robots {
		if other != r && other.isRunning() && other.lanSide == r.lanSide && other.published.Name != "" {
			r.contacts[index] = contact{other.published, other.storedCount, s.now + detectionLatency}
			r.storedCount = max(r.storedCount, other.storedCount)
		}
	}
	view, holders := site.View{{Name: r.name}}, []string{r.name}
	for _, peer := range r.contacts {
		if s.now < peer.expiryTime {
			view, replicatedCount = append(view, peer.member), max(replicatedCount, peer.storedCount)
			if peer.storedCount+windowSegments >= r.storedCount {
				holders = append(holders, peer.member.Name)
			}
		}
	}
	if len(view) == 1 {
		replicatedCount = r.storedCount
	}
	r.describeContent(&view[0], holders)
	return view, replicatedCount
}

func (r *simulatedRobot) describeContent(self *site.Member, holders []string) {
	if r.storedCount == segmentCount {
		self.Manifests, self.Images = []object.Digest{testTarget.Manifest}, []site.Image{{Manifest: testTarget.Manifest}}
		return
	}
	self.Manifests, self.Images = []object.Digest{otherTarget.Manifest}, []site.Image{{Manifest: otherTarget.Manifest}}
	self.Requests = []site.Request{{Target: testTarget}}
	if r.storedCount > 0 || r.requestedCount > 0 {
		self.Plans = []site.Plan{testPlan}
	}
	if r.requestedCount > r.storedCount {
		self.Download = site.Download{Manifest: testTarget.Manifest, Plan: testPlan.ID, Holders: holders}
	}
}

// maintainSession answers r's lease requests, and reports whether the registry accepts r's epoch.
func (s *simulation) maintainSession(r *simulatedRobot, view site.View) bool {
	state := view[0].Lease
	switch {
	case state.Role == site.RoleFollower || !r.hasFailedUplink && s.lease.IsHeldBy(r.name, state.Epoch):
		r.answerTime = 0
		return state.Role == site.RoleLeader
	case state.Role == site.RoleLeader && !r.hasFailedUplink:
		r.machine.HandleDecision(s.lease.Describe(""))
	case r.answerTime == 0:
		r.answerTime = s.now + leaseLatency
		if s.lease.NeedsProbe(r.name) && s.probeHolder(r) == nil {
			r.answerTime += probeLatency
		}
	case s.now < r.answerTime:
	case r.hasFailedUplink:
		r.machine.HandleFailure("registry is unreachable")
	default:
		s.lease = s.lease.Decide(r.name, protocol.LeaseRequest{Peers: view.ListPeerNames()}, s.probeHolder(r))
		r.machine.HandleDecision(s.lease.Describe(r.name))
	}
	return false
}

func (s *simulation) probeHolder(challenger *simulatedRobot) *protocol.ProbeReply {
	holder := s.findHolder()
	if holder == nil || holder == challenger || !holder.isRunning() || holder.hasFailedUplink || holder.published.Lease.Role == site.RoleFollower {
		return nil
	}
	view, _ := s.exchangeWithPeers(holder)
	return &protocol.ProbeReply{Peers: view.ListPeerNames()}
}

func (s *simulation) findHolder() *simulatedRobot {
	for _, r := range s.robots {
		if r.name == s.lease.Holder {
			return r
		}
	}
	return nil
}

func (s *simulation) violatesSingleTransfer() bool {
	return s.downloadedCount > segmentCount+s.faultCount*windowSegments
}

func TestSimulatedFaultsCostOneWindowEach(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		s := newSimulation(seed, site.DefaultHolderTimeout)
		require.True(t, s.runSchedule(), "seed %d: the update did not finish", seed)
		require.False(t, s.violatesSingleTransfer(), "seed %d: %d segments crossed the uplink with %d faults", seed, s.downloadedCount, s.faultCount)
	}
}

func TestSimulationDetectsMissingHolderTimeout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		if s := newSimulation(seed, 0); s.runSchedule() && s.violatesSingleTransfer() {
			return
		}
	}
	t.Fatal("expected a schedule that violates single transfer")
}

func TestSimulatedTakeoverNeedsOneLeaseRequest(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newSimulation(seed, site.DefaultHolderTimeout)
		if len(s.robots) == 1 {
			continue
		}
		s.advanceTo(20 * time.Second)
		holder, deadline := s.findHolder(), s.now+detectionLatency+leaseLatency+probeLatency+2*tickDuration
		holder.isPaused, holder.faultEndTime = true, time.Hour
		s.advanceTo(deadline)
		require.Equal(t, uint64(2), s.lease.Epoch, "seed %d", seed)
		for _, r := range s.robots {
			require.Zero(t, r.published.Lease.LastAttempt, "seed %d", seed)
		}
	}
}

// A busy leader can miss a probe, so the side of a split LAN that has no bytes may get the lease.
func TestSimulatedHolderRegainsLeaseAcrossSplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newSimulation(seed, site.DefaultHolderTimeout)
		s.advanceTo(10 * time.Second)
		holder := s.findHolder()
		holder.lanSide, holder.faultEndTime = 1, time.Hour
		s.advanceTo(30 * time.Second)
		holder.isPaused = true
		s.advanceTo(100 * time.Second)
		holder.isPaused = false
		s.advanceTo(100*time.Second + 2*site.DefaultHolderTimeout)
		require.Equal(t, segmentCount, holder.storedCount, "seed %d", seed)
		require.LessOrEqual(t, s.downloadedCount, segmentCount+windowSegments, "seed %d", seed)
	}
}
