package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// retryDelay separates the requests to a member after one has failed.
	retryDelay = 250 * time.Millisecond
	// demotionPeriod is how long a member is asked last after one of its requests failed or was slow.
	demotionPeriod = 30 * time.Second
	// A member is ignored for failurePeriod after maxFailureCount consecutive failures or a stall, and for
	// invalidDataPeriod after invalid data.
	maxFailureCount                  = 4
	failurePeriod, invalidDataPeriod = 10 * time.Second, time.Minute
	// maxInvalidFetchCount fetches with invalid data make a member distrusted.
	maxInvalidFetchCount = 3
)

// errSlowMember cancels a request that another member is likely to answer sooner.
var errSlowMember = errors.New("peer is much slower than others")

// Health is what the requests for files and segments have shown about a member since it joined. The zero value is a
// healthy member.
type Health struct {
	// RetryTime is the earliest time for the next request.
	RetryTime time.Time
	// DemotedUntil is until when other members are preferred.
	DemotedUntil time.Time
	// IgnoredUntil is until when the segments that the member announces are not requested. HasSentInvalidData
	// reports that they do not count as stored either.
	IgnoredUntil       time.Time
	HasSentInvalidData bool

	failureCount, invalidFetchCount int
}

// IsDistrusted reports that the member has repeatedly sent invalid data. What it claims to hold must not keep the site
// from downloading.
func (h Health) IsDistrusted() bool { return h.invalidFetchCount >= maxInvalidFetchCount }

// RecordFetch updates the health of a member with the result of a request. err must not be a local failure.
func (m *Mesh) RecordFetch(name string, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	member := m.members[name]
	if member == nil {
		return
	}

	if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, errSlowMember) {
		m.logger.Info("fetch from peer", "peer", name, "error", err)
	}
	wasDistrusted := member.IsDistrusted()
	if member.recordFetch(time.Now(), err); member.IsDistrusted() != wasDistrusted {
		m.notifyMembershipLocked()
	}
}

func (h *Health) recordFetch(now time.Time, err error) {
	switch {
	case err == nil:
		h.failureCount = 0
		return
	case errors.Is(err, context.Canceled), errors.Is(err, ErrNotMember):
		return
	case errors.Is(err, errSlowMember):
	case errors.Is(err, object.ErrCorrupt), errors.Is(err, protocol.ErrBadSignature):
		h.IgnoredUntil, h.HasSentInvalidData = now.Add(invalidDataPeriod), true
		h.invalidFetchCount++
	default:
		h.RetryTime = now.Add(retryDelay)
		if h.failureCount++; now.After(h.IgnoredUntil) && (h.failureCount >= maxFailureCount || errors.Is(err, ErrStalled)) {
			h.IgnoredUntil, h.HasSentInvalidData = now.Add(failurePeriod), false
		}
	}
	h.DemotedUntil = now.Add(demotionPeriod)
}

func (m *Mesh) setDemotion(name string, until time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if member := m.members[name]; member != nil {
		member.DemotedUntil = until
	}
}

// estimateRoundTrip returns the round trip that stands for the state of the LAN: the median, or that of the leader.
// Followers exchange few heartbeats, so their round trips lag behind.
func (m *Mesh) estimateRoundTrip() (roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrips := []time.Duration{0}
	for _, member := range m.members {
		if roundTrips = append(roundTrips, member.RoundTrip); member.isLeader {
			roundTrip = member.RoundTrip
		}
	}
	slices.Sort(roundTrips)
	return max(roundTrip, roundTrips[len(roundTrips)/2])
}

// IsCongested reports whether packets wait in the LAN's queues. More concurrent requests then only add to the losses.
func (m *Mesh) IsCongested() bool { return m.estimateRoundTrip() > idleRoundTrip }
