package runtimes_test

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// The service serves its version at /health. That of the version "bad" ends once the file /shared/fail exists.
const soakComposeFile = `services:
  app:
    image: localhost/app:stable
    network_mode: host
    user: root
    stop_signal: SIGKILL
    volumes: ["%s/shared:/shared"]
    command:
      - >-
        busybox mkdir -p /www; busybox cp /version /www/health; busybox httpd -p 8080 -h /www;
        until busybox grep -q bad /version && test -e /shared/fail; do busybox sleep 0.2; done;
        busybox rm /www/health; busybox sleep 3600
`

// soakRobot is an agent with a Docker Engine and a network namespace of its own.
type soakRobot struct {
	*engine
	// curl reads the health endpoint of the robot's service.
	curl []string
}

// startSoakRobot returns a robot at site that uses the registry of first.
func startSoakRobot(first *fixture, site, name string) soakRobot {
	f := first.addRobotFixture()
	e := f.startEngine("docker")
	processID, err := os.ReadFile(f.directory + "/docker.pid")
	require.NoError(f.t, err)
	enter := []string{"nsenter", "--net", "--target", strings.TrimSpace(string(processID))}
	f.runProgram(enter[0], append(enter[1:], "busybox", "ip", "link", "set", "lo", "up")...)
	robot := soakRobot{e, append(enter, testenv.RequireProgram(f.t, "curl"), "--noproxy", "127.0.0.1", "--fail", "--silent", "--show-error", "http://127.0.0.1:8080/health")}

	f.writeFile("docker-compose.yml", fmt.Sprintf(soakComposeFile, first.directory))
	f.writeFile("site.token", f.cluster.CreateToken(protocol.ScopeSite, site))
	compose := testenv.RequireProgram(f.t, "docker-compose") + " --host unix://" + e.socketPath + " --project-name robot"
	f.startDaemon("wisp", "agent", "--name", name, "--token-file", "site.token", "--follow", reference, "--listen", "127.0.0.1:0", "--log-level", "warn",
		"--docker-address", e.socketPath, "--on-activate", compose+" up --detach", "--health-check", strings.Join(robot.curl, " "), "--health-interval", "1s")
	return robot
}

func (r soakRobot) waitForVersion(expected string) {
	r.t.Helper()
	r.waitForOutput(expected, r.curl[0], r.curl[1:]...)
}

// WISP_SOAK=60s and WISP_FAILURE_DELAY=20s give the times of a real rollout.
func TestComposeServiceThatFailsAfterItsStartStopsAtItsCanary(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.writeFile("admin.token", f.cluster.AdminToken)
	f.writeFile("shared/empty", "")
	runAdmin := func(arguments string) string {
		return f.runProgram("wisp", append(strings.Fields(arguments), "--token-file", "admin.token")...)
	}
	failureDelay, err := time.ParseDuration(cmp.Or(os.Getenv("WISP_FAILURE_DELAY"), "0s"))
	require.NoError(t, err)
	startRollout := func(version, soak string) {
		f.pushBuildTo(version, "app:candidate")
		runAdmin("rollout start app:candidate app:stable --stage site=lab,robots-per-site=1 --stage percent=100 --on-failure rollback --soak " + cmp.Or(os.Getenv("WISP_SOAK"), soak))
	}
	canary, other := startSoakRobot(f, "lab", "canary"), startSoakRobot(f, "depot", "picker")
	f.pushBuild("first")
	canary.waitForVersion("first")
	other.waitForVersion("first")
	runAdmin("rollout wait app:stable --active")

	startRollout("bad", "1m")
	runAdmin("rollout wait app:stable --active")
	canary.waitForVersion("bad")
	time.Sleep(failureDelay)
	f.writeFile("shared/fail", "")
	f.waitUntil(func(t *assert.CollectT) {
		require.Regexp(t, `\(failed\)\nStage 2: +percent=100 \(not run\)(?s).*rolled back because .* exit status 22: curl: \(22\) .*404`, runAdmin("rollout status app:stable"))
	})
	canary.waitForVersion("first")
	require.Len(t, strings.Fields(other.runProgram("docker", "events", "--since", "1", "--until", "0s", "--filter", "event=start", "--format", "{{.ID}}")), 1)

	startRollout("good", "2s")
	runAdmin("rollout wait app:stable --active --all-stages")
	canary.waitForVersion("good")
	other.waitForVersion("good")
}
