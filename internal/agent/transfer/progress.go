package transfer

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/site"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// Progress is a snapshot of a transfer.
type Progress struct {
	// LocalBytes is the size of the segments that this robot holds.
	LocalBytes int64
	// ServedBytes is the size of the segments that this process has sent to peers.
	ServedBytes int64
	// IsComplete reports that this robot holds every segment of every part.
	IsComplete bool
}

// Progress returns the current snapshot.
func (t *Transfer) Progress() Progress {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()

	progress := Progress{ServedBytes: t.servedBytes.Load(), IsComplete: t.isCompleteLocked()}
	for _, described := range t.parts {
		progress.LocalBytes += described.countBytes(described.present)
	}
	return progress
}

// CountMissingBytes returns the size of the segments that this robot lacks of the parts whose descriptors it holds.
func (t *Transfer) CountMissingBytes() (byteCount int64) {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	for _, described := range t.parts {
		byteCount += described.descriptor.Part.Size - described.countBytes(described.present)
	}
	return byteCount
}

func (t *Transfer) isCompleteLocked() bool {
	for _, described := range t.parts {
		if !described.isComplete(described.present) {
			return false
		}
	}
	return len(t.parts) == t.plan.PartCount
}

// ListPlans returns the value of site.Member.Plans.
func (s *Store) ListPlans() (plans []site.Plan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, t := range s.listLocked() {
		plans = append(plans, site.Plan{ID: t.ID(), Manifest: t.plan.Manifest, Mode: t.plan.Mode, IsComplete: t.isCompleteLocked(), Sequence: t.getSequenceLocked()})
	}
	return plans
}

// CountStoredBytes returns the size of the stored segments of plans. A part that they share counts once.
func (s *Store) CountStoredBytes(plans []site.Plan) (byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCounted := map[*part]bool{}
	for _, plan := range plans {
		t := s.transfers[plan.ID]
		if t == nil {
			continue
		}
		for _, described := range t.parts {
			if !isCounted[described.part] {
				isCounted[described.part], byteCount = true, byteCount+described.countBytes(described.present)
			}
		}
	}
	return byteCount
}

// DescribePlans returns the value of site.Input.Plans.
func (s *Store) DescribePlans() map[object.Digest]site.PlanState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refreshMembersLocked()

	plans := make(map[object.Digest]site.PlanState, len(s.transfers))
	for planID, t := range s.transfers {
		partSizes, partIDs := slices.Repeat([]int64{-1}, t.plan.PartCount), make([]uint64, t.plan.PartCount)
		for index, described := range t.parts {
			partSizes[index], partIDs[index] = described.descriptor.Part.Size, binary.BigEndian.Uint64(described.descriptor.Part.Digest[:])
		}
		plans[planID] = site.PlanState{
			Plan: t.plan, PartSizes: partSizes, PartIDs: partIDs, Copies: t.listCopiesLocked(), UnsignedParts: t.listUnsignedPartsLocked(),
			HasWriteFailure: !t.writeFailure.IsZero(),
		}
	}
	return plans
}

// ListPeerSegments returns the value of site.Input.PeerSegments.
func (s *Store) ListPeerSegments() map[object.Digest]protocol.SegmentSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segments, now := map[object.Digest]protocol.SegmentSet{}, time.Now()
	for _, member := range s.members {
		if member.HasSentInvalidData && now.Before(member.IgnoredUntil) {
			continue
		}
		for _, entry := range member.announcements {
			if s.transfers[entry.Plan] == nil {
				segments[entry.Plan] = segments[entry.Plan].Union(entry.Present)
			}
		}
	}
	return segments
}

// ListPresentSegments returns the segments that this robot stores.
func (t *Transfer) ListPresentSegments() protocol.SegmentSet {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	return t.buildInventoryLocked().Present
}

// listCopiesLocked omits the peers that have sent invalid data: what they announce must not postpone a download.
func (t *Transfer) listCopiesLocked() map[string]site.Copy {
	self, own := "", t.buildInventoryLocked()
	if t.store.mesh != nil {
		self = t.store.mesh.Name()
	}
	copies := map[string]site.Copy{self: {Present: own.Present, Synced: own.Synced}}

	now := time.Now()
	for _, member := range t.store.members {
		entry := member.findAnnouncement(t.ID())
		if isIgnored := now.Before(member.IgnoredUntil); entry != nil && (!isIgnored || !member.HasSentInvalidData) {
			copies[member.Name] = site.Copy{Present: entry.Present, Synced: entry.Synced, HasWriteFailure: entry.HasWriteFailure, IsUnresponsive: isIgnored}
		}
	}
	return copies
}
