package peer

import (
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

// Every robot has a subscription to every other, but in a large site most of them are nearly silent. An event that made each robot
// tell all others, and made each of those read all members again, would cost the site work in the cube of its size. So only
// the leader and a few successors exchange prompt updates with all members. See journal/site-network.md.

const (
	// SuccessorCount is the number of followers that should call SetSuccessor with true.
	SuccessorCount = 8
	// successionTimeout is how long after the loss of the leader a robot that is no successor probes all members, unless
	// there is a new one. The successors may have failed too.
	successionTimeout = 6 * time.Second
	// Times the size of a large site, these are the least intervals between two signals of a topic: for the urgent states of
	// followers, and for their lazy states, arrivals and departures.
	stateSignalSpacing, lazySignalSpacing = 200 * time.Microsecond, 4 * time.Millisecond
)

// maxSmallSiteMemberCount is the number of members up to which all are watchers and successors. Only tests change it.
var maxSmallSiteMemberCount = 32

// IsLargeSite reports whether the site has so many members that updates for all of them should be lazy.
func (m *Mesh) IsLargeSite() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isLargeSiteLocked()
}

func (m *Mesh) isLargeSiteLocked() bool { return len(m.members) > maxSmallSiteMemberCount }

// SetSuccessor states whether this robot is among the first to request the lease once there is no leader, which it is until the first call.
// A successor learns the states and failures of all members at once when the leader is lost.
func (m *Mesh) SetSuccessor(isSuccessor bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isSuccessor == isSuccessor {
		return
	}
	if m.isSuccessor = isSuccessor; !isSuccessor || !m.isLargeSiteLocked() {
		return
	}
	if m.leaderCount == 0 && !m.isLeader {
		m.probeMembersLocked(0, func(*liveMember) bool { return true })
	} else {
		m.wakeSubscribersLocked()
	}
}

// isSuccessionPairLocked reports whether this robot and the named member exchange prompt updates while there is no leader.
func (m *Mesh) isSuccessionPairLocked(name string) bool {
	member := m.members[name]
	return !m.isLargeSiteLocked() || m.isSuccessor || (member != nil && member.isSuccessor)
}

// handleLeaderLossLocked probes the members that the election needs. A watcher also tells all others to probe the leader.
func (m *Mesh) handleLeaderLossLocked(leader *liveMember) {
	m.probeMembersLocked(leader.RoundTrip, func(member *liveMember) bool { return leader.isWatched || m.isSuccessionPairLocked(member.Name) })
	if !m.isLargeSiteLocked() || m.isSuccessor || leader.isWatched {
		return
	}

	lossTime := time.Now()
	m.leaderLossTime = lossTime
	time.AfterFunc(successionTimeout, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.leaderCount == 0 && !m.isLeader && m.leaderLossTime.Equal(lossTime) {
			m.probeMembersLocked(leader.RoundTrip, func(*liveMember) bool { return true })
		}
	})
}

// reportDepartureLocked names a former member in the next update to each subscriber, which then probes it. Followers would
// otherwise keep it for minutes, and disagree about the tree along which segments spread.
func (m *Mesh) reportDepartureLocked(name string) {
	mayLeadNext := m.isSuccessor && m.leaderCount == 0
	if !m.isLargeSiteLocked() || (!m.isLeader && !mayLeadNext) {
		return
	}
	for target := range m.subscribers {
		target.departedNames = append(target.departedNames, name)
	}
}

// topicSignal reports the changes of one topic. Mesh.mutex guards its other fields.
type topicSignal struct {
	notify.Signal
	// broadcastTime is that of the latest broadcast. dueTime, unless zero, is when timer makes the next.
	broadcastTime, dueTime time.Time
	timer                  *time.Timer
}

// signalTopicLocked reports a change at once, or in a large site no sooner than spacing times its size after the previous report.
// Each report makes its receivers read all members.
func (m *Mesh) signalTopicLocked(signal *topicSignal, spacing time.Duration) {
	now, dueTime := time.Now(), signal.broadcastTime.Add(spacing*time.Duration(len(m.members)))
	if m.isLargeSiteLocked() && now.Before(dueTime) {
		m.postponeSignalLocked(signal, dueTime)
		return
	}
	if signal.timer != nil {
		signal.timer.Stop()
	}
	signal.broadcastTime, signal.dueTime = now, time.Time{}
	signal.Broadcast()
}

func (m *Mesh) postponeSignalLocked(signal *topicSignal, dueTime time.Time) {
	if !signal.dueTime.IsZero() {
		if !dueTime.Before(signal.dueTime) {
			return
		}
		signal.timer.Stop()
	}
	signal.dueTime = dueTime
	signal.timer = time.AfterFunc(time.Until(dueTime), func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.signalTopicLocked(signal, 0)
	})
}
