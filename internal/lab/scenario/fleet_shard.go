package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
	"github.com/wisp-registry/wisp/internal/object"
)

// failureReportTimeout limits a shard's attempt to report to the controller why it failed.
const failureReportTimeout = 5 * time.Second

// maxFleetIdleWait keeps one site with continuous traffic from delaying all machines.
const maxFleetIdleWait = 30 * time.Second

// agentNiceness lets the link emulator forward packets on time while agents saturate the CPU.
const agentNiceness = 10

// FleetOptions are the inputs of the controller and the shards of a fleet run.
type FleetOptions struct {
	Options
	Registry testbed.RemoteRegistry
	// ControllerAddress is the host:port of the controller.
	ControllerAddress string
	ShardCount        int
	// ExcludedRange has the addresses of the machines, which no site may get.
	ExcludedRange netip.Prefix
	// SeedDirectory, unless empty, replaces Directory for the initial images of real agents.
	SeedDirectory string
}

// shard runs one machine's sites.
type shard struct {
	runner
	fleet   *Fleet
	options FleetOptions
	// drawnSites is parallel to runner.sites.
	drawnSites []fleetSite
	// emulatedSites is empty, or parallel to runner.sites.
	emulatedSites []*emulatedSite
	// message is sent at the next barrier.
	message shardMessage
	disks   robotDisks
	stores  storeVerifier
}

// RunShard runs the sites of the shard with the given index, counted from zero, in step with RunController.
func RunShard(ctx context.Context, fleet *Fleet, options FleetOptions, index int) (err error) {
	if err := errors.Join(checkRange("the number of shards", options.ShardCount, fleet.DedicatedSiteCount+fleet.EmulatedShardCount+1, fleet.SiteCount-fleet.EmulatedSiteCount+fleet.EmulatedShardCount),
		checkRange("the shard index", index, 0, options.ShardCount-1)); err != nil {
		return err
	}
	s := &shard{
		runner: runner{Options: options.Options, scenario: &Scenario{StepTimeoutSeconds: fleet.StepTimeoutSeconds}, maxIdleWait: maxFleetIdleWait},
		fleet:  fleet, options: options, message: shardMessage{Shard: index, ShardCount: options.ShardCount},
	}
	presence, err := announcePresence(ctx, options.ControllerAddress, index)
	if err != nil {
		return err
	}
	defer presence.Close()

	config := testbed.Config{Executable: s.Executable, Directory: s.Directory, Seed: fleet.Seed + uint64(index)}
	if s.testbed, err = testbed.Attach(ctx, config, options.Registry); err == nil {
		defer func() { err = errors.Join(err, s.testbed.Close(), s.disks.unmountAll()) }()
		s.testbed.Network.ExcludedRange = options.ExcludedRange
		err = s.runSteps(s.testbed.Context())
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), failureReportTimeout)
		defer cancel()
		s.message.Error = err.Error()
		_, _ = s.waitAtBarrier(ctx) // The controller exits without a response.
	}
	return err
}

func (s *shard) waitAtBarrier(ctx context.Context) ([]tagMove, error) {
	return postMessage(ctx, s.options.ControllerAddress, s.message)
}

