package scenario

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const actionPlainDownload = "plain-download"

// runPlainDownloads sends the step's ChangeBytes to one host of each site, as a reference for an update.
func (r *runner) runPlainDownloads(ctx context.Context, step Step, _ *StepResult) (*readiness, error) {
	timings := &readiness{start: time.Now(), readyTimes: map[*testbed.Robot]time.Time{}}
	return timings, testbed.RunForEach(ctx, -1, r.sites, func(ctx context.Context, s *site) error {
		if s.group.Uplink.RebindSeconds > 0 {
			return nil // One connection cannot finish.
		}
		robot := s.getNewestRobot()
		duration, err := link.MeasurePlainDownload(ctx, robot.Host, r.testbed.Network.DataCenter().Hosts()[0], step.ChangeBytes)

		timings.mutex.Lock()
		defer timings.mutex.Unlock()
		timings.readyTimes[robot] = timings.start.Add(duration)
		return err
	})
}
