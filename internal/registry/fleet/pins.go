package fleet

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// pinReportTimeout exceeds the usual delay between a robot's update and the write of its report.
const pinReportTimeout = 5 * time.Second

// waitForCurrentReports returns once the sites of a pin have reported their version, or after pinReportTimeout or an
// error. The pin's transaction repeats the check.
func (s *Service) waitForCurrentReports(ctx context.Context, request protocol.RolloutChange) {
	ctx, cancel := context.WithTimeout(ctx, pinReportTimeout)
	defer cancel()
	command := rollout.Command{RolloutChange: request}
	event, err := s.store.Tags.GetTag(ctx, request.Tag)
	if err == nil {
		command.Fleet, err = s.describeFleet(ctx, event)
	}
	for err == nil && command.CheckSitesAreCurrent(event) != nil {
		err = notify.Sleep(ctx, reportInterval)
	}
}
