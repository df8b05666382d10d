package peer

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
)

const (
	// A request moves to another member if its rate is under 1/slowRateDivisor of the reference rate.
	slowRateDivisor = 8
	// initialReferenceRate, in bytes per second, applies until a request has completed.
	initialReferenceRate = 1 << 20
)

// acquireMember selects the eligible member with the fewest requests in progress, demoted members last. It
// returns "" if there is none.
func (f *objectFetch) acquireMember(attempts map[string]int) (member string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	preferred, demoted := f.listEligibleLocked(attempts)
	names := preferred
	if len(names) == 0 {
		names = demoted
	}
	for _, index := range rand.Perm(len(names)) {
		if member == "" || f.requestCounts[names[index]] < f.requestCounts[member] {
			member = names[index]
		}
	}
	f.requestCounts[member]++
	return member
}

// releaseMember records the result of a request.
func (f *objectFetch) releaseMember(member string, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestCounts[member]--
	if !f.excluded[member] { // The concurrent requests of one fetch count as one fault.
		f.mesh.RecordFetch(member, err)
	}
	if err != nil && !errors.Is(err, ErrSlowMember) {
		f.mesh.logger.Info("fetch objects from peer", "peer", member, "error", err)
	}
	if errors.Is(err, object.ErrCorrupt) || errors.Is(err, ErrStalled) {
		f.excluded[member] = true
	}
}

// recordRate raises the reference rate at once and lowers it gradually. The duration of a small response
// measures latency, so it is ignored.
func (f *objectFetch) recordRate(byteCount int64, duration time.Duration) (isFast bool) {
	if byteCount < maxBatchBytes/8 {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rate := float64(byteCount) / duration.Seconds()
	f.referenceRate = max(rate, 0.8*f.referenceRate)
	return rate >= f.referenceRate/slowRateDivisor
}

// newRateThreshold returns a function for the rate below which a request moves away from member. The rate is
// zero while every other eligible member is demoted, or while most are as slow because the LAN is congested.
func (f *objectFetch) newRateThreshold(member string, attempts map[string]int) func() float64 {
	return func() float64 {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		preferred, _ := f.listEligibleLocked(attempts)
		if f.mesh.IsCongested() || !slices.ContainsFunc(preferred, func(name string) bool { return name != member }) {
			return 0
		}
		return f.referenceRate / slowRateDivisor
	}
}

func (f *objectFetch) listEligibleLocked(attempts map[string]int) (preferred, demoted []string) {
	return f.mesh.partitionMembers(func(name string) bool { return !f.excluded[name] && attempts[name] < maxAttempts })
}

func (m *Mesh) setDemotion(name string, until time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if member := m.members[name]; member != nil {
		member.DemotedUntil = until
	}
}

// partitionMembers returns the names of the eligible members.
func (m *Mesh) partitionMembers(isEligible func(name string) bool) (preferred, demoted []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, member := range m.members {
		switch {
		case !isEligible(name):
		case time.Now().Before(member.DemotedUntil):
			demoted = append(demoted, name)
		default:
			preferred = append(preferred, name)
		}
	}
	return preferred, demoted
}
