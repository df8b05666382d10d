package scenario

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

// unpackConcurrency limits the unpacked images on the controller's disk.
const unpackConcurrency = 3

// ControllerOptions are the inputs that only the controller has.
type ControllerOptions struct {
	// KillCommand and RestartCommand are the shell commands that inject and undo the kill-node fault. They get its
	// target in the variable WISP_LAB_TARGET.
	KillCommand, RestartCommand string
	// ReportPath is the JSON file that is replaced after every step and after a failure.
	ReportPath string
	// ProfileDirectory, unless empty, receives stepNUMBER/NODE, the directory of each monitor.Target.
	ProfileDirectory string
	// MonitorPort is where monitor.Serve listens on the machine of each node.
	MonitorPort uint16
	// BeforeStepCommand, unless empty, is a shell command that runs after a step's staging, when all shards are waiting for it.
	BeforeStepCommand string
}

// controller pushes the images, moves the tags and merges the results of the shards.
type controller struct {
	runner
	barrier
	fleet    *Fleet
	registry testbed.RemoteRegistry
	ControllerOptions
	// treeDigests maps each step's layout tag to the digest of containerd's tree.
	treeDigests sync.Map
}

// RunController runs fleet with the shards that connect to listener. The registry must be new. The report
// holds the completed steps and the shards that completed a failed one.
// The error is nil only if every robot's result was correct.
func RunController(ctx context.Context, fleet *Fleet, options FleetOptions, listener net.Listener, controllerOptions ControllerOptions) (*FleetReport, error) {
	c := &controller{
		runner: runner{
			Options: options.Options, scenario: &Scenario{StepTimeoutSeconds: fleet.StepTimeoutSeconds},
			testbed:       &testbed.Testbed{Admin: options.Registry.NewAdminClient(options.Executable)},
			pushedDigests: map[string]string{},
		},
		barrier: newBarrier(options.ShardCount),
		fleet:   fleet, registry: options.Registry, ControllerOptions: controllerOptions,
	}
	server := &http.Server{Handler: c.newHandler(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // If it fails, waitForShards times out.
	report := &FleetReport{Version: reportVersion}
	if err := c.runSteps(ctx, report); err != nil {
		report.Error = err.Error()
		return report, errors.Join(err, c.writeReport(report), server.Close())
	}
	return report, server.Shutdown(ctx)
}

func (c *controller) writeReport(report *FleetReport) error {
	content, err := json.Marshal(report)
	if err != nil {
		return err
	}
	return durable.WriteFile(c.ReportPath, content, 0o644)
}

func (c *controller) runSteps(ctx context.Context, report *FleetReport) error {
	if err := c.writeReport(report); err != nil {
		return err
	}
	if err := c.startShards(ctx); err != nil {
		return fmt.Errorf("start the shards: %w", err)
	}
	for index, step := range c.fleet.Steps {
		c.Logger.Info("starting a step", "step", index+1)
		if err := c.runFleetStep(ctx, step, report); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	c.releaseShards(nil)
	return nil
}

func isNodeFault(fault FleetFault) bool { return fault.Action == faultKillNode }

func (s FleetStep) findNodeFault() (FleetFault, bool) {
	if index := slices.IndexFunc(s.Faults, isNodeFault); index >= 0 {
		return s.Faults[index], true
	}
	return FleetFault{}, false
}

// startShards pushes the initial images and unpacks the expected trees before it needs any shard,
// so the machines of the shards may start afterward.
func (c *controller) startShards(ctx context.Context) error {
	ctx, cancel := c.withStepTimeout(ctx)
	defer cancel()
	for _, step := range c.fleet.Steps {
		if slices.ContainsFunc(step.Faults, isNodeFault) && (c.KillCommand == "" || c.RestartCommand == "") {
			return errors.New("fault kill-node requires the commands that kill and restart a node")
		}
	}
	if err := c.testbed.WaitForRegistry(ctx); err != nil {
		return err
	}
	for _, tag := range slices.Backward(c.fleet.InitialTags) {
		if _, err := c.pushImage(ctx, tag, formatStagedReference(tag)); err != nil {
			return err
		}
	}
	err := testbed.RunForEach(ctx, unpackConcurrency, c.fleet.Steps, func(ctx context.Context, step FleetStep) error {
		if step.Action == actionIdle {
			return nil
		}
		tree, err := c.unpackTree(ctx, step.Tag)
		c.treeDigests.Store(step.Tag, ComputeTreeDigest(tree))
		return err
	})
	if err != nil {
		return err
	}
	if err := c.pullInitialImages(ctx, c.fleet, filepath.Join(c.Directory, "pulled")); err != nil { // The registry encodes the seeds now.
		return err
	}
	c.Logger.Info("waiting for the shards")
	if _, err := c.waitForShards(ctx); err != nil {
		return err
	}
	c.releaseShards(nil)
	c.Logger.Info("waiting for the sites to start")
	_, err = c.waitForShards(ctx)
	return err
}

// stageRelease pushes the image of step under a tag that no robot follows, and waits for step.StagingSeconds.
func (c *controller) stageRelease(ctx context.Context, step FleetStep) error {
	if _, err := c.pushImage(ctx, step.Tag, formatStagedReference(step.Tag)); err != nil {
		return err
	}
	return notify.Sleep(ctx, convertSeconds(step.StagingSeconds))
}

// runFleetStep runs step on all shards, appends its result to report, and restarts the nodes that step killed.
func (c *controller) runFleetStep(ctx context.Context, step FleetStep, report *FleetReport) error {
	ctx, cancel := c.withStepTimeout(ctx)
	defer cancel()
	if step.Action == actionRelease {
		if err := c.stageRelease(ctx, step); err != nil {
			return err
		}
	}
	c.releaseShards(nil)
	if _, err := c.waitForShards(ctx); err != nil {
		return err
	}
	stepNumber := len(report.Steps) + 1
	if err := runShellCommand(ctx, c.BeforeStepCommand, fmt.Sprint("WISP_LAB_STEP=", stepNumber)); err != nil {
		return err
	}
	finishRecordings, err := c.startRecordings(ctx, filepath.Join(c.ProfileDirectory, fmt.Sprint("step", stepNumber)))
	if err != nil {
		return err
	}
	moves, err := c.moveTags(ctx, step)
	if err != nil {
		return err
	}
	moveTime := time.Now()
	if len(moves) > 0 {
		moveTime = moveTime.Add(-moves[0].Age)
	}
	c.releaseShards(moves)
	c.Logger.Info("waiting for the results")
	var messages []shardMessage
	stopProbe := c.startStatusProbe(ctx)
	host, err := measureHost(ctx, func() (err error) {
		messages, err = c.waitForResults(ctx, step)
		return err
	})
	result := mergeResults(cmp.Or(step.Name, step.buildStep().formatName()), messages)
	result.IdleSeconds, result.ControllerHost, result.MoveTime, result.StatusSeconds = step.Seconds, host, moveTime.UTC(), stopProbe()
	var recordingErr error
	result.Nodes, recordingErr = finishRecordings(moveTime)
	if err == nil && step.Action != actionIdle {
		result.MoveSeconds = moves[0].Age.Seconds()
		expectedDigest, _ := c.treeDigests.Load(step.Tag)
		result.VerifiedRobotCount, err = verifyTreeDigests(messages, expectedDigest.(string), c.fleet.RobotCount)
		if err == nil {
			err = c.waitForReports(ctx)
		}
	}
	report.Steps = append(report.Steps, result)
	c.Logger.Info("finished a step", "name", result.Name, "verified_robots", result.VerifiedRobotCount, "summary", fmt.Sprintf("%+v", result.Summary))
	if err := errors.Join(err, recordingErr, c.writeReport(report)); err != nil || !slices.ContainsFunc(step.Faults, isNodeFault) {
		return err
	}
	if err := step.runFaultCommand(ctx, c.RestartCommand); err != nil {
		return err
	}
	return c.testbed.WaitForRegistry(ctx)
}

// moveTags moves all followed tags at once. A push moves the most popular tag at its end, and the others follow.
func (c *controller) moveTags(ctx context.Context, step FleetStep) ([]tagMove, error) {
	if step.Action == actionIdle {
		return nil, nil
	}
	moves := make([]tagMove, c.fleet.TagCount)
	if step.Action == actionPush {
		var err error
		if moves[0].Image.Tag, err = c.pushImage(ctx, step.Tag, formatFleetReference(0)); err != nil {
			return nil, err
		}
	}
	if fault, found := step.findNodeFault(); found && fault.AfterSeconds == 0 { // No site may learn of a promotion from that node.
		if err := step.runFaultCommand(ctx, c.KillCommand); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	var group errgroup.Group
	for index := range moves {
		image := &moves[index].Image
		if image.Reference = formatFleetReference(index); image.Digest == "" {
			group.Go(func() (err error) {
				image.Tag, err = testbed.RunJSON[testbed.Tag](ctx, c.testbed.Admin, "tag", "set", repository+"@"+c.pushedDigests[step.Tag], image.Reference)
				return err
			})
		}
	}
	err := group.Wait()
	for index := range moves {
		moves[index].Age = time.Since(start)
	}
	return moves, err
}

func (c *controller) waitForResults(ctx context.Context, step FleetStep) ([]shardMessage, error) {
	if fault, _ := step.findNodeFault(); fault.AfterSeconds > 0 {
		if err := notify.Sleep(ctx, convertSeconds(fault.AfterSeconds)); err != nil {
			return nil, err
		}
		if err := step.runFaultCommand(ctx, c.KillCommand); err != nil {
			return nil, err
		}
	}
	return c.waitForShards(ctx)
}

func (s FleetStep) runFaultCommand(ctx context.Context, script string) error {
	fault, _ := s.findNodeFault()
	return runShellCommand(ctx, script, "WISP_LAB_TARGET="+fault.formatTarget())
}

// runShellCommand adds variable, which has the form NAME=VALUE, to the environment of script.
func runShellCommand(ctx context.Context, script, variable string) error {
	command := exec.CommandContext(ctx, "sh", "-c", script)
	command.Env, command.Stderr = append(os.Environ(), variable), os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("run %q: %w", script, err)
	}
	return nil
}
