package site

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// unmeteredFailureDelay is how long a robot that has failed as leader is not preferred for its unmetered uplink.
	unmeteredFailureDelay = 2 * time.Minute
	// minHandoverInterval keeps a robot with an unmetered uplink that does not take the lease from stopping every download.
	minHandoverInterval = 20 * time.Second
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

func (l *leader) handOverLease() {
	l.preference.handoverTime = l.now + minHandoverInterval
	l.endLease()
}

// omitHeldDemands removes the demands that exceed UplinkPolicy.MaxMeteredBytes, and those that may. It requests descriptors
// until it knows, also of a successor: robots leave a held update only for one that is known to be smaller.
func (l *leader) omitHeldDemands(demands []demand) []demand {
	limit := l.policy.MaxMeteredBytes
	if limit == 0 {
		return demands
	}
	return slices.DeleteFunc(demands, func(next demand) bool {
		p := next.download.progress
		missing := next.segments.Intersection(p.listMissing())
		if p.state.countMaxBytes(missing) <= limit {
			return false
		}

		describedBytes, undescribedParts := p.state.measureDescribedParts(missing)
		if describedBytes > limit {
			p.exceedsMeteredLimit = true
		} else {
			l.fetchDescriptors(next.download, undescribedParts[:min(len(undescribedParts), descriptorLookahead)])
		}
		return true
	})
}

func (s PlanState) measureDescribedParts(segments protocol.SegmentSet) (describedBytes int64, undescribedParts []int) {
	for run := range segments.Ranges(s.PartSizes) {
		if partSize := s.PartSizes[run.Part]; partSize >= 0 {
			describedBytes += run.CountBytes(partSize)
		} else {
			undescribedParts = append(undescribedParts, run.Part)
		}
	}
	return describedBytes, undescribedParts
}

// waitsForUnmeteredUplink reports whether the plan of d is held, or one that is to yield its inputs.
func (l *leader) waitsForUnmeteredUplink(d *download) bool {
	isHeld := func(other *download) bool {
		return other != nil && other.progress != nil && other.progress.exceedsMeteredLimit
	}
	if isHeld(d) {
		return true
	}
	return d.isAdmitted() && d.progress.listMissing().IsEmpty() &&
		slices.ContainsFunc(l.listPendingInputs(d), func(source protocol.InputSource) bool { return isHeld(l.findOwner(source.Plan)) })
}

func describeMeteredHold(limit int64) string {
	return fmt.Sprintf("the update exceeds %s, and waits for a robot with an unmetered uplink", humanize.Bytes(uint64(limit)))
}
