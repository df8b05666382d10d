package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	fleetSiteCount = 2
	// The fleet stays between these sizes.
	minFleetSize, maxFleetSize = 4, 9
)

// fleet is a set of robots that follow one tag, and that are renamed, moved, cloned, wiped and retired.
type fleet struct {
	*run
	operator *workload.Operator
	random   *rand.Rand
	sites    []*testbed.Site
	robots   []*fleetRobot
	// nameCount makes names unique. They have one length, so none is a prefix of another.
	nameCount int
}

type fleetRobot struct {
	*testbed.Robot
	site *testbed.Site
	// fleetName is the value of --name.
	fleetName string
	// isListed is set once fleet status has listed the robot.
	isListed bool
}

// fleetAction changes a stopped robot, or the conditions around a running one. It calls release while the fault lasts.
type fleetAction func(f *fleet, ctx context.Context, target *fleetRobot, release func(context.Context) error) error

var fleetActions = map[string]fleetAction{
	"rename-robot":   changeRobot((*fleet).renameRobot),
	"move-robot":     changeRobot((*fleet).moveRobot),
	"clone-robot":    changeRobot((*fleet).cloneRobot),
	"wipe-robot":     changeRobot((*fleet).wipeRobot),
	"carry-robot":    (*fleet).carryRobot,
	"retire-robot":   (*fleet).retireRobot,
	"stop-robot":     (*fleet).stopRobot,
	"block-robot":    (*fleet).blockRobot,
	"uplink-outage":  (*fleet).interruptUplink,
	"clock-jump":     (*fleet).shiftClock,
	"restore-backup": (*fleet).restoreEarlierBackup,
}

// runFleetOperator releases one build during each fault, and compares the registry's view with the robots throughout.
func (r *run) runFleetOperator(ctx, load context.Context) error {
	operator, err := r.registry.NewOperator(ctx, "fleet")
	if err != nil {
		return err
	}
	f := &fleet{run: r, operator: operator, random: workload.NewRandom(r.Seed, "fleet-faults")}
	f.operator.ReadRobots = f.readRobots
	if err := runSteps(ctx, f.operator.ReleaseBuild, f.addSites, f.waitForFleet); err != nil {
		return err
	}

	return workload.RepeatUntilDone(load, f.random, time.Second, func() error {
		name, target := drawElement(f.random, slices.Sorted(maps.Keys(fleetActions))), drawElement(f.random, f.robots)
		fault := history.Operation{
			Kind: history.KindFault, Outcome: history.OutcomeOK, Start: time.Now(), Site: target.site.Name,
			Fault: history.Fault{Action: name, Targets: []string{target.Name}},
		}
		err := fleetActions[name](f, ctx, target, func(ctx context.Context) error { return runSteps(ctx, f.operator.ReleaseBuild, f.observeFleet) })
		r.recorder.RecordOperation(fault)
		if err != nil {
			return fmt.Errorf("%s on %s: %w", name, target.Name, err)
		}
		return f.waitForFleet(ctx)
	})
}

