package site_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

const (
	tickDuration = 250 * time.Millisecond
	// The second version of the tag consists of segmentCount segments, and the first of a prefix of them.
	segmentCount, firstSegmentCount = 400, 150
	windowSegments                  = site.WindowSize / protocol.SegmentSize
	// maxHolderLagSegments models MaxHolderLag of package transfer.
	maxHolderLagSegments = 6
	// leaseLatency is two handshakes and a request, and probeLatency the wait for a holder that does not answer.
	leaseLatency, probeLatency = 2 * time.Second, 2500 * time.Millisecond
	// detectionLatency is the time for which a peer's last state outlives its reachability.
	detectionLatency = 1500 * time.Millisecond
)

var (
	simulatedTargets = [2]site.Target{testTarget, {Repository: "app", Version: object.Digest{6}, Manifest: object.Digest{7}}}
	simulatedSizes   = [2]int{firstSegmentCount, segmentCount}
)

// faultState is what a fault changes on a robot until it ends.
type faultState struct {
	lanSide                                       int
	isPaused, hasFailedUplink, isDiskFull, isSlow bool
	// hasDroppedConnection stops the session without the robot's knowledge.
	hasDroppedConnection bool
	// missesProbes makes a live holder lose the lease to the next challenger.
	missesProbes bool
}

// simulatedRobot holds a prefix of the segments. Its machine is nil while it is powered off.
type simulatedRobot struct {
	name           string
	machine        *site.Machine
	startTime      time.Duration
	published      site.Member
	viewBuffer     site.View
	contacts       []contact
	answerTime     time.Duration
	storedCount    int
	requestedCount int
	inFlightCount  int
	// syncedCount is the part of storedCount that survives a power loss.
	syncedCount int
	// version indexes simulatedTargets, as does hasPlan.
	version      int
	hasPlan      [2]bool
	download     site.Target
	wasSlow      bool
	faultEndTime time.Duration
	faultState
}

type contact struct {
	member      site.Member
	syncedCount int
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
	// tagMoveTime is when the second version is released.
	tagMoveTime time.Duration
}

func newSimulation(seed uint64, holderTimeout time.Duration) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), holderTimeout: holderTimeout}
	s.tagMoveTime = time.Duration(s.random.Int64N(int64(80 * time.Second)))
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
	kind, share, includesHolder := s.random.IntN(9), s.random.Float64()*1.5-0.4, s.random.IntN(4) > 0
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
		case 3:
			r.machine, r.storedCount = nil, r.syncedCount
		case 4:
			r.isDiskFull = true
		case 5:
			r.isSlow = true
		case 6:
			r.hasDroppedConnection, r.faultEndTime = true, s.now+4*time.Second
		case 7:
			r.lanSide, r.missesProbes = s.faultCount, r.name == s.lease.Holder
		default:
			r.lanSide = s.faultCount
		}
	}
}

func (r *simulatedRobot) isRunning() bool { return r.machine != nil && !r.isPaused }

func (s *simulation) stepRobot(r *simulatedRobot) {
	if s.now >= r.faultEndTime {
		r.faultState = faultState{}
		if r.machine == nil {
			*r = simulatedRobot{
				name: r.name, storedCount: r.storedCount, syncedCount: r.storedCount, version: r.version, hasPlan: r.hasPlan,
				startTime: s.now, contacts: make([]contact, len(s.robots)),
			}
			r.machine = site.NewMachine(site.Config{HolderTimeout: s.holderTimeout, Random: s.random})
		}
	}
	if !r.isRunning() {
		return
	}
	view, replicatedCount := s.exchangeWithPeers(r)
	decision := r.machine.Step(s.now-r.startTime, view)
	r.published = view[0]
	if s.now%time.Second == 0 {
		r.syncedCount = r.storedCount
	}
	if s.now >= s.tagMoveTime && (r.storedCount >= firstSegmentCount || view.ShouldCancelUpdate(simulatedTargets[0].Manifest, simulatedTargets[1].Manifest)) {
		r.version = 1
	}
	if r.hasDroppedConnection || !s.maintainSession(r, view) {
		r.requestedCount, r.inFlightCount, r.download = 0, 0, site.Target{}
		return
	}
	s.lease.Transfers = decision.Transfers
	r.download = decision.Download
	s.stepDownload(r, view, replicatedCount)
}

