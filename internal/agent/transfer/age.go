package transfer

import (
	"context"
	"os"
	"time"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// MaxCancelledPlanAge limits how long the bytes of an update that no robot requests occupy the disk. It counts only while an
	// agent runs, because a robot's clock may be wrong.
	MaxCancelledPlanAge = 30 * 24 * time.Hour
	// ageSaveInterval is how much age a crash can lose.
	ageSaveInterval = time.Hour
)

// planAge orders the stored plans, and says when one expires. A plan whose entry is lost counts as new.
type planAge struct {
	// Sequence exceeds that of every plan which was stored earlier.
	Sequence int64 `cbor:"1,keyasint"`
	// Uptime is how long agents have run since the plan was stored or last received a segment.
	Uptime time.Duration `cbor:"2,keyasint"`
}

// loadAges gives every loaded transfer an age.
func (s *Store) loadAges() {
	var ages map[object.Digest]planAge
	if content, err := os.ReadFile(s.agePath); err == nil && protocol.Unmarshal(content, &ages) != nil {
		ages = nil
	}
	for _, age := range ages {
		s.lastSequence = max(s.lastSequence, age.Sequence)
	}

	for _, t := range s.listLocked() {
		age, found := ages[t.ID()]
		if !found {
			s.lastSequence++
			age.Sequence = s.lastSequence
		}
		t.sequence, t.useTime = age.Sequence, time.Now().Add(-age.Uptime)
	}
}

// saveAgesPeriodically also saves them when ctx ends.
func (s *Store) saveAgesPeriodically(ctx context.Context) {
	ticker := time.NewTicker(ageSaveInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		s.saveAges()
	}
}

// saveAges writes nothing unless a plan is worth keeping.
func (s *Store) saveAges() {
	ages := map[object.Digest]planAge{}
	s.mutex.Lock()
	for planID, t := range s.transfers {
		if t.countBundleBytesLocked() > protocol.MaxInlineBytes {
			ages[planID] = planAge{Sequence: t.sequence, Uptime: time.Since(t.useTime)}
		}
	}
	s.mutex.Unlock()

	if len(ages) == 0 {
		_ = os.Remove(s.agePath) // The entries of absent plans have no effect.
	} else if err := durable.WriteFile(s.agePath, protocol.Marshal(ages), 0o600); err != nil {
		s.logger.Warn("save the ages of stored plans", "error", err)
	}
}

// getSequenceLocked returns the value of site.Plan.Sequence.
func (t *Transfer) getSequenceLocked() int64 {
	if t.countBundleBytesLocked() <= protocol.MaxInlineBytes || time.Since(t.useTime) > MaxCancelledPlanAge {
		return 0
	}
	return t.sequence
}

func (t *Transfer) countBundleBytesLocked() (byteCount int64) {
	for index, described := range t.parts {
		if index > 0 {
			byteCount += described.countBytes(described.present)
		}
	}
	return byteCount
}
