package site

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// ReplicaCount is the number of peers, the first by name, that receive segments directly from the leader and
	// sync them promptly. They and the leader are the preferred holders of a running download.
	ReplicaCount = 3
	// minHolderCount is the number of holders below which robots that are not preferred are added too.
	minHolderCount = 2
	// maxHolderLag is how many replicated bytes a holder may lack before it is removed, so that it does not set
	// the download's rate. It affects only speed.
	maxHolderLag = 384 << 10
	// readmissionBytes are downloaded before a removed holder is preferred again. Each removal can leave the
	// uplink idle for a round trip.
	readmissionBytes = 16 << 20
)

// Replication is a measurement of the leader's download. It must be no older than the View that it is used with.
type Replication struct {
	// InFlightBytes are requested and not stored. LocalBytes are stored on the leader.
	InFlightBytes, LocalBytes int64
	// UnreplicatedBytes is the part of LocalBytes that no peer has synced or, if no peer can, the leader itself.
	UnreplicatedBytes int64
	// Robots has the leader and its responsive peers, by name.
	Robots map[string]Replica
	// IsCopied reports whether the leader has every segment that a responsive peer has synced.
	IsCopied func(peer string) bool
}

// Replica is one robot's copy of a download.
type Replica struct {
	// LagBytes is the part of Replication.LocalBytes that the robot has not synced.
	LagBytes        int64
	HasWriteFailure bool
}

// HolderProposal is what a Window requires its Machine to record.
type HolderProposal struct {
	Epoch    uint64
	Manifest object.Digest
	// Holders is sorted. If it is empty, the record stays as it is.
	Holders []string
	// IsCopied reports that the leader has the bytes of its predecessors.
	IsCopied bool
	// MaxInitialLag is the most requested bytes that a robot lacked when it became a holder.
	MaxInitialLag int64
}

// Window decides how much a leader may request of one download, and which robots are its holders. It keeps this
// invariant, which depends on no clock:
//
//	Every holder in the registry's record has synced all the bytes that the site has requested, except
//	WindowSize for the running download and WindowSize for each interruption.
//
// A successor continues from any one holder, so an interruption costs one window. Three rules give the invariant:
//
//  1. A leader requests nothing that a holder had synced under an earlier leader. It therefore needs a holder's
//     state from after the grant (Member.ObservedEpoch), and stops if that holder leaves before it is copied.
//  2. A robot becomes a holder only after that copy, and only if its lag and the bytes in flight fit in the window.
//  3. A holder limits the window from its proposal until the registry has confirmed its removal. An unreachable
//     one lacks at most what this leader has requested, so a successor's first window needs no confirmation.
//     Neither does the first window of a download that has no record yet.
//
// A Window is not safe for concurrent use.
type Window struct {
	target   Target
	proposal HolderProposal
	// readmissionOffsets has the value of LocalBytes from which each removed holder is preferred again.
	readmissionOffsets map[string]int64
}

// NewWindow returns the Window of a download that the leader of epoch starts or resumes.
func NewWindow(epoch uint64, target Target) *Window {
	return &Window{target: target, proposal: HolderProposal{Epoch: epoch, Manifest: target.Manifest}, readmissionOffsets: map[string]int64{}}
}

// Step returns the size of the largest range request that is allowed, and the value for Member.Proposal. Before
// the next Step, the Machine must have seen that value and the request (HandleRequest).
func (w *Window) Step(view View, decision Decision, state Replication) (segmentCount int, proposal HolderProposal) {
	if decision.Lease.Epoch != w.proposal.Epoch || decision.Download.Manifest != w.target.Manifest {
		return 0, w.proposal
	}
	var candidates []string
	if !w.proposal.IsCopied {
		w.inheritHolders(view, decision.Transfers, state)
	}
	if w.proposal.IsCopied {
		candidates = w.replaceHolders(view, state)
	}
	if len(w.proposal.Holders) == 0 {
		return 0, w.proposal
	}
	usedBytes := state.InFlightBytes + state.UnreplicatedBytes
	for _, name := range candidates {
		usedBytes = max(usedBytes, state.InFlightBytes+state.Robots[name].LagBytes)
	}
	for _, update := range decision.possibleRecords {
		usedBytes = max(usedBytes, w.countExposedBytes(update.Transfers, decision, state))
	}
	return CountRequestableSegments(state.InFlightBytes, usedBytes-state.InFlightBytes), w.proposal
}