// stepDownload stores the segment that arrives in one tick, and refills the window.
func (s *simulation) stepDownload(r *simulatedRobot, view site.View, replicatedCount int) {
	if r.isDiskFull {
		r.requestedCount, r.inFlightCount, r.download = 0, 0, site.Target{}
	}
	if r.inFlightCount > 0 && (!r.isSlow || s.now%time.Second == 0) {
		r.inFlightCount--
		r.storedCount = max(r.storedCount, r.requestedCount-r.inFlightCount)
	}
	version := slices.Index(simulatedTargets[:], r.download)
	if version < 0 {
		return
	}
	r.requestedCount, r.hasPlan[version] = max(r.requestedCount, r.storedCount), true
	if r.isSlow && view.ShouldSlowLeaderYield() {
		if r.wasSlow = r.inFlightCount == 0; r.wasSlow {
			r.machine.HandleFailure("the download is slow")
		}
		return
	}
	requestable := site.CountRequestableSegments(int64(r.inFlightCount)*protocol.SegmentSize, int64(max(r.storedCount-replicatedCount, 0))*protocol.SegmentSize)
	requestedCount := max(min(requestable, simulatedSizes[version]-r.requestedCount), 0)
	r.inFlightCount += requestedCount
	r.requestedCount += requestedCount
	s.downloadedCount += requestedCount
}

// exchangeWithPeers copies segments and states from reachable robots, and returns the resulting view.
func (s *simulation) exchangeWithPeers(r *simulatedRobot) (view site.View, replicatedCount int) {
	for index, other := range s.robots {
		if other != r && other.isRunning() && other.lanSide == r.lanSide && other.published.Name != "" {
			r.contacts[index] = contact{other.published, other.syncedCount, s.now + detectionLatency}
			if !r.isDiskFull {
				r.storedCount, r.hasPlan = max(r.storedCount, other.storedCount), [2]bool{r.hasPlan[0] || other.hasPlan[0], r.hasPlan[1] || other.hasPlan[1]}
			}
		}
	}
	view = r.viewBuffer[:0]
	view = append(view, site.Member{Name: r.name})
	holders := append(make([]string, 0, len(s.robots)), r.name)
	for _, peer := range r.contacts {
		if s.now < peer.expiryTime {
			view, replicatedCount = append(view, peer.member), max(replicatedCount, peer.syncedCount)
		}
	}
	if !slices.ContainsFunc(view[1:], func(peer site.Member) bool { return !peer.IsStalled() }) {
		replicatedCount = r.syncedCount
	}
	minHolderCount := max(replicatedCount-maxHolderLagSegments, r.storedCount-windowSegments)
	for _, peer := range r.contacts {
		if s.now < peer.expiryTime && peer.syncedCount >= minHolderCount && !peer.member.IsStalled() {
			holders, replicatedCount = append(holders, peer.member.Name), min(replicatedCount, peer.syncedCount)
		}
	}
	if r.syncedCount >= minHolderCount {
		replicatedCount = min(replicatedCount, r.syncedCount)
	}
	r.describeContent(&view[0], holders)
	r.viewBuffer = view
	return view, replicatedCount
}

func (r *simulatedRobot) describeContent(self *site.Member, holders []string) {
	self.Manifests, self.WasSlow = []object.Digest{otherTarget.Manifest}, r.wasSlow
	if r.isDiskFull {
		self.DiskFailure = "the disk is full"
	}
	for version, target := range simulatedTargets {
		if r.storedCount >= simulatedSizes[version] {
			self.Manifests = slices.Insert(self.Manifests, 0, target.Manifest)
			continue
		}
		if r.version == version {
			self.Requests = []site.Request{{Target: target, Failure: self.DiskFailure}}
		}
		if r.hasPlan[version] {
			self.Plans = append(self.Plans, site.Plan{ID: target.Version, Manifest: target.Manifest, StoredMebibytes: int64(r.storedCount) * protocol.SegmentSize >> 20})
		}
		if r.download == target {
			self.Download = site.Download{Manifest: target.Manifest, Plan: target.Version, Holders: holders}
		}
	}
	self.Images = []site.Image{{Manifest: self.Manifests[0]}}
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
		holder := s.findHolder()
		s.lease = s.lease.Decide(r.name, protocol.LeaseRequest{Peers: view.ListPeerNames(), IsStalled: view[0].IsStalled()}, s.probeHolder(r))
		r.machine.HandleDecision(s.lease.Describe(r.name))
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
	view, _ := s.exchangeWithPeers(holder)
	return &protocol.ProbeReply{Peers: view.ListPeerNames(), IsStalled: view[0].IsStalled()}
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
