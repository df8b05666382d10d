package scenario

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"runtime"
	"time"

	"github.com/wisp-registry/wisp/internal/base/treediff"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	repository = "lab/app"
	// followedReference is the tag that every agent follows.
	followedReference = repository + ":stable"
)

// Options are the inputs of a run other than the scenario.
type Options struct {
	// Executable is the wisp binary under test.
	Executable string
	// Layout is the directory of the OCI layout that holds the scenario's tags.
	Layout string
	// Directory holds all state and logs. It is empty, or that of an earlier run with the same sites. The caller removes it.
	Directory string
	// SeedDirectory is as in testbed.Config.
	SeedDirectory string
	// SkipsTrees omits the comparison of mounted trees with containerd's.
	SkipsTrees bool
	Logger     *slog.Logger
}

// runner holds the state of one run. Steps run one at a time.
type runner struct {
	// maxIdleWait, unless zero, ends the wait for an idle uplink with a warning.
	maxIdleWait time.Duration
	Options
	scenario *Scenario
	testbed  *testbed.Testbed
	sites    []*site
	// releases is the history of followedReference, oldest first.
	releases []release
	// pushedDigests and expectedTrees are keyed by layout tag.
	pushedDigests map[string]string
	expectedTrees map[string]treediff.Tree
}

type site struct {
	*testbed.Site
	down  link.Conditions
	group SiteGroup
	// reference is the tag that the site's agents follow.
	reference string
}

type release struct {
	layoutTag string
	image     testbed.Image
}

// Run runs scenario, which Parse returned. It stops at the first failure or wrong
// result, but continues after an exceeded limit. The report always holds the
// completed steps; the error is nil only if the whole scenario passed.
func Run(ctx context.Context, scenario *Scenario, options Options) (*Report, error) {
	r := &runner{Options: options, scenario: scenario, pushedDigests: map[string]string{}, expectedTrees: map[string]treediff.Tree{}}
	report := &Report{Version: reportVersion, Seed: scenario.Seed, Steps: []StepResult{}}
	err := r.runScenario(ctx, report)
	for index, step := range report.Steps {
		for _, violation := range step.Violations {
			err = errors.Join(err, fmt.Errorf("step %d: %s", index+1, violation))
		}
	}
	if report.HasPassed = err == nil; err != nil {
		report.Error = err.Error()
	}
	return report, err
}

func (r *runner) runScenario(ctx context.Context, report *Report) (err error) {
	if err := r.checkInputs(); err != nil {
		return err
	}
	r.Logger.Info("starting the registry", "nodes", r.scenario.NodeCount, "directory", r.Directory)
	r.testbed, err = testbed.Start(ctx, testbed.Config{
		Executable: r.Executable, Directory: r.Directory, SeedDirectory: r.SeedDirectory, Seed: r.scenario.Seed,
		NodeCount: r.scenario.NodeCount, EdgeCount: r.scenario.EdgeCount, ZoneCount: r.scenario.ZoneCount,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.testbed.Close()) }()

	ctx = r.testbed.Context()
	if err := r.startSites(ctx); err != nil {
		return fmt.Errorf("start the sites: %w", err)
	}
	for index, step := range r.scenario.Steps {
		r.Logger.Info("starting a step", "step", index+1, "action", step.formatName())
		if err := r.runStep(ctx, step, report); err != nil {
			return fmt.Errorf("step %d (%s): %w", index+1, step.formatName(), err)
		}
	}
	return nil
}

// checkInputs reports a missing program or tag before any process starts.
func (r *runner) checkInputs() error {
	if _, err := exec.LookPath("containerd"); err != nil {
		return fmt.Errorf("verification requires containerd: %w", err)
	}
	for _, step := range append([]Step{{Tag: r.scenario.InitialTag}}, r.scenario.Steps...) {
		if step.Tag == "" {
			continue
		}
		if _, err := openImage(r.Layout, step.Tag); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) withStepTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	seconds := r.scenario.StepTimeoutSeconds
	return context.WithTimeoutCause(ctx, convertSeconds(seconds), fmt.Errorf("exceeded step_timeout_seconds = %g", seconds))
}

// startSites returns once every site has a leader, full membership and an idle uplink.
func (r *runner) startSites(ctx context.Context) error {
	ctx, cancel := r.withStepTimeout(ctx)
	defer cancel()
	for _, group := range r.scenario.Sites {
		for range max(group.Count, 1) {
			if err := r.addSite(ctx, fmt.Sprintf("site%d", len(r.sites)+1), followedReference, group); err != nil {
				return err
			}
		}
	}
	if r.scenario.InitialTag != "" {
		if err := r.seedRobots(ctx, Step{Tag: r.scenario.InitialTag}); err != nil {
			return err
		}
	}
	r.Logger.Info("starting the agents", "sites", len(r.sites), "robots", len(r.listRobots()))
	if err := testbed.RunForEach(ctx, runtime.GOMAXPROCS(0), r.sites, startAgents); err != nil {
		return err
	}
	return r.waitForIdleUplinks(ctx)
}

func (r *runner) addSite(ctx context.Context, name, reference string, group SiteGroup) error {
	uplink := group.Uplink.buildConfig()
	added, err := r.testbed.AddSite(ctx, name, uplink, group.LAN.buildConfig())
	if err != nil {
		return err
	}
	s := &site{Site: added, down: uplink.Down, group: group, reference: reference}
	r.sites = append(r.sites, s)
	for range group.RobotCount {
		if err := s.addFollower(); err != nil {
			return err
		}
	}
	return nil
}

func (s *site) addFollower() error {
	_, err := s.AddRobot("--follow", s.reference)
	return err
}

func (r *runner) seedRobots(ctx context.Context, initial Step) error {
	if err := r.stageImage(ctx, initial); err != nil {
		return err
	}
	if _, err := r.releaseImage(ctx, initial); err != nil {
		return err
	}
	r.Logger.Info("seeding the robots", "tag", initial.Tag)
	return r.testbed.SeedRobots(ctx, followedReference, r.listRobots())
}

func startAgents(ctx context.Context, s *site) error {
	for _, robot := range s.Robots() {
		if err := robot.Start(); err != nil {
			return err
		}
	}
	return waitForMembership(ctx, s)
}

func (r *runner) listRobots() []*testbed.Robot {
	var robots []*testbed.Robot
	for _, s := range r.sites {
		robots = append(robots, s.Robots()...)
	}
	return robots
}

func (r *runner) getCurrentRelease() release { return r.releases[len(r.releases)-1] }
