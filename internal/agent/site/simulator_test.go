package site_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/lease"
)

const (
	tickDuration = 250 * time.Millisecond
	// segmentSize is the unit of the tests, a multiple of protocol.SegmentSize.
	segmentSize = 64 << 10
	// The second version of the tag consists of segmentCount segments, and the first of a prefix of them.
	segmentCount, firstSegmentCount = 400, 150
	windowSegments                  = site.WindowSize / segmentSize
	// leaseLatency is two handshakes and a request, and probeLatency the wait for a holder that does not answer.
	leaseLatency, probeLatency = 2 * time.Second, 2500 * time.Millisecond
	// detectionLatency is the time for which a peer's last state outlives its reachability.
	detectionLatency = 1500 * time.Millisecond
)

var (
	simulatedTargets  = [2]site.Target{testTarget, {Repository: "app", Version: object.Digest{6}, Manifest: object.Digest{7}}}
	simulatedSegments = [2]segmentSet{newPrefixSet(firstSegmentCount), newPrefixSet(segmentCount)}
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

// simulatedRobot is a robot, whose machine is nil while it is powered off.
type simulatedRobot struct {
	name         string
	machine      *site.Machine
	startTime    time.Duration
	published    site.Member
	viewBuffer   site.View
	contacts     []contact
	responseTime time.Duration
	session      *simulatedSession
	// synced is the part of stored that survives a power loss.
	stored, synced segmentSet
	// version indexes simulatedTargets, as does hasPlan.
	version      int
	hasPlan      [2]bool
	download     simulatedDownload
	wasSlow      bool
	faultEndTime time.Duration
	faultState
	delayState
}

// delayState has the times until which a robot does not sync, does not copy segments, and receives only
// heartbeats. These are not faults: they may cost no byte.
type delayState struct{ syncTime, copyTime, stateTime time.Duration }

type contact struct {
	member         site.Member
	stored, synced segmentSet
	expiryTime     time.Duration
}

// simulation drives the production Machine, Window and lease.Record with a model of the LAN, the uplink and the disks.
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
	// delayRandom is nil unless enableDelays was called. maxControlDelay limits the transit of a session's messages.
	delayRandom     *rand.Rand
	maxControlDelay time.Duration
	updates         []simulatedUpdate
	// attemptCount counts the uninterrupted periods of downloading, and attempt has the requests of the latest.
	attemptCount int
	attempt      segmentSet
	// violation is the first violation of the invariant.
	violation error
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

// enableDelays adds hung disks, slow peers, stale states, slow lease writes and segments that arrive out of order.
func (s *simulation) enableDelays(seed uint64) {
	s.delayRandom = rand.New(rand.NewPCG(seed, 1))
	s.maxControlDelay = 500 * time.Millisecond << s.delayRandom.IntN(6)
}

func (s *simulation) drawDelay(limit time.Duration) time.Duration {
	if s.delayRandom == nil {
		return 0
	}
	return time.Duration(s.delayRandom.Int64N(int64(limit)))
}

func (s *simulation) injectDelay() {
	r := s.robots[s.delayRandom.IntN(len(s.robots))]
	*[]*time.Duration{&r.syncTime, &r.copyTime, &r.stateTime}[s.delayRandom.IntN(3)] = s.now + s.drawDelay(2*time.Second<<s.delayRandom.IntN(5))
}

// runSchedule injects faults during the first 100 s, and reports whether every robot then obtains the image.
func (s *simulation) runSchedule() (isComplete bool) {
	for s.now < 15*time.Minute {
		if s.now < 100*time.Second && s.random.IntN(100) == 0 {
			s.injectFault()
		}
		if s.now < 100*time.Second && s.delayRandom != nil && s.delayRandom.IntN(20) == 0 {
			s.injectDelay()
		}
		s.advanceTime()
		if !slices.ContainsFunc(s.robots, func(r *simulatedRobot) bool { return r.stored.countSegments() < segmentCount }) {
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
		s.deliverUpdates()
		s.checkInvariant()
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
			r.machine, r.stored = nil, r.synced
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
				name: r.name, stored: r.stored, synced: r.stored, version: r.version, hasPlan: r.hasPlan,
				startTime: s.now, contacts: make([]contact, len(s.robots)),
			}
			r.machine = site.NewMachine(site.Config{HolderTimeout: s.holderTimeout, Random: s.random})
		}
	}
	if !r.isRunning() {
		return
	}
	view := s.exchangeWithPeers(r)
	decision := r.machine.Step(s.now-r.startTime, view)
	r.published = view[0]
	if s.now%time.Second == 0 && s.now >= r.syncTime {
		r.synced = r.stored
	}
	if s.now >= s.tagMoveTime && (view[0].HasManifest(simulatedTargets[0].Manifest) || view.ShouldCancelUpdate(simulatedTargets[0].Manifest, simulatedTargets[1].Manifest)) {
		r.version = 1
	}
	if r.hasDroppedConnection || r.hasFailedUplink || decision.Lease.Role != site.RoleLeader {
		r.session = nil
	}
	if r.hasDroppedConnection || !s.maintainSession(r, view) {
		r.download = simulatedDownload{}
		return
	}
	s.sendUpdate(r, decision)
	s.stepDownload(r, view, decision)
}

// exchangeWithPeers copies segments and states from reachable robots, and returns the resulting view.
func (s *simulation) exchangeWithPeers(r *simulatedRobot) site.View {
	view := append(r.viewBuffer[:0], site.Member{Name: r.name}) //nolint:gocritic // The result becomes the buffer below.
	for index, other := range s.robots {
		peer := &r.contacts[index]
		if other != r && other.isRunning() && other.lanSide == r.lanSide && other.published.Name != "" {
			if s.now >= r.stateTime || s.now >= peer.expiryTime {
				peer.member, peer.stored, peer.synced = other.published, other.stored, other.synced
			}
			if peer.expiryTime = s.now + detectionLatency; !r.isDiskFull && s.now >= r.copyTime {
				r.stored, r.hasPlan = r.stored.computeUnion(other.stored), [2]bool{r.hasPlan[0] || other.hasPlan[0], r.hasPlan[1] || other.hasPlan[1]}
			}
		}
		if s.now < peer.expiryTime {
			view = append(view, peer.member)
		}
	}
	s.describeContent(r, &view[0])
	r.viewBuffer = view
	return view
}

func (s *simulation) describeContent(r *simulatedRobot, self *site.Member) {
	self.Manifests, self.WasSlow, self.Proposal = []object.Digest{otherTarget.Manifest}, r.wasSlow, r.download.proposal
	if r.isDiskFull {
		self.DiskFailure = "the disk is full"
	}
	for version, target := range simulatedTargets {
		segments := simulatedSegments[version]
		if r.stored.containsAll(segments) && s.now >= r.syncTime { // An installation syncs the image.
			r.synced = r.synced.computeUnion(segments)
		}
		if r.synced.containsAll(segments) {
			self.Manifests = slices.Insert(self.Manifests, 0, target.Manifest)
			continue
		}
		if r.version == version {
			self.Requests = []site.Request{{Target: target, Failure: self.DiskFailure}}
		}
		if r.hasPlan[version] {
			self.Plans = append(self.Plans, site.Plan{ID: target.Version, Manifest: target.Manifest})
		}
		if r.download.target == target {
			self.Download = site.Download{Manifest: target.Manifest, Plan: target.Version}
		}
	}
	self.Images = []site.Image{{Manifest: self.Manifests[0]}}
}