func (s *shard) runSteps(ctx context.Context) error {
	if err := s.startDrawnSites(ctx); err != nil {
		return fmt.Errorf("start the sites: %w", err)
	}
	for index, step := range s.fleet.Steps {
		if _, err := s.waitAtBarrier(ctx); err != nil {
			return err
		}
		s.Logger.Info("starting a step", "step", index+1)
		if err := s.runFleetStep(ctx, step); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	_, err := s.waitAtBarrier(ctx)
	return err
}

// selectSites sets s.drawnSites, and skips the subnets of the sites of lower shards.
func (s *shard) selectSites() {
	for _, drawn := range s.fleet.drawSites(s.options.ShardCount) {
		if drawn.shard < s.message.Shard {
			s.testbed.Network.SkipSubnets(1)
		} else if drawn.shard == s.message.Shard {
			s.drawnSites = append(s.drawnSites, drawn)
		}
	}
}

func (s *shard) startDrawnSites(ctx context.Context) error {
	ctx, cancel := s.withStepTimeout(ctx)
	defer cancel()
	if _, err := s.waitAtBarrier(ctx); err != nil {
		return err
	}
	s.selectSites()
	startSites := s.startAgentSites
	if s.message.Shard < s.fleet.EmulatedShardCount {
		startSites = s.startEmulatedSites
	}
	if err := startSites(ctx); err != nil {
		return err
	}
	return s.waitForIdleUplinks(ctx)
}

func (s *shard) startAgentSites(ctx context.Context) error {
	robotsByTag := map[string][]*testbed.Robot{}
	for index, drawn := range s.drawnSites {
		if err := s.addSite(ctx, drawn.formatName(), formatFleetReference(drawn.tagIndex), drawn.SiteGroup); err != nil {
			return err
		}
		for robotIndex, robot := range s.sites[index].Robots() {
			robot.Client = s.options.Registry.Configure(robot.Client).WithEnvironment(fmt.Sprint("GOMAXPROCS=", s.fleet.RobotCoreCount))
			robot.Niceness = agentNiceness
			tag := drawn.initialTags[robotIndex]
			robotsByTag[tag] = append(robotsByTag[tag], robot)
		}
	}
	s.Logger.Info("seeding the robots", "sites", len(s.sites), "robots", len(s.listRobots()))
	if err := s.seedDisks(ctx, robotsByTag); err != nil {
		return err
	}
	s.Logger.Info("starting the agents")
	return testbed.RunForEach(ctx, -1, s.sites, startAgentsWithoutPolling)
}

// startAgentsWithoutPolling waits for the end of the enrollment traffic before it checks the membership,
// because each check starts a process for every robot.
func startAgentsWithoutPolling(ctx context.Context, s *site) error {
	if err := testbed.RunForEach(ctx, 1, s.Robots(), func(_ context.Context, robot *testbed.Robot) error { return robot.Start() }); err != nil {
		return err
	}
	return errors.Join(s.WaitForIdleUplink(ctx, idleDuration/2), waitForMembership(ctx, s))
}

// runFleetStep measures fleetStep on this shard's sites, and stores the result in s.message.
func (s *shard) runFleetStep(ctx context.Context, fleetStep FleetStep) error {
	ctx, cancel := s.withStepTimeout(ctx)
	defer cancel()
	step := fleetStep.buildStep()
	for _, fault := range fleetStep.Faults {
		for index, drawn := range s.drawnSites {
			if len(s.emulatedSites) == 0 && isEvenlySelected(drawn.index, fault.SitePercent, 100) {
				step.Faults = append(step.Faults, fault.buildFault(index+1))
			}
		}
	}
	expected := map[*testbed.Robot]tagMove{}
	var samples [][]siteSample
	var timings *readiness
	var moveTime time.Time
	result, err := s.measureStep(ctx, step, func(ctx context.Context, step Step, result *StepResult) (*readiness, error) {
		stopProbe := startActivityProbe(ctx, s.sites)
		defer func() { samples = stopProbe() }()
		moves, err := s.waitAtBarrier(ctx)
		if err != nil {
			return nil, err
		}
		if len(moves) > 0 {
			moveTime = time.Now().Add(-moves[0].Age)
		}
		for index, drawn := range s.drawnSites {
			for _, robot := range s.sites[index].Robots() {
				if drawn.tagIndex < len(moves) {
					expected[robot] = moves[drawn.tagIndex]
				}
			}
		}
		s.message.Host, err = measureHost(ctx, func() (err error) {
			timings, err = s.waitForRobots(ctx, step, expected, result)
			return errors.Join(err, s.waitForEmulatedSites(ctx, moves))
		})
		return timings, err
	})
	s.recordResult(step, result)
	s.recordProfile(samples, timings, moveTime)
	if err != nil || step.Action == actionIdle {
		return err
	}
	if len(s.emulatedSites) > 0 {
		return s.verifyEmulatedSites(ctx)
	}
	return s.recordTreeDigests(ctx, expected)
}

func (s *shard) recordResult(step Step, result StepResult) {
	s.message.Sites, s.message.Faults, s.message.TreeDigests, s.message.EmulatedRobotCount = nil, result.Faults, map[string]int{}, 0
	for index, siteResult := range result.Sites {
		uplink, isEmulated := s.drawnSites[index].Uplink, len(s.emulatedSites) > 0
		if isEmulated && step.Action != actionIdle {
			siteResult.setReadySeconds(s.sites[index].down, step.ChangeBytes, s.emulatedSites[index].listReadySeconds())
		}
		s.message.Sites = append(s.message.Sites, FleetSiteResult{
			SiteResult: siteResult, Shard: s.message.Shard, IsEmulated: isEmulated,
			UplinkMbps: uplink.Mbps, RTTMilliseconds: uplink.RTTMilliseconds, LossPercent: uplink.LossPercent,
		})
	}
}

// waitForRobots returns once the faults are undone and all robots, interrupted ones included, are ready.
func (s *shard) waitForRobots(ctx context.Context, step Step, expected map[*testbed.Robot]tagMove, result *StepResult) (_ *readiness, err error) {
	timings := &readiness{start: time.Now(), readyTimes: map[*testbed.Robot]time.Time{}}
	result.Faults, err = s.runWithFaults(ctx, step, func(ctx context.Context) error {
		if step.Action == actionIdle {
			return notify.Sleep(ctx, convertSeconds(step.Seconds))
		}
		return testbed.RunForEach(ctx, -1, s.listRobots(), func(ctx context.Context, robot *testbed.Robot) error {
			return timings.waitForActiveRobots(ctx, []*testbed.Robot{robot}, expected[robot].Image)
		})
	})
	if err != nil || step.Action == actionIdle {
		return timings, err
	}
	for robot, readyTime := range timings.readyTimes {
		timings.readyTimes[robot] = readyTime.Add(expected[robot].Age)
	}
	return timings, testbed.RunForEach(ctx, -1, s.listRobots(), func(ctx context.Context, robot *testbed.Robot) error {
		return robot.WaitForImage(ctx, expected[robot].Image)
	})
}

// recordTreeDigests verifies every site and counts its robots under the digest of its tree.
func (s *shard) recordTreeDigests(ctx context.Context, expected map[*testbed.Robot]tagMove) error {
	s.Logger.Info("verifying the robots")
	var mutex sync.Mutex
	return testbed.RunForEach(ctx, runtime.GOMAXPROCS(0), s.sites, func(ctx context.Context, target *site) error {
		mounted := target.getNewestRobot()
		image := expected[mounted].Image
		var group errgroup.Group
		group.Go(func() error { return s.verifyEqualStores(ctx, target.Robots(), image) })
		tree, err := mounted.ReadMountedTree(ctx, image.Reference)
		if err := errors.Join(err, group.Wait()); err != nil {
			return fmt.Errorf("%s: %w", target.Name, err)
		}
		digest := ComputeTreeDigest(tree)
		mutex.Lock()
		defer mutex.Unlock()
		s.message.TreeDigests[digest] += len(target.Robots())
		return nil
	})
}

// verifyEqualStores checks that all robots report image and hold the same complete, intact manifest for it.
func (s *shard) verifyEqualStores(ctx context.Context, robots []*testbed.Robot, image testbed.Image) error {
	var firstManifest atomic.Pointer[object.Digest]
	return testbed.RunForEach(ctx, runtime.GOMAXPROCS(0), robots, func(ctx context.Context, robot *testbed.Robot) error {
		if err := verifyStatus(ctx, robot, image); err != nil {
			return err
		}
		actual, err := s.stores.verifyImage(ctx, robot.DataDirectory, image.Reference)
		if err != nil {
			return fmt.Errorf("%s: %w", robot.Name, err)
		}
		firstManifest.CompareAndSwap(nil, &actual)
		if expected := *firstManifest.Load(); actual != expected {
			return fmt.Errorf("%s: expected its peers' manifest %s, actual manifest %s", robot.Name, expected, actual)
		}
		return nil
	})
}
