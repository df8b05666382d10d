package fleet

// A download of over 3 s makes a site report that its robots are updating, which doubles the writes of a release. While many
// sites do so, such a report waits, so that the report of the result can replace it.

import (
	"bytes"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// A node writes progressWriteBurst such reports at once, and then progressWritesPerSecond. The others wait for maxProgressDelay.
	progressWriteBurst, progressWritesPerSecond = 300, 10
	maxProgressDelay                            = 15 * time.Second
)

// changesOnlyProgress reports whether reports differ from stored at most in which robots download what.
func (reports siteReports) changesOnlyProgress(stored siteRecord) bool {
	for _, report := range reports {
		if len(report.grants) > 0 || report.isComplete {
			return false
		}
		for name, robot := range report.robots {
			if !robot.changesOnlyProgress(stored.Robots[name]) {
				return false
			}
		}
	}
	return reports[refusedLeaseKey].robots == nil
}

func (r robotReport) changesOnlyProgress(stored robotRecord) bool {
	if !r.state.IsUpdating || r.isAbsent || r.hasReturned || !stored.IsReported || stored.IsOutdated {
		return false
	}
	r.state.IsUpdating, r.state.PendingVersions = stored.State.IsUpdating, stored.State.PendingVersions
	return r.keyID == stored.KeyID && r.unprovenChainLength == stored.UnprovenChainLength &&
		bytes.Equal(protocol.Marshal(robotRecord{State: r.state, Agent: r.agent}), protocol.Marshal(robotRecord{State: stored.State, Agent: stored.Agent}))
}

// deferProgress returns reports to the queue, unless they may be written now. The site's next report ends the delay.
func (q *reportQueue) deferProgress(site string, reports siteReports, now time.Time) (isDeferred bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()

	deadline, wasDeferred := q.progressDeadlines[site]
	if !wasDeferred {
		deadline = now.Add(maxProgressDelay)
	}
	if !now.Before(deadline) || q.sites[site] != nil || (!wasDeferred && q.progressWrites.AllowN(now, 1)) {
		return false
	}
	q.deferred[site], q.progressDeadlines[site] = reports, deadline
	return true
}

// resumeSiteLocked moves the deferred reports of site, if it has any, back to q.sites.
func (q *reportQueue) resumeSiteLocked(site string) {
	if reports, isDeferred := q.deferred[site]; isDeferred {
		q.sites[site] = reports
		delete(q.deferred, site)
	}
}
