package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/lab/history"
)

// DefaultSchedules has every schedule. Append new ones, because the index determines a run's seed.
var DefaultSchedules = []string{
	MixedSchedule, "sites", MixedSchedule, "registry", "robot-power-loss", "slow-commits", "overlapping-faults",
	MixedSchedule, "sites", "concurrent-pulls", "five-nodes", "registry-power-loss", "stale-majority", "full-disks",
	"deltas", "delta-sites", "deltas", "delta-sites", "node-damage", "robot-damage", "backup-damage", "clock-jumps", "retention", "fleet",
	"slow-nodes", "overlapping-releases", "overlapping-damage", "site-power-loss", "unsealed-power-loss", "corrupt-segments", "isolated-nodes",
	"backup-object-damage", "failover", "slow-failover", "paused-rollouts", "membership",
	"zones", "zone-loss", "edges", "edges-and-cores", "isolated-edges", "datagram-fencing", "slow-collections", "blocked-udp",
	"rollouts", "mixed-rollouts", "restarts", "mixed-restarts", "stages", "edge-rollouts",
}

const coresPerSlot = 4

// GetDefaultParallelCount returns the Campaign.ParallelCount that uses all cores.
func GetDefaultParallelCount() int { return max(runtime.GOMAXPROCS(0)/coresPerSlot, 1) }

// Campaign is a series of runs with consecutive seeds.
type Campaign struct {
	// Options has the first seed and the parent of the runs' directories. Its Schedule is ignored.
	Options
	// Schedules are used in rotation, each at least once.
	Schedules []string
	// ParallelCount is the number of slots for concurrent runs. See schedule.slotCount.
	ParallelCount int
	// Runs start until the finished ones have reached both counts, or one has failed.
	MinFaultCount, MinPowerLossCount int
	// ShouldKeepLogs also keeps the histories and logs of runs that passed.
	ShouldKeepLogs bool
	Logger         *slog.Logger

	mutex    sync.Mutex
	runCount int
	report   *history.Report
	failures []error
}

// ExecuteRuns returns the sum of all runs, and an error for each run that failed.
func (c *Campaign) ExecuteRuns(ctx context.Context) (*history.Report, error) {
	c.report = history.NewReport()
	if c.ParallelCount < 1 || len(c.Schedules) == 0 || c.Duration <= 0 {
		return c.report, fmt.Errorf("parallel count %d, schedule count %d and duration %s must be positive", c.ParallelCount, len(c.Schedules), c.Duration)
	}
	for _, name := range c.Schedules {
		if _, err := getSchedule(name); err != nil {
			return c.report, err
		}
		if NeedsRelease3(name) && c.Release3Executable == "" {
			return c.report, fmt.Errorf("schedule %s needs the wisp binary of release 3", name)
		}
	}
	slots := semaphore.NewWeighted(int64(c.ParallelCount))
	var workers sync.WaitGroup
	for range c.ParallelCount {
		workers.Go(func() {
			for options, hasNext := c.takeNextRun(); hasNext && ctx.Err() == nil; options, hasNext = c.takeNextRun() {
				slotCount := int64(min(max(schedules[options.Schedule].slotCount, 1), c.ParallelCount))
				if slots.Acquire(ctx, slotCount) == nil {
					c.executeRun(ctx, options)
					slots.Release(slotCount)
				}
			}
		})
	}
	workers.Wait()
	return c.report, errors.Join(append(c.failures, context.Cause(ctx))...)
}

func (c *Campaign) takeNextRun() (options Options, hasNext bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isCovered := c.report.FaultCount >= c.MinFaultCount && c.report.PowerLossCount >= c.MinPowerLossCount
	if c.runCount >= len(c.Schedules) && (isCovered || len(c.failures) > 0) {
		return options, false
	}
	options = c.Options
	options.Schedule, options.Seed = c.Schedules[c.runCount%len(c.Schedules)], c.Seed+uint64(c.runCount)
	c.runCount++
	return options, true
}

func (c *Campaign) executeRun(ctx context.Context, options Options) {
	var recorded history.History
	var err error
	if options.Directory, err = os.MkdirTemp(options.Directory, fmt.Sprintf("%s-seed%d-", options.Schedule, options.Seed)); err == nil {
		recorded, err = RecordRun(ctx, options)
	}
	verdicts := recorded.RunCheckers(0)
	if err = errors.Join(err, history.JoinViolations(verdicts)); err == nil && !c.ShouldKeepLogs {
		err = immutable.RemoveAll(options.Directory)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.AddHistory(recorded, verdicts)
	c.Logger.Info("run finished", "schedule", options.Schedule, "seed", options.Seed, "has_passed", err == nil,
		"total_faults", c.report.FaultCount, "total_power_losses", c.report.PowerLossCount)
	if err != nil {
		c.failures = append(c.failures, fmt.Errorf("schedule %s with seed %d failed; its history and logs are in %s:\n%w", options.Schedule, options.Seed, options.Directory, err))
	}
}
