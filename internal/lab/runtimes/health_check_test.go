package runtimes_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/activation"
	"github.com/wisp-registry/wisp/internal/agent/snapshotter"
)

// sleepCommand ignores SIGTERM as a container's PID 1.
const sleepCommand = "exec /bin/busybox sleep 600"

// startBlockedHealthCheck returns an agent once the container of its health check runs. Only the first attempt starts a container.
func (e *engine) startBlockedHealthCheck(hookTimeout string) *exec.Cmd {
	check := "! mkdir checked || " + strings.Join(e.prefixes[e.name+" run"], " ") + " --name check " + containerdName + " '" + sleepCommand + "'"
	agent := e.startAgent("--containerd-address=", "--"+e.name+"-address", e.socketPath, "--hook-timeout", hookTimeout, "--health-check", check)
	e.pushBuild("first")
	e.waitForOutput("check", e.name, "ps", "--format", "{{.Names}}")
	return agent
}

// killContainers also waits for the clients and podman's cleanup processes, which write to the fixture's directory after a container has ended.
func (e *engine) killContainers() {
	for containerID := range strings.FieldsSeq(e.runProgram(e.name, "ps", "--quiet", "--no-trunc")) {
		e.runProgram(e.name, "kill", containerID)
		e.waitUntil(func(t *assert.CollectT) {
			paths, _ := filepath.Glob("/proc/[0-9]*/cmdline") // The pattern is valid.
			for _, path := range paths {
				if commandLine, err := os.ReadFile(path); err == nil && strings.Contains(string(commandLine), e.directory+"/") {
					require.NotRegexp(t, containerID+"|"+sleepCommand+"\x00", string(commandLine))
				}
			}
		})
	}
}

func TestHealthCheckTimeoutKillsOnlyTheContainerOfTheCheck(t *testing.T) {
	forEachEngine(t, func(_ *testing.T, e *engine) {
		e.startBlockedHealthCheck("15s")
		e.runProgram(e.name+" run", "--detach", "--name", "application", containerdName, sleepCommand)
		defer e.killContainers()

		e.waitUntil(func(t *assert.CollectT) {
			require.Equal(t, "application", e.runProgram(e.name, "ps", "--format", "{{.Names}}"))
		})
	})
}

func TestContainerOfAHealthCheckEndsWithAKilledAgent(t *testing.T) {
	forEachEngine(t, func(_ *testing.T, e *engine) {
		agent := e.startBlockedHealthCheck("10m")
		e.runProgram(e.name+" run", "--detach", "--name", "application", containerdName, sleepCommand)
		defer e.killContainers()
		require.NoError(e.t, agent.Process.Kill())

		e.waitUntil(func(t *assert.CollectT) {
			require.Equal(t, "application", e.runProgram(e.name, "ps", "--all", "--format", "{{.Names}}"))
		})
	})
}

// Docker's containerd image store creates such a container.
func TestContainerWithoutAnImageNameIsFoundByItsSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startDaemon("containerd")
	f.startAgent()
	f.rollOutBuild("first")
	parent := strings.Fields(f.runProgram("ctr", "snapshots", "--snapshotter", "wisp", "tree"))[0]
	for _, arguments := range []string{"prepare setup " + parent, "commit check-init setup", "prepare check check-init"} {
		f.runProgram("ctr", append([]string{"snapshots", "--snapshotter", "wisp"}, strings.Fields(arguments)...)...)
	}
	f.runProgram("ctr", "containers", "create", "--rootfs", f.directory+"/build", "check", "true")

	runtime, err := snapshotter.NewRuntime(snapshotter.Options{Address: f.directory + "/containerd.sock", Namespace: filepath.Base(f.directory)})
	require.NoError(t, err)
	containers, err := runtime.ListContainers(t.Context())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(containers, func(c activation.Container) bool { return c.ID == "check" && c.Image == containerdName }), containers)
}
