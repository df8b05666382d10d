// Package demo rolls two builds out from a local registry cluster to a site of agent processes, and shows a third one
// stopped at its canary.
package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wisp-registry/wisp/internal/base/immutable"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// RobotCount is the size of the demonstration's site.
	RobotCount = 4
	reference  = "robot:stable"
	timeout    = 10 * time.Minute
)

// Result is the cost of one rollout.
type Result struct {
	Description string `json:"description"`
	// UplinkBytes is the TCP payload between the site and the registry, in both directions.
	UplinkBytes int64 `json:"uplink_bytes"`
	// LayerPullBytes is the size of the changed gzip layer times RobotCount.
	LayerPullBytes int64 `json:"layer_pull_bytes"`
	// RollbackReason is set for the build that the registry has rolled back.
	RollbackReason string `json:"rollback_reason,omitempty"`
}

type demo struct {
	executable  string
	directory   string
	environment []string
	uplink      relay.Uplink
	agents      sync.WaitGroup
}

// Run runs the demonstration in a temporary directory, using the wisp binary at executable.
func Run(ctx context.Context, executable string, progress io.Writer) ([]Result, error) {
	directory, err := os.MkdirTemp("", "wisp-demo-")
	if err != nil {
		return nil, err
	}
	defer immutable.RemoveAll(directory)
	fmt.Fprintf(progress, "Starting %d registry nodes and a site of %d robots\n", localcluster.DefaultNodeCount, RobotCount)
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Executable: executable, Directory: filepath.Join(directory, "registry"), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	endpoints := cluster.ClientConfig.Endpoints
	d := &demo{executable: executable, directory: directory, environment: []string{
		"WISP_REGISTRY=" + strings.Join(endpoints, ","), "WISP_TOKEN=" + cluster.AdminToken, "WISP_CA_FILE=" + cluster.CAFile,
		"HOME=" + directory, "PATH=" + os.Getenv("PATH"), "WISP_DEMO_PROGRAM=" + executable, "WISP_CONFIG_FILE=" + os.DevNull,
	}}
	defer d.agents.Wait()
	ctx, cancelTimeout := context.WithTimeout(ctx, timeout)
	defer cancelTimeout()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := d.startSite(ctx, endpoints, fail); err != nil {
		return nil, err
	}
	results := []Result{{Description: "first install"}, {Description: "update"}}
	for index := range results {
		fmt.Fprintf(progress, "Pushing build %d and waiting until every robot has verified it\n", index+1)
		if err := d.rollOutBuild(ctx, index+1, &results[index]); err != nil {
			return nil, err
		}
	}
	fmt.Fprintf(progress, "Releasing build %d, which fails after its start, to one canary robot\n", badBuildNumber)
	stopped, err := d.rollOutBadBuild(ctx)
	return append(results, stopped), err
}

func (d *demo) runCommand(ctx context.Context, arguments ...string) (string, error) {
	var standardError strings.Builder
	command := exec.CommandContext(ctx, d.executable, arguments...)
	command.Env, command.Stderr, command.SysProcAttr = d.environment, &standardError, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.Output()
	if ctx.Err() != nil {
		return "", context.Cause(ctx)
	}
	if err != nil {
		return "", fmt.Errorf("wisp %s: %w\n%s", arguments[0], err, &standardError)
	}
	return string(output), nil
}

func (d *demo) getRobotDirectory(index int) string {
	return filepath.Join(d.directory, fmt.Sprint("robot-", index))
}

// startSite starts agents that run until ctx ends. fail receives the error of an agent that exits.
func (d *demo) startSite(ctx context.Context, endpoints []string, fail func(error)) error {
	token, err := d.runCommand(ctx, "token", "create", "--site", "warehouse")
	if err != nil {
		return err
	}
	tokenPath := filepath.Join(d.directory, "site.token")
	if err := os.WriteFile(tokenPath, []byte(token), 0o600); err != nil {
		return err
	}
	relays := make([]string, len(endpoints))
	for index, endpoint := range endpoints {
		if relays[index], err = d.uplink.AddEndpoint(ctx, "127.0.0.1:0", endpoint); err != nil {
			return err
		}
	}
	for index := range RobotCount {
		d.agents.Go(func() {
			_, err := d.runCommand(ctx, "agent", "--data-dir", d.getRobotDirectory(index), "--listen", "127.0.0.1:0",
				"--follow", reference, "--token-file", tokenPath, "--registry", strings.Join(relays, ","),
				"--on-activate", d.formatHook(index, activationHook), "--health-check", d.formatHook(index, healthCheck), "--health-interval", "1s", "--health-failures", "1")
			fail(err)
		})
	}
	return nil
}

func (d *demo) rollOutBuild(ctx context.Context, buildNumber int, result *Result) (err error) {
	rootDirectory := filepath.Join(d.directory, "rootfs")
	if err := writeBuild(rootDirectory, d.executable, buildNumber); err != nil {
		return err
	}
	initialBytes := d.uplink.CountBytes()
	if _, err := d.runCommand(ctx, "push", "rootfs:"+rootDirectory, reference); err != nil {
		return err
	}
	for index := range RobotCount {
		for !d.isReady(ctx, index, uint64(buildNumber)) {
			if err := notify.Sleep(ctx, 100*time.Millisecond); err != nil {
				return fmt.Errorf("wait for robot %d: %w", index, err)
			}
		}
	}
	if _, err := d.runCommand(ctx, "rollout", "wait", reference, "--active"); err != nil {
		return err
	}
	result.UplinkBytes = d.uplink.CountBytes() - initialBytes
	layerSize, err := measureLayerSize(rootDirectory)
	result.LayerPullBytes = layerSize * RobotCount
	return err
}

func (d *demo) isReady(ctx context.Context, robotIndex int, sequence uint64) bool {
	// The command fails until the agent has created its store.
	output, err := d.runCommand(ctx, "status", "--json", "--data-dir", d.getRobotDirectory(robotIndex))
	var status struct{ Images []protocol.ImageStatus }
	return err == nil && json.Unmarshal([]byte(output), &status) == nil && len(status.Images) == 1 && status.Images[0].Sequence == sequence
}
