package runtimes_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/testenv"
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

func TestHealthCheckTimeoutKillsOnlyTheContainerOfTheCheck(t *testing.T) {
	forEachEngine(t, func(_ *testing.T, e *engine) {
		e.startBlockedHealthCheck("15s")
		e.runProgram(e.name+" run", "--detach", "--name", "application", containerdName, sleepCommand)
		defer e.runProgram(e.name, "kill", "application")

		e.waitUntil(func(t *assert.CollectT) {
			require.Equal(t, "application", e.runProgram(e.name, "ps", "--format", "{{.Names}}"))
		})
	})
}

func TestKnownIssueKilledAgentLeavesTheContainerOfItsHealthCheck(t *testing.T) {
	forEachEngine(t, func(t *testing.T, e *engine) {
		killDaemon(e.startBlockedHealthCheck("10m"))
		defer func() { _ = e.newCommand(e.name, "kill", "check").Run() }() // It fails if the container has ended.
		e.startAgent("--containerd-address=", "--"+e.name+"-address", e.socketPath, "--health-check", "touch repeated-check")
		e.waitForOutput("repeated-check", "ls")

		names := e.runProgram(e.name, "ps", "--format", "{{.Names}}")
		testenv.ExpectFailure(t, names == "", "running containers:", names)
	})
}
