package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const statusInterval = 5 * time.Second

// startStatusProbe times "wisp fleet status" every statusInterval. stop returns the durations, those of failures included.
func (c *controller) startStatusProbe(ctx context.Context) (stop func() []float64) {
	probeContext, cancel := context.WithCancel(ctx)
	result := make(chan []float64, 1)
	go func() {
		var seconds []float64
		for notify.Sleep(probeContext, statusInterval) == nil {
			start := time.Now()
			if _, err := c.testbed.Admin.RunCommand(ctx, "fleet", "status"); err != nil {
				c.Logger.Warn("fleet status failed", "error", err)
			}
			seconds = append(seconds, time.Since(start).Round(time.Millisecond).Seconds())
		}
		result <- seconds
	}()
	return func() []float64 {
		cancel()
		return <-result
	}
}

// waitForReports returns once the fleet status lists every robot as up to date.
func (c *controller) waitForReports(ctx context.Context) error {
	type fleetStatus struct {
		Tags []struct {
			UpToDateCount int `json:"up_to_date_count"`
		} `json:"tags"`
	}
	return testbed.WaitUntil(ctx, time.Second, func() error {
		status, err := testbed.RunJSON[fleetStatus](ctx, c.testbed.Admin, "fleet", "status")
		actualCount := 0
		for _, tag := range status.Tags {
			actualCount += tag.UpToDateCount
		}
		if err == nil && actualCount != c.fleet.RobotCount {
			err = fmt.Errorf("fleet status lists %d robots as up to date, expected %d", actualCount, c.fleet.RobotCount)
			c.Logger.Info("waiting for the reports", "error", err)
		}
		return err
	})
}
