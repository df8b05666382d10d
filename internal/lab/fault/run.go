// Package fault runs a registry and sites as real processes under a workload and seeded faults, and records
// a history for the checkers. It requires root. See docs/internals/fault-testing.md.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
	"github.com/wisp-registry/wisp/internal/lab/fault/workload"
	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	historyFile      = "history.jsonl"
	defaultNodeCount = 3
)

// Options describe one run.
type Options struct {
	// Executable is the wisp binary under test.
	Executable string
	// Release3Executable is the wisp binary of release 3, for the schedules that NeedsRelease3 selects.
	Release3Executable string
	// Directory receives the disks, which are removed afterward, and the history and logs, which are not.
	Directory string
	Schedule  string
	// Seed determines the draws of every client and fault. Process timing still varies between runs.
	Seed uint64
	// Duration is the time during which operations and faults start. Recovery and audits follow it.
	Duration time.Duration
}

type run struct {
	Options
	schedule     schedule
	recorder     *history.Recorder
	testbed      *testbed.Testbed
	registry     *workload.Registry
	nodes, edges machines
	sites        []*site
	// rolloutSites get their updates from releaser, which is nil without them.
	rolloutSites []*site
	releaser     *workload.Releaser
	// cleanups run in reverse order, after all processes have exited.
	cleanups []func() error
}

// RecordRun performs a run and returns its history. After an error, the history covers the run until then.
func RecordRun(ctx context.Context, options Options) (_ history.History, err error) {
	r := &run{Options: options}
	if r.schedule, err = getSchedule(options.Schedule); err != nil {
		return nil, err
	}
	if r.Directory, err = filepath.Abs(r.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(r.Directory, 0o755); err != nil {
		return nil, err
	}
	historyPath := filepath.Join(r.Directory, historyFile)
	if r.recorder, err = history.OpenRecorder(historyPath); err != nil {
		return nil, err
	}
	err = errors.Join(r.runOnTestbed(ctx), r.recorder.Close())
	for _, cleanup := range slices.Backward(r.cleanups) {
		err = errors.Join(err, cleanup())
	}
	recorded, loadErr := history.LoadFiles(historyPath)
	return recorded, errors.Join(err, loadErr)
}

func (r *run) runOnTestbed(ctx context.Context) (err error) {
	r.testbed, err = testbed.Start(ctx, testbed.Config{
		Executable: r.Executable, Directory: r.Directory, NodeCount: cmp.Or(r.schedule.nodeCount, defaultNodeCount), Seed: r.Seed,
		ZoneCount: r.schedule.zoneCount, EdgeCount: r.schedule.edgeCount, PrepareNode: r.addNode,
	})
	if err != nil {
		return err
	}
	// Clients see a crash as a plain cancellation, so their operations count as interrupted.
	runContext, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(r.testbed.Context(), cancel)
	err = runSteps(runContext, r.startWorkload, r.startRolloutSites, r.takeSnapshots, r.runLoad, r.auditFinalState)
	if crash := context.Cause(r.testbed.Context()); crash != nil && ctx.Err() == nil {
		r.recorder.RecordOperation(history.Operation{Kind: history.KindCrash, Start: time.Now(), Outcome: history.OutcomeFailed, Error: crash.Error()})
		err = workload.ErrViolation
	}
	return errors.Join(err, r.testbed.Close())
}

func (r *run) startWorkload(ctx context.Context) error {
	directory, err := r.mountClientDirectory()
	if err != nil {
		return err
	}
	config := workload.Config{
		Admin: r.testbed.Admin, Recorder: r.recorder, Directory: directory, Seed: r.Seed, Mix: r.schedule.mix, HasEdits: r.schedule.hasEdits,
		HasRetention: r.schedule.hasRetention, HasOverlap: r.schedule.hasOverlap, HasPauses: r.schedule.hasPauses,
		ConstantFileCount: r.schedule.constantFileCount, EdgeEndpoints: testbed.ListEndpoints(r.testbed.Edges),
		HasDatagramCredits: r.schedule.hasDatagramCredits, ReleaseMix: r.schedule.releaseMix,
	}
	if r.registry, err = workload.NewRegistry(ctx, config); err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, func() error { r.registry.Close(); return nil })
	for index := range r.schedule.siteCount {
		added, err := r.addSite(ctx, fmt.Sprintf("site%d", index+1), r.schedule.getUplinkConditions(index))
		if err != nil {
			return err
		}
		r.sites = append(r.sites, added)
	}
	return testbed.RunForEach(ctx, -1, r.sites, func(ctx context.Context, s *site) error { return s.startRobots(ctx) })
}

// mountClientDirectory gives clients a tmpfs, because each pull and export syncs its whole filesystem.
func (r *run) mountClientDirectory() (string, error) {
	directory := filepath.Join(r.Directory, "clients")
	if err := os.Mkdir(directory, 0o755); err != nil {
		return "", err
	}
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, ""); err != nil {
		return "", fmt.Errorf("mount a tmpfs on %s: %w", directory, err)
	}
	r.cleanups = append(r.cleanups, func() error { return errors.Join(unix.Unmount(directory, unix.MNT_DETACH), os.Remove(directory)) })
	return directory, nil
}

func (r *run) listRobots() (robots machines) {
	for _, s := range slices.Concat(r.sites, r.rolloutSites) {
		robots = append(robots, s.robots...)
	}
	return robots
}

// takeSnapshots gives every disk a state to roll back to. This power loss is not counted as a fault.
func (r *run) takeSnapshots(ctx context.Context) error {
	all := slices.Concat(r.nodes, r.edges, r.listRobots())
	return runSteps(ctx,
		all.bindStep(func(m *machine, ctx context.Context) error { return m.powerOff(ctx, (*disk.Disk).DropUnsyncedWrites) }),
		all.bindStep((*machine).restartDaemon), r.registry.AuditAnchors, r.registry.WaitUntilHealthy)
}

func (r *run) runLoad(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	load, cancel := context.WithTimeout(ctx, r.Duration)
	defer cancel()
	group.Go(func() error { return r.registry.RunClients(ctx, load) })
	if len(r.schedule.registryActions) > 0 {
		group.Go(func() error { return r.runRegistryFaults(ctx, load) })
	}
	if len(r.schedule.nodeActions) > 0 {
		for nodeIndex := range r.nodes {
			group.Go(func() error { return r.runNodeFaults(ctx, load, nodeIndex) })
		}
	}
	if len(r.schedule.edgeActions) > 0 {
		group.Go(func() error { return r.runEdgeFaults(ctx, load) })
	}
	if r.schedule.runOperator != nil {
		group.Go(func() error { return r.schedule.runOperator(r, ctx, load) })
	}
	if r.releaser != nil {
		group.Go(func() error { return r.runRolloutOperator(ctx, load) })
	}
	for _, s := range r.sites {
		group.Go(func() error { return s.runUpdates(ctx, load) })
	}
	for _, robot := range r.listRobots() {
		group.Go(func() error { return robot.observer.RunObserver(ctx, load, r.Seed) })
		if r.schedule.hasPullers {
			group.Go(func() error { return robot.observer.RunPuller(ctx, load, r.Seed) })
		}
	}
	return group.Wait()
}

func (r *run) auditFinalState(ctx context.Context) error {
	for _, robot := range r.listRobots() {
		robot.observer.RecordLocalState(ctx)
	}
	return r.registry.AuditFinalState(ctx)
}
