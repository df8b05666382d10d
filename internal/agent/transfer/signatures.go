package transfer

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// markRetiredLocked finds the stored descriptors whose key trust has retired. This robot still uses them, but no peer
// accepts them, so they count as missing until the registry has signed them again.
func (s *Store) markRetiredLocked(trust protocol.Trust) {
	if trust.CountChanges() == s.trustChangeCount {
		return
	}
	s.trustChangeCount = trust.CountChanges()
	for _, t := range s.transfers {
		for _, described := range t.parts {
			_, err := described.signed.Verify(trust)
			described.isRetired = err != nil
		}
	}
	s.changed.Broadcast()
}

// listUnsignedPartsLocked returns the value of site.PlanState.UnsignedParts.
func (t *Transfer) listUnsignedPartsLocked() (parts protocol.SegmentSet) {
	for _, member := range t.store.members {
		if entry := member.findAnnouncement(t.ID()); entry != nil {
			parts = parts.Union(entry.Present.Difference(entry.Described))
		}
	}
	for index, described := range t.parts {
		if described.isRetired {
			parts = parts.Union(protocol.NewPartSet(index, index+1))
		} else if !parts.IsEmpty() {
			parts = parts.Difference(protocol.NewPartSet(index, index+1))
		}
	}
	return parts
}

func (t *Transfer) getSignedPlan() protocol.Signed[protocol.Plan] {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	return t.signedPlan
}

// HasRetiredSignature reports whether peers refuse the stored plan.
func (t *Transfer) HasRetiredSignature() bool {
	_, err := t.getSignedPlan().Verify(t.store.trust)
	return err != nil
}

// replaceSignature stores the verified signature of signed if the stored one is retired. The caller holds logMutex.
func (t *Transfer) replaceSignature(signed protocol.Signed[protocol.Plan]) error {
	if !t.HasRetiredSignature() || !bytes.Equal(signed.Payload, t.signedPlan.Payload) {
		return nil
	}
	frame := encodeFrame(signed)
	if err := writeFileAt(t.logPath, frame, 0); err != nil {
		return fmt.Errorf("store plan %s: %w", t.ID(), err)
	}
	t.logContent = slices.Concat(frame, t.logContent[len(frame):])

	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	t.signedPlan = signed
	return nil
}
