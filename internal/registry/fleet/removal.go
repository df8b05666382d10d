package fleet

// A report has no age, so one that names a removed robot may have been made before the removal. The robot is listed again
// only if its leader still reaches it when the registry asks. A leader reports neither an absence of a few minutes nor its
// end, so the registry asks until the leader reports that the robot is offline. Any later return causes a report.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// The interval between two queries doubles within these limits.
	minReturnQueryInterval = time.Second
	maxReturnQueryInterval = 30 * time.Second
	readmissionTimeout     = 10 * time.Second
)

// deferReturnsLocked moves the returns of reports to r.agents.
func (r *Reporter) deferReturnsLocked(reports map[string]robotReport) {
	for name, report := range reports {
		cached := r.agents[name]
		cached.state.IsOffline, cached.hasReturned = report.state.IsOffline, report.hasReturned
		r.agents[name] = cached
		if report.hasReturned {
			report.hasReturned = false
			reports[name] = report
			r.returnReported.Broadcast()
		}
	}
}

// NewReturnCheck returns a check that lists the removed robots again which may have returned, and which queryRobotNames
// returns. The leader must make that answer after the call. The next session reports every robot again.
func (r *Reporter) NewReturnCheck(queryRobotNames func(context.Context) ([]string, error)) notify.Check {
	var interval time.Duration
	return func(ctx context.Context, watcher *notify.Watcher) error {
		watcher.Subscribe(&r.returnReported)
		r.service.store.Robots.SubscribeToRobots(watcher, r.site)
		if !r.queryReturns(ctx, queryRobotNames) {
			interval = 0
			return nil
		}
		interval = min(max(2*interval, minReturnQueryInterval), maxReturnQueryInterval)
		watcher.WakeAfter(interval)
		return nil
	}
}

// queryReturns makes at most one query, and reports whether another is needed.
func (r *Reporter) queryReturns(ctx context.Context, queryRobotNames func(context.Context) ([]string, error)) (hasRemaining bool) {
	names := r.listPossibleReturns()
	if len(names) == 0 {
		return false
	}
	presentNames, err := queryRobotNames(ctx)
	if err != nil {
		return true
	}

	for _, name := range names {
		if !slices.Contains(presentNames, name) || r.readmitRobot(name) != nil {
			hasRemaining = true
		}
	}
	return hasRemaining
}

// listPossibleReturns returns the removed robots that the leader has last reported as online. One that was removed while it
// was running also needs a report after its removal.
func (r *Reporter) listPossibleReturns() (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, robot := range r.service.store.Robots.ListRobots(r.site) {
		cached, isReported := r.agents[robot.Name]
		if !isReported || cached.state.IsOffline || robot.IsSuperseded || cmp.Or(cached.keyID, robot.KeyID) != robot.KeyID {
			continue
		}
		if !robot.IsRemoved {
			cached.hasReturned = false
			r.agents[robot.Name] = cached
		} else if robot.WasAbsentAtRemoval || cached.hasReturned {
			names = append(names, robot.Name)
		}
	}
	return names
}

// readmitRobot does not use the session's context, because the audit log would then name the leader as the actor.
func (r *Reporter) readmitRobot(name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), readmissionTimeout)
	defer cancel()
	return r.service.readmitRobot(ctx, r.site, name)
}

// readmitRobot succeeds if the robot no longer exists.
func (s *Service) readmitRobot(ctx context.Context, site, name string) error {
	err := s.store.Robots.ReadmitRobot(metadata.WithAudit(ctx), protocol.RobotRequest{Site: site, Robot: name})
	if protocol.HasCode(err, protocol.CodeNotFound) {
		return nil
	}
	return err
}
