package transfer

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// replicationTimeout is how long the download window waits for peers of which none makes progress.
const replicationTimeout = 5 * time.Second

// Range is a run of consecutive segments of a part.
type Range struct{ FirstSegment, SegmentCount int }

// Progress is a snapshot of a transfer.
type Progress struct {
	// LocalBytes is the size of the segments that this robot holds.
	LocalBytes int64
	// UnsyncedBytes is the part of LocalBytes that this robot has not synced.
	UnsyncedBytes int64
	// UnreplicatedBytes is the part of LocalBytes that no live peer has synced to disk. If no peer is able to
	// store the transfer, or none has made progress for 5 s, it is UnsyncedBytes.
	UnreplicatedBytes int64
	// ServedBytes is the size of the segments that this process has sent to peers.
	ServedBytes int64
	// IsComplete reports that this robot holds every segment of every part.
	IsComplete bool
}

// FindMissing returns, in order, the segments of a part that neither this robot nor a live peer holds: those
// that must cross the uplink. It returns nil if the descriptor is not stored. A segment becomes missing
// again if its only holder leaves or fails to supply it, so repeat the call until Progress.IsComplete.
func (t *Transfer) FindMissing(index int) []Range {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	described := t.parts[index]
	if described == nil || described.isComplete(described.present) {
		return nil
	}
	t.store.refreshMembersLocked()
	missing := bitset.New(uint(described.layout.SegmentCount())).SetAll().Difference(described.present)
	for _, source := range t.listReplicasLocked() {
		source.Present.subtractFrom(missing, index)
	}
	var ranges []Range
	for segment := range missing.EachSet() {
		if segment == 0 || !missing.Test(segment-1) {
			ranges = append(ranges, Range{FirstSegment: int(segment)})
		}
		ranges[len(ranges)-1].SegmentCount++
	}
	return ranges
}

// Progress returns the current snapshot.
func (t *Transfer) Progress() Progress {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	return t.measureProgressLocked()
}

func (t *Transfer) measureProgressLocked() Progress {
	t.store.refreshMembersLocked()
	progress := Progress{ServedBytes: t.servedBytes.Load(), IsComplete: t.isCompleteLocked()}
	var syncedBytes int64
	for _, described := range t.parts {
		progress.LocalBytes += described.countBytes(described.present)
		syncedBytes += described.countBytes(described.synced)
	}
	progress.UnsyncedBytes = progress.LocalBytes - syncedBytes
	replicas := t.listReplicasLocked()
	progress.UnreplicatedBytes = t.countUnreplicatedLocked(replicas...)
	if !t.expectsReplicaLocked(replicas) || t.replicationTimer.checkTimeout(progress, t.store.changed.Broadcast) {
		progress.UnreplicatedBytes = progress.UnsyncedBytes
	}
	return progress
}

// expectsReplicaLocked reports whether some member stores t, or is about to adopt it, and can write.
func (t *Transfer) expectsReplicaLocked(replicas []replica) bool {
	return t.isOrigin && len(replicas) < len(t.store.members) ||
		slices.ContainsFunc(replicas, func(other replica) bool { return !other.HasWriteFailure })
}

// replicationTimer detects peers that send heartbeats and never sync: their disk is hung, or a firewall keeps
// them from connecting to this robot.
type replicationTimer struct {
	replicatedBytes int64
	deadline        time.Time   // zero while nothing is unreplicated
	timer           *time.Timer // fires at deadline
}

// checkTimeout reports whether bytes have been unreplicated, without progress, for replicationTimeout. It
// arranges a call of notifyTimeout at the deadline.
func (r *replicationTimer) checkTimeout(progress Progress, notifyTimeout func()) bool {
	if progress.UnreplicatedBytes == 0 {
		r.deadline = time.Time{}
		return false
	}
	replicatedBytes := progress.LocalBytes - progress.UnreplicatedBytes
	if r.deadline.IsZero() || replicatedBytes != r.replicatedBytes {
		if r.timer != nil {
			r.timer.Stop()
		}
		r.replicatedBytes, r.deadline = replicatedBytes, time.Now().Add(replicationTimeout)
		r.timer = time.AfterFunc(replicationTimeout, notifyTimeout)
	}
	return !time.Now().Before(r.deadline)
}

func (t *Transfer) isCompleteLocked() bool {
	for _, described := range t.parts {
		if !described.isComplete(described.present) {
			return false
		}
	}
	return len(t.parts) == t.plan.PartCount
}

// countUnreplicatedLocked returns the size of this robot's segments that none of replicas has synced.
func (t *Transfer) countUnreplicatedLocked(replicas ...replica) (byteCount int64) {
	var remaining bitset.BitSet
	for index, described := range t.parts {
		described.present.CopyFull(&remaining)
		for _, other := range replicas {
			if other.Synced.subtractFrom(&remaining, index); remaining.None() {
				break
			}
		}
		byteCount += described.countBytes(&remaining)
	}
	return byteCount
}
