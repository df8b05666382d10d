package scenario

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	// scrapeTimeout ends the wait for the metrics of a node without power.
	scrapeTimeout  = 3 * time.Second
	statusInterval = 5 * time.Second
)

// NodeResult is what one registry process did during a step. ResidentBytes and DatabaseBytes are those at its end.
type NodeResult struct {
	StartTime        float64 `json:"start_unix_time"`
	CPUSeconds       float64 `json:"cpu_seconds"`
	SegmentBytes     float64 `json:"segment_bytes"`
	TransactionCount float64 `json:"metadata_transactions"`
	PutCount         float64 `json:"metadata_puts"`
	ResidentBytes    float64 `json:"resident_bytes"`
	DatabaseBytes    float64 `json:"database_bytes"`
}

// scrapeNodes returns, by endpoint, the counters of the nodes that answer, minus those in earlier.
func scrapeNodes(ctx context.Context, config client.Config, earlier map[string]NodeResult) map[string]NodeResult {
	results := map[string]NodeResult{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, endpoint := range config.Endpoints {
		group.Go(func() {
			if result, err := scrapeNode(ctx, config, endpoint, earlier[endpoint]); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				results[endpoint] = result
			}
		})
	}
	group.Wait()
	return results
}

func scrapeNode(ctx context.Context, config client.Config, endpoint string, earlier NodeResult) (NodeResult, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	metrics, err := testbed.ScrapeMetrics(ctx, config, endpoint)
	startTime := metrics["process_start_time_seconds"]
	if startTime > earlier.StartTime+1 { // The counters of a restarted node began during the step. The value varies by up to 1 s.
		earlier = NodeResult{TransactionCount: earlier.TransactionCount}
	}
	return NodeResult{
		StartTime:        startTime,
		CPUSeconds:       metrics["process_cpu_seconds_total"] - earlier.CPUSeconds,
		SegmentBytes:     metrics["wisp_registry_segment_bytes_total"] - earlier.SegmentBytes,
		TransactionCount: metrics["etcd_server_proposals_applied_total"] - earlier.TransactionCount,
		PutCount:         metrics["etcd_mvcc_put_total"] - earlier.PutCount,
		ResidentBytes:    metrics["process_resident_memory_bytes"],
		DatabaseBytes:    metrics["etcd_mvcc_db_total_size_in_bytes"],
	}, err
}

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
