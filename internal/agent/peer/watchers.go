package peer

import "maps"

// The leader of a large site sends leaderHeartbeat only to a few watchers, so that its idle traffic does not grow in proportion
// to the site. A watcher that loses the leader asks all members for a reply, and each of them then probes the leader itself.
// No member is ever removed because of another's report.

// Only tests change watcherCount.
var watcherCount = 12

// isWatcherLocked reports whether this leader owes target the leaderHeartbeat. It fills the vacancies among the watchers.
func (m *Mesh) isWatcherLocked(target *subscriber) bool {
	if !m.isLargeSiteLocked() || !target.canProbeLeader {
		return true
	}
	maps.DeleteFunc(m.watchers, func(name string, _ bool) bool { return m.members[name] == nil })
	if len(m.watchers) < watcherCount && m.members[target.name] != nil {
		m.watchers[target.name] = true
	}
	return m.watchers[target.name]
}

// probeUnwatchedLeadersLocked asks each leader that sends this agent rare heartbeats for one, and removes it unless it answers.
func (m *Mesh) probeUnwatchedLeadersLocked() {
	if m.leaderCount == 0 {
		return
	}
	for _, member := range m.members {
		if !member.isUnwatchedLeader {
			continue
		}
		member.isUnwatchedLeader = false // Until its next update.
		member.detector.limitTimeout(extendTimeout(leaderHeartbeat.timeout, member.RoundTrip))
		for target := range m.subscribers {
			if target.name == member.Name {
				target.needsReply = true
				sendWakeup(target.wake)
			}
		}
	}
}
