package site_test

import (
	"fmt"
	"math/bits"
	"reflect"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// replicationTimeout models the constant of package transfer.
const replicationTimeout = 5 * time.Second

// segmentSet is a bit set with value semantics, which keeps the simulation free of its allocations.
type segmentSet [(segmentCount + 63) / 64]uint64

func newPrefixSet(count int) (set segmentSet) {
	for index := range count {
		set.addSegment(index)
	}
	return set
}

func (s *segmentSet) addSegment(index int) { s[index/64] |= 1 << (index % 64) }

func (s segmentSet) computeUnion(other segmentSet) segmentSet {
	for index := range s {
		s[index] |= other[index]
	}
	return s
}

func (s segmentSet) computeDifference(other segmentSet) segmentSet {
	for index := range s {
		s[index] &^= other[index]
	}
	return s
}

func (s segmentSet) containsAll(other segmentSet) bool {
	return other.computeDifference(s) == segmentSet{}
}

func (s segmentSet) countSegments() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s segmentSet) countBytes() int64 { return int64(s.countSegments()) * segmentSize }

func (s segmentSet) listFirst(maxCount int) (indexes []int) {
	for wordIndex, word := range s {
		for ; word != 0 && len(indexes) < maxCount; word &= word - 1 {
			indexes = append(indexes, 64*wordIndex+bits.TrailingZeros64(word))
		}
	}
	return indexes
}

// simulatedDownload is the state that a leader loses when its downloads are interrupted.
type simulatedDownload struct {
	target    site.Target
	window    *site.Window
	proposal  site.HolderProposal
	isStarted bool
	requested segmentSet
	inFlight  []int
	// replicationTime is when replicatedCount last changed, or nothing was unreplicated.
	replicatedCount int
	replicationTime time.Duration
}

// stepDownload stores the segment that arrives in one tick, and refills the window.
func (s *simulation) stepDownload(r *simulatedRobot, view site.View, decision site.Decision) {
	d := &r.download
	if r.isDiskFull {
		*d = simulatedDownload{}
		return
	}
	if len(d.inFlight) > 0 && (!r.isSlow || s.now%time.Second == 0) {
		index := 0
		if s.delayRandom != nil {
			index = s.delayRandom.IntN(len(d.inFlight))
		}
		r.stored.addSegment(d.inFlight[index])
		d.inFlight = slices.Delete(d.inFlight, index, index+1)
	}
	if d.target != decision.Download {
		d.target, d.window, d.proposal = decision.Download, site.NewWindow(decision.Lease.Epoch, decision.Download), site.HolderProposal{}
	}
	version := slices.Index(simulatedTargets[:], d.target)
	if version < 0 {
		return
	}
	if r.hasPlan[version] = true; r.isSlow && view.ShouldSlowLeaderYield() {
		if r.wasSlow = len(d.inFlight) == 0; r.wasSlow {
			r.machine.HandleFailure("the download is slow")
		}
		return
	}
	state, held := s.measureReplication(r)
	requestableCount, proposal := d.window.Step(view, decision, state)
	if !reflect.DeepEqual(proposal, d.proposal) {
		d.proposal, view[0].Proposal = proposal, proposal
		r.machine.Step(s.now-r.startTime, view)
	}
	if !d.isStarted && len(proposal.Holders) > 0 {
		d.isStarted, s.attempt = true, segmentSet{}
		s.attemptCount++
	}
	// Rounding down would hide a window that is too large by less than segmentSize.
	requestedCount := (requestableCount*protocol.SegmentSize + segmentSize - 1) / segmentSize
	for _, index := range simulatedSegments[version].computeDifference(held).computeDifference(d.requested).listFirst(requestedCount) {
		r.machine.HandleRequest(segmentSize)
		d.requested.addSegment(index)
		d.inFlight, s.attempt = append(d.inFlight, index), d.requested
		s.downloadedCount++
	}
}

// measureReplication models package transfer. held has the segments that r stores or sees on a peer.
func (s *simulation) measureReplication(r *simulatedRobot) (state site.Replication, held segmentSet) {
	d, held := &r.download, r.stored
	state = site.Replication{
		InFlightBytes: int64(len(d.inFlight)) * segmentSize, LocalBytes: r.stored.countBytes(),
		Robots: map[string]site.Replica{r.name: {LagBytes: r.stored.computeDifference(r.synced).countBytes()}},
		IsCopied: func(name string) bool {
			return slices.ContainsFunc(r.contacts, func(peer contact) bool { return peer.member.Name == name && r.stored.containsAll(peer.synced) })
		},
	}
	unreplicated, expectsReplica := r.stored, false
	for index := range r.contacts {
		if peer := &r.contacts[index]; s.now < peer.expiryTime {
			state.Robots[peer.member.Name] = site.Replica{LagBytes: r.stored.computeDifference(peer.synced).countBytes(), HasWriteFailure: peer.member.IsStalled()}
			held, unreplicated, expectsReplica = held.computeUnion(peer.stored), unreplicated.computeDifference(peer.synced), expectsReplica || !peer.member.IsStalled()
		}
	}
	if count := r.stored.countSegments() - unreplicated.countSegments(); count != d.replicatedCount || unreplicated.countSegments() == 0 {
		d.replicatedCount, d.replicationTime = count, s.now
	}
	if state.UnreplicatedBytes = unreplicated.countBytes(); !expectsReplica || s.now >= d.replicationTime+replicationTimeout {
		state.UnreplicatedBytes = state.Robots[r.name].LagBytes
	}
	return state, held
}

// checkInvariant asserts the invariant of site.Window on the registry's record and the robots' disks.
func (s *simulation) checkInvariant() {
	if s.violation == nil && !s.isSufficient(segmentSet{}) && (!s.isSuccessorSafe(0) || !s.isSuccessorSafe(1)) {
		s.violation = fmt.Errorf("at %s, the recorded holders lack too many of the %d segments requested in %d attempts", s.now, s.downloadedCount, s.attemptCount)
	}
}

// isSufficient reports whether synced lacks at most one window of the latest attempt, and one for each attempt in all.
func (s *simulation) isSufficient(synced segmentSet) bool {
	return s.attempt.computeDifference(synced).countSegments() <= windowSegments && s.downloadedCount-synced.countSegments() <= s.attemptCount*windowSegments
}

// isSuccessorSafe reports whether a new leader can download version only from a sufficient robot. It needs, for
// that version's record and those with the lineage, any holder or any robot with the record's image.
func (s *simulation) isSuccessorSafe(version int) bool {
	return slices.ContainsFunc(s.lease.Transfers, func(transfer protocol.Transfer) bool {
		recordedVersion := slices.IndexFunc(simulatedTargets[:], func(target site.Target) bool { return target.Manifest == transfer.Manifest })
		return (recordedVersion == version || transfer.Lineage != 0) && len(transfer.Holders) > 0 && !slices.ContainsFunc(s.robots, func(r *simulatedRobot) bool {
			if version == 0 && r.synced.containsAll(simulatedSegments[0]) {
				return false // The successor copies the whole image from r, so the second version's bytes are irrelevant.
			}
			hasBase := recordedVersion < version && r.synced.containsAll(simulatedSegments[recordedVersion])
			return (hasBase || slices.Contains(transfer.Holders, r.name)) && !s.isSufficient(r.synced)
		})
	})
}

func (s *simulation) violatesSingleTransfer() bool {
	return s.downloadedCount > segmentCount+s.faultCount*windowSegments
}
