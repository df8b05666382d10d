package peer

import (
	"context"
	"math"
	"net"
	"time"

	"github.com/wisp-registry/wisp/internal/transport"
)

// activePeriod is how long after a change of state or membership an agent uses activeHeartbeat. Only tests change it.
var activePeriod = 30 * time.Second

const (
	// followerSpacing, times the size of the site, is the least interval between two followers. Each robot then
	// sends a constant number of updates a second, and the site's control traffic is linear in its size.
	followerSpacing = 250 * time.Millisecond
	// idleLeaderSpacing is the same between the leader and an idle follower that is no watcher, which bounds the leader's rate.
	idleLeaderSpacing = 40 * time.Millisecond
	// In a site of more than maxPromptSiteSize robots that has a leader, SetState is lazy between followers.
	maxPromptSiteSize = 8
	// probeTimeout is how long a member may take to answer a request for a heartbeat, and again as long for each
	// probedMemberCount members, whose answers share the LAN.
	probeTimeout, probedMemberCount = 2 * time.Second, 128
	// A timeout grows by retransmissionAllowance times the round trip beyond idleRoundTrip, because a congested
	// LAN loses several packets in a row.
	retransmissionAllowance, idleRoundTrip = 12, 50 * time.Millisecond
	// maxFollowerInterval is reached at 512 robots. Release 3 limits each timeout to three times maxRelease3Interval.
	maxFollowerInterval, maxRelease3Interval = 256 * time.Second, 40 * time.Second
	maxTimeout                               = 3 * maxFollowerInterval
)

// heartbeat is the longest interval between two updates, and the silence after which their sender leaves.
type heartbeat struct{ interval, timeout time.Duration }

var (
	leaderHeartbeat = heartbeat{300 * time.Millisecond, 1500 * time.Millisecond}
	activeHeartbeat = heartbeat{time.Second, 3 * time.Second}
	idleHeartbeat   = heartbeat{5 * time.Second, 15 * time.Second}
)

// selectHeartbeat returns the rate between two members of a site of siteSize robots, other than from the leader to a watcher.
func selectHeartbeat(siteSize int, isActive, isEitherLeader bool) heartbeat {
	rate, spacing := idleHeartbeat, 2*followerSpacing
	switch {
	case isActive && isEitherLeader:
		return activeHeartbeat
	case isActive:
		rate, spacing = activeHeartbeat, followerSpacing
	case isEitherLeader:
		spacing = idleLeaderSpacing
	}
	if interval := time.Duration(siteSize) * spacing; interval > rate.interval {
		return heartbeat{interval, 3 * interval}.limitInterval(maxFollowerInterval)
	}
	return rate
}

func (h heartbeat) limitInterval(maxInterval time.Duration) heartbeat {
	return heartbeat{min(h.interval, maxInterval), min(h.timeout, 3*maxInterval)}
}

// extendTimeout adapts a timeout for an idle LAN to one with the given round trip.
func extendTimeout(timeout, roundTrip time.Duration) time.Duration {
	return min(timeout+retransmissionAllowance*min(max(roundTrip-idleRoundTrip, 0), time.Second), maxTimeout)
}

type socketKey struct{}

// newRoundTripReader returns a function that measures the round trip of the request's connection, with its
// variation and losses. The kernel answers for a paused process, so only the network can raise it.
func (m *Mesh) newRoundTripReader(ctx context.Context) (readRoundTrip func() time.Duration) {
	socket := ctx.Value(socketKey{}).(*net.TCPConn)
	var losses lossEstimator
	return func() time.Duration {
		info, err := transport.ReadTCPInfo(socket)
		if err != nil {
			return 0
		}
		m.recordMinRoundTrip(GetCaller(ctx).Name, time.Duration(info.Min_rtt)*time.Microsecond)
		return time.Duration(info.Rtt+2*info.Rttvar)*time.Microsecond + losses.updateDelay(time.Now(), info.Total_retrans)
	}
}

// lossEstimator converts the recent losses of heartbeats to a delay. A short queue that overflows adds little to the round
// trip, although it loses as many packets as a long one.
type lossEstimator struct {
	updateTime          time.Time
	retransmissionCount uint32
	// lossCount counts the heartbeats that needed a retransmission, and decays with the time constant lossPeriod.
	lossCount float64
}

// updateDelay returns lossDelay for each recent loss but one, which a radio may have without congestion.
func (e *lossEstimator) updateDelay(now time.Time, retransmissionCount uint32) time.Duration {
	const lossPeriod, lossDelay = 10 * time.Second, 60 * time.Millisecond
	if e.lossCount *= math.Exp(-now.Sub(e.updateTime).Seconds() / lossPeriod.Seconds()); retransmissionCount != e.retransmissionCount {
		e.lossCount++
	}
	e.updateTime, e.retransmissionCount = now, retransmissionCount
	return time.Duration(max(e.lossCount-1, 0) * float64(lossDelay))
}

// probeMembersLocked asks the selected members for a heartbeat, and removes those that do not answer. An election follows
// the loss of a leader, and must not wait for robots that failed together with it.
func (m *Mesh) probeMembersLocked(roundTrip time.Duration, isSelected func(*liveMember) bool) {
	timeout := probeTimeout * time.Duration(1+len(m.members)/probedMemberCount)
	for target := range m.subscribers {
		if member := m.members[target.name]; member == nil || isSelected(member) {
			target.needsReply = true
			sendWakeup(target.wake)
			if member != nil {
				member.detector.limitTimeout(extendTimeout(timeout, max(roundTrip, member.RoundTrip)))
			}
		}
	}
}

// RequestReplies asks all members for a heartbeat, and sets Member.IsReplyPending until each arrives. It shortens no timeout.
func (m *Mesh) RequestReplies() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for target := range m.subscribers {
		if member := m.members[target.name]; member != nil {
			member.IsReplyPending, target.needsReply = true, true
			sendWakeup(target.wake)
		}
	}
	m.notifyTopicsLocked(0)
}
