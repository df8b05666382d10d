package runtimes_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