// countExposedBytes returns how many bytes a successor that reads transfers might repeat.
func (w *Window) countExposedBytes(transfers []protocol.Transfer, decision Decision, state Replication) int64 {
	var exposedBytes int64
	if !slices.ContainsFunc(transfers, func(transfer protocol.Transfer) bool {
		return transfer.Manifest == w.target.Manifest && transfer.Lineage != 0
	}) {
		exposedBytes = decision.unrecordedBytes
	}
	for _, transfer := range transfers {
		if !w.target.mayShareFiles(transfer) {
			continue
		}
		for _, name := range transfer.Holders {
			lagBytes := decision.maxExposedBytes
			if replica, isReachable := state.Robots[name]; isReachable {
				lagBytes = min(lagBytes, state.InFlightBytes+replica.LagBytes)
			}
			exposedBytes = max(exposedBytes, lagBytes)
		}
	}
	return exposedBytes
}

// inheritHolders applies rule 1 to the records of the target and of its previous version.
func (w *Window) inheritHolders(view View, transfers []protocol.Transfer, state Replication) {
	var recordCount int
	self, currentNames := view[0], view.selectCurrent().ListNames()
	w.proposal.Holders, w.proposal.IsCopied = nil, true
	for _, transfer := range transfers {
		if !w.target.mayShareFiles(transfer) || self.HasManifest(transfer.Manifest) {
			continue
		}
		holders := slices.DeleteFunc(slices.Clone(transfer.Holders), func(name string) bool {
			_, isReachable := state.Robots[name]
			return !isReachable || !slices.Contains(currentNames, name)
		})
		if !slices.Contains(holders, self.Name) && !slices.ContainsFunc(holders, state.IsCopied) {
			w.proposal.IsCopied = false
		}
		if recordCount++; transfer.Manifest == w.target.Manifest {
			w.proposal.Holders = holders
		}
	}
	if recordCount > 1 { // A holder of one record may lack the bytes of another.
		w.proposal.Holders = nil
	}
}

// replaceHolders removes the holders that lag, and adds others by rule 2. It returns the holders and the robots
// that can become holders once fewer bytes are in flight.
func (w *Window) replaceHolders(view View, state Replication) (candidates []string) {
	maxLagBytes := min(state.UnreplicatedBytes+maxHolderLag, WindowSize)
	stalledNames := view.selectNames(Member.IsStalled)
	isUnsuitable := func(name string) bool {
		replica, isReachable := state.Robots[name]
		return !isReachable || replica.HasWriteFailure || replica.LagBytes > maxLagBytes || slices.Contains(stalledNames, name)
	}
	var holders []string
	for _, name := range w.proposal.Holders {
		if isUnsuitable(name) {
			w.readmissionOffsets[name] = state.LocalBytes + readmissionBytes
		} else {
			holders, candidates = append(holders, name), append(candidates, name)
		}
	}
	addHolders := func(names []string, maxCount int) {
		for _, name := range names {
			if len(candidates) >= maxCount || slices.Contains(candidates, name) || isUnsuitable(name) {
				continue
			}
			candidates = append(candidates, name)
			if lagBytes := state.InFlightBytes + state.Robots[name].LagBytes; lagBytes <= WindowSize {
				holders, w.proposal.MaxInitialLag = append(holders, name), max(w.proposal.MaxInitialLag, lagBytes)
			}
		}
	}
	names := state.listWritableRobots(view[0].Name)
	addHolders(slices.DeleteFunc(slices.Clone(names[:min(len(names), 1+ReplicaCount)]), func(name string) bool {
		return state.LocalBytes < w.readmissionOffsets[name]
	}), 1+ReplicaCount)
	addHolders(names, minHolderCount)
	if slices.Sort(holders); len(holders) > 0 {
		w.proposal.Holders = holders
	}
	return candidates
}

// listWritableRobots returns the robots without a write failure: leader, then the others by name.
func (r Replication) listWritableRobots(leader string) []string {
	names := slices.SortedFunc(maps.Keys(r.Robots), func(left, right string) int {
		return cmp.Or(compareTrueFirst(left == leader, right == leader), cmp.Compare(left, right))
	})
	return slices.DeleteFunc(names, func(name string) bool { return r.Robots[name].HasWriteFailure })
}
