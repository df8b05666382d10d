package scenario

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// idleDuration is how long an uplink must carry no payload before a step's
// counters are read, so that the status reports that follow an update count toward it.
const idleDuration = 5 * time.Second

func (s Step) formatName() string {
	return strings.Join(strings.Fields(s.Action+" "+s.Tag+" "+s.Defect), " ")
}

// runStep appends the step's result to report before it verifies the robots, so a wrong result keeps its figures.
func (r *runner) runStep(ctx context.Context, step Step, report *Report) error {
	ctx, cancel := r.withStepTimeout(ctx)
	defer cancel()
	action := stepActions[step.Action]
	if action.prepare != nil {
		if err := action.prepare(r, ctx, step); err != nil {
			return err
		}
	}
	if step.UplinkMbps != 0 {
		if err := r.setUplinkRate(step.UplinkMbps); err != nil {
			return err
		}
	}
	execute := r.executeWithFaults
	if step.Action == actionPlainDownload {
		execute = r.runPlainDownloads
	}
	result, err := r.measureStep(ctx, step, execute)
	if err != nil {
		return err
	}
	if action.isUpdate {
		result.Verification, err = r.verifyRobots(ctx)
	}
	report.Steps = append(report.Steps, result)
	return err
}

// stepExecutor performs a step and returns when all robots are ready.
type stepExecutor func(context.Context, Step, *StepResult) (*readiness, error)

func (r *runner) measureStep(ctx context.Context, step Step, execute stepExecutor) (StepResult, error) {
	conditionsContext, stopConditions := context.WithCancel(ctx)
	defer stopConditions()
	if err := r.startConditions(conditionsContext); err != nil {
		return StepResult{}, err
	}

	var initialTraffic []link.Traffic
	var stopProbes []func() time.Duration
	var usageMeters []func() RobotUsage
	for _, s := range r.sites {
		usageMeters = append(usageMeters, startUsageMeter(s.Robots()))
		stopProbes = append(stopProbes, startLatencyProbe(ctx, s.Uplink()))
		initialTraffic = append(initialTraffic, s.Uplink().Traffic())
	}
	result := StepResult{Name: step.formatName(), ChangeBytes: step.ChangeBytes}
	timings, err := execute(ctx, step, &result)
	stopConditions()
	if err == nil && stepActions[step.Action].isUpdate {
		err = r.waitForIdleUplinks(ctx)
	}
	if err != nil {
		return result, err
	}
	for index, s := range r.sites {
		traffic := s.Uplink().Traffic().Sub(initialTraffic[index])
		result.Sites = append(result.Sites, newSiteResult(s.Name, s.down, step.ChangeBytes, traffic, timings.listReadySeconds(s)))
		result.Sites[index].AddedDelayMilliseconds = stopProbes[index]().Milliseconds()
		result.Sites[index].RobotUsage = usageMeters[index]()
	}
	result.Violations = step.Limits.listViolations(result)
	return result, nil
}

// executeWithFaults returns once the action is complete, its faults are undone and all robots are ready.
func (r *runner) executeWithFaults(ctx context.Context, step Step, result *StepResult) (*readiness, error) {
	action := stepActions[step.Action]
	timings := &readiness{readyTimes: map[*testbed.Robot]time.Time{}}
	var err error
	result.Faults, err = r.runWithFaults(ctx, step, func(ctx context.Context) (err error) {
		start := time.Now()
		if result.Output, err = action.execute(r, ctx, step); err != nil {
			return err
		}
		result.ActionSeconds = time.Since(start).Seconds()
		if step.Action == actionPush {
			start = time.Now() // A push moves the tag at its end.
		}
		timings.start = start
		if !action.isUpdate {
			return nil
		}
		return timings.waitForActiveRobots(ctx, r.listRobots(), r.getCurrentRelease().image)
	})
	if err == nil && len(step.Faults) > 0 {
		err = r.waitForRecovery(ctx)
	}
	return timings, err
}

// waitForRecovery waits until the registry is healthy and every robot has rejoined its site and is up to date.
func (r *runner) waitForRecovery(ctx context.Context) error {
	r.Logger.Info("waiting for recovery from the faults")
	if err := r.testbed.WaitForRegistry(ctx); err != nil {
		return err
	}
	if err := testbed.RunForEach(ctx, runtime.GOMAXPROCS(0), r.sites, waitForMembership); err != nil || len(r.releases) == 0 {
		return err
	}
	return testbed.RunForEach(ctx, -1, r.listRobots(), func(ctx context.Context, robot *testbed.Robot) error {
		return robot.WaitForImage(ctx, r.getCurrentRelease().image)
	})
}

func waitForMembership(ctx context.Context, s *site) error {
	_, err := s.WaitForLeader(ctx, len(s.Robots())-1)
	return err
}

func (r *runner) waitForIdleUplinks(ctx context.Context) error {
	return testbed.RunForEach(ctx, -1, r.sites, func(ctx context.Context, s *site) error {
		if r.maxIdleWait == 0 {
			return s.WaitForIdleUplink(ctx, idleDuration+2*s.down.Delay)
		}
		waitContext, cancel := context.WithTimeout(ctx, r.maxIdleWait)
		defer cancel()
		if err := s.WaitForIdleUplink(waitContext, idleDuration+2*s.down.Delay); err != nil {
			r.Logger.Warn("an uplink is still in use", "site", s.Name, "error", err)
		}
		return context.Cause(ctx)
	})
}

// readiness records when each robot became ready during one step.
type readiness struct {
	start      time.Time
	mutex      sync.Mutex
	readyTimes map[*testbed.Robot]time.Time
}

// waitForActiveRobots records no time for a robot whose agent a fault interrupts.
func (r *readiness) waitForActiveRobots(ctx context.Context, robots []*testbed.Robot, image testbed.Image) error {
	return testbed.RunForEach(ctx, -1, robots, func(ctx context.Context, robot *testbed.Robot) error {
		err := robot.WaitForImage(ctx, image)
		if errors.Is(err, testbed.ErrInactive) {
			return nil
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.readyTimes[robot] = time.Now()
		return err
	})
}

// listReadySeconds returns the times of the site's robots in ascending order.
func (r *readiness) listReadySeconds(s *site) []float64 {
	var seconds []float64
	for _, robot := range s.Robots() {
		if readyTime, isReady := r.readyTimes[robot]; isReady {
			seconds = append(seconds, readyTime.Sub(r.start).Round(time.Millisecond).Seconds())
		}
	}
	slices.Sort(seconds)
	return seconds
}
