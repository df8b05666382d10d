package scenario

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/link"
	"github.com/wisp-registry/wisp/internal/lab/monitor"
	"github.com/wisp-registry/wisp/internal/lab/testbed"
)

const (
	// executableVariable passes the wisp binary to the copy of the test that runs in its own namespaces.
	executableVariable = "FLEET_TEST_EXECUTABLE"
	registryIP         = "192.0.2.1"
	monitorPort        = 7462
)

func TestFleetRunsThroughAGateway(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "containerd")
	executable := os.Getenv(executableVariable)
	if executable == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), executableVariable+"="+testenv.BuildWisp(t))
		child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
		output, err := child.CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}

	testenv.AllowImmutableFiles(t)
	content, err := os.ReadFile(filepath.Join(scenarioDirectory, "fleet", "smoke.toml"))
	require.NoError(t, err)
	fleet, err := ParseFleet(content)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options := FleetOptions{
		Options:  Options{Executable: executable, Layout: writeLayout(t), Directory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil))},
		Registry: startRemoteRegistry(t, executable), ControllerAddress: listener.Addr().String(), ShardCount: 3,
	}
	var shards errgroup.Group
	for index := range options.ShardCount {
		shards.Go(func() error { return RunShard(t.Context(), fleet, options, index) })
	}

	reportPath := filepath.Join(t.TempDir(), "report.json")
	profileDirectory := t.TempDir()
	report, err := RunController(t.Context(), fleet, options, listener, ControllerOptions{ReportPath: reportPath, ProfileDirectory: profileDirectory, MonitorPort: monitorPort})

	require.NoError(t, err)
	require.NoError(t, shards.Wait())
	content, err = os.ReadFile(reportPath)
	require.NoError(t, err)
	var stored FleetReport
	require.NoError(t, json.Unmarshal(content, &stored))
	require.Equal(t, *report, stored)
	update := report.Steps[0]
	require.NotEmpty(t, update.Hosts[1].BusyPercents)
	require.Equal(t, fleet.RobotCount, update.VerifiedRobotCount)
	require.Len(t, update.Sites, fleet.SiteCount)
	require.Len(t, update.Faults, 2)
	require.Greater(t, update.Nodes["core1"].Usage[usageSegmentBytes], float64(fleet.SiteCount)*float64(fleet.Steps[0].ChangeBytes))
	for _, key := range []string{usageCPU, usagePuts, usagePutBytes, usageEndedSessions} {
		require.Positive(t, update.Nodes["core1"].Usage[key], key)
	}
	for _, pattern := range []string{"cpu-*.pprof", "heap-*.pprof"} {
		paths, err := filepath.Glob(filepath.Join(profileDirectory, "step1", "core1", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
	}
	for _, site := range update.Sites {
		require.Greater(t, site.Down.PayloadBytes, fleet.Steps[0].ChangeBytes)
	}
}

// startRemoteRegistry starts one node, its gateway and its monitor in this process's network namespace, which must be new.
func startRemoteRegistry(t *testing.T, executable string) testbed.RemoteRegistry {
	loopback := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}
	require.NoError(t, netlink.LinkSetUp(loopback))
	require.NoError(t, netlink.AddrAdd(loopback, &netlink.Addr{IPNet: netlink.NewIPNet(net.ParseIP(registryIP))}))
	directory := t.TempDir()
	registry := testbed.RemoteRegistry{Endpoints: []string{"https://" + registryIP + ":7443"}, CAFile: filepath.Join(directory, "ca.pem"), GatewayPort: 7460}
	gateway, err := net.Listen("tcp", fmt.Sprint(registryIP, ":", registry.GatewayPort))
	require.NoError(t, err)
	go func() { _ = link.ServeGateway(t.Context(), gateway) }() // The shards report its failure.
	monitorListener, err := net.Listen("tcp", fmt.Sprint(registryIP, ":", monitorPort))
	require.NoError(t, err)
	socketPath := filepath.Join(directory, "debug")
	go func() { _ = monitor.Serve(t.Context(), monitorListener, socketPath) }() // The controller reports its failure.

	_, err = testbed.NewLocalClient(executable).RunCommand(t.Context(), "registry", "init", "--output-dir", directory, "--node", "node="+registryIP+":7443")
	require.NoError(t, err)
	token, err := os.ReadFile(filepath.Join(directory, "admin-token"))
	require.NoError(t, err)
	registry.AdminToken = strings.TrimSpace(string(token))
	node := exec.CommandContext(t.Context(), executable, "registry", "serve", "--config", filepath.Join(directory, "node", "config.toml"), "--data-dir", t.TempDir(), "--debug-socket", socketPath)
	require.NoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The end of the test kills it.
	return registry
}
