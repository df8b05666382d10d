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

// ErrSlowMember cancels a request that another member is likely to answer sooner.
var ErrSlowMember = errors.New("peer is much slower than others")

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
	case errors.Is(err, ErrSlowMember):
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

// ExtendTimeout adapts a timeout for an idle LAN to the measured round trip to m.
func (m Member) ExtendTimeout(timeout time.Duration) time.Duration {
	return extendTimeout(timeout, m.RoundTrip)
}

// IsCongested reports whether packets to m wait in queues. More concurrent requests then only add to the losses.
func (m Member) IsCongested() bool { return m.RoundTrip > idleRoundTrip }

// getTimeout is Member.ExtendTimeout for the named member.
func (m *Mesh) getTimeout(name string, timeout time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if member := m.members[name]; member != nil {
		return member.ExtendTimeout(timeout)
	}
	return timeout
}

// IsCongested reports whether most members are.
func (m *Mesh) IsCongested() bool {
	members := m.Members()
	return 2*len(slices.DeleteFunc(slices.Clone(members), Member.IsCongested)) < len(members)
}
