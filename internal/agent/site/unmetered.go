package site

import (
	"cmp"
	"slices"
	"time"
)

const (
	// unmeteredFailureDelay is how long a robot that has failed as leader is not preferred for its unmetered uplink.
	unmeteredFailureDelay = 2 * time.Minute
	// minHandoverInterval keeps a robot with an unmetered uplink that does not take the lease from stopping every download.
	minHandoverInterval = 20 * time.Second
	// handoverRegistryDelay is the LeaseState.RegistryDelay of a robot that is to get the lease for its unmetered uplink. Agents of
	// release 3 ignore HasUnmeteredUplink, but rank such a robot first.
	handoverRegistryDelay = time.Millisecond
	// handoverPropagationDelay lets that value reach them before the yield does.
	handoverPropagationDelay = 2 * time.Second
)

// uplinkPreference is the state by which the lease moves to a robot with an unmetered uplink. It affects only which robot leads.
type uplinkPreference struct {
	// isConnectionMetered is that of the latest Input.
	isConnectionMetered bool
	// preferenceTime ends the effect of this robot's latest failure, and handoverTime allows its next yield.
	preferenceTime, handoverTime time.Duration
	// preferredName is the peer that has last led or requested the lease with an unmetered uplink, until it loses that uplink.
	preferredName string
}

func (m *Machine) stepUplinkPreference(input Input) {
	m.preference.isConnectionMetered = input.IsConnectionMetered
	m.lease.HasUnmeteredUplink = input.HasUnmeteredUplink && m.isDue(m.preference.preferenceTime)
	m.decision.NeedsInterfaceTest = m.detectLostPeerUplink() && input.HasUnmeteredUplink
}

// detectLostPeerUplink reports once that the peer of preferredName has lost its unmetered uplink. Other robots may share that
// network, and the lease would otherwise move to each of them in turn, for the timeout of a dial.
func (m *Machine) detectLostPeerUplink() (isLost bool) {
	if preferred, found := m.view.findMember(m.preference.preferredName); found && !preferred.Lease.HasUnmeteredUplink {
		m.preference.preferredName, isLost = "", true
	}
	for index := 1; index < len(m.view); index++ {
		if peer := &m.view[index]; peer.Lease.Role != RoleFollower && peer.Lease.HasUnmeteredUplink {
			m.preference.preferredName = peer.Name
		}
	}
	return isLost
}

// needsHandover reports whether this robot leads on a metered connection, although it or a follower has an unmetered uplink.
// It then issues no credit and yields once the running ones have ended, so that the change repeats no byte.
func (l *leader) needsHandover() bool {
	if !l.preference.isConnectionMetered {
		return false
	}
	for index := range l.view {
		if member := &l.view[index]; member.Lease.HasUnmeteredUplink && !member.IsSuspect && l.view.canSupplySite(*member) && l.view.selectGroup().hasMember(member.Name) {
			return l.isDue(l.preference.handoverTime)
		}
	}
	return false
}

// isHandoverDue is needsHandover, after handoverPropagationDelay if a follower is to get the lease beside an agent of release 3.
func (l *leader) isHandoverDue() bool {
	if !l.needsHandover() {
		l.handoverDeadline = 0
		return false
	}
	l.handoverDeadline = cmp.Or(l.handoverDeadline, l.now+handoverPropagationDelay)
	isRelease3 := func(peer Member) bool { return peer.Agent.FeatureLevel == 0 && !peer.Lease.HasUnmeteredUplink }
	return l.lease.HasUnmeteredUplink || !slices.ContainsFunc(l.view[1:], isRelease3) || l.isDue(l.handoverDeadline)
}

func (l *leader) handOverLease() {
	l.preference.handoverTime = l.now + minHandoverInterval
	if l.endLease(); l.lease.HasUnmeteredUplink {
		l.lease.RegistryDelay = handoverRegistryDelay
	}
}

// computeHandoverDelay returns the LeaseState.RegistryDelay of a robot that has a connected leader and makes no CheckRegistry.
func (m *Machine) computeHandoverDelay(leader Member) time.Duration {
	if m.lease.HasUnmeteredUplink && !leader.Lease.HasUnmeteredUplink {
		return handoverRegistryDelay
	}
	return 0
}
