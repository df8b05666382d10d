package site

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A leader that lacks the bases of a plan copies them from its peers in an OpenPlan. It requests no bundle until that ends, because
// the bundles are useless if those peers leave. If the copy is slow, it yields to a follower that has the bases and reaches the registry.

const (
	// baseWaitReportDelay is how long a download waits for that copy before it has a Stall.
	baseWaitReportDelay = 10 * time.Second
	// baseWaitTimeout is how long it waits before the leader publishes LeaseState.RequiredBases.
	baseWaitTimeout = 30 * time.Second
	// maxBaseYieldCount yields are followed by minYieldInterval without one. A holder may fail as leader, but each yield interrupts the copy.
	maxBaseYieldCount = 3
)

// isCopyingBases reports whether the running job of d is an OpenPlan that needs files from peers.
func (l *leader) isCopyingBases(d *download) bool {
	isOpening := d.progress != nil && d.hasJob && !d.isReviewing && !d.isOpen && d.isRunning()
	return isOpening && len(l.view) > 1 && !l.view[0].HasBaseImages(d.progress.state.Plan)
}

// measureBaseWaits records since when each download has waited only for the copy of its bases.
func (l *leader) measureBaseWaits() {
	for _, d := range l.downloads {
		p := d.progress
		if !l.isCopyingBases(d) || !l.canProceed(d) || !p.inFlight.IsEmpty() || p.listRequestable().IsEmpty() || !recipeSegments.Difference(p.held).IsEmpty() {
			d.baseWaitTime = 0
			continue
		}
		d.baseWaitTime = cmp.Or(d.baseWaitTime, l.now)
	}
}

// describeBaseWait returns "" unless d has waited for baseWaitReportDelay.
func (l *leader) describeBaseWait(d *download) string {
	if d.baseWaitTime == 0 || !l.isDue(d.baseWaitTime+baseWaitReportDelay) {
		return ""
	}
	return fmt.Sprintf("site leader %s is copying the previous versions of this update's files from other robots", l.view[0].Name)
}

// listRequiredBases returns the value of LeaseState.RequiredBases. It is empty until preferenceTime, because the followers cannot
// tell meanwhile whether this robot has an unmetered uplink.
func (l *leader) listRequiredBases() []object.Digest {
	yieldTime := l.preference.preferenceTime
	if l.election.baseYieldCount >= maxBaseYieldCount {
		yieldTime = max(yieldTime, l.election.baseYieldResetTime)
	}
	for _, d := range l.downloads {
		if d.baseWaitTime != 0 && l.isDue(max(d.baseWaitTime+baseWaitTimeout, yieldTime)) {
			return appendBaseImages(nil, d.progress.state.Plan)
		}
	}
	return nil
}

// appendBaseImages appends the base images of plan, other than its target, that bases lacks.
func appendBaseImages(bases []object.Digest, plan protocol.Plan) []object.Digest {
	for _, base := range plan.ListImageBases() {
		if base != plan.Manifest && !slices.Contains(bases, base) {
			bases = append(bases, base)
		}
	}
	return bases
}

func (m Member) hasAllManifests(manifests []object.Digest) bool {
	return !slices.ContainsFunc(manifests, func(manifest object.Digest) bool { return !m.HasManifest(manifest) })
}

// updateMissingBasePenalty ranks this robot after the peers that could continue the site's downloads without a copy of bases. The
// penalty outlasts the lease of leader. A transient process gets it too, so that the bases do not rank it before an agent.
func (m *Machine) updateMissingBasePenalty(leader Member) {
	e, self := &m.election, &m.view[0]
	if len(leader.Lease.Downloads) > 0 {
		e.downloadBases = leader.Lease.DownloadBases
	} else if e.downloadBases != nil && len(m.requests) == 0 && !slices.ContainsFunc(m.view, func(member Member) bool { return len(member.Requests) > 0 }) {
		e.downloadBases = nil
	}

	m.lease.FailureCount = e.failureCount
	if len(e.downloadBases) > 0 && (self.IsTransient || !self.hasAllManifests(e.downloadBases)) {
		m.lease.FailureCount += missingBasePenalty
	}
}

// listBaseHolders returns the members that may take the lease because they hold the RequiredBases of leader, in the order of v.
// The download must not move from an unmetered uplink to a metered one.
func (v View) listBaseHolders(leader Member) (holders View) {
	if len(leader.Lease.RequiredBases) == 0 {
		return nil
	}
	hasUnmeteredUplink := slices.ContainsFunc(v, func(member Member) bool { return member.Lease.HasUnmeteredUplink })
	for _, member := range v {
		isHealthy := !member.IsTransient && !member.IsSuspect && !member.Lease.WasSlow && v.canSupplySite(member)
		if member.hasAllManifests(leader.Lease.RequiredBases) && isHealthy && member.Lease.HasUnmeteredUplink == hasUnmeteredUplink {
			holders = append(holders, member)
		}
	}
	return holders
}

// canYieldToBaseHolder reports whether the uplink is idle, and a follower with the RequiredBases has reached the registry. That
// follower ranks first in the election, also for agents of releases 3 and 4.
func (l *leader) canYieldToBaseHolder() bool {
	return !l.hasRunningCredit() && l.view.selectGroup().listBaseHolders(l.view[0]).HasRegistryContact()
}

func (l *leader) yieldToBaseHolder() {
	e := &l.election
	if l.now >= e.baseYieldResetTime {
		e.baseYieldCount = 0
	}
	e.baseYieldCount, e.baseYieldResetTime = e.baseYieldCount+1, l.now+minYieldInterval
	l.endLease()
}