func (f *fleet) addSites(ctx context.Context) error {
	for index := range fleetSiteCount {
		conditions := f.schedule.getUplinkConditions(index)
		site, err := f.testbed.AddSite(ctx, fmt.Sprintf("site%d", index+1), link.UplinkConfig{Down: conditions, Up: conditions}, link.LANConfig{})
		if err != nil {
			return err
		}
		f.sites = append(f.sites, site)
		for range robotsPerSite {
			if _, err := f.addRobot(site, f.drawName(), ""); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *fleet) drawName() string {
	f.nameCount++
	return fmt.Sprintf("robot%04d", f.nameCount)
}

// addRobot starts a robot, on a copy of originalDirectory unless that is empty.
func (f *fleet) addRobot(site *testbed.Site, name, originalDirectory string) (*fleetRobot, error) {
	robot, err := site.AddRobot("--follow", f.operator.Tag.String(), "--name", name)
	if err != nil {
		return nil, err
	}
	robot.DataDirectory = filepath.Join(f.registry.Directory, robot.Name)
	robot.Client = robot.WithEnvironment("WISP_DATA_DIR=" + robot.DataDirectory)
	if originalDirectory != "" {
		if output, err := exec.Command("cp", "--archive", originalDirectory, robot.DataDirectory).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("copy %s: %w: %s", originalDirectory, err, output)
		}
	}

	added := &fleetRobot{Robot: robot, site: site, fleetName: name}
	f.robots = append(f.robots, added)
	return added, robot.Start()
}

func (f *fleet) readRobots(ctx context.Context) (states []history.RobotState, err error) {
	for _, robot := range f.robots {
		status, err := robot.GetStatus(ctx)
		if _, statErr := os.Stat(filepath.Join(robot.DataDirectory, "store")); err != nil && statErr == nil {
			return nil, err
		}
		states = append(states, history.RobotState{Name: robot.fleetName, Site: robot.site.Name, Digest: status.GetDigest(f.operator.Tag.String()), IsUnknown: !robot.isListed})
	}
	return states, nil
}

func (f *fleet) observeFleet(ctx context.Context) error {
	for end := time.Now().Add(workload.DrawDuration(f.random, 5*time.Second)); ; {
		if f.operator.ObserveFleet(ctx); ctx.Err() != nil || time.Now().After(end) {
			return ctx.Err()
		}
	}
}

func (f *fleet) waitForFleet(ctx context.Context) error {
	err := f.operator.WaitForFleet(ctx)
	for _, robot := range f.robots {
		robot.isListed = true
	}
	return err
}

func changeRobot(change func(*fleet, *fleetRobot) error) fleetAction {
	return func(f *fleet, ctx context.Context, target *fleetRobot, release func(context.Context) error) error {
		return runSteps(ctx, target.Kill, func(context.Context) error { return errors.Join(change(f, target), target.Start()) }, release)
	}
}

func (f *fleet) renameRobot(target *fleetRobot) error {
	target.fleetName = f.drawName()
	target.SetFlag("--name", target.fleetName)
	return nil
}

func (f *fleet) getOtherSite(target *fleetRobot) *testbed.Site {
	return f.sites[(slices.Index(f.sites, target.site)+1)%len(f.sites)]
}

func (f *fleet) moveRobot(target *fleetRobot) error {
	target.site = f.getOtherSite(target)
	target.Client = target.WithEnvironment("WISP_TOKEN=" + target.site.Token())
	return target.ConnectTo(target.site.LAN)
}

func (f *fleet) cloneRobot(original *fleetRobot) (err error) {
	if len(f.robots) < maxFleetSize {
		_, err = f.addRobot(original.site, original.fleetName, original.DataDirectory)
	}
	return err
}

// wipeRobot first renames a robot that shares its name, because the name is all that identifies a wiped one.
func (f *fleet) wipeRobot(target *fleetRobot) error {
	if f.hasSharedName(target) {
		return f.renameRobot(target)
	}
	return immutable.RemoveAll(target.DataDirectory)
}

func (f *fleet) hasSharedName(target *fleetRobot) bool {
	return slices.ContainsFunc(f.robots, func(robot *fleetRobot) bool { return robot != target && robot.fleetName == target.fleetName })
}

// carryRobot connects the robot to another site's LAN with its own site's token, and brings it back.
func (f *fleet) carryRobot(ctx context.Context, target *fleetRobot, release func(context.Context) error) error {
	connectTo := func(site *testbed.Site) func(context.Context) error {
		return func(context.Context) error { return errors.Join(target.ConnectTo(site.LAN), target.Start()) }
	}
	return runSteps(ctx, target.Kill, connectTo(f.getOtherSite(target)), release, target.Kill, connectTo(target.site))
}

// retireRobot gives the robot a name of its own, switches it off for good, and removes it.
func (f *fleet) retireRobot(ctx context.Context, target *fleetRobot, release func(context.Context) error) error {
	if len(f.robots) <= minFleetSize {
		return f.stopRobot(ctx, target, release)
	}
	if err := changeRobot((*fleet).renameRobot)(f, ctx, target, f.waitForFleet); err != nil {
		return err
	}
	if err := runSteps(ctx, target.Kill, release); err != nil {
		return err
	}
	f.robots = slices.DeleteFunc(f.robots, func(robot *fleetRobot) bool { return robot == target })
	_, err := f.registry.Admin.RunCommand(ctx, "robot", "remove", target.fleetName, "--site", target.site.Name)
	return errors.Join(err, immutable.RemoveAll(target.DataDirectory))
}

func (f *fleet) stopRobot(ctx context.Context, target *fleetRobot, release func(context.Context) error) error {
	return runSteps(ctx, target.Kill, release, func(context.Context) error { return target.Start() })
}

// blockRobot leaves the robot its uplink, but no peer.
func (f *fleet) blockRobot(ctx context.Context, target *fleetRobot, release func(context.Context) error) error {
	hosts := []*link.Host{target.Host}
	peers := slices.DeleteFunc(target.site.Hosts(), func(host *link.Host) bool { return host == target.Host })
	f.testbed.Network.SetPartitioned(hosts, peers, true)
	defer f.testbed.Network.SetPartitioned(hosts, peers, false)
	return release(ctx)
}

func (f *fleet) interruptUplink(ctx context.Context, target *fleetRobot, release func(context.Context) error) error {
	target.site.Uplink().SetOutage(true)
	defer target.site.Uplink().SetOutage(false)
	return release(ctx)
}

// shiftClock stops the target too, so that a wrong clock has an offline robot to hide.
func (f *fleet) shiftClock(ctx context.Context, target *fleetRobot, release func(context.Context) error) error {
	node := drawElement(f.random, f.nodes)
	if err := node.clock.SetOffset(drawClockOffset(f.random)); err != nil {
		return err
	}
	return errors.Join(f.stopRobot(ctx, target, release), node.clock.SetOffset(0))
}

// restoreEarlierBackup returns the registry to before a release and an enrollment, while the target is off.
func (f *fleet) restoreEarlierBackup(ctx context.Context, target *fleetRobot, release func(context.Context) error) error {
	directory, version := filepath.Join(f.registry.Directory, "backup"), f.operator.Version
	if _, err := f.registry.Admin.RunCommand(ctx, "backup", "create", directory); err != nil {
		return err
	}
	var added *fleetRobot
	if len(f.robots) < maxFleetSize {
		var err error
		if added, err = f.addRobot(target.site, f.drawName(), ""); err != nil {
			return err
		}
	}

	return runSteps(ctx, release, f.operator.CreateTag, f.waitForFleet, target.Kill, f.replaceCluster, func(ctx context.Context) error {
		if added != nil {
			added.isListed = false
		}
		if err := f.restoreAndConfirm(ctx, directory); err != nil {
			return err
		}
		return f.operator.RecordRestoredTags(ctx, version)
	}, f.observeFleet, func(context.Context) error { return target.Start() })
}
