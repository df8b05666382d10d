package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/lab/fault/clock"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/link"
)

const (
	// stagedFaultGap lets a stage pass about every 15 s. With continuous faults, one soak can outlast a run.
	stagedFaultGap = 10 * time.Second
	// abortedLogTimeout limits the read of the tag's history after a failure, which may have left the registry without a quorum.
	abortedLogTimeout = 10 * time.Second
)

// rolloutSite describes a site of the schedules that test rollout control.
type rolloutSite struct {
	// restartLimit is zero for a site without a policy.
	restartLimit int
	// robots lack their Name and Site.
	robots []workload.Follower
}

var (
	signingSite  = rolloutSite{restartLimit: 1, robots: []workload.Follower{{Ring: 1, HasPublisherKeys: true}, {Ring: 2}, {Ring: 3, HasPublisherKeys: true}}}
	largeSite    = rolloutSite{restartLimit: 2, robots: []workload.Follower{{Ring: 3}, {Ring: 1}, {Ring: 2}, {Ring: 2}}}
	release3Site = rolloutSite{robots: []workload.Follower{{Ring: 3, IsRelease3: true}, {Ring: 3}, {Ring: 3, IsRelease3: true}, {Ring: 3}}}
	// The agents of release 3 join this site after its policy, and so must get no build.
	joinedSite = rolloutSite{restartLimit: 1, robots: release3Site.robots}
)

// NeedsRelease3 reports whether a schedule runs agents of Options.Release3Executable.
func NeedsRelease3(scheduleName string) bool {
	return slices.ContainsFunc(schedules[scheduleName].rolloutSites, func(described rolloutSite) bool {
		return slices.ContainsFunc(described.robots, func(robot workload.Follower) bool { return robot.IsRelease3 })
	})
}

// startRolloutSites starts the robots of schedule.rolloutSites, and rolls out their first image without faults.
func (r *run) startRolloutSites(ctx context.Context) (err error) {
	if len(r.schedule.rolloutSites) == 0 {
		return nil
	}
	if r.releaser, err = r.registry.NewReleaser(ctx); err != nil {
		return err
	}

	for index, described := range r.schedule.rolloutSites {
		name, conditions := fmt.Sprintf("site%d", index+1), r.schedule.getUplinkConditions(index)
		added, err := r.testbed.AddSite(ctx, name, link.UplinkConfig{Down: conditions, Up: conditions}, link.LANConfig{})
		if err != nil {
			return err
		}
		s := &site{Site: added, run: r, conditions: conditions, random: workload.NewRandom(r.Seed, name+"-faults")}
		r.rolloutSites = append(r.rolloutSites, s)
		hasPolicy := described.restartLimit > 0
		if hasPolicy {
			if err := r.releaser.LimitRestarts(ctx, name, described.restartLimit); err != nil {
				return err
			}
		}
		for _, follower := range described.robots {
			follower.GetsNoBuild = hasPolicy && follower.IsRelease3
			if err := s.startFollower(follower); err != nil {
				return err
			}
		}
	}
	return r.releaser.LabelRobots(ctx)
}

func (s *site) startFollower(follower workload.Follower) error {
	r := s.run
	robot, err := s.AddRobot("--log-level", "debug", "--holder-timeout", holderTimeout.String())
	if err != nil {
		return err
	}
	follower.Name, follower.Site = robot.Name, s.Name
	r.releaser.Robots = append(r.releaser.Robots, follower)
	for flag := range slices.Chunk(r.releaser.ListAgentArguments(follower), 2) {
		robot.SetFlag(flag[0], flag[1])
	}

	m, err := r.addMachine(robot.Process, false)
	if err != nil {
		return err
	}
	m.observer = &workload.Robot{Name: m.Name, Site: s.Name, Tag: r.releaser.Tag, Runner: m, Recorder: r.recorder, Directory: r.registry.Directory, CanOnlyExport: true}
	s.robots = append(s.robots, m)

	if follower.IsRelease3 {
		robot.Client = robot.WithExecutable(r.Release3Executable)
	} else if m.clock, err = clock.Create(robot.DataDirectory + ".clock"); err != nil {
		return err
	} else {
		robot.Client = robot.WithEnvironment(m.clock.FormatVariable())
	}
	return m.Start()
}

// runRolloutOperator releases builds while each site gets one fault after another.
func (r *run) runRolloutOperator(ctx, load context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	load, cancelLoad := context.WithCancel(load)
	defer context.AfterFunc(groupContext, cancelLoad)()
	defer cancelLoad()
	watch, cancelWatch := context.WithCancel(groupContext)
	group.Go(func() error {
		defer cancelWatch()
		return r.releaser.RunReleases(groupContext, load)
	})
	for nodeIndex := range r.nodes {
		group.Go(func() error { return r.releaser.WatchTag(watch, nodeIndex) })
	}
	for _, s := range r.rolloutSites {
		group.Go(func() error { return s.runRolloutFaults(groupContext, load) })
	}

	err := group.Wait()
	if err != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), abortedLogTimeout)
		defer cancel()
	}
	return errors.Join(err, r.releaser.RecordLogs(ctx))
}

// runRolloutFaults selects the leader for half of the faults.
func (s *site) runRolloutFaults(ctx, load context.Context) error {
	return workload.RepeatUntilDone(load, s.random, s.run.schedule.getMaxFaultGap(), func() error {
		drawn := siteFault{
			injection:  s.run.schedule.drawInjection(s.random, s.run.schedule.siteActions),
			robotIndex: s.random.IntN(len(s.robots)), isLeaderTarget: s.random.IntN(2) == 0,
		}
		drawn.uplink, drawn.operation.Site = s.Uplink(), s.Name
		s.resolveLeader(ctx, &drawn)
		if drawn.operation.Fault.Action == "clock-jump" && s.robots[drawn.robotIndex].clock == "" {
			return nil
		}
		return s.run.injectFault(ctx, drawn.injection, s.robots, drawn.robotIndex)
	})
}
