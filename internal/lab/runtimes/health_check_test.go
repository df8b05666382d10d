package runtimes_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHealthCheckTimeoutKillsOnlyTheContainerOfTheCheck(t *testing.T) {
	forEachEngine(t, func(_ *testing.T, e *engine) {
		// A PID 1 ignores SIGTERM. Only the first attempt starts a container.
		const command = "exec /bin/busybox sleep 600"
		check := "! mkdir checked || " + strings.Join(e.prefixes[e.name+" run"], " ") + " --name check " + containerdName + " '" + command + "'"
		e.startAgent("--containerd-address=", "--"+e.name+"-address", e.socketPath, "--hook-timeout", "15s", "--health-check", check)
		e.pushBuild("first")
		e.waitForOutput("check", e.name, "ps", "--format", "{{.Names}}")
		e.runProgram(e.name+" run", "--detach", "--name", "application", containerdName, command)
		defer e.runProgram(e.name, "kill", "application")

		e.waitUntil(func(t *assert.CollectT) {
			require.Equal(t, "application", e.runProgram(e.name, "ps", "--format", "{{.Names}}"))
		})
	})
}
