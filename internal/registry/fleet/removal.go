package fleet

// A report has no age, so one that names a removed robot may have been made before the removal. The robot is listed again
// only if its leader still reaches it when the registry asks.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	// A query is repeated, because a leader omits a robot that has missed a few heartbeats, and does not report its recovery.
	returnQueryCount    = 3
	returnQueryInterval = 5 * time.Second
	readmissionTimeout  = 10 * time.Second
)

// deferReturnsLocked moves the returns of reports to unconfirmedReturns, and reports whether that was nil and no longer is.
func (r *Reporter) deferReturnsLocked(reports map[string]robotReport) (needsConfirmation bool) {
	for name, report := range reports {
		if !report.hasReturned {
			continue
		}
		if r.unconfirmedReturns == nil {
			r.unconfirmedReturns, needsConfirmation = map[string]int{}, true
		}
		r.unconfirmedReturns[name], report.hasReturned = returnQueryCount, false
		reports[name] = report
	}
	return needsConfirmation
}

// ConfirmReturns lists the removed robots again that the session has reported and queryRobotNames returns. The leader must
// make that answer after the call. ConfirmReturns returns once no robot remains, or the session and thus ctx has ended.
// The next session reports every robot again.
func (r *Reporter) ConfirmReturns(ctx context.Context, queryRobotNames func(context.Context) ([]string, error)) {
	for r.queryReturns(ctx, queryRobotNames) {
		if notify.Sleep(ctx, returnQueryInterval) != nil {
			return
		}
	}
}

// queryReturns makes one query, and reports whether another is needed.
func (r *Reporter) queryReturns(ctx context.Context, queryRobotNames func(context.Context) ([]string, error)) (hasRemaining bool) {
	r.mutex.Lock()
	names := slices.Collect(maps.Keys(r.unconfirmedReturns))
	r.mutex.Unlock()
	presentNames, err := queryRobotNames(ctx)
	if err != nil {
		return true
	}

	for _, name := range names {
		isPresent := slices.Contains(presentNames, name)
		if isPresent && r.readmitRobot(name) != nil {
			continue // The next query repeats it.
		}
		r.mutex.Lock()
		if r.unconfirmedReturns[name]--; isPresent || r.unconfirmedReturns[name] == 0 {
			delete(r.unconfirmedReturns, name)
		}
		r.mutex.Unlock()
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.unconfirmedReturns) == 0 {
		r.unconfirmedReturns = nil
	}
	return r.unconfirmedReturns != nil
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
