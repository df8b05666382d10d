package localcluster_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/localcluster"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
)

// clusterProcess is a running "wisp cluster up".
type clusterProcess struct {
	localcluster.Description
	t       *testing.T
	command *exec.Cmd
	// executable, unless empty, is the binary of the clients.
	executable string
	// environment has further variables of the clients.
	environment []string
}

type tagResult struct {
	Digest   string `json:"digest"`
	Sequence int    `json:"sequence"`
}

func startProcess(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stderr = t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

func startCluster(t *testing.T, directory string, flags ...string) *clusterProcess {
	cluster := &clusterProcess{t: t, command: startProcess(t, append([]string{testenv.BuildWisp(t), "cluster", "up", "--data-dir", directory}, flags...)...)}
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(filepath.Join(directory, localcluster.DescriptionFileName))
		return err == nil && json.Unmarshal(content, &cluster.Description) == nil && isRunning(cluster.Nodes[0].PID)
	}, waitTimeout, pollInterval)
	require.Equal(t, 1, cluster.FormatVersion)
	return cluster
}

func isRunning(pid int) bool { return syscall.Kill(pid, 0) == nil }

func stopProcess(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.NoError(t, command.Cancel())
	require.NoError(t, command.Wait())
}

func (c *clusterProcess) newClient() *client.Client {
	authorities, err := os.ReadFile(c.CAFile)
	require.NoError(c.t, err)
	roots, err := transport.ParseAuthorities(authorities)
	require.NoError(c.t, err)
	registry, err := client.New(client.Config{Endpoints: strings.Split(c.joinEndpoints(), ","), Token: c.AdminToken, Roots: roots})
	require.NoError(c.t, err)
	c.t.Cleanup(registry.Close)
	return registry
}

func (c *clusterProcess) joinEndpoints() string {
	var endpoints []string
	for _, node := range c.Nodes {
		endpoints = append(endpoints, node.Endpoint)
	}
	return strings.Join(endpoints, ",")
}

func (c *clusterProcess) runWisp(arguments ...string) (string, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(c.t.Context(), cmp.Or(c.executable, testenv.BuildWisp(c.t)), arguments...)
	command.Env = []string{"WISP_REGISTRY=" + c.joinEndpoints(), "WISP_CA_FILE=" + c.CAFile, "WISP_TOKEN=" + c.AdminToken, "HOME=" + c.t.TempDir(), "PATH=" + os.Getenv("PATH")}
	command.Env, command.Stderr = append(command.Env, c.environment...), &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("wisp %v: %w: %s", arguments, err, &errorOutput)
	}
	return string(output), err
}

func (c *clusterProcess) requireSuccess(arguments ...string) string {
	c.t.Helper()
	output, err := c.runWisp(arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *clusterProcess) requireFailure(expected string, arguments ...string) {
	c.t.Helper()
	_, err := c.runWisp(arguments...)
	require.ErrorContains(c.t, err, expected)
}

func (c *clusterProcess) runTagCommand(arguments ...string) (result tagResult) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.requireSuccess(append(arguments, "--json")...)), &result))
	return result
}

func (c *clusterProcess) waitUntilHealthy() {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		_, err := c.runWisp("cluster", "status")
		return err == nil
	}, waitTimeout, pollInterval)
}

func (c *clusterProcess) pushFile(content, reference string) tagResult {
	directory := c.t.TempDir()
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "file"), []byte(content), 0o644))
	return c.runTagCommand("push", "rootfs:"+directory, reference)
}

func TestClusterSurvivesNodeLossAndReopens(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "local cluster")
	cluster := startCluster(t, directory)
	require.Len(t, cluster.Nodes, 3)
	cluster.waitUntilHealthy()
	cluster.requireFailure("already running", "cluster", "up", "--data-dir", directory)

	node := cluster.Nodes[0]
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	require.Eventually(t, func() bool { return !isRunning(node.PID) }, waitTimeout, pollInterval)
	token := cluster.requireSuccess("token", "create", "--scope", "admin")
	require.Regexp(t, `^wisp_\w+\n$`, token)
	cluster.requireFailure("node1 has state unreachable", "cluster", "status")

	require.NoError(t, os.RemoveAll(node.DataDirectory))
	restarted := startProcess(t, node.Command...)
	cluster.waitUntilHealthy()
	stopProcess(t, restarted)
	stopProcess(t, cluster.command)
	require.False(t, isRunning(cluster.Nodes[1].PID))

	cluster.requireFailure("has node count 3, but 5", "cluster", "up", "--data-dir", directory, "--nodes", "5")
	startCluster(t, directory)
	cluster.AdminToken = token
	cluster.waitUntilHealthy()
}

func TestTagImageAndTokenCommands(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir(), "--nodes", "1")
	require.JSONEq(t, "[]", cluster.requireSuccess("tag", "list", "--json"))
	first, second := cluster.pushFile("one", "app:stable"), cluster.pushFile("two", "app:stable")
	require.Equal(t, second, cluster.runTagCommand("tag", "get", "app:stable"))
	cluster.requireFailure("expected sequence 1, actual sequence 2", "tag", "set", "app@"+first.Digest, "app:stable", "--if-sequence", "1")
	require.Equal(t, tagResult{first.Digest, 3}, cluster.runTagCommand("tag", "set", "app@"+first.Digest, "app:stable", "--if-sequence", "2"))
	require.Regexp(t, `app:stable +3 +`+first.Digest, cluster.requireSuccess("tag", "list", "app"))

	cluster.requireFailure("is tagged as stable", "image", "delete", "app@"+first.Digest)
	require.Contains(t, cluster.requireSuccess("image", "list"), second.Digest)
	cluster.requireSuccess("image", "delete", "app@"+second.Digest)
	require.NotContains(t, cluster.requireSuccess("image", "list"), second.Digest)
	cluster.requireSuccess("tag", "delete", "app:stable")
	cluster.requireFailure("tag app:stable not found", "tag", "get", "app:stable")
	require.Regexp(t, `3 +delete +`+first.Digest, cluster.requireSuccess("tag", "history", "app:stable"))
	cluster.requireFailure(`unknown command "remove"`, "tag", "remove", "app:stable")

	cluster.requireFailure(`invalid token scope "node"`, "token", "create", "--scope", "node")
	cluster.requireFailure("cannot have a site", "token", "create", "--scope", "push", "--site", "depot")
	siteToken := cluster.requireSuccess("token", "create", "--site", "depot")
	for line := range strings.Lines(cluster.requireSuccess("token", "list")) {
		if strings.Contains(line, "depot") {
			cluster.requireSuccess("token", "revoke", strings.Fields(line)[0])
		}
	}
	cluster.AdminToken = siteToken
	cluster.requireFailure("is revoked", "tag", "list")
}
